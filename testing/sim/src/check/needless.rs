//! P1: a peer is sent no route that it holds, and no withdrawal of one that it lacks.
//!
//! Only a peer whose old values have been shed may be, which takes a stall under a small memory budget.

use std::collections::{BTreeMap, BTreeSet};

use bgp::{Family, Nlri};

use super::{Verdict, require};
use crate::vpn::family_of;

#[derive(Default)]
pub(crate) struct Needless {
    /// The peers that are stalled while memory is short.
    pub(crate) stalled: BTreeSet<usize>,
    /// How often each peer has asked for a family again, in its present session.
    refreshes: BTreeMap<(usize, Family), usize>,
    /// How often it has read each route as it held it.
    repeats: BTreeMap<(usize, Nlri), usize>,
}

impl Needless {
    pub(crate) fn refresh_asked(&mut self, peer: usize, family: Family) {
        *self.refreshes.entry((peer, family)).or_default() += 1;
    }

    /// Each refresh may repeat each route once.
    pub(crate) fn repeat_read(&mut self, peer: usize, nlri: Nlri) -> Verdict {
        let asked = self.refreshes.get(&(peer, family_of(nlri.prefix)));
        let repeats = self.repeats.entry((peer, nlri)).or_default();
        *repeats += 1;
        require!(
            Some(&*repeats) <= asked || self.stalled.contains(&peer),
            "P1",
            "a repeat: p{peer} read {nlri:?} as it held it"
        );
        Ok(())
    }

    pub(crate) fn withdrawal_read(&self, peer: usize, nlri: Nlri, is_held: bool) -> Verdict {
        require!(
            is_held || self.stalled.contains(&peer),
            "P1",
            "a needless withdrawal: p{peer} did not hold {nlri:?}"
        );
        Ok(())
    }

    pub(super) fn forget(&mut self, peer: usize) {
        self.refreshes.retain(|key, _| key.0 != peer);
        self.repeats.retain(|key, _| key.0 != peer);
    }
}
