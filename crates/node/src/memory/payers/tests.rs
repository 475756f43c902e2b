//! Whom a node names, as peers come and grow.

mod forecasts;
mod restarts;
mod returns;

use super::*;

const MIB: usize = 1 << 20;

/// A node with 100 MiB of room, which closes at once whom it names.
#[derive(Default)]
struct Node {
    payers: Payers,
    charges: BTreeMap<IpAddr, Charge>,
    closed: Vec<(u8, Excess)>,
    unread: Vec<(usize, IpAddr)>,
    /// The output that is on its way to those that keep up.
    passing_bytes: usize,
    /// What is used and charged to nobody, such as input.
    overhead_bytes: usize,
    /// What is charged and not used.
    unused_bytes: usize,
    announced: Vec<(IpAddr, usize)>,
    is_taking_on_work: bool,
    has_given_up_work: bool,
    is_copying: bool,
    entry_of: Option<fn(u8) -> Entry>,
    now: Option<Instant>,
}

impl Node {
    fn used_bytes(&self) -> usize {
        self.charges
            .values()
            .map(|it| (it.placed + it.everywhere).bytes)
            .sum()
    }

    /// The peers add so much, in turns and in steps of `step_bytes`, unless they are closed.
    fn add(&mut self, peers: &[u8], bytes: usize, step_bytes: usize, is_oversized: bool) {
        let step = Weight {
            bytes: step_bytes,
            oversized_bytes: usize::from(is_oversized) * step_bytes,
        };
        for &number in peers.iter().cycle().take(peers.len() * bytes / step_bytes) {
            if self.closed.iter().all(|&(closed, _)| closed != number) {
                let charge = self.charges.entry([10, 0, 0, number].into());
                let charge = charge.or_default();
                charge.placed += step;
                charge.entry = self.entry_of.map(|entry_of| entry_of(number));
                self.review();
            }
        }
    }

    /// The peers have so many MiB in the Loc-RIB from now on.
    fn set_loc_rib(&mut self, shares: [usize; 2]) {
        for (number, mib) in (1..).zip(shares) {
            let charge = self.charges.entry([10, 0, 0, number].into()).or_default();
            charge.everywhere = Weight::ordinary(mib * MIB);
        }
        self.review();
    }

    fn charge(&mut self, number: u8) -> &mut Charge {
        self.charges.entry([10, 0, 0, number].into()).or_default()
    }

    fn review(&mut self) {
        let slow_output_bytes = self.unread.iter().map(|&(bytes, _)| bytes).sum();
        let output_bytes = slow_output_bytes + self.passing_bytes;
        let census = Census {
            room_bytes: 100 * MIB,
            used_bytes: self.used_bytes() + output_bytes + self.overhead_bytes - self.unused_bytes,
            output_bytes,
            slow_output_bytes,
            unread: self.unread.clone(),
            announced: self.announced.clone(),
            undecided: 0,
            charges: self.charges.clone(),
            is_taking_on_work: self.is_taking_on_work,
            has_given_up_work: std::mem::take(&mut self.has_given_up_work),
            is_copying: self.is_copying,
        };
        let now = *self.now.get_or_insert_with(Instant::now);
        for (peer, excess) in self.payers.name(&census, now) {
            let IpAddr::V4(address) = peer else { continue };
            let named = (address.octets()[3], excess);
            if !self.closed.contains(&named) {
                self.closed.push(named);
            }
        }
    }
}

#[test]
fn oversized_attributes_cost_their_peers_and_not_a_larger_feed_that_is_loading() {
    let mut node = Node::default();
    node.add(&[1], 40 * MIB, MIB, false);
    node.add(&Vec::from_iter(10..30), 100 * MIB, MIB, true);
    assert!(node.used_bytes() <= 100 * MIB);
    node.add(&[1], 30 * MIB, MIB, false);
    assert!(node.closed.len() >= 10);
    assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
}

