//! What peers held before a dip, so that their return from it is not taken for growth.
//!
//! Routes that flap deeply can take a node below three quarters, and the count then begins in the dip.
//! The sizes kept here are of one moment below three quarters, with the work that has come since. So
//! peers that return to them take the node no further than they would have by withdrawing nothing.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::Census;
use super::growth::{charged, part};

#[derive(Default)]
pub(super) struct Peak(BTreeMap<IpAddr, Held>);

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
            return self.0.clear();
        }
        let bytes: usize = held(census).map(|(_, it)| it.bytes()).sum();
        if !is_counting && bytes >= self.0.values().map(Held::bytes).sum() {
            self.0 = held(census).collect();
        }
        for (peer, now) in held(census).filter(|_| census.is_taking_on_work) {
            let Some(peak) = self.0.get_mut(&peer) else {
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

    /// What peers hold beyond it.
    pub(super) fn excess_bytes(&self, census: &Census) -> usize {
        let peak = |peer| self.0.get(&peer).map_or(0, Held::bytes);
        (held(census).map(|(peer, now)| now.bytes().saturating_sub(peak(peer)))).sum()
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
