//! Raft's messages in our own encoding.
//!
//! Protobuf never reads a byte from the network, only the kinds of message that we use can be
//! expressed, and a packet names no recipient, so one encoding of an append serves every follower.

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Append,
    Appended,
    AskVote,
    Vote,
    TakeOver,
}

const KINDS: [(Kind, MessageType); 5] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::AskVote, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

/// No real term or index comes near this, and Raft may add to anything below it.
pub(super) const ABSURD: u64 = 1 << 62;

#[derive(Debug, Serialize, Deserialize)]
struct EntryHeader {
    term: u64,
    changes_roster: bool,
    command_bytes: usize,
    batch_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Packet {
    kind: Kind,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    /// With a hint of where the logs may match.
    rejected: Option<u64>,
    entries: Vec<EntryHeader>,
}

impl Packet {
    pub(crate) fn is_vote(&self) -> bool {
        matches!(self.kind, Kind::AskVote | Kind::Vote)
    }

    /// The packet and its payloads, unless the message is of a kind that is never sent.
    pub(super) fn pack(mut message: Message) -> Option<(Packet, Vec<Bytes>)> {
        let &(kind, _) = KINDS
            .iter()
            .find(|(_, theirs)| *theirs == message.msg_type)?;
        let entries = message.take_entries().into_vec();
        let header = |entry: &Entry| EntryHeader {
            term: entry.term,
            changes_roster: entry.entry_type != EntryType::EntryNormal,
            command_bytes: entry.context.len(),
            batch_bytes: entry.data.len(),
        };
        let packet = Packet {
            kind,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            rejected: message.reject.then_some(message.reject_hint),
            entries: entries.iter().map(header).collect(),
        };
        let payloads = entries
            .into_iter()
            .flat_map(|entry| [entry.context, entry.data]);
        Some((packet, payloads.collect()))
    }

    /// Raft takes term 0 to mean a message from itself, or an entry that does not exist, and panics
    /// on what follows from that.
    fn is_sane(&self) -> bool {
        let is_term = |term: u64| (1..ABSURD).contains(&term);
        is_term(self.term)
            && self.index.max(self.rejected.unwrap_or(0)) < ABSURD
            && (self.kind != Kind::Append || is_term(self.log_term))
            && self.entries.iter().all(|entry| is_term(entry.term))
    }

    pub(super) fn unpack(self, mut payloads: Bytes) -> Option<Message> {
        if !self.is_sane() {
            return None;
        }
        let &(_, msg_type) = KINDS.iter().find(|(ours, _)| *ours == self.kind)?;
        let mut take = |len: usize| (len <= payloads.len()).then(|| payloads.split_to(len));
        let mut entries = Vec::with_capacity(self.entries.len());
        for (header, index) in self.entries.iter().zip(self.index + 1..) {
            let (command, batch) = (take(header.command_bytes)?, take(header.batch_bytes)?);
            let entry = new_entry(command, batch, header.changes_roster);
            entries.push(Entry {
                term: header.term,
                index,
                ..entry
            });
        }
        Some(Message {
            msg_type,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.rejected.is_some(),
            reject_hint: self.rejected.unwrap_or(0),
            entries: entries.into(),
            ..Message::default()
        })
    }
}

/// Raft does not read an entry, but must know which ones change the voters: it does not campaign
/// while one of those is committed and not yet applied.
pub(super) fn new_entry(command: Bytes, batch: Bytes, changes_roster: bool) -> Entry {
    let entry_type = if changes_roster {
        EntryType::EntryConfChangeV2
    } else {
        EntryType::EntryNormal
    };
    Entry {
        entry_type,
        context: command,
        data: batch,
        ..Entry::default()
    }
}