#[test]
fn the_peer_that_goes_on_growing_pays_and_not_one_that_has_grown_more() {
    let mut node = Node::default();
    node.add(&[1], 72 * MIB, MIB, false);
    node.add(&[2], 100 * MIB, MIB, false);
    assert_eq!(node.closed, [(2, Excess::Growth)]);
    node.add(&[3], 3 * MIB, MIB, false);
    assert_eq!(
        node.closed.len(),
        1,
        "room is left, though nothing is freed"
    );
}

#[test]
fn many_small_peers_pay_and_not_one_that_churns() {
    let mut node = Node::default();
    node.add(&[1], 88 * MIB / 2, MIB, false);
    node.add(&[2], 6 * MIB, MIB, false);
    for number in 10..=255 {
        node.add(&[number], 240 << 10, 240 << 10, false);
        node.add(&[1], 100, 100, false);
    }
    assert!(node.closed.len() >= 40);
    assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
}

#[test]
fn many_small_peers_of_one_range_or_group_pay_and_not_a_larger_one_of_another() {
    let ranges = |number| Entry {
        range: IpAddr::from([10, 0, 0, u8::from(number >= 10)]).into(),
        group: 0,
    };
    let groups = |number| Entry {
        range: IpAddr::from([10, 0, 0, number]).into(),
        group: u64::from(number >= 10),
    };
    for entry_of in [ranges, groups] {
        let mut node = Node {
            entry_of: Some(entry_of),
            ..Node::default()
        };
        (10..=255).for_each(|number| node.add(&[number], 360 << 10, 360 << 10, false));
        node.add(&[1], 4 * MIB, MIB / 8, false);
        assert!(!node.closed.is_empty());
        assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
    }
}

#[test]
fn a_slow_reader_pays_only_when_slow_readers_take_the_room() {
    let mut node = Node::default();
    node.unread.push((MIB, [10, 0, 0, 1].into()));
    node.add(&Vec::from_iter(10..200), MIB, MIB / 4, false);
    assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));

    let mut node = Node::default();
    node.add(&[1], 40 * MIB, MIB, false);
    node.unread = Vec::from_iter((10..60).map(|peer| (MIB, [10, 0, 0, peer].into())));
    node.add(&[1], 10 * MIB, MIB, false);
    assert!(node.closed.len() >= 15);
    assert!((node.closed.iter()).all(|&(_, why)| why == Excess::UnreadOutput));
}

#[test]
fn the_work_of_a_dead_node_is_nobodys_growth() {
    let mut node = Node::default();
    node.add(&[1], 45 * MIB, MIB, false);
    node.is_taking_on_work = true;
    node.add(&[2], 50 * MIB, MIB, false);
    node.is_taking_on_work = false;
    node.review();
    assert_eq!(node.closed, []);
}

#[test]
fn best_paths_that_change_hands_are_nobodys_growth() {
    let mut node = Node::default();
    node.set_loc_rib([80, 0]);
    (0..=80).for_each(|moved| node.set_loc_rib([80 - moved, moved]));
    assert_eq!(node.closed, []);
    (80..100).for_each(|grown| node.set_loc_rib([0, grown]));
    assert_eq!(node.closed, [(2, Excess::Growth)]);
}

#[test]
fn best_paths_that_change_hands_while_another_peer_grows_are_nobodys_growth() {
    for moved in [1, 30] {
        let mut node = Node::default();
        node.set_loc_rib([30, 30]);
        for round in 0..40 {
            let mib = [30 + moved, 30 - moved];
            let attacker = IpAddr::from([10, 0, 0, 10 + round / 2]);
            let charge = node.charges.entry(attacker).or_default();
            charge.placed += Weight::ordinary(MIB / 8);
            charge.everywhere += Weight::ordinary(MIB);
            node.set_loc_rib([mib[usize::from(round % 2)], mib[usize::from(1 - round % 2)]]);
        }
        assert!(!node.closed.is_empty());
        assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
    }
}

