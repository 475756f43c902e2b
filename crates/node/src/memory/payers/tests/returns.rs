//! Peers that come back from a dip in which the count since three quarters began.

use super::*;

/// Who is closed if peer 1 has a third of its routes withdrawn while so much work comes, and flaps on.
fn closed_for_returns(other_mib: usize, work_mib: usize) -> Vec<(u8, Excess)> {
    let mut node = Node::default();
    node.set_placed(24, 0);
    node.add(&[2], other_mib * MIB, other_mib * MIB, false);
    node.set_placed(16, 0);
    node.is_taking_on_work = true;
    node.add(&[2], work_mib * MIB, MIB, false);
    node.is_taking_on_work = false;
    for mib in (16..=24).chain([8]).cycle().take(30) {
        node.set_placed(mib, 0);
    }
    node.closed
}

#[test]
fn a_feed_may_return_time_after_time_while_a_sixteenth_stays_free() {
    (18..=23).for_each(|work_mib| assert_eq!(closed_for_returns(46, work_mib), []));
}

/// A known issue: see journal/bugs/memory/bug-205-work-passes-seven-eighths.md.
#[test]
#[should_panic = "bug 205"]
fn a_feed_may_return_to_a_node_that_is_fuller_still() {
    assert_eq!(closed_for_returns(46, 26), [], "bug 205");
}

#[test]
fn so_may_one_whose_slot_was_copied_in_the_dip() {
    let mut node = Node::default();
    node.set_placed(0, 6);
    node.add(&[2], 60 * MIB, 60 * MIB, false);
    node.set_placed(0, 4);
    (node.is_taking_on_work, node.charge(1).is_being_copied) = (true, true);
    node.set_placed(16, 4);
    (node.is_taking_on_work, node.charge(1).is_being_copied) = (false, false);
    node.set_placed(24, 6);
    assert_eq!(node.closed, []);
}

/// Bug 1584. An older feed sends its table again, as in a graceful restart.
#[test]
fn a_feed_that_has_loaded_does_not_pay_for_the_input_and_churn_of_another() {
    let mut node = Node::default();
    node.add(&[1], 45 * MIB, MIB, false);
    node.add(&[2], 17 * MIB, MIB, false);
    node.add(&[3], 10 * MIB, MIB, false);
    node.add(&[4], 4 * MIB, MIB, false);
    node.add(&[5], 6 * MIB, MIB, false);
    node.overhead_bytes = 3 * MIB;
    node.add(&[1], 4 * MIB, MIB / 4, false);
    assert_eq!(node.closed, []);
    node.add(&[5], MIB, MIB / 4, false);
    assert_eq!(node.closed, [(5, Excess::Growth)]);
}

impl Node {
    /// The most that is used while the peers flood.
    fn peak_of_flood(&mut self, peers: std::ops::Range<u8>) -> usize {
        let mut peak = 0;
        for number in peers.cycle().take(50 * 16) {
            self.add(&[number], MIB / 16, MIB / 16, false);
            peak = peak.max(self.used_bytes());
            self.free_the_closed();
        }
        peak
    }

    fn shrink(&mut self, peers: std::ops::Range<u8>) {
        peers.for_each(|number| self.charge(number).placed = Weight::ordinary(1));
        self.review();
    }
}

#[test]
fn peers_that_have_had_the_same_room_in_turn_cannot_all_return_to_it() {
    let mut node = Node::default();
    node.add(&[1], 51 * MIB, 51 * MIB, false);
    for first in [10, 20, 30, 40] {
        node.add(&Vec::from_iter(first..first + 10), 2 * MIB, MIB, false);
        node.shrink(first..first + 10);
    }
    assert!(node.peak_of_flood(10..50) <= 88 * MIB);
}

