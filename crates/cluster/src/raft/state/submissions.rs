//! What an operator's changes do.

use std::collections::BTreeSet;
use std::sync::Arc;

use ids::{LogIndex, NodeId, SlotRange, SlotTable};

use super::forecast::{Forecast, Stage};
use super::{Findings, NodeDetails, PeerCheck, State, Submission, placement};
use crate::change::{Change, Refusal};
use crate::cluster_mode::ClusterMode;
use crate::faults::Role;
use crate::map::{Map, Node, NodeState};
use crate::settings::Settings;

const MOST_VIPS: usize = 4096;
const CANNOT_SHRINK: &str = "a cluster cannot shrink below two nodes in service, because an old disk \
    of the last would be a whole cluster; to replace nodes, add and start the new ones first; to run one \
    alone, stop all and use `stratus cluster recover --without`, which resets the sessions";

impl State {
    /// Whether the submission is from a present member, and has not been carried out yet.
    pub(crate) fn is_due(&self, submission: &Submission) -> bool {
        self.is_current(submission.node, submission.incarnation)
            && self.drafted_bytes(submission.node, submission.ticket) == submission.drafted_bytes
            && self
                .details
                .get(&submission.node)
                .is_some_and(|from| from.last_submission < Some(submission.ticket))
    }

    /// Whether `change` must wait for the disks. `is_saved` is that of [`Findings`].
    ///
    /// The first record of a generation must be saved before any other, or the next generation could give the
    /// same stamp to another configuration. Nothing changes in a joint record, as an earlier generation may have
    /// left its end on one disk, which would outrank the change. Otherwise only a change of the nodes waits,
    /// so that one which could not be saved can always be undone.
    pub(crate) fn waits_for_disks(&self, change: &Change, is_saved: bool) -> bool {
        let is_frozen = !self.stamp.is_established() || self.voters.is_joint();
        match change {
            Change::Configure { settings, .. } => {
                is_frozen || !is_saved && configured(settings) != configured(&self.map.settings)
            }
            Change::CheckDisks | Change::Drain(_) | Change::Undrain(_) | Change::Release(_) => {
                is_frozen
            }
            Change::ClusterMode(_, step) => is_frozen && step.is_saved(),
            _ => false,
        }
    }

    /// Refuses a change after which a node would lack room once nodes that do not work now begin to.
    ///
    /// This is asked before the log, as releases that link must agree on what an entry does, and not all have this check.
    pub(crate) fn check_arrivals(
        &self,
        change: &Change,
        start_together: bool,
    ) -> Result<(), Refusal> {
        let refusal = match change {
            Change::Undrain(node) => self.overfilled_by_undrain(*node),
            Change::Configure {
                settings,
                replaces_version,
                ..
            } if check(&self.map, settings, *replaces_version).is_ok() => {
                self.overfilled_by_zones(settings, start_together)
            }
            _ => None,
        };
        refusal.map_or(Ok(()), Err)
    }

    fn overfilled_by_undrain(&self, node: NodeId) -> Option<Refusal> {
        (self.details.get(&node)).filter(|it| it.drained_by_operator)?;
        let (map, mut after) = (&*self.map, Map::clone(&self.map));
        after.nodes.get_mut(&node)?.draining = false;
        let starting = Some(node).filter(|&it| map.tenure(it).is_none());
        let harm = Forecast::overfilled_by_start(map, after, &self.reports, starting.as_slice())?;
        let name = &map.nodes[&node].name;
        Some(needs_force(&format!("with {name} at work {harm}")))
    }

