//! When the BGP-LS routes in the Loc-RIB can be taken for the IGP.
//!
//! A part of them would say that most next hops have gone. So the last costs stay while a producer's
//! table is on its way in or out, and for a while if many routers vanish at once.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::Prefix;
use rib::RoasAndCosts;
use rib::roas_and_costs::{CostSummary, CostTable, Extent, PrefixMetrics, Roots, roots_of};
use tracing::{info, warn};

use super::losses::{Provenance, is_torn, undescribed};
use super::snapshot::{Snapshot, Unread, guarded};
use super::topology::Topology;
use super::watch::{ImportWatch, LONGEST_DELAY, RefreshWatch, Watch};
use super::{Cluster, Now};

/// New costs can move most best paths. So the pause after them doubles while they keep coming (RFC 8405).
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// For so long, the loss of over a third of the routers is taken for a fault of the feed.
const DOUBT_TIME: Duration = Duration::from_secs(300);
/// Routers that are only cut off have withdrawn their ends of the links by then. OSPF may take 5 s.
const ROOT_DOUBT_TIME: Duration = Duration::from_secs(15);
/// A site that dies with its producers looks like producers that will return, and P3 allows no longer wait.
const FEED_DOUBT_TIME: Duration = Duration::from_secs(25);
/// After a cold start, a producer may take this much longer than the first: RFC 4271's ConnectRetryTime.
const RETURN_TIME: Duration = Duration::from_secs(120);
/// A change of `routers` waits for so long at most for a topology. A table without End-of-RIB takes 10 s.
const PENDING_TIME: Duration = Duration::from_secs(12);
/// The loss of so many routers is laid to the feed only if a producer has left, and no other is a witness.
const FEW_ROUTERS: u32 = 2;

const IMPORT_CHANGES: &str = "a change of the configuration is being applied to the BGP-LS routes";

/// What a [`Learner`] needs from its caller, before it is polled again.
pub enum Action {
    /// Read the BGP-LS routes, and call [`Learner::on_read`].
    Read,
    /// Commit this to the log, and call [`Learner::on_commit`].
    Commit(Box<Update>),
}

/// The costs as they should be.
pub struct Update {
    summary: CostSummary,
    /// None if the last ones stay.
    table: Option<CostTable>,
    /// Those from the roots before a change of the configuration.
    former: Option<CostTable>,
    /// What the table was found from, if that was the nodes' kernels.
    metrics: BTreeMap<Prefix, PrefixMetrics>,
}

impl Update {
    pub(super) fn of(summary: CostSummary, table: Option<CostTable>) -> Update {
        Update {
            summary,
            table,
            former: None,
            metrics: BTreeMap::new(),
        }
    }

    pub(super) fn with_metrics(self, metrics: BTreeMap<Prefix, PrefixMetrics>) -> Update {
        Update { metrics, ..self }
    }

    /// Edits what the log has.
    pub fn apply(&self, log: &mut RoasAndCosts) {
        log.set_cost_summary(self.summary.clone());
        if let Some(mut table) = self.table.clone() {
            // Those of still earlier roots, and any that can no longer be found, stay as they are.
            let kept = (self.summary.former.as_ref()).and_then(|_| log.cost_table());
            for other in self.former.iter().chain(&kept) {
                table.join(other);
            }
            log.set_costs(table);
            log.set_node_metrics(&self.metrics);
        }
    }
}

/// Turns BGP-LS routes into costs, for one term of one writer.
pub struct Learner {
    /// That of the present call.
    now: Now,
    /// The pause after the costs last changed, and when that was.
    pause: Duration,
    published: Instant,
    /// Found by the last poll.
    has_new_roots: bool,
    most_bytes: usize,
    /// All that the next writer needs to go on from here (I16).
    summary: CostSummary,
    watch: Watch,
    import: ImportWatch,
    refresh: RefreshWatch,
    /// That of the costs in force, unless they are an earlier writer's.
    topology: Option<Topology>,
    /// Who had exported that.
    provenance: Option<Provenance>,
    /// The most routers without a Node NLRI since the table was torn.
    most_undescribed: u32,
    /// After a cold start, the saved costs of the prefixes that no producer has exported since.
    restored: Option<CostTable>,
}

/// Completes costs that lack some producer's part with the `restored` ones, which lose the prefixes that are back.
pub fn fill_gaps(mut table: CostTable, restored: Option<&mut CostTable>) -> CostTable {
    table.extent = Extent::Partial;
    if let Some(restored) = restored.filter(|it| it.columns == table.columns) {
        restored.rows.retain(|it, _| !table.rows.contains_key(it));
        table.rows.extend(restored.rows.clone());
        table.extent = Extent::Restored;
    }
    table
}

