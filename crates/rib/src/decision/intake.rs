//! Routes from the feed: each run's attribute set is imported once, and its paths are stored.

use std::borrow::Cow;

use bgp::{ByFamily, Family, Reader, Route, with_format};
use config::Destination;
use guard::{Bug, Cost, Incident, Stage};

use super::{
    Shards,
    import_rules::RulesByVersion,
    paths::SourceId,
    store::{Age, Set, Store},
    table::PathTable,
};
use crate::{
    LogIndex, Malformed, PolicyVersion, RoasAndCosts, SessionId, ShardId, Source,
    family::TableFormat,
    import::{Buffers, Import},
    limits::SEARCHED_PER_BYTE,
    routes::Run,
};

impl Shards {
    /// Takes in what a [`RouteWriter`](crate::RouteWriter) wrote. Routes are ignored if their
    /// session was not added, or their shard is not held or is one that `accept` refuses.
    pub fn apply(
        &mut self,
        session: SessionId,
        routes: &[u8],
        accept: impl Fn(ShardId) -> bool,
    ) -> Result<(), Malformed> {
        let mut left = Cow::from(routes);
        while !left.is_empty() {
            let rest = self.apply_some(session, &left, &accept, &mut { usize::MAX })?;
            left = rest.into_owned().into();
        }
        Ok(())
    }

    /// The same, until import has read and written `budget_bytes` of attributes, as a policy can
    /// make 64 KB of every few bytes, or read them once for each of its terms. Returns the routes that are left.
    pub fn apply_some<'r>(
        &mut self,
        session: SessionId,
        routes: &'r [u8],
        accept: impl Fn(ShardId) -> bool,
        budget_bytes: &mut usize,
    ) -> Result<Cow<'r, [u8]>, Malformed> {
        let Some(id) = self.store.find_source(session) else {
            return Ok(Cow::default());
        };
        let source = &self.store.source(id).clone();
        let mut intake = Intake {
            id,
            source,
            // A peer that has left the configuration is about to be closed. Until then it gets nothing in.
            newest: Import::of(source, &self.rules.newest.config),
            rules: &self.rules,
            store: &mut self.store,
            buffers: &mut self.buffers,
            classes: Classes::default(),
            prefetched: ByFamily::default(),
        };
        let was_in_mid_prefix = self.in_mid_prefix.contains(&session);
        let mut reader = Reader::new(routes);
        while !reader.is_empty() {
            let run = Run::read(&mut reader)?;
            let left = with_format!(run.family, F => intake.take((run, reader), self.tables.of_mut::<F>(run.family), &accept, budget_bytes))?;
            self.is_flooded |= run.label.is_flood && Family::UNICAST.contains(&run.family);
            if run.label.is_unfinished {
                self.in_mid_prefix.insert(session);
            } else if left.is_none() && self.in_mid_prefix.remove(&session) && was_in_mid_prefix {
                // Decisions have waited for this, and the next prefix might keep them waiting again.
                *budget_bytes = 0;
            }
            if let Some(left) = left {
                return Ok(left.before(reader.rest()).into());
            }
            if *budget_bytes == 0 || guard::has_hung() {
                break;
            }
        }
        Ok(reader.rest().into())
    }

    /// Whether it has only some of the changes to a prefix that count as one step. Nothing may be decided meanwhile.
    pub fn is_in_mid_prefix(&self) -> bool {
        !self.in_mid_prefix.is_empty()
    }

    /// Says that the rest of such a step will not come. The session's next owner gives it again.
    pub fn abandon_prefix(&mut self, session: SessionId) {
        self.in_mid_prefix.remove(&session);
    }
}

/// Takes in the runs of one session.
struct Intake<'a> {
    id: SourceId,
    source: &'a Source,
    newest: Option<Import<'a>>,
    rules: &'a RulesByVersion,
    store: &'a mut Store,
    buffers: &'a mut Buffers,
    classes: Classes,
    /// How many of the next routes have been prefetched.
    prefetched: ByFamily<u8>,
}

