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
use crate::restart::senders::Outage;
use crate::view::View;

/// The oldest outage is forgotten beyond these (I9).
const MOST_OUTAGES: usize = 1 << 10;
const MOST_PEERS: usize = 1 << 18;
/// By then a node that has entered service has been told all that any other knows.
const TELLING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Outages {
    /// The oldest first.
    pub(super) all: Vec<Outage>,
    /// The peers of those that matter, when the sessions were last told.
    pub(super) cut_off: BTreeSet<IpAddr>,
    /// Those of them whose End-of-RIB waits no longer.
    pub(super) excused: BTreeSet<IpAddr>,
    /// The sources whose whole tables this node's first vote in the partial restart covers.
    pub(super) voted_on: BTreeSet<IpAddr>,
    has_changed: bool,
    /// For how long this node has been in service, or at least `TELLING_TIME` once it has all outages.
    served: Duration,
    /// That of any peer, and the version of the configuration that it is from.
    longest_hold_time: Option<(Duration, u64)>,
}

impl Outage {
    fn with(mut self, other: Outage) -> Outage {
        self.peers.extend(other.peers);
        self.sources.extend(other.sources);
        self.former_sources.extend(other.former_sources);
        self.kept_for = self.kept_for.max(other.kept_for);
        self.age = self.age.min(other.age);
        self.is_unconfirmed &= other.is_unconfirmed;
        self.returned.extend(other.returned);
        (other.idle.into_iter()).for_each(|(source, idle)| self.note_life(source, idle));
        self
    }

    /// If that is one of its sources, it has been idle for so long at most.
    pub(super) fn note_life(&mut self, source: IpAddr, idle: Duration) {
        if self.sources.contains(&source) {
            let known = self.idle.entry(source).or_insert(idle);
            *known = idle.min(*known);
        }
    }

    /// For how long the first peer to return has waited.
    pub(super) fn longest_wait(&self) -> Duration {
        self.returned.values().copied().max().unwrap_or_default()
    }

    pub(super) fn matters(&self) -> bool {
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
        for outage in &mut self.all {
            outage.returned.remove(&peer);
            if had_routes && outage.former_sources.remove(&peer) {
                outage.peers.insert(peer);
                outage.sources.insert(peer);
            }
        }
        self.excused.remove(&peer);
        let first = self.all.partition_point(|it| it.age > silence);
        let overlapping = self.all.drain(first..).reduce(Outage::with);
        let mut outage = overlapping.unwrap_or_default();
        outage.peers.insert(peer);
        outage.sources.extend(had_routes.then_some(peer));
        outage.kept_for = outage.kept_for.max(Duration::from_secs(kept_s.into()));
        (outage.age, outage.is_unconfirmed) = (Duration::ZERO, false);
        self.all.push(outage);
        let size = |it: &Outage| it.peers.len() + it.former_sources.len();
        if self.all.len() > MOST_OUTAGES || self.all.iter().map(size).sum::<usize>() > MOST_PEERS {
            let at = self
                .all
                .iter()
                .position(|it| !it.matters())
                .filter(|&at| at + 1 < self.all.len());
            self.all.remove(at.unwrap_or(0));
        }
        self.has_changed = true;
    }