/// Makes what was `found` the measure of later losses.
fn count_from_wanted(summary: &mut CostSummary, found: &CostSummary) {
    (summary.routers, summary.described_routers) = (found.routers, found.described_routers);
    summary.other_routers = found.other_routers;
    summary.counted_from = summary.wanted[0].1.clone();
}

/// Returns whether a producer that has taken more than `few` routers with it still has time to return.
fn review_departed(
    summary: &mut CostSummary,
    sources: &BTreeSet<IpAddr>,
    (found, few): (&CostSummary, u32),
    now: Duration,
) -> bool {
    let until = |it| {
        (
            it,
            summary
                .departed
                .get(&it)
                .copied()
                .unwrap_or((now + FEED_DOUBT_TIME).as_secs()),
        )
    };
    summary.departed = (&summary.sources | &summary.originators)
        .difference(sources)
        .copied()
        .map(until)
        .collect();
    (summary.routers > found.routers + few
        || summary.other_routers > found.other_routers + FEW_ROUTERS)
        && summary.known_routers > found.known_routers + few
        && summary.departed.values().any(|&it| it > now.as_secs())
}

/// The first costs after a cold start are partial until the sources or the routers are back.
fn review_expected(summary: &mut CostSummary, now: Duration) {
    let mut until = summary
        .expected_until
        .unwrap_or((now + RETURN_TIME).as_secs());
    let reached = summary.routers + summary.other_routers;
    summary.expected.take_if(|(sources, routers)| {
        let missing = sources.difference(&summary.sources).count() as u32;
        // Each missing producer may be one of the routers, and dead, or may have a small area of its own.
        if reached + missing >= *routers {
            until = until.min((now + FEED_DOUBT_TIME).as_secs());
        }
        missing == 0 || reached >= *routers || now.as_secs() >= until
    });
    summary.expected_until = summary.expected.as_ref().and(Some(until));
}

impl Learner {
    /// Goes on from the last writer's `summary`, and after a cold start from the `restored` costs.
    pub fn new(
        summary: CostSummary,
        restored: Option<CostTable>,
        most_bytes: usize,
        cluster: &Cluster,
        now: Now,
    ) -> Learner {
        let (mut watch, mut import) = (Watch::new(now.steady), ImportWatch::default());
        watch.inherited = summary.trusted.clone();
        import.is_uniform(cluster);
        Learner {
            now,
            pause: FIRST_PAUSE,
            published: now.steady,
            has_new_roots: false,
            most_bytes,
            summary,
            watch,
            import,
            refresh: RefreshWatch::default(),
            topology: None,
            provenance: None,
            most_undescribed: 0,
            restored,
        }
    }

    /// Whether a producer is still sending its table. The caller must then [report outages](Self::on_outage).
    pub fn awaits_a_table(&self, cluster: &Cluster) -> bool {
        (cluster.producers.iter()).any(|producer| !self.watch.trusted.contains(producer))
    }

    /// The cluster could take no input until now, so its quiet is not the producers'.
    pub fn on_outage(&mut self, now: Now) {
        self.watch.note_outage(now.steady);
    }

    /// To be called every [`POLL`](super::POLL).
    pub fn poll(&mut self, cluster: &Cluster, now: Now) -> Option<Action> {
        self.now = now;
        let is_uniform = self.import.is_uniform(cluster);
        self.has_new_roots = self.follow_roots(cluster);
        if now.steady - self.published < self.pause && !self.has_new_roots {
            return None;
        }
        let changes = cluster.link_state_changes;
        let is_due = self.watch.is_due(changes, &cluster.producers, now.steady)
            || self.has_new_roots
            || self.end_doubt()
            || self.forget_removed(&cluster.config);
        if !is_due {
            return None;
        }
        (self.summary.pending_until).take_if(|until| *until <= now.unix.as_secs());
        Some(match is_uniform || self.is_pending() {
            true => Action::Read,
            false => self.commit(Err(Unread::Later(IMPORT_CHANGES.to_owned()))),
        })
    }

    /// Takes the outcome of [`Action::Read`].
    pub fn on_read(
        &mut self,
        snapshot: Result<Snapshot, Unread>,
        cluster: &Cluster,
        now: Now,
    ) -> Action {
        self.now = now;
        let found = self.compute(snapshot, cluster);
        self.commit(found)
    }

