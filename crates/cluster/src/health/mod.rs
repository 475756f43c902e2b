//! The failure detector: one pure function from [`Evidence`] to a [`Verdict`].
//!
//! It keeps the rules of I15:
//!
//! - A fault gets the least remedy that helps, as [`Fault::role`] says.
//! - Trouble that most nodes share takes no node out. Faulty links are never that while a majority
//!   is connected each to each, and they never cost that majority a node ([`majorities`]).
//! - A last copy holds up no other session. It goes like any other, and the rest make way for its
//!   return ([`orphans`]).
//! - The leader is judged like any other node. If its links are the faulty ones, it steps down, and
//!   leaves the rest of the verdict to a leader that hears better.
//! - Nodes whose links are proven faulty go together, since each of them holds up all the others.
//! - A node that keeps failing must be healthy for twice as long each time before it returns.
//!
//! Suspicion comes before any remedy, and every node hears of it at once. So no node calls the
//! cluster settled while a fault that is already over may still cost a tenure.

mod deaths;
pub(crate) mod evidence;
mod links;
mod majorities;
mod orphans;
mod peers;
mod quality;
#[cfg(test)]
mod search;
mod stalls;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use crate::faults::{Fault, PeerPath, Role};
use crate::timing::{CALM_AFTER, GIVE_UP_AFTER, RECENT, RETRY_AFTER, STUCK_AFTER, Timing};
use evidence::{Evidence, NodeEvidence, Worker};

/// What the leader is to do, in rising order of cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Remedy {
    /// Give a node in service its full role back.
    Restore(NodeId),
    /// Bring a node into service.
    Admit(NodeId),
    /// Move a node's VIPs, or its VIPs and sessions, and leave it in service.
    Limit(NodeId, Fault),
    TakeOut(NodeId, Fault),
    /// Stop leading.
    StepDown(Fault),
}

#[derive(Debug, Default)]
pub(crate) struct Verdict {
    pub(crate) remedies: Vec<Remedy>,
    /// The nodes against which something speaks, whether or not it has lasted long enough.
    pub(crate) suspects: BTreeMap<NodeId, Fault>,
    /// No node in service is on its way to a remedy.
    pub(crate) trusts_all: bool,
    /// The nodes out of service that most others hear, and whose copies must not be given up.
    pub(crate) audible: BTreeSet<NodeId>,
    /// The nodes whose silence is that of their control thread, and so says nothing of their links.
    pub(crate) starved: Vec<NodeId>,
    /// The nodes whose links speak against their leading next.
    pub(crate) unfit: BTreeSet<NodeId>,
    /// Every link is to be probed at full size.
    pub(crate) wants_probes: bool,
    /// Some node may be about to be suspended, so heartbeats are to be repeated quickly.
    pub(crate) is_hurried: bool,
}

pub(crate) fn verdict(evidence: &Evidence, timing: Timing) -> Verdict {
    let impaired = quality::impaired(evidence, timing);
    let missing = deaths::missing(evidence, timing);
    let sick = find_the_sick(evidence, &missing, &impaired, timing);
    let has_bad_links = |(&id, it): (_, &Sickness)| it.fault.is_of_links().then_some(id);
    let is_out_for_links = |(id, it): (_, &NodeEvidence)| it.fault?.is_of_links().then_some(id);
    let mut verdict = Verdict {
        trusts_all: has_no_symptom(evidence, timing) && impaired.is_empty(),
        unfit: (sick.iter().filter_map(has_bad_links))
            .chain(evidence.all().filter_map(is_out_for_links))
            .collect(),
        wants_probes: links::want_probes(evidence),
        ..Verdict::default()
    };
    if let Some(fault) = why_unable_to_lead(evidence, timing) {
        verdict.remedies.push(Remedy::StepDown(fault));
        return verdict;
    }
    let dead = deaths::dead(evidence, &missing, timing);
    for (id, fault) in dead {
        match fault == Fault::Silent && deaths::is_only_starved(evidence, id, timing) {
            true => verdict.starved.push(id),
            false => verdict.remedies.push(Remedy::TakeOut(id, fault)),
        }
    }
    if verdict.remedies.is_empty() {
        verdict.remedies = judge_the_sick(evidence, sick);
    }
    let awaited = orphans::next_to_return(evidence, timing);
    if let Some(awaited) = awaited {
        orphans::make_way(evidence, awaited, timing, &mut verdict);
    }
    if verdict.remedies.is_empty() {
        stalls::judge(evidence, timing, &mut verdict);
    }
    // A removal that cannot commit now would commit later, when it may no longer be right.
    if evidence.quorum_silence >= timing.hello() || evidence.was_cut_off {
        (verdict.remedies).retain(|remedy| matches!(remedy, Remedy::StepDown(_)));
    }
    for (id, node) in evidence.all() {
        match node.role {
            Role::OutOfService => judge_return(evidence, id, awaited, timing, &mut verdict),
            Role::Suspended => stalls::judge_return(id, node, timing, &mut verdict),
            _ => judge_paths(evidence, id, node, timing, &mut verdict),
        }
    }
    verdict
}

