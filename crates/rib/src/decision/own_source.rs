//! A shard has just the [own routes](crate::originated) of its policy version.
//!
//! They come in as input whenever it takes a version, be that with a read or without. So they follow
//! that version's cut, and a withdrawal waits for its barrier like any other.

use std::sync::Arc;

use config::Config;

use super::Shards;
use crate::{ShardId, originated};

impl Shards {
    /// Gives these shards, which have the newest version now, its routes in place of those of `old`.
    pub(super) fn originate(&mut self, old: Option<&Config>, shards: &[ShardId]) {
        let new = Arc::clone(&self.rules.newest.config);
        let changes = originated::changes(old, &new, |shard| shards.contains(&shard));
        if !changes.is_empty() {
            self.add_source(originated::source(&new));
            (self.apply(originated::SESSION, &changes, |_| true)).expect("we have written them");
        }
    }
}
