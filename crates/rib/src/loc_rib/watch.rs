//! Listing the routes whose decisions change, for one reader at a time.

use bgp::Key;

use super::LocRib;
use crate::tables::each_table;

impl LocRib {
    /// Begins an empty list for this reader, in place of any other's.
    pub fn watch(&mut self, reader: u64) {
        self.watcher = Some(reader);
        each_table!(&mut self.tables, table => table.watched = Some(Vec::new()));
    }

    /// Ends this reader's list.
    pub fn unwatch(&mut self, reader: u64) {
        if self.watcher.take_if(|it| *it == reader).is_some() {
            each_table!(&mut self.tables, table => table.watched = None);
        }
    }

    /// The routes that have changed since the last call, some of them often. None if the list is not this reader's.
    pub fn take_watched(&mut self, reader: u64) -> Option<Vec<Key>> {
        self.watcher.filter(|&it| it == reader)?;
        let mut keys = Vec::new();
        each_table!(&mut self.tables, table => {
            keys.extend(table.watched.replace(Vec::new()).into_iter().flatten().map(Key::from));
        });
        Some(keys)
    }
}
