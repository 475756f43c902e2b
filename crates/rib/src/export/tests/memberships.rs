//! Route target memberships, of which each export policy has a ranking of its own.

use bgp::{Families, Family, Membership, OpaquePayload};
use config::{LocationId, Role};

use super::bench::*;
use crate::{
    AdjRibOut, BatchWriter, DecisionWriter, Pace, Path, Recipient,
    selection::{Pick, Ranking},
};

/// Bug 1230. All policies reject the best path, and each passes just one other.
#[test]
fn groups_that_share_an_encoder_are_each_sent_the_path_of_their_own_ranking() {
    let mut text =
        "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n".to_string();
    for n in 1..=3 {
        text += &format!(
            "[policy.p{n}]
            default = 'reject'
            term = [{{ match.med = {n}, then.action = 'accept' }}]
            [group.g{n}]
            role = 'non-client'
            export = 'p{n}'
            families = ['vpnv4', 'rt-constrain']
            rt_constrain.send = 'memberships'
            [[peer]]
            address = '192.0.2.{n}'
            group = 'g{n}'\n"
        );
    }
    let config = config::Config::parse(&text).unwrap();
    let mut names = Vec::from_iter((0..=3).map(|n| {
        let group = config
            .peer(address(n))
            .map(|it| it.group.ranking_in(Family::RtConstrain));
        (group.unwrap_or(LocationId::OWN), usize::from(n))
    }));
    names.sort_unstable();
    let ranking =
        |&(name, path): &(_, _)| Ranking::of(name, [Pick { id: 1, path }].into_iter().collect());
    let rankings = Vec::from_iter(names.iter().map(ranking));
    let attrs = [0, 1, 2, 3].map(|med| path(SOURCE, 0, med).attrs.to_bytes());
    let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::new(1));
    let choice = writer.ranked(&rankings, |n: usize| {
        let (source, role, attrs) = (address(SOURCE), Role::Client, &attrs[n][..]);
        (
            Path {
                source,
                role,
                attrs,
            },
            OpaquePayload::default(),
        )
    });
    batch.announce(Membership::new(1, 7, 64).unwrap().key(), choice.decision);
    let mut bench = Bench::new(config);
    bench.apply(batch);
    bench.confirm();

    let mut dialect = Peer::new(0).dialect;
    dialect.families = Families::only(Family::RtConstrain);
    let all = [1, 2, 3].map(|n| (n, bench.rules.groups(address(n), &dialect).unwrap()));
    bench.exporter.begin_step();
    all.iter()
        .for_each(|it| bench.exporter.expect(&it.1, &AdjRibOut::default()));
    for (n, groups) in &all {
        let (address, dialect, mut out) = (address(*n), &dialect, Vec::new());
        let (to, adj_rib_out) = (
            Recipient {
                address,
                dialect,
                groups,
            },
            &mut AdjRibOut::default(),
        );
        (bench.exporter).pull(
            &bench.table,
            &bench.rules,
            to,
            adj_rib_out,
            Pace::AT_ONCE,
            &mut out,
        );
        let med = [0x80, 4, 4, 0, 0, 0, *n];
        assert!(out[0].bytes().windows(7).any(|it| it == med), "group {n}");
    }
}
