//! Reading one state of the BGP-LS routes while they change.
//!
//! The Loc-RIB is read in pieces, and the changes that it has recorded meanwhile are replayed. Even that
//! state may have a link's withdrawal, and lack the link that came before it, as their shards decide apart.
//! So all owners then *flush* what had been acknowledged by then. Of the changes that come with that,
//! only those count that take no path away. The others wait for the next read (I8).

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use bgp::{AttrView, Attributes, Key};
use futures_util::future::join_all;
use guard::planted::{self, Site};
use node::{Flushed, Worker};
use rib::inspect::{Keys, Window};
use rib::{Decided, SHARDS, ShardId};
use tokio::time::{sleep, timeout};

use super::link_state::Record;
use super::questions::Ask;
use super::topology::{TOO_LARGE, Topology};
use super::{COMMIT_POLL, Log};
use crate::handle::{ANSWER_TIMEOUT, Handle, STATUS_POLL};

const SHARDS_PER_PIECE: u16 = 16;
const ROUTES_PER_PIECE: usize = 8192;
const BYTES_PER_PIECE: usize = 1 << 20;
const RECORDED_BYTES: usize = 4 << 20;
const FLUSH_TIME: Duration = Duration::from_secs(10);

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

#[derive(Default)]
pub(super) struct Snapshot {
    pub(super) routes: BTreeMap<Box<[u8]>, Route>,
    /// How many more have been left out as long-lived stale.
    pub(super) stale_routes: usize,
    key_bytes: usize,
    is_flushing: bool,
    /// Some changes wait for the next read.
    pub(super) is_changing: bool,
}

impl Snapshot {
    fn take(&mut self, key: &Key, decided: Option<&Decided>) -> Result<(), String> {
        if let Key::Opaque(key) = key {
            self.set(key.bytes(), guarded(|| Route::of(key.bytes(), decided?))?);
        }
        Ok(())
    }

    fn set(&mut self, key: &[u8], route: Option<Route>) {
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

    async fn replay(&mut self, log: Log<'_>, record_next: Option<usize>) -> Result<(), String> {
        let changes = log.ask(move |it| Some(it.record_link_state(record_next)));
        let changes = changes.await.ok_or("the BGP-LS routes change too fast")?;
        (changes.iter()).try_for_each(|(key, decided)| self.take(key, decided.as_ref()))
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

/// An error says why the last costs must stay.
pub(super) async fn read(log: Log<'_>, most_bytes: usize) -> Result<Snapshot, Unread> {
    let mut snapshot = Snapshot::default();
    log.ask(|it| Some(it.record_link_state(Some(RECORDED_BYTES))))
        .await;
    for first in (0..SHARDS as u16).step_by(SHARDS_PER_PIECE.into()) {
        let mut after = None;
        loop {
            let window = Window {
                keys: Keys::After(first..first + SHARDS_PER_PIECE, after),
                most_routes: ROUTES_PER_PIECE,
                most_bytes: BYTES_PER_PIECE,
                most_bytes_of_a_key: most_bytes,
            };
            let piece = log.ask(move |it| it.link_state(window)).await;
            for row in &piece.rows {
                (snapshot.take(&row.key, Some(&piece.decided(row)))).map_err(Unread::Refused)?;
            }
            if snapshot.key_bytes > most_bytes || piece.too_long.is_some() {
                return Err(Unread::Refused(TOO_LARGE.to_owned()));
            }
            after = piece.cut_at;
            if after.is_none() {
                break;
            }
        }
    }
    let complete = async {
        snapshot.replay(log, Some(RECORDED_BYTES)).await?;
        snapshot.is_flushing = true;
        let flushed = timeout(FLUSH_TIME, flush_all(log)).await;
        flushed.or(Err("some node is behind with the BGP-LS routes"))?;
        snapshot.replay(log, None).await
    };
    complete.await.map_err(Unread::Later)?;
    snapshot.stale_routes = snapshot.routes.extract_if(.., |_, it| it.is_stale).count();
    Ok(snapshot)
}

/// Why there are no new costs.
pub(super) enum Unread {
    /// That stays so until the routes or their producers change.
    Refused(String),
    /// Another attempt may succeed.
    Later(String),
}

async fn flush_all(log: Log<'_>) {
    let mut left = BTreeSet::from_iter(ShardId::all());
    let owners = async |shards: &BTreeSet<ShardId>| {
        let map = log.nodes.map().await?;
        let owner = |it: &ShardId| map.nodes.get(&map.shards.get(it.index())?.owner);
        Some(BTreeSet::from_iter(
            shards.iter().filter_map(owner).map(|it| it.name.clone()),
        ))
    };
    loop {
        let ask = async |node: String| {
            let replaced = async {
                sleep(STATUS_POLL).await;
                while owners(&left).await.is_some_and(|it| it.contains(&node)) {
                    sleep(STATUS_POLL).await;
                }
            };
            let is_own = node == *log.nodes.handle.name;
            tokio::select! {
                flushed = flush(&log.nodes.handle), if is_own => flushed,
                flushed = log.nodes.ask(&node, Ask::Flush), if !is_own => flushed,
                () = replaced => None,
            }
        };
        let answers = join_all(owners(&left).await.into_iter().flatten().map(ask)).await;
        for flushed in answers.into_iter().flatten() {
            left.retain(|it| !flushed.shards.contains(it));
            log.writer_once(move |it| it.applied >= flushed.index).await;
        }
        if left.is_empty() {
            return;
        }
        sleep(STATUS_POLL).await;
    }
}

/// Waits until the log has all BGP-LS announcements for this node's shards that have been acknowledged so far.
pub(super) async fn flush(handle: &Handle) -> Option<Flushed> {
    let thread = handle.threads.of_deciding();
    let begin = |it: &mut Worker, _| it.flush_link_state();
    handle.on_worker(thread, begin).await.ok()?;
    let end = async {
        loop {
            sleep(COMMIT_POLL).await;
            if let Ok(Some(it)) = handle.on_worker(thread, |it, _| it.flushed()).await {
                return it;
            }
        }
    };
    timeout(ANSWER_TIMEOUT, end).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outside::link_state::{Link, Node, Origin, Statement};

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
            route(1, Statement::Prefix(root.into(), Origin::Own, 0)),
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
