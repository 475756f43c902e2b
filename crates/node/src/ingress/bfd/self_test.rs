//! An ingress node's test that packets of one IP version reach it now.
//!
//! Another node sends it some probes, and it sends itself some through the router. All must arrive.
//! A port that loses one packet in twenty would otherwise pass, and make one of a thousand peers seem dead every second.
//! But a loss may be the sender's. So another node then sends many probes, and takes over if those all arrive.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::NodeId;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::clock::{LOG_PERIOD, TICK};

/// Half of them pass the router, if any do.
const PROBES: u8 = 8;
/// So many must arrive from another node before a loss is laid to its sender.
const PROBES_AFTER_LOSS: u8 = 64;
const SHORTEST_GAP: Duration = TICK.checked_div(4).unwrap();
/// A probe that has not come by then is lost.
const PATIENCE: Duration = TICK.saturating_mul(3);
/// Tests must pass for so long after a loss before they count again.
const AFTER_LOSS: Duration = Duration::from_secs(2);

/// A second loss within this time is taken for this node's own.
const BETWEEN_EXCUSES: Duration = Duration::from_secs(10);

/// The probes of one test from one sender.
#[derive(Serialize, Deserialize)]
pub(crate) struct Burst {
    /// What each begins with.
    pub(super) body: Vec<u8>,
    pub(super) count: u8,
}

pub(super) struct SelfTest {
    /// Tells these probes from others, and from forgeries.
    tag: [u8; 8],
    /// The router has been seen to send probes back. If it stops, it may be missing this node.
    pub(super) passes_router: bool,
    /// Each node's latest question that no test has begun after.
    asked: BTreeMap<NodeId, u64>,
    number: u32,
    began: Option<Instant>,
    /// For the running test: the questions before it, and how many probes are missing from the node and the router.
    running: Option<(BTreeMap<NodeId, u64>, [u8; 2])>,
    /// The node that sends the probes, and the one that would take over.
    sender: Option<NodeId>,
    next_sender: Option<NodeId>,
    /// The sender is new, and must show that the last loss was its predecessor's.
    must_excuse: bool,
    lost_at: Option<Instant>,
    void_until: Option<Instant>,
}

impl SelfTest {
    pub(super) fn new(seed: u64, ip: u64) -> SelfTest {
        SelfTest {
            tag: SipHasher24::new_with_keys(seed, ip)
                .hash(b"self-test")
                .to_be_bytes(),
            passes_router: false,
            asked: BTreeMap::new(),
            number: 0,
            began: None,
            running: None,
            sender: None,
            next_sender: None,
            must_excuse: false,
            lost_at: None,
            void_until: None,
        }
    }

    pub(super) fn ask(&mut self, asker: NodeId, number: u64) {
        self.asked.insert(asker, number);
    }

    /// The open questions, for a node that no peer's packets come to.
    pub(super) fn waive(&mut self) -> BTreeMap<NodeId, u64> {
        self.running = None;
        std::mem::take(&mut self.asked)
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        !self.asked.is_empty()
            && self.running.is_none()
            && self.began.is_none_or(|at| now >= at + SHORTEST_GAP)
    }

    /// Returns which of the `senders` is to send probes, those probes, and the router's. The kernel knows them by `mark`.
    pub(super) fn begin(
        &mut self,
        mark: u32,
        senders: &[NodeId],
        by_router: bool,
        now: Instant,
    ) -> (Option<NodeId>, [Burst; 2]) {
        (self.number, self.began) = (self.number.wrapping_add(1), Some(now));
        (self.sender).take_if(|_| self.lost_at.is_none_or(|at| now >= at + LOG_PERIOD));
        let at = senders.iter().position(|&it| Some(it) == self.sender);
        let mut turn = senders.iter().copied().cycle().skip(at.unwrap_or(0));
        self.sender = turn.next();
        self.next_sender = turn.next().filter(|_| senders.len() > 1);
        let of_router = u8::from(by_router) * PROBES / 2;
        let of_node = match (self.sender, std::mem::take(&mut self.must_excuse)) {
            (None, _) => 0,
            (_, true) => PROBES_AFTER_LOSS,
            (_, false) => PROBES - of_router,
        };
        self.running = Some((std::mem::take(&mut self.asked), [of_node, of_router]));
        let burst = |(path, count)| Burst {
            body: [
                &mark.to_be_bytes()[..],
                &self.tag,
                &self.number.to_be_bytes(),
                &[path],
            ]
            .concat(),
            count,
        };
        (self.sender, [(0, of_node), (1, of_router)].map(burst))
    }

