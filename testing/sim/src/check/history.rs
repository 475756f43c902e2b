//! Each node's route history has exactly the changes of best path against which `order` has checked the clients.
//! None is dated before its peer wrote it.

use std::{collections::BTreeMap, net::IpAddr};

use bgp::{Attributes, Key};
use cluster::LogIndex;
use rib::route_history::{BestChange, RouteHistory};

use super::{Verdict, ages::FIRST_UNIX_TIME, require};
use crate::{ledger::Version, world::World};

/// The peer of a best path, and its attributes.
type Best = Option<(IpAddr, Vec<u8>)>;

/// What one generation's log has made of each route.
#[derive(Default)]
pub(super) struct Bests(BTreeMap<Key, Vec<(LogIndex, Best)>>);

impl Bests {
    pub(super) fn note(&mut self, key: Key, index: LogIndex, best: Option<rib::Path<'_>>) {
        let best = best.map(|it| (it.source, it.attrs.to_vec()));
        let known = self.0.entry(key).or_default();
        if known.last().and_then(|it| it.1.as_ref()) != best.as_ref() {
            known.push((index, best));
        }
    }

    fn compare(&self, changes: &[BestChange], history: &RouteHistory) -> Verdict {
        let mut listed = BTreeMap::<_, Vec<_>>::new();
        for change in changes {
            let best = (change.new.as_ref()).map(|it| (it.from, it.attrs.clone()));
            let of_key = listed.entry(&change.key).or_default();
            of_key.push((change.occasion.index, change.old, best));
        }
        for (key, all) in &self.0 {
            let olds = all.iter().map(|it| it.1.as_ref().map(|it| it.0));
            let due = all.iter().zip([None].into_iter().chain(olds));
            let due = due.map(|((index, best), old)| (*index, old, best.clone()));
            let due = Vec::from_iter(due.filter(|it| history.covers(it.0)));
            let listed = listed.remove(key).unwrap_or_default();
            let is_right = match history.has_thinned() {
                true => listed.iter().all(|it| due.contains(it)),
                false => listed == due,
            };
            require!(is_right, "history", "{key} has {listed:?}, and not {due:?}");
        }
        Ok(())
    }
}

pub(crate) fn all_are_right(world: &World) -> Verdict {
    let has_clocks = world.machines.iter().all(|it| it.has_wall_clock);
    let processes = world.machines.iter().flat_map(|it| &it.process);
    for worker in processes.flat_map(|it| &it.workers) {
        for (generation, bests) in world.checks.log.bests() {
            let Some(history) = worker.with_route_history(generation, RouteHistory::clone) else {
                continue;
            };
            let (changes, _) = history.changes(|_| true, 0, (usize::MAX, usize::MAX));
            bests.compare(&changes, &history)?;
            for change in changes.iter().filter(|_| has_clocks) {
                let attrs = change.new.as_ref().map(|it| Attributes::parse(&it.attrs));
                let Some(version) = attrs.and_then(|it| Version::of(&it.ok()?)) else {
                    continue;
                };
                let written = FIRST_UNIX_TIME + world.checks.ledger[version].written;
                require!(
                    u128::from(change.occasion.time_ms) + 1 >= written.as_millis(),
                    "history",
                    "{change:?} is dated before {written:?}"
                );
            }
        }
    }
    Ok(())
}