#[test]
fn the_loc_rib_that_a_restarted_node_copies_is_nobodys_growth() {
    let mut node = Node {
        is_copying: true,
        ..Node::default()
    };
    (0..=85).for_each(|copied| node.set_loc_rib([copied, 0]));
    node.is_copying = false;
    node.review();
    assert_eq!(node.closed, []);
}

#[test]
fn a_silent_feed_does_not_pay_for_the_copies_that_anothers_paths_make_of_its_own() {
    let mut node = Node::default();
    node.add(&[1], 30 * MIB, MIB, false);
    while node.closed.is_empty() {
        for (number, bytes) in [(1, MIB), (2, MIB / 8)] {
            let charge = node.charges.entry([10, 0, 0, number].into()).or_default();
            charge.everywhere += Weight::ordinary(bytes);
            charge.joint_bytes += bytes;
        }
        node.charge(2).effects.made_bytes += (MIB + MIB / 8) as i64;
        node.add(&[2], MIB / 8, MIB / 8, false);
    }
    assert_eq!(node.closed, [(2, Excess::Growth)]);
}

#[test]
fn nor_does_it_or_a_newcomer_if_the_other_only_varies_the_routes_that_it_has() {
    for newcomer_bytes in [0, 100] {
        let mut node = Node::default();
        node.add(&[1, 2], 15 * MIB, MIB, false);
        let address = |number| IpAddr::from([10, 0, 0, number]);
        node.announced = vec![(address(1), 10), (address(2), 1000)];
        while node.closed.is_empty() {
            for (number, bytes) in [(1, MIB), (2, MIB / 8), (3, newcomer_bytes)] {
                let charge = node.charges.entry(address(number)).or_default();
                charge.everywhere += Weight::ordinary(bytes);
                charge.joint_bytes += bytes;
            }
            node.charges.entry(address(3)).or_default().placed += Weight::ordinary(newcomer_bytes);
            node.review();
        }
        assert_eq!(node.closed, [(2, Excess::Growth)]);
    }
}

#[test]
fn nor_if_it_churns_faster_than_the_other_varies_or_grows_a_little_meanwhile() {
    for (is_swap, feed_bytes) in [(false, 0), (true, 0), (false, MIB / 8)] {
        let mut node = Node::default();
        node.add(&[1, 2], MIB, MIB, false);
        node.add(&[4], 48 * MIB, MIB, false);
        node.announced = vec![([10, 0, 0, 1].into(), 1000), ([10, 0, 0, 2].into(), 10)];
        while node.closed.is_empty() {
            for (number, bytes) in [(1, MIB), (2, MIB / 8)] {
                node.charge(number).everywhere += Weight::ordinary(bytes);
                node.charge(number).joint_bytes += bytes;
                let effects = &mut node.charge(2).effects;
                effects.swapped_bytes += (usize::from(is_swap) * bytes) as i64;
                effects.made_bytes += (usize::from(!is_swap) * bytes) as i64;
            }
            node.charge(1).placed += Weight::ordinary(feed_bytes);
            node.review();
        }
        assert_eq!(node.closed, [(2, Excess::Growth)]);
    }
}

#[test]
fn a_feed_does_not_pay_when_a_peer_that_has_taken_the_room_stops_hiding_its_paths() {
    let mut node = Node::default();
    node.add(&[1], 20 * MIB, MIB, false);
    node.add(&[2], 52 * MIB, MIB, false);
    assert_eq!(node.closed, []);
    for _ in 0..25 {
        node.charge(1).everywhere += Weight::ordinary(MIB);
        node.charge(1).effects.inherited_bytes += MIB as i64;
        node.review();
    }
    assert_eq!(node.closed, [(2, Excess::Growth)]);
}