    /// Returns whether it is one of this test's, however late.
    pub(super) fn handle_probe(&mut self, body: &[u8]) -> bool {
        let rest = body
            .get(size_of::<u32>()..)
            .and_then(|it| it.strip_prefix(&self.tag));
        if let (Some(rest), Some((_, missing))) = (rest, &mut self.running)
            && let Some(&[path, ..]) = rest.strip_prefix(&self.number.to_be_bytes())
            && let Some(missing) = missing.get_mut(usize::from(path))
        {
            *missing = missing.saturating_sub(1);
        }
        rest.is_some()
    }

    /// The questions that can now be answered, if the node `is_sure` that it has no other trouble.
    pub(super) fn poll_passed(&mut self, is_sure: bool, now: Instant) -> BTreeMap<NodeId, u64> {
        let is_late = self.began.is_some_and(|at| now >= at + PATIENCE);
        let Some((asked, missing)) = (self.running).take_if(|it| it.1 == [0, 0] || is_late) else {
            return BTreeMap::new();
        };
        if missing != [0, 0] {
            self.handle_loss(missing, now);
        } else if is_sure && Some(now) >= self.void_until {
            return asked;
        }
        BTreeMap::new()
    }

    fn handle_loss(&mut self, [of_node, of_router]: [u8; 2], now: Instant) {
        let is_first = (self.lost_at.replace(now)).is_none_or(|at| now >= at + BETWEEN_EXCUSES);
        let successor = self.next_sender.filter(|_| of_node > 0);
        self.sender = successor.or(self.sender);
        // The loss of many may be a cut of the segment, which a node on our side of it would not show.
        self.must_excuse =
            is_first && successor.is_some() && of_router == 0 && of_node < PROBES / 2;
        if !self.must_excuse
            && (self.void_until.replace(now + AFTER_LOSS)).is_none_or(|at| now >= at + LOG_PERIOD)
        {
            tracing::warn!(
                "probes do not reach this ingress node, so BFD is slow to declare a peer dead until they do"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of four tests pass, if one probe is lost whenever `loses` says so of the test's number and its sender.
    fn passes(names: &[&str], loses: impl Fn(usize, NodeId) -> bool) -> [bool; 4] {
        let (mut test, mut now) = (SelfTest::new(1, 0), Instant::now());
        let senders = Vec::from_iter(names.iter().map(|it| NodeId::of(it)));
        std::array::from_fn(|number| {
            test.ask(NodeId::of("a"), 1);
            assert!(test.is_due(now));
            let (sender, [burst, _]) = test.begin(7, &senders, false, now);
            let lost = u8::from(loses(number, sender.unwrap()));
            (lost..burst.count).for_each(|_| assert!(test.handle_probe(&burst.body)));
            assert!(!test.handle_probe(&[0; 32]));
            now += AFTER_LOSS / 2;
            !test.poll_passed(true, now).is_empty()
        })
    }

    #[test]
    fn one_lost_probe_voids_the_tests_of_the_next_seconds() {
        assert_eq!(
            passes(&["b"], |number, _| number == 1),
            [true, false, false, true]
        );
    }

    /// Bug 934.
    #[test]
    fn a_loss_is_laid_to_its_sender_if_another_loses_nothing_but_only_once() {
        let is_b = |_, sender| sender == NodeId::of("b");
        assert_eq!(passes(&["b", "c"], is_b), [false, true, true, true]);
        assert_eq!(
            passes(&["b", "c"], |number, _| number % 2 == 0),
            [false, true, false, false]
        );
    }
}
