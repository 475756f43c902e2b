//! What two update groups have in common, under which a pass is finished when the rules change in the middle of it.
//!
//! No more routes may go out under the former rules. To give the pass up would forget what it has sent. So it goes
//! on with only the entries of which both groups are sent the same, and skips the others. The peer then holds the
//! former as of the end of the pass, and nothing is known of the latter. The next pass sends just those.
//!
//! To a cursor this is one more group. A node that cannot tell which takes nothing as held, as for any unknown one.

use std::sync::Arc;

use super::{
    table_cursor::TableCursor,
    table_exporter::{GroupState, Health, Turn},
    update_group::UpdateGroup,
};
use crate::family::TableFormat;

/// The bits of its fingerprint that are those of the former group, so that this can be looked for.
pub(super) const FORMER_BITS: u64 = 0xffff << 48;

/// Whether `name` is the fingerprint `former`, or may be that of what it has in common with a later group.
pub(super) fn may_stem_from(name: u64, former: u64) -> bool {
    (name ^ former) & FORMER_BITS == 0
}

/// Makes the common group of this name again, if it is that of two of `groups`.
pub(super) fn find<'a>(
    name: u64,
    groups: impl Iterator<Item = &'a Arc<UpdateGroup>> + Clone,
) -> Option<Arc<UpdateGroup>> {
    let mut formers = (groups.clone()).filter(|it| may_stem_from(name, it.fingerprint()));
    formers.find_map(|former| {
        let mut each = (groups.clone()).map(|newer| UpdateGroup::common_to(former, newer));
        each.find(|it| it.fingerprint() == name)
    })
}

impl<F: TableFormat> Turn<'_, F> {
    /// Makes the common groups known that a cursor has brought from another node.
    pub(super) fn recall_common(&mut self, cursor: &TableCursor<F>, newest: &Arc<UpdateGroup>) {
        for name in cursor.named_groups() {
            if name != newest.fingerprint()
                && !self.groups.contains_key(&name)
                && let Some(found) = find(
                    name,
                    (self.groups.values().map(|it| &it.group)).chain([newest]),
                )
            {
                GroupState::of(self.groups, &found);
            }
        }
    }

    /// Takes a cursor out of a pass under rules that have ended. Returns whether that goes on under a common group.
    pub(super) fn leave_rules(
        &mut self,
        cursor: &mut TableCursor<F>,
        newest: &Arc<UpdateGroup>,
    ) -> bool {
        let underway = cursor.underway().map(|(pass, _)| pass);
        let Some(pass) = underway.filter(|pass| pass.group != newest.fingerprint()) else {
            return false;
        };
        // A refresh and a closing pass must skip nothing. Nor is it worth it for a pass of changes, if each skipped
        // entry would be sent under all its path ids, or the end of a transition would cost the whole table.
        let is_worth_it = pass.is_full() || !newest.has_path_ids() && newest.transition().is_none();
        let may_skip = is_worth_it && !pass.is_refresh && !pass.is_closing;
        let former = (self.groups.get(&pass.group)).filter(|state| {
            may_skip && state.group.pair().is_none() && matches!(state.health, Health::Sound)
        });
        let common = former.map(|former| UpdateGroup::common_to(&former.group, newest));
        // From a common group to itself would be a pass of changes, which takes what was skipped as sent.
        let Some(common) = common.filter(|it| pass.before != Some(it.fingerprint())) else {
            cursor.give_up_pass(self.table);
            return false;
        };
        GroupState::of(self.groups, &common);
        cursor.continue_under(&common);
        true
    }
}
