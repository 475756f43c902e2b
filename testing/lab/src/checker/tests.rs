//! The checker must fail every wrong stream, and no legal one.
//!
//! Each test is a short story about one prefix. Real UPDATEs are recorded and decoded on the way, so
//! the whole of the checker is under test. Times are in milliseconds.

use reference::Form;
use smallvec::smallvec;

use super::*;
use crate::bgp::{self, Attributes, Nlri, Prefix, Segment};
use crate::peers::{Recording, Trace};
use crate::report::Propagation;
use crate::world::{Change, ExportPolicy, Intent, Operation, PeersShape, Table, populate};

const A: PeerId = 0;
const B: PeerId = 1;
const C: PeerId = 2;
const CLIENT: PeerId = 3;
const OTHER_CLIENT: PeerId = 4;

struct Story {
    world: World,
    before: Table,
    changes: Vec<Change>,
    recording: Recording,
}

impl Story {
    /// Before the phase, `A` has a path of four hops, which is version 0.
    fn new() -> Self {
        let shape = PeersShape {
            clients: 2,
            ebgp: 3,
            upstreams: 3,
            ..PeersShape::default()
        };
        let mut world = World::new(populate(&shape).unwrap());
        world.add_prefix(Prefix::new(11 << 120, 8, false));
        let recording = Recording::default();
        let mut story = Self {
            world,
            before: Table::new(),
            changes: Vec::new(),
            recording,
        };
        story.announce(0, A, 4);
        story.changes.clear();
        story.before = story.world.table.clone();
        story
    }

    /// TCP acknowledges each change a millisecond after it is due.
    fn enact(&mut self, due_ms: u64, source: PeerId, operation: Operation) -> Version {
        let intent = Intent {
            timed: true,
            ..Intent::new(due_ms * 1000, source, smallvec![0], operation)
        };
        let change = self.world.enact(vec![intent]).remove(0);
        let version = change.sent;
        self.changes.push(Change {
            acked_us: Some(change.due_us + 1000),
            ..change
        });
        version
    }

    fn announce(&mut self, due_ms: u64, source: PeerId, hops: usize) -> Version {
        let as_path = smallvec![Segment {
            set: false,
            members: smallvec![7; hops]
        }];
        self.enact(
            due_ms,
            source,
            Operation::Announce(Box::new(Attributes {
                as_path,
                ..Attributes::default()
            })),
        )
    }

    fn withdraw(&mut self, due_ms: u64, source: PeerId) {
        self.enact(due_ms, source, Operation::Withdraw);
    }

    fn hears_as(&mut self, peer: PeerId, told: &[(u64, Version)], alter: fn(&mut Attributes)) {
        let mut trace = Trace {
            peer,
            ..Trace::default()
        };
        for &(at_ms, version) in told {
            let (mut message, prefixes) = (Vec::new(), self.world.prefixes.iter().copied());
            match self.world.exported(version, Form::Internal) {
                Some(mut attributes) => {
                    alter(&mut attributes);
                    bgp::announce(&mut message, &attributes, prefixes);
                }
                None => bgp::withdraw(&mut message, prefixes),
            }
            trace.record(&mut self.recording.messages, &message, at_ms * 1000);
        }
        self.recording.traces.push(trace);
    }

    fn hears(mut self, peer: PeerId, told: &[(u64, Version)]) -> Self {
        self.hears_as(peer, told, |_| {});
        self
    }

    fn with_evidence<T>(self, examine: impl Fn(&Evidence) -> T) -> T {
        let ledger = Ledger::new(&self.world, &self.before, &self.changes, 0);
        examine(&Evidence::new(
            &self.world,
            &ledger,
            &[Decoded::new(&self.world, self.recording)],
        ))
    }

    #[track_caller]
    fn passes(self) {
        let verdict = self.with_evidence(|evidence| evidence.check());
        assert_eq!([verdict.violations, verdict.unconverged], [[], []]);
    }

    #[track_caller]
    fn breaks(self, promise: &str, words: &str) {
        let verdict = self.with_evidence(|evidence| evidence.check());
        let found = [verdict.violations, verdict.unconverged].concat();
        let fits = |v: &Violation| v.promise == promise && v.detail.contains(words);
        assert!(found.first().is_some_and(fits), "{found:#?}");
        assert!(found[0].detail.contains("11.0.0.0/8"), "{found:#?}");
    }

