//! The replicated log. This is the only module that knows the `raft` crate.
//!
//! The crate does elections, replication and commitment. It is never ticked: its timers are coarse
//! and random, so heartbeats and the decision to campaign are ours. Nor does it have a say in who
//! the members are: it is told, whenever an applied entry has changed the roster. The log is in
//! memory, so an entry is "stable" as soon as it is appended.

mod packet;
mod store;
mod witnesses;

use std::collections::BTreeSet;

use bytes::Bytes;
use ids::{Incarnation, LogIndex};
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState, Message,
    MessageType,
};
use raft::{Raft, StateRole};
use serde::{Deserialize, Serialize};

use crate::raft::state::{Command, FIRST_ENTRY, State};
pub(crate) use packet::Packet;
use store::Store;
pub(crate) use witnesses::Witnesses;

/// The most that one append carries, unless a single entry is larger.
pub(crate) const APPEND_BYTES: usize = 1 << 20;
/// Appends on their way to one follower.
const APPENDS_IN_FLIGHT: usize = 32;

/// An entry's place. Of two logs, the one that ends at the greater position is the more recent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) term: u64,
    pub(crate) index: u64,
}

/// Where a generation's first state stands.
pub(crate) const GENESIS: Position = Position {
    term: 1,
    index: FIRST_ENTRY.0,
};

pub(crate) enum Outgoing {
    /// An append, the same for all of these.
    Append(Vec<Incarnation>, Packet, Vec<Bytes>),
    Single(Incarnation, Packet),
    /// This follower has told the leader of that term how much of its log it holds.
    Holds(Position),
    /// This follower needs the whole state.
    Snapshot(Incarnation),
}

pub(crate) struct Log {
    raft: Raft<Store>,
    pub(crate) witnesses: Witnesses,
    /// The last append response. The answer to a mere commit notice repeats it, and is not sent.
    last_response: Option<Position>,
    /// The index of the last snapshot that was sent to anybody.
    last_snapshot: LogIndex,
}

impl Log {
    /// An empty log, or that of a bootstrap node who holds the generation's first state.
    pub(crate) fn new(me: Incarnation, genesis: Option<&State>) -> Log {
        let mut store = Store::default();
        if let Some(state) = genesis {
            store.reset(GENESIS);
            store.first_members = members(state);
        }
        let config = raft::Config {
            max_size_per_msg: APPEND_BYTES as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            ..raft::Config::new(me.0)
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, store, &silent).expect("the settings above are valid");
        Log {
            raft,
            witnesses: Witnesses::default(),
            last_response: None,
            last_snapshot: LogIndex(0),
        }
    }

    pub(crate) fn term(&self) -> u64 {
        self.raft.term
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether this leader has applied everything that earlier leaders left behind.
    pub(crate) fn is_established(&self) -> bool {
        self.is_leader() && self.raft.apply_to_current_term()
    }

    pub(crate) fn last(&self) -> Position {
        let log = &self.raft.raft_log;
        Position {
            term: log.last_term(),
            index: log.last_index(),
        }
    }

    pub(crate) fn applied(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.applied)
    }

    pub(crate) fn applied_position(&self) -> Position {
        let index = self.applied().0;
        Position {
            term: self.raft.raft_log.term(index).unwrap_or(0),
            index,
        }
    }

    pub(crate) fn bytes_after(&self, index: LogIndex) -> u64 {
        self.raft.store().bytes_after(index.0)
    }

    /// How much of the leader's log a follower is known to have.
    pub(crate) fn matched(&self, follower: Incarnation) -> LogIndex {
        LogIndex(
            self.raft
                .prs()
                .get(follower.0)
                .map_or(0, |progress| progress.matched),
        )
    }

    /// Whether no snapshot, sent or still to be sent, can skip anything for a follower that has
    /// applied the log up to `applied`.
    pub(crate) fn is_past_snapshots(&self, follower: Incarnation, applied: LogIndex) -> bool {
        let forgotten = LogIndex(self.raft.raft_log.first_index() - 1);
        self.matched(follower) >= forgotten && applied >= self.last_snapshot
    }

    pub(crate) fn receive(&mut self, from: Incarnation, packet: Packet, payloads: Bytes) {
        let Some(message) = packet.unpack(payloads) else {
            return;
        };
        let claims_too_much = message.msg_type == MessageType::MsgAppendResponse
            && message.term == self.term()
            && message.index > self.last().index;
        if !claims_too_much {
            self.step(from, message);
        }
    }

    /// Takes a heartbeat. Returns whether it is from the present leader.
    pub(crate) fn follow(&mut self, from: Incarnation, term: u64, commit: LogIndex) -> bool {
        if !(self.term().max(1)..packet::ABSURD).contains(&term) {
            return false;
        }
        let commit = commit.0.min(self.last().index);
        self.step(
            from,
            Message {
                term,
                commit,
                ..bare(MessageType::MsgHeartbeat)
            },
        );
        // The last response may have been lost, so the next is sent even if it says the same.
        self.last_response = None;
        !self.is_leader()
    }

