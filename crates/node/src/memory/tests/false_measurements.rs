//! Nobody pays for what was measured in another tenure, or ahead of its remedy.

use super::*;

const MIB: usize = 1 << 20;

#[test]
fn an_eviction_is_repeated_only_in_the_tenure_that_decided_it() {
    let (mut node, mut memory) = (Judged::new(""), Memory::new(1));
    let mut review = |memory: &mut Memory, tenure| {
        let map = Arc::make_mut(&mut node.view.map);
        map.nodes.get_mut(&node.view.me).unwrap().tenure = Some(Tenure(tenure));
        let holders = Holders {
            shards: &mut Lanes::new(node.view.config.clone(), 0, 1, rib::run_in_turn()),
            has_read: false,
            sources: &[(hashed_slot(PEER), vec![SessionId(1)])].into(),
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
fn output_holds_back_first_tables_on_a_node_that_is_overfull_and_bars_no_departure() {
    for (output_mib, is_held) in [(90, false), (110, true)] {
        let (node, mut memory) = (Judged::new("memory.budget_mib = 256"), Memory::new(1));
        let usage = Usage {
            output_bytes: output_mib * MIB,
            slots: cluster::SLOTS,
            ..Usage::default()
        };
        memory.handle_usage(0, usage);
        let shards = &mut Lanes::new(node.view.config.clone(), 0, 1, rib::run_in_turn());
        let mut holders = Holders {
            shards,
            has_read: false,
            sources: &BTreeMap::new(),
            table: &node.table,
        };
        memory.count(&mut holders, &node.view);
        let mesh = &mut Mesh::new(node.view.me, Duration::ZERO);
        let allowance = memory.allowance(mesh, &node.view, node.now);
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
