//! The decision process for a shard's changed routes, and what waits for the withdraw barrier.

use super::{Deciding, Shard};
use crate::decision::dirty_queue::BarrierId;
use crate::decision::entry::{Fingerprint, weight_of};
use crate::decision::isolate;
use crate::decision::path_ids::PathIds;
use crate::family::TableFormat;

impl<F: TableFormat> Shard<F> {
    /// Decides a changed route whose turn has come. Returns how many paths it compared.
    /// If it has waited for a round or a sweep, a barrier has mostly proven it by now.
    #[inline]
    pub(in crate::decision) fn decide(&mut self, key: &F::Key, to: Deciding<'_, F>) -> usize {
        let is_deciding = self.is_deciding();
        let entry = self.entries.get_mut(key);
        let Some(entry) = entry.filter(|entry| entry.queued && is_deciding) else {
            return 0;
        };
        let compared = entry.paths.len();
        let live = (&mut *to.store, (self.version, self.depth), &mut self.tally);
        entry.drop_dead(key, live, &mut self.confirmations, to.dirty_queue);
        let is_quiet = !(entry.is_lacking || self.confirmations.is_blind)
            && entry.stamp.is_quiet(to.dirty_queue);
        if !entry.paths.is_empty() {
            self.choose(key, is_quiet, to);
            return compared;
        }
        entry.queued = false;
        if !entry.is_needed() {
            self.forget(key);
        } else if is_quiet {
            self.withdraw(key, to);
            return compared.max(1);
        } else if entry.proposed.is_some() {
            self.confirmations.wait(key, to.dirty_queue);
        }
        compared
    }

    /// Gives a route its turn after the `barrier` that it was listed for. Returns how many paths it compared.
    pub(in crate::decision) fn prove(
        &mut self,
        key: &F::Key,
        barrier: BarrierId,
        to: Deciding<'_, F>,
    ) -> usize {
        if !self.confirmations.waits_for(key, barrier) {
            return 0;
        }
        let would_overtake = F::can_move(key) && !self.has_announced_all(to.dirty_queue);
        let Some(entry) = self.entries.get_mut(key) else {
            self.confirmations.forget(key);
            return 0;
        };
        let (compared, live) = (
            entry.paths.len(),
            (&mut *to.store, (self.version, self.depth), &mut self.tally),
        );
        if entry.drop_dead(key, live, &mut self.confirmations, to.dirty_queue) {
            entry.queue(key, to.dirty_queue);
        }
        if entry.is_lacking && !entry.paths.is_empty() {
            self.choose(key, false, to);
            self.confirmations.forget(key);
        } else if entry.is_lacking || self.confirmations.is_blind {
            // Only a later version can prove it. If a report could be about it, the shard is mute until then.
            self.is_mute |= self.confirmations.must_repeat(key);
            self.confirmations.forget(key);
            (to.dirty_queue.changed).extend(entry.queued.then(|| key.clone()));
        } else if !entry.stamp.is_quiet(to.dirty_queue) {
            let is_emptied = entry.paths.is_empty() && entry.proposed.is_some();
            (self.confirmations).miss(key, (entry.stamp, is_emptied), to.dirty_queue);
        } else if entry.paths.is_empty() && would_overtake {
            self.confirmations.postpone(key, to.dirty_queue);
        } else if entry.paths.is_empty() {
            self.withdraw(key, to);
        } else {
            self.choose(key, true, to);
        }
        compared
    }

    /// Ends a route that is proven to have no path.
    fn withdraw(&mut self, key: &F::Key, to: Deciding<'_, F>) {
        let entry = self.entries.get_mut(key).expect("the caller has found it");
        if entry.proposed.is_some() {
            self.shallow -= usize::from(entry.marks.is_shallow());
            self.path_ids.remove(key);
            to.batch.withdraw(key.clone());
            (to.batch).note_causes(entry.marks.take_causes(self.began_with_a_change));
        }
        (self.confirmations).note_confirmation(key, &mut entry.stamp, to.dirty_queue);
        self.forget(key);
    }

