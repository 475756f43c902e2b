//! Nodes whose links work, but lose or delay far more than the others' do.
//!
//! One link has too few datagrams to tell 5% of loss from 0.5% soon, and cannot show which end is at
//! fault. So a node is judged by all its links together, beside the links between the other nodes.
//!
//! A busy link shows new loss sooner than a quiet one. So a lossy node must also stand out over the
//! same few seconds, and by more than chance explains, given how few datagrams the others had in them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use super::evidence::{Evidence, Measurement, Worker};
use super::links::is_needed;
use crate::faults::{Fault, LinkQuality};
use crate::raft::lease::QUORUM_LASTS;
use crate::timing::{MAX_DELAY, Timing};

/// This much loss is healthy, however clean the other links are.
const HEALTHY_LOSS: f64 = 0.005;
/// A node is lossy if it loses so many times what is healthy,
const LOSSY_FACTOR: f64 = 4.0;
/// and so many standard deviations more, which chance does not explain.
const DEVIATIONS: f64 = 6.0;
/// Over the same seconds it must have lost so many times the others' share,
const LATELY_FACTOR: f64 = 3.0;
/// and that must explain the counts better than one share for all, by this logarithm of the odds.
const LOG_ODDS: f64 = 11.0;
/// It has recovered once it loses no more than so many times what is healthy.
const RECOVERED_FACTOR: f64 = 3.0;
/// Beyond so many times, it is no proof that other nodes are alone with their losses.
const DOUBTFUL_FACTOR: f64 = 1.5;

/// The nodes at work that are lossy or slow, unless most are.
pub(super) fn impaired(evidence: &Evidence, timing: Timing) -> BTreeMap<NodeId, Fault> {
    let is_clean = |it: &Measurement| {
        it.quality.loss() <= HEALTHY_LOSS * LOSSY_FACTOR
            && it.quality.round_trip() <= timing.slow_after()
    };
    // This runs at every heartbeat, and seldom has anything to compare.
    if evidence.measurements.iter().all(is_clean) {
        return BTreeMap::new();
    }
    let mut rest = colleagues(evidence, timing);
    let mut found = BTreeMap::new();
    // A bad node makes the others look bad too, so the worst is set aside before the next is judged.
    loop {
        let findings = rest.iter().filter_map(|&id| {
            let links = Comparison::new(evidence, id, &rest)?;
            let fault = links.fault(timing)?;
            Some((
                links.own.iter().flatten().map(|it| it.loss()).sum::<f64>(),
                id,
                fault,
            ))
        });
        let Some((_, worst, fault)) = findings.max_by(|a, b| a.0.total_cmp(&b.0)) else {
            break;
        };
        rest.remove(&worst);
        found.insert(worst, fault);
    }
    found.extend(
        lossy_together(evidence, &rest, timing)
            .into_iter()
            .map(|id| (id, Fault::Lossy)),
    );
    if evidence.is_most(found.len()) {
        found.clear();
    } else if are_most_lossy(evidence, &found, timing) {
        found.retain(|_, fault| *fault != Fault::Lossy);
    }
    found
}

/// Those that are out for their losses count too, or most nodes could go one after another.
fn are_most_lossy(evidence: &Evidence, found: &BTreeMap<NodeId, Fault>, timing: Timing) -> bool {
    let out = evidence.all().filter(|(id, it)| {
        it.fault == Some(Fault::Lossy)
            && it.silence < timing.dead_after()
            && !found.contains_key(id)
    });
    let lossy = found.values().filter(|&&it| it == Fault::Lossy).count();
    lossy * 2 + out.count() > evidence.in_service().count()
}

/// Nodes that lose both ways can hide each other: one of four is an end of half of all links. So the
/// worst few, if they are less than half, are each judged beside the rest alone. All must stand out.
fn lossy_together(evidence: &Evidence, among: &BTreeSet<NodeId>, timing: Timing) -> Vec<NodeId> {
    let loss = |id| {
        let own = (evidence.measurements.iter()).filter(|it| it.by == id || it.of == id);
        let own = own.filter(|it| among.contains(&it.by) && among.contains(&it.of));
        own.map(|it| it.quality.loss()).sum::<f64>()
    };
    let mut ranked = Vec::from_iter(among.iter().map(|&id| (loss(id), id)));
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    let ranked = Vec::from_iter(ranked.into_iter().map(|(_, id)| id));
    let mut splits = (2..ranked.len().div_ceil(2)).map(|count| ranked.split_at(count));
    let beside = |id, rest: &[NodeId]| {
        Comparison::new(evidence, id, &rest.iter().copied().chain([id]).collect())
    };
    let found = splits.find(|(worst, rest)| {
        let stands_out =
            |&id| beside(id, rest).and_then(|it| it.fault(timing)) == Some(Fault::Lossy);
        // One of the rest may only be slower to prove the same trouble, which most may then share (I15).
        let shares = worst
            .iter()
            .filter_map(|&id| Some(beside(id, rest)?.share()));
        let alike = shares.fold(1.0, f64::min) / LATELY_FACTOR;
        let is_doubtful = |&id| beside(id, rest).is_some_and(|it| it.is_doubtful(alike));
        worst.iter().rev().all(stands_out) && !rest.iter().any(is_doubtful)
    });
    found.map_or(Vec::new(), |(worst, _)| worst.to_vec())
}

