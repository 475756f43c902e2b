//! What the table charges to whom.

use config::LocationId;

use super::*;
use crate::{
    limits::CROWDED_SHARD,
    selection::{Pick, Ranking},
};

#[test]
fn a_route_is_charged_to_the_peer_of_its_newest_best_path_and_its_past_to_nobody() {
    let mut table = LocRib::default();
    announce(&mut table, 1, 0..10, 40);
    let held = table.changed();
    let mut unproven = announcement(&table, 2, 7..12, 40);
    commit(&mut table, &mut unproven);
    assert_eq!(counts(&table), [(peer(1), 7), (peer(2), 5)]);
    withdraw(&mut table, 0..9);
    rest_with(&mut table, &[(held, true)]);
    assert_eq!(counts(&table), [(peer(1), 0), (peer(2), 3)]);
    assert_eq!(table.accounts().next().unwrap().1.weight().bytes, 0);
    withdraw(&mut table, 9..10);
    rest(&mut table);
    assert_eq!(counts(&table), [(peer(2), 2)]);
}

#[test]
fn a_crowded_shard_is_counted_by_peer_without_its_withdrawn_routes() {
    let (mut table, many) = (LocRib::default(), 20 + CROWDED_SHARD);
    let crowd = |table: &mut LocRib| Vec::from_iter(table.crowds().flatten().copied());
    announce(&mut table, 2, 0..10, 40);
    announce(&mut table, 1, 10..CROWDED_SHARD, 40);
    assert_eq!(crowd(&mut table), []);
    announce(&mut table, 1, CROWDED_SHARD..many, 40);
    assert_eq!(crowd(&mut table), [(10, peer(2)), (many - 10, peer(1))]);
    withdraw(&mut table, 10..CROWDED_SHARD);
    assert_eq!(crowd(&mut table), [(10, peer(2)), (20, peer(1))]);
    rest(&mut table);
    assert_eq!(crowd(&mut table), []);
}

#[test]
fn each_path_of_a_decision_is_charged_to_its_own_peer() {
    let pick = |id, path| Pick { id, path };
    let ranking = Ranking::of;
    let second = vec![ranking(LocationId::OWN, vec![pick(1, 0), pick(2, 1)])];
    let elsewhere = vec![
        ranking(LocationId::OWN, vec![pick(1, 0)]),
        ranking(LocationId(7), vec![pick(1, 1)]),
    ];
    for rankings in [second, elsewhere] {
        let (mut table, attrs) = (LocRib::default(), [0; 900]);
        let path = |number: usize| Path {
            source: peer(1 + number as u8),
            role: Role::Client,
            attrs: &attrs[..[40, 900][number]],
        };
        let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
        let choice = writer.ranked(&rankings, |number| (path(number), ()));
        batch.announce(aimed(0), choice.decision);
        commit(&mut table, &mut batch);
        let bytes = Vec::from_iter(table.accounts().map(|(_, it)| it.decisions.bytes));
        assert!(bytes[0] < 200 && bytes[1] > 900, "{bytes:?}");
        assert_eq!(bytes[0] + bytes[1], table.decision_bytes());
        announce(&mut table, 1, 0..1, 40);
        assert!((table.accounts()).all(|(it, account)| {
            account.joint_bytes == 0 && (it == peer(1) || account.weight().bytes == 0)
        }));
    }
}