#[test]
fn a_few_best_paths_that_change_hands_do_not_close_a_feed_that_has_loaded() {
    for is_new_work in [false, true] {
        let mut node = Node::default();
        node.set_loc_rib([20, 0]);
        node.add(&[3], 31 * MIB, MIB, false);
        node.add(&[4], 20 * MIB, MIB, false);
        node.is_taking_on_work = is_new_work;
        for newcomer in 10..90 {
            node.charge(2).everywhere += Weight::ordinary(1000);
            node.charge(2).effects.inherited_bytes += 1000;
            node.add(&[newcomer], MIB / 4, MIB / 4, false);
        }
        assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
        assert_eq!(node.closed.is_empty(), is_new_work);
    }
}

/// Peers 1 and 3 are feeds with routes that flap. Peer 3 is the first to withdraw and peer 1 the last
/// to announce, so 1 makes all their joint decisions and 3 ends them.
fn flap(node: &mut Node, times: usize) {
    for (number, sign) in [(3, -1), (1, 1)].repeat(times) {
        let charge = node.charge(1);
        charge.joint_bytes = charge.joint_bytes.strict_add_signed(sign * MIB as isize);
        charge.everywhere = Weight::ordinary(charge.joint_bytes);
        charge.effects.standing_bytes += sign as i64 * MIB as i64;
        node.charge(number).effects.made_bytes += sign as i64 * MIB as i64;
        node.review();
    }
}

/// Who is closed while peer 2 makes copies of peer 1's paths, with so many flaps after each megabyte.
fn closed_among_flaps(flaps: usize, new_route_bytes: [usize; 2]) -> Vec<(u8, Excess)> {
    closed_if_copies_stand_for(2, flaps, new_route_bytes)
}

fn closed_if_copies_stand_for(
    maker: u8,
    flaps: usize,
    new_route_bytes: [usize; 2],
) -> Vec<(u8, Excess)> {
    let mut node = Node::default();
    (node.charge(1).everywhere, node.charge(1).joint_bytes) = (Weight::ordinary(MIB), MIB);
    node.add(&[1, 2, 3], 17 * MIB, MIB, false);
    node.add(&[4], 2 * MIB, MIB, false);
    flap(&mut node, 100);
    while node.closed.is_empty() {
        for (number, bytes) in [(1, MIB), (2, MIB / 8)] {
            node.charge(number).everywhere += Weight::ordinary(bytes);
            node.charge(number).joint_bytes += bytes;
            node.charge(2).effects.made_bytes += bytes as i64;
            node.charge(maker).effects.standing_bytes += bytes as i64;
        }
        node.charge(1).placed += Weight::ordinary(new_route_bytes[0]);
        node.charge(2).placed += Weight::ordinary(new_route_bytes[1]);
        node.review();
        flap(&mut node, flaps);
    }
    node.closed
}

#[test]
fn a_feed_does_not_pay_for_having_been_the_last_to_announce_routes_that_flapped() {
    assert_eq!(closed_among_flaps(0, [0, 0]), [(2, Excess::Growth)]);
    assert_eq!(closed_among_flaps(10, [0, MIB / 4]), [(2, Excess::Growth)]);
}

#[test]
fn nor_if_they_go_on_flapping_while_another_slowly_varies_its_paths() {
    for flaps in [1, 10, 100] {
        assert_eq!(closed_among_flaps(flaps, [0, 0]), [(2, Excess::Growth)]);
    }
}

#[test]
fn nor_if_it_has_some_new_routes_besides() {
    for flaps in [0, 10] {
        assert_eq!(
            closed_among_flaps(flaps, [MIB / 4, 0]),
            [(2, Excess::Growth)]
        );
    }
}

#[test]
fn nor_if_it_alone_withdraws_the_routes_with_the_copies_and_announces_them_again() {
    assert_eq!(
        closed_if_copies_stand_for(1, 0, [0, 0]),
        [(2, Excess::Growth)]
    );
}

/// A known issue: see journal/bugs/memory/bug-111-churning-feed-blamed.md.
#[test]
#[should_panic = "bug 111"]
fn nor_if_two_feeds_flap_the_very_routes_with_the_copies() {
    assert_eq!(
        closed_if_copies_stand_for(1, 10, [0, 0]),
        [(2, Excess::Growth)],
        "bug 111"
    );
}

