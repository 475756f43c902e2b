//! Proving that this node has applied all that was committed before a given moment.
//!
//! No timer can show that: a node that wakes from a pause reads old heartbeats as if they were new.
//! So the node asks the voters, after that moment. The leader says where its log ends,
//! and a quorum says that it knows of no later term, in which more could have been committed.
//! This is Raft's read index, with the quorum asked by the reader. For a reader that reaches too few
//! voters and so asks again, the leader vouches once a quorum has answered a later heartbeat.
//!
//! The leader's commit index would not do, as followers that count for themselves are ahead of it.
//! The end of its log may never commit, but then an entry of a later term does, and that proves as much.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{Incarnation, LogIndex, NodeId};

use super::Membership;
use crate::api::{Event, Output, ReadIndexId};
use crate::change::{Refusal, Ticket};
use crate::local::Local;
use crate::message::{Message, ReadIndex};
use crate::raft::log::Position;
use crate::timing::{LONGEST_ELECTION, STUCK_AFTER};

/// Time for a change of leader, and for a node that has just joined or woken to catch up.
const READ_INDEX_TIMEOUT: Duration = LONGEST_ELECTION.saturating_add(STUCK_AFTER);
/// However many ask for read indexes, the other nodes are asked no more often than this.
const POLL_SPACING: Duration = Duration::from_millis(1);

/// Times are uptimes, as whoever waits does so in real time.
#[derive(Default)]
pub(super) struct ReadIndexes {
    waiting: Vec<PendingRead>,
    poll: Option<Poll>,
    polls: u64,
    next_send: Duration,
    /// The last poll of each other node, and when it first came.
    heard: BTreeMap<NodeId, ((Incarnation, u64), Duration)>,
}

#[derive(Clone, Copy)]
pub(super) enum Asker {
    /// It is refused once there is no hope, or at that time.
    Caller(Ticket, Duration),
    /// It has nothing else to do than wait.
    Worker(ReadIndexId),
}

struct PendingRead {
    asker: Asker,
    /// The first poll that begins after it was asked for.
    poll: u64,
    /// What that poll has found.
    index: Option<Position>,
}

#[derive(Default)]
struct Poll {
    terms: BTreeMap<Incarnation, u64>,
    /// The index of the newest leader that has answered.
    leader: Option<Position>,
    /// The index of a leader that has heard a quorum since it was asked.
    vouched: Option<Position>,
    sent: Option<Duration>,
}

impl ReadIndexes {
    pub(super) fn hear(&mut self, from: Incarnation, answer: ReadIndex) {
        if let Some(poll) = self.poll.as_mut().filter(|_| answer.poll == self.polls) {
            poll.terms.insert(from, answer.term);
            let term = answer.term;
            let last = answer.last.map(|it| Position { term, index: it.0 });
            poll.leader = poll.leader.max(last);
            poll.vouched = poll.vouched.or(last.filter(|_| answer.has_quorum));
        }
    }

    pub(super) fn add(&mut self, asker: Asker) {
        let (poll, index) = (self.polls + 1, None);
        self.waiting.push(PendingRead { asker, poll, index });
    }

    /// Answers those whose index is `applied`, and refuses the callers whose time ends by `refused_until`.
    fn conclude(&mut self, local: &mut Local, applied: Option<Position>, refused_until: Duration) {
        self.waiting.retain(|read_index| {
            let is_proved = read_index.index.is_some() && read_index.index <= applied;
            match read_index.asker {
                Asker::Worker(id) if is_proved => local.emit(Event::Proved(id)),
                Asker::Caller(ticket, expires) if is_proved || expires <= refused_until => {
                    let result = is_proved.then_some(()).ok_or(Refusal::NoMajority);
                    local.output.push_back(Output::Done { ticket, result });
                }
                _ => return true,
            }
            false
        });
    }

    pub(super) fn abandon(mut self, local: &mut Local) {
        self.conclude(local, None, Duration::MAX);
    }
}