impl Intake<'_> {
    /// Takes the bytes of attributes that import has read and written from the budget, or their worth
    /// in other work. Returns the routes that it has not reached.
    #[inline]
    fn take<'r, F: TableFormat>(
        &mut self,
        (run, following): (Run<'r>, Reader<'r>),
        table: &mut PathTable<F>,
        accept: impl Fn(ShardId) -> bool,
        budget_bytes: &mut usize,
    ) -> Result<Option<Run<'r>>, Malformed> {
        let Intake {
            id,
            source,
            newest,
            rules,
            store,
            buffers,
            classes,
            prefetched,
        } = self;
        let age = Age {
            family: run.family,
            epoch: run.label.epoch,
        };
        if run.ends_stale {
            table.sweep(&store.end_stale(*id, age));
        }
        classes.age = Some(age);
        let mut attrs = (run.attrs).filter(|attrs| {
            !store.is_dead(*id, age) && !store.suspects.holds_route(source.address, attrs)
        });
        table.dirty_queue.is_fed_a_flood = table.rounds.takes(run.label.is_flood);
        let mut last_key = None;
        let mut take_one = |route: Route<F>, table: &mut PathTable<F>, store: &mut Store| {
            // One route can cost thousands of paths (I10). The changes to one prefix stay in one step.
            if store.searched / SEARCHED_PER_BYTE >= *budget_bytes
                && *last_key.get_or_insert_with(|| route.key.clone()) != route.key
            {
                return false;
            }
            let shard = F::shard(&route.key);
            let Some(held) = table.shards[shard.index()]
                .as_mut()
                .filter(|_| accept(shard))
            else {
                return true;
            };
            let (version, older) = (held.version(), &mut None);
            let import = if version == rules.newest.id {
                newest.as_ref()
            } else {
                *older = Import::of(source, &rules.get(version).config);
                // A session never gets a policy that was replaced before it began. But the prefix
                // may not be withdrawn without its route either (I8), until the shard is read again.
                let is_unknown = older.is_none() && newest.is_some();
                if attrs.is_some() && (is_unknown || store.is_left_out_by(*id, version)) {
                    held.leave_out(&route.key, &mut table.dirty_queue);
                    return true;
                }
                older.as_ref()
            };
            // The first set is not counted here, or a costly one would be imported for each of its routes.
            let is_spent = classes.cost_bytes - classes.first_cost_bytes >= *budget_bytes;
            let is_ready = |(import, attrs): (&Import<'_>, _)| {
                classes.sets.iter().any(|&((of, ..), _)| of == version)
                    || import.match_ahead(attrs, buffers)
            };
            if is_spent || !import.zip(attrs).is_none_or(is_ready) {
                *budget_bytes = 0;
                return false;
            }
            held.note_recent(&route.key);
            match import.and_then(|it| {
                let rules = (it, &**held.basis.roas_and_costs_of(&route.key));
                classes.set_for::<F>(version, &route.key, &mut attrs, rules, buffers, store)
            }) {
                Some(set) => {
                    let path = store.new_path(*id, &route, set, shard);
                    held.put(
                        &route,
                        (path, set.is_dormant),
                        store,
                        &mut table.dirty_queue,
                    );
                }
                None => held.remove(&route, *id, store, &mut table.dirty_queue),
            }
            true
        };
        let (prefetched, mut rest) = (&mut prefetched[run.family], run);
        let read = loop {
            if *prefetched == 0 {
                *prefetched = table.prefetch_input((rest, following), *id, store);
            }
            let mut has_paused = false;
            let read = rest.for_some::<F>(|route, _| {
                let Some(fewer) = prefetched.checked_sub(1) else {
                    return false;
                };
                *prefetched = fewer;
                has_paused = !take_one(route, table, store);
                !has_paused
            });
            match read {
                Ok(Some(left)) if !has_paused => rest = left,
                _ => break read,
            }
        };
        table.dirty_queue.is_fed_a_flood = false;
        let cost_bytes = classes.clear(store)
            + buffers.take_written_bytes()
            + std::mem::take(&mut store.searched) / SEARCHED_PER_BYTE;
        *budget_bytes = budget_bytes.saturating_sub(cost_bytes);
        read
    }
}