fn has_no_symptom(evidence: &Evidence, timing: Timing) -> bool {
    let mut faulty = evidence.links.iter().filter(|link| link.lasted.is_some());
    let is_needed = |id| links::is_needed(evidence, id);
    let is_well = |(_, node): (_, &NodeEvidence)| {
        node.is_responsive(timing) && node.worker == Worker::Running
    };
    evidence.in_service().all(is_well) && !faulty.any(|it| is_needed(it.by) && is_needed(it.of))
}

/// Without a quorum that answers in time, and that takes its log, a leader can do nothing.
fn why_unable_to_lead(evidence: &Evidence, timing: Timing) -> Option<Fault> {
    let tolerance = own_tolerance(evidence, timing) * 2;
    if evidence.quorum_silence >= tolerance - evidence.head_start(evidence.leader, timing) {
        Some(Fault::Silent)
    } else if evidence.quorum_lateness >= tolerance && !quality::are_others_late(evidence) {
        Some(Fault::Slow)
    } else {
        (evidence.quorum_stall >= STUCK_AFTER.max(tolerance)).then_some(Fault::BadLinks)
    }
}

/// How long the leader tolerates the silence of a node that has no excuse of its own.
fn own_tolerance(evidence: &Evidence, timing: Timing) -> Duration {
    let delay = evidence.nodes.get(&evidence.leader).map(|it| it.delay);
    crate::timing::stretch(timing.dead_after(), delay.unwrap_or_default())
}

/// A node that runs, but holds the others up.
struct Sickness {
    fault: Fault,
    /// For how long it has called for a remedy, if it does yet.
    overdue: Option<Duration>,
    /// Its links are at fault, and load does not explain it.
    is_proven: bool,
    /// A connected majority can do without it.
    is_outvoted: bool,
}

fn find_the_sick(
    evidence: &Evidence,
    missing: &BTreeSet<NodeId>,
    impaired: &BTreeMap<NodeId, Fault>,
    timing: Timing,
) -> BTreeMap<NodeId, Sickness> {
    let sick_worker = |(id, node)| Some((id, worker_sickness(evidence, node, timing)?));
    let mut sick: BTreeMap<_, _> = evidence.in_service().filter_map(sick_worker).collect();
    for (&id, &fault) in impaired {
        sick.entry(id).or_insert(Sickness {
            fault,
            // The measurement has taken its time already.
            overdue: Some(RECENT),
            is_proven: fault == Fault::Lossy,
            is_outvoted: false,
        });
    }
    let explained = missing.iter().chain(sick.keys()).copied().collect();
    let (blamed, majority) = links::blame(evidence, &explained, timing);
    // Where most nodes wait this long for a processor, any link may look faulty.
    let starved = (evidence.in_service()).filter(|(_, it)| it.delay >= timing.dead_after());
    let are_most_starved = evidence.is_most(starved.count());
    let is_proven = |own: &[_]| {
        !are_most_starved && own.iter().any(|it| links::is_proven(evidence, it, timing))
    };
    // One fault may have struck all that are proven, so they count as one.
    let proven = blamed.values().filter(|own| is_proven(own)).count();
    let are_most_links_flaky = evidence.is_most(blamed.len() - proven.saturating_sub(1));
    // Where light loss is what makes links flaky, a stall has a shorter wait of its own.
    let is_excused = |link: &_| {
        are_most_starved
            || are_most_links_flaky && !links::is_stall_in_light_loss(evidence, link, timing)
    };
    for (id, own) in blamed {
        let overdue = own.iter().filter_map(|it| {
            let overdue = links::overdue(evidence, it, id, are_most_links_flaky, timing)?;
            overdue.checked_sub(RECENT * u32::from(is_excused(it)))
        });
        let overdue = overdue.max();
        // All that are proven go with the first, which would cut short the wait for a chance stall to end.
        let may_recover =
            overdue.is_none() && links::is_one_chance_stall(evidence, id, &own, timing);
        let sickness = Sickness {
            fault: Fault::BadLinks,
            overdue,
            is_proven: is_proven(&own) && !may_recover,
            is_outvoted: majority.as_ref().is_some_and(|it| !it.contains(&id)),
        };
        let is_lasting = own.iter().any(|it| links::is_lasting(evidence, it, timing));
        if is_lasting || sickness.overdue.is_some() {
            sick.insert(id, sickness);
        }
    }
    sick
}

