//! Noticing that the leader is lost, and finding the next in one go.
//!
//! The map gives an order of succession. The first node in it starts Raft's pre-vote as soon as it
//! has lost the leader, and each of the others a little later than the one before. A node replies
//! only if it has lost the leader too, so one that is merely cut off disturbs nobody.
//!
//! A leader that dies in a burst leaves logs of different lengths, and the successor's may be too
//! short to win. So each reply says where its log ends, and the node that asked nominates one that
//! will win. The vote is therefore seldom split. When it is, all this begins again.
//!
//! A nominee may not reach the voters that its sponsor does, and each of its campaigns ends the others'
//! turns. So if that goes on, each node stands only on its own pre-vote.
//!
//! The longest logs may be those of a leader with faulty links, and of its neighbours. So a node whose
//! links are in doubt is *reluctant*: it votes, but stands only once the others have had their time.
//! And where a leader has stepped down for a cut, those that are at neither end of it come first.
//!
//! While decisions flow, the election begins well before the leader would be declared dead.
//!
//! Each wait for another node's move is longer by the round trip that the move takes. Otherwise
//! short timers would end every term before its votes were back.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{Incarnation, NodeId};

use crate::faults::Fault;
use crate::local::Local;
use crate::message::{Heartbeat, Message, PreVoteReply};
use crate::raft::log::{Log, Position};
use crate::raft::state::State;
use crate::timing::clock::Moment;
use crate::timing::{DAMPING_DECAY, GIVE_UP_AFTER, LONGEST_ELECTION, MAX_TOLERANCE, stretch};

/// A pre-vote is repeated after this fraction of the time that it has taken so far.
const BACKOFF_DIVISOR: u32 = 8;
/// A reluctant node leaves the others time for so many terms.
const RELUCTANT_TERMS: u32 = 3;
/// After so many terms without a leader, no node is nominated for the votes that another was promised.
const FUTILE_TERMS: u32 = 8;

#[derive(Default)]
pub(crate) struct Election {
    term: u64,
    term_began: Moment,
    /// The uptime at which it began, until its leader is heard.
    leaderless_term_began: Option<Duration>,
    /// How many have begun since a leader was last heard.
    leaderless_terms: u32,
    /// The leader of this term, once it has been heard.
    leader: Option<(NodeId, Incarnation)>,
    /// The leader of this or an earlier term.
    last_leader: Option<NodeId>,
    /// When one leader last followed another.
    replaced_at: Option<Moment>,
    /// Set once between two leaders, when this node could have won and has nominated another.
    deferred_until: Option<Moment>,
    /// The scheduling delay and the tolerance that the leader last gave for itself.
    leader_delay: Duration,
    leader_tolerance: Duration,
    is_busy: bool,
    /// The same, but it lasts until the next leader is heard.
    was_busy: bool,
    has_resigned: bool,
    /// The last leader, if it has stepped down. Unlike `has_resigned`, this lasts until the next is heard.
    resigned: Option<NodeId>,
    /// The last leader found fault with this node's links.
    is_unfit: bool,
    stepped_down: Option<(Moment, Fault)>,
    last_led: Moment,
    /// When a leader was last heard, or this term began.
    quiet_since: Moment,
    /// When this node, without a leader, last had working links to no quorum.
    cut_off_at: Moment,
    pre_vote: Option<PreVote>,
}

struct PreVote {
    /// This node's turn.
    begins: Moment,
    next: Moment,
    answers: BTreeMap<Incarnation, (PreVoteReply, Moment)>,
}

impl Election {
    pub(crate) fn new(now: Moment) -> Election {
        Election {
            last_led: now,
            quiet_since: now,
            ..Election::default()
        }
    }

    /// The leader, which may be this node, unless it is lost.
    pub(crate) fn leader(&self, local: &Local) -> Option<(NodeId, Incarnation)> {
        self.leader.filter(|_| !self.is_lost(local, Duration::ZERO))
    }

    /// The leader of this term, even if it is lost.
    pub(crate) fn heard_leader(&self) -> Option<(NodeId, Incarnation)> {
        self.leader
    }

