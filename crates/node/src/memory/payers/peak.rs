//! What peers held before a dip, so that their return from it is not taken for growth.
//!
//! Routes that flap deeply can take a node below three quarters, and the count then begins in the dip.
//! The sizes kept here are of one moment below three quarters, with the work that has come since. So
//! peers that return to them take the node no further than they would have by withdrawing nothing.
//! The same goes for the fullest moment below seven eighths of the last count, which the dip has ended.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::Census;
use super::growth::{charged, part};

#[derive(Default)]
pub(super) struct Peak {
    below: BTreeMap<IpAddr, Held>,
    /// Of the present count, and of the one before.
    counted: [BTreeMap<IpAddr, Held>; 2],
}

#[derive(Clone, Copy)]
struct Held {
    received: usize,
    shards: usize,
    everywhere: usize,
}

impl Held {
    fn bytes(&self) -> usize {
        self.received + self.shards + self.everywhere
    }
}

impl Peak {
    pub(super) fn follow(&mut self, census: &Census, is_counting: bool) {
        if census.has_given_up_work || census.is_copying {
            return *self = Peak::default();
        }
        let bytes: usize = held(census).map(|(_, it)| it.bytes()).sum();
        let is_fuller = |it: &BTreeMap<_, Held>| bytes >= it.values().map(Held::bytes).sum();
        if !is_counting && is_fuller(&self.below) {
            self.below = held(census).collect();
        }
        let [present, last] = &mut self.counted;
        if !is_counting && !present.is_empty() {
            *last = std::mem::take(present);
        } else if is_counting
            && census.used_bytes <= census.room_bytes / 8 * 7
            && is_fuller(present)
        {
            *present = held(census).collect();
        }
        for (peer, now) in held(census).filter(|_| census.is_taking_on_work) {
            let Some(peak) = self.below.get_mut(&peer) else {
                continue;
            };
            if census.charges[&peer].is_being_copied {
                // A slot may be copied in a dip, whose depth the peer's paths in the shards tell.
                let whole = part(now.received, peak.shards.min(2 * now.shards), now.shards);
                peak.received = peak.received.max(now.received).max(whole);
            }
            peak.shards = peak.shards.max(now.shards);
        }
    }

    /// The part of these growths that has come since the present count's fullest moment below seven eighths.
    pub(super) fn recent_bytes(&self, census: &Census, growths: &[(usize, IpAddr)]) -> usize {
        let recent = |&(bytes, peer): &(usize, IpAddr)| {
            let then = self.counted[0].get(&peer).map_or(0, Held::bytes);
            bytes.min(census.charges[&peer].ordinary_bytes().saturating_sub(then))
        };
        growths.iter().map(recent).sum()
    }

    /// What peers hold beyond it.
    pub(super) fn excess_bytes(&self, census: &Census) -> usize {
        let beyond = |moment: &BTreeMap<IpAddr, Held>| -> usize {
            let peak = |peer| moment.get(&peer).map_or(0, Held::bytes);
            (held(census).map(|(peer, now)| now.bytes().saturating_sub(peak(peer)))).sum()
        };
        beyond(&self.below).min(beyond(&self.counted[1]))
    }
}

fn held(census: &Census) -> impl Iterator<Item = (IpAddr, Held)> {
    charged(census).map(|(peer, it)| {
        let held = Held {
            received: it.received,
            shards: it.placed.saturating_sub(it.received),
            everywhere: it.everywhere,
        };
        (peer, held)
    })
}
