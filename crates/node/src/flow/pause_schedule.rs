//! When this node asks for an ACK pause, and which ones it keeps. [`crate::flow::ack_pause`] says what they are for.
//!
//! An ACK pause begins with the peers that have lately flapped, and takes in all if a few barriers show that this
//! will not do. Every node hears of every ACK pause. Each may join the others' once, and after the last has
//! ended none asks for a while. So no peer can have everybody's input held for over a fifth of the time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::NodeId;

use crate::flow::ack_pause::{AckPause, Held, Whom};

/// How long flappers alone are held, and for how many barriers: one is running, one brings what they had had
/// acknowledged, one what was committing, and one is quiet. The others are for those that were named late.
const FLAPPERS_LEASE: Duration = Duration::from_secs(1);
const FLAPPERS_BARRIERS: u32 = 6;
/// A flapper is named for so long, or several could take turns. More than so many are not worth naming.
const NAMED_FOR: Duration = Duration::from_secs(10);
const MOST_NAMED: usize = 64;
/// An ACK pause of all peers ends as soon as it has served. One that runs out is followed by one twice as long.
const FIRST_LEASE: Duration = Duration::from_millis(400);
const MOST_DOUBLINGS: u32 = 3;
/// The rest after holds of all peers is so many times as long as they were. Any hold waits out as long again.
const REST_PER_HOLD: u32 = 4;
const LEAST_REST: Duration = Duration::from_millis(10);

/// What a node's barriers need.
pub(crate) enum Need {
    None,
    Flappers(BTreeSet<IpAddr>),
    All,
}

struct Ours {
    whom: Whom,
    until: Instant,
    barriers: u32,
}

/// The times in which some node or other has an ACK pause of one kind, and the rests between them.
#[derive(Default)]
struct Spells {
    since: Option<Instant>,
    has_joined: bool,
    rest_until: Option<Instant>,
}

impl Spells {
    fn may_join(&self, now: Instant) -> bool {
        !self.has_joined && self.rest_until.is_none_or(|until| until <= now)
    }

    fn follow(&mut self, is_kept: bool, rest_per_hold: u32, now: Instant) {
        if is_kept {
            self.since.get_or_insert(now);
        } else if let Some(since) = self.since.take() {
            // A node that was paused has not held anybody for longer than the leases.
            let longest = FLAPPERS_LEASE + FIRST_LEASE * (1 << MOST_DOUBLINGS);
            let rest = ((now - since).min(longest) * rest_per_hold).max(LEAST_REST);
            self.rest_until = self.rest_until.max(Some(now + rest));
            self.has_joined = false;
        }
    }
}

#[derive(Default)]
pub(crate) struct AckPauses {
    kept: BTreeMap<NodeId, (Whom, Instant)>,
    has_news: bool,
    of_any: Spells,
    of_all: Spells,
    /// Each with when it last flapped.
    flappers: BTreeMap<IpAddr, Instant>,
    ours: Option<Ours>,
    /// How many of ours in a row have run out.
    failures: u32,
    /// How many of ours have begun, and are not counted for the operator yet.
    pub(crate) begun: u64,
}

impl AckPauses {
    /// Takes a node's hold in place of its last.
    pub(crate) fn handle(&mut self, from: NodeId, pause: Option<AckPause>, now: Instant) {
        self.has_news = true;
        match pause {
            Some(AckPause { whom, length }) => _ = self.kept.insert(from, (whom, now + length)),
            None => _ = self.kept.remove(&from),
        }
        self.pass_time(now);
    }

    /// Drops the ACK pauses of nodes that have left service.
    pub(crate) fn follow(&mut self, is_in_service: impl Fn(NodeId) -> bool) {
        let had = self.kept.len();
        self.kept.retain(|&node, _| is_in_service(node));
        self.has_news |= self.kept.len() < had;
    }

    /// What the sessions must be told, if anything.
    pub(crate) fn take_news(&mut self) -> Option<Held> {
        std::mem::take(&mut self.has_news).then(|| Held(self.kept.values().cloned().collect()))
    }

    pub(crate) fn count_barrier(&mut self) {
        self.ours.iter_mut().for_each(|ours| ours.barriers += 1);
    }

    /// Begins, widens or ends our hold. Returns what all nodes must be told, if anything.
    pub(crate) fn step(&mut self, need: Need, now: Instant) -> Option<Option<AckPause>> {
        self.pass_time(now);
        let named = match need {
            Need::None => return self.end(0),
            Need::Flappers(peers) => self.name(peers, now),
            Need::All => None,
        };
        let (barriers, until) = match &self.ours {
            None if !self.of_any.may_join(now) => return None,
            None => (0, now + FLAPPERS_LEASE),
            Some(ours) if ours.whom != Whom::All => (ours.barriers, ours.until),
            Some(ours) if now < ours.until => return None,
            Some(_) => return self.end(self.failures + 1),
        };
        let has_failed = barriers >= FLAPPERS_BARRIERS || until <= now;
        let (whom, until) = match named {
            _ if (has_failed || named.is_none()) && self.of_all.may_join(now) => {
                (Whom::All, now + FIRST_LEASE * (1 << self.failures))
            }
            Some(peers) if now < until => (Whom::Peers(peers), until),
            _ => return self.end(self.failures),
        };
        if self.ours.as_ref().is_some_and(|it| it.whom == whom) {
            return None;
        }
        self.begun += u64::from(self.ours.is_none());
        self.of_any.has_joined = true;
        self.of_all.has_joined |= whom == Whom::All;
        self.ours = Some(Ours {
            whom: whom.clone(),
            until,
            barriers,
        });
        self.pass_time(now);
        let length = until - now;
        Some(Some(AckPause { whom, length }))
    }