/// A busy node looks much like a sick one, and its work would make the others busier. So unless
/// their links are proven faulty, the sick go one at a time, and later the more of them there are.
fn judge_the_sick(evidence: &Evidence, mut sick: BTreeMap<NodeId, Sickness>) -> Vec<Remedy> {
    sick.retain(|_, it| it.fault != Fault::BadLinks || it.is_proven || it.overdue.is_some());
    let is_shared = evidence.is_most(sick.len());
    let wait = RECENT * u32::from(sick.len() >= 3);
    let are_proven_due = sick.values().any(|it| it.is_proven && it.overdue.is_some());
    let (mut together, mut alone) = (BTreeMap::new(), None);
    for (&id, it) in &sick {
        let overdue = match it.is_proven {
            true => are_proven_due.then(|| it.overdue.unwrap_or_default()),
            false => it.overdue.and_then(|it| it.checked_sub(wait)),
        };
        let Some(overdue) = overdue else { continue };
        if id == evidence.leader && it.fault.is_of_links() {
            // If no better leader is found, it must at least leave the rest in order before it goes.
            let acts = evidence.has_resigned_in_vain && it.is_proven && it.is_outvoted;
            if !(acts && evidence.is_in_service(id)) {
                return vec![Remedy::StepDown(it.fault)];
            }
        }
        // A last copy is not lost by leaving, but it serves nobody then. So it may slow the others.
        let can_be_spared = !matches!(it.fault, Fault::Lagging | Fault::Slow | Fault::Lossy)
            || overdue >= GIVE_UP_AFTER
            || !evidence.is_last_copy(id, |copy| together.contains_key(&copy));
        // A worker that has halted has lost its copies already, and cannot recover in service.
        let helps = !is_shared || it.is_proven && it.is_outvoted || it.fault == Fault::WorkerHalted;
        let remedy = Remedy::TakeOut(id, it.fault);
        if helps && can_be_spared && it.is_proven {
            together.insert(id, remedy);
        } else if helps && can_be_spared && evidence.since_removal >= RETRY_AFTER {
            alone = Some(remedy);
        }
    }
    match together.is_empty() {
        true => Vec::from_iter(alone),
        false => together.into_values().collect(),
    }
}

fn worker_sickness(evidence: &Evidence, node: &NodeEvidence, timing: Timing) -> Option<Sickness> {
    let (fault, lasted) = match node.worker {
        Worker::Unknown | Worker::Running => return None,
        Worker::Lagging { .. } if evidence.is_overloaded && node.is_working() => return None,
        Worker::Lagging { lasted, .. } => (Fault::Lagging, lasted),
        Worker::Stuck { lasted, has_halted } => match has_halted {
            true => (Fault::WorkerHalted, lasted),
            false => (Fault::WorkerStuck, lasted),
        },
    };
    // Time for every node to hear of the suspicion, and for a report that was made after that.
    let overdue = lasted.checked_sub(timing.hello());
    Some(Sickness {
        fault,
        overdue,
        is_proven: false,
        is_outvoted: false,
    })
}

/// Limits a node in service whose path to the peers is worse than another's, or restores it.
fn judge_paths(
    evidence: &Evidence,
    id: NodeId,
    node: &NodeEvidence,
    timing: Timing,
    verdict: &mut Verdict,
) {
    let Some(peers::Finding { fault, overdue }) = peers::compare(evidence, id, timing) else {
        // Damping keeps work on sound nodes, so it has no use where there are none.
        let is_sound = |(other, it): (_, &NodeEvidence)| {
            it.role == Role::Full && peers::compare(evidence, other, timing).is_none()
        };
        let has_waited =
            || node.healthy_for >= hold_down(node, timing) || !evidence.in_service().any(is_sound);
        if node.role != Role::Full && has_waited() {
            verdict.remedies.push(Remedy::Restore(id));
        }
        return;
    };
    verdict.suspects.insert(id, fault);
    let is_worse = fault.role() > node.role;
    verdict.trusts_all &= !is_worse;
    let is_better = fault.role() < node.role && overdue >= Some(hold_down(node, timing));
    if is_better || is_worse && overdue.is_some() && evidence.quorum_silence < timing.hello() {
        verdict.remedies.push(Remedy::Limit(id, fault));
    }
}