#[test]
fn nor_can_peers_return_to_the_last_sixteenth_when_work_has_taken_their_room() {
    for work_mib in 15..36 {
        let mut node = Node::default();
        node.add(&[1], 51 * MIB, 51 * MIB, false);
        node.add(&Vec::from_iter(10..50), MIB / 2, MIB / 2, false);
        node.shrink(10..50);
        node.take_on_work(work_mib);
        assert!(node.peak_of_flood(10..50) <= 94 * MIB, "{work_mib}");
    }
}

#[test]
fn nor_to_the_room_of_work_that_has_left() {
    let mut node = Node::default();
    node.add(&[1], 60 * MIB, 60 * MIB, false);
    let peers = Vec::from_iter(10..50);
    node.add(&peers, MIB / 4, MIB / 4, false);
    node.is_taking_on_work = true;
    node.add(&peers, MIB / 2, MIB / 2, false);
    (node.is_taking_on_work, node.has_given_up_work) = (false, true);
    node.shrink(10..50);
    assert!(node.peak_of_flood(10..50) <= 88 * MIB);
}

#[test]
fn a_return_costs_no_more_peers_than_it_takes_to_leave_a_sixteenth() {
    let mut node = Node::default();
    node.add(&[1], 51 * MIB, 51 * MIB, false);
    let peers = Vec::from_iter(10..20);
    node.add(&peers, 2 * MIB, MIB, false);
    node.shrink(10..20);
    node.take_on_work(23);
    for number in peers {
        node.add(&[number], 2 * MIB, 2 * MIB, false);
        node.free_the_closed();
    }
    assert_eq!(node.closed.len(), 1);
}

/// Three feeds have filled 83 MiB in turn, and one then has no routes for a while.
fn with_a_feed_that_has_gone(number: u8) -> (Node, usize) {
    let (mut node, sizes) = (Node::default(), [45, 28, 10].map(|mib| mib * MIB));
    for (number, bytes) in (1..).zip(sizes) {
        node.add(&[number], bytes, MIB / 8, false);
    }
    node.charges.remove(&[10, 0, 0, number].into());
    node.review();
    (node, sizes[usize::from(number) - 1])
}

#[test]
fn a_feed_may_come_back_with_the_table_that_it_had_and_with_little_more() {
    for number in 1..=3 {
        let (mut node, bytes) = with_a_feed_that_has_gone(number);
        node.add(&[number], bytes, MIB / 8, false);
        assert_eq!(node.closed, []);
        node.add(&[number], 20 * MIB, MIB / 8, false);
        assert_eq!(node.closed, [(number, Excess::Growth)]);
        assert!(node.used_bytes() <= 88 * MIB);
    }
}

#[test]
fn also_on_a_node_that_has_started_while_it_was_away() {
    for number in 1..=3 {
        let (mut node, bytes) = with_a_feed_that_has_gone(number);
        let told = std::mem::take(&mut node.payers).allowed();
        node.payers.allow(&told);
        node.review();
        node.add(&[number], bytes, MIB / 8, false);
        assert_eq!(node.closed, []);
        node.add(&[number], 20 * MIB, MIB / 8, false);
        assert_eq!(node.closed, [(number, Excess::Growth)]);
        assert!(node.used_bytes() <= 88 * MIB);
    }
}

#[test]
fn but_not_to_room_that_another_has_taken_meanwhile() {
    let (mut node, bytes) = with_a_feed_that_has_gone(1);
    node.add(&[4], 30 * MIB, MIB / 8, false);
    node.add(&[1], bytes, MIB / 8, false);
    assert_eq!(node.closed, [(1, Excess::Growth)]);
    assert!(node.used_bytes() <= 88 * MIB);
}