    /// Takes the outcome of [`Action::Commit`].
    pub fn on_commit(&mut self, have_costs_changed: bool, now: Now) {
        if have_costs_changed {
            self.pause = match now.steady - self.published < 2 * self.pause + LONGEST_DELAY {
                true => LONGEST_PAUSE.min(2 * self.pause),
                false => FIRST_PAUSE,
            };
            self.published = now.steady;
        }
    }

    fn commit(&mut self, found: Result<Option<CostTable>, Unread>) -> Action {
        let table = self.conclude(found);
        let is_partial = self.summary.expected.is_some();
        self.restored.take_if(|_| !is_partial);
        let table = table.map(|table| match is_partial {
            true => fill_gaps(table, self.restored.as_mut()),
            false => table,
        });
        Action::Commit(Box::new(Update {
            former: table.as_ref().and_then(|_| self.former_costs()),
            ..Update::of(self.summary.clone(), table)
        }))
    }

    /// Returns whether other costs are needed. Those of the last roots stay until no shard decides by them.
    fn follow_roots(&mut self, cluster: &Cluster) -> bool {
        let (roots, summary) = (roots_of(&cluster.config), &mut self.summary);
        let is_new = roots != summary.wanted;
        let last = std::mem::replace(&mut summary.wanted, roots);
        if cluster.has_reached_config {
            return summary.former.take().is_some() || is_new;
        }
        if is_new {
            summary.former = Some(last).filter(|it| !it.is_empty());
            summary.pending_until = self
                .topology
                .is_none()
                .then(|| (self.now.unix + PENDING_TIME).as_secs());
        }
        is_new
    }

    fn former_costs(&self) -> Option<CostTable> {
        let (topology, roots) = self.topology.as_ref().zip(self.summary.former.as_ref())?;
        Some(self.costs_in(topology, roots).ok()?.0)
    }

    /// Whether shards wait for the first read. Until then they import the BGP-LS routes as before the change.
    fn is_pending(&self) -> bool {
        self.summary.pending_until.is_some()
    }

    /// Returns true once, when a time of doubt is over.
    fn end_doubt(&mut self) -> bool {
        let now_s = self.now.unix.as_secs();
        let is_over = |until: &&mut u64| (1..=now_s).contains(*until);
        let CostSummary {
            doubted_until,
            root_doubted_until,
            torn_until,
            expected_until,
            pending_until,
            departed,
            ..
        } = &mut self.summary;
        let single = [
            doubted_until,
            root_doubted_until,
            torn_until,
            expected_until,
            pending_until,
        ]
        .into_iter()
        .flatten();
        single
            .chain(departed.values_mut())
            .find(is_over)
            .map(std::mem::take)
            .is_some()
    }

    /// Returns whether an expected source is no longer configured.
    fn forget_removed(&mut self, config: &config::Config) -> bool {
        (self.summary.expected.as_mut()).is_some_and(|(sources, _)| {
            sources
                .extract_if(.., |&it| config.peer(it).is_none())
                .count()
                > 0
        })
    }

    /// Brings the summary up to date, and returns the new costs if there are any.
    fn conclude(&mut self, found: Result<Option<CostTable>, Unread>) -> Option<CostTable> {
        let (reason, is_settled) = match found {
            Ok(None) => return None,
            Ok(Some(table)) => {
                self.summary.trusted = &self.watch.trusted | &self.watch.inherited;
                return Some(table);
            }
            Err(Unread::Refused(reason)) => (reason, true),
            Err(Unread::Later(reason)) => (reason, false),
        };
        match is_settled {
            true => self.summary.trusted = &self.watch.trusted | &self.watch.inherited,
            false => _ = self.watch.put_off(self.now.steady),
        }
        if self.summary.frozen.as_ref() != Some(&reason) {
            warn!("IGP costs stay as they are, as {reason}");
        }
        self.summary.frozen = Some(reason);
        let topology = self.topology.as_ref().filter(|_| self.has_new_roots)?;
        let (table, found) = self.costs_in(topology, &self.summary.wanted).ok()?;
        let is_disowned = guarded(|| topology.is_root_disowned(&self.summary.wanted[0].1)).ok()?;
        if is_disowned && self.is_large_loss(&found) {
            return None;
        }
        count_from_wanted(&mut self.summary, &found);
        self.summary.roots = found.roots;
        Some(table)
    }

    /// Whether other `igp.routers` explain what is no longer reached, as the last ones have lost little, or are gone.
    fn has_moved_root(&self, topology: &Topology) -> bool {
        let last = vec![(config::LocationId::OWN, self.summary.counted_from.clone())];
        self.summary.routers > 0
            && last[0] != self.summary.wanted[0]
            && !(self.costs_in(topology, &last)).is_ok_and(|it| self.is_large_loss(&it.1))
    }