/// What import made of one run's attribute set, for each class of destination that has come up in it.
#[derive(Default)]
struct Classes {
    age: Option<Age>,
    sets: Vec<((PolicyVersion, LogIndex, u64), Option<Set>)>,
    /// What the policy has read for all of that, and for the first set.
    cost_bytes: usize,
    first_cost_bytes: usize,
}

impl Classes {
    /// Takes `attrs` away if they have been quarantined, which goes for the rest of the run.
    #[inline]
    fn set_for<F: TableFormat>(
        &mut self,
        version: PolicyVersion,
        key: &F::Key,
        attrs: &mut Option<&[u8]>,
        (import, roas_and_costs): (&Import<'_>, &RoasAndCosts),
        buffers: &mut Buffers,
        store: &mut Store,
    ) -> Option<&Set> {
        let (bytes, age, mut validated) = ((*attrs)?, self.age?, None);
        let class = match import.policy.is_selective() {
            true => {
                self.cost_bytes += import.policy.cost_of_class();
                guard::confirm(|| {
                    guard::run(|| {
                        let to = import.validated(Destination::of::<F>(key), bytes, roas_and_costs);
                        import.policy.class(*validated.insert(to))
                    })
                })
            }
            false => Ok(0),
        };
        let class = class.map_err(|bug| refuse(bug, key, attrs, import, store));
        let class = (version, roas_and_costs.version(), class.ok()?);
        let known = self.sets.iter().position(|&(known, _)| known == class);
        let offset = known.unwrap_or_else(|| {
            let to = validated.unwrap_or_else(|| Destination::of::<F>(key));
            let set = judge(
                (key, to, age),
                attrs,
                (import, roas_and_costs),
                buffers,
                store,
            );
            self.cost_bytes += import.policy.cost_of_run(bytes.len());
            if self.sets.is_empty() {
                self.first_cost_bytes = self.cost_bytes;
            }
            self.sets.push((class, set));
            self.sets.len() - 1
        });
        self.sets[offset].1.as_ref()
    }

    /// Returns what the run has cost.
    fn clear(&mut self, store: &mut Store) -> usize {
        self.sets
            .drain(..)
            .filter_map(|(_, set)| set)
            .for_each(|set| store.release_set(set));
        self.first_cost_bytes = 0;
        std::mem::take(&mut self.cost_bytes)
    }
}

/// Imports `attrs` under guard, and takes them away if they have been quarantined. If they are refused
/// and ROAs could change that, they become a dormant set (RFC 9324 section 4).
#[inline]
pub(super) fn judge(
    (key, to, age): (&dyn std::fmt::Display, Destination, Age),
    attrs: &mut Option<&[u8]>,
    (import, roas_and_costs): (&Import<'_>, &RoasAndCosts),
    buffers: &mut Buffers,
    store: &mut Store,
) -> Option<Set> {
    let bytes = (*attrs)?;
    let received = (import.validates(to))
        .then(|| store.hold_received(buffers.received(import.source, bytes), age));
    let set = guard::confirm(|| {
        let lent = &mut *buffers;
        let imported = guard::run(move || import.run((to, roas_and_costs), bytes, lent));
        let set = imported.map(|it| it.map(|it| store.hold_set(it, age, received.as_ref())));
        buffers.misses.keep_if(set.is_ok());
        set.inspect_err(|bug| buffers.renew(bug))
    });
    let Ok(Some(set)) = set.map_err(|bug| refuse(bug, key, attrs, import, store)) else {
        return received;
    };
    received.into_iter().for_each(|it| store.release_set(it));
    Some(set)
}

/// A panic is cheap, and any owner of the shard meets it again, so it needs no quarantine (I6).
#[cold]
fn refuse(
    bug: Bug,
    key: &dyn std::fmt::Display,
    attrs: &mut Option<&[u8]>,
    import: &Import<'_>,
    store: &mut Store,
) {
    let quarantined = attrs.take_if(|_| bug.is_interruption());
    store.suspects.note(Incident {
        peer: import.source.address,
        prefix: Some(key.to_string()),
        stage: Stage::Import,
        cost: quarantined.map_or(Cost::Routes, Cost::quarantine_of),
        bug,
    });
}