    /// Adds to the flappers, and returns all unless they are too many.
    fn name(&mut self, peers: BTreeSet<IpAddr>, now: Instant) -> Option<BTreeSet<IpAddr>> {
        self.flappers.retain(|_, &mut at| now < at + NAMED_FOR);
        let newest = peers.into_iter().take(MOST_NAMED + 1);
        self.flappers.extend(newest.map(|it| (it, now)));
        while self.flappers.len() > MOST_NAMED + 1 {
            self.flappers.pop_first();
        }
        (self.flappers.len() <= MOST_NAMED).then(|| self.flappers.keys().copied().collect())
    }

    fn end(&mut self, failures: u32) -> Option<Option<AckPause>> {
        self.ours.take()?;
        self.failures = failures.min(MOST_DOUBLINGS);
        Some(None)
    }

    fn pass_time(&mut self, now: Instant) {
        let had = self.kept.len();
        self.kept.retain(|_, &mut (_, until)| now < until);
        self.has_news |= self.kept.len() < had;
        let theirs = self.kept.values().map(|(whom, _)| whom);
        let mut all = theirs.chain(self.ours.iter().map(|it| &it.whom));
        self.of_any.follow(all.clone().next().is_some(), 1, now);
        (self.of_all).follow(all.any(|it| *it == Whom::All), REST_PER_HOLD, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(1);

    fn peer(host: u8) -> IpAddr {
        [10, 0, 0, host].into()
    }

    fn whom(told: Option<Option<AckPause>>) -> Option<Whom> {
        told.map(|pause| pause.unwrap().whom)
    }

    #[test]
    fn flappers_are_held_first_and_everybody_only_if_that_does_not_do() {
        let (mut ack_pauses, now) = (AckPauses::default(), Instant::now());
        let step = |ack_pauses: &mut AckPauses, host| {
            ack_pauses.step(Need::Flappers([peer(host)].into()), now)
        };
        assert_eq!(
            whom(step(&mut ack_pauses, 1)),
            Some(Whom::Peers([peer(1)].into()))
        );
        assert_eq!(step(&mut ack_pauses, 1), None);
        let both = Whom::Peers([peer(1), peer(2)].into());
        assert_eq!(whom(step(&mut ack_pauses, 2)), Some(both.clone()));
        (0..FLAPPERS_BARRIERS).for_each(|_| ack_pauses.count_barrier());
        assert_eq!(whom(step(&mut ack_pauses, 2)), Some(Whom::All));
        assert_eq!(ack_pauses.step(Need::None, now + 100 * STEP), Some(None));
        ack_pauses.step(Need::None, now + 100 * STEP);
        let next = ack_pauses.step(Need::Flappers([].into()), now + 200 * STEP);
        assert_eq!(
            whom(next),
            Some(both),
            "they alone need not wait for the long rest"
        );
    }

    #[test]
    fn the_hold_of_a_node_that_falls_silent_or_leaves_service_ends() {
        let (mut ack_pauses, now) = (AckPauses::default(), Instant::now());
        let (whom, length) = (Whom::All, FIRST_LEASE);
        ack_pauses.handle(NodeId::of("b"), Some(AckPause { whom, length }), now);
        let held = ack_pauses.take_news().unwrap();
        assert!(held.includes(peer(1), now) && !held.includes(peer(1), now + length));
        ack_pauses.follow(|_| false);
        assert!(!ack_pauses.take_news().unwrap().includes(peer(1), now));
    }

    /// Each of sixteen nodes is served once its ACK pause has lasted so many steps, and soon needs another.
    #[test]
    fn every_node_gets_its_holds_and_all_input_is_held_for_a_fifth_of_the_time_at_most() {
        for needed_steps in [3, 50, 1000, u32::MAX] {
            let mut now = Instant::now();
            let mut nodes = Vec::from_iter((0..16).map(|_| (AckPauses::default(), 0, 0)));
            let (mut held, mut held_steps, steps) = (Held::default(), 0, 200_000);
            for step in 0..steps {
                now += STEP;
                let mut told = Vec::new();
                for (number, (ack_pauses, lasted, served)) in nodes.iter_mut().enumerate() {
                    *lasted = (*lasted + 1) * u32::from(ack_pauses.ours.is_some());
                    *served += usize::from(*lasted == needed_steps);
                    let needs = *lasted < needed_steps && step > 7 * number;
                    let pause = ack_pauses.step(if needs { Need::All } else { Need::None }, now);
                    told.extend(pause.map(|pause| (NodeId::of(&number.to_string()), pause)));
                }
                for (from, pause) in told {
                    (nodes.iter_mut()).for_each(|it| it.0.handle(from, pause.clone(), now));
                }
                held = nodes[0].0.take_news().unwrap_or(held);
                held_steps += usize::from(held.includes(peer(1), now));
            }
            assert!(
                held_steps * 100 < steps * 22,
                "{needed_steps}: {held_steps}"
            );
            assert!(needed_steps == u32::MAX || nodes.iter().all(|it| it.2 > 5));
        }
    }
}