impl Membership {
    pub(crate) fn prove(&mut self, ticket: Ticket, local: &Local) {
        let expires = local.clock.uptime() + READ_INDEX_TIMEOUT;
        self.read_indexes.add(Asker::Caller(ticket, expires));
    }

    pub(super) fn answer_poll(
        &mut self,
        node: NodeId,
        from: Incarnation,
        poll: u64,
        local: &mut Local,
    ) {
        let first = ((from, poll), local.clock.uptime());
        let heard = self.read_indexes.heard.entry(node).or_insert(first);
        if heard.0 != first.0 {
            *heard = first;
        }
        let (leading, asked) = (self.leader.as_ref().zip(self.state.as_ref()), heard.1);
        let answer = ReadIndex {
            has_quorum: leading.is_some_and(|(it, state)| it.has_led_since(asked, state)),
            ..self.read_index(poll)
        };
        local.send(from, Message::ReadIndex(answer), &[]);
    }

    fn read_index(&self, poll: u64) -> ReadIndex {
        ReadIndex {
            poll,
            term: self.log.term(),
            last: (self.log.is_established()).then(|| LogIndex(self.log.last().index)),
            has_quorum: false,
        }
    }

    /// Says in how long it is to be called again, if anybody waits.
    pub(super) fn advance_read_indexes(&mut self, local: &mut Local) -> Option<Duration> {
        if self.read_indexes.waiting.is_empty() {
            self.read_indexes.poll = None;
            return None;
        }
        let wait = self.poll_voters(local);
        let (uptime, applied) = (local.clock.uptime(), self.log.applied_position());
        let (is_led, is_electing) = (self.is_led(local), self.is_electing(local));
        let refused_until = match is_led || is_electing {
            true => uptime,
            false => Duration::MAX,
        };
        (self.read_indexes).conclude(local, is_led.then_some(applied), refused_until);
        wait
    }

    fn poll_voters(&mut self, local: &mut Local) -> Option<Duration> {
        let uptime = local.clock.uptime();
        if self.read_indexes.poll.is_none() {
            self.read_indexes
                .waiting
                .iter()
                .find(|it| it.index.is_none())?;
            if uptime < self.read_indexes.next_send {
                return Some(self.read_indexes.next_send - uptime);
            }
            (self.read_indexes.poll, self.read_indexes.next_send) =
                (Some(Poll::default()), uptime + POLL_SPACING);
            self.read_indexes.polls += 1;
        }
        let (number, roster) = (self.read_indexes.polls, &self.state.as_ref()?.roster);
        self.read_indexes
            .hear(local.incarnation, self.read_index(number));
        let poll = self.read_indexes.poll.as_mut()?;
        let is_newest = |&Position { term, .. }: &Position| {
            roster.has_quorum(|_, voter| poll.terms.get(&voter).is_some_and(|&it| it <= term))
        };
        let found = poll.leader.filter(is_newest);
        if let Some(index) = found.or(poll.vouched) {
            let served = self
                .read_indexes
                .waiting
                .iter_mut()
                .filter(|it| it.poll <= number);
            served.for_each(|it| _ = it.index.get_or_insert(index));
            self.read_indexes.poll = None;
            return self.poll_voters(local);
        }
        // Datagrams get lost, and a new leader has nothing to say until its first entry commits.
        let repeat = local.clock.sending().heartbeat();
        if poll.sent.is_none_or(|sent| uptime >= sent + repeat) {
            poll.sent = Some(uptime);
            // A node that is behind may not know that the leader has a vote.
            let leader = self.election.leader(local).map(|(_, it)| it);
            let mut asked = Vec::from_iter(roster.all().map(|(_, it)| it).chain(leader));
            asked.sort_unstable();
            asked.dedup();
            (asked.into_iter()).for_each(|it| local.send(it, Message::Poll(number), &[]));
        }
        Some(repeat)
    }
}