    /// Takes a snapshot. Returns whether the log now starts from it.
    pub(crate) fn restore(
        &mut self,
        from: Incarnation,
        term: u64,
        at: Position,
        state: &State,
    ) -> bool {
        let is_absurd =
            at.term == 0 || at.index >= packet::ABSURD || state.roster.voters.is_empty();
        if !(1..packet::ABSURD).contains(&term) || is_absurd {
            return false;
        }
        let mut message = Message {
            term,
            ..bare(MessageType::MsgSnapshot)
        };
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.term, metadata.index) = (at.term, at.index);
        metadata.set_conf_state(members(state));
        self.step(from, message);
        if self.raft.snap().is_none() {
            return false;
        }
        self.raft.mut_store().reset(at);
        self.raft.raft_log.stable_snap(at.index);
        self.raft.on_persist_snap(at.index);
        self.raft.commit_apply(at.index);
        true
    }

    /// Stops leading or campaigning, and moves on to `term` if that is later.
    pub(crate) fn stand_down(&mut self, term: u64) {
        let term = term.min(packet::ABSURD).max(self.term());
        self.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Asks for votes in the term after `term`.
    pub(crate) fn campaign(&mut self, term: u64) {
        if self.raft.promotable() && !self.is_leader() {
            self.stand_down(term);
            self.step(Incarnation(self.raft.id), bare(MessageType::MsgHup));
        }
    }

    /// Has `to` campaign as soon as its log is whole. Nothing may be appended meanwhile.
    pub(crate) fn begin_transfer(&mut self, to: Incarnation) {
        self.step(to, bare(MessageType::MsgTransferLeader));
    }

    pub(crate) fn abort_transfer(&mut self) {
        self.raft.abort_leader_transfer();
    }

    /// Sends a follower an append even if earlier ones are unanswered: they may have been lost.
    pub(crate) fn nudge(&mut self, follower: Incarnation) {
        self.step(
            follower,
            Message {
                term: self.term(),
                ..bare(MessageType::MsgHeartbeatResponse)
            },
        );
    }

    /// Appends as the leader, and returns the last index. A command that changes the roster must
    /// wait until the leader is established and has applied the previous such command.
    pub(crate) fn append(
        &mut self,
        commands: impl IntoIterator<Item = (Command, Bytes)>,
    ) -> LogIndex {
        let entry = |(command, batch): (Command, Bytes)| {
            let encoded = postcard::to_stdvec(&command).expect("a command is plain data");
            packet::new_entry(encoded.into(), batch, command.changes_roster())
        };
        let mut entries: Vec<_> = commands.into_iter().map(entry).collect();
        if self.is_leader() && self.raft.append_entry(&mut entries) {
            self.stabilise();
            self.raft.bcast_append();
        }
        LogIndex(self.last().index)
    }

    /// Hands out the next committed entry, which counts as applied from then on. A new leader's
    /// first entry has no command. A follower that `is_far` from the others counts for itself.
    pub(crate) fn next_committed(
        &mut self,
        is_far: bool,
    ) -> Option<(LogIndex, Option<Command>, Bytes)> {
        let index = self.applied().0 + 1;
        if index > self.raft.raft_log.committed {
            (is_far && self.is_held_by_quorum(index)?).then_some(())?;
            self.raft.raft_log.commit_to(index);
        }
        let entry = self.raft.store().get(index)?;
        let (command, batch) = (
            postcard::from_bytes(&entry.context).ok(),
            entry.data.clone(),
        );
        self.raft.commit_apply(index);
        self.raft.mut_store().compact(index);
        Some((LogIndex(index), command, batch))
    }

    /// Counts as a follower, for the entry after the last that was applied. Only decisions are in such
    /// a hurry, so the roster changes on the leader's word alone.
    fn is_held_by_quorum(&self, index: u64) -> Option<bool> {
        let (raft, entry) = (&self.raft, self.raft.store().get(index)?);
        if entry.data.is_empty() || self.is_leader() || raft.leader_id == raft::INVALID_ID {
            return None;
        }
        let term = entry.term;
        let witnesses = self.witnesses.of(Position { term, index }, raft.term)?;
        let holders = witnesses.map(|it| it.0).chain([raft.id, raft.leader_id]);
        Some(raft.prs().has_quorum(&holders.collect()))
    }

    /// Brings Raft's members in line with `state`, after an entry that changed the roster.
    pub(crate) fn adopt_roster(&mut self, state: &State) {
        let wanted = members(state);
        let present = self.raft.prs().conf().to_conf_state();
        match (
            present.voters_outgoing.is_empty(),
            wanted.voters_outgoing.is_empty(),
        ) {
            (true, false) => {
                let changes = difference(&present.voters, &wanted.voters, ConfChangeType::AddNode);
                self.change(ConfChangeTransition::Explicit, changes);
            }
            (false, true) => self.change(ConfChangeTransition::Auto, Vec::new()),
            _ => {}
        }
        let learners = self.raft.prs().conf().to_conf_state().learners;
        for change in difference(&learners, &wanted.learners, ConfChangeType::AddLearnerNode) {
            self.change(ConfChangeTransition::Auto, vec![change]);
        }
    }

    /// What is to be sent, with nothing said twice.
    pub(crate) fn take_outgoing(&mut self) -> Vec<Outgoing> {
        let mut outgoing = Vec::new();
        let mut appends: Vec<(Message, Vec<Incarnation>)> = Vec::new();
        let mut messages = std::mem::take(&mut self.raft.msgs).into_iter();
        while let Some(message) = messages.next() {
            let to = Incarnation(message.to);
            match message.msg_type {
                _ if is_superseded(&message, messages.as_slice()) => {}
                MessageType::MsgSnapshot => {
                    self.last_snapshot = self.applied();
                    self.step(to, bare(MessageType::MsgSnapStatus));
                    outgoing.extend(self.is_leader().then_some(Outgoing::Snapshot(to)));
                }
                MessageType::MsgAppend => share(&mut appends, message),
                MessageType::MsgAppendResponse if self.is_repeated(&message) => {}
                kind => {
                    let (term, index) = (message.term, message.index);
                    let holds = kind == MessageType::MsgAppendResponse && !message.reject;
                    let packet = Packet::pack(message).map(|(packet, _)| packet);
                    outgoing.extend(packet.map(|packet| Outgoing::Single(to, packet)));
                    outgoing.extend(holds.then_some(Outgoing::Holds(Position { term, index })));
                }
            }
        }
        outgoing.extend(appends.into_iter().filter_map(|(message, to)| {
            Packet::pack(message).map(|(packet, payloads)| Outgoing::Append(to, packet, payloads))
        }));
        outgoing
    }

    fn is_repeated(&mut self, response: &Message) -> bool {
        let position = Position {
            term: response.term,
            index: response.index,
        };
        !response.reject && self.last_response.replace(position) == Some(position)
    }

    fn step(&mut self, from: Incarnation, message: Message) {
        if let Err(error) = self.raft.step(Message {
            from: from.0,
            to: self.raft.id,
            ..message
        }) {
            tracing::debug!(%error, "Raft ignored a message");
        }
        self.stabilise();
    }

    fn stabilise(&mut self) {
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        let Some((index, term)) = entries.last().map(|last| (last.index, last.term)) else {
            return;
        };
        entries
            .into_iter()
            .for_each(|entry| self.raft.mut_store().put(entry));
        self.raft.raft_log.stable_entries(index, term);
        self.raft.on_persist_entries(index, term);
    }

    fn change(&mut self, transition: ConfChangeTransition, changes: Vec<ConfChangeSingle>) {
        let change = ConfChangeV2 {
            transition,
            changes: changes.into(),
            ..ConfChangeV2::default()
        };
        if let Err(error) = self.raft.apply_conf_change(&change) {
            tracing::error!(%error, "Raft refused a change of the roster");
        }
    }
}