    pub(crate) fn last_leader(&self) -> Option<(NodeId, Duration)> {
        self.last_leader.map(|node| (node, self.leader_delay))
    }

    pub(crate) fn was_busy(&self) -> bool {
        self.was_busy
    }

    pub(crate) fn resigned(&self) -> Option<NodeId> {
        self.resigned
    }

    pub(crate) fn cut_off_at(&self) -> Moment {
        self.cut_off_at
    }

    pub(crate) fn replaced_at(&self) -> Option<Moment> {
        self.replaced_at
    }

    pub(crate) fn leaderless_for(&self, now: Moment) -> Duration {
        now.since(self.last_led)
    }

    pub(crate) fn hear_leader(&mut self, leader: (NodeId, Incarnation), term: u64, now: Moment) {
        let is_new = self.last_leader.is_some_and(|last| last != leader.0);
        let term_began = if term == self.term {
            self.term_began
        } else {
            now
        };
        *self = Election {
            replaced_at: is_new.then_some(now).or(self.replaced_at),
            term,
            term_began,
            stepped_down: self.stepped_down,
            cut_off_at: self.cut_off_at,
            leader: Some(leader),
            last_leader: Some(leader.0),
            ..Election::new(now)
        };
    }

    /// Takes what the leader has just said about the wait for its next heartbeat.
    pub(crate) fn expect(&mut self, heartbeat: &Heartbeat) {
        (self.leader_delay, self.is_busy) = (heartbeat.delay, heartbeat.is_busy);
        self.leader_tolerance = heartbeat.tolerance.min(MAX_TOLERANCE);
        (self.is_unfit, self.was_busy) = (heartbeat.is_unfit, heartbeat.is_busy);
    }

    /// Gives the candidate of a new term its time to win.
    pub(crate) fn note_term(&mut self, term: u64, local: &Local) {
        if term != self.term {
            let now = local.now();
            self.leaderless_term_began = Some(local.clock.uptime());
            self.leaderless_terms = self.leaderless_terms.saturating_add(1);
            (self.term, self.leader, self.quiet_since, self.pre_vote) = (term, None, now, None);
            (self.term_began, self.is_busy, self.has_resigned) = (now, false, false);
        }
    }

    pub(crate) fn term_began(&self) -> Moment {
        self.term_began
    }

    /// Notes that `node` does not lead. If it did, there is no need to wait for its silence.
    pub(crate) fn hear_resignation(&mut self, node: Incarnation) {
        if let Some((leader, _)) = self.leader.take_if(|leader| leader.1 == node) {
            (self.has_resigned, self.resigned) = (true, Some(leader));
        }
    }

    pub(crate) fn step_down(&mut self, fault: Fault, local: &Local) {
        self.hear_resignation(local.incarnation);
        self.stepped_down = Some((local.now(), fault));
    }

    pub(crate) fn has_just_resigned_for_links(&self, now: Moment) -> bool {
        (self.stepped_down)
            .is_some_and(|(at, fault)| fault == Fault::BadLinks && now.since(at) < GIVE_UP_AFTER)
    }

    pub(crate) fn is_reluctant(&self, local: &Local) -> bool {
        let now = local.now();
        let is_recent = |(at, _)| now.since(at) < DAMPING_DECAY;
        let wait = (self.term_lasts(local) * RELUCTANT_TERMS).min(LONGEST_ELECTION);
        (self.is_unfit || self.stepped_down.is_some_and(is_recent))
            && self.leaderless_for(now) < wait
    }

    /// Whether this node has heard the leader step down, and all that it hears hear it too. Votes for
    /// any other may be lost on the way, and the term with them.
    pub(crate) fn is_clear(&self, local: &Local) -> bool {
        let mut heard = local.neighbours.present_seats(local.now());
        self.has_resigned && heard.all(|it| local.deaf_for(it).is_none())
    }

    /// Whether this node would help to replace the leader. Its last heartbeat may have come a
    /// little later than that of the node that asks.
    pub(crate) fn is_willing(&self, local: &Local) -> bool {
        let timing = local.clock.timing();
        self.is_lost(local, timing.heartbeat() * 2)
            || self.holds_up_the_log(local, timing.pre_vote_retry())
    }