    fn timing(self) -> Propagation {
        self.timing_in(&Windows::default())
    }

    fn timing_in(self, windows: &Windows) -> Propagation {
        self.with_evidence(|evidence| evidence.samples(windows).map(Samples::summary).unwrap())
    }
}

/// `A` replaces its path at 10, 20 and 30 ms with versions 1, 2 and 3.
fn three_versions() -> Story {
    let mut story = Story::new();
    for due_ms in [10, 20, 30] {
        story.announce(due_ms, A, 4);
    }
    story
}

/// `B` has a better path, version 1, from 10 to 20 ms.
fn there_and_back() -> Story {
    let mut story = Story::new();
    story.announce(10, B, 3);
    story.withdraw(20, B);
    story
}

/// `B` announces version 1 at 10 ms, and `A` withdraws at the given time.
fn hand_over(withdrawal_ms: u64) -> Story {
    let mut story = Story::new();
    story.announce(10, B, 5);
    story.withdraw(withdrawal_ms, A);
    story
}

#[test]
fn the_last_route_is_awaited_at_each_prompt_peer_that_may_see_it() {
    let has_come = |story: Story| {
        let last = story.world.table[0].clone();
        let decoded = [Decoded::new(&story.world, story.recording)];
        prompt_peers_got(&story.world, &decoded, &last)
    };
    let begun = || three_versions().hears(A, &[]).hears(CLIENT, &[(31, 3)]);
    assert!(has_come(begun().hears(OTHER_CLIENT, &[(40, 3)])));
    let mut story = begun().hears(OTHER_CLIENT, &[(40, 2)]);
    story.world.peers[usize::from(OTHER_CLIENT)].read_limit = Some(1000);
    assert!(has_come(story));
    assert!(!has_come(begun().hears(OTHER_CLIENT, &[(40, 2)])));
}

#[test]
fn changes_may_be_passed_on_or_merged() {
    let story = three_versions().hears(CLIENT, &[(11, 1), (21, 2), (31, 3)]);
    story.hears(OTHER_CLIENT, &[(40, 3)]).passes();
    there_and_back()
        .hears(CLIENT, &[(11, 1), (21, 0)])
        .hears(OTHER_CLIENT, &[])
        .passes();
}

#[test]
fn a_lost_advertisement_fails() {
    three_versions()
        .hears(CLIENT, &[(11, 1), (21, 2)])
        .breaks("P3", "holds v2");
}

#[test]
fn a_lost_withdrawal_fails() {
    let mut story = Story::new();
    story.withdraw(10, A);
    story.hears(CLIENT, &[]).breaks("P3", "not nothing");
}

#[test]
fn a_stale_advertisement_fails_even_if_it_is_put_right() {
    let told = [(11, 1), (21, 2), (25, 0), (31, 3)];
    three_versions()
        .hears(CLIENT, &told)
        .breaks("P4", "backwards");
}

#[test]
fn reordered_advertisements_fail() {
    three_versions()
        .hears(CLIENT, &[(21, 2), (22, 1), (31, 3)])
        .breaks("P4", "backwards");
}

#[test]
fn decisions_reordered_across_sources_fail() {
    // Version 1 shows that `A` has withdrawn, though no version of either source goes back.
    let mut story = hand_over(20);
    let last = story.announce(30, B, 2);
    story
        .hears(CLIENT, &[(21, 1), (22, 0), (31, last)])
        .breaks("P4", "backwards");
}

#[test]
fn a_duplicate_fails() {
    three_versions()
        .hears(CLIENT, &[(31, 3), (32, 3)])
        .breaks("P1", "duplicate");
    Story::new()
        .hears(CLIENT, &[(5, 0)])
        .breaks("P1", "duplicate");
}

#[test]
fn a_duplicate_is_legal_only_if_the_decision_can_have_been_elsewhere() {
    there_and_back().hears(CLIENT, &[(30, 0)]).passes();
    there_and_back()
        .hears(CLIENT, &[(11, 1), (21, 0), (30, 0)])
        .breaks("P1", "duplicate");

    let mut story = Story::new();
    story.announce(10, B, 5);
    story.hears(CLIENT, &[(30, 0)]).breaks("P1", "duplicate");
}

