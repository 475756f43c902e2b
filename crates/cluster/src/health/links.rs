//! Which end of a faulty link between two nodes is to blame.
//!
//! Every two nodes in service must be able to work together, so one end has to go. The node with
//! the most faulty links is blamed for all of them, then the next for what is left. Links that
//! have just recovered break ties, which finds a node whose links lose packets in turn.
//!
//! Where a zone is at fault, or the way between two, that names the nodes of one side. But the choice
//! is only a guess at the cause, so it must leave one of the best [`majorities`] whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use super::evidence::{Evidence, LinkEvidence};
use super::majorities::{self, Majority};
use super::quality;
use crate::faults::LinkFault;
use crate::timing::{GIVE_UP_AFTER, STUCK_AFTER, Timing};

/// Where all links lose more than this share, now and then one loses a segment several times over,
const STALLS_ONE: f64 = 0.02;
/// and beyond this, several links of one node do so at once.
const STALLS_SEVERAL: f64 = 0.125;
/// From this share on, some datagram has always just been lost.
const LOOKS_FLAKY: f64 = 0.015;
/// Up to this share, chance hardly ever keeps a link stalled for [`STUCK_AFTER`] beyond the usual wait.
const STALLS_BRIEFLY: f64 = 0.07;

/// Each node that is blamed, with its links.
type Blamed = BTreeMap<NodeId, Vec<LinkEvidence>>;

/// Chooses an end for each link. Those of the `explained` nodes are nobody's fault.
/// Also returns the connected majority that this leaves, if there is one.
pub(super) fn blame(
    evidence: &Evidence,
    explained: &BTreeSet<NodeId>,
    timing: Timing,
) -> (Blamed, Option<Majority>) {
    let mut links = evidence.links.clone();
    links.retain(|link| {
        // The leader's links are sampled most often, so on a busy machine they look worst.
        let is_noise = evidence.is_lead_unsteady
            && link.other_end(evidence.leader).is_some()
            && link.lasted < Some(timing.hello());
        // A node that has not learned that it is out of service waits for everybody in vain.
        let is_moot = link.fault == LinkFault::Unanswered && !evidence.is_in_service(link.by);
        !is_noise && !is_moot && !explained.contains(&link.by) && !explained.contains(&link.of)
    });
    let (mut blamed, mut left) = (Blamed::new(), links.clone());
    let mut best = Vec::new();
    if links.iter().any(|link| is_lasting(evidence, link, timing)) {
        let fit = evidence.nodes.keys().filter(|id| !explained.contains(id));
        let faulty = links.iter().filter(|link| is_firm(link, timing));
        best = majorities::connected(evidence, fit.copied().collect(), faulty);
        majorities::keep_best(evidence, &mut best);
    }
    while let Some(worst) = worst(evidence, &left, &blamed, &best) {
        let own = Vec::from_iter(left.extract_if(.., |link| link.other_end(worst).is_some()));
        let rest = Vec::from_iter(majorities::without(evidence, &best, worst));
        if !rest.is_empty() && own.iter().any(|link| link.lasted.is_some()) {
            best = rest;
        }
        blamed.insert(worst, own);
    }
    links.retain(|link| is_lasting(evidence, link, timing));
    acquit(evidence, &mut blamed, &links, timing);
    (blamed, best.pop())
}

/// Clears each node whose `lasting` faults all end at nodes that must go anyway. It was blamed
/// early by a narrow margin, and the choice then fell on the other side.
fn acquit(evidence: &Evidence, blamed: &mut Blamed, lasting: &[LinkEvidence], timing: Timing) {
    for id in Vec::from_iter(blamed.keys().copied()) {
        let must_go = |other| {
            let mut own = blamed.get(&other).into_iter().flatten();
            own.any(|link| link.other_end(id).is_none() && is_proven(evidence, link, timing))
        };
        let mut others = lasting.iter().filter_map(|it| it.other_end(id)).peekable();
        if others.peek().is_some() && others.all(must_go) {
            for link in blamed.remove(&id).into_iter().flatten() {
                let other = link.other_end(id).and_then(|it| blamed.get_mut(&it));
                other.into_iter().for_each(|own| own.push(link));
            }
        }
    }
}

/// The links of one node, counted by their other ends.
#[derive(Default)]
struct Tally {
    faulty: BTreeSet<NodeId>,
    recent: BTreeSet<NodeId>,
    is_accused: bool,
}

