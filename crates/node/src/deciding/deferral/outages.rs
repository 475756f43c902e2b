//! Which peers may keep routes whose sources are only out of reach.
//!
//! No node can tell a dead peer from a broken path to it. But if a client and a source fall silent
//! together, the client hears of no withdrawal and keeps the source's routes, whatever the cause.
//! Its next End-of-RIB must therefore wait for that source. All other peers are served as usual.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bgp::Family;

use crate::clock::TICK;
use crate::senders::Outage;
use crate::view::View;

/// The oldest outage is forgotten beyond these (I9).
const MOST_OUTAGES: usize = 1 << 10;
const MOST_PEERS: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Outages {
    /// The oldest first.
    pub(super) all: Vec<Outage>,
    /// The peers of those that matter, as the sessions were last told.
    pub(super) cut_off: Arc<BTreeSet<IpAddr>>,
    has_changed: bool,
}

impl Outage {
    fn with(mut self, other: Outage) -> Outage {
        self.peers.extend(other.peers);
        self.sources.extend(other.sources);
        self.kept_for = self.kept_for.max(other.kept_for);
        self.age = self.age.min(other.age);
        self.is_over |= other.is_over;
        self.is_awaited |= other.is_awaited;
        self
    }

    fn matters(&self) -> bool {
        self.peers.len() > 1 && !self.sources.is_empty() && !self.kept_for.is_zero()
    }
}

impl Outages {
    pub(super) fn handle_loss(
        &mut self,
        peer: IpAddr,
        had_routes: bool,
        silence: Duration,
        view: &View,
    ) {
        let offer = (view.config.peer(peer)).and_then(|it| it.group.graceful_restart);
        let kept_s = offer.map_or(0, |it| {
            let stale_times = Family::ALL.into_iter().map(|family| it.stale_time(family));
            u32::from(it.restart_time) + stale_times.fold(0, u32::max)
        });
        let first = self.all.partition_point(|it| it.age > silence);
        let overlapping = self.all.drain(first..).reduce(Outage::with);
        let mut outage = overlapping.unwrap_or_default();
        outage.peers.insert(peer);
        outage.sources.extend(had_routes.then_some(peer));
        outage.kept_for = outage.kept_for.max(Duration::from_secs(kept_s.into()));
        outage.age = Duration::ZERO;
        self.all.push(outage);
        if self.all.len() > MOST_OUTAGES
            || self.all.iter().map(|it| it.peers.len()).sum::<usize>() > MOST_PEERS
        {
            self.all.remove(0);
        }
        self.has_changed = true;
    }

    pub(super) fn handle_return(&mut self, peer: IpAddr) {
        (self.all.iter_mut()).for_each(|it| it.is_over |= it.peers.contains(&peer));
    }

    /// Adds those that another node knows.
    pub(super) fn merge(&mut self, others: Vec<Outage>) {
        for other in others {
            let same = self
                .all
                .extract_if(.., |it| !it.peers.is_disjoint(&other.peers));
            let outage = Vec::from_iter(same).into_iter().fold(other, Outage::with);
            self.all.push(outage);
            self.has_changed = true;
        }
        self.all.sort_by_key(|it| std::cmp::Reverse(it.age));
    }

    /// A node that is out of service misses the returns, and is told again by the others.
    pub(super) fn clear(&mut self) {
        self.has_changed |= !std::mem::take(&mut self.all).is_empty();
    }

    /// The sources of the outages from which some peer has returned.
    pub(super) fn awaited(&self) -> impl Iterator<Item = &IpAddr> {
        let over = self.all.iter().filter(|it| it.is_over && it.matters());
        over.flat_map(|it| &it.sources)
    }

    /// An outage is dropped when the restart that waits for it ends. One that this node has `answered` waits for no more.
    pub(super) fn tick(&mut self, view: &View, has_answered: bool) {
        let restart = &view.map.restart;
        let longest = Duration::from_secs(view.config.restart.deferral_time.into());
        let had = self.all.len();
        self.all.retain_mut(|it| {
            it.age += TICK;
            it.is_awaited |= restart.is_running() && it.is_over && it.matters() && !has_answered;
            let most = if it.is_over && !it.matters() {
                longest
            } else {
                it.kept_for + longest
            };
            match it.is_awaited {
                true => restart.is_running(),
                false => it.age < most && !longest.is_zero(),
            }
        });
        self.has_changed |= self.all.len() < had;
    }

    /// The peers whose End-of-RIB must wait, if they may have changed.
    pub(crate) fn poll_cut_off(&mut self) -> Option<Arc<BTreeSet<IpAddr>>> {
        std::mem::take(&mut self.has_changed).then(|| {
            let peers = self
                .all
                .iter()
                .filter(|it| it.matters())
                .flat_map(|it| &it.peers);
            self.cut_off = Arc::new(peers.copied().collect());
            Arc::clone(&self.cut_off)
        })
    }
}
