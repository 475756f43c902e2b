//! When the shards postpone the routes of floods, so that later changes to them merge.
//!
//! One short flood waits only for its proof. Its routes then reach all shards together, and so share UPDATEs as
//! they did on the way in. Floods that overlap, or one that goes on and on, mostly change each route
//! several times. Those are first *gathered*: the peers are read at full speed, as nothing comes of it yet.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rib::{Floods, SHARDS, SessionId};

/// A flood is over once its session has caught up, or has brought nothing for this long.
const SILENCE: Duration = Duration::from_millis(500);
/// Postponed routes are decided whenever no flood has brought anything for this long.
const PAUSE: Duration = Duration::from_millis(80);
/// Floods wait for nothing until they have brought so many routes in all shards. Catching up after a failover brings fewer.
const LEAST_ROUTES: usize = 64 << 10;
/// A flood by itself must also have lasted this long.
const LONG_FLOOD: Duration = Duration::from_secs(3);
/// Clients keep their old routes meanwhile, so gathering ends after this long.
const LONGEST_GATHERING: Duration = Duration::from_secs(4);
/// No more routes are postponed in all shards, as they must be sent well within 30 s of the last input (P3).
const MOST_ROUTES: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Postponing {
    /// When each session last flooded.
    floods: BTreeMap<SessionId, Instant>,
    /// Since when some session has, and how many routes that has brought here.
    spell: Option<(Instant, usize)>,
    /// Since when routes have been postponed.
    since: Option<Instant>,
}

impl Postponing {
    /// Takes the routes that floods have `brought` to so many `shards`, which have so many `postponed`.
    /// Returns what becomes of the next, and when to ask again.
    pub(super) fn review(
        &mut self,
        brought: BTreeMap<SessionId, usize>,
        postponed: usize,
        shards: impl FnOnce() -> usize,
        now: Instant,
    ) -> (Floods, Option<Instant>) {
        (self.floods)
            .retain(|session, last| brought.contains_key(session) && now < *last + SILENCE);
        for (session, routes) in brought.into_iter().filter(|it| it.1 > 0) {
            self.floods.insert(session, now);
            self.spell.get_or_insert((now, 0)).1 += routes;
        }
        self.spell.take_if(|_| self.floods.is_empty());
        self.since.take_if(|_| postponed == 0);
        let Some(((began, routes), &last)) = self.spell.zip(self.floods.values().max()) else {
            return (Floods::Decided, None);
        };
        let shards = shards();
        let would_merge = self.floods.len() > 1 || last >= began + LONG_FLOOD;
        if postponed == 0 && routes * SHARDS < LEAST_ROUTES * shards {
            return (Floods::Decided, None);
        }
        if postponed == 0 && !would_merge || postponed * SHARDS >= MOST_ROUTES * shards {
            return (Floods::Proven, None);
        }
        let end = *self.since.get_or_insert(now) + LONGEST_GATHERING;
        match Some(end.min(last + PAUSE)).filter(|&it| now < it) {
            Some(end) => (Floods::Gathered, Some(end)),
            None => (Floods::Paced, None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many sessions each bring so many routes every 10 ms, until `end_ms`. Returns each change of treatment.
    fn treatments(sessions: u64, routes: usize, end_ms: u64) -> Vec<(u64, Floods)> {
        let (mut postponing, start) = (Postponing::default(), Instant::now());
        let (mut all, mut postponed) = (vec![(0, Floods::Decided)], 0);
        for ms in (0..10_000).step_by(10) {
            let routes = routes * usize::from(ms < end_ms);
            let brought = BTreeMap::from_iter((0..sessions).map(|it| (SessionId(it), routes)));
            postponed += usize::from(matches!(
                all[all.len() - 1].1,
                Floods::Gathered | Floods::Paced
            )) * brought.len()
                * routes;
            let now = start + Duration::from_millis(ms);
            all.push((ms, postponing.review(brought, postponed, || SHARDS, now).0));
        }
        all.dedup_by_key(|it| it.1);
        all.split_off(1)
    }

    #[test]
    fn one_flap_is_only_proven_first_and_catching_up_after_a_failover_waits_for_nothing() {
        assert_eq!(
            treatments(1, 3000, 2900),
            [(210, Floods::Proven), (3390, Floods::Decided)]
        );
        assert_eq!(treatments(4, 500, 300), []);
    }

    #[test]
    fn floods_that_overlap_are_gathered_until_they_pause() {
        assert_eq!(
            treatments(2, 4096, 1000),
            [
                (70, Floods::Gathered),
                (1070, Floods::Paced),
                (1490, Floods::Decided)
            ]
        );
    }

    #[test]
    fn an_endless_flood_is_gathered_for_a_bounded_time_and_size() {
        assert_eq!(
            treatments(1, 1000, u64::MAX),
            [
                (650, Floods::Proven),
                (3000, Floods::Gathered),
                (7000, Floods::Paced)
            ]
        );
        assert_eq!(
            treatments(1, 16 << 10, u64::MAX),
            [
                (30, Floods::Proven),
                (3000, Floods::Gathered),
                (4280, Floods::Proven)
            ]
        );
    }
}
