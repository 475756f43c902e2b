//! Routes keep flowing while shards are read again, however slowly the reviews are paced.

use super::*;

/// Lets a change of import go on for so many turns of a millisecond. Reviews may change a route in every twentieth.
fn in_a_slow_change(turns: u64, mut between: impl FnMut(&mut Lone, u32)) {
    let mut lone = Lone::new();
    lone.step_time = Duration::from_millis(1);
    lone.renew(200);
    let swept = lone.decider.shards.swept();
    for turn in 0..turns {
        (lone.decider.shards).limit_sweeps(swept + turn / 20);
        lone.step();
        between(&mut lone, turn as u32);
        lone.answer();
        lone.commit();
    }
    assert!(lone.decider.shards.is_sweeping() || lone.decider.shards.has_outdated());
}

#[test]
fn no_shard_is_read_while_the_last_awaits_its_review() {
    let mut sent_at = BTreeMap::new();
    in_a_slow_change(1000, |lone, turn| {
        if let Some(prefix) = prefixes().find(|&it| !lone.is_deciding(it)) {
            lone.send(prefix, Some(2));
            sent_at.entry(prefix).or_insert(turn);
        }
        sent_at.retain(|&prefix, _| lone.decided(prefix) != Some((200, 2)));
        assert!(sent_at.values().all(|&at| turn < at + 100), "{turn}");
    });
}

#[test]
fn a_hidden_route_waits_for_no_review_of_a_change() {
    let mut waiting = VecDeque::new();
    in_a_slow_change(1000, |lone, turn| {
        lone.send(prefixes().nth(turn as usize % 99).unwrap(), Some(2 + turn));
        waiting.push_back((lone.table.read().changed(), turn));
        waiting.retain(|&(index, _)| index > lone.table.read().barrier());
        assert!(waiting.iter().all(|&(_, at)| turn <= at + 50), "{turn}");
    });
}

/// A peer of the group whose import has changed connects, and announces what the first has too.
#[test]
fn nor_does_it_wait_for_the_routes_of_a_new_session_to_be_read() {
    let mut waiting = VecDeque::new();
    in_a_slow_change(200, |lone, turn| {
        if turn == 0 {
            lone.decider.handle_sources(SlotId(1), vec![source(2)]);
            let (mut writer, attrs) = (RouteWriter::default(), Attributes::new(source(2).address));
            for prefix in prefixes() {
                let mut buffer = Vec::new();
                writer.announce(
                    &attrs.to_bytes(),
                    bgp::Nlri::from(prefix).to_wire(&mut buffer),
                );
            }
            let (shards, routes) = (&mut lone.decider.shards, writer.take());
            shards.apply(SessionId(2), &routes, |_| true).unwrap();
        }
        lone.send(prefixes().nth(turn as usize % 99).unwrap(), Some(2 + turn));
        waiting.push_back((lone.table.read().changed(), turn));
        waiting.retain(|&(index, _)| index > lone.table.read().barrier());
        assert!(waiting.iter().all(|&(_, at)| turn <= at + 50), "{turn}");
    });
}

#[test]
fn shards_whose_reads_a_change_has_overtaken_are_read_again_together() {
    let mut lone = Lone::new();
    for shard in view::all_shards() {
        lone.read(shard);
    }
    lone.step();
    lone.renew(200);
    lone.decider.shards.relabel();
    for _ in 0..3 {
        lone.answer();
        (0..2 * rib::SHARDS).for_each(|_| lone.step());
        lone.commit();
    }
    assert!(prefixes().all(|it| lone.is_deciding(it)));
}

#[test]
fn but_one_at_a_time_if_changes_keep_overtaking_them() {
    let mut lone = Lone::new();
    for shard in view::all_shards().take(8) {
        lone.read(shard);
    }
    for local_pref in [200, 300] {
        lone.step();
        lone.renew(local_pref);
        lone.decider.shards.relabel();
        lone.answer();
        (0..2 * rib::SHARDS).for_each(|_| lone.step());
    }
    assert_eq!(lone.decider.shard_set.reading.len(), 1);
}