    pub(super) fn handle_return(&mut self, peer: IpAddr) {
        for outage in self.all.iter_mut().filter(|it| it.peers.contains(&peer)) {
            outage.returned.entry(peer).or_default();
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.served >= TELLING_TIME
    }

    /// Adds those that another node knows. Unconfirmed ones count only until some list is complete,
    /// as their waiting times could end a later wait early.
    pub(super) fn merge(&mut self, mut others: Vec<Outage>, are_complete: bool) {
        if are_complete || self.is_complete() {
            let had = self.all.len();
            self.all.retain(|it| !it.is_unconfirmed);
            others.retain(|it| !it.is_unconfirmed);
            self.has_changed |= self.all.len() < had;
            self.served = TELLING_TIME;
        }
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

    pub(super) fn replace(&mut self, all: Vec<Outage>) {
        (self.all, self.has_changed) = (all, true);
    }

    /// A node that is out of service misses the returns, and is told again by the others.
    /// But those may leave service before they have told it.
    pub(super) fn handle_new_tenure(&mut self) {
        (self.all.iter_mut()).for_each(|it| it.is_unconfirmed = true);
        self.has_changed |= !self.all.is_empty();
        (self.excused, self.voted_on, self.served) = Default::default();
    }

    pub(super) fn clear(&mut self) {
        self.handle_new_tenure();
        self.all.clear();
    }

    /// Those from which some peer has returned.
    pub(super) fn with_returns(&self) -> impl Iterator<Item = &Outage> {
        (self.all.iter()).filter(|it| !it.returned.is_empty() && it.matters())
    }

    pub(super) fn awaited(&self) -> impl Iterator<Item = &IpAddr> {
        self.with_returns().flat_map(|it| &it.sources)
    }

    pub(super) fn longest_wait(&self) -> Duration {
        (self.with_returns().map(Outage::longest_wait).max()).unwrap_or_default()
    }

    /// Lets these peers have End-of-RIB before their outage is over. Each counts as idle for `idle` at most.
    pub(super) fn excuse(&mut self, peers: BTreeSet<IpAddr>, idle: Duration) {
        for peer in peers.into_iter().filter(|&it| self.excused.insert(it)) {
            (self.all.iter_mut()).for_each(|it| it.note_life(peer, idle));
            self.has_changed = true;
        }
    }

    /// A restart has ended. For the sources that are still missing, `rule` names the returned peers that stay in the outage.
    pub(super) fn release(&mut self, rule: impl Fn(&Outage) -> BTreeSet<IpAddr>) {
        self.all.retain_mut(|it| {
            let awaited = it.sources.clone();
            it.sources = &awaited - &std::mem::take(&mut it.whole);
            let staying = rule(it);
            for (peer, _) in it
                .returned
                .extract_if(.., |peer, _| !staying.contains(peer))
            {
                it.peers.remove(&peer);
                it.sources.remove(&peer);
            }
            it.former_sources.extend(awaited.difference(&it.sources));
            // A source with a longer hold time may yet join those that are still away.
            if it.sources.is_empty() {
                it.peers.retain(|peer| it.returned.remove(peer).is_none());
            }
            !it.peers.is_empty()
        });
        self.has_changed = true;
    }

    fn longest_hold_time(&mut self, view: &View) -> Duration {
        let version = view.map.settings_version;
        self.longest_hold_time.take_if(|it| it.1 != version);
        let find = || {
            let all = view.config.peers().map(|(_, it)| it.group.hold_time);
            (Duration::from_secs(all.fold(0, u16::max).into()), version)
        };
        self.longest_hold_time.get_or_insert_with(find).0
    }

    pub(super) fn tick(&mut self, view: &View) {
        let longest = super::deferral_time(view);
        let had = self.all.len();
        // Until then another peer of the same outage may time out. A hold timer can stand still for a while.
        let last_loss = self.longest_hold_time(view) * 5 / 2;
        if view.tenure().is_some() {
            self.served += TICK;
        }
        let is_complete = self.is_complete();
        self.all.retain_mut(|it| {
            it.age += TICK;
            it.is_unconfirmed &= !is_complete;
            (it.returned.values_mut().chain(it.idle.values_mut())).for_each(|time| *time += TICK);
            let is_awaited = it.matters() && !it.returned.is_empty();
            !longest.is_zero() && (is_awaited || it.age < last_loss.max(it.kept_for + longest))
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
            self.cut_off = peers.copied().collect();
            self.excused.retain(|it| self.cut_off.contains(it));
            Arc::new(&self.cut_off - &self.excused)
        })
    }
}
