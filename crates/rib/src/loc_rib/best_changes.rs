//! Writing down, for the route history, which of a batch's decisions change a best path.

use config::LocationId;

use super::{LocRib, Table, pages::RowId};
use crate::{
    Decision, Path,
    batch::Change,
    family::TableFormat,
    route_history::{EntryWriter, RouteHistory, Written},
    selection::Choice,
};

#[derive(Clone, Default)]
pub(super) struct BestChanges {
    pub(super) is_on: bool,
    pub(super) writer: EntryWriter,
    /// The best path of each of the batch's decisions, once a route has needed it.
    written: Vec<Option<Written>>,
}

impl BestChanges {
    pub(super) fn begin(&mut self, is_on: bool) {
        self.is_on = is_on;
        self.written.clear();
    }

    fn write(&mut self, number: usize, best: Path<'_>) -> Written {
        self.written
            .resize(self.written.len().max(number + 1), None);
        *self.written[number].insert(self.writer.path(best.source, best.attrs))
    }
}

fn best_of<P: bgp::Payload>(choice: Choice<'_, P>) -> Option<(Path<'_>, P)> {
    let mut ranking = choice.ranking_for(LocationId::OWN, false);
    ranking.next().map(|(_, path, payload)| (path, payload))
}

impl<F: TableFormat> Table<F> {
    /// Call it before the change is made. `new` is its decision, with that one's number in the batch.
    #[inline]
    pub(super) fn note_best_change(
        &mut self,
        change: &Change<F>,
        row: Option<RowId>,
        new: Option<(usize, Decision<'_>)>,
    ) {
        if !self.best_changes.is_on {
            return;
        }
        let old = row.and_then(|id| {
            let value = &self.pages.row(id).value;
            Some((self.values.newest(value)?, value.payload))
        });
        let store = &self.values.decisions;
        let old_peer = old.and_then(|(id, _)| store.accounts.peer(store.source(id)));
        let payload = change.payload;
        let Some((number, decision)) = new else {
            if old_peer.is_some() {
                let rows = (self.best_changes.writer).row(old_peer, None, change.causes());
                F::write(&change.key, payload, rows);
            }
            return;
        };
        let written = self.best_changes.written.get(number).copied().flatten();
        // Where every decision is one path, another hash is another best path, and neither need be read.
        let is_single = self.highest_id == 0 && decision.is_single();
        let may_be_same = old.filter(|it| !is_single || store.may_have_hash(it.0, decision.hash()));
        let (path, payload) = match written.filter(|_| is_single && may_be_same.is_none()) {
            Some(path) => (path, payload),
            None => {
                let Some(best) = best_of(Choice { decision, payload }) else {
                    return;
                };
                // Only a backup has changed, or the decision is repeated under a new version.
                let is_same = |(id, payload)| {
                    let decision = store.get(id);
                    best_of(Choice { decision, payload }) == Some(best)
                };
                if old_peer == Some(best.0.source) && may_be_same.is_some_and(is_same) {
                    return;
                }
                let write = || self.best_changes.write(number, best.0);
                (written.unwrap_or_else(write), best.1)
            }
        };
        let rows = (self.best_changes.writer).row(old_peer, Some(path), change.causes());
        F::write(&change.key, payload, rows);
    }
}

impl LocRib {
    /// The changes of best path that it has seen, or has been told of.
    pub fn route_history(&self) -> &RouteHistory {
        &self.route_history
    }

    /// Gives the route history so much room. Without any, nothing is recorded.
    pub fn limit_route_history(&mut self, bytes: usize) {
        self.route_history.limit(bytes);
    }

    /// Begins the route history anew, as the cluster takes over another's sessions.
    pub fn clear_route_history(&mut self) {
        self.route_history.clear();
    }

    /// Takes over another node's route history of this generation. Returns false if that is of no use.
    pub fn adopt_route_history(&mut self, copy: RouteHistory) -> bool {
        self.is_ready() && self.route_history.adopt(copy)
    }

    /// Returns whether the batch's changes are to be written down. A table that is being copied cannot tell them.
    pub(super) fn begin_best_changes(
        &mut self,
        index: ids::LogIndex,
        time_ms: Option<u64>,
    ) -> bool {
        if !self.is_ready() {
            self.route_history.skip_to(index);
        }
        self.route_history.begin_batch(index, time_ms)
    }
}
