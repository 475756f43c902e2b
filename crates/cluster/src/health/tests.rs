//! The failure detector's table: what is seen, and what is to be done.

use std::sync::Arc;

use super::Remedy::{Admit, Limit, Restore, StepDown, TakeOut};
use super::evidence::{Contact, LinkEvidence, Measurement};
use super::*;
use crate::faults::Fault::{BadLinks, Crashed, Lagging, PeersUnreachable, Silent, WorkerStuck};
use crate::faults::PeerPath::{Down, NoCarrier, NoIngress, Unused, Up};
use crate::faults::{Answers, LinkFault, LinkQuality, Tally};

/// The leader.
const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
const D: NodeId = NodeId(3);
const E: NodeId = NodeId(4);
const IPV4: usize = 0;
const IPV6: usize = 1;
const LONG: u64 = 60_000;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A healthy cluster, in which each node's slots are copied to the next two.
pub(super) fn of(count: u64) -> Evidence {
    let node = NodeEvidence {
        role: Role::Full,
        fault: None,
        zone: None,
        contact: Contact::Open,
        silence: ms(0),
        hears: Vec::new(),
        pinged_for: ms(LONG),
        delay: ms(0),
        worker: Worker::Running,
        paths: [(Up, ms(LONG)), (Unused, ms(LONG))],
        is_unproven: [false; 2],
        answers: [Answers::Some, Answers::NotAsked],
        is_caught_up: true,
        is_following: true,
        failures: 0,
        healthy_for: ms(LONG),
        in_role_for: ms(LONG),
    };
    let copies = |owner| (owner..owner + 3).map(|it| NodeId(it % count)).collect();
    Evidence {
        leader: A,
        is_lead_unsteady: false,
        is_busy: false,
        follows_busy_leader: false,
        false_alarms: 0,
        has_resigned_in_vain: false,
        awaits_reports: false,
        distance: ms(0),
        quorum_silence: ms(0),
        was_cut_off: false,
        is_after_outage: false,
        quorum_lateness: ms(0),
        quorum_stall: ms(0),
        nodes: (0..count).map(|it| (NodeId(it), node.clone())).collect(),
        links: Vec::new(),
        measurements: Vec::new(),
        copy_sets: Arc::new((0..count).map(copies).collect()),
        is_overloaded: false,
        has_vips: true,
        since_removal: ms(LONG),
    }
}

impl Evidence {
    fn with(mut self, change: impl FnOnce(&mut Evidence)) -> Evidence {
        change(&mut self);
        self
    }

    fn each(mut self, ids: &[NodeId], change: impl Fn(&mut NodeEvidence)) -> Evidence {
        (ids.iter()).for_each(|id| change(self.nodes.get_mut(id).unwrap()));
        self
    }

    /// Each of `by` complains of each of `of`. With no time, the complaints are over.
    fn bad(
        mut self,
        by: &[NodeId],
        of: &[NodeId],
        fault: LinkFault,
        lasted: impl Into<Option<u64>>,
    ) -> Evidence {
        let lasted = lasted.into().map(ms);
        for (&by, &of) in by.iter().flat_map(|by| of.iter().map(move |of| (by, of))) {
            (self.links).extend((by != of).then_some(LinkEvidence {
                by,
                of,
                fault,
                lasted,
                is_inherited: false,
            }));
        }
        self
    }

    /// Every link is measured: `of` to `by` loses so many of 128, with a round trip of so many ms.
    fn measured(mut self, link: impl Fn(NodeId, NodeId) -> (u8, u32)) -> Evidence {
        for (&of, &by) in self
            .nodes
            .keys()
            .flat_map(|of| self.nodes.keys().map(move |by| (of, by)))
        {
            let (lost, millis) = link(of, by);
            let quality = LinkQuality {
                samples: 128,
                lost,
                lately: Tally {
                    samples: 128,
                    lost: lost.into(),
                },
                round_trip_us: millis * 1000,
                jitter_us: 0,
            };
            (self.measurements).extend((of != by).then_some(Measurement { by, of, quality }));
        }
        self
    }

    /// The leader has not heard them for so long.
    fn unheard(self, ids: &[NodeId], millis: u64) -> Evidence {
        (self.each(ids, |it| it.silence = ms(millis))).bad(
            &[A],
            ids,
            LinkFault::Silent,
            millis - 35,
        )
    }

    /// Nor has anybody else.
    fn silent(self, ids: &[NodeId], millis: u64) -> Evidence {
        let others = self.nodes.keys().filter(|id| !ids.contains(id));
        let others: Vec<NodeId> = others.copied().skip(1).collect();
        (self.unheard(ids, millis)).bad(&others, ids, LinkFault::Silent, millis.saturating_sub(115))
    }

    fn delayed(self, ids: &[NodeId], millis: u64) -> Evidence {
        self.each(ids, |it| it.delay = ms(millis))
    }

    fn stuck(self, ids: &[NodeId], millis: u64) -> Evidence {
        self.each(ids, |it| {
            it.worker = Worker::Stuck {
                lasted: ms(millis),
                has_halted: false,
            }
        })
    }