    /// Proposes the decision of a route that has paths, none of them dead, unless it has to be proven first.
    #[inline]
    pub(super) fn choose(&mut self, key: &F::Key, is_quiet: bool, to: Deciding<'_, F>) {
        let Deciding {
            store,
            mut ranker,
            dirty_queue,
            batch,
        } = to;
        let entry = self.entries.get_mut(key).expect("the caller has found it");
        if let Some(ranker) = &mut ranker {
            ranker.go_by(self.basis.roas_and_costs_of(key), F::family(key));
        }
        // The ids outlive the choice, so they must not be changed under guard.
        let ids = (self.depth > 1).then(|| self.path_ids.get_or_insert_with(key, PathIds::default));
        let lent = (&mut *store, ranker.as_deref_mut(), ids.as_deref());
        let chosen = isolate::choose(&entry.paths, || {
            let (store, ranker, ids) = { lent };
            match ranker {
                None => (store.choose(&entry.paths).expect("it has paths"), None),
                Some(ranker) => ranker.choose(store, &entry.paths, ids),
            }
        });
        let (choice, new_ids) = match chosen {
            Ok(chosen) => chosen,
            Err(bug) => {
                isolate::blame::<F>(bug, key, &entry.paths, store, ranker, ids.as_deref());
                entry.queued = false;
                entry.queue(key, dirty_queue);
                if is_quiet {
                    self.confirmations
                        .miss(key, (entry.stamp, false), dirty_queue);
                }
                return;
            }
        };
        let differs =
            entry.proposed != Some(Fingerprint::of(choice)) || self.confirmations.must_repeat(key);
        let is_contested =
            entry.stamp.is_contested() && !entry.is_lacking && !self.confirmations.is_blind;
        // A route that lacks a path counts as proven only so that no report waits for it.
        let follows_confirmation =
            !(entry.is_lacking || self.is_mute || self.confirmations.must_repeat(key))
                && self.confirmations.is_proven(entry.stamp, dirty_queue);
        let most_fallbacks = dirty_queue.most_fallbacks(choice.decision.bytes().len());
        let is_full = entry.levels > most_fallbacks && !follows_confirmation;
        if differs && !is_quiet && is_full && !self.confirmations.must_repeat(key) {
            return self.confirmations.park_until_proven(key, dirty_queue);
        }
        if let Some((ids, new_ids)) = ids.zip(new_ids) {
            *ids = new_ids;
        }
        entry.queued = false;
        let appears = entry.proposed.is_none();
        entry.propose(choice);
        let causes = entry.marks.take_causes(self.began_with_a_change);
        if differs {
            let label = [self.version, self.version.provisional()][usize::from(entry.is_lacking)];
            batch.announce(label, key.clone(), choice);
            batch.note_causes(causes);
            if appears {
                batch.note_appearance();
            }
            if follows_confirmation {
                batch.note_proven_predecessor();
                entry.levels = entry.levels.min(1);
            }
            entry.levels = entry.levels.saturating_add(weight_of(choice.decision));
        }
        if entry.is_lacking {
            // No report needs to wait for a provisional decision.
            self.confirmations
                .note_confirmation(key, &mut entry.stamp, dirty_queue);
        } else if is_quiet {
            if differs {
                batch.note_proven();
                entry.levels = weight_of(choice.decision);
            } else if (is_contested || is_full)
                && !self.confirmations.is_proven(entry.stamp, dirty_queue)
            {
                batch.state_passed(key);
            }
            self.shallow -= entry.deepen(false, dirty_queue);
            self.confirmations
                .note_confirmation(key, &mut entry.stamp, dirty_queue);
        } else {
            self.shallow -= entry.deepen(self.is_unconfirmed, dirty_queue);
            if differs {
                (self.confirmations).note_decision(key, &mut entry.stamp, dirty_queue);
            }
        }
    }
}
