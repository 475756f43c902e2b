//! Advances the [check](PeerCheck) of each departing node, by how many peers the workers find silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use super::view::View;
use crate::faults::{Fault, PeerCensus, silent_by_chance};
use crate::raft::state::{Command, PeerCheck};
use crate::timing::clock::Moment;
use crate::timing::{CONVERGENCE, IN_FLIGHT, INGRESS_FAILOVER, RECENT};

/// Ingress may have to fail over twice before it reaches the recalled node.
const RECALL: Duration = INGRESS_FAILOVER.saturating_mul(2);
/// Each attempt that fails leaves peers unheard for seconds.
const RETRY: Duration = Duration::from_secs(60);

/// What this leader has seen of one stage of a check. The next leader begins the stage again.
struct Stage {
    check: PeerCheck,
    began: Moment,
    /// Since when the node has attracted no packets.
    ingress_left: Option<Moment>,
    /// Since when more peers have been silent than before.
    silence_began: Option<Moment>,
}

#[derive(Default)]
pub(super) struct PeerChecks(BTreeMap<NodeId, Stage>);

impl PeerChecks {
    pub(super) fn next(&mut self, view: &View) -> Option<Command> {
        let (state, now) = (view.state, view.local.now());
        (self.0).retain(|&node, stage| state.peer_checks().any(|it| it == (node, stage.check)));
        state.peer_checks().find_map(|(node, check)| {
            let stage = self.0.entry(node).or_insert(Stage {
                check,
                began: now,
                ingress_left: None,
                silence_began: None,
            });
            let next = stage.next(node, view)?;
            // The log may leave the stage as it is, and is then asked again no sooner.
            stage.began = now;
            Some(Command::PeerCheck(node, next))
        })
    }
}

impl Stage {
    fn next(&mut self, node: NodeId, view: &View) -> Option<PeerCheck> {
        let (map, now) = (&view.state.map, view.local.now());
        let silent_before = match self.check {
            PeerCheck::Done => return None,
            PeerCheck::Failed => {
                let is_due = view.state.has_asked_to_leave(node) && now.since(self.began) >= RETRY;
                return is_due.then_some(PeerCheck::Due);
            }
            PeerCheck::Recalled => {
                if view.state.reports.has_doubts() {
                    self.began = now;
                }
                return (now.since(self.began) >= RECALL).then_some(PeerCheck::Due);
            }
            PeerCheck::Due if !map.is_draining(node) => return None,
            PeerCheck::Due => {
                let silent_before = census(view)?.all_silent();
                return Some(PeerCheck::Moving { silent_before });
            }
            PeerCheck::Moving { silent_before } | PeerCheck::Probing { silent_before } => {
                silent_before
            }
        };
        let census = census(view)?;
        let allowed = silent_before + silent_by_chance(view.state.reports.session_count()) as u32;
        self.silence_began =
            (census.all_silent() > allowed).then(|| self.silence_began.unwrap_or(now));
        if let Some(began) = self.silence_began {
            // Only a node whose ingress has failed over is blamed when the peers answer again.
            let has_failed_over = map
                .nodes
                .values()
                .any(|it| it.fault == Some(Fault::Unheard));
            let silence = now.since(began);
            if !has_failed_over && silence < INGRESS_FAILOVER
                || view.state.was_recalled(node) && silence < last_wait(census)
            {
                return None;
            }
            let peers = census.all_silent() - silent_before;
            let node = view.name(node);
            tracing::warn!(
                node,
                peers,
                "peers are silent without a departing node, so it works again"
            );
            return Some(PeerCheck::Recalled);
        }
        if let PeerCheck::Probing { .. } = self.check {
            // A peer that lacks an answer to the probe is silent by then. On lossy paths some others are always awaited.
            let is_known =
                census.all_silent() + census.awaited <= allowed || now.since(self.began) >= RECENT;
            let is_heard = is_known && census.probes == map.peer_probes;
            return is_heard.then_some(PeerCheck::Done);
        }
        let has_ingress = map.vips.contains(&node) || view.state.reports.awaits_hook(map);
        self.ingress_left = (!has_ingress).then(|| self.ingress_left.unwrap_or(now));
        // Until then a peer's answer may still come in through the node.
        let delay = if map.vips.is_empty() {
            CONVERGENCE
        } else {
            IN_FLIGHT
        };
        (now.since(self.ingress_left?) >= delay && !map.holds_anything(node))
            .then_some(PeerCheck::Probing { silent_before })
    }
}

/// How long silent peers get to answer before a check fails. One that only flaps is then heard without the node,
/// and one that needs the node keeps most of its hold time for the recall.
fn last_wait(census: PeerCensus) -> Duration {
    let hold_time = Duration::from_secs(census.shortest_hold_time.unwrap_or(u16::MAX).into());
    (hold_time.saturating_sub(RECALL) / 8).min(RECALL)
}

/// That of all sessions that are served, once their owners have answered this leader.
fn census(view: &View) -> Option<PeerCensus> {
    let map = &view.state.map;
    let owners = BTreeSet::from_iter(map.slots.iter().map(|it| it.owner));
    let serving = owners.into_iter().filter(|&it| map.tenure(it).is_some());
    let all = serving.map(|it| Some(view.followers.ack(it)?.peer_census));
    all.reduce(|sum, it| Some(sum?.and(it?)))?
}