    fn lagging(self, id: NodeId, is_advancing: bool) -> Evidence {
        let lasted = ms(100);
        self.each(&[id], |it| {
            it.worker = Worker::Lagging {
                lasted,
                is_advancing,
            }
        })
    }

    fn path(self, ids: &[NodeId], ip: usize, path: PeerPath, millis: u64) -> Evidence {
        self.each(ids, |it| it.paths[ip] = (path, ms(millis)))
    }

    /// It has lost some of its role `failures` times, and has been healthy for `millis`.
    fn demoted(mut self, id: NodeId, role: Role, failures: u8, millis: u64) -> Evidence {
        let keeps_copies = |set: &BTreeSet<_>| role != Role::OutOfService || !set.contains(&id);
        Arc::make_mut(&mut self.copy_sets).retain(keeps_copies);
        self.each(&[id], |it| {
            (it.role, it.failures, it.healthy_for) = (role, failures, ms(millis));
            it.in_role_for = ms(millis);
        })
    }

    fn out(self, id: NodeId, failures: u8, millis: u64) -> Evidence {
        self.demoted(id, Role::OutOfService, failures, millis)
    }

    fn last_copy(self, id: NodeId) -> Evidence {
        self.with(|it| _ = Arc::make_mut(&mut it.copy_sets).insert([id].into()))
    }
}

#[track_caller]
fn check(table: Vec<(&str, Evidence, &[Remedy])>) {
    for (row, evidence, expected) in table {
        let verdict = verdict(&evidence, Timing::default());
        assert_eq!(verdict.remedies, expected, "{row}");
        let costs_a_node = |it: &Remedy| matches!(it, Limit(..) | TakeOut(..));
        let is_milder = row.contains("milder");
        assert!(
            is_milder || !verdict.trusts_all || !expected.iter().any(costs_a_node),
            "{row}: a remedy without suspicion"
        );
    }
}