fn worst(
    evidence: &Evidence,
    links: &[LinkEvidence],
    blamed: &Blamed,
    best: &[Majority],
) -> Option<NodeId> {
    let mut tallies: BTreeMap<NodeId, Tally> = BTreeMap::new();
    for link in links {
        let ends = [(link.by, link.of), (link.of, link.by)].into_iter();
        for (end, other) in ends.filter(|&(end, _)| is_needed(evidence, end)) {
            let tally = tallies.entry(end).or_default();
            tally.recent.insert(other);
            tally.faulty.extend(link.lasted.map(|_| other));
            tally.is_accused |= link.lasted.is_some() && end == link.of;
        }
    }
    let is_lost = |id| (blamed.get(&id).into_iter().flatten()).any(|it| it.lasted.is_some());
    let worst = tallies.iter().max_by_key(|&(&id, tally)| {
        let may_go =
            !tally.faulty.is_empty() && majorities::without(evidence, best, id).next().is_some();
        let is_spared = !evidence.is_most(tally.faulty.len()) && evidence.is_last_copy(id, is_lost);
        // If some of one side are out already, this finds the rest of that side.
        let serving = tally.faulty.iter().filter(|&&it| is_needed(evidence, it));
        let counts = (tally.faulty.len(), serving.count(), tally.recent.len());
        (
            may_go,
            !is_spared,
            counts,
            tally.is_accused,
            id != evidence.leader,
        )
    });
    worst.map(|(&id, _)| id)
}

/// Whether the node's links matter to the cluster's work.
pub(super) fn is_needed(evidence: &Evidence, id: NodeId) -> bool {
    id == evidence.leader || evidence.is_in_service(id)
}

/// For how long a link between two nodes that are needed has been faulty.
fn lasted(evidence: &Evidence, link: &LinkEvidence) -> Option<Duration> {
    (link.lasted).filter(|_| is_needed(evidence, link.by) && is_needed(evidence, link.of))
}

/// Whether a fault is more than a datagram that was lost or late.
fn is_firm(link: &LinkEvidence, timing: Timing) -> bool {
    (link.lasted).is_some_and(|it| link.fault != LinkFault::Silent || it >= timing.hello())
}

/// The same, between two nodes that are needed.
pub(super) fn is_lasting(evidence: &Evidence, link: &LinkEvidence, timing: Timing) -> bool {
    lasted(evidence, link).is_some() && is_firm(link, timing)
}

/// Whether some link carries small packets, and perhaps no large ones.
pub(super) fn want_probes(evidence: &Evidence) -> bool {
    evidence.links.iter().any(|link| {
        !matches!(link.fault, LinkFault::Silent | LinkFault::Closed)
            && lasted(evidence, link).is_some()
    })
}

/// Whether no busy worker explains a fault, and it is at least half way to being [`overdue`].
pub(super) fn is_proven(evidence: &Evidence, link: &LinkEvidence, timing: Timing) -> bool {
    lasted(evidence, link).is_some_and(|lasted| match link.fault {
        LinkFault::Unanswered => false,
        LinkFault::Stalled => true,
        LinkFault::Late => lasted >= STUCK_AFTER / 2,
        LinkFault::Silent | LinkFault::Unheard | LinkFault::Closed => {
            lasted >= tolerance(evidence, link, timing)
        }
    })
}

/// For how long a link has called for a remedy, if it does.
pub(super) fn overdue(
    evidence: &Evidence,
    link: &LinkEvidence,
    blamed: NodeId,
    are_most_flaky: bool,
    timing: Timing,
) -> Option<Duration> {
    let lasted = lasted(evidence, link)?;
    let wait = match link.fault {
        _ if evidence.awaits_reports => return None,
        LinkFault::Late => return None,
        LinkFault::Unanswered if evidence.is_overloaded => GIVE_UP_AFTER,
        LinkFault::Unanswered => STUCK_AFTER,
        // Long enough for a few lost datagrams, and for the complaints of all nodes to come in.
        LinkFault::Silent | LinkFault::Unheard | LinkFault::Closed | LinkFault::Stalled => {
            tolerance(evidence, link, timing) * 2 - evidence.head_start(blamed, timing)
        }
    };
    let may_be_chance =
        link.fault == LinkFault::Stalled && may_stall_by_chance(evidence, blamed, wait, timing);
    let is_light = is_stall_in_light_loss(evidence, link, timing);
    lasted.checked_sub(match may_be_chance || is_light && are_most_flaky {
        // The last leader has given chance its time.
        true if is_light && link.is_inherited => wait / 2,
        true => wait + STUCK_AFTER,
        false => wait,
    })
}

