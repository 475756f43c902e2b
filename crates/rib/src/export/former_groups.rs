//! The update groups that changes of the configuration have taken from a session that was behind.
//!
//! A cursor only names the group under which its peer holds routes. A node that did not serve the session
//! then has no group of that name, and would send the whole table again. So each copy keeps them (I16).

use std::sync::Arc;

use super::{Cursor, UpdateGroups};
use crate::family::each_family;

/// Each holds its export policy, so no more than these are kept.
const MOST_KEPT: usize = 4;

/// The oldest first.
#[derive(Clone, Default)]
pub struct FormerGroups(pub(super) Vec<Arc<UpdateGroups>>);

impl FormerGroups {
    /// Takes those that have just been replaced. The owner may be ahead of `cursor`, which need not name them yet.
    pub fn add(&mut self, replaced: Arc<UpdateGroups>, cursor: &Cursor) {
        self.0
            .retain(|it| names(cursor, it) && it.fingerprint() != replaced.fingerprint());
        self.0.truncate(MOST_KEPT - 1);
        self.0.push(replaced);
    }

    /// Forgets them once `cursor` has left them all.
    pub fn follow(&mut self, cursor: &Cursor) {
        if !self.0.iter().any(|it| names(cursor, it)) {
            self.0.clear();
        }
    }
}

fn names(cursor: &Cursor, groups: &UpdateGroups) -> bool {
    let each = each_family!(F => {
        let both = cursor.tables.of::<F>().as_deref().zip(groups.of::<F>());
        both.is_some_and(|(cursor, group)| {
            let named = [cursor.group(), cursor.underway().map(|(pass, _)| pass.group)];
            named.contains(&Some(group.fingerprint()))
        })
    });
    each.contains(&true)
}
