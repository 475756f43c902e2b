//! Receipts: whether every client has acknowledged what follows from a change of the configuration.
//!
//! A change begins a policy version. A Loc-RIB has that in force only once every shard has decided by it, and
//! no older fallback is left. A peer has been *sent* the change when all its views are as new as such a table, and
//! has it once TCP has had all the output up to then acknowledged.
//!
//! Routing keeps nothing for this. Whoever waits has the [`Receipt`], and asks the sessions' owners again and again.
//! The index, the offsets and the set of peers are each fixed when they are first seen, so churn cannot prolong the wait.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use cluster::{Epoch, LogIndex, Map, SlotId};
use rib::SessionId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What the sessions' owners are asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub(crate) generation: u64,
    /// The index that is waited for, and its policy version.
    pub(crate) change: LogIndex,
    pub(crate) version: u32,
    /// Some Loc-RIB had all that follows from it at this index.
    pub(crate) index: Option<LogIndex>,
    /// Each with the epoch whose owner is to answer.
    pub(crate) slots: BTreeMap<SlotId, Epoch>,
    /// A thread begins here, as it may lack the time for all its slots.
    pub(crate) first: SlotId,
}

/// What one thread says to an [`Inquiry`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// The index by which it has judged. None while its Loc-RIB lacks the version.
    pub(crate) index: Option<LogIndex>,
    /// The slots that it owns in those epochs, each with all its peers.
    pub(crate) slots: BTreeMap<SlotId, BTreeMap<IpAddr, Progress>>,
}

/// How far one peer has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Progress {
    Restarting,
    /// It has not returned within its Restart Time, so it may be away for hours.
    Away,
    Unsent,
    /// The change ends within the first `written` bytes of its session's output.
    Sent {
        session: SessionId,
        written: u64,
        acked: u64,
    },
}

/// Why a peer is still waited for.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Delay {
    /// It may keep routes of an earlier session: it has lost its connection, or awaits our End-of-RIB.
    Restarting,
    /// Some of the change has yet to be written for it.
    Unsent,
    /// All is written, and its TCP has yet to acknowledge that.
    Unacknowledged,
}

struct Awaited {
    delay: Delay,
    /// The offset that it must acknowledge. Output that has not committed dies with its epoch.
    end: Option<((Epoch, SessionId), u64)>,
}

/// One wait for the clients.
pub struct Receipt {
    generation: u64,
    change: LogIndex,
    version: u32,
    index: Option<LogIndex>,
    /// The slots that are not done. None until the owner has named its peers.
    slots: BTreeMap<SlotId, Option<BTreeMap<IpAddr, Awaited>>>,
    inquiries: u16,
    acknowledged: usize,
    ended: BTreeSet<IpAddr>,
}

impl Receipt {
    /// Begins to wait for the changes up to `index`. `map` must have all of those.
    pub fn new(map: &Map, index: LogIndex) -> Receipt {
        Receipt {
            generation: map.generation,
            change: index,
            version: map.policy_version_at(index),
            index: None,
            slots: crate::view::all_slots().map(|slot| (slot, None)).collect(),
            inquiries: 0,
            acknowledged: 0,
            ended: BTreeSet::new(),
        }
    }

    /// Whether the sessions that it waits for are still this cluster's. Answers count only if a map
    /// from after them says so, as a hand-over makes every session look ended.
    pub fn applies_to(&self, map: &Map) -> bool {
        map.generation == self.generation && map.cluster_mode.speaks()
    }

    /// What to ask all nodes next. `map` must be from after the change.
    pub fn inquiry(&mut self, map: &Map) -> Inquiry {
        self.inquiries = self.inquiries.wrapping_add(1);
        let first = (self.slots.keys()).nth(usize::from(self.inquiries) % self.slots.len().max(1));
        let with_epoch = |&slot: &SlotId| Some((slot, map.slot(slot)?.epoch));
        Inquiry {
            generation: self.generation,
            change: self.change,
            version: self.version,
            index: self.index,
            first: first.copied().unwrap_or(SlotId(0)),
            slots: self.slots.keys().filter_map(with_epoch).collect(),
        }
    }

    /// Takes in one answer to `inquiry`.
    pub fn note(&mut self, inquiry: &Inquiry, answer: Answer) {
        self.index = self.index.into_iter().chain(answer.index).min();
        for (slot, peers) in answer.slots {
            let (Some(awaited), Some(&epoch)) =
                (self.slots.get_mut(&slot), inquiry.slots.get(&slot))
            else {
                continue;
            };
            let unsent = |&peer| {
                let (delay, end) = (Delay::Unsent, None);
                (peer, Awaited { delay, end })
            };
            let awaited = awaited.get_or_insert_with(|| peers.keys().map(unsent).collect());
            awaited.retain(|peer, awaited| {
                let Some(&progress) = peers.get(peer).filter(|it| !matches!(it, Progress::Away))
                else {
                    self.ended.insert(*peer);
                    return false;
                };
                let has_it = awaited.note(epoch, progress);
                self.acknowledged += usize::from(has_it);
                !has_it
            });
            if awaited.is_empty() {
                self.slots.remove(&slot);
            }
        }
    }

    /// Whether every prefix follows the change.
    pub fn is_decided(&self) -> bool {
        self.index.is_some()
    }

    /// Whether the wait is over.
    pub fn is_complete(&self) -> bool {
        self.is_decided() && self.slots.is_empty()
    }

    /// How many peers have acknowledged the change.
    pub fn acknowledged(&self) -> usize {
        self.acknowledged
    }

    /// The peers that are still waited for.
    pub fn awaited(&self) -> BTreeMap<IpAddr, Delay> {
        let all = self.slots.values().flatten().flatten();
        all.map(|(&peer, awaited)| (peer, awaited.delay)).collect()
    }

    /// The peers whose sessions ended before they had acknowledged it, and those that are away past their Restart Time.
    pub fn ended(&self) -> &BTreeSet<IpAddr> {
        &self.ended
    }

    /// The slots whose peers are not known yet.
    pub fn unknown_slots(&self) -> impl Iterator<Item = SlotId> {
        (self.slots.iter()).filter_map(|(&slot, peers)| peers.is_none().then_some(slot))
    }
}

impl Awaited {
    /// Returns whether the peer has the change.
    fn note(&mut self, epoch: Epoch, progress: Progress) -> bool {
        let Progress::Sent {
            session,
            written,
            acked,
        } = progress
        else {
            self.delay = match progress {
                Progress::Restarting => Delay::Restarting,
                _ => Delay::Unsent,
            };
            return false;
        };
        self.delay = Delay::Unacknowledged;
        self.end.take_if(|(of, _)| *of != (epoch, session));
        acked >= self.end.get_or_insert(((epoch, session), written)).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_is_fixed_under_churn_and_found_again_after_a_takeover() {
        let sent = |written, acked| Progress::Sent {
            session: SessionId(1),
            written,
            acked,
        };
        let mut awaited = Awaited {
            delay: Delay::Unsent,
            end: None,
        };
        assert!(!awaited.note(Epoch(1), sent(100, 50)));
        // Those hundred bytes never committed, and the next owner has put others in their place.
        assert!(!awaited.note(Epoch(2), sent(300, 120)));
        assert!(awaited.note(Epoch(2), sent(900, 300)));
    }
}