/// What keeps out a node that is out of service. It must do clearly better than what took it out.
pub(super) fn lingering(evidence: &Evidence, id: NodeId, timing: Timing) -> Option<Fault> {
    let links = Comparison::new(evidence, id, &colleagues(evidence, timing))?;
    let before = evidence.nodes.get(&id)?.fault;
    // Losses can stall a connection before they have been counted.
    let had_losses = matches!(before, Some(Fault::Lossy | Fault::BadLinks));
    let is_lossy = links.own.iter().any(|way| {
        let (lost, healthy) = links.losses(way);
        is_far_more(lost, healthy) || had_losses && lost > healthy * RECOVERED_FACTOR
    });
    let is_slow = before == Some(Fault::Slow)
        && links.extra_delay(LinkQuality::round_trip) > timing.slow_after() * 9 / 16;
    (is_lossy.then_some(Fault::Lossy))
        .or(is_slow.then_some(Fault::Slow))
        .or(links.fault(timing))
}

/// The share that most links between the other nodes lose.
pub(super) fn others_loss(evidence: &Evidence, id: NodeId, timing: Timing) -> f64 {
    let links = Comparison::new(evidence, id, &colleagues(evidence, timing));
    links.map_or(0.0, |it| it.healthy_loss)
}

/// Whether all links between followers are known to be too slow for leases as well.
pub(super) fn are_others_late(evidence: &Evidence) -> bool {
    let others = (evidence.measurements.iter())
        .filter(|it| it.by != evidence.leader && it.of != evidence.leader);
    others.map(|it| it.quality.round_trip()).min() >= Some(QUORUM_LASTS / 2)
}

/// The nodes at work whose reports are fresh.
fn colleagues(evidence: &Evidence, timing: Timing) -> BTreeSet<NodeId> {
    let fresh = evidence
        .all()
        .filter(|(_, it)| it.silence < timing.dead_after());
    (fresh.map(|(id, _)| id))
        .filter(|&id| is_needed(evidence, id))
        .collect()
}

/// One node's links beside those that the others have among themselves.
struct Comparison {
    /// Towards the node and away from it, each with the lossiest link last.
    own: [Vec<LinkQuality>; 2],
    others: Vec<LinkQuality>,
    healthy_loss: f64,
    usual_round_trip: Duration,
    /// A node that waits for a processor answers late, but its links are not to blame. At
    /// [`MAX_DELAY`] the wait may be any length.
    scheduling_delay: Duration,
}

impl Comparison {
    fn new(evidence: &Evidence, id: NodeId, among: &BTreeSet<NodeId>) -> Option<Comparison> {
        let is_other = |node| node != id && among.contains(&node);
        let select = |is_wanted: &dyn Fn(&Measurement) -> bool| {
            let wanted = evidence.measurements.iter().filter(|it| is_wanted(it));
            let mut links: Vec<LinkQuality> = wanted.map(|it| it.quality).collect();
            links.sort_unstable_by(|a, b| a.loss().total_cmp(&b.loss()));
            links
        };
        let mut others = select(&|it| is_other(it.by) && is_other(it.of));
        // Near links are measured first, and beside those alone every node of a wide cluster is slow.
        let count = among.iter().filter(|&&it| it != id).count();
        (others.len() * 4 >= count * count.saturating_sub(1) * 3).then_some(())?;
        let node = evidence.nodes.get(&id)?;
        let usual_loss = others.get(others.len() / 2)?.loss();
        others.sort_unstable_by_key(|it| it.round_trip_us);
        Some(Comparison {
            own: [
                select(&|it| it.by == id && is_other(it.of)),
                select(&|it| it.of == id && is_other(it.by)),
            ],
            healthy_loss: HEALTHY_LOSS.max(usual_loss),
            usual_round_trip: others[others.len() / 2].round_trip(),
            scheduling_delay: match node.worker {
                // A new leader may have the others' reports of it before its own.
                Worker::Unknown => MAX_DELAY,
                _ => node.delay,
            },
            others,
        })
    }