    /// Nodes that are new or down start when they will, so any may be the first of its zone, or the last.
    /// One that is drained is judged when that is undone.
    fn overfilled_by_zones(&self, settings: &Settings, start_together: bool) -> Option<Refusal> {
        let map = &*self.map;
        let mut stay = zones(&map.settings);
        stay.retain(|it| settings.nodes.iter().any(|new| new.name == it.0));
        let works = |name| map.state(NodeId::of(name)) == NodeState::Up;
        let is_served = |zone| stay.iter().any(|it| it.1 == zone && works(it.0));
        // A zone in which no node works is as good as new.
        if (zones(settings).difference(&stay))
            .all(|&(name, zone)| stay.iter().all(|it| it.0 != name) && is_served(zone))
        {
            return None;
        }
        let after = Map {
            settings: Arc::new(settings.without_texts()),
            preferred_nodes: Arc::new(self.map.preferred_nodes.under(settings)),
            ..map.clone()
        };
        let is_drained = |it| (self.details.get(&it)).is_some_and(|it| it.drained_by_operator);
        let away = settings.node_ids();
        let away = Vec::from_iter(away.filter(|&it| map.tenure(it).is_none() && !is_drained(it)));
        let harm = |it| Forecast::overfilled_by_start(map, after.clone(), &self.reports, it);
        if !away.is_empty()
            && let Some(harm) = harm(&away)
        {
            return Some(Refusal::Unsafe(format!(
                "with these zones, once all nodes run, {harm}; mend that first, or choose other zones"
            )));
        }
        let mut firsts = away.chunks(1).filter(|_| !start_together);
        let (first, harm) = firsts.find_map(|it| Some((it[0], harm(it)?)))?;
        let first = (settings.nodes.iter()).find(|it| NodeId::of(&it.name) == first)?;
        Some(Refusal::Unsafe(format!(
            "with these zones, if {} is the first to start, {harm}; mend that first, or use `stratus \
             config apply --start-together` and start all nodes that do not run at the same moment",
            first.name
        )))
    }

    pub(super) fn carry_out(
        &mut self,
        map: &mut Map,
        mut submission: Submission,
        findings: &Findings,
        index: LogIndex,
    ) -> Result<(), Refusal> {
        self.details_of(submission.node)?.last_submission = Some(submission.ticket);
        self.complete(&mut submission);
        let lacks_disks = self.waits_for_disks(&submission.change, findings.is_saved);
        let is_present = |node| findings.present.contains(&node);
        match submission.change {
            Change::Drain(_)
            | Change::Undrain(_)
            | Change::CheckDisks
            | Change::ClusterMode(..)
                if lacks_disks =>
            {
                return Err(Refusal::CannotSave);
            }
            Change::Drain(node) => match self.why_needed(map, node, is_present) {
                Some(reason) if !submission.forced => return Err(needs_force(&reason)),
                _ => {
                    self.set_drained(node, true)?;
                    let details = self.details_of(node)?;
                    details.drain_is_forced = submission.forced;
                    let is_pending =
                        details.drain_is_new && details.peer_check != PeerCheck::Failed;
                    if !is_pending && !map.is_draining(node) {
                        details.was_recalled = false;
                        (details.drain_is_new, details.peer_check) = (true, PeerCheck::Due);
                    }
                }
            },
            Change::Undrain(node) => self.set_drained(node, false)?,
            Change::Restart(report) => report.apply(map),
            Change::ClusterMode(attempt, step) => {
                self.change_cluster_mode(map, (attempt, step), index)?
            }
            Change::KeepSlots(peers) => {
                let hashed = SlotTable::of(peers.into_iter().map(|it| (it..=it, SlotRange::ALL)));
                map.slot_table = Arc::new(map.slot_table.extended(&hashed));
            }
            Change::Quarantine(more) => Arc::make_mut(&mut map.quarantine).merge(&more),
            Change::Inherit(more, seen) => {
                Arc::make_mut(&mut map.quarantine).merge(&self.releases.left_of(more, &seen))
            }
            Change::Release(peer) => {
                Arc::make_mut(&mut map.quarantine).release(peer);
                self.releases.note(peer, map.generation, index);
                if lacks_disks {
                    return Err(Refusal::ReleaseNotSaved);
                }
                self.stamp = self.stamp.edited();
            }
            // By the map it could go, but the nodes that would take its work have just failed.
            Change::Leave
                if map.tenure(submission.node).is_some()
                    && self.why_needed(map, submission.node, |_| true).is_none()
                    && let Some(reason) = self.why_needed(map, submission.node, is_present) =>
            {
                return Err(Refusal::Unsafe(reason));
            }
            Change::Leave => {
                _ = self
                    .details_of(submission.node)?
                    .asked_to_leave
                    .get_or_insert(index)
            }
            Change::CheckDisks => self.stamp = self.stamp.edited(),
            Change::Configure {
                settings,
                slots,
                replaces_version,
            } => {
                check(map, &settings, replaces_version)?;
                self.check_nodes(map, &settings, submission.forced, is_present)?;
                let keeps_nodes = configured(&settings) == configured(&map.settings);
                if lacks_disks && !(submission.forced && keeps_nodes) {
                    return Err(Refusal::CannotSave);
                }
                let removes = !configured(&map.settings).is_subset(&configured(&settings));
                self.has_removed |= removes;
                self.secrets.is_due |= removes;
                self.configure(map, settings, index);
                self.place_peers(map, slots, index);
                // It shares the stamp of the record that it replaces, so bootstrap nodes may find either.
                if lacks_disks {
                    return Err(Refusal::NotSaved);
                }
                self.stamp = self.stamp.edited();
                if !keeps_nodes {
                    self.listed_at = self.stamp;
                }
            }
        }
        Ok(())
    }

