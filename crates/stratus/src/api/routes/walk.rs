//! Walking all shards of a table, several at a time.
//!
//! Adj-RIBs-In are on other nodes, so reading one shard after another takes a round trip for each.

use std::ops::Range;

use bgp::Key;
use futures_util::future::join_all;
use rib::SHARDS;
use rib::inspect::Keys;

/// A small table is read so many shards at a time. Each visits a part of every Adj-RIB-In.
pub(super) const MOST_SHARDS: u16 = 16;
/// Shards that together have fewer routes are small.
const FEW_ROUTES: usize = 1024;

/// The keys that follow a piece of `keys`, which had so many routes, and has ended at `last`. None at the end of the table.
pub(crate) fn following(keys: &Keys, routes: usize, last: Option<Key>) -> Option<Keys> {
    let Keys::After(Range { start, end }, after) = keys else {
        return None;
    };
    let count = match after.is_none() && routes < FEW_ROUTES {
        true => MOST_SHARDS.min(2 * (end - start)),
        false => (end - start).div_ceil(2),
    };
    let shards = match last {
        Some(_) => *start..*end,
        None => *end..(SHARDS as u16).min(end + count),
    };
    (!shards.is_empty()).then_some(Keys::After(shards, last))
}

/// What is left of a table.
pub(crate) struct Walk {
    left: Option<Keys>,
    /// Doubles while whole shards fit their reads.
    at_once: usize,
}

impl Walk {
    pub(crate) fn of_one(key: Key) -> Walk {
        Walk {
            left: Some(Keys::One(key)),
            at_once: 1,
        }
    }

    pub(crate) fn new() -> Walk {
        Walk {
            left: Some(Keys::After(0..1, None)),
            at_once: 1,
        }
    }

    pub(super) fn is_over(&self) -> bool {
        self.left.is_none()
    }

    /// Makes up to `most` reads at the same time. Each gives a value, and the keys that follow it.
    /// If one stops within a shard, those after it are dropped, so the values stay in order.
    pub(super) async fn step<T, E, F>(
        &mut self,
        most: usize,
        read: impl Fn(Keys) -> F,
    ) -> Result<Vec<T>, E>
    where
        F: Future<Output = Result<(T, Option<Keys>), E>>,
    {
        let is_within_a_shard = |keys: &Option<Keys>| matches!(keys, Some(Keys::After(_, Some(_))));
        let count;
        (count, self.at_once) = match is_within_a_shard(&self.left) {
            true => (1, 1),
            false => (self.at_once.min(most), most.min(2 * self.at_once)),
        };
        let asked = std::iter::successors(self.left.take(), |it| following(it, FEW_ROUTES, None));
        let mut values = Vec::new();
        for outcome in join_all(Vec::from_iter(asked.take(count).map(read))).await {
            let (value, left) = outcome?;
            values.push(value);
            self.left = left;
            if is_within_a_shard(&self.left) {
                break;
            }
        }
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Walks a table whose shards have so many routes. Returns the steps and the reads that it took.
    fn walk(most: usize, routes_of: impl Fn(u16) -> usize) -> (usize, usize) {
        const ROUTES_OF_A_READ: usize = 1500;
        let key = |n: usize| Key::Ipv4(bgp::Ipv4Prefix::masked(n as u32, 32));
        let of_shard =
            |shard| (0..routes_of(shard)).map(move |n| key(n * SHARDS + usize::from(shard)));
        let (mut walk, mut seen, mut steps, reads) =
            (Walk::new(), Vec::new(), 0, std::cell::Cell::new(0));
        let read = |keys: Keys| {
            reads.set(reads.get() + 1);
            let Keys::After(shards, after) = keys.clone() else {
                unreachable!()
            };
            let mut rows = Vec::from_iter(
                shards
                    .flat_map(of_shard)
                    .filter(|it| Some(it) > after.as_ref()),
            );
            rows.sort();
            let last = (rows.len() > ROUTES_OF_A_READ).then(|| rows[ROUTES_OF_A_READ - 1].clone());
            rows.truncate(ROUTES_OF_A_READ);
            let left = following(&keys, rows.len(), last);
            std::future::ready(Ok::<_, ()>((rows, left)))
        };
        while !walk.is_over() {
            seen.extend(
                walk.step(most, read)
                    .now_or_never()
                    .unwrap()
                    .unwrap()
                    .concat(),
            );
            steps += 1;
        }
        let mut all = Vec::from_iter((0..SHARDS as u16).flat_map(of_shard));
        all.sort();
        seen.sort();
        assert!(seen == all, "every route is read once");
        (steps, reads.get())
    }

    #[test]
    fn a_large_table_takes_few_round_trips() {
        assert_eq!(walk(1, |_| 1100), (SHARDS, SHARDS));
        assert_eq!(walk(16, |_| 1100), (20, SHARDS));
    }

    #[test]
    fn shards_that_need_several_reads_waste_none() {
        assert_eq!(walk(16, |_| 1600), (2 * SHARDS, 2 * SHARDS));
    }

    #[test]
    fn uneven_shards_are_read_whole() {
        let (steps, _) = walk(16, |shard| {
            [0, 3, 700, 0, 0, 9, 3100, 0, 1100][usize::from(shard / 3) % 9]
        });
        assert!(steps < SHARDS);
    }
}
