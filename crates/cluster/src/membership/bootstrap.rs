//! Which nodes are enough to begin a generation from a record.
//!
//! They must find every confirmed change although one disk is old, or any number are empty, corrupt
//! or another cluster's. A configuration file's list of nodes plays no part: it only says whom to call.

use ids::NodeId;

use crate::bootstrapping::{Answer, OnDisk};
use crate::settings::Stamp;
use crate::storage::voters::{Voters, count};

/// Why the nodes that answer are not enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    Answers {
        needed: usize,
        of: usize,
    },
    Records {
        needed: usize,
        of: usize,
    },
    /// Only its file can show that a cluster of one has not grown since its disk was written.
    Standalone,
    /// Only a file can show that no restore has replaced the cluster.
    Id,
}

/// Whether the nodes that answer may begin a generation from the newest record that they have heard of.
pub(crate) fn check(
    stamp: Stamp,
    voters: &Voters,
    answer: impl Fn(NodeId) -> Option<Answer>,
) -> Result<(), Lack> {
    let on_disk = |node| answer(node).map_or(OnDisk::Nothing, |it| it.on_disk);
    let is_new = stamp.is_first() && voters.all().any(|it| on_disk(it.0) == OnDisk::Created);
    for list in voters.lists() {
        let (of, half) = (list.len(), list.len().div_ceil(2));
        // These include two of any majority that has saved a change, as one of them may be old.
        let needed = if stamp.is_first() {
            of
        } else {
            of.min(half + 1)
        };
        if count(list, |node| answer(node).is_some()) < needed {
            return Err(Lack::Answers { needed, of });
        }
        // And these include one of it, however many disks are empty.
        if !is_new && count(list, |node| on_disk(node) != OnDisk::Nothing) < half {
            return Err(Lack::Records { needed: half, of });
        }
    }
    let is_standalone = |(node, _)| answer(node).is_some_and(|it| it.is_standalone);
    match voters.is_lone() && !voters.all().all(is_standalone) {
        true => Err(Lack::Standalone),
        false
            if voters
                .all()
                .filter_map(|it| answer(it.0))
                .all(|it| it.doubts_id) =>
        {
            Err(Lack::Id)
        }
        false => Ok(()),
    }
}
