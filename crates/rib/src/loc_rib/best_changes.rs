//! Writing down, for the route history, which of a batch's decisions change a best path.

use config::LocationId;

use super::{LocRib, Table, pages::RowId, store::DecisionId};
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
        let new = new.map(|(number, decision)| (number, Choice { decision, payload }));
        let Some((number, choice, best)) = new.and_then(|it| Some((it.0, it.1, best_of(it.1)?)))
        else {
            if old_peer.is_some() {
                let rows = (self.best_changes.writer).row(old_peer, None, change.causes());
                F::write(&change.key, payload, rows);
            }
            return;
        };
        let is_same = |old| old_peer == Some(best.0.source) && self.keeps_best(old, choice, best);
        if old.is_some_and(is_same) {
            return;
        }
        let BestChanges {
            writer, written, ..
        } = &mut self.best_changes;
        written.resize(written.len().max(number + 1), None);
        let path = *written[number].get_or_insert_with(|| writer.path(best.0.source, best.0.attrs));
        let rows = writer.row(old_peer, Some(path), change.causes());
        F::write(&change.key, best.1, rows);
    }

    /// Only a backup has changed, or the decision is repeated under a new version.
    #[inline]
    fn keeps_best(
        &self,
        (old, payload): (DecisionId, F::Payload),
        new: Choice<'_, F::Payload>,
        best: (Path<'_>, F::Payload),
    ) -> bool {
        // Where every decision is one path, the hashes save reading the old one.
        (self.highest_id > 0
            || !new.decision.is_single()
            || self
                .values
                .decisions
                .may_have_hash(old, new.decision.hash()))
            && best_of(Choice {
                decision: self.decision(old),
                payload,
            }) == Some(best)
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
