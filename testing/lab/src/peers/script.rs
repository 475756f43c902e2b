//! Ready-made bytes with the times at which they are due, and a session's progress through them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// What one peer sends in one phase.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Script {
    pub(crate) id: u32,
    #[serde(with = "serde_bytes")]
    pub(crate) bytes: Vec<u8>,
    pub(crate) cues: Vec<Cue>,
    /// It comes before all cues, which are for the next session.
    pub(crate) departure: Option<Departure>,
}

/// A peer ends its session on purpose, and later opens another.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub(crate) due_us: u64,
    /// It sends no FIN and answers nothing, like a host that has lost power.
    pub(crate) is_silent: bool,
}

impl Departure {
    /// A silent one outlasts the shortest hold time.
    pub(crate) fn absence_us(self) -> u64 {
        if self.is_silent { 4_000_000 } else { 250_000 }
    }
}

/// The bytes before `end` are due `due_us` after the start.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cue {
    pub(crate) due_us: u64,
    pub(crate) end: usize,
    pub(crate) in_mid_message: bool,
}

impl Script {
    /// Makes all bytes written so far due at `due_us`.
    pub(crate) fn cue(&mut self, due_us: u64) {
        self.cues.pop_if(|last| last.due_us == due_us);
        self.cues.push(Cue {
            due_us,
            end: self.bytes.len(),
            in_mid_message: false,
        });
    }

    pub(crate) fn append(&mut self, next: &Self) {
        let offset = self.bytes.len();
        self.bytes.extend(&next.bytes);
        self.cues.extend(next.cues.iter().map(|cue| Cue {
            end: offset + cue.end,
            ..*cue
        }));
    }
}

/// A script being played.
pub(super) struct Playback {
    pub(super) script: Arc<Script>,
    pub(super) start_us: Option<u64>,
    departure: Option<Departure>,
    cues_passed: usize,
    pub(super) sent: usize,
    pub(super) acknowledged: usize,
}

impl Playback {
    pub(super) fn new(script: Arc<Script>) -> Self {
        Self {
            departure: script.departure,
            script,
            start_us: None,
            cues_passed: 0,
            sent: 0,
            acknowledged: 0,
        }
    }

    pub(super) fn next_due_us(&self) -> Option<u64> {
        Some(self.start_us? + self.script.cues.get(self.cues_passed)?.due_us)
    }

    pub(super) fn departs_at_us(&self) -> Option<u64> {
        Some(self.start_us? + self.departure?.due_us)
    }

    pub(super) fn take_departure(&mut self, now_us: u64) -> Option<Departure> {
        let is_due = self.departs_at_us()? <= now_us;
        self.departure.take_if(|_| is_due)
    }

    pub(super) fn advance(&mut self, now_us: u64) {
        while self.next_due_us().is_some_and(|due_us| due_us <= now_us) {
            self.cues_passed += 1;
        }
    }

    fn last_cue(&self) -> Option<&Cue> {
        self.script.cues[..self.cues_passed].last()
    }

    /// The bytes that are due and not yet sent.
    pub(super) fn pending(&self) -> &[u8] {
        &self.script.bytes[self.sent..self.last_cue().map_or(0, |cue| cue.end)]
    }

    /// Whether another message can be slipped in now.
    pub(super) fn is_between_messages(&self) -> bool {
        self.pending().is_empty() && !self.last_cue().is_some_and(|cue| cue.in_mid_message)
    }

    /// Whether the script stops in mid-message, and all up to there has been acknowledged.
    pub(super) fn is_held(&self) -> bool {
        self.last_cue()
            .is_some_and(|cue| cue.in_mid_message && cue.end == self.acknowledged)
    }

    pub(super) fn bytes_left(&self) -> usize {
        self.script.bytes.len() - self.acknowledged
    }
}