/// Admits a node that is out of service, once it can work with all that are in it, and with
/// the last copy that is `next` to return.
fn judge_return(
    evidence: &Evidence,
    id: NodeId,
    next: Option<NodeId>,
    timing: Timing,
    verdict: &mut Verdict,
) {
    let node = &evidence.nodes[&id];
    let is_colleague = |other| {
        links::is_needed(evidence, other)
            || Some(other) == next
            || verdict.remedies.contains(&Remedy::Admit(other))
    };
    let mut unreachable = links::unreachable_from(evidence, id, timing);
    unreachable.retain(|&other| is_colleague(other));
    // A node that has just started is given the time to connect, and to find its gateways.
    let is_undecided = links::has_new_fault(evidence, id, is_colleague, timing)
        || peers::compare(evidence, id, timing).is_some_and(|it| it.overdue.is_none());
    let is_heard =
        !unreachable.contains(&evidence.leader) && orphans::is_within_reach(evidence, id, timing);
    if is_heard && node.is_responsive(timing) && node.is_working() {
        verdict.audible.insert(id);
    }
    let is_awaited = orphans::is_awaited(evidence, id);
    // Sessions wait for it, so it need not prove its health. But if it held the others up, they get a short turn.
    let has_waited = match node.fault {
        // Damping must not leave sessions with one copy for the next crash.
        None if !is_awaited && evidence.copy_sets.iter().any(|it| it.len() == 1) => !is_undecided,
        // Nor must it keep out the only node that may reach the peers. Its links still get time to fail.
        _ if !is_awaited && peers::is_only_hope(evidence, node) => {
            !is_undecided && node.healthy_for >= hold_down(node, timing).min(RECENT)
        }
        _ if !is_awaited => !is_undecided && node.healthy_for >= hold_down(node, timing),
        None | Some(Fault::Silent | Fault::Crashed) => true,
        Some(_) => node.in_role_for >= damping(node, timing).min(RETRY_AFTER),
    };
    let has_served = evidence.in_service().next().is_some() || node.failures > 0;
    let lacks_carrier = node.paths.iter().any(|it| it.0 == PeerPath::NoCarrier);
    if !unreachable.is_empty() {
        verdict.suspects.insert(id, Fault::BadLinks);
    } else if let Some(fault) = quality::lingering(evidence, id, timing).filter(|_| !is_awaited) {
        verdict.suspects.insert(id, fault);
    } else if !(node.is_caught_up || is_awaited && node.is_following && node.is_working()) {
        // A last copy that is heard is not given up (I15), so a slow way must not keep it out for ever.
        verdict.suspects.insert(id, Fault::Lagging);
    } else if lacks_carrier && !has_served {
        // A first start on the wrong interface should not look like a success.
        verdict.suspects.insert(id, Fault::NoCarrier);
    } else if has_waited {
        verdict.remedies.push(Remedy::Admit(id));
    }
}

fn damping(node: &NodeEvidence, timing: Timing) -> Duration {
    match node.failures {
        0 => Duration::ZERO,
        failures => (timing.dead_after() * (1 << failures.min(10))).min(GIVE_UP_AFTER * 2),
    }
}

/// How long a node must have been healthy before it gets its role back.
fn hold_down(node: &NodeEvidence, timing: Timing) -> Duration {
    let damping = damping(node, timing);
    match node.fault {
        // Any peer can bring that about, and the node damps it by itself.
        Some(Fault::Unheard) => Duration::ZERO,
        // A probe of its links takes this long to fail.
        Some(Fault::BadLinks) => damping.max(RETRY_AFTER + STUCK_AFTER),
        // A lossy link has lucky seconds, and a narrow one looks healthy while it is idle.
        Some(Fault::Lossy | Fault::Slow) => CALM_AFTER * (1 << (node.failures.clamp(1, 3) - 1)),
        _ => damping,
    }
}
