//! Finding the changes of some routes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bgp::{Format, Key, Reader, with_format};

use super::entry::Row;
use super::{Causes, Occasion, RouteHistory};

/// One change of a route's best path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BestChange {
    /// The route.
    pub key: Key,
    /// When it was decided.
    pub occasion: Occasion,
    /// Why.
    pub causes: Causes,
    /// The peer of the best path before it, if there was one.
    pub old: Option<IpAddr>,
    /// None if the route was withdrawn.
    pub new: Option<BestPath>,
}

/// The path that became best.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BestPath {
    /// The peer that announced it.
    pub from: IpAddr,
    /// In the form that is sent to iBGP peers.
    pub attrs: Vec<u8>,
    /// Its labels.
    pub labels: Vec<u32>,
    /// Whatever else its NLRI has beside the key.
    pub nlri_fields: Option<String>,
}

impl BestChange {
    fn of(occasion: Occasion, row: Row<'_>) -> BestChange {
        let new = row.new.and_then(|(from, attrs)| {
            with_format!(occasion.family, F => {
                let (key, payload) = F::read(&mut Reader::new(row.nlri))?;
                let (labels, nlri_fields) = (F::labels(&key, payload), F::fields(&key, payload));
                Some(BestPath { from, attrs: attrs.to_vec(), labels, nlri_fields })
            })
        });
        BestChange {
            key: row.key,
            occasion,
            causes: row.causes,
            old: row.old,
            new,
        }
    }

    fn bytes(&self) -> usize {
        self.new.as_ref().map_or(0, |it| it.attrs.len())
    }
}

impl RouteHistory {
    /// The changes of the `wanted` routes from a time on, in the order of the log: the last `most`, or as many as
    /// have `most_bytes` of attributes. With them comes the number of earlier ones.
    pub fn changes(
        &self,
        wanted: impl Fn(&Key) -> bool,
        since_ms: u64,
        (most, most_bytes): (usize, usize),
    ) -> (Vec<BestChange>, u64) {
        // Merged changes are not stored in order.
        let (mut found, mut count, mut bytes) = (BTreeMap::new(), 0, 0);
        self.for_each(since_ms, |entry| {
            entry.for_each_row(&wanted, |row| {
                let change = BestChange::of(entry.occasion, row);
                (count, bytes) = (count + 1, bytes + change.bytes());
                found.insert((entry.occasion.index, count), change);
                while found.len() > most || found.len() > 1 && bytes > most_bytes {
                    bytes -= found.pop_first().map_or(0, |it| it.1.bytes());
                }
            });
        });
        let earlier = count - found.len() as u64;
        (found.into_values().collect(), earlier)
    }
}
