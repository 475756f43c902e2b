//! Which routes and peers have had the most changes of best path.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;
use std::net::IpAddr;

use bgp::Key;
use foldhash::fast::RandomState;
use foldhash::quality::FixedState;

use super::{Forgotten, RouteHistory};

/// Some steps of equal length.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    /// Where the first begins, in milliseconds since 1970.
    pub from_ms: u64,
    /// The length of each.
    pub step_ms: u64,
    /// How many they are. The last also has whatever a clock that is ahead has dated later.
    pub steps: usize,
}

/// The changes in each step of a period.
pub type Series = Vec<u64>;

/// The changes of a period.
#[derive(Debug, PartialEq, Eq)]
pub struct Churn {
    /// All of them, also the forgotten.
    pub all: Series,
    /// The worst routes by the changes that are kept, each with the peer of its last.
    pub routes: Vec<(Key, IpAddr, Series)>,
    /// The worst peers. Of forgotten changes, those count whose peer is still named.
    pub peers: Vec<(IpAddr, Series)>,
}

impl Period {
    fn step_of(&self, time_ms: u64) -> usize {
        (self.steps - 1).min(((time_ms - self.from_ms) / self.step_ms) as usize)
    }

    /// Spreads so many changes evenly over the time in which `forgotten` lay.
    fn spread(&self, forgotten: &Forgotten, changes: u64, series: &mut Series) {
        let length_ms = forgotten.until_ms + 1 - forgotten.from_ms;
        let before = |step: usize| match step < self.steps {
            true => {
                let time_ms = self.from_ms + step as u64 * self.step_ms;
                changes * time_ms.saturating_sub(forgotten.from_ms).min(length_ms) / length_ms
            }
            false => changes,
        };
        for (step, count) in series.iter_mut().enumerate() {
            *count += before(step + 1) - before(step);
        }
    }
}

fn hash_of(key: &Key) -> u64 {
    FixedState::default().hash_one(key)
}

impl RouteHistory {
    /// The `most` routes and the `most` peers that were worst in a period.
    pub fn churn(&self, period: Period, most: usize) -> Churn {
        let zeros = || vec![0; period.steps];
        let (mut all, mut peers) = (zeros(), HashMap::<_, _, RandomState>::default());
        let mut routes = self.worst_hashes(period, most);
        self.for_each(period.from_ms, |entry| {
            let step = period.step_of(entry.occasion.time_ms);
            let weight = 1 + u64::from(entry.occasion.merged);
            for &(peer, changes) in entry.peers.iter().filter(|it| it.1 > 0) {
                all[step] += weight * u64::from(changes);
                peers.entry(peer).or_insert_with(zeros)[step] += weight * u64::from(changes);
            }
            let mut rows = Vec::new();
            entry.for_each_row(|key| routes.contains_key(&hash_of(key)), |it| rows.push(it));
            for row in rows {
                let known = routes.entry(hash_of(&row.key)).or_default();
                let route = known.get_or_insert_with(|| (row.key.clone(), row.peer(), zeros()));
                route.1 = row.peer();
                route.2[step] += weight;
            }
        });
        for forgotten in self.forgotten(period.from_ms) {
            period.spread(&forgotten, forgotten.changes, &mut all);
            for &(peer, changes) in &forgotten.peers {
                period.spread(&forgotten, changes, peers.entry(peer).or_insert_with(zeros));
            }
        }
        let rank = |series: &Series| Reverse(series.iter().sum::<u64>());
        let mut routes = Vec::from_iter(routes.into_values().flatten());
        routes.sort_by_cached_key(|(key, _, series)| (rank(series), key.clone()));
        let mut peers = Vec::from_iter(peers.into_iter().filter(|it| rank(&it.1).0 > 0));
        peers.sort_by_cached_key(|(peer, series)| (rank(series), *peer));
        peers.truncate(most);
        Churn { all, routes, peers }
    }

    /// Sorting hashes takes a quarter of the memory that counting keys in a table would.
    fn worst_hashes<T>(&self, period: Period, most: usize) -> HashMap<u64, Option<T>, RandomState> {
        let (mut hashes, mut merged) = (Vec::new(), HashMap::<u64, u64, RandomState>::default());
        self.for_each(period.from_ms, |entry| {
            let note = |key: &Key| {
                hashes.push(hash_of(key));
                if entry.occasion.merged > 0 {
                    *merged.entry(hash_of(key)).or_default() += u64::from(entry.occasion.merged);
                }
                false
            };
            entry.for_each_row(note, |_| {});
        });
        hashes.sort_unstable();
        let mut worst = BTreeSet::new();
        for run in hashes.chunk_by(|a, b| a == b) {
            let changes = run.len() as u64 + merged.get(&run[0]).unwrap_or(&0);
            let ranked = (Reverse(changes), run[0]);
            if worst.len() < most || worst.last() > Some(&ranked) {
                worst.insert(ranked);
                (worst.len() > most).then(|| worst.pop_last());
            }
        }
        worst.into_iter().map(|(_, hash)| (hash, None)).collect()
    }
}
