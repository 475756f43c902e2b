//! Reading one state of the BGP-LS routes while they change.
//!
//! The Loc-RIB is read in pieces, and the changes that it has recorded meanwhile are replayed. Even that
//! state may have a link's withdrawal, and lack the link that came before it, as their shards decide apart.
//! So all owners then *flush* what had been acknowledged by then. Of the changes that come with that,
//! only those count that take no path away. The others wait for the next read (I8).

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use bgp::{AttrView, Attributes, Key};
use guard::planted::{self, Site};
use rib::Decided;

use super::link_state::Record;
use super::topology::{TOO_LARGE, Topology};

pub(super) struct Route {
    pub(super) source: IpAddr,
    /// The router that has exported it, which may be behind a reflector.
    pub(super) originator: IpAddr,
    /// It has LLGR_STALE, so it may describe an IGP of hours ago. No finished read has such a route.
    pub(super) is_stale: bool,
    pub(super) record: Option<Record>,
}

impl Route {
    fn of(key: &[u8], decided: &Decided) -> Option<Route> {
        let path = decided.decision().best()?;
        planted::spring(Site::Topology, path.attrs);
        let attrs = AttrView::new(path.attrs).ok()?;
        let parsed = Attributes::parse(path.attrs).ok()?;
        Some(Route {
            source: path.source,
            originator: parsed.originator_id.map_or(path.source, IpAddr::from),
            is_stale: parsed.is_stale(),
            record: Record::read(key, attrs.link_state()),
        })
    }

    fn may_take_paths_away(&self) -> bool {
        self.is_stale || self.record.as_ref().is_none_or(Record::forbids_transit)
    }
}

/// The best path of each BGP-LS route.
#[derive(Default)]
pub struct Snapshot {
    pub(super) routes: BTreeMap<Box<[u8]>, Route>,
    /// How many more have been left out as long-lived stale.
    pub(super) stale_routes: usize,
    key_bytes: usize,
    is_flushing: bool,
    /// Some changes wait for the next read.
    pub(super) is_changing: bool,
}

impl Snapshot {
    /// Sets or removes one route. An error says why the last costs must stay.
    pub fn take(&mut self, key: &Key, decided: Option<&Decided>) -> Result<(), String> {
        if let Key::Opaque(key) = key {
            self.set(key.bytes(), guarded(|| Route::of(key.bytes(), decided?))?);
        }
        Ok(())
    }

    pub(super) fn set(&mut self, key: &[u8], route: Option<Route>) {
        let is_known = self.routes.contains_key(key);
        if self.is_flushing && is_known && route.as_ref().is_none_or(Route::may_take_paths_away) {
            self.is_changing = true;
            return;
        }
        self.key_bytes += key.len() * usize::from(route.is_some());
        self.key_bytes -= key.len() * usize::from(is_known);
        match route {
            Some(route) => self.routes.insert(key.into(), route),
            None => self.routes.remove(key),
        };
    }

    /// The memory that the routes' keys take.
    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    /// From now on, changes that take a path away wait for the next read.
    pub fn begin_flush(&mut self) {
        self.is_flushing = true;
    }

    /// Ends the read. A peer whose routes say nothing of an IGP is no source, and can freeze no costs.
    pub fn finish(mut self) -> Snapshot {
        self.routes.retain(|_, route| route.record.is_some());
        self.stale_routes = self
            .routes
            .extract_if(.., |_, route| route.is_stale)
            .count();
        self
    }

    /// The peers that the best paths are from.
    pub(super) fn sources(&self) -> BTreeSet<IpAddr> {
        self.routes.values().map(|it| it.source).collect()
    }

    pub(super) fn topology(&self) -> Topology {
        let mut topology = Topology::default();
        for record in self.routes.values().filter_map(|it| it.record.as_ref()) {
            guard::progress();
            topology.add(record);
        }
        topology
    }
}

/// A bug would otherwise end this node, and then each that takes its place (I13).
pub(super) fn guarded<T>(work: impl Fn() -> T) -> Result<T, String> {
    let slowly = || {
        guard::expect(guard::Pace::Slow);
        work()
    };
    let outcome = guard::confirm(|| guard::run(slowly));
    outcome.map_err(|bug| format!("the BGP-LS routes have caused {bug}"))
}

/// Why there are no new costs.
pub enum Unread {
    /// That stays so until the routes or their producers change.
    Refused(String),
    /// Another attempt may succeed.
    Later(String),
}

impl Unread {
    /// The routes exceed [their share](super::most_bytes) of the memory budget.
    pub fn too_large() -> Unread {
        Unread::Refused(TOO_LARGE.to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::igp::link_state::{Link, Node, Origin, PathType, Statement};

    fn node(number: u8) -> Node {
        Node {
            instance: [0; 8],
            igp_id: [number; 6].into(),
        }
    }

    fn route(from: u8, says: Statement) -> Option<Route> {
        let record = Some(Record {
            node: node(from),
            scope: from.into(),
            says,
        });
        Some(Route {
            source: [10, 0, 0, 1].into(),
            originator: [10, 0, 0, 1].into(),
            is_stale: false,
            record,
        })
    }

    fn link(snapshot: &mut Snapshot, a: u8, b: u8) {
        for (from, to) in [(a, b), (b, a)] {
            let says = Statement::Link(node(to), Link::InDefaultTopology(10));
            snapshot.set(&[from, to], route(from, says));
        }
    }

    fn reached(mut snapshot: Snapshot) -> u32 {
        let root = IpAddr::from([10, 0, 0, 1]);
        snapshot.set(
            &[],
            route(
                1,
                Statement::Prefix(root.into(), Origin::Own, PathType::IntraArea, 0),
            ),
        );
        let roots = vec![(config::LocationId::OWN, vec![root])];
        snapshot
            .topology()
            .costs(&roots, usize::MAX)
            .unwrap()
            .1
            .routers
    }

    #[test]
    fn a_flush_brings_new_links_and_takes_none_away() {
        let mut snapshot = Snapshot::default();
        link(&mut snapshot, 1, 2);
        link(&mut snapshot, 1, 3);
        snapshot.set(&[1, 3], None);
        snapshot.is_flushing = true;
        link(&mut snapshot, 2, 4);
        snapshot.set(&[1, 2], None);
        assert!(snapshot.is_changing);
        assert_eq!(reached(snapshot), 3);
    }
}