    /// Refuses a new list of nodes of which too few are running, and nodes or zones that cannot carry the work.
    fn check_nodes(
        &self,
        map: &Map,
        settings: &Settings,
        forced: bool,
        is_present: impl Fn(NodeId) -> bool,
    ) -> Result<(), Refusal> {
        let (old, new) = (configured(&map.settings), configured(settings));
        let after = Map {
            settings: Arc::new(settings.without_texts()),
            preferred_nodes: Arc::new(map.preferred_nodes.under(settings)),
            ..map.clone()
        };
        let goes = |node| !new.contains(&node) || !is_present(node);
        let refusal = |harm: Option<String>, change, remedy| match harm.filter(|_| !forced) {
            Some(harm) => Err(Refusal::Unsafe(format!(
                "{change} {harm}; mend that first{remedy}"
            ))),
            None => Ok(()),
        };
        let is_rezoned = !zones(&map.settings).is_subset(&zones(settings));
        // The configuration may itself be what keeps most nodes out of service, and must be mendable.
        if old == new {
            let harm = is_rezoned.then(|| self.harm(map, &after, goes, Stage::Planned));
            return refusal(harm.flatten(), "with these zones", "");
        }
        // An added node that has not saved is no voter, and so counts for nothing.
        let counts = |it: &NodeId| self.voters.contains(*it) || map.tenure(*it).is_some();
        let counted = Vec::from_iter(settings.node_ids().filter(counts));
        let serving = || counted.iter().filter(|&&node| map.tenure(node).is_some());
        if self.voters.current.keys().any(|it| !new.contains(it)) {
            if self
                .voters
                .current
                .keys()
                .filter(|it| new.contains(it))
                .count()
                < 2
            {
                return Err(Refusal::Unsafe(CANNOT_SHRINK.into()));
            }
            // The removed nodes would stay voters, as too few could save a record without them.
            if serving().count() * 2 <= counted.len() {
                return Err(Refusal::Unsafe(format!(
                    "only {} of the {} nodes in the new configuration can be counted on, and it takes \
                     more than half to save it ({}); bring those back, or remove them first",
                    serving().count(),
                    counted.len(),
                    self.absences(map, counted.iter().copied(), |_| true)
                )));
            }
        }
        let staying = serving().filter(|&&node| {
            is_present(node) && self.stays(map, node) && map.role(node) < Role::NoSessions
        });
        let (staying, needed) = match old.is_subset(&new) {
            true => (staying.count(), counted.len().div_ceil(2)),
            false => (staying.count(), counted.len() / 2 + 1),
        };
        if staying < needed && !forced {
            let is_drained = |it: &NodeId| {
                self.details
                    .get(it)
                    .is_some_and(|it| it.drained_by_operator)
            };
            let how = match counted.iter().any(is_drained) {
                true => " (`stratus node undrain` ends a drain)",
                false => "",
            };
            let verb = if old.is_subset(&new) { "add" } else { "remove" };
            return Err(Refusal::Unsafe(format!(
                "only {staying} of the {} nodes in the new configuration can be counted on, and it \
                 takes {needed} to keep the sessions ({}); mend that first{how}, or use \
                 `stratus node {verb} --force`",
                counted.len(),
                self.absences(map, settings.node_ids(), |it| is_present(it)
                    && map.role(it) < Role::NoSessions)
            )));
        }
        if old.is_subset(&new) {
            let harm = Forecast::overfilled_by_addition(map, after, &self.reports, is_rezoned);
            return refusal(
                harm,
                "while the work moves after this addition,",
                ", choose other zones, or use `stratus node add --force`",
            );
        }
        let harm = self.harm(map, &after, goes, Stage::Planned);
        refusal(
            harm,
            "after this removal",
            ", or use `stratus node remove --force`",
        )
    }

