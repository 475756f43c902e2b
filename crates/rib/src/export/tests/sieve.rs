//! Groups that go through the sieve together are sent what each would be sent alone.

use rand::prelude::*;

use super::bench::*;
use crate::{Exporter, Pace, Pulled};

fn only(conditions: &str) -> String {
    format!("only {{ match = {{ {conditions} }}, then.action = 'accept' }}")
}

fn bench_of(groups: &[String]) -> (Bench, Vec<Peer>) {
    let keys = Vec::from_iter(groups.iter().map(String::as_str));
    let peers = (0..groups.len() as u8).map(Peer::new);
    (Bench::new(config("", &keys)), peers.collect())
}

#[test]
fn no_route_is_lost_in_the_sieve() {
    let after = |edit: &str, conditions| only(conditions).replace("only", &format!("only {edit},"));
    let mut groups = vec![
        only("community = ['1:1']"),
        only("community = ['1:2-4', '1:9']"),
        only("community = ['1:*']"),
        only("large_community = ['1:2:3']"),
        only("extended_community = ['rt:1:5']"),
        only("origin_as = ['3-9']"),
        only("as_path_contains = [20], med = 1"),
        only("prefix = ['10.1.0.0/22 le 24', '10.0.7.0/24']"),
        only("prefix = ['10.0.0.0/15 le 24']"),
        only("any = [{ community = ['1:7'] }, { prefix = ['10.2.0.0/20 le 24'] }]"),
        only("any = [{ community = ['1:7'] }, { med = 2 }]"),
        only("not.community = ['1:1']"),
        after(
            "{ match.med = 1, then.add_community = ['7:7'] }",
            "community = ['7:7']",
        ),
        after("{ match.med = 1, then.prepend = 1 }", "first_as = [65000]"),
        after("{ then.med = 9 }", "community = ['1:1']"),
    ];
    groups.extend((0..12).map(|n| only(&format!("community = ['1:0-8', '2:{n}']"))));
    let ((mut bench, mut together), (_, mut alone)) = (bench_of(&groups), bench_of(&groups));
    let rng = &mut StdRng::seed_from_u64(1);
    for changes in [600, 10, 10, 200, 10, 10] {
        let mut draw = |most| rng.random_range(0..most);
        let routes = (0..changes).map(|_| {
            let mut path = path(draw(3) as u8, draw(30), draw(3));
            path.attrs.communities.push(1 << 16 | draw(12));
            path.attrs.large_communities.push([1, 2, draw(12)]);
            (path.attrs.extended_communities).push(0x0002_0001 << 32 | u64::from(draw(12)));
            (prefix(draw(700)), path)
        });
        bench.decide(std::collections::BTreeMap::from_iter(routes));
        bench.withdraw([prefix(draw(700))]);
        assert!(bench.settle(&mut Vec::from_iter(&mut together)));
        for (number, (one, other)) in together.iter().zip(&mut alone).enumerate() {
            bench.exporter = Exporter::default();
            bench.drain(other);
            assert!(
                one.routes == other.routes && !one.routes.is_empty(),
                "{}",
                groups[number]
            );
        }
    }
}

#[test]
fn fifty_filters_take_one_step_for_a_change_that_few_of_them_pass() {
    let groups = Vec::from_iter((0..50).map(|n| {
        only(&format!("origin_as = [{}]", n + 1)).replace("then", &format!("then.med = {n}, then"))
    }));
    let (mut bench, mut peers) = bench_of(&groups);
    bench.decide(table(400..401, 0));
    bench.settle(&mut Vec::from_iter(&mut peers));
    bench.decide(table(0..8, 0).chain(table(401..416, 0)));
    let pulled = bench.round(&mut Vec::from_iter(&mut peers), Pace::AT_ONCE);
    assert_eq!(pulled, [Pulled::Moved; 50]);
    assert_eq!(peers.iter().map(|it| it.routes.len()).sum::<usize>(), 8);
}
