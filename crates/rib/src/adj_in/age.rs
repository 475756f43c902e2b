//! When each route last changed. Only operators are shown that (I6).

use std::net::IpAddr;

use bgp::{AttrView, Key, WireRoute, with_format};
use serde::{Deserialize, Serialize};

use super::{AdjIn, Routes};
use crate::family::{TableFormat, typed};

/// The time that announced routes get, in seconds since 1970.
#[derive(Clone, Copy, Debug)]
pub enum Stamp {
    /// That of an UPDATE. A route that it only repeats keeps its own.
    IfChanged(u32),
    /// That which the routes have on another node.
    Copied(u32),
}

impl Default for Stamp {
    fn default() -> Stamp {
        Stamp::IfChanged(0)
    }
}

/// One of the paths that a peer with ADD-PATH may have to a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WhichPath {
    /// The one with this path id, which is zero without ADD-PATH.
    Id(u32),
    /// The only one, or else that with this next hop.
    NextHop(Option<IpAddr>),
}

impl AdjIn {
    /// Routes that are announced from now on get this time.
    #[inline]
    pub fn set_stamp(&mut self, stamp: Stamp) {
        self.stamp = stamp;
    }

    /// When a path last changed. None if it is gone, or may be one of several whose times differ.
    pub fn time_of(&self, key: &Key, which: WhichPath) -> Option<u32> {
        let Routes { parts, totals, .. } = self.routes.as_deref()?;
        with_format!(key.family(), F => {
            let (parts, key) = (parts.of::<F>(key.family()), typed::<F>(key));
            let part = parts.get(F::shard(&key))?;
            let next_hop = match which {
                WhichPath::Id(id) => return Some(part.get(&key, id)?.time_s),
                WhichPath::NextHop(next_hop) => next_hop,
            };
            let all = || part.path_ids(&key).filter_map(|id| part.get(&key, id));
            let next_hop_of = |set| Some(AttrView::new(totals.sets.bytes(set)).ok()?.next_hop());
            let alike = all().filter(|held| next_hop_of(held.set) == next_hop);
            common(all().map(|held| held.time_s)).or_else(|| common(alike.map(|held| held.time_s)))
        })
    }

    /// The same for the route that has the key and the path id of `name`.
    pub(super) fn time_of_route(&self, name: WireRoute<'_>) -> Option<u32> {
        with_format!(name.family, F => {
            let (parts, name) = (self.routes.as_ref()?.parts.of::<F>(name.family), name.parse::<F>()?);
            Some(parts.get(F::shard(&name.key))?.get(&name.key, name.path_id)?.time_s)
        })
    }
}

fn common(mut times: impl Iterator<Item = u32>) -> Option<u32> {
    let first = times.next()?;
    times.all(|time_s| time_s == first).then_some(first)
}

#[cfg(test)]
mod tests {
    use bgp::{Attributes, ByFamily, Ipv4, Route, RouteBuffer};

    use super::*;

    #[test]
    fn a_path_is_as_old_as_its_last_change_also_on_a_new_copy() {
        let (key, mut routes) = ("10.0.0.0/8".parse::<Key>().unwrap(), AdjIn::default());
        let hop = |last: u8| IpAddr::from([192, 0, 2, last]);
        let announce = |routes: &mut AdjIn, path_id, last, time_s| {
            let list = RouteBuffer::of(&[Route::<Ipv4>::named(typed::<Ipv4>(&key), path_id)]);
            routes.set_stamp(Stamp::IfChanged(time_s));
            let attrs = Attributes::new(hop(last)).to_bytes();
            routes.announce(&attrs, list.routes().unwrap(), |_, _| {});
        };
        for (path_id, last, time_s) in [(1, 1, 10), (2, 1, 20), (3, 1, 30), (1, 1, 40), (2, 2, 50)]
        {
            announce(&mut routes, path_id, last, time_s);
        }
        // The copy has missed that a path went and came back.
        let (shard, mut copy) = (crate::shard_of(key.clone()), AdjIn::default());
        announce(&mut copy, 3, 1, 5);
        let mut list = routes.list_by_age(shard);
        let bytes = routes.copy_routes(&mut list, ByFamily::all(0), usize::MAX);
        copy.add_copy(shard, &bytes).unwrap();
        for each in [routes, copy] {
            let by_id = [1, 2, 3, 4].map(|id| each.time_of(&key, WhichPath::Id(id)));
            assert_eq!(by_id, [Some(10), Some(50), Some(30), None]);
            let by_hop = [1, 2].map(|last| each.time_of(&key, WhichPath::NextHop(Some(hop(last)))));
            assert_eq!(by_hop, [None, Some(50)]);
        }
    }
}