#[test]
#[rustfmt::skip]
fn deaths() {
    let zone = |ids: &[NodeId]| of(16).each(ids, |it| it.zone = Some(0));
    let closed = |by: &[NodeId]| of(5).each(&[B], |it| it.contact = Contact::Closed).bad(by, &[B], LinkFault::Closed, 0);
    let sending = |silence, age| of(5).silent(&[B], silence).each(&[D], |it| it.hears = vec![(B, ms(age))]);
    check(vec![
        ("all is well", of(5), &[]),
        ("silent, but not for long", of(5).silent(&[B], 159), &[]),
        ("silent", of(5).silent(&[B], 160), &[TakeOut(B, Silent)]),
        ("silent to the leader alone", of(5).unheard(&[B], 300), &[]),
        ("only its heartbeats have stopped", sending(799, 79), &[]),
        ("for longer than any starved node's may", sending(800, 0), &[TakeOut(B, Silent)]),
        ("the word of that is old", sending(160, 60).each(&[D], |it| it.silence = ms(20)), &[TakeOut(B, Silent)]),
        ("crashed", closed(&[A, C, D, E]), &[TakeOut(B, Crashed)]),
        ("one connection was reset", closed(&[A]), &[]),
        ("restarted", of(5).each(&[B], |it| it.contact = Contact::Replaced), &[TakeOut(B, Crashed)]),
        ("two are given longer", of(5).silent(&[B, C], 239), &[]),
        ("and go together", of(5).silent(&[B], 240).silent(&[C], 225), &[TakeOut(B, Silent), TakeOut(C, Silent)]),
        ("three are given much longer", of(16).silent(&[B, C, E], 900), &[]),
        ("so is a last copy", of(5).last_copy(B).silent(&[B], 900), &[]),
        ("but not for ever", of(5).last_copy(B).silent(&[B], 960), &[TakeOut(B, Silent)]),
        ("a whole zone", zone(&[B, C, E]).silent(&[B, C, E], 240), &[B, C, E].map(|it| TakeOut(it, Silent))),
        ("but it too gets a little longer", zone(&[B, C, E]).silent(&[B, C, E], 239), &[]),
        ("three of a zone of four", zone(&[B, C, D, E]).silent(&[B, C, E], 900), &[]),
        ("a zone with all copies of a slot", zone(&[B, C, D]).silent(&[B, C, D], 900), &[]),
        ("a pause is no excuse", of(5).delayed(&[B], 400).silent(&[B], 160), &[TakeOut(B, Silent)]),
        ("nor is another's pause", of(5).delayed(&[C], 400).silent(&[B], 160), &[TakeOut(B, Silent)]),
        ("starved like another", of(5).delayed(&[B, C], 100).silent(&[B], 399), &[]),
        ("starved like most, and yet to say so", of(5).delayed(&[C, D], 100).silent(&[B], 399), &[]),
        ("or else dead", of(5).delayed(&[C, D], 100).silent(&[B], 400), &[TakeOut(B, Silent)]),
        ("two of seven are not most", of(7).delayed(&[C, D], 100).silent(&[B], 160), &[TakeOut(B, Silent)]),
        ("deaf among the starved", of(5).delayed(&[A, C, D], 200).bad(&[B], &[C, D, E], LinkFault::Silent, 700).each(&[B], |it| it.silence = ms(800)), &[TakeOut(B, Silent)]),
        ("but a last copy", of(5).last_copy(B).delayed(&[A, C, D], 200).bad(&[B], &[C, D, E], LinkFault::Silent, 1500).each(&[B], |it| it.silence = ms(1600)), &[]),
        ("the leader is starved", of(5).delayed(&[A], 100).silent(&[B], 399), &[]),
        ("starved, and then dead", of(5).delayed(&[A, B, C], 400).silent(&[B], 800), &[TakeOut(B, Silent)]),
        ("the others have just come back", of(5).silent(&[B], 160).with(|it| it.was_cut_off = true), &[]),
        ("no quorum to commit it", of(5).silent(&[B], 160).with(|it| it.quorum_silence = ms(80)), &[]),
        ("its answers are late", of(5).with(|it| it.quorum_lateness = ms(319)), &[]),
        ("and stay so", of(5).measured(|_, _| (0, 0)).with(|it| it.quorum_lateness = ms(320)), &[StepDown(Fault::Slow)]),
        ("as any leader's would be", of(5).measured(|_, _| (0, 400)).with(|it| it.quorum_lateness = ms(LONG)), &[]),
        ("the log reaches no quorum", of(5).with(|it| it.quorum_stall = ms(1000)), &[StepDown(BadLinks)]),
        ("no quorum for long", of(5).with(|it| it.quorum_silence = ms(320)), &[StepDown(Silent)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn workers() {
    let overloaded = |it: &mut Evidence| it.is_overloaded = true;
    let halt = |it: &mut NodeEvidence| it.worker = Worker::Stuck { lasted: ms(80), has_halted: true };
    check(vec![
        ("stuck for a moment", of(5).stuck(&[B], 79), &[]),
        ("stuck", of(5).stuck(&[B], 80), &[TakeOut(B, WorkerStuck)]),
        ("the leader's is stuck", of(5).stuck(&[A], 80), &[TakeOut(A, WorkerStuck)]),
        ("two go one at a time", of(5).stuck(&[B, C], 80), &[TakeOut(C, WorkerStuck)]),
        ("with a pause between", of(5).stuck(&[B], 900).with(|it| it.since_removal = ms(900)), &[]),
        ("three are given longer", of(16).stuck(&[B, C, E], 2000), &[]),
        ("most are stuck", of(5).stuck(&[B, C, D], LONG), &[]),
        ("most have halted", of(3).each(&[B, C], halt), &[TakeOut(C, Fault::WorkerHalted)]),
        ("a last copy that is stuck holds up the others", of(5).last_copy(B).stuck(&[B], 80), &[TakeOut(B, WorkerStuck)]),
        ("one that lags only slows them", of(5).last_copy(B).lagging(B, true), &[]),
        ("lagging", of(5).lagging(B, true), &[TakeOut(B, Lagging)]),
        ("only the slowest", of(5).with(overloaded).lagging(B, true), &[]),
        ("standing still", of(5).with(overloaded).lagging(B, false), &[TakeOut(B, Lagging)]),
        ("those that wait for it are not to blame",
            of(5).stuck(&[B], 0).bad(&[A], &[B], LinkFault::Unanswered, LONG), &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn links_between_nodes() {
    use LinkFault::{Closed, Silent as Cut, Stalled, Unanswered};
    let all = [A, B, C, D, E];
    let lossy_leader = || of(5).unheard(&[B], 355).bad(&[A], &[C, D], Cut, None);
    check(vec![
        ("a few datagrams are lost", of(5).bad(&[C], &[B], Cut, 319), &[]),
        ("cut one way", of(5).bad(&[C], &[B], Cut, 320), &[TakeOut(B, BadLinks)]),
        ("a new leader lacks reports", of(5).bad(&[C], &[B], Cut, 320).with(|it| it.awaits_reports = true), &[]),
        ("far apart, the remedy takes longer", of(5).bad(&[C], &[B], Cut, 260).with(|it| it.distance = ms(30)), &[TakeOut(B, BadLinks)]),
        ("but the wait has a least", of(5).bad(&[C], &[B], Cut, 239).with(|it| it.distance = ms(400)), &[]),
        ("cut from the leader", of(5).unheard(&[B], 355), &[TakeOut(B, BadLinks)]),
        ("the end of two links", of(5).bad(&[B], &[C, D], Closed, 320), &[TakeOut(B, BadLinks)]),
        ("a last copy is spared", of(5).last_copy(B).bad(&[C], &[B], Cut, 320), &[TakeOut(C, BadLinks)]),
        ("the leader of three loses its large packets", of(3).bad(&[A], &[B, C], Stalled, 320), &[StepDown(BadLinks)]),
        ("of which one link shows first",
            of(3).bad(&[A], &[B], Stalled, 320).bad(&[A], &[C], Stalled, 0), &[StepDown(BadLinks)]),
        ("the next leader then sees", of(3).bad(&[A, C], &[B], Unanswered, 1000), &[TakeOut(B, BadLinks)]),
        ("the leader's links lose packets in turn", lossy_leader(), &[StepDown(BadLinks)]),
        ("so it seemed to two leaders before", lossy_leader().with(|it| it.is_lead_unsteady = true), &[TakeOut(B, BadLinks)]),
        ("the leader misses one that it took out, and now another",
            of(5).out(C, 1, 0).unheard(&[B, C], 355), &[StepDown(BadLinks)]),
        ("all links have been flaky", of(5).bad(&all, &all, Cut, None).bad(&[C], &[B], Cut, 2000), &[]),
        ("all links between followers are bad", of(5).bad(&all[1..], &all[1..], Stalled, LONG), &[]),
        ("slow answers under load", of(5).with(|it| it.is_overloaded = true).bad(&[C], &[B], Unanswered, 9999), &[]),
        ("the links of a dead node", of(5).out(B, 1, 0).silent(&[B], LONG), &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_stall_beside_shared_loss() {
    let all = [A, B, C, D, E];
    let stall = |lost, millis| of(5).measured(move |_, _| (lost, 1)).bad(&[C], &[B], LinkFault::Stalled, millis);
    let flaky = |it: Evidence| it.bad(&all, &all, LinkFault::Silent, None);
    let inherited = |it: Evidence| it.with(|it| it.links[0].is_inherited = true);
    let after_outage = |it: Evidence| it.with(|it| it.is_after_outage = true);
    check(vec![
        ("it may be chance", stall(5, 1319), &[]),
        ("not for so long", stall(5, 1320), &[TakeOut(B, BadLinks)]),
        ("another node's removal does not hasten it", stall(5, 300).bad(&[A, B, C, D], &[E], LinkFault::Stalled, 320), &[TakeOut(E, BadLinks)]),
        ("the loss makes all links flaky", flaky(stall(5, 1320)), &[TakeOut(B, BadLinks)]),
        ("something else does", flaky(stall(0, 2319)), &[]),
        ("or an outage did", after_outage(flaky(stall(5, 3319))), &[]),
        ("the last leader has waited", inherited(stall(5, 160)), &[TakeOut(B, BadLinks)]),
        ("the stall may be about to end", inherited(stall(5, 159)), &[]),
        ("it stepped down for an outage", after_outage(inherited(stall(5, 1319))), &[]),
        ("heavy loss stalls for longer", inherited(stall(13, 1319)), &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn links_between_zones() {
    use LinkFault::{Late, Stalled, Unanswered};
    let [near, sick, far] = [0, 1, 2].map(|zone| [0, 3, 6].map(|it| NodeId(zone + it)));
    let (rest, all_of) = ([near, far].concat(), |zone: [NodeId; 3]| zone.map(|it| TakeOut(it, BadLinks)));
    let late = |millis| of(9).bad(&rest, &sick, Late, millis).bad(&[A], &[B], Stalled, 320);
    let one_slot_in = |zone: [NodeId; 3]| move |it: &mut Evidence| _ = Arc::make_mut(&mut it.copy_sets).insert(zone.into());
    check(vec![
        ("a zone", of(9).bad(&rest, &sick, Stalled, 320), &all_of(sick)),
        ("the leader's", of(9).bad(&near, &[sick, far].concat(), Stalled, 320), &[StepDown(BadLinks)]),
        ("one link shows first", late(500), &all_of(sick)),
        ("the others are not sure yet", late(499), &[TakeOut(B, BadLinks)]),
        ("no link is", of(9).bad(&rest, &sick, Late, 699), &[]),
        ("busy workers look the same", of(9).bad(&rest, &sick, Unanswered, 2999), &[]),
        ("most nodes are busy", of(9).delayed(&rest, 159).bad(&rest, &sick, Stalled, 1272), &all_of(sick)),
        ("starved ones look the same", of(9).delayed(&rest, 160).bad(&rest, &sick, Stalled, 1280), &[]),
        ("and so does one of them", of(9).delayed(&rest, 160).bad(&rest, &[B], Stalled, 3279), &[]),
        ("but not for ever", of(9).delayed(&rest, 160).bad(&rest, &[B], Stalled, 3280), &[TakeOut(B, BadLinks)]),
        ("between two zones", of(9).bad(&far, &sick, Stalled, 320), &all_of(sick)),
        ("one of which has begun to go", of(9).out(B, 1, 0).bad(&sick, &far, Stalled, 320).each(&[B], |it| it.is_caught_up = false), &all_of(sick)[1..]),
        ("one node has a further fault", of(9).bad(&sick, &far[..2], Stalled, 320).bad(&[B], &[A, D], LinkFault::Silent, 0), &all_of(far)[..2]),
        ("one side has all copies of a slot", of(9).with(one_slot_in(sick)).bad(&far, &sick, Stalled, 320), &all_of(far)),
        ("a sick zone has", of(9).with(one_slot_in(sick)).bad(&rest, &sick, Stalled, 320), &all_of(sick)),
    ]);
}

#[test]
#[rustfmt::skip]
fn deaf_nodes_that_share_the_last_copies() {
    let starved = || of(7).delayed(&[A, D, E, NodeId(5)], 200).with(|it| _ = Arc::make_mut(&mut it.copy_sets).insert([B, C].into()));
    let orphaned = |it: Evidence| it.each(&[C], |it| it.role = Role::OutOfService).with(|it| it.copy_sets = Arc::new([[C].into()].into()));
    let deaf = |evidence: Evidence, ids: &[NodeId]| {
        evidence.bad(ids, &[D, E, NodeId(5), NodeId(6)], LinkFault::Silent, 1500).each(ids, |it| it.silence = ms(1600))
    };
    check(vec![
        ("one of them stays", deaf(starved(), &[B, C]), &[TakeOut(B, Fault::Silent)]),
        ("and so it does if the other is dead", deaf(starved().silent(&[C], 1600), &[B]), &[TakeOut(C, Fault::Silent)]),
        ("but not for a slot that it has no copy of", deaf(orphaned(starved().silent(&[C], LONG)), &[B]), &[TakeOut(B, Fault::Silent)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn lossy_and_slow_nodes() {
    use Fault::{Lossy, Slow};
    let loses = |ids: &'static [NodeId], lost| move |of, _| (if ids.contains(&of) { lost } else { 0 }, 0);
    let late = |id, millis| move |of, by| (0, if of == id || by == id { millis } else { 0 });
    let on_the_leaders = |of, by| (if of == A || by == A { 6 } else { 0 }, 0);
    let others_lately = |evidence: Evidence, samples, lost| evidence.with(|it| {
        let others = it.measurements.iter_mut().filter(|it| it.of != A && it.by != A);
        others.for_each(|it| it.quality.lately = Tally { samples, lost });
    });
    let zones = |of: NodeId, by: NodeId| if of.0 % 3 == by.0 % 3 { 0 } else { 20 };
    let out_for = |fault| of(5).out(B, 1, LONG).each(&[B], |it| it.fault = Some(fault));
    let two_out = || out_for(Lossy).out(C, 1, LONG).each(&[C], |it| it.fault = Some(Lossy)).with(|it| it.copy_sets = Arc::default());
    check(vec![
        ("loses 5% of what it sends", of(5).measured(loses(&[B], 6)), &[TakeOut(B, Lossy)]),
        ("of what it is sent", of(5).measured(|_, by| (if by == B { 6 } else { 0 }, 0)), &[TakeOut(B, Lossy)]),
        ("one of three", of(3).measured(loses(&[B], 6)), &[TakeOut(B, Lossy)]),
        ("the leader", of(3).measured(loses(&[A], 6)), &[StepDown(Lossy)]),
        ("bad luck", of(3).measured(loses(&[B], 4)), &[]),
        ("two outages", of(16).measured(loses(&[B], 2)), &[]),
        ("one link has two ends", of(5).measured(|of, by| (if (of, by) == (B, C) { 30 } else { 0 }, 0)), &[]),
        ("two go together", of(7).measured(loses(&[B, C], 30)), &[TakeOut(B, Lossy), TakeOut(C, Lossy)]),
        ("all lose 5%", of(5).measured(|_, _| (6, 0)), &[]),
        ("all have just begun to", others_lately(of(5).measured(on_the_leaders), 25, 1), &[]),
        ("the others have carried too little to tell", others_lately(of(5).measured(on_the_leaders), 5, 0), &[]),
        ("and now enough", others_lately(of(5).measured(on_the_leaders), 25, 0), &[StepDown(Lossy)]),
        ("a worse link elsewhere hides nothing", of(5).measured(loses(&[B], 6)).with(|it| it.measurements.iter_mut().filter(|it| (it.of, it.by) == (C, D)).for_each(|it| it.quality.lately.lost = 60)), &[TakeOut(B, Lossy)]),
        ("most do", of(5).measured(loses(&[B, C, D], 6)), &[]),
        ("with those that are out for it, most would", two_out().measured(loses(&[B, C, D], 6)), &[]),
        ("but not if those have died", two_out().measured(loses(&[D], 6)).silent(&[B, C], LONG), &[TakeOut(D, Lossy)]),
        ("a last copy is spared", of(5).last_copy(B).measured(loses(&[B], 6)), &[]),
        ("60 ms late", of(5).measured(late(B, 60)), &[TakeOut(B, Slow)]),
        ("a far standby", of(3).measured(late(B, 50)), &[]),
        ("the leader is", of(3).measured(late(A, 60)), &[StepDown(Slow)]),
        ("for want of a processor", of(5).delayed(&[B], 50).measured(late(B, 60)), &[]),
        ("or perhaps, as it has yet to report", of(5).each(&[B], |it| it.worker = Worker::Unknown).measured(late(B, 200)), &[]),
        ("or has paused for longer than counts", of(5).delayed(&[B], 400).measured(late(B, 1000)), &[]),
        ("behind a queue of its own", of(5).measured(late(B, 60)).with(|it| it.measurements.iter_mut().for_each(|it| it.quality.jitter_us = 10_000)), &[]),
        ("all are far apart", of(5).measured(|_, _| (0, 60)), &[]),
        ("alone in its zone", of(5).measured(late(B, 20)), &[]),
        ("three zones", of(9).measured(|of, by| (0, zones(of, by))), &[]),
        ("late in one of them", of(9).measured(|of, by| (0, zones(of, by) + late(B, 60)(of, by).1)), &[TakeOut(B, Slow)]),
        ("a little better is not enough", out_for(Lossy).measured(loses(&[B], 2)), &[]),
        ("nor a little sooner", out_for(Slow).measured(late(B, 35)), &[]),
        ("measured healthy", out_for(Lossy).measured(loses(&[B], 1)), &[Admit(B)]),
        ("out for silence, and lossy", out_for(Silent).measured(loses(&[B], 6)), &[]),
        ("no worse than the rest", out_for(Lossy).measured(|_, _| (6, 0)), &[Admit(B)]),
        ("sessions wait for it", out_for(Slow).last_copy(B).measured(late(B, 60)), &[Admit(B)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn paths_to_the_peers() {
    let (all, most) = ([A, B, C, D, E], [A, B, C, D]);
    let limited = |failures, millis| of(5).demoted(B, Role::NoSessions, failures, millis);
    let suspected = |ids| of(3).path(ids, IPV4, PeerPath::Unheard, LONG).path(ids, IPV6, PeerPath::Unheard, LONG);
    check(vec![
        ("no carrier", of(5).path(&[B], IPV4, NoCarrier, 80), &[Limit(B, Fault::NoCarrier)]),
        ("the leader has none", of(5).path(&[A], IPV4, NoCarrier, 80), &[Limit(A, Fault::NoCarrier)]),
        ("the first to miss the gateway", of(5).path(&[B], IPV4, Down, 239), &[]),
        ("the only one", of(5).path(&[B], IPV4, Down, 240), &[Limit(B, PeersUnreachable)]),
        ("in one family", of(5).path(&all, IPV6, Up, LONG).path(&[B], IPV6, Down, 240), &[Limit(B, PeersUnreachable)]),
        ("only its doors", of(5).path(&[B], IPV4, NoIngress, 240), &[Limit(B, Fault::NoIngress)]),
        ("every door misses large packets", of(5).path(&all, IPV4, NoIngress, LONG), &[]),
        ("most nodes are deaf, and one is not", of(3).path(&[A, B], IPV4, NoIngress, 2000), &[Limit(A, Fault::NoIngress), Limit(B, Fault::NoIngress)]),
        ("two are mute, so the third hears nothing",
            of(3).path(&[A, B], IPV4, Down, 2000).path(&[C], IPV4, NoIngress, 2000), &[Limit(A, PeersUnreachable), Limit(B, PeersUnreachable)]),
        ("the peers' switch reboots", of(5).path(&all, IPV4, NoCarrier, 30_000), &[]),
        ("one port goes with the router", of(3).path(&[A, C], IPV4, Down, 80).path(&[B], IPV4, NoCarrier, 80), &[Limit(B, Fault::NoCarrier)]),
        ("the router is on one side of a cut, and the peers on the other",
            of(3).path(&[A, C], IPV4, Down, 1000).path(&[B], IPV4, PeerPath::Isolated, 240), &[Limit(B, PeersUnreachable)]),
        ("no carrier, and gets nothing back", limited(1, LONG).path(&all, IPV4, Down, LONG).path(&[B], IPV4, NoCarrier, LONG), &[]),
        ("and its first port is back", of(5).path(&most, IPV4, NoCarrier, 30_000).path(&[E], IPV4, Up, 1999), &[]),
        ("only one of three has a port",
            of(3).path(&[A, B], IPV4, Down, 2000), &[Limit(A, PeersUnreachable), Limit(B, PeersUnreachable)]),
        ("IPv6 is applied before the routers are ready", of(5).path(&all, IPV6, Down, LONG), &[]),
        ("and only one router is", of(5).path(&most, IPV6, Down, LONG).path(&[E], IPV6, Up, LONG), &[]),
        ("most lose a version that has sessions",
            of(3).path(&[A, B, C], IPV6, Up, LONG).path(&[A, B], IPV4, Down, 2000), &[Limit(A, Fault::NoIngress), Limit(B, Fault::NoIngress)]),
        ("no node is better in both families",
            of(5).path(&all, IPV6, Down, LONG).path(&[B], IPV6, Up, LONG).path(&[B], IPV4, Down, LONG), &[]),
        ("two are suspected at once",
            of(3).path(&[A, B], IPV4, PeerPath::Unheard, 240), &[Limit(A, Fault::Unheard), Limit(B, Fault::Unheard)]),
        ("all are, and the last keeps the doors",
            of(3).path(&[A, C], IPV4, PeerPath::Unheard, 300).path(&[B], IPV4, PeerPath::Unheard, 240), &[Limit(A, Fault::Unheard), Limit(C, Fault::Unheard)]),
        ("both of two, at the same instant", of(2).path(&[A, B], IPV4, PeerPath::Unheard, 240), &[Limit(B, Fault::Unheard)]),
        ("racks settle that among themselves", of(2).path(&[A, B], IPV4, PeerPath::Unheard, 240).with(|it| it.has_vips = false), &[]),
        ("each in another family",
            of(2).path(&[A], IPV4, PeerPath::Unheard, 300).path(&[A], IPV6, Up, LONG).path(&[B], IPV6, PeerPath::Unheard, 240), &[Limit(A, Fault::Unheard)]),
        ("the earlier one is on trial already",
            of(2).demoted(A, Role::NoVips, 0, LONG).path(&[A], IPV4, PeerPath::Unheard, LONG).path(&[B], IPV4, PeerPath::Unheard, 240), &[]),
        ("suspicions do not excuse a node that is deaf in one family",
            suspected(&[A, B]).path(&[C], IPV6, NoIngress, 240), &[Limit(B, Fault::Unheard), Limit(C, Fault::NoIngress)]),
        ("nor send the packets to it",
            suspected(&[A, B]).demoted(C, Role::NoVips, 1, LONG).path(&[C], IPV6, NoIngress, LONG), &[Limit(B, Fault::Unheard)]),
        ("nor give a mute one its sessions back",
            suspected(&[A, B]).demoted(C, Role::NoSessions, 1, LONG).path(&[C], IPV4, Down, LONG).path(&[C], IPV6, Up, LONG), &[Limit(B, Fault::Unheard)]),
        ("the only better node is stuck", of(3).path(&[A, B], IPV4, Down, LONG).stuck(&[C], 0), &[]),
        ("it has been dealt with", limited(1, 0).path(&[B], IPV4, Down, LONG), &[]),
        ("a milder remedy will do now", limited(1, 0).path(&[B], IPV4, NoIngress, 560), &[Limit(B, Fault::NoIngress)]),
        ("it has just recovered", limited(1, 319), &[]),
        ("and no other reaches the peers", limited(9, 0).path(&[A, C, D, E], IPV4, Down, 0), &[Restore(B)]),
        ("it has recovered", limited(1, 320), &[Restore(B)]),
        ("for the third time", limited(3, 1279), &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn returns_to_service() {
    let cut = |evidence: Evidence, by| evidence.bad(by, &[B], LinkFault::Silent, 80);
    let awaited = || of(5).out(B, 9, 0).last_copy(B);
    let (is_new, all) = (|it: &mut NodeEvidence| it.role = Role::OutOfService, [A, B, C]);
    check(vec![
        ("a new process", of(5).out(B, 0, 0), &[Admit(B)]),
        ("behind the log", of(5).out(B, 0, 0).each(&[B], |it| it.is_caught_up = false), &[]),
        ("looking for its gateway", of(5).out(B, 0, 0).path(&[B], IPV4, Down, 100), &[]),
        ("without a gateway it can still copy", of(5).out(B, 0, 0).path(&[B], IPV4, Down, 240), &[Admit(B)]),
        ("a first start without a carrier", of(3).each(&all, is_new).path(&all, IPV4, NoCarrier, LONG), &[]),
        ("after one failure", of(5).out(B, 1, 320), &[Admit(B)]),
        ("its links are being probed", of(5).out(B, 1, 1999).each(&[B], |it| it.fault = Some(BadLinks)), &[]),
        ("after five", of(5).out(B, 5, 5119), &[]),
        ("but a new process is needed for a second copy", of(5).out(B, 5, 0).last_copy(C), &[Admit(B)]),
        ("or no other reaches the peers", of(3).out(B, 9, 2000).path(&[A, C], IPV4, Down, 0), &[Admit(B)]),
        ("or is answered by any", of(3).out(B, 9, 2000).each(&[A, C], |it| it.answers[IPV4] = Answers::None), &[Admit(B)]),
        ("but one other does", of(3).out(B, 9, 2000).path(&[A], IPV4, Down, 0), &[]),
        ("or it does not either", of(3).out(B, 9, 2000).path(&all, IPV4, Down, LONG), &[]),
        ("or there are none", of(3).out(B, 9, 2000).path(&[B], IPV6, Up, LONG).path(&[A, C], IPV6, Down, 0), &[]),
        ("after very many", of(5).out(B, 255, 20_000), &[Admit(B)]),
        ("still connecting", of(5).out(B, 0, 0).bad(&[C], &[B], LinkFault::Silent, 0), &[]),
        ("starved like the others",
            of(5).out(B, 0, 0).delayed(&all, 100).bad(&[C], &[B], LinkFault::Silent, 0), &[Admit(B)]),
        ("cut from a node in service", cut(of(5).out(B, 0, 0), &[C]), &[]),
        ("or from one that enters", cut(of(5).out(B, 0, 0).out(C, 0, 0), &[C]), &[Admit(B)]),
        ("sessions wait for it", of(5).out(B, 9, 0).last_copy(B), &[Admit(B)]),
        ("but it has held up the others", of(5).out(B, 2, 639).last_copy(B).each(&[B], |it| it.fault = Some(BadLinks)), &[]),
        ("but only for a second", of(5).out(B, 9, 1000).last_copy(B).each(&[B], |it| it.fault = Some(BadLinks)), &[Admit(B)]),
        ("which have had their turn", of(5).out(B, 2, 640).last_copy(B).each(&[B], |it| it.fault = Some(BadLinks)), &[Admit(B)]),
        ("the other end of its link makes way", awaited().bad(&[C], &[B], LinkFault::Silent, 320), &[TakeOut(C, BadLinks)]),
        ("not for a few lost datagrams", awaited().bad(&[C], &[B], LinkFault::Silent, 319), &[]),
        ("nor with a last copy of its own", awaited().last_copy(C).bad(&[C], &[B], LinkFault::Silent, LONG), &[]),
        ("and then stays out", awaited().out(C, 1, LONG).bad(&[C], &[B], LinkFault::Silent, LONG), &[Admit(B)]),
        ("the leader makes way too", awaited().unheard(&[B], 355), &[StepDown(BadLinks)]),
        ("not for a node that has yet to miss it", awaited().unheard(&[B], 355).bad(&[C], &[B], LinkFault::Silent, LONG).each(&[D], |it| it.is_following = false), &[]),
        ("nor for one that has only just said so", awaited().unheard(&[B], 355).bad(&[C, D], &[B], LinkFault::Closed, 0), &[]),
        ("but only once", awaited().unheard(&[B], 355).with(|it| it.has_resigned_in_vain = true), &[]),
        ("also on a slow way", of(5).out(B, 9, 0).last_copy(B).each(&[B], |it| it.is_caught_up = false), &[Admit(B)]),
        ("but not without the table", of(5).out(B, 9, 0).last_copy(B).each(&[B], |it| (it.is_caught_up, it.is_following) = (false, false)), &[]),
        ("but most do not hear it", cut(of(5).out(B, 9, 0).last_copy(B), &[C, D, E]), &[]),
    ]);
}

#[test]
fn a_copy_is_kept_for_as_long_as_the_majority_hears_it() {
    let behind = || (of(5).out(B, 1, 0).last_copy(B)).each(&[B], |it| it.is_caught_up = false);
    for (evidence, is_heard) in [
        (behind(), true),
        (behind().path(&[B], IPV4, NoCarrier, LONG), true),
        (behind().bad(&[C], &[B], LinkFault::Silent, LONG), true),
        (behind().silent(&[B], 200), false),
        (behind().stuck(&[B], 0), false),
    ] {
        let audible = verdict(&evidence, Timing::default()).audible;
        assert_eq!(audible.contains(&B), is_heard, "{evidence:?}");
    }
}

#[test]
fn the_verdict_follows_the_configured_timing() {
    let timing = Timing::new(50, 500);
    let after = |millis| verdict(&of(5).silent(&[B], millis), timing).remedies;
    assert_eq!((after(499), after(500)), (vec![], vec![TakeOut(B, Silent)]));
}

#[test]
#[rustfmt::skip]
fn stalls() {
    use Fault::Unresponsive;
    let busy = |count| of(count).with(|it| it.is_busy = true);
    let suspended = || busy(5).demoted(B, Role::Suspended, 3, 0);
    let two_copies = |it: &mut Evidence| _ = Arc::make_mut(&mut it.copy_sets).insert([B, C].into());
    check(vec![
        ("one heartbeat is missed", busy(5).unheard(&[B], 47), &[]),
        ("and those repeated for it", busy(5).unheard(&[B], 48), &[Limit(B, Unresponsive)]),
        ("one of three", busy(3).unheard(&[B], 48), &[Limit(B, Unresponsive)]),
        ("nothing waits for it", of(5).unheard(&[B], 159), &[]),
        ("a far node's answers may be on their way", busy(5).measured(|_, _| (0, 20)).unheard(&[B], 67), &[]),
        ("but not for long", busy(5).measured(|_, _| (0, 20)).unheard(&[B], 68), &[Limit(B, Unresponsive)]),
        ("a pause is no excuse", busy(5).delayed(&[B], 400).unheard(&[B], 48), &[Limit(B, Unresponsive)]),
        ("starved like another", busy(5).delayed(&[B, C], 30).unheard(&[B], 119), &[]),
        ("another node hears it", busy(5).unheard(&[B], 100).each(&[D], |it| it.hears = vec![(B, ms(30))]), &[]),
        ("or did, but no longer", busy(5).unheard(&[B], 100).each(&[D], |it| it.hears = vec![(B, ms(35))]), &[Limit(B, Unresponsive)]),
        ("too few have waited for its answer", busy(5).unheard(&[B], 100).each(&[B], |it| it.pinged_for = ms(5)), &[]),
        ("after one false alarm", busy(5).with(|it| it.false_alarms = 1).unheard(&[B], 48), &[Limit(B, Unresponsive)]),
        ("after two", busy(5).with(|it| it.false_alarms = 2).unheard(&[B], 159), &[]),
        ("the leader hears no quorum", busy(5).unheard(&[B], 48).with(|it| it.quorum_silence = ms(35)), &[]),
        ("a session would have one copy", busy(5).with(two_copies).unheard(&[B], 100), &[]),
        ("or one that answers", busy(16).unheard(&[B], 100).unheard(&[C], 35), &[]),
        ("or one that works", busy(16).unheard(&[B], 100).stuck(&[C], 0), &[]),
        ("two that share no session", busy(6).unheard(&[B, E], 48), &[Limit(B, Unresponsive), Limit(E, Unresponsive)]),
        ("it stays silent", suspended().unheard(&[B], 159), &[]),
        ("it is dead", suspended().silent(&[B], 160), &[TakeOut(B, Silent)]),
        ("it answers, and is not damped", suspended(), &[Restore(B)]),
    ]);
}