#[test]
fn repeats_and_needless_withdrawals_are_counted_apart() {
    let counts = |story: Story| {
        let all = story.with_evidence(|evidence| evidence.check()).needless;
        Vec::from_iter(all.iter().map(|it| (it.peer, it.repeats, it.withdrawals)))
    };
    assert_eq!(
        counts(there_and_back().hears(CLIENT, &[(11, 1), (21, 0)])),
        []
    );
    assert_eq!(
        counts(there_and_back().hears(CLIENT, &[(30, 0)])),
        [(CLIENT, 1, 0)]
    );
    let mut story = Story::new();
    story.withdraw(10, A);
    let twice = story.hears(CLIENT, &[(11, NOTHING), (12, NOTHING)]);
    assert_eq!(counts(twice), [(CLIENT, 0, 1)]);
}

#[test]
fn a_gap_fails_if_the_new_path_was_acknowledged_first() {
    hand_over(20)
        .hears(CLIENT, &[(21, NOTHING), (22, 1)])
        .breaks("P2", "gap");
    hand_over(10)
        .hears(CLIENT, &[(21, NOTHING), (22, 1)])
        .passes();
}

#[test]
fn a_gap_fails_if_the_path_is_withdrawn_only_later() {
    let mut story = Story::new();
    story.withdraw(50, A);
    story.hears(CLIENT, &[(21, NOTHING)]).breaks("P2", "gap");
    Story::new()
        .hears(CLIENT, &[(5, NOTHING), (6, 0)])
        .breaks("P2", "gap");
}

#[test]
fn a_losing_path_fails() {
    hand_over(50)
        .hears(CLIENT, &[(20, 1)])
        .breaks("P4", "could not be the best yet");

    let mut story = Story::new();
    let loser = story.announce(10, B, 5);
    story
        .hears(CLIENT, &[(11, loser), (12, 0)])
        .breaks("P4", "cannot be the best");
}

#[test]
fn a_wrong_attribute_fails() {
    let mut story = three_versions();
    story.hears_as(CLIENT, &[(31, 3)], |attributes| attributes.med = Some(1));
    story.breaks("P3", "med: Some(1)");
}

#[test]
fn a_peer_must_not_get_its_own_path() {
    three_versions()
        .hears(A, &[(31, 3)])
        .breaks("P3", "not meant for it");
}

#[test]
fn sources_may_be_heard_in_any_order_but_only_in_one() {
    // `B` and `C` each announce a good path and withdraw it again.
    let race = || {
        let mut story = Story::new();
        story.announce(10, B, 3);
        story.announce(11, C, 2);
        story.announce(12, B, 1);
        story.announce(13, C, 1);
        story.withdraw(14, B);
        story.withdraw(15, C);
        story
    };
    let b_first = [(20, 1), (21, 3), (22, 2), (23, 0)];
    let c_first = [(20, 2), (21, 4), (22, 1), (23, 0)];
    race()
        .hears(CLIENT, &b_first)
        .hears(OTHER_CLIENT, &b_first[1..])
        .passes();
    race().hears(CLIENT, &c_first).passes();
    race()
        .hears(CLIENT, &b_first)
        .hears(OTHER_CLIENT, &c_first)
        .breaks("P4", "no one order");
}

#[track_caller]
fn assert_near(ms: f64, expected_ms: f64) {
    assert!(
        (ms / expected_ms - 1.0).abs() < 0.002,
        "{ms} is not {expected_ms}"
    );
}

#[test]
fn a_merged_change_is_timed_until_the_later_result() {
    let story = three_versions().hears(CLIENT, &[(11, 1), (21, 2), (31, 3)]);
    let timing = story.hears(OTHER_CLIENT, &[(100, 3)]).timing();
    assert_eq!(timing.samples, 6);
    assert_near(timing.p50_ms, 1.0);
    assert_near(timing.worst_client_p99_ms, 90.0);
}

#[test]
fn a_change_that_is_undone_is_timed_by_what_the_client_heard() {
    assert_near(there_and_back().hears(CLIENT, &[]).timing().max_ms, 10.0);
    assert_near(
        there_and_back()
            .hears(CLIENT, &[(60, 1), (90, 0)])
            .timing()
            .max_ms,
        70.0,
    );
}