    pub(crate) fn handle_answer(&mut self, from: Incarnation, answer: PreVoteReply, local: &Local) {
        if let Some(pre_vote) = &mut self.pre_vote {
            pre_vote.answers.insert(from, (answer, local.now()));
        }
    }

    /// Acts as a follower, and says when to be called again.
    pub(crate) fn step(&mut self, local: &mut Local, log: &mut Log, state: &State) -> Moment {
        let (now, timing) = (local.now(), local.clock.timing());
        if !self.is_lost(local, Duration::ZERO) && !self.holds_up_the_log(local, Duration::ZERO) {
            self.pre_vote = None;
            let due = self.quiet_since + timing.suspect_after();
            return match due > now {
                true => due,
                false => now + timing.pre_vote_retry(),
            };
        }
        let is_linked = |node| {
            local.neighbours.fault(node, timing, now).is_none() && local.deaf_for(node).is_none()
        };
        if !(state.roster).has_quorum(|node, _| node == local.node || is_linked(node)) {
            self.cut_off_at = now;
        }
        if !state.roster.votes(local.incarnation) {
            return now + timing.hello();
        }
        self.seek_leader(local, log, state)
    }

    /// Asks for pre-votes, nominates or campaigns, as the answers so far allow.
    fn seek_leader(&mut self, local: &mut Local, log: &mut Log, state: &State) -> Moment {
        let (now, timing, tolerance) = (local.now(), local.clock.timing(), self.term_lasts(local));
        let (is_reluctant, is_clear) = (self.is_reluctant(local), self.is_clear(local));
        let pre_vote =
            (self.pre_vote).get_or_insert_with(|| PreVote::new(state, self.last_leader, local));
        pre_vote
            .answers
            .retain(|_, (_, heard)| now.since(*heard) < tolerance);
        let own = PreVoteReply {
            term: log.term(),
            last: log.last(),
            eligible: true,
            is_reluctant,
            is_clear,
        };
        pre_vote.answers.insert(local.incarnation, (own, now));
        let term = pre_vote
            .answers
            .values()
            .map(|(answer, _)| answer.term)
            .fold(0, u64::max);
        if !is_reluctant && pre_vote.would_win(own.last, state) {
            // One late answer completes every pre-vote at once, so an earlier successor gets a head start.
            // It gets only one, as it may be unable to reach the voters that we can.
            if self.deferred_until.is_none()
                && let Some(successor) = pre_vote.nominee(state, self.last_leader)
                && successor != local.incarnation
            {
                local.send(successor, Message::Nominate { term }, &[]);
                self.deferred_until = Some(now + turn(local));
            }
            if let Some(until) = self.deferred_until.filter(|&until| now < until) {
                return until;
            }
            log.campaign(term);
            return now + timing.pre_vote_retry();
        }
        if now < pre_vote.next {
            return pre_vote.next;
        }
        // The longer this takes, the likelier it is that this node is in a minority.
        let backoff = now.since(pre_vote.begins) / BACKOFF_DIVISOR;
        pre_vote.next = now + backoff.clamp(timing.pre_vote_retry(), timing.hello());
        let can_win_unaided =
            |it: &Incarnation| pre_vote.would_win(pre_vote.answers[it].0.last, state);
        let nominee = (pre_vote.nominee(state, self.last_leader))
            .filter(|it| self.leaderless_terms < FUTILE_TERMS || !can_win_unaided(it));
        match nominee {
            Some(nominee) if nominee == local.incarnation => log.campaign(term),
            Some(nominee) => {
                local.send(nominee, Message::Nominate { term }, &[]);
                pre_vote.answers.clear();
            }
            None => {
                for voter in succession(state, None) {
                    local.send(voter, Message::PreVote, &[]);
                }
            }
        }
        pre_vote.next
    }