#[test]
fn copies_count_against_the_peer_that_varies_its_path_and_not_one_that_churns() {
    let mut table = LocRib::default();
    // Peer 1 has the best path to ten prefixes, and another peer a second one to each.
    let mut decide = |set: u8, second: fn(u8) -> (u8, u8)| {
        for number in 0..10 {
            let (other, own) = second(number);
            let paths = [(1, &[set; 700][..]), (other, &[own; 40][..])];
            let picks = vec![Pick { id: 1, path: 0 }, Pick { id: 2, path: 1 }];
            let location = LocationId::OWN;
            let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
            let choice = writer.ranked(&[Ranking::of(location, picks)], |at| {
                let (source, role, attrs) = (peer(paths[at].0), Role::Client, paths[at].1);
                (
                    Path {
                        source,
                        role,
                        attrs,
                    },
                    (),
                )
            });
            batch.announce(aimed(number.into()), choice.decision);
            commit(&mut table, &mut batch);
        }
        let effects = table.accounts().map(|(_, it)| it.effects);
        Vec::from_iter(effects.map(|it| (it.made_bytes / 900, it.swapped_bytes / 900)))
    };
    decide(0, |_| (2, 0));
    assert_eq!(decide(0, |number| (2, number)), [(0, 0), (9, 0)]);
    for set in 1..20 {
        assert_eq!(decide(set, |number| (2, number)), [(0, 0), (9, 0)]);
    }
    let swapped = decide(19, |number| (3, number));
    assert_eq!(swapped, [(0, 0), (9, -10), (0, 10)]);
}

/// Gives a prefix these paths, each a peer and the byte that fills its attributes.
fn rank(table: &mut LocRib, number: u8, paths: &[(u8, u8)]) {
    let sets = Vec::from_iter(paths.iter().map(|it| [it.1; 300]));
    let picks = Vec::from_iter((0..paths.len()).map(|path| Pick {
        id: path as _,
        path,
    }));
    let location = LocationId::OWN;
    let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
    let choice = writer.ranked(&[Ranking::of(location, picks)], |at| {
        let (source, role, attrs) = (peer(paths[at].0), Role::Client, &sets[at][..]);
        (
            Path {
                source,
                role,
                attrs,
            },
            (),
        )
    });
    batch.announce(aimed(number.into()), choice.decision);
    commit_passed(table, &mut batch);
}

#[test]
fn what_a_peer_has_made_stands_however_others_flap_or_churn() {
    let mut table = LocRib::default();
    let standing = |table: &LocRib| {
        let sum = |part: fn(Account) -> i64| table.accounts().map(|it| part(it.1)).sum::<i64>();
        assert_eq!(
            sum(|it| it.effects.standing_bytes),
            sum(|it| it.joint_bytes as i64)
        );
        Vec::from_iter(table.accounts().map(|it| it.1.effects.standing_bytes))
    };
    // Peer 2 makes ten copies of peer 1's set, each for two prefixes.
    for (set, own) in [(0, 1), (0, 10)] {
        (0..20).for_each(|it| rank(&mut table, it, &[(1, set), (2, it % own)]));
    }
    // Peers 1 and 3 flap a route that it has too, and that peer 1 first changes.
    let flap = |table: &mut LocRib| {
        rank(table, 99, &[(1, 8), (2, 0), (3, 7)]);
        rank(table, 99, &[(1, 8), (2, 0)]);
        rank(table, 99, &[(2, 0)]);
        rank(table, 99, &[(2, 0), (3, 7)]);
        rank(table, 99, &[(1, 7), (2, 0), (3, 7)]);
    };
    flap(&mut table);
    let before = standing(&table);
    assert!(before[1] > 3 * before[0] && before[2] == 0);
    for set in 20..60 {
        flap(&mut table);
        (0..20).for_each(|it| rank(&mut table, it, &[(1, set), (2, it % 10)]));
        rest(&mut table);
        assert_eq!(standing(&table), before);
    }
}

#[test]
fn what_passes_with_a_best_path_is_told_from_what_is_new() {
    let mut table = LocRib::default();
    announce(&mut table, 1, 0..10, 40);
    announce(&mut table, 2, 0..10, 900);
    let inherited = |table: &LocRib| table.accounts().last().unwrap().1.effects.inherited_bytes;
    let whole = table.accounts().last().unwrap().1.weight().bytes;
    assert_eq!(inherited(&table), whole as i64);
    announce(&mut table, 2, 10..20, 900);
    assert_eq!(inherited(&table), whole as i64);

    // Its account is closed, and another peer's takes its place.
    withdraw(&mut table, 0..20);
    announce(&mut table, 1, 20..100, 40);
    rest(&mut table);
    announce(&mut table, 3, 0..1, 40);
    assert_eq!(inherited(&table), 0);
}
