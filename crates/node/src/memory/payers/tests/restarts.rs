//! What is left of the count since three quarters when it starts again.

use std::time::Duration;

use super::*;

const KIB: usize = 1 << 10;

impl Node {
    /// Its Loc-RIB is emptied and copied again.
    fn copy_loc_rib(&mut self) {
        let charges = std::mem::take(&mut self.charges);
        self.is_copying = true;
        self.review();
        self.charges = charges;
        self.review();
        self.is_copying = false;
        self.review();
    }

    /// So much of peer 1's routes leaves by degrees.
    pub(super) fn give_up_work(&mut self, mib: usize) {
        for _ in 0..mib {
            self.has_given_up_work = true;
            self.charge(1).placed -= Weight::ordinary(MIB);
            self.review();
        }
    }

    pub(super) fn take_on_work(&mut self, mib: usize) {
        self.is_taking_on_work = true;
        self.add(&[1], mib * MIB, MIB / 8, false);
        self.is_taking_on_work = false;
    }

    fn move_work(&mut self) {
        self.give_up_work(30);
        self.take_on_work(30);
    }

    fn rest(&mut self) {
        self.now = self.now.map(|now| now + Duration::from_secs(60));
        self.review();
    }

    /// Frees the peers that have been closed, none of which may be a bystander.
    pub(super) fn free_the_closed(&mut self) {
        for &(closed, _) in &self.closed {
            assert!(closed >= 10, "{closed}");
            self.charges.remove(&[10, 0, 0, closed].into());
        }
    }
}

/// The most that is used while new peers add so much after each restart.
fn peak_of_floods(start_mib: usize, peers: u8, kib: usize, restart: fn(&mut Node)) -> usize {
    let (mut node, mut peak) = (Node::default(), 0);
    node.add(&[1], start_mib * MIB, start_mib * MIB, false);
    for number in 10..250 {
        for _ in 0..8 {
            node.add(&[number], kib * KIB / 8, kib * KIB / 8, false);
            peak = peak.max(node.used_bytes());
            node.free_the_closed();
        }
        (number % peers == 0).then(|| restart(&mut node));
    }
    peak
}

#[test]
fn small_floods_are_stopped_where_one_would_be_however_the_count_restarts() {
    for restart in [Node::copy_loc_rib, Node::move_work] {
        for (peers, kib) in [(1, 2800), (10, 280), (10, 100), (2, 100)] {
            let peaks = [83, 91].map(|start_mib| peak_of_floods(start_mib, peers, kib, restart));
            assert!(peaks[0] <= 92 * MIB && peaks[1] <= 96 * MIB, "{peaks:?}");
        }
    }
}

#[test]
fn a_peer_that_flaps_does_not_pay_for_returning_in_one_takeover_after_another() {
    let mut node = Node::default();
    node.add(&[1], 70 * MIB, 70 * MIB, false);
    for _ in 0..20 {
        node.take_on_work(10);
        node.add(&[2], MIB, MIB, false);
        node.take_on_work(10);
        node.give_up_work(20);
        node.charge(2).placed -= Weight::ordinary(MIB / 2);
        node.review();
        node.charge(2).placed = Weight::ordinary(1);
        node.review();
    }
    assert_eq!(node.closed, []);
}

#[test]
fn nor_does_a_small_peer_pay_for_a_flood_that_is_gone() {
    let mut node = Node::default();
    node.add(&[1], 88 * MIB, 88 * MIB, false);
    node.add(&[10], 10 * MIB, MIB / 8, false);
    node.free_the_closed();
    node.give_up_work(11);
    node.copy_loc_rib();
    node.add(&[2], 200 * KIB, 200 * KIB, false);
    node.take_on_work(16);
    assert_eq!(node.closed, [(10, Excess::Growth)]);
}

#[test]
fn a_peer_that_withdraws_before_another_ends_the_count_owes_nothing() {
    let mut node = Node::default();
    node.charge(2).placed = Weight::ordinary(17 * MIB);
    node.add(&[1], 70 * MIB, 70 * MIB, false);
    for sizes in [[4, 0], [17, 0], [17, 2], [17, 0]].repeat(10) {
        for (number, mib) in (2..).zip(sizes) {
            node.charge(number).placed = Weight::ordinary(mib * MIB + 1);
        }
        node.review();
    }
    assert_eq!(node.closed, []);
}

