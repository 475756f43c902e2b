//! An owner's questions to all ingress nodes, and the stretch of time that their answers vouch for.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use cluster::NodeId;

use crate::clock::TICK;

/// Groups ask at each of their ticks, and one question serves all.
const SHORTEST_GAP: Duration = TICK.checked_div(2).unwrap();
/// Over a longer gap between two questions, a fault could have come and gone unseen.
const LONGEST_GAP: Duration = TICK.saturating_mul(3);
const MOST_UNANSWERED: usize = 32;
/// For so long after the ingress has moved, some router or peer may still send to the old place.
const SETTLING_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RollCall {
    /// The holder of each ingress address.
    ingress: Vec<NodeId>,
    settled_at: Option<Instant>,
    last: Option<(u64, Instant)>,
    unanswered: VecDeque<(u64, Instant)>,
    /// For each ingress node: the first and the last question of its latest unbroken run of answers.
    runs: BTreeMap<NodeId, Option<(Instant, Instant)>>,
    told: Option<Instant>,
}

impl RollCall {
    pub(super) fn follow(&mut self, ingress: Vec<NodeId>, now: Instant) {
        if ingress != self.ingress {
            self.runs = ingress.iter().map(|&it| (it, None)).collect();
            (self.ingress, self.settled_at) = (ingress, Some(now + SETTLING_TIME));
            self.unanswered.clear();
        }
    }

    /// The number of a new question and whom to ask, unless it is too early for one.
    pub(super) fn begin(&mut self, now: Instant) -> Option<(u64, Vec<NodeId>)> {
        if Some(now)
            < self
                .settled_at
                .max(self.last.map(|(_, at)| at + SHORTEST_GAP))
        {
            return None;
        }
        let number = self.last.map_or(0, |(number, _)| number + 1);
        self.last = Some((number, now));
        self.unanswered.push_back((number, now));
        (self.unanswered).pop_front_if(|(oldest, _)| *oldest + (MOST_UNANSWERED as u64) < number);
        Some((number, self.runs.keys().copied().collect()))
    }

    /// Packets that `node` passed on have been lost. That may have been after any question so far, so none of those counts.
    pub(super) fn break_run(&mut self, node: NodeId) {
        self.unanswered.clear();
        self.runs.entry(node).and_modify(|run| *run = None);
    }

    /// Returns since and until when all ingress nodes have been listening, if that is news.
    pub(super) fn handle_answer(
        &mut self,
        from: NodeId,
        number: u64,
    ) -> Option<(Instant, Instant)> {
        let &(_, asked) = self.unanswered.iter().find(|it| it.0 == number)?;
        let run = self.runs.get_mut(&from)?;
        let first = run
            .filter(|&(_, last)| asked <= last + LONGEST_GAP)
            .map(|it| it.0);
        *run = Some((first.unwrap_or(asked), asked));
        let mut common = (*run)?;
        for &run in self.runs.values() {
            common = (common.0.max(run?.0), common.1.min(run?.1));
        }
        (self.told.replace(common.1) < Some(common.1) && common.0 <= common.1).then_some(common)
    }
}

#[test]
fn only_the_time_counts_in_which_every_ingress_node_has_answered_without_a_gap() {
    let (mut call, start) = (RollCall::default(), Instant::now());
    let ([a, b], at) = (["a", "b"].map(NodeId::of), |ticks| {
        start + SETTLING_TIME + TICK * ticks
    });
    call.follow(vec![a, b, a], start);
    assert_eq!(call.begin(start + SETTLING_TIME / 2), None);
    let mut ask = |ticks, answering: &[NodeId]| {
        let (number, _) = call.begin(at(ticks)).unwrap();
        Vec::from_iter(
            answering
                .iter()
                .filter_map(|&it| call.handle_answer(it, number)),
        )
    };
    assert_eq!(ask(0, &[a, b]), [(at(0), at(0))]);
    assert_eq!(ask(1, &[b, a]), [(at(0), at(1))]);
    (2..6).for_each(|ticks| assert_eq!(ask(ticks, &[a]), []));
    assert_eq!(ask(6, &[a, b]), [(at(6), at(6))]);
}

/// Bug 2593.
#[test]
fn late_answers_do_not_vouch_for_the_time_of_a_loss() {
    let (mut call, start, node) = (RollCall::default(), Instant::now(), NodeId::of("a"));
    let at = |ticks| start + SETTLING_TIME + TICK * ticks;
    call.follow(vec![node], start);
    let early = Vec::from_iter((0..10).map(|ticks| call.begin(at(ticks)).unwrap().0));
    call.break_run(node);
    for number in early {
        assert_eq!(call.handle_answer(node, number), None);
    }
    let (number, _) = call.begin(at(10)).unwrap();
    assert_eq!(call.handle_answer(node, number), Some((at(10), at(10))));
}
