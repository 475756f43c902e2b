//! The decisions that a joiner has been sent with old values, so that later pieces need only name them.
//!
//! The routes of one origin AS lie in the order of their keys, so those that share a decision are spread over all pieces.

use bgp::Family;
use hashbrown::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Decision, secret::SecretHash};

/// They take 1.1 MB. Further ones are sent whole each time.
const MOST_NAMES: usize = 7 << 13;

/// A decision's own hash, which no peer can make collide, and one that covers its version too.
pub(super) type Name = [u64; 2];

pub(super) fn name_of(decision: Decision<'_>) -> Name {
    [decision.hash(), xxh3_64(decision.bytes())]
}

/// What a donor has sent one joiner. That may have freed some of it since, and then finds a piece [late](super::Merged::Late).
#[derive(Default)]
pub struct ToldDecisions {
    /// Each family's table stores decisions of its own.
    family: Option<Family>,
    merged: HashSet<Name, SecretHash>,
    /// What the last piece has added.
    sent: Vec<Name>,
}

impl ToldDecisions {
    /// The joiner has merged the last piece.
    pub fn confirm(&mut self) {
        let room = MOST_NAMES - self.merged.len();
        self.merged.extend(self.sent.drain(..).take(room));
    }

    pub(super) fn begin_piece(&mut self, family: Family) {
        if self.family.replace(family) != Some(family) {
            self.merged.clear();
        }
        self.sent.clear();
    }

    /// The name of a decision that the joiner has. Any other is about to be sent.
    pub(super) fn name(&mut self, decision: Decision<'_>) -> Option<Name> {
        let name = name_of(decision);
        let is_merged = self.merged.contains(&name);
        self.sent.extend((!is_merged).then_some(name));
        is_merged.then_some(name)
    }
}