    fn holds_up_the_log(&self, local: &Local, slack: Duration) -> bool {
        let silence = local.now().since(self.quiet_since);
        let delay = local.clock.delay().max(self.leader_delay);
        self.is_busy && silence + slack >= stretch(local.clock.timing().stall_after(), delay)
    }

    fn tolerance(&self, local: &Local) -> Duration {
        stretch(local.clock.timing().dead_after(), local.clock.delay()).max(self.leader_tolerance)
    }

    /// How long a term may go without a leader.
    fn term_lasts(&self, local: &Local) -> Duration {
        self.tolerance(local) + local.meters.distance()
    }

    fn is_lost(&self, local: &Local, slack: Duration) -> bool {
        let (uptime, tolerance) = match self.leader {
            Some((node, _)) => (local.meters.last_contact(node), self.tolerance(local)),
            None => (self.leaderless_term_began, self.term_lasts(local)),
        };
        let silence = local.silence(self.quiet_since, uptime, self.leader_delay);
        self.has_resigned
            || silence + slack >= tolerance
            || self
                .leader
                .is_some_and(|(node, leader)| local.neighbours.is_cut_off(node, leader))
    }
}

impl PreVote {
    fn new(state: &State, last_leader: Option<NodeId>, local: &Local) -> PreVote {
        let successors = succession(state, last_leader);
        // One that is deaf would not hear the answers, so it gets no turn.
        let is_deaf = |node| local.deaf_for(node).is_some();
        let earlier = successors
            .iter()
            .take_while(|&&successor| successor != local.incarnation)
            .filter(|&&successor| !local.neighbours.node_of(successor).is_some_and(is_deaf));
        let begins = local.now() + turn(local) * earlier.count() as u32;
        PreVote {
            begins,
            next: begins,
            answers: BTreeMap::new(),
        }
    }

    fn would_win(&self, last: Position, state: &State) -> bool {
        state.roster.has_quorum(|_, voter| {
            self.answers
                .get(&voter)
                .is_some_and(|(answer, _)| answer.last <= last)
        })
    }

    /// Once a quorum has answered: the first successor that would win. If none would, and none is reluctant,
    /// the longest log is that of a node that does not know of its vote yet, and a campaign will tell it.
    fn nominee(&self, state: &State, last_leader: Option<NodeId>) -> Option<Incarnation> {
        if !state
            .roster
            .has_quorum(|_, voter| self.answers.contains_key(&voter))
        {
            return None;
        }
        let mut successors = succession(state, last_leader);
        successors.sort_by_key(|it| !self.answers.get(it).is_some_and(|(it, _)| it.is_clear));
        let successors = successors.into_iter().filter_map(|successor| {
            let (answer, _) = self.answers.get(&successor)?;
            (answer.eligible && !answer.is_reluctant).then_some((successor, answer.last))
        });
        let winner = successors
            .clone()
            .find(|&(_, last)| self.would_win(last, state));
        let all_stand = self.answers.values().all(|(it, _)| !it.is_reluctant);
        winner
            .or_else(|| {
                successors
                    .max_by_key(|&(_, last)| last)
                    .filter(|_| all_stand)
            })
            .map(|(successor, _)| successor)
    }
}

/// How long each successor has to itself.
fn turn(local: &Local) -> Duration {
    local.clock.timing().stall_after() + local.meters.distance()
}

/// The voters in the order in which they should lead after `leader`. Its zone may have failed with it.
pub(crate) fn succession(state: &State, leader: Option<NodeId>) -> Vec<Incarnation> {
    let mut voters: Vec<(NodeId, Incarnation)> = state.roster.all().collect();
    let zone = leader.and_then(|it| state.map.settings.zone(it));
    voters.sort_by_cached_key(|&(node, voter)| {
        let serving = state
            .map
            .nodes
            .get(&node)
            .filter(|it| it.tenure.is_some() && it.incarnation == Some(voter));
        (
            Some(node) == leader,
            serving.is_none(),
            serving.is_some_and(|it| it.draining),
            zone.is_some() && state.map.settings.zone(node) == zone,
            node,
            voter,
        )
    });
    voters.dedup();
    voters.into_iter().map(|(_, voter)| voter).collect()
}
