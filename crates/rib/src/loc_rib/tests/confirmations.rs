//! Fallbacks, and the statements that wait for them.

use super::*;
use crate::PolicyVersion;

fn fallbacks(table: &LocRib) -> Vec<usize> {
    Vec::from_iter(ipv6(table).not_passed(shard_of(aimed(0))).map(|it| it.1))
}

fn announce_unproven(table: &mut LocRib, numbers: Range<usize>) -> LogIndex {
    commit(table, &mut announcement(table, 1, numbers, 40));
    table.applied()
}

fn report(table: &mut LocRib, passed: LogIndex) {
    let mut batch = BatchWriter::default();
    batch.state_barrier(passed, &[shard_of(aimed(0))]);
    commit(table, &mut batch);
}

#[test]
fn a_report_says_nothing_of_a_decision_that_has_been_replaced() {
    let mut table = LocRib::default();
    announce(&mut table, 1, 0..2, 40);
    let second = announce_unproven(&mut table, 0..2);
    let third = announce_unproven(&mut table, 1..2);
    assert_eq!(fallbacks(&table), [1, 2]);
    report(&mut table, second);
    assert_eq!(fallbacks(&table), [2]);
    report(&mut table, third);
    rest(&mut table);
    assert_eq!((fallbacks(&table), table.decisions()), (vec![], 2));
}

#[test]
fn a_version_comes_into_force_only_when_no_older_fallback_is_left() {
    let (mut table, mut batch) = (LocRib::default(), BatchWriter::default());
    announce(&mut table, 1, 0..2, 40);
    let replaced = announce_unproven(&mut table, 0..1);
    ShardId::all().for_each(|shard| batch.state_version(shard, PolicyVersion(1)));
    commit(&mut table, &mut batch);
    assert_eq!(table.oldest_version(), PolicyVersion(0));
    // This route's old decision stood at the statement, which therefore speaks for it.
    announce_unproven(&mut table, 1..2);
    report(&mut table, replaced);
    assert_eq!(fallbacks(&table), [1]);
    assert_eq!(table.oldest_version(), PolicyVersion(1));
}

/// The copy may come to own the shard, and must then report what the others wait for.
#[test]
fn a_copy_awaits_the_barrier_for_a_route_that_has_been_withdrawn_since() {
    let (mut table, shard) = (LocRib::default(), shard_of(aimed(0)));
    announce_unproven(&mut table, 0..1);
    withdraw(&mut table, 0..1);
    let mut copy = LocRib::skipping_to(table.applied());
    copy.merge_shard(shard, &table.write_shard(shard)).unwrap();
    let awaiting = |it: &LocRib| ipv6(it).barrier().awaiting(shard);
    assert_eq!([awaiting(&table), awaiting(&copy)], [Some(LogIndex(1)); 2]);
    assert_eq!(copy.barrier(), table.barrier());
}

#[test]
fn what_was_in_force_is_told_a_hundred_versions_later_also_by_a_copy() {
    let (mut table, late) = (LocRib::default(), ShardId(7));
    for version in (1..=100).map(PolicyVersion) {
        let mut batch = BatchWriter::default();
        let stating = ShardId::all().filter(|&it| it != late || version.0 != 2);
        stating.for_each(|shard| batch.state_version(shard, version));
        commit(&mut table, &mut batch);
    }
    let mut copy = LocRib::skipping_to(table.applied());
    ShardId::all().for_each(|it| assert!(copy.merge_shard(it, &table.write_shard(it)).unwrap()));
    for table in [table, copy] {
        let in_force = |version| {
            ipv6(&table)
                .versions()
                .in_force_with(PolicyVersion(version))
        };
        let found = [1, 2, 3].map(|it| [0, late.index()].map(|shard| in_force(it)[shard].0));
        assert_eq!(found, [[1, 1], [2, 3], [3, 3]]);
    }
}