#[test]
fn nor_does_a_feed_that_flaps_a_little_more_than_an_eighth_between_copies() {
    let mut node = Node::default();
    node.set_placed(35, 0);
    node.add(&[2], 55 * MIB, 55 * MIB, false);
    for _ in 0..10 {
        node.set_placed(30, 0);
        node.copy_loc_rib();
        node.set_placed(35, 0);
        node.copy_loc_rib();
    }
    assert_eq!(node.closed, []);
}

#[test]
fn nor_does_a_small_peer_that_is_away_in_every_other_copy() {
    let mut node = Node::default();
    node.add(&[1], 88 * MIB, 88 * MIB, false);
    for bytes in [2 * MIB, KIB].repeat(10) {
        node.charge(2).placed = Weight::ordinary(bytes);
        node.review();
        node.copy_loc_rib();
    }
    assert_eq!(node.closed, []);
}

#[test]
fn a_dip_that_is_over_before_the_copy_pays_no_debt() {
    let peak = peak_of_floods(83, 1, 2800, |node| {
        let charges = node.charges.clone();
        let flooders = node.charges.values_mut().skip(1);
        flooders.for_each(|it| it.placed = Weight::ordinary(1));
        node.review();
        node.charges = charges;
        node.review();
        node.free_the_closed();
        node.copy_loc_rib();
    });
    assert!(peak <= 92 * MIB, "{peak}");
}

#[test]
fn a_silent_peer_does_not_pay_for_a_takeover_that_is_long_over() {
    let mut node = Node::default();
    node.add(&[1], 65 * MIB, 65 * MIB, false);
    node.take_on_work(27);
    node.add(&[2], 3500 * KIB, 3500 * KIB, false);
    node.charge(1).placed -= Weight::ordinary(26 * MIB);
    node.give_up_work(1);
    node.rest();
    node.take_on_work(20);
    assert_eq!(node.closed, []);
}

#[test]
fn nor_do_clients_that_each_happened_to_come_during_one() {
    let mut node = Node::default();
    node.add(&[1], 60 * MIB, 60 * MIB, false);
    for number in 2..10 {
        node.take_on_work(28);
        node.add(&[number], MIB / 2, MIB / 2, false);
        node.give_up_work(28);
        node.rest();
    }
    assert_eq!(node.closed, []);
}

#[test]
fn a_long_copy_is_no_rest() {
    let peak = peak_of_floods(83, 1, 2800, |node| {
        node.is_copying = true;
        node.review();
        node.rest();
        node.copy_loc_rib();
    });
    assert!(peak <= 92 * MIB, "{peak}");
}

/// A known issue: see journal/bugs/memory/bug-205-work-passes-seven-eighths.md.
#[test]
#[should_panic = "bug 205"]
fn small_floods_do_not_add_up_between_rests() {
    let peak = peak_of_floods(83, 10, 280, |node| {
        node.give_up_work(30);
        node.rest();
        node.take_on_work(30);
    });
    assert!(peak <= 100 * MIB, "bug 205");
}

/// A known issue: see journal/bugs/memory/bug-205-work-passes-seven-eighths.md.
#[test]
#[should_panic = "bug 205"]
fn growth_that_passes_for_churn_does_not_add_up_between_copies() {
    let mut node = Node::default();
    node.add(&[1], 83 * MIB, 83 * MIB, false);
    for _ in 0..4 {
        node.add(&[1], 8 * MIB, MIB, false);
        node.copy_loc_rib();
    }
    assert!(node.used_bytes() <= 100 * MIB, "bug 205");
}

#[test]
fn small_floods_do_not_add_up_between_copies_of_the_loc_rib() {
    let mut node = Node::default();
    node.add(&[1], 83 * MIB, 83 * MIB, false);
    for first in (10..90).step_by(10) {
        node.add(
            &Vec::from_iter(first..first + 10),
            288 << 10,
            32 << 10,
            false,
        );
        for &(closed, _) in &node.closed {
            node.charges.remove(&[10, 0, 0, closed].into());
        }
        for is_copying in [true, false] {
            node.is_copying = is_copying;
            node.review();
        }
    }
    assert!(node.used_bytes() <= 100 * MIB, "bug 205");
}
