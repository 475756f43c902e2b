//! What an operator can see of an Adj-RIB-In.

use super::{AdjIn, Routes};
use crate::{
    Source,
    change_log::{ChangeCursor, ChangeLog, Changes},
    excerpt::{Keys, Picker},
    tables::each_table,
};

impl AdjIn {
    /// Where it may have changed since a cursor. `name` is a random number.
    pub fn changes(&self, since: ChangeCursor, name: u64) -> Changes {
        let sizes = self
            .routes
            .iter()
            .flat_map(|it| (0..).zip(&it.totals.shard_bytes));
        let filled = sizes.filter(|it| *it.1 > 0).map(|it| it.0);
        ChangeLog::read(
            &mut self.change_log.borrow_mut(),
            (since, name),
            self.len(),
            filled,
        )
    }

    /// Without a reader this costs one test for each UPDATE, and nothing for each route.
    #[inline]
    pub(super) fn log_changes(&mut self, routes: bgp::WireRoutes<'_>) {
        let log = self.change_log.get_mut();
        if log.is_some() {
            bgp::with_format!(routes.family(), F => for (route, _) in routes.read::<F>() {
                ChangeLog::note(log, route.key.into());
            });
        }
    }

    /// Offers its live routes, as those of `source`.
    pub fn pick<'a>(&'a self, source: Source, picker: &mut Picker<'a>) {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref() else {
            return;
        };
        picker.begin_source(source);
        let keys = picker.keys();
        each_table!(parts, (F, family, parts) => for shard in keys.shards() {
            let mut offer = |set, route| {
                let is_below = |epochs| family.is_some_and(|it| totals.is_stale(set, it, epochs));
                let read = || (totals.sets.bytes(set), is_below(&self.long_lived_below));
                picker.offer_received::<F>(route, || (!is_below(&self.stale_below)).then(read))
            };
            match &keys {
                Keys::One(key) => if let Some((key, part)) = key.of::<F>().zip(parts.get(shard)) {
                    for (id, held) in part.path_ids(&key).filter_map(|id| Some((id, part.get(&key, id)?))) {
                        offer(held.set, (Clone::clone(&key), id, held.payload));
                    }
                },
                Keys::After(..) => for (set, route) in parts.routes(shard) {
                    offer(set, (route.key, route.path_id, route.payload));
                },
            }
        });
    }
}