fn bare(msg_type: MessageType) -> Message {
    Message {
        msg_type,
        ..Message::default()
    }
}

fn members(state: &State) -> ConfState {
    fn ids(incarnations: impl Iterator<Item = Incarnation>) -> Vec<u64> {
        let distinct: BTreeSet<u64> = incarnations.map(|incarnation| incarnation.0).collect();
        distinct.into_iter().collect()
    }
    ConfState {
        voters: ids(state.roster.voters.values().copied()),
        voters_outgoing: ids(state.roster.outgoing.values().copied()),
        learners: ids(state.learners()),
        ..ConfState::default()
    }
}

fn difference(present: &[u64], wanted: &[u64], add: ConfChangeType) -> Vec<ConfChangeSingle> {
    let change = |change_type, &node_id| ConfChangeSingle {
        change_type,
        node_id,
        ..ConfChangeSingle::default()
    };
    let added = wanted
        .iter()
        .filter(|id| !present.contains(id))
        .map(|id| change(add, id));
    let removed = present.iter().filter(|id| !wanted.contains(id));
    added
        .chain(removed.map(|id| change(ConfChangeType::RemoveNode, id)))
        .collect()
}

/// A commit notice is implied by any later append, and a response by any later success.
fn is_superseded(message: &Message, later: &[Message]) -> bool {
    let is_notice = message.msg_type == MessageType::MsgAppend && message.entries.is_empty();
    let is_success = message.msg_type == MessageType::MsgAppendResponse && !message.reject;
    let implies = |other: &Message| {
        (other.msg_type, other.to, other.term) == (message.msg_type, message.to, message.term)
            && !other.reject
            && (is_notice || other.index >= message.index)
    };
    (is_notice || is_success) && later.iter().any(implies)
}

/// Adds an append to those to be sent, joining an equal one if that keeps its recipient's order.
fn share(appends: &mut Vec<(Message, Vec<Incarnation>)>, message: Message) {
    let to = Incarnation(message.to);
    let key = |message: &Message| {
        (
            message.term,
            message.index,
            message.entries.len(),
            message.commit,
        )
    };
    let mut open = appends
        .iter_mut()
        .rev()
        .take_while(|(_, others)| !others.contains(&to));
    match open.find(|(other, _)| key(other) == key(&message)) {
        Some((_, others)) => others.push(to),
        None => appends.push((message, vec![to])),
    }
}