    /// The worst link counts only as far as the next bears it out, since its other end may be the faulty one.
    fn fault(&self, timing: Timing) -> Option<Fault> {
        let is_lossy = self.own.iter().any(|way| {
            let [.., next, worst] = way[..] else {
                return false;
            };
            let unconfirmed = worst.lost.saturating_sub(next.lost.saturating_mul(2));
            let (lost, healthy) = self.losses(way);
            let lost = lost - f64::from(unconfirmed);
            // One outage costs each link a loss, which is a large share while the links are new.
            lost > way.len() as f64 && is_far_more(lost, healthy)
        });
        let extra_delay = self.extra_delay(LinkQuality::steady_round_trip);
        let is_slow = self.scheduling_delay < MAX_DELAY
            && extra_delay > timing.slow_after() + self.scheduling_delay;
        let is_lossy = is_lossy && self.stands_out_lately();
        (is_lossy.then_some(Fault::Lossy)).or(is_slow.then_some(Fault::Slow))
    }

    /// The share that its links have lost, both ways together.
    fn share(&self) -> f64 {
        let sum = |of: fn(&LinkQuality) -> u8| {
            self.own
                .iter()
                .flatten()
                .map(of)
                .map(f64::from)
                .sum::<f64>()
        };
        sum(|it| it.lost) / sum(|it| it.samples).max(1.0)
    }

    /// Whether it loses more than the others, if only by chance, and more than a share that is `alike`.
    /// Quiet links reach back to before the loss began, so the last few seconds count too.
    fn is_doubtful(&self, alike: f64) -> bool {
        let (lost, samples) = lately(self.own.iter().flatten());
        self.share() > self.healthy_loss * DOUBTFUL_FACTOR
            && (self.share() > alike || lost > alike * samples)
    }

    /// Whether its links, one way or both, have lately lost more than all the rest.
    fn stands_out_lately(&self) -> bool {
        let [to, from] = self.own.each_ref().map(Vec::as_slice);
        let both = [to, from].concat();
        let splits = [(to, from), (from, to), (&both[..], &[][..])];
        splits.into_iter().any(|(suspect, spared)| {
            let (lost, samples) = lately(suspect.iter());
            let share = lost / samples.max(1.0);
            // A link that is clearly worse still has a fault of its own, and must not hide this one.
            let rest = self.others.iter().chain(spared).filter(|it| {
                let alike = f64::from(it.lately.samples) * share;
                f64::from(it.lately.lost) <= alike + DEVIATIONS * alike.max(0.5).sqrt()
            });
            let (rest_lost, rest_samples) = lately(rest);
            let common = (lost + rest_lost) / (samples + rest_samples);
            let fit = |lost: f64, samples: f64| lost * (lost.max(1.0) / (samples * common)).ln();
            share * rest_samples > rest_lost * LATELY_FACTOR
                && fit(lost, samples) + fit(rest_lost, rest_samples) >= LOG_ODDS
        })
    }

    /// How many datagrams these links have lost, and how many healthy ones would have.
    fn losses(&self, links: &[LinkQuality]) -> (f64, f64) {
        let sum = |of: fn(&LinkQuality) -> u8| links.iter().map(of).map(f64::from).sum::<f64>();
        (sum(|it| it.lost), sum(|it| it.samples) * self.healthy_loss)
    }

    /// By how much most of the node's round trips exceed the usual one.
    fn extra_delay(&self, round_trip: fn(LinkQuality) -> Duration) -> Duration {
        let mut own: Vec<Duration> = self.own.iter().flatten().copied().map(round_trip).collect();
        own.sort_unstable();
        let median = own.get(own.len().saturating_sub(1) / 2);
        median.map_or(Duration::ZERO, |it| {
            it.saturating_sub(self.usual_round_trip)
        })
    }
}

/// How many datagrams these links have lately lost, and of how many.
fn lately<'a>(links: impl Iterator<Item = &'a LinkQuality>) -> (f64, f64) {
    links.fold((0.0, 0.0), |(lost, samples), it| {
        (
            lost + f64::from(it.lately.lost),
            samples + f64::from(it.lately.samples),
        )
    })
}

fn is_far_more(lost: f64, healthy: f64) -> bool {
    lost > (healthy * LOSSY_FACTOR).max(healthy + DEVIATIONS * healthy.max(0.5).sqrt())
}
