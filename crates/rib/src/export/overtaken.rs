//! What entries held at the end of a pass, if they have changed again before their turn.
//!
//! Left out, they blur the cursor, and a peer that takes several paths is then sent all of each changed
//! route again. So while a pass is young, such a peer gets them as they were, as if their chunk had been
//! encoded when the pass began. They keep their place in its order, and the pass stays exact.
//!
//! In the same way, a pass over the whole table finds what its peers hold of the entries that have changed.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use ids::LogIndex;

use super::rows::Item;
use crate::{
    family::TableFormat,
    limits::MOST_OVERTAKING,
    loc_rib::{ChoiceId, Entry, EntryId, Table},
};

/// A decision that has been replaced, and the index that made it.
type Version<F> = (Option<ChoiceId<<F as bgp::Format>::Payload>>, LogIndex);

pub(super) struct Overtaken<F: TableFormat> {
    to: LogIndex,
    versions: HashMap<EntryId, Version<F>, FixedState>,
    /// So many of the changes after `to` have been read.
    read: usize,
    /// Those are all that there are.
    is_whole: bool,
}

impl<F: TableFormat> Overtaken<F> {
    pub(super) fn after(to: LogIndex) -> Overtaken<F> {
        let versions = HashMap::default();
        Overtaken {
            to,
            versions,
            read: 0,
            is_whole: false,
        }
    }

    /// Follows the end of a pass, as long as that is young.
    pub(super) fn follow(&mut self, table: &Table<F>) {
        let to = self.to;
        self.follow_if(table, || table.is_recent(to) && table.has_several_paths());
    }

    /// Reads what has changed since the last call, or forgets all if that is too much or not wanted.
    pub(super) fn follow_if(&mut self, table: &Table<F>, is_wanted: impl Fn() -> bool) {
        let changes = table.history().between(self.to, table.changed());
        let changes = changes.filter(|it| (1..=MOST_OVERTAKING).contains(&it.len()) && is_wanted());
        let Some(changes) = changes else {
            return *self = Overtaken::after(self.to);
        };
        let undos = table.history().read(changes.start + self.read..changes.end);
        let firsts = undos.filter(|undo| undo.old_index <= self.to);
        (self.versions).extend(firsts.map(|undo| (undo.entry, (undo.old, undo.old_index))));
        (self.read, self.is_whole) = (changes.len(), true);
    }

    /// Gives each of the items that have changed its decision from before. False if those are not known.
    pub(super) fn recall(&self, items: &mut [Item<F>], certain_to: Option<LogIndex>) -> bool {
        for item in items.iter_mut().filter(|_| self.is_whole) {
            let version = self.versions.get(&item.entry).copied().unwrap_or_default();
            *item = Item::recalled(item.entry, version, certain_to);
        }
        self.is_whole
    }

    /// An entry as it was, if that is known.
    #[inline]
    pub(super) fn entry(&self, id: EntryId, table: &Table<F>) -> Option<Entry<F>> {
        let &(decision, index) = self.versions.get(&id)?;
        (decision.is_none_or(|it| table.remembers(it.id)))
            .then(|| table.entry_with(id, decision, index))
    }

    pub(super) fn bytes(&self) -> usize {
        self.versions.allocation_size()
    }
}
