//! The routes that cannot take a new filter yet.
//!
//! A peer is due the newest level of a route that it may see. So while a change of the route's targets is unproven, a new filter
//! could hide the decision that the peer has had, and show it an older fallback (I5). Such a route keeps its view until the confirmation.

use super::{filters::Filtering, rows::Rows, update_group::UpdateGroup};
use crate::{Span, family::TableFormat, loc_rib::Table};

/// The span from the first such route to the last.
pub(super) fn unproven<F: TableFormat>(
    table: &Table<F>,
    rows: &Rows<'_, F>,
    (group, filtering): (&UpdateGroup, &Filtering),
) -> Option<Span> {
    (filtering.is_first || filtering.before.is_some()).then_some(())?;
    let waiting = (rows.rows.iter().filter(|row| row.new.len() > 1)).filter(|row| {
        let (mut hides, mut uncovers, mut differs) = (false, false, filtering.is_first);
        for level in rows.levels(&row.new) {
            let hides_newer = hides;
            let group = group.for_decision::<F>(&row.key, level.choice.decision);
            for (_, path, _) in group.select(level.choice) {
                let passes = filtering.after.passes(path.attrs);
                differs |= passes != filtering.before().passes(path.attrs);
                uncovers |= passes && hides_newer;
                hides |= !passes;
            }
        }
        uncovers && differs
    });
    let spans = waiting.filter_map(|row| table.position(&row.key).map(Span::of_place));
    spans.reduce(|a, b| Span::new(a.start.min(b.start), a.end.max(b.end)))
}
