//! What peers received, kept as cheaply as possible for the checker.
//!
//! A reflector sends nearly the same bytes to every client. So each distinct UPDATE is stored once
//! and numbered in order of first sight, and a session's stream becomes a few runs of consecutive
//! numbers. A session that follows in another's tracks costs one comparison for each message:
//! nothing is hashed or decoded while the clock runs.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Drain, PeerId};

/// Everything that the sessions of one process saw since it was last asked.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recording {
    pub(crate) messages: Messages,
    pub(crate) traces: Vec<Trace>,
}

impl Recording {
    /// Moves its times to another machine's clock.
    pub(crate) fn shift(&mut self, by_us: i64) {
        for trace in &mut self.traces {
            let times = (trace.ended.iter_mut().map(|(at_us, _)| at_us))
                .chain(trace.runs.iter_mut().map(|run| &mut run.at_us))
                .chain(trace.acks.iter_mut().map(|ack| &mut ack.at_us))
                .chain(
                    (trace.drains.iter_mut())
                        .flat_map(|drain| [&mut drain.held_us, &mut drain.read_us]),
                )
                .chain(trace.stalls.iter_mut().flat_map(|(from, to)| [from, to]));
            times.for_each(|at_us| *at_us = at_us.saturating_add_signed(by_us));
        }
    }
}

/// Distinct UPDATEs, end to end.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Messages {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    ends: Vec<usize>,
    #[serde(skip)]
    numbers: HashTable<(u32, u64)>,
}

impl Messages {
    pub(crate) fn len(&self) -> usize {
        self.ends.len()
    }

    pub(crate) fn get(&self, number: u32) -> Option<&[u8]> {
        let end = *self.ends.get(number as usize)?;
        let start = number
            .checked_sub(1)
            .map_or(0, |before| self.ends[before as usize]);
        Some(&self.bytes[start..end])
    }

    fn number(&mut self, message: &[u8]) -> u32 {
        let hash = xxh3_64(message);
        let same =
            |&(number, known): &(u32, u64)| known == hash && self.get(number) == Some(message);
        if let Some(&(number, _)) = self.numbers.find(hash, same) {
            return number;
        }
        let number = self.ends.len() as u32;
        self.bytes.extend(message);
        self.ends.push(self.bytes.len());
        self.numbers
            .insert_unique(hash, (number, hash), |&(_, hash)| hash);
        number
    }
}

/// A stretch of one established session.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub(crate) peer: PeerId,
    /// Whether the session was established in this stretch, and so starts with an empty table.
    pub(crate) began: bool,
    /// When and why the session ended, if it did.
    pub(crate) ended: Option<(u64, String)>,
    pub(crate) runs: Vec<Run>,
    pub(crate) update_bytes: u64,
    pub(crate) longest_silence_us: u64,
    pub(crate) acks: Vec<Ack>,
    /// Spans of time in which the peer had bytes outstanding and none was acknowledged.
    pub(crate) stalls: Vec<(u64, u64)>,
    /// Empty unless the peer is timed while it reads slowly.
    pub(crate) drains: Vec<Drain>,
}

/// Consecutively numbered messages that arrived together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) first: u32,
    pub(crate) end: u32,
    pub(crate) at_us: u64,
}

/// By `at_us`, TCP had acknowledged a script up to `offset`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub(crate) script: u32,
    pub(crate) offset: usize,
    pub(crate) at_us: u64,
}

impl Trace {
    pub(crate) fn record(&mut self, messages: &mut Messages, message: &[u8], at_us: u64) {
        self.update_bytes += message.len() as u64;
        let last = self.runs.last_mut();
        let number = match &last {
            Some(run) if messages.get(run.end) == Some(message) => run.end,
            _ => messages.number(message),
        };
        match last {
            Some(run) if run.end == number && run.at_us == at_us => run.end += 1,
            _ => self.runs.push(Run {
                first: number,
                end: number + 1,
                at_us,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_share_messages_and_read_back_exactly() {
        let mut messages = Messages::default();
        let streams = [
            ["a", "b", "c", "d"],
            ["a", "b", "x", "d"],
            ["d", "a", "a", "b"],
        ];
        for stream in streams {
            let mut trace = Trace::default();
            stream
                .iter()
                .for_each(|text| trace.record(&mut messages, text.as_bytes(), 1));
            let numbers = trace.runs.iter().flat_map(|run| run.first..run.end);
            let read: Vec<_> = numbers
                .map(|number| messages.get(number).unwrap())
                .collect();
            assert_eq!(read, stream.map(str::as_bytes));
        }
        assert_eq!(messages.len(), 5);
    }
}