#[test]
fn a_range_takes_no_more_addresses_while_there_is_still_room_for_those_that_it_has() {
    let range = |_| Entry {
        range: "10.0.0.0/24".parse().unwrap(),
        group: 0,
    };
    let mut node = Node {
        entry_of: Some(range),
        ..Node::default()
    };
    for number in 10..=255 {
        if node.payers.grown_ranges.is_empty() {
            node.add(&[number], 360 << 10, 360 << 10, false);
        }
    }
    assert!(node.used_bytes() > 66 * MIB);
    node.add(&[1], 10 * MIB, MIB / 8, false);
    assert_eq!(node.closed, []);
}

/// Feed 1 has added 20 MiB since half was full, and peer 2 has since left less than that.
fn with_a_feed_that_loaded_late() -> Node {
    let mut node = Node::default();
    node.add(&[3], 51 * MIB, MIB, false);
    node.add(&[1], 8 * MIB, MIB, false);
    (0..=12).for_each(|mib| node.set_loc_rib([mib, 0]));
    node.add(&[2], 14 * MIB, MIB, false);
    assert_eq!(node.closed, []);
    node
}

#[test]
fn a_feed_keeps_the_room_that_it_had_while_another_peer_hides_its_paths() {
    let mut node = with_a_feed_that_loaded_late();
    for mib in (0..12).rev().chain(1..=12) {
        node.charge(1).effects.inherited_bytes = (mib as i64 - 12) * MIB as i64;
        node.set_loc_rib([mib, 0]);
    }
    assert_eq!(node.closed, []);
}

#[test]
fn it_keeps_that_room_while_its_routes_flap_and_gains_no_more() {
    let mut node = with_a_feed_that_loaded_late();
    for mib in (9..12).rev().chain(10..=12) {
        node.set_loc_rib([mib, 0]);
    }
    assert_eq!(node.closed, []);
    node.add(&[1], 2 * MIB, MIB, false);
    assert_eq!(node.closed, [(1, Excess::Growth)]);
}

#[test]
fn work_that_comes_and_goes_lets_no_peer_grow_past_the_budget() {
    let mut node = Node::default();
    node.add(&[2], 56 * MIB, MIB, false);
    node.is_taking_on_work = true;
    node.add(&[1], 20 * MIB, MIB, false);
    for _ in 0..10 {
        node.is_taking_on_work = true;
        node.add(&[1], 5 * MIB, MIB, false);
        node.is_taking_on_work = false;
        node.charge(1).placed -= Weight::ordinary(5 * MIB);
        node.review();
    }
    assert_eq!(node.closed, []);
    node.add(&[1], 100 * MIB, MIB, false);
    assert!(node.used_bytes() <= 100 * MIB);
}

#[test]
fn a_slow_reader_does_not_pay_for_the_output_of_those_that_keep_up() {
    let mut node = Node::default();
    node.add(&[2], 70 * MIB, MIB, false);
    node.unread.push((1000, [10, 0, 0, 1].into()));
    for mib in 0..=25 {
        node.passing_bytes = mib * MIB;
        node.review();
    }
    assert!(node.closed.iter().all(|&(peer, _)| peer != 1));
    node.passing_bytes = 0;
    node.unread
        .extend((10..35).map(|peer| (MIB, IpAddr::from([10, 0, 0, peer]))));
    node.review();
    assert!(!node.closed.is_empty());
    assert!(
        node.closed.iter().all(|&(peer, _)| peer >= 10),
        "{:?}",
        node.closed
    );
}

#[test]
fn a_small_slow_reader_does_not_pay_beside_a_large_one() {
    let mut node = Node::default();
    node.add(&[3], 70 * MIB, MIB, false);
    node.unread = vec![
        (1000, [10, 0, 0, 1].into()),
        (4 * MIB, [10, 0, 0, 2].into()),
    ];
    node.passing_bytes = 24 * MIB;
    node.review();
    node.unread.pop();
    node.review();
    assert_eq!(node.closed, [(2, Excess::UnreadOutput)]);
}