/// Peer 1 had the best paths of three feeds that fill 84 MiB. It has gone, and peer 2 has them.
fn with_the_best_feed_gone() -> Node {
    let mut node = Node::default();
    for step in 1..=84 {
        (1..=3).for_each(|it| node.charge(it).placed = Weight::ordinary(step * 15 * MIB / 84));
        node.charge(1).everywhere = Weight::ordinary(step * 39 * MIB / 84);
        node.review();
    }
    let everywhere = node.charge(1).everywhere;
    node.charges.remove(&[10, 0, 0, 1].into());
    node.charge(2).everywhere = everywhere;
    node.charge(2).effects.inherited_bytes = everywhere.bytes as i64;
    node.review();
    assert_eq!(node.closed, []);
    node
}

#[test]
fn the_best_feed_needs_no_room_for_the_best_paths_that_pass_back_to_it() {
    let mut node = with_the_best_feed_gone();
    for _ in 0..128 {
        node.charge(1).everywhere += Weight::ordinary(39 * MIB / 128);
        node.charge(2).everywhere -= Weight::ordinary(39 * MIB / 128);
        node.charge(2).effects.inherited_bytes -= 39 * MIB as i64 / 128;
        node.add(&[1], 15 * MIB / 128, 15 * MIB / 128, false);
    }
    assert_eq!(node.closed, []);
}

#[test]
fn but_other_routes_in_their_place_do_not_take_the_node_past_its_budget() {
    for (step_bytes, work_mib) in [MIB / 8, MIB, 2 * MIB]
        .into_iter()
        .flat_map(|it| (0..24).map(move |mib| (it, mib)))
    {
        let mut node = with_the_best_feed_gone();
        node.is_taking_on_work = true;
        node.add(&[3], work_mib * MIB, MIB, false);
        node.is_taking_on_work = false;
        node.add(&[1], 100 * MIB, step_bytes, false);
        assert!(node.closed.contains(&(1, Excess::Growth)));
        assert!(node.used_bytes() <= 99 * MIB, "{step_bytes} {work_mib}");
    }
}

#[test]
fn its_return_may_pass_seven_eighths_for_what_is_on_its_way() {
    let (mut node, bytes) = with_a_feed_that_has_gone(1);
    node.overhead_bytes = 6 * MIB;
    node.add(&[1], bytes, MIB / 8, false);
    assert_eq!(node.closed, []);
}

#[test]
fn it_may_come_back_also_if_the_share_was_never_half_full_while_it_was_there() {
    let mut node = Node::default();
    node.add(&[1], 44 * MIB, MIB, false);
    node.charges.clear();
    node.add(&[2], 38 * MIB, MIB, false);
    node.add(&[1], 44 * MIB, MIB / 8, false);
    assert_eq!(node.closed, []);
}

#[test]
fn a_feed_of_backup_paths_is_closed_by_what_it_really_takes_and_not_when_they_become_the_best() {
    let load = |steps| {
        let mut node = Node::default();
        node.add(&[1], 66 * MIB, MIB, false);
        for _ in 0..steps {
            // Half of its charge takes no memory.
            node.charge(2).overcharged_bytes += MIB / 8;
            node.unused_bytes += MIB / 8;
            node.add(&[2], MIB / 4, MIB / 4, false);
        }
        node
    };
    let mut node = load(8 * 15);
    node.charge(2).overcharged_bytes = 0;
    node.review();
    assert_eq!(node.closed, []);
    assert_eq!(load(8 * 19).closed, [(2, Excess::Growth)]);
}

#[test]
fn so_is_one_whose_paths_win_but_not_one_whose_routes_are_new() {
    for are_new in [false, true] {
        let mut node = Node::default();
        node.charge(1).entry_bytes = 20 * MIB;
        node.add(&[1], 66 * MIB, MIB, false);
        for _ in 0..8 * 15 {
            let known_bytes = usize::from(!are_new) * MIB / 8;
            node.charge(2).entry_bytes += MIB / 8;
            node.charge(1).overcharged_bytes += known_bytes;
            node.unused_bytes += known_bytes;
            node.add(&[2], MIB / 4, MIB / 4, false);
        }
        assert_eq!(node.closed.len(), usize::from(are_new));
    }
}
