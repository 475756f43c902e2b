//! A segment that is cut in two, while ARP passes or there is no gateway to ask.
//!
//! Probes show the cut, but not which side has the peers, so the side that keeps the work is a guess.
//! The peers check it: if *all* those of an IP version stop acknowledging as the cut appears, the sides get
//! the work in turn, and the one that any acknowledges keeps it. So a wrong remedy is undone, while one
//! that the peers have borne out stands through a later outage.
//!
//! The map says whose turn it is, since all other sides are limited for [`Fault::BeyondCut`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use super::evidence::{Evidence, NodeEvidence};
use super::peers;
use crate::health::{Answers, Fault, PeerPath, Role};
use crate::timing::{RECENT, RETRY_AFTER, Timing};

/// Peers that no side has heard in so long are dead. Without a hold time they would be sought for ever.
const DEAD_AFTER: Duration = Duration::from_secs(30);

/// The nodes of each side.
type Sides = Vec<BTreeSet<NodeId>>;

/// Which nodes are to have the sessions and doors, whatever the probes say of them, and which are not.
pub(super) struct Turn {
    pub(super) chosen: BTreeSet<NodeId>,
    pub(super) others: BTreeSet<NodeId>,
}

pub(super) fn turn(evidence: &Evidence, timing: Timing) -> Option<Turn> {
    (0..2).find_map(|ip| {
        let sides = sides(evidence, ip);
        let chosen = choose(evidence, &sides, ip, timing)?;
        // A lost gateway is no guess, and a turn does not outrank it.
        let has_lost_other = |id| {
            let node: &NodeEvidence = &evidence.nodes[id];
            node.sides[1 - ip].is_none() && node.paths[1 - ip].0 == PeerPath::Down
        };
        if evidence.answers(1 - ip) != Answers::NotAsked && chosen.iter().all(has_lost_other) {
            return None;
        }
        let others = sides.into_iter().flatten().collect::<BTreeSet<_>>();
        Some(Turn {
            others: &others - &chosen,
            chosen,
        })
    })
}

/// Whether the next side may soon get its turn.
pub(super) fn is_in_question(evidence: &Evidence) -> bool {
    (0..2).any(|ip| are_sought(evidence, ip) && !sides(evidence, ip).is_empty())
}

/// None, or at least two.
fn sides(evidence: &Evidence, ip: usize) -> Sides {
    let mut all: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for (id, node) in evidence.in_service() {
        if let Some(side) = node.sides[ip] {
            all.entry(side.first).or_default().insert(id);
        }
    }
    let is_cut = all.len() >= 2;
    all.into_values().filter(|_| is_cut).collect()
}

fn choose(
    evidence: &Evidence,
    sides: &Sides,
    ip: usize,
    timing: Timing,
) -> Option<BTreeSet<NodeId>> {
    let any = |side: &BTreeSet<NodeId>, is_so: &dyn Fn(&NodeEvidence) -> bool| {
        side.iter().any(|id| is_so(&evidence.nodes[id]))
    };
    let next = sides.iter().max_by_key(|side| {
        let is_up = any(side, &|it| it.paths[ip].0 == PeerPath::Up);
        (
            idle_for(evidence, side),
            !any(side, &|it| it.has_door),
            is_up,
        )
    })?;
    let has_begun = (sides.iter()).any(|side| any(side, &|it| it.fault == Some(Fault::BeyondCut)));
    let has_had_time = match has_begun {
        true => has_rested(evidence, RECENT),
        false => {
            has_rested(evidence, RETRY_AFTER) && !expects_remedy(evidence, timing)
                || evidence.unanswered_for[ip] >= RECENT + RETRY_AFTER
        }
    };
    if has_had_time
        && (has_begun || may_be_cause(evidence, ip))
        && may_move_on(evidence, next, ip, timing)
    {
        return Some(next.clone());
    }
    // With no session left, nothing speaks against the probes any more.
    let is_moot = evidence.unanswered_for[ip] >= RECENT && !are_sought(evidence, ip);
    if !has_begun || has_had_time && is_moot {
        return None;
    }
    // Any other that has work has started since. None has between the two commands of a change.
    let working = sides.iter().flat_map(|side| {
        let nodes = side.iter().map(|id| &evidence.nodes[id]);
        (nodes.filter(|it| it.role < Role::NoSessions)).map(move |it| (it.in_role_for, side))
    });
    Some(working.max().map_or(next, |(_, side)| side).clone())
}

/// Whether the last remedy has had time to be answered. Any peer can have a door tried, so that is none.
fn has_rested(evidence: &Evidence, time: Duration) -> bool {
    (evidence.in_service())
        .all(|(_, it)| matches!(it.fault, None | Some(Fault::Unheard)) || it.in_role_for >= time)
}

/// Whether the probes call for a remedy that is yet to come. They have the first try, if it comes soon.
fn expects_remedy(evidence: &Evidence, timing: Timing) -> bool {
    evidence.in_service().any(|(id, node)| {
        let finding = peers::compare(evidence, None, id, timing);
        finding.is_some_and(|it| it.fault != Fault::Unheard && it.fault.role() > node.role)
    })
}

/// For how long no node of a side has been allowed sessions.
fn idle_for(evidence: &Evidence, side: &BTreeSet<NodeId>) -> Option<Duration> {
    let nodes = side.iter().map(|id| &evidence.nodes[id]);
    let times = nodes.map(|it| (it.role == Role::NoSessions).then_some(it.in_role_for));
    times.min().flatten()
}

/// Whether the cut may be what silenced the peers. Not if they have gone on answering across it.
fn may_be_cause(evidence: &Evidence, ip: usize) -> bool {
    let is_beside_cut = |(_, node): (_, &NodeEvidence)| match node.sides[ip] {
        // If the router brings probes to a door, it is the peers that are gone.
        Some(side) => !side.passes_router,
        // One that reaches all others is a way round.
        None => node.paths[ip].0 != PeerPath::Up,
    };
    let lately = evidence.unanswered_for[ip] + RECENT;
    let is_new = |(_, node): (_, &NodeEvidence)| {
        node.sides[ip].is_some() && node.cut_for[ip].is_some_and(|it| it < lately)
    };
    evidence.in_service().all(is_beside_cut) && evidence.in_service().any(is_new)
}

fn may_move_on(evidence: &Evidence, next: &BTreeSet<NodeId>, ip: usize, timing: Timing) -> bool {
    // Where that is cut too, its paths are as much a guess.
    let spares_other_version = evidence.answers(1 - ip) <= Answers::None
        || sides(evidence, 1 - ip).is_empty()
            && (next.iter()).any(|id| evidence.nodes[id].paths[1 - ip].0 == PeerPath::Up);
    are_sought(evidence, ip)
        && evidence.answers(ip) == Answers::None
        && evidence.unanswered_for[ip] >= timing.hello() + timing.dead_after()
        && evidence.quorum_silence < timing.hello()
        && spares_other_version
}

/// Whether there are peers, of which none answers, and not for so long that they must be dead.
fn are_sought(evidence: &Evidence, ip: usize) -> bool {
    matches!(evidence.answers(ip), Answers::None | Answers::Awaited)
        && evidence.unanswered_for[ip] < DEAD_AFTER
}
