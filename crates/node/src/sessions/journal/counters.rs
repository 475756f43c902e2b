//! What a connection has carried. Every copy counts the committed bytes for itself, so the counts need no
//! records, and all copies agree. Only a joiner and another cluster are told them.

use bgp::{Counts, Dialect, Families};
use rib::Slice;
use serde::{Deserialize, Serialize};

use crate::observe::{MessageCounts, SessionCounters};
use crate::upgrade::terms;

const MINUTE_S: u32 = 60;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    received: Direction,
    sent: Direction,
    churn: Churn,
    /// The session came from a release without counters.
    begins_at_hand_over: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Direction {
    counts: Counts,
    /// The stream has been counted up to this offset.
    end: u64,
}

/// The peer's announcements and withdrawals in the last minute of the clock that had any, and in the one before.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Churn {
    minute: u32,
    changes: u64,
    earlier_changes: u64,
}

impl Churn {
    /// A new owner's clock may be behind the last one's, and then the minute lasts longer.
    fn at(self, time_s: u32) -> Churn {
        let minute = time_s / MINUTE_S;
        let earlier_changes = match minute.saturating_sub(self.minute) {
            0 => return self,
            1 => self.changes,
            _ => 0,
        };
        Churn {
            minute,
            changes: 0,
            earlier_changes,
        }
    }

    /// Those of the earlier minute are taken to have come evenly.
    fn of_last_minute(self, now_s: u32) -> u64 {
        let (churn, left_s) = (self.at(now_s), MINUTE_S - now_s % MINUTE_S);
        churn.changes + churn.earlier_changes * u64::from(left_s) / u64::from(MINUTE_S)
    }
}

impl Counters {
    /// Counters that begin at these offsets of the peer's stream and of ours.
    pub(crate) fn after(received: u64, sent: u64) -> Counters {
        let mut counters = Counters::default();
        (counters.received.end, counters.sent.end) = (received, sent);
        counters
    }

    /// Where the first of the peer's messages begins that has not been counted.
    pub(crate) fn input_end(&self) -> u64 {
        self.received.end
    }

    /// Counts the whole messages in `input`, which follows [`Self::input_end`].
    pub(crate) fn count_input(&mut self, input: &[u8], dialect: Option<&Dialect>, time_s: u32) {
        let Direction { counts, end } = &mut self.received;
        let before = counts.changes();
        *end += counts.add_messages(input, dialect.map(|it| it.add_path_in)) as u64;
        self.churn = self.churn.at(time_s);
        self.churn.changes += counts.changes() - before;
    }

    /// Counts a piece of our stream that ends at `end`, unless it was counted before this copy began.
    #[inline]
    pub(crate) fn count_output(&mut self, piece: &Slice, end: u64, path_ids: Option<Families>) {
        if end > self.sent.end {
            piece.count(path_ids, &mut self.sent.counts);
            self.sent.end = end;
        }
    }

    /// Counts what a hand-over has added to our stream. `output` begins at the offset `start`.
    pub(crate) fn count_handed_over(
        &mut self,
        output: &[u8],
        start: u64,
        dialect: Option<&Dialect>,
    ) {
        let counted = self.sent.end.saturating_sub(start) as usize;
        let added = output.get(counted..).unwrap_or_default();
        (self.sent.counts).add_messages(added, dialect.map(|it| it.add_path_out));
        self.sent.end += added.len() as u64;
    }

    pub(crate) fn report(&self, now_s: u32) -> SessionCounters {
        let report = |it: &Direction| MessageCounts::new(&it.counts, it.end);
        SessionCounters {
            received: report(&self.received),
            sent: report(&self.sent),
            churn_per_minute: self.churn.of_last_minute(now_s),
            begin_at_hand_over: self.begins_at_hand_over,
        }
    }

    pub(crate) fn to_portable(&self) -> handover::Counters {
        handover::Counters {
            received: Some(self.received.to_portable()),
            sent: Some(self.sent.to_portable()),
            begin_at_hand_over: self.begins_at_hand_over,
            unix_minute: self.churn.minute,
            changes: self.churn.changes,
            earlier_changes: self.churn.earlier_changes,
        }
    }

    /// If the other release has none, they begin at these offsets.
    pub(crate) fn from_portable(it: Option<&handover::Counters>, offsets: (u64, u64)) -> Counters {
        let Some(it) = it else {
            return Counters {
                begins_at_hand_over: true,
                ..Counters::after(offsets.0, offsets.1)
            };
        };
        let read = |it: &Option<_>| it.as_ref().map(Direction::from_portable);
        Counters {
            received: read(&it.received).unwrap_or_default(),
            sent: read(&it.sent).unwrap_or_default(),
            churn: Churn {
                minute: it.unix_minute,
                changes: it.changes,
                earlier_changes: it.earlier_changes,
            },
            begins_at_hand_over: it.begin_at_hand_over,
        }
    }
}

impl Direction {
    fn to_portable(&self) -> handover::MessageCounts {
        let family = |&(family, counts): &(_, bgp::FamilyCounts)| handover::FamilyCounts {
            family: terms::number(family),
            updates: counts.updates,
            announcements: counts.announcements,
            withdrawals: counts.withdrawals,
        };
        handover::MessageCounts {
            end: self.end,
            messages: self.counts.messages.into(),
            families: self.counts.families.iter().map(family).collect(),
        }
    }

    fn from_portable(it: &handover::MessageCounts) -> Direction {
        let mut counts = Counts::default();
        (counts.messages.iter_mut().zip(&it.messages)).for_each(|(own, theirs)| *own = *theirs);
        for theirs in &it.families {
            if let Ok(family) = terms::family(theirs.family) {
                *counts.family_mut(family) = bgp::FamilyCounts {
                    updates: theirs.updates,
                    announcements: theirs.announcements,
                    withdrawals: theirs.withdrawals,
                };
            }
        }
        Direction {
            counts,
            end: it.end,
        }
    }
}

#[test]
fn churn_fades_within_two_minutes_and_outlives_a_clock_that_goes_back() {
    let mut churn = Churn::default().at(6030);
    churn.changes += 600;
    let seen = [5000, 6059, 6060, 6090, 6119, 6120].map(|now_s| churn.of_last_minute(now_s));
    assert_eq!(seen, [600, 600, 600, 300, 10, 0]);
}
