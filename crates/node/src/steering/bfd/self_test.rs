//! An ingress node's test that packets of one IP version reach it now.
//!
//! Another node sends it some probes, and it sends itself some through the router. All must arrive.
//! A port that loses one packet in twenty would otherwise pass, and make one of a thousand peers seem dead every second.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::NodeId;
use siphasher::sip::SipHasher24;

use crate::clock::{LOG_PERIOD, TICK};

pub(super) const PROBES_PER_WAY: usize = 4;
const SHORTEST_GAP: Duration = TICK.checked_div(4).unwrap();
/// A probe that has not come by then is lost.
const PATIENCE: Duration = TICK.saturating_mul(3);
/// Tests must pass for so long after a loss before they count again.
const AFTER_LOSS: Duration = Duration::from_secs(2);

pub(super) struct SelfTest {
    /// Tells these probes from others, and from forgeries.
    tag: [u8; 8],
    /// The router has been seen to send probes back. If it stops, it may be missing this node.
    pub(super) passes_router: bool,
    /// Each node's latest question that no test has begun after.
    asked: BTreeMap<NodeId, u64>,
    number: u32,
    began: Option<Instant>,
    /// For the running test: the questions before it, and how many probes are missing.
    running: Option<(BTreeMap<NodeId, u64>, usize)>,
    lost_at: Option<Instant>,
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
            lost_at: None,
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

    /// Returns what the probes along so many `ways` begin with. The kernel knows them by `mark`.
    pub(super) fn begin(&mut self, mark: u32, ways: usize, now: Instant) -> Vec<u8> {
        (self.number, self.began) = (self.number.wrapping_add(1), Some(now));
        self.running = Some((std::mem::take(&mut self.asked), ways * PROBES_PER_WAY));
        [
            &mark.to_be_bytes()[..],
            &self.tag,
            &self.number.to_be_bytes(),
        ]
        .concat()
    }

    /// Returns whether it is one of this test's, however late.
    pub(super) fn handle_probe(&mut self, body: &[u8]) -> bool {
        let rest = body
            .get(size_of::<u32>()..)
            .and_then(|it| it.strip_prefix(&self.tag));
        if let (Some(rest), Some((_, missing))) = (rest, &mut self.running)
            && rest.starts_with(&self.number.to_be_bytes())
        {
            *missing = missing.saturating_sub(1);
        }
        rest.is_some()
    }

    /// The questions that can now be answered, if the node `is_sure` that it has no other trouble.
    pub(super) fn poll_passed(&mut self, is_sure: bool, now: Instant) -> BTreeMap<NodeId, u64> {
        let is_late = self.began.is_some_and(|at| now >= at + PATIENCE);
        match self
            .running
            .take_if(|(_, missing)| *missing == 0 || is_late)
        {
            Some((asked, 0)) if is_sure && self.lost_at.is_none_or(|at| now >= at + AFTER_LOSS) => {
                return asked;
            }
            Some((_, 1..)) => {
                let before = self.lost_at.replace(now);
                if before.is_none_or(|at| now >= at + LOG_PERIOD) {
                    tracing::warn!(
                        "probes do not reach this ingress node, so BFD declares no peer dead until they do"
                    );
                }
            }
            _ => {}
        }
        BTreeMap::new()
    }
}

#[test]
fn one_lost_probe_voids_the_tests_of_the_next_seconds() {
    let (mut test, mut now) = (SelfTest::new(1, 0), Instant::now());
    let mut passes = |arriving: usize| {
        test.ask(NodeId::of("a"), 1);
        assert!(test.is_due(now));
        let body = test.begin(7, 1, now);
        (0..arriving).for_each(|_| assert!(test.handle_probe(&body)));
        assert!(!test.handle_probe(&[0; 32]));
        now += AFTER_LOSS / 2;
        !test.poll_passed(true, now).is_empty()
    };
    assert_eq!([4, 3, 4, 4].map(&mut passes), [true, false, false, true]);
}