    pub(super) fn set_drained(&mut self, node: NodeId, is_drained: bool) -> Result<(), Refusal> {
        self.details_of(node)?.drained_by_operator = is_drained;
        self.stamp = self.stamp.edited();
        Ok(())
    }

    fn details_of(&mut self, node: NodeId) -> Result<&mut NodeDetails, Refusal> {
        self.details.get_mut(&node).ok_or(Refusal::UnknownNode)
    }

    fn configure(&mut self, map: &mut Map, settings: Settings, index: LogIndex) {
        if settings.import_fingerprint != map.settings.import_fingerprint {
            map.begin_policy_version(index);
        }
        map.preferred_nodes = Arc::new(map.preferred_nodes.under(&settings));
        map.settings = Arc::new(settings);
        map.settings_version += 1;
        self.configured_at = index;
        self.add_nodes(map);
        placement::rehome(map, |map, node| map.tenure(node).is_none(), index);
    }

    /// An address keeps its slot, which may hold its session, stale routes or hold-down (I3). Only a shadow that
    /// is about to be given another cluster's sessions has nothing to lose, and begins all its slots again.
    fn place_peers(&mut self, map: &mut Map, wanted: SlotTable, index: LogIndex) {
        let is_vacant =
            matches!(map.cluster_mode, ClusterMode::Following(..)) && !map.has_sessions();
        let table = match is_vacant {
            true => wanted,
            false => map.slot_table.extended(&wanted),
        };
        if table != *map.slot_table {
            map.slot_table = Arc::new(table);
            if is_vacant {
                self.drop_sessions(map, index);
            }
        }
    }

    /// Makes room for the voters, and the nodes and VIPs of the configuration. A new node has no vote until its
    /// process has caught up, and a new VIP is held by nobody.
    pub(super) fn add_nodes(&mut self, map: &mut Map) {
        let configured = map.settings.nodes.iter().map(|it| it.name.as_str());
        for name in configured.chain(self.voters.all().map(|it| it.1)) {
            let node = NodeId::of(name);
            self.details.entry(node).or_default();
            map.nodes.entry(node).or_insert_with(|| Node {
                name: name.to_owned(),
                mac: [0; 6],
                tenure: None,
                draining: false,
                incarnation: None,
                joining: false,
                fault: None,
            });
        }
        map.vips.resize(map.settings.vips.min(MOST_VIPS), NodeId(0));
    }
}

fn configured(settings: &Settings) -> BTreeSet<NodeId> {
    settings.node_ids().collect()
}

fn zones(settings: &Settings) -> BTreeSet<(&str, Option<&str>)> {
    let nodes = settings.nodes.iter();
    nodes.map(|it| (&*it.name, it.zone.as_deref())).collect()
}

fn needs_force(reason: &str) -> Refusal {
    Refusal::Unsafe(format!("{reason}; mend that first, or add --force"))
}

fn check(map: &Map, settings: &Settings, replaces_version: u64) -> Result<(), Refusal> {
    if replaces_version != map.settings_version {
        return Err(Refusal::Conflict {
            current: map.settings_version,
        });
    }
    let configured = configured(settings);
    if configured.is_empty() || configured.len() != settings.nodes.len() {
        return Err(Refusal::Unsafe(
            "there must be at least one node, and no name twice".into(),
        ));
    }
    Ok(())
}