    fn is_large_loss(&self, found: &CostSummary) -> bool {
        let before = self.summary.routers;
        before.saturating_sub(found.routers) > (before / 3).max(FEW_ROUTERS)
    }

    fn costs_in(
        &self,
        topology: &Topology,
        roots: &Roots,
    ) -> Result<(CostTable, CostSummary), String> {
        let is_root_dead = self.summary.root_doubted_until == Some(0);
        guarded(|| {
            let mut roots = roots.clone();
            roots[0]
                .1
                .retain(|&it| !(is_root_dead && topology.is_root_disowned(&[it])));
            topology.costs(&roots, self.most_bytes)
        })?
    }

    /// None if it waits for routes that are being withdrawn.
    fn compute(
        &mut self,
        snapshot: Result<Snapshot, Unread>,
        cluster: &Cluster,
    ) -> Result<Option<CostTable>, Unread> {
        if !self.import.is_uniform(cluster) && !self.is_pending() {
            return Err(Unread::Later(IMPORT_CHANGES.to_owned()));
        }
        let is_changing = snapshot.as_ref().is_ok_and(|it| it.is_changing);
        if is_changing && !self.watch.put_off(self.now.steady) && !self.has_new_roots {
            return Ok(None);
        }
        let snapshot = match snapshot {
            Err(later @ Unread::Later(_)) => return Err(later),
            read => read,
        };
        // The doubt runs only while a whole feed goes on showing the loss.
        let doubted_until = self.summary.doubted_until.take();
        let sources = snapshot.as_ref().map(|it| it.sources()).unwrap_or_default();
        let loading = (cluster.producers.iter()).filter(|it| !self.watch.trusted.contains(it));
        if let Some(it) = loading.clone().find(|it| sources.contains(&it.address)) {
            self.summary.weighed = &self.summary.weighed & &self.watch.trusted;
            let reason = format!("{} is still sending its BGP-LS routes", it.address);
            return Err(Unread::Refused(reason));
        }
        // These have no best path, and may never send End-of-RIB.
        let spare = loading.filter(|it| !it.is_whole);
        self.summary.weighed = self.watch.trusted.iter().chain(spare).copied().collect();
        let snapshot = snapshot?;
        let (routes, stale) = (snapshot.routes.len(), snapshot.stale_routes);
        if self.refresh.is_unfinished(routes, stale, self.now.steady) {
            let reason = "long-lived stale BGP-LS routes are being refreshed";
            return Err(Unread::Later(reason.to_owned()));
        }
        if sources.is_empty() {
            // The others' time begins when the first is back.
            self.summary.departed.clear();
            (self.summary.torn_until, self.summary.pending_until) = (None, None);
        }
        let ended =
            (sources.iter()).find(|&&it| cluster.producers.iter().all(|one| one.address != it));
        let topology = match ended {
            _ if cluster.producers.is_empty() => Err("no peer sends BGP-LS routes".to_owned()),
            _ if sources.is_empty() => Err(
                "no BGP-LS route has passed import, or all are long-lived stale or of no IGP"
                    .to_owned(),
            ),
            Some(source) => Err(format!("the BGP-LS session with {source} has ended")),
            None => guarded(|| snapshot.topology()),
        };
        let provenance = Provenance::of(&snapshot, self.provenance.as_ref());
        let table = topology.and_then(|it| self.adopt((it, provenance), sources, doubted_until));
        let table = table.map_err(Unread::Refused)?;
        self.refresh = RefreshWatch::after_adopting(routes, stale);
        Ok(Some(table))
    }

    /// Returns whether the table seems to be on its way out, and has lately gone on with that.
    fn review_torn(&mut self, found: &CostSummary) -> bool {
        let until =
            (self.summary.torn_until).filter(|_| undescribed(found) <= self.most_undescribed);
        if until.is_none() {
            self.most_undescribed = undescribed(found);
        }
        let until = until.unwrap_or((self.now.unix + FEED_DOUBT_TIME).as_secs());
        self.summary.torn_until = is_torn(&self.summary, found).then_some(until);
        self.summary.torn_until > Some(self.now.unix.as_secs())
    }