#[test]
fn a_peer_cannot_return_to_room_that_a_dead_nodes_work_has_taken() {
    for work_mib in 30..48 {
        let mut node = Node::default();
        node.add(&[2], 51 * MIB, MIB, false);
        node.add(&[1], 23 * MIB, MIB, false);
        node.charge(1).placed = Weight::default();
        node.review();
        node.is_taking_on_work = true;
        node.add(&[2], work_mib * MIB, work_mib * MIB, false);
        node.is_taking_on_work = false;
        node.add(&[1], 100 * MIB, MIB / 8, false);
        assert_eq!(node.closed, [(1, Excess::Growth)]);
        assert!(node.used_bytes() <= 100 * MIB, "{work_mib}");
    }
}

impl Node {
    /// It is given so much more of peer 1's routes, and then gives them up again.
    fn stand_in(&mut self, bytes: usize) {
        self.is_taking_on_work = true;
        self.add(&[1], bytes, MIB, false);
        (self.is_taking_on_work, self.has_given_up_work) = (false, true);
        self.charge(1).placed -= Weight::ordinary(bytes);
        self.review();
    }
}

#[test]
fn a_peer_cannot_fill_the_room_of_work_that_has_left_time_after_time() {
    let mut node = Node::default();
    node.add(&[2], 56 * MIB, MIB, false);
    while node.closed.is_empty() {
        node.stand_in(5 * MIB);
        node.add(&[1], 5 * MIB, MIB / 8, false);
        assert!(node.used_bytes() <= 90 * MIB);
    }
    assert_eq!(node.closed, [(1, Excess::Growth)]);
}

#[test]
fn a_feed_may_load_again_after_a_reset_just_as_work_left() {
    let mut node = Node::default();
    node.add(&[1], 30 * MIB, MIB, false);
    node.add(&[2], 25 * MIB, MIB, false);
    node.is_taking_on_work = true;
    node.add(&[2], 30 * MIB, MIB, false);
    (0..10).for_each(|_| node.stand_in(10 * MIB));
    (node.charge(1).placed, node.has_given_up_work) = (Weight::default(), true);
    node.review();
    node.add(&[1], 30 * MIB, MIB, false);
    assert_eq!(node.closed, []);
}

impl Node {
    /// Its clients hold a tenth of the room, and have either stopped reading or keep up.
    fn with_output(is_slow: bool) -> Node {
        let mut node = Node::default();
        node.hold_output(is_slow);
        node
    }

    fn hold_output(&mut self, is_slow: bool) {
        match is_slow {
            true => self.unread = Vec::from_iter((10..20).map(|it| (MIB, [10, 0, 0, it].into()))),
            false => self.passing_bytes = 10 * MIB,
        }
    }
}

#[test]
fn a_feed_may_load_as_much_beside_clients_output_as_without_it() {
    let loaded = |mut node: Node, is_oversized| {
        node.add(&[2], 40 * MIB, MIB, false);
        node.add(&[1], 60 * MIB, MIB / 8, is_oversized);
        assert!(matches!(node.closed[..], [(1, _)]), "{:?}", node.closed);
        node.used_bytes() / MIB
    };
    for is_oversized in [false, true] {
        let alone = loaded(Node::default(), is_oversized);
        let beside = [false, true].map(|is_slow| loaded(Node::with_output(is_slow), is_oversized));
        assert_eq!(beside, [alone; 2]);
    }
}

#[test]
fn a_feed_that_has_loaded_is_not_closed_when_output_comes() {
    for is_slow in [false, true] {
        let mut node = with_a_feed_that_loaded_late();
        node.hold_output(is_slow);
        node.review();
        assert_eq!(node.closed, []);
    }
}

