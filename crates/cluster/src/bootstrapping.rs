//! What a node in no generation tells the others, so that they can tell who may begin one.

use serde::{Deserialize, Serialize};

use crate::settings::Stamp;

/// What a disk holds of this cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OnDisk {
    Nothing,
    /// The record that `stratus cluster create` wrote, on which no generation has built.
    Created,
    Record,
}

impl OnDisk {
    pub(crate) fn of(stamp: Option<Stamp>) -> OnDisk {
        match stamp {
            None => OnDisk::Nothing,
            Some(stamp) if stamp.bootstrapped == 0 => OnDisk::Created,
            Some(_) => OnDisk::Record,
        }
    }
}

/// What a node that is in no generation says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) on_disk: OnDisk,
    /// Its file says `standalone = true`.
    pub(crate) is_standalone: bool,
    /// Its file could not be read, so it has only its disk's word for which cluster it belongs to.
    pub(crate) doubts_id: bool,
}

/// Why a fresh node must be no bootstrap node just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hold {
    /// It has yet to hear what the others know.
    Listening,
    /// It has had a [`Notice`] of a newer record.
    Superseded,
    /// The cluster is new, and lacks changes that this node's disk has.
    HasNewer,
    /// The same for the disk of a node that the cluster does not list.
    Outdated,
}
