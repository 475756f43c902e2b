//! What reports need to know of all the sessions of a slot, kept until one of them changes.
//!
//! Each part is worked out by its reader when it is first asked for. It may depend only on the view, and
//! on what a session's [`Digest`] and its holds show. A sleeping session cannot change, so only those
//! that have been awake are compared with their last digest.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use rib::{AdjRibOut, PolicyVersion};

use super::contact::Contact;
use crate::messages::NamedPins;
use crate::messages::stream::Place;
use crate::sessions::session::Digest;
use crate::sessions::usage::SlotUsage;

#[derive(Default)]
pub(super) struct Summary {
    pub(super) usage: OnceCell<SlotUsage>,
    /// The views that they name.
    pub(super) named: OnceCell<(NamedPins, BTreeSet<PolicyVersion>)>,
    pub(super) places: OnceCell<Vec<Place>>,
    pub(super) patience: OnceCell<Option<Duration>>,
    pub(super) contact: OnceCell<Contact>,
    /// The peers that we are to dial, and that have no connection.
    pub(super) unconnected: OnceCell<Vec<IpAddr>>,
    pub(super) are_senders_told: bool,
    pub(super) is_content_declared: bool,
}

/// Each session as it was when the summary was last known to hold, by position.
#[derive(Default)]
pub(super) struct Digests(Vec<Option<(Digest, AdjRibOut)>>);

impl Digests {
    /// Takes those of `len` sessions that may have changed. Returns whether any has.
    pub(super) fn update<'a>(
        &mut self,
        len: usize,
        changed: impl Iterator<Item = (usize, (Digest, &'a AdjRibOut))>,
    ) -> bool {
        let mut has_changed = self.0.len() != len;
        self.0.resize_with(len, || None);
        for (at, (digest, adj_rib_out)) in changed {
            match &mut self.0[at] {
                Some((old, old_adj_rib_out)) if old_adj_rib_out == adj_rib_out => {
                    has_changed |= *old != digest;
                    *old = digest;
                }
                old => (*old, has_changed) = (Some((digest, adj_rib_out.clone())), true),
            }
        }
        has_changed
    }
}
