//! Secrets that tell this cluster's records from those which a removed node could forge.
//!
//! A removed node keeps a valid certificate, and knows the cluster's id. So once it has left, the leader draws a
//! secret, which every later record contains. A node whose record has it takes no record or state without it,
//! and heeds a caller that it does not list only once that has shown it. An old disk asks for an old secret.
//! A cluster is created with one, so that images from before its first removal can be [challenged](crate::membership::challenge).

use std::collections::VecDeque;
use std::net::IpAddr;

use ids::LogIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::releases::Releases;
use crate::settings::Stamp;

/// A disk that has missed more removals than this must be emptied.
const KEPT: usize = 1024;
/// No log has these entries, so they tell a secret from a release.
const SAVED_MARK: LogIndex = LogIndex(u64::MAX);
const PENDING_MARK: LogIndex = LogIndex(u64::MAX - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Secret {
    /// By which anybody may ask for it.
    pub(crate) label: u64,
    pub(crate) value: [u8; 16],
}

impl Secret {
    /// The one that a process with this `entropy` adds to the record with this stamp.
    pub(crate) fn draw(entropy: [u8; 16], stamp: Stamp) -> Secret {
        let seed = [
            &entropy[..],
            &stamp.bootstrapped.to_le_bytes(),
            &stamp.edits.to_le_bytes(),
        ]
        .concat();
        let mut rng = StdRng::from_seed(seed.try_into().expect("those are 32 bytes"));
        Secret {
            label: rng.random(),
            value: rng.random(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Secrets {
    /// Those that a majority has saved, the newest last.
    saved: VecDeque<Secret>,
    /// A loss of power may yet undo this one, so nobody is asked for it.
    pub(crate) pending: Option<Secret>,
    /// A node has been removed that knows them all.
    pub(crate) is_due: bool,
}

impl Secrets {
    /// Puts copies among the releases from the quarantine, as 4833e38c does on its disks.
    #[cfg(test)]
    pub(crate) fn copy_into(&self, releases: &mut Releases) {
        let saved = self.saved.iter().map(|it| (it, SAVED_MARK));
        let all = saved.chain(self.pending.iter().map(|it| (it, PENDING_MARK)));
        (releases.0).extend(all.map(|(it, mark)| (it.value.into(), it.label, mark)));
    }

    /// Takes out the copies that 4833e38c saves among the releases, each as an address that no peer has. They are
    /// all that is left if 0.2.0 has saved the record since. That may have removed nodes if the voters have changed.
    pub(crate) fn take_from(releases: &mut Releases, stamp: Stamp) -> Secrets {
        let mut secrets = Secrets {
            is_due: stamp.lists > Stamp::CREATED.lists,
            ..Secrets::default()
        };
        releases.0.retain(|&(address, label, mark)| {
            let IpAddr::V6(address) = address else {
                return true;
            };
            let value = address.octets();
            match mark {
                SAVED_MARK => secrets.saved.push_back(Secret { label, value }),
                PENDING_MARK => secrets.pending = Some(Secret { label, value }),
                _ => return true,
            }
            false
        });
        secrets
    }

    /// The one that others must know.
    pub(crate) fn required(&self) -> Option<Secret> {
        self.saved.back().copied()
    }

    /// That one, unless a node that is being removed knows it too.
    pub(crate) fn exclusive(&self) -> Option<Secret> {
        self.required()
            .filter(|_| !self.is_due && self.pending.is_none())
    }

    /// The one with this label, if a later one has been saved.
    pub(crate) fn superseded(&self, label: u64) -> Option<Secret> {
        let mut earlier = self.saved.iter().rev().skip(1);
        earlier.find(|it| it.label == label).copied()
    }

    pub(crate) fn find(&self, label: u64) -> Option<Secret> {
        let mut all = self.saved.iter().chain(&self.pending);
        all.rfind(|it| it.label == label).copied()
    }

    /// Whether a record with these can be a successor of one with the `earlier` ones.
    pub(crate) fn descend_from(&self, earlier: &Secrets) -> bool {
        (earlier.required()).is_none_or(|it| self.find(it.label) == Some(it))
    }

    pub(crate) fn note_saved(&mut self) {
        self.saved.extend(self.pending.take());
        self.saved.drain(..self.saved.len().saturating_sub(KEPT));
    }
}