#[test]
fn slow_readers_cannot_take_the_room_that_oversized_attributes_have() {
    let mut node = Node::default();
    node.add(&[2], 40 * MIB, MIB, false);
    node.add(&[1], 30 * MIB, MIB, true);
    while node.closed.is_empty() {
        let client = [10, 0, 0, 10 + node.unread.len() as u8];
        node.unread.push((MIB, client.into()));
        node.review();
    }
    assert_eq!(node.unread.len(), 31);
    assert!(matches!(node.closed[..], [(_, Excess::UnreadOutput)]));
}

#[test]
fn new_shards_are_excused_in_full_while_their_peer_churns() {
    let mut node = Node::default();
    node.add(&[1], 51 * MIB, MIB, false);
    node.is_taking_on_work = true;
    let mut shards_mib = 11;
    for received_mib in [39, 40].repeat(22) {
        shards_mib += 1;
        node.charge(1).received = Weight::ordinary(received_mib * MIB);
        node.charge(1).placed = Weight::ordinary((received_mib + shards_mib) * MIB);
        node.review();
    }
    assert_eq!((node.used_bytes(), node.closed), (95 * MIB, vec![]));
}

impl Node {
    /// The first peer has so many MiB in its Adj-RIB-In and in shards from now on.
    fn set_placed(&mut self, received_mib: usize, shards_mib: usize) {
        self.charge(1).received = Weight::ordinary(received_mib * MIB);
        self.charge(1).placed = Weight::ordinary((received_mib + shards_mib) * MIB);
        self.review();
    }
}

#[test]
fn a_feed_whose_routes_flap_while_new_shards_come_may_have_them_back() {
    for is_copied_late in [false, true] {
        let mut node = Node::default();
        node.charge(2).placed = Weight::ordinary(51 * MIB);
        is_copied_late.then(|| node.review());
        (node.is_taking_on_work, node.charge(1).is_being_copied) = (true, true);
        node.set_placed(24, 4);
        node.charge(1).is_being_copied = false;
        for (received_mib, shards_mib) in [(12, 2), (12, 10), (24, 20)] {
            node.set_placed(received_mib, shards_mib);
        }
        assert_eq!((node.used_bytes(), node.closed), (95 * MIB, vec![]));
    }
}

#[test]
fn flaps_while_work_comes_let_no_adj_rib_in_grow_past_the_budget() {
    let mut node = Node::default();
    node.charge(2).placed = Weight::ordinary(51 * MIB);
    node.set_placed(20, 0);
    node.is_taking_on_work = true;
    let is_closed_at = |&mib: &usize| {
        node.set_placed(1, 0);
        node.set_placed(mib, 0);
        !node.closed.is_empty()
    };
    assert_eq!((21..100).find(is_closed_at), Some(37));
}

#[test]
fn a_small_peer_does_not_pay_when_new_work_passes_seven_eighths() {
    let mut node = Node::default();
    node.add(&[1], 77 * MIB, 77 * MIB, false);
    node.add(&[2], 200 << 10, 200 << 10, false);
    node.is_taking_on_work = true;
    node.add(&[1], 16 * MIB, MIB / 8, false);
    assert_eq!(node.closed, [], "bug 205");
}

#[test]
fn nor_does_a_feed_that_has_loaded_if_a_few_best_paths_change_hands_meanwhile() {
    let mut node = Node::default();
    node.add(&[1], 51 * MIB, 51 * MIB, false);
    node.add(&[3], 5 * MIB, MIB, false);
    node.is_taking_on_work = true;
    node.add(&[1], 21 * MIB, MIB, false);
    node.charge(2).everywhere += Weight::ordinary(MIB / 2);
    node.charge(2).effects.inherited_bytes += MIB as i64 / 2;
    node.add(&[1], 16 * MIB, MIB / 8, false);
    assert_eq!(node.closed, []);
}

