//! Nobody pays for what was measured after a start, in another tenure, or ahead of its remedy.

use super::*;

const MIB: usize = 1 << 20;

/// A client holds so many routes, which were withdrawn long ago.
fn with_pinned(routes: u32, is_slow: bool) -> Judged {
    let mut node = Judged::new("memory.budget_mib = 256");
    node.change(Some(PEER), 0..routes);
    node.stall_a_client(is_slow);
    node.change(None, 0..routes);
    node.run(40);
    node
}

impl Judged {
    /// Lets so many ticks pass in which routes take `mib`, and no new second begins.
    fn tick(&mut self, ticks: usize, mib: usize) {
        for _ in 0..ticks {
            self.tombstones.routes_bytes = mib * MIB;
            (self.tombstones).review(&mut self.table, &self.view, self.now);
            while self.table.tidy() {}
        }
    }

    fn census(&self) -> Census {
        let mut holders = Holders {
            shards: &mut Shards::new(self.view.config.clone(), 0),
            has_read: false,
            sources: &BTreeMap::new(),
            table: &self.table,
        };
        Memory::new(1).count(&mut holders, &self.view)
    }
}

#[test]
fn what_is_kept_for_a_client_counts_neither_as_used_nor_against_its_announcer() {
    let mut node = with_pinned(500_000, true);
    assert_eq!(node.table.tombstones(), 500_000);
    assert!(node.census().used_bytes < 8 * MIB);
    let charged = |node: &Judged| node.table.accounts().next().unwrap().1.weight().bytes;
    assert!(charged(&node) < MIB);
    // Announced and withdrawn once more, they are its own again.
    node.change(Some(PEER), 0..500_000);
    node.change(None, 0..500_000);
    assert_eq!(node.table.pinned_bytes(), 0);
    assert!(charged(&node) > 25 * MIB);
}

#[test]
fn a_stalled_client_is_given_up_as_fast_as_a_feed_takes_the_room() {
    let mut node = with_pinned(500_000, true);
    node.tick(3, 55);
    assert_eq!(node.table.tombstones(), 500_000);
    node.tick(2, 62);
    assert_eq!(node.table.tombstones(), 0);
}

#[test]
fn a_client_that_is_behind_and_not_slow_is_given_up_only_when_the_share_is_full() {
    let mut node = with_pinned(500_000, false);
    node.tick(3, 92);
    assert_eq!(node.table.tombstones(), 500_000);
    node.tick(2, 97);
    assert_eq!(node.table.tombstones(), 0);
}

#[test]
fn nobody_is_given_up_while_half_is_free() {
    let mut node = Judged::new("memory.budget_mib = 256");
    node.change(Some(PEER), 0..820_000);
    node.stall_a_client(true);
    node.change(None, 0..820_000);
    for _ in 0..45 {
        node.now += Duration::from_secs(1);
        let told = report(node.laggards.clone(), node.table.changed());
        node.tombstones.note(node.view.me, told, node.now);
        node.tick(2, 47);
    }
    assert_eq!(node.table.tombstones(), 820_000);
    node.tick(2, 51);
    assert_eq!(node.table.tombstones(), 0);
}

#[test]
fn a_node_that_has_just_started_has_the_age_of_tombstones_from_the_others() {
    let mut node = Judged::new("memory.budget_mib = 256");
    node.change(Some(PEER), 0..1);
    node.change(Some(PEER), 1..500_000);
    node.change(None, 1..500_000);
    let changed = node.table.changed();
    let told = |past: &Past| tombstones::laggards([].iter(), &[], changed, past);
    let mut past = Past::default();
    (0..40).for_each(|s| _ = past.note(changed, node.now + Duration::from_secs(s)));
    // The last that had seen those seconds has since been restarted too.
    for _ in 0..2 {
        let heard = told(&std::mem::take(&mut past));
        past.note(changed, node.now);
        past.learn(&heard.past);
    }
    node.tombstones.note(node.view.me, told(&past), node.now);
    node.tick(2, 40);
    assert_eq!(node.table.tombstones(), 0);
}

