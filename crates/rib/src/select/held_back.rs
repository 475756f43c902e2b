//! Changes that wait until the paths that they replace have been through best-path selection (I8).
//!
//! A withdraw barrier proves that a route had no path only if none came and went while it ran. If
//! one did, its replacement may have been acknowledged too late for that barrier. Starting the wait
//! again would let a flapping peer keep another peer's withdrawn path advertised for ever. So while a
//! route waits for a barrier, an announcement and its withdrawal do not cancel out. The announcement
//! is decided on first, and replaces the withdrawn path. The withdrawal follows in the next batch.

use config::MOST_PATHS;

use super::store::{Candidate, SourceId, Store};
use crate::{family::TableFormat, key_map::KeyMap};

/// What is to become of one path. Later changes merge into it.
struct Change<F: TableFormat> {
    source: SourceId,
    path_id: u32,
    /// The newest announcement, which is decided on in its turn even if it has been withdrawn since.
    next: Option<Candidate<F::Payload>>,
    is_withdrawn: bool,
}

/// One shard's changes that are held back.
#[derive(Default)]
pub(super) struct HeldBack<F: TableFormat>(KeyMap<F, Vec<Change<F>>>);

impl<F: TableFormat> HeldBack<F> {
    /// Gives back the memory that a flood has left, and returns what it then takes.
    pub(super) fn trim(&mut self) -> usize {
        self.0.trim()
    }

    pub(super) fn has_any(&self, key: &F::Key) -> bool {
        self.0.get(key).is_some()
    }

    /// Holds back the replacement of a path by `next`, or its withdrawal. Returns false if the source
    /// has as many changes waiting as can be chosen, so that new path ids cannot pile up.
    #[cold]
    pub(super) fn add(
        &mut self,
        key: &F::Key,
        (source, path_id): (SourceId, u32),
        next: Option<Candidate<F::Payload>>,
        store: &mut Store,
    ) -> bool {
        let changes = self.0.get_or_insert_with(key, Vec::new);
        let is_withdrawn = next.is_none();
        let mut own = changes.iter_mut().filter(|change| change.source == source);
        if let Some(change) = own.find(|change| change.path_id == path_id) {
            change.is_withdrawn = is_withdrawn;
            if let Some(merged) = next.and_then(|next| change.next.replace(next)) {
                store.drop_path(merged);
            }
            return true;
        }
        let own = changes.iter().filter(|change| change.source == source);
        let has_room = own.count() < MOST_PATHS.into();
        if has_room {
            changes.push(Change {
                source,
                path_id,
                next,
                is_withdrawn,
            });
        }
        has_room
    }

    /// Forgets the announcements of sessions that one of `paths` has superseded. They would be
    /// decided on after it, and take the route back in time (I7).
    #[cold]
    pub(super) fn drop_superseded(
        &mut self,
        key: &F::Key,
        paths: &[Candidate<F::Payload>],
        store: &mut Store,
    ) {
        for change in self.0.get_mut(key).into_iter().flatten() {
            let is_superseded =
                |next: &mut Candidate<F::Payload>| store.is_superseded(next.source, paths);
            if let Some(next) = change.next.take_if(is_superseded) {
                store.drop_path(next);
            }
        }
    }

    /// Moves each of a route's `paths` on by one change. Returns whether there was any.
    #[cold]
    pub(super) fn release(
        &mut self,
        key: &F::Key,
        paths: &mut Vec<Candidate<F::Payload>>,
        store: &mut Store,
    ) -> bool {
        self.move_on(key, paths, store, true)
    }

    /// The same only for changes whose paths have been dropped. A later path could otherwise take
    /// the place of one, also from another session that has got its source's id.
    #[cold]
    pub(super) fn release_orphans(
        &mut self,
        key: &F::Key,
        paths: &mut Vec<Candidate<F::Payload>>,
        store: &mut Store,
    ) {
        self.move_on(key, paths, store, false);
    }

    fn move_on(
        &mut self,
        key: &F::Key,
        paths: &mut Vec<Candidate<F::Payload>>,
        store: &mut Store,
        replaces_paths: bool,
    ) -> bool {
        let Some(mut changes) = self.0.remove(key) else {
            return false;
        };
        changes.retain_mut(|change| {
            let is_old = |path: &Candidate<F::Payload>| {
                (path.source, path.path_id) == (change.source, change.path_id)
            };
            if let Some(offset) = paths.iter().position(is_old) {
                if !replaces_paths {
                    return true;
                }
                store.drop_path(paths.swap_remove(offset));
            }
            let next = change.next.take();
            paths.extend(next);
            next.is_some() && change.is_withdrawn
        });
        if !changes.is_empty() {
            self.0.insert(key, changes);
        }
        true
    }

    /// Gives up the paths that it holds.
    pub(super) fn into_paths(self) -> Vec<Candidate<F::Payload>> {
        let changes = self.0.into_values().flatten();
        changes.filter_map(|change| change.next).collect()
    }
}