/// Whether a link has stalled while all lose enough to look flaky, but too little to stall for long.
pub(super) fn is_stall_in_light_loss(
    evidence: &Evidence,
    link: &LinkEvidence,
    timing: Timing,
) -> bool {
    let losses = evidence.measurements.iter().map(|it| it.quality.loss());
    let is_shared = |end| quality::others_loss(evidence, end, timing) >= LOOKS_FLAKY;
    link.fault == LinkFault::Stalled
        && !evidence.is_after_outage
        && losses.sum::<f64>() <= STALLS_BRIEFLY * evidence.measurements.len() as f64
        && is_shared(link.by)
        && is_shared(link.of)
}

/// Whether the loss that all share explains as many stalls of this `length` as the node has.
fn may_stall_by_chance(evidence: &Evidence, id: NodeId, length: Duration, timing: Timing) -> bool {
    let stalled = (evidence.links.iter())
        .filter(|it| it.fault == LinkFault::Stalled && lasted(evidence, it) >= Some(length));
    let ends = BTreeSet::from_iter(stalled.filter_map(|it| it.other_end(id)));
    let least = match ends.len() {
        0 | 1 => STALLS_ONE,
        _ => STALLS_SEVERAL,
    };
    quality::others_loss(evidence, id, timing) > least
}

/// Whether a node is blamed for just one link, whose stall the loss that all share may explain.
pub(super) fn is_one_chance_stall(
    evidence: &Evidence,
    id: NodeId,
    own: &[LinkEvidence],
    timing: Timing,
) -> bool {
    let mut lasting = own.iter().filter(|it| is_lasting(evidence, it, timing));
    let ends = BTreeSet::from_iter(lasting.clone().filter_map(|it| it.other_end(id)));
    ends.len() == 1
        && lasting.all(|it| matches!(it.fault, LinkFault::Stalled | LinkFault::Late))
        && quality::others_loss(evidence, id, timing) > STALLS_ONE
}

/// Whether the ends of a link could not work together, whether or not they are in service.
fn keeps_apart(evidence: &Evidence, link: &LinkEvidence, timing: Timing) -> bool {
    !matches!(link.fault, LinkFault::Unanswered | LinkFault::Late)
        && link.lasted >= Some(tolerance(evidence, link, timing) / 2)
}

/// Whether that has been so for long enough to cost one of them its tenure.
pub(super) fn is_long_cut(evidence: &Evidence, a: NodeId, b: NodeId, timing: Timing) -> bool {
    let mut between = (evidence.links.iter()).filter(|it| it.other_end(a) == Some(b));
    !evidence.awaits_reports
        && between.any(|link| {
            keeps_apart(evidence, link, timing)
                && link.lasted >= Some(tolerance(evidence, link, timing) * 2)
        })
}

/// The nodes with which `id`, which is out of service, could not work if it returned.
pub(super) fn unreachable_from(
    evidence: &Evidence,
    id: NodeId,
    timing: Timing,
) -> BTreeSet<NodeId> {
    let links = (evidence.links.iter())
        .filter(|link| link.other_end(id).is_some() && keeps_apart(evidence, link, timing));
    links.filter_map(|link| link.other_end(id)).collect()
}

/// Whether a link of `id` has a fault that is too young to judge. Starved nodes always have some.
pub(super) fn has_new_fault(
    evidence: &Evidence,
    id: NodeId,
    among: impl Fn(NodeId) -> bool,
    timing: Timing,
) -> bool {
    evidence.links.iter().any(|link| {
        link.other_end(id).is_some_and(&among)
            && !matches!(link.fault, LinkFault::Unanswered | LinkFault::Late)
            && link.lasted.is_some()
            && tolerance(evidence, link, timing) == timing.dead_after()
    })
}

fn tolerance(evidence: &Evidence, link: &LinkEvidence, timing: Timing) -> Duration {
    let [by, of] = [link.by, link.of].map(|end| evidence.tolerance(end, timing));
    by.max(of)
}