#[test]
fn nor_does_anybody_if_the_work_pauses_just_beyond_them() {
    let mut node = Node::default();
    node.add(&[1], 77 * MIB, 77 * MIB, false);
    node.add(&[2], 2 * MIB, MIB, false);
    for _ in 0..16 * 8 {
        node.is_taking_on_work = true;
        node.add(&[1], MIB / 8, MIB / 8, false);
        node.is_taking_on_work = false;
        node.review();
    }
    assert_eq!(node.closed, []);
}

/// The most that is used while so many peers flood, and those that are closed are freed at once or in their turn.
fn peak_of_flood_during_work(peers: u8, work_mib: usize, is_freed_at_once: bool) -> usize {
    let mut node = Node::default();
    node.add(&[1], 77 * MIB, 77 * MIB, false);
    node.is_taking_on_work = true;
    node.add(&[1], work_mib * MIB, MIB / 8, false);
    let (step, mut peak) = (Weight::ordinary(MIB / 64), 0);
    for number in (10..10 + peers).cycle().take(100 * 64) {
        node.charge(number).placed += step;
        node.charge(number).received += step;
        for &(closed, _) in &node.closed {
            if is_freed_at_once || closed == number {
                node.charges.remove(&[10, 0, 0, closed].into());
            }
        }
        node.review();
        peak = peak.max(node.used_bytes());
    }
    assert!(node.closed.iter().all(|&(peer, _)| peer >= 10));
    peak
}

#[test]
fn floods_are_stopped_while_work_comes_however_small_their_peers() {
    for (peers, work_mib) in [1, 10, 240].into_iter().flat_map(|it| [(it, 6), (it, 11)]) {
        let peaks = [true, false].map(|it| peak_of_flood_during_work(peers, work_mib, it));
        assert!(peaks[0] <= 92 * MIB && peaks[1] <= 100 * MIB, "{peaks:?}");
    }
}

#[test]
fn a_feed_does_not_pay_for_its_return_from_a_deep_dip_in_which_work_came() {
    let mut node = Node::default();
    node.set_placed(24, 0);
    node.add(&[2], 46 * MIB, 46 * MIB, false);
    node.set_placed(16, 0);
    node.is_taking_on_work = true;
    node.add(&[2], 19 * MIB, MIB, false);
    node.is_taking_on_work = false;
    node.set_placed(24, 0);
    assert_eq!(node.closed, [], "bug 205");
}

#[test]
fn a_slot_that_has_left_and_come_back_empty_excuses_no_flood() {
    let mut node = Node::default();
    node.add(&[2], 76 * MIB, 76 * MIB, false);
    (node.is_taking_on_work, node.charge(1).is_being_copied) = (true, true);
    node.set_placed(18, 0);
    (node.is_taking_on_work, node.charge(1).is_being_copied) = (false, false);
    node.has_given_up_work = true;
    node.set_placed(0, 0);
    (node.is_taking_on_work, node.charge(1).is_being_copied) = (true, true);
    node.add(&[2], 10 * MIB, MIB, false);
    node.charge(1).is_being_copied = false;
    for mib in 1..100 {
        node.closed.is_empty().then(|| node.set_placed(mib, 0));
    }
    assert_eq!(node.closed, [(1, Excess::Growth)]);
    assert!(node.used_bytes() <= 94 * MIB, "{}", node.used_bytes() / MIB);
}

#[test]
fn work_that_the_cluster_expects_to_fit_closes_nobody() {
    for (ordinary, oversized) in (0..100).flat_map(|it| (0..60).map(move |other| (it, other))) {
        let (bytes, oversized_bytes) = ((ordinary + oversized) * MIB, oversized * MIB);
        let route_bytes = cluster::RouteBytes {
            bytes: bytes as u64,
            oversized_bytes: oversized_bytes as u64,
            unread_bytes: 0,
        };
        let mut node = Node::default();
        (node.charge(1).placed, node.is_taking_on_work) = (
            Weight {
                bytes,
                oversized_bytes,
            },
            true,
        );
        node.review();
        assert!(
            node.closed.is_empty() || !route_bytes.fits(100 * MIB as u64),
            "{route_bytes:?}"
        );
    }
}