#[test]
fn a_change_that_never_arrives_ranks_last() {
    assert!(
        three_versions()
            .hears(CLIENT, &[(11, 1), (21, 2)])
            .timing()
            .p99_ms
            > 3e6
    );
}

#[test]
fn a_window_holds_only_the_changes_that_were_due_in_it() {
    let story = || three_versions().hears(CLIENT, &[(12, 1), (27, 2), (130, 3)]);
    let windows = Windows {
        faults_us: vec![5_000..15_000, 15_000..25_000, 40_000..50_000],
        disturbance_us: Some(0..15_000),
        outage_end_us: Some(100_000),
        ..Windows::default()
    };
    let timing = story().timing_in(&windows);
    assert_near(timing.p999_ms, 100.0);
    assert_near(timing.fault_p99_ms.unwrap(), 7.0);
    assert_near(timing.bystander_p99_ms.unwrap(), 2.0);
    assert_near(timing.max_after_outage_ms.unwrap(), 30.0);

    let timing = story().timing();
    assert_eq!([timing.fault_p99_ms, timing.bystander_p99_ms], [None, None]);
}

#[test]
fn the_clients_of_nodes_that_did_not_stall_are_also_timed_apart() {
    let story = three_versions()
        .hears(CLIENT, &[(12, 1), (22, 2), (32, 3)])
        .hears(OTHER_CLIENT, &[(19, 1), (29, 2), (39, 3)]);
    let windows = Windows {
        spared_peers: [story.world.peers[usize::from(CLIENT)].address.into()].into(),
        ..Windows::default()
    };
    let timing = story.timing_in(&windows);
    assert_near(timing.p99_ms, 9.0);
    assert_near(timing.other_nodes_p99_ms.unwrap(), 2.0);
}

/// A new session with ADD-PATH is told these versions under these ids. `A` has had 0 and has 3, `B` has the second best, 1, and `C` has 2.
fn with_two_paths(told: &[(u32, Version)]) -> Story {
    let mut story = Story::new();
    for (source, hops) in [(B, 5), (C, 6), (A, 4)] {
        story.announce(10, source, hops);
    }
    story.world.peers[usize::from(CLIENT)].add_path = true;
    let mut trace = Trace {
        peer: CLIENT,
        began: true,
        ..Trace::default()
    };
    for &(id, version) in told {
        let (mut message, prefix, path_id) = (Vec::new(), story.world.prefixes[0], Some(id));
        let nlri = [Nlri { prefix, path_id }].into_iter();
        match story.world.exported(version, Form::Internal) {
            Some(attributes) => bgp::announce(&mut message, &attributes, nlri),
            None => bgp::withdraw(&mut message, nlri),
        }
        trace.record(&mut story.recording.messages, &message, 20_000);
    }
    story.recording.traces.push(trace);
    story
}

#[test]
fn a_client_with_add_path_must_end_with_the_best_two_and_never_step_back() {
    with_two_paths(&[(1, 0), (2, 2), (3, 1), (2, NOTHING), (1, 3)]).passes();
    with_two_paths(&[(1, 3)]).breaks("P3", "holds");
    with_two_paths(&[(1, 3), (2, 2)]).breaks("P3", "holds");
    with_two_paths(&[(1, 3), (2, 2), (3, 1)]).breaks("P3", "holds");
    with_two_paths(&[(1, 3), (2, 0), (2, 1)]).breaks("P4", "backwards");
    with_two_paths(&[(1, 0), (1, NOTHING), (1, 3), (2, 1)]).breaks("P2", "gap");
}

#[test]
fn a_route_must_have_passed_the_clients_own_policy() {
    let under = |policy, alter| {
        let mut story = three_versions();
        story.world.peers[usize::from(CLIENT)].policy = Some(policy);
        story.world.peers[usize::from(A)].names_regions = true;
        story.hears_as(CLIENT, &[(40, 3)], alter);
        story
    };
    let [filter, editor] = [(0, 0.01), (1, 1.0)].map(|(n, share)| ExportPolicy::new(n, share));
    under(editor, |it| ExportPolicy::edit(1, it)).passes();
    under(editor, |it| ExportPolicy::edit(3, it)).breaks("P3", "not meant");
    under(editor, |_| {}).breaks("P3", "not meant");
    under(filter, |_| {}).breaks("P3", "not meant");
}
