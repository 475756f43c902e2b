//! Import and the decision process, one rule at a time.

use crate::Step;
use bgp::{Origin, Segment, SegmentKind};

use super::*;

/// Checks that `winner` beats `loser` at `step`, whichever comes first.
#[track_caller]
fn beats(step: Step, winner: (Source, Attributes), loser: (Source, Attributes)) {
    let to = prefix("20.0.0.0/24");
    for order in [[&winner, &loser], [&loser, &winner]] {
        let mut owner = Owner::new();
        for (from, attrs) in order {
            owner.send(from, to, Some(attrs));
            owner.settle();
        }
        assert_eq!(owner.best(to).unwrap().0, winner.0.address);
        let fates: Vec<_> = owner
            .shards
            .explain(to, config::LocationId::OWN)
            .into_iter()
            .map(|path| (path.source, path.lost_at))
            .collect();
        assert_eq!(
            fates,
            [(winner.0.clone(), None), (loser.0.clone(), Some(step))]
        );
    }
}

fn client(host: u8, path: &[u32], edit: impl FnOnce(&mut Attributes)) -> (Source, Attributes) {
    let mut attrs = through(path);
    edit(&mut attrs);
    (source(Role::Client, host), attrs)
}

#[test]
fn each_step_outranks_the_next() {
    let far = |attrs: &mut Attributes| attrs.next_hop = FAR_NEXT_HOP.into();
    let plain = |host| client(host, &[1], |_| {});
    let reflected = |host, clusters| {
        client(host, &[1], |attrs| {
            attrs.originator_id = Some([1, 1, 1, 0].into());
            attrs.cluster_list = vec![[7, 7, 7, 7].into(); clusters];
        })
    };
    let external = |(_, attrs)| (source(Role::Ebgp, 9), attrs);
    beats(
        Step::LocalPref,
        client(2, &[1, 2], |a| a.local_pref = Some(101)),
        plain(1),
    );
    beats(
        Step::AsPathLength,
        client(2, &[1], |a| a.origin = Origin::Egp),
        client(1, &[1, 2], |_| {}),
    );
    beats(
        Step::Origin,
        client(2, &[1], |a| a.med = Some(9)),
        client(1, &[1], |a| a.origin = Origin::Egp),
    );
    beats(
        Step::Med,
        plain(2),
        external(client(1, &[1], |a| a.med = Some(1))),
    );
    beats(Step::External, external(client(2, &[1], far)), plain(1));
    beats(Step::IgpCost, plain(2), client(1, &[1], far));
    beats(Step::RouterId, reflected(2, 3), plain(1));
    beats(Step::ClusterList, reflected(2, 1), reflected(1, 2));
    beats(Step::PeerAddress, reflected(1, 1), reflected(2, 1));
}

#[test]
fn a_set_counts_as_one_hop() {
    let set = Segment {
        kind: SegmentKind::Set,
        asns: vec![4, 5, 6],
    };
    beats(
        Step::AsPathLength,
        client(2, &[1], |a| a.as_path.segments.push(set)),
        client(1, &[1, 2, 3], |_| {}),
    );
}

/// In pairs, 1 beats 2, 2 beats 3, and 3 beats 1.
#[test]
fn a_med_cycle_has_one_winner_in_any_order() {
    let paths = [
        client(1, &[1], |a| a.med = Some(20)),
        client(2, &[2], |a| a.med = Some(99)),
        client(3, &[1], |a| a.med = Some(10)),
    ];
    let to = prefix("20.0.0.0/24");
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let mut owner = Owner::new();
        for (from, attrs) in order.map(|place| &paths[place]) {
            owner.send(from, to, Some(attrs));
            owner.settle();
        }
        assert_eq!(owner.best(to).unwrap().0, paths[1].0.address);
    }
}

#[test]
fn prefixes_of_one_decision_share_a_batch_after_a_session_ends() {
    let mut owner = Owner::new();
    let (first, second) = (source(Role::Client, 1), source(Role::Client, 2));
    let prefixes: Vec<_> = (0..200)
        .map(|n| prefix(&format!("20.0.{n}.0/24")))
        .collect();
    for (n, &to) in (0..).zip(&prefixes) {
        owner.send(&first, to, Some(&through(&[1])));
        owner.send(&second, to, Some(&through(&[2, 10 + n % 2])));
    }
    owner.settle();
    owner.shards.remove_source(first.session);
    assert_eq!(owner.settle(), 2);
    for pair in prefixes.windows(3) {
        assert_eq!(owner.table.get(pair[0]), owner.table.get(pair[2]));
    }
}

#[test]
fn a_peer_that_is_not_configured_gets_nothing_in() {
    let mut owner = Owner::new();
    let stranger = Source {
        address: [10, 7, 7, 7].into(),
        ..source(Role::Client, 1)
    };
    owner.send(&stranger, prefix("20.0.0.0/24"), Some(&through(&[1])));
    assert_eq!((owner.settle(), owner.shards.path_count()), (0, 0));
}

#[test]
fn an_ebgp_route_that_hides_its_first_as_is_refused_and_an_internal_attribute_is_taken_out() {
    let strict = "[group.strict]\nrole = 'ebgp'\nimport = 'in'\n\
                  [[peer]]\naddress = '10.0.2.7'\ngroup = 'strict'\n";
    let (mut owner, from) = (Owner::with(strict), source(Role::Ebgp, 7));
    let to = prefix("20.0.0.0/24");
    let mut attrs = through(&[64500, 174]);
    attrs.others = vec![0xc0, 22, 5, 0, 0, 0, 0, 0];
    owner.send(&from, to, Some(&attrs));
    owner.settle();
    assert!(owner.best(to).unwrap().1.others.is_empty());
    for path in [&[][..], &[174]] {
        let mut owner = Owner::with(strict);
        owner.send(&from, to, Some(&through(path)));
        owner.settle();
        assert_eq!(owner.best(to), None);
    }
}
