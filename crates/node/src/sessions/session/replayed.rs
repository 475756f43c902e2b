//! The routes that a replay has touched, which the shards must be told again.
//!
//! The shards may be anywhere in the input that was replayed. A prefix that got the present state of
//! only some of its paths would be in a state that never was (I5). So all go in one step, with those
//! that a marker has ended: the marker itself must wait until every prefix has its live paths.

use std::collections::{BTreeMap, BTreeSet};

use bgp::{Families, Key, Update, WireRoute, with_format};
use rib::{AdjIn, RouteList, RunLabel, StaleBelow};

use crate::messages::changes::Changes;

#[derive(Default)]
pub(super) struct Replayed {
    /// In the peer's order, which keeps those together that share their attributes.
    names: RouteList,
    /// For the families with ADD-PATH, the ids among them for each prefix that is still to be fed.
    path_ids: BTreeMap<Key, BTreeSet<u32>>,
}

fn key_of(name: WireRoute<'_>) -> Option<Key> {
    with_format!(name.family, F => name.parse::<F>().map(|route| route.key.into()))
}

impl Replayed {
    pub(super) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// `numbered` are the families in which the peer may have several paths to a prefix.
    pub(super) fn add(&mut self, update: &Update, numbered: Families) {
        let mut names = RouteList::default();
        names.push_all(update);
        self.add_all(names, numbered);
    }

    pub(super) fn add_all(&mut self, mut names: RouteList, numbered: Families) {
        while let Some(name) = names.pop() {
            guard::progress();
            if numbered.contains(name.family)
                && let Some(key) = key_of(name)
            {
                let path_ids = self.path_ids.entry(key).or_default();
                if path_ids.insert(name.path_id) && path_ids.len() == 1 {
                    self.names.push(name);
                }
            } else {
                self.names.push(name);
            }
        }
    }

    /// Gives out the present state of the next prefix. Returns the work done.
    pub(super) fn feed_one(
        &mut self,
        routes: &AdjIn,
        dead_below: StaleBelow,
        out: &mut Changes,
    ) -> usize {
        let Some(name) = self.names.pop() else {
            return 0;
        };
        let key = key_of(name);
        let touched = key.as_ref().and_then(|key| self.path_ids.remove(key));
        let mut path_ids = touched.unwrap_or_else(|| [name.path_id].into());
        let seen = key.map_or(0, |key| {
            routes.find_below(&key, dead_below, |id| _ = path_ids.insert(id))
        });
        let (work, mut buffer) = (seen.max(path_ids.len()), Vec::new());
        while let Some(path_id) = path_ids.pop_first() {
            let name = WireRoute { path_id, ..name };
            if let Some((shard, route, live)) = routes.look_up(name, dead_below, &mut buffer) {
                let (attrs, epoch) = live.unzip();
                out.label = RunLabel {
                    epoch: epoch.unwrap_or(out.label.epoch),
                    is_unfinished: !path_ids.is_empty(),
                    is_flood: false,
                };
                out.push(shard, route, attrs.as_deref());
            }
        }
        out.end_step();
        if self.is_empty() {
            *self = Replayed::default();
        }
        work
    }
}