    fn adopt(
        &mut self,
        (topology, provenance): (Topology, Provenance),
        sources: BTreeSet<IpAddr>,
        doubted_until: Option<u64>,
    ) -> Result<CostTable, String> {
        self.summary.pending_until = None;
        let is_disowned = guarded(|| topology.is_root_disowned(&self.summary.wanted[0].1))?;
        self.summary.root_doubted_until.take_if(|_| !is_disowned);
        let (table, found) = self.costs_in(&topology, &self.summary.wanted)?;
        // Routers that were reached from the last root only have not vanished.
        if found.routers < self.summary.routers && !is_disowned && self.has_moved_root(&topology) {
            count_from_wanted(&mut self.summary, &found);
        }
        // A new writer does not know who had exported what.
        let lacks_witness = || {
            found.routers < self.summary.routers
                && self.provenance.as_ref().is_none_or(|last| {
                    provenance.lacks_witness(last, &topology.reached(&[found.roots[0].1]))
                })
        };
        let few = if guarded(lacks_witness)? {
            0
        } else {
            FEW_ROUTERS
        };
        let present = &sources | &provenance.originators;
        let awaits_departed =
            review_departed(&mut self.summary, &present, (&found, few), self.now.unix);
        let is_leaving = self.review_torn(&found);
        if self.is_large_loss(&found) || is_disowned && self.summary.routers == 0 {
            // A link that is coming up is one-way too, but no loss begins with it.
            if is_disowned && doubted_until.is_none() {
                let until = (self.now.unix + ROOT_DOUBT_TIME).as_secs();
                self.summary.root_doubted_until.get_or_insert(until);
            }
            let until = doubted_until.unwrap_or((self.now.unix + DOUBT_TIME).as_secs());
            self.summary.doubted_until = Some(until);
            if is_disowned && self.summary.root_doubted_until != Some(0) {
                return Err("most of the IGP has dropped its links to the root's part".to_owned());
            } else if self.now.unix.as_secs() < until {
                let count = self.summary.routers;
                return Err(format!(
                    "over a third of the {count} routers have vanished at once"
                ));
            }
        }
        let summary = &mut self.summary;
        if awaits_departed {
            return Err(
                "routers have vanished together with the peer that told of them".to_owned(),
            );
        }
        if is_leaving {
            return Err("routers that are still reached have lost their Node NLRI".to_owned());
        }
        if summary.frozen.take().is_some() || summary.routers == 0 {
            info!(
                "IGP costs follow BGP-LS, which has {} routers",
                found.routers
            );
        }
        count_from_wanted(summary, &found);
        summary.roots = found.roots;
        (summary.known_routers, summary.sources) = (found.known_routers, sources);
        summary.originators.clone_from(&provenance.originators);
        (summary.doubted_until, summary.torn_until) = (None, None);
        summary.departed.clear();
        review_expected(summary, self.now.unix);
        (self.topology, self.provenance) = (Some(topology), Some(provenance));
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summary(sources: &[u8], routers: u32) -> CostSummary {
        CostSummary {
            sources: sources.iter().map(|&it| [10, 0, 0, it].into()).collect(),
            routers,
            known_routers: routers,
            ..CostSummary::default()
        }
    }

    #[test]
    fn each_departed_source_is_awaited_once_for_its_own_time() {
        let mut last = summary(&[1, 2, 3], 30);
        let mut waits = |found: CostSummary, at| {
            review_departed(
                &mut last,
                &found.sources,
                (&found, FEW_ROUTERS),
                Duration::from_secs(at),
            )
        };
        assert!(waits(summary(&[1, 2], 26), 100));
        assert!(waits(summary(&[1], 22), 121) && waits(summary(&[1], 22), 145));
        assert!(!waits(summary(&[1, 2], 26), 145));
        assert!(!waits(summary(&[4], 30), 146));
    }

    #[test]
    fn bug_1339_a_producer_with_a_single_router_is_awaited_briefly() {
        let mut found = summary(&[1], 8);
        found.expected = Some((summary(&[1, 2], 0).sources, 9));
        let is_partial = |at| {
            review_expected(&mut found, Duration::from_secs(at));
            found.expected.is_some()
        };
        assert_eq!([100, 124, 125].map(is_partial), [true, true, false]);
    }

    #[test]
    fn costs_are_partial_until_the_sources_or_the_routers_are_back_or_time_is_up() {
        let is_partial = |mut found: CostSummary, at| {
            (found.expected, found.expected_until) =
                (Some((summary(&[1, 2], 0).sources, 9)), Some(200));
            review_expected(&mut found, Duration::from_secs(at));
            found.expected.is_some()
        };
        assert!(is_partial(summary(&[1], 5), 199) && !is_partial(summary(&[1], 5), 200));
        assert!(!is_partial(summary(&[1, 2], 5), 100) && !is_partial(summary(&[1, 3], 9), 100));
    }
}