#[test]
fn an_eviction_is_repeated_only_in_the_tenure_that_decided_it() {
    let (mut node, mut memory) = (Judged::new(""), Memory::new(1));
    let mut review = |memory: &mut Memory, tenure| {
        let map = Arc::make_mut(&mut node.view.map);
        map.nodes.get_mut(&node.view.me).unwrap().tenure = Some(Tenure(tenure));
        let holders = Holders {
            shards: &mut Shards::new(node.view.config.clone(), 0),
            has_read: false,
            sources: &[(slot_of(PEER), vec![SessionId(1)])].into(),
            table: &node.table,
        };
        let mut mesh = Mesh::new(node.view.me, Duration::ZERO);
        node.now += REPEAT_INTERVAL;
        memory.review(holders, &mut mesh, &node.view, node.now);
        memory.evictions.len()
    };
    review(&mut memory, 1);
    let eviction = Eviction {
        excess: Excess::UnreadOutput,
        sessions: vec![SessionId(1)],
        next_order: Instant::now(),
    };
    memory.evictions.insert(PEER, eviction);
    assert_eq!([1, 1, 2].map(|it| review(&mut memory, it)), [1, 1, 0]);
}

#[test]
fn a_copy_of_the_table_knows_at_once_what_is_kept_only_for_clients() {
    let (node, mut copy) = (with_pinned(500_000, true), LocRib::default());
    let shard = rib::ShardId(0);
    copy.merge_shard(shard, &node.table.write_shard(shard))
        .unwrap();
    assert_eq!(copy.pinned_bytes(), node.table.pinned_bytes());
}

#[test]
fn a_slow_reader_that_has_been_given_up_does_not_shield_a_client_whose_span_holds_its_own() {
    let mut node = Judged::new("memory.budget_mib = 256");
    node.change(Some(PEER), 0..500_000);
    node.stall_a_client(true);
    node.stall_a_client(false);
    node.change(None, 0..500_000);
    node.run(40);
    node.tick(4, 97);
    assert_eq!(node.table.tombstones(), 0);
}

#[test]
fn what_is_kept_for_a_client_closes_no_range() {
    let mut node = Judged::new("memory.budget_mib = 256");
    for n in 0..5 {
        node.change(
            Some([10, 1, 0, n as u8].into()),
            n * 100_000..(n + 1) * 100_000,
        );
    }
    node.stall_a_client(false);
    node.change(None, 0..500_000);
    let closed = |node: &Judged| ranges::indebted(&node.table, &node.view.config, MIB).len();
    assert_eq!(closed(&node), 1);
    node.run(40);
    assert_eq!((node.table.tombstones(), closed(&node)), (500_000, 0));
}

#[test]
fn output_holds_back_first_tables_on_a_node_that_is_overfull_and_bars_no_departure() {
    for (output_mib, is_held) in [(90, false), (110, true)] {
        let (node, mut memory) = (Judged::new("memory.budget_mib = 256"), Memory::new(1));
        let usage = Usage {
            output_bytes: output_mib * MIB,
            slots: cluster::SLOTS,
            ..Usage::default()
        };
        memory.handle_usage(0, usage);
        let shards = &mut Shards::new(node.view.config.clone(), 0);
        let mut holders = Holders {
            shards,
            has_read: false,
            sources: &BTreeMap::new(),
            table: &node.table,
        };
        memory.count(&mut holders, &node.view);
        let mesh = &mut Mesh::new(node.view.me, Duration::ZERO);
        let allowance = memory.allowance(&node.table, mesh, &node.view, node.now);
        assert_eq!(allowance.holds_first_tables, is_held);
        let load = memory.poll_load(shards, &node.table, &node.view, node.now);
        assert!(load.unwrap().slots.iter().all(|(_, it)| it.bytes == 0));
    }
}

#[test]
fn a_first_table_that_was_held_back_goes_on_afterwards() {
    let mut pair = Pair::new("max_prefixes = 10", "");
    let mut session = taken_over(Vec::new(), pair.now);
    session.replica.id = SessionId(2);
    let wants = |pair: &mut Pair, is_held| {
        pair.workers[0]
            .slots()
            .directory
            .allowance
            .holds_first_tables = is_held;
        pair.run(4 * TICK);
        let mut all = pair.workers[0].slots().sessions();
        all.find(|it| it.replica.id == SessionId(2))
            .unwrap()
            .last_want()
    };
    let before = session.last_want();
    pair.workers[0].slots().insert(session);
    assert_eq!(wants(&mut pair, true), before);
    assert!(wants(&mut pair, false) > before);
}
