//! A search of faulty links against one sentence: while a connected majority has a copy of a session,
//! the detector ends in a state that serves it.
//!
//! The model has the real [`verdict`], and plain stand-ins for the rest. A leader hears only the nodes
//! that it has a link to. Copies are made on the next two nodes of the ring, as far as links allow.
//! A fault arrives before or after the cluster has dealt with the last.
//! `tests/faults/patterns.rs` puts the same question to whole members, with real elections.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ids::NodeId;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::evidence::{Evidence, LinkEvidence, Worker};
use super::{Remedy, tests, verdict};
use crate::faults::{Fault, LinkFault, Role};
use crate::timing::Timing;

const LONG: Duration = Duration::from_secs(60);
const MOST_NODES: usize = 7;

/// A bit for each node.
type Nodes = u8;
type Link = (usize, usize);

fn each(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..MOST_NODES).filter(move |it| nodes >> it & 1 == 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    count: usize,
    /// Links lose all packets, or else only large ones.
    is_silent: bool,
    /// For each node, those that it has no working link to.
    cut: [Nodes; MOST_NODES],
    leader: usize,
    serving: Nodes,
    /// The copies of one session for each node of the ring. None if it was given up.
    copies: [Nodes; MOST_NODES],
}

impl Cluster {
    fn new(count: usize, leader: usize, is_silent: bool) -> Cluster {
        let mut cluster = Cluster {
            count,
            is_silent,
            cut: [0; MOST_NODES],
            leader,
            serving: (1 << count) - 1,
            copies: [0; MOST_NODES],
        };
        (0..count).for_each(|it| cluster.copies[it] = cluster.ring_from(it));
        cluster
    }

    fn ring_from(&self, owner: usize) -> Nodes {
        let ring = (0..self.count).map(|step| 1 << ((owner + step) % self.count));
        ring.filter(|it| self.serving & it != 0).take(3).sum()
    }

    fn with_cut(mut self, (a, b): Link) -> Cluster {
        self.cut[a] |= 1 << b;
        self.cut[b] |= 1 << a;
        self
    }

    fn is_connected(&self, nodes: Nodes) -> bool {
        each(nodes).all(|it| self.cut[it] & nodes == 0)
    }

    /// The nodes that are in some connected majority.
    fn in_majorities(&self) -> Nodes {
        let sets =
            (0..1 << self.count).filter(|it: &Nodes| it.count_ones() as usize * 2 > self.count);
        (sets.filter(|&it| self.is_connected(it))).fold(0, |all, it| all | it)
    }

    fn has_quorum(&self, node: usize) -> bool {
        self.cut[node].count_ones() as usize * 2 < self.count
    }

    fn evidence(&self, has_resigned_in_vain: bool) -> Evidence {
        let id = |node: usize| NodeId(node as u64);
        let mut evidence = tests::of(self.count as u64);
        (evidence.leader, evidence.has_resigned_in_vain) = (id(self.leader), has_resigned_in_vain);
        let sets = self.copies.iter().filter(|&&it| it != 0);
        let sets = sets.map(|&it| BTreeSet::from_iter(each(it).map(id)));
        evidence.copy_sets = Arc::new(sets.collect());
        for (by, node) in evidence.nodes.values_mut().enumerate() {
            if self.serving >> by & 1 == 0 {
                (node.role, node.fault) = (Role::OutOfService, Some(Fault::BadLinks));
            }
            if self.cut[self.leader] >> by & 1 == 1 {
                (node.is_caught_up, node.is_following) = (false, false);
                if self.is_silent {
                    (node.silence, node.worker) = (LONG, Worker::Unknown);
                    continue;
                }
            }
            evidence
                .links
                .extend(each(self.cut[by]).map(|of| LinkEvidence {
                    by: id(by),
                    of: id(of),
                    fault: [LinkFault::Stalled, LinkFault::Silent][usize::from(self.is_silent)],
                    lasted: Some(LONG),
                    is_inherited: false,
                }));
        }
        evidence
    }

    /// Any node that reaches a quorum may win, but those that are reluctant come last.
    fn elect(&mut self, reluctant: Nodes, resigned: Nodes, rng: &mut StdRng) {
        let mut able = Vec::from_iter((0..self.count).filter(|&it| self.has_quorum(it)));
        able.shuffle(rng);
        let rank = |it: &&usize| (resigned >> **it & 1, reluctant >> **it & 1);
        self.leader = *able
            .iter()
            .min_by_key(rank)
            .expect("a majority is connected");
    }

    fn take_out(&mut self, gone: Nodes) {
        self.serving &= !gone;
        for copies in self.copies.iter_mut().filter(|it| **it & !gone != 0) {
            *copies &= if *copies & (self.serving | gone) == 0 {
                !0
            } else {
                !gone
            };
        }
    }

    fn admit(&mut self, node: Nodes) {
        self.serving |= node;
        let own = self.copies.iter_mut().filter(|it| **it & node != 0);
        own.for_each(|copies| *copies = node);
    }

    fn make_copies(&mut self) {
        for session in (0..self.count)
            .filter(|_| self.is_connected(self.serving))
            .collect::<Vec<_>>()
        {
            let holder = each(self.copies[session] & self.serving).next();
            let owner = holder.map(|it| {
                if self.serving >> session & 1 == 1 {
                    session
                } else {
                    it
                }
            });
            self.copies[session] = owner.map_or(self.copies[session], |it| self.ring_from(it));
        }
    }

    /// Follows the verdicts until nothing changes, and judges where they end.
    fn settle(mut self, rng: &mut StdRng) -> Cluster {
        let (start, mut resigned) = (self, 0);
        for _ in 0..100 {
            if !self.has_quorum(self.leader) {
                self.elect(0, resigned, rng);
            }
            let evidence = self.evidence(resigned >> self.leader & 1 == 1);
            let (before, verdict) = (self, verdict(&evidence, Timing::default()));
            let (mut gone, mut admitted) = (0, Vec::new());
            for remedy in &verdict.remedies {
                match *remedy {
                    Remedy::TakeOut(id, _) => gone |= 1 << id.0,
                    Remedy::Admit(id) => admitted.push(1 << id.0),
                    _ => {}
                }
            }
            if matches!(verdict.remedies[..], [Remedy::StepDown(_), ..]) {
                resigned |= 1 << self.leader;
                self.elect(
                    verdict.unfit.iter().map(|it| 1 << it.0).sum(),
                    resigned,
                    rng,
                );
            } else if gone != 0 {
                self.take_out(gone);
            } else if !admitted.is_empty() {
                admitted.into_iter().for_each(|it| self.admit(it));
            } else {
                self.make_copies();
                if self == before {
                    return self.judge(&start, verdict.audible.iter().map(|it| 1 << it.0).sum());
                }
            }
        }
        panic!("it never ends, from {start:?}");
    }

    fn judge(mut self, start: &Cluster, audible: Nodes) -> Cluster {
        let works = self.serving != 0 && self.is_connected(self.serving | 1 << self.leader);
        assert!(
            works,
            "nodes wait for each other in {self:?}, from {start:?}"
        );
        for session in 0..self.count {
            if self.copies[session] & self.serving == 0 {
                let is_owed = start.copies[session] & self.in_majorities() != 0;
                assert!(
                    !is_owed,
                    "{session} is not served in {self:?}, from {start:?}"
                );
                let lingers = self.copies[session] & audible != 0;
                assert!(
                    !lingers,
                    "{session} is waited for in {self:?}, from {start:?}"
                );
                self.copies[session] = 0;
            }
        }
        self
    }
}

fn links(count: usize) -> Vec<Link> {
    Vec::from_iter((0..count).flat_map(|a| (0..a).map(move |b| (a, b))))
}

#[test]
fn every_pattern_in_every_order_on_up_to_five_nodes_ends_in_service() {
    let mut rng = StdRng::seed_from_u64(0);
    for (count, is_silent) in (3..=5).flat_map(|it| [(it, false), (it, true)]) {
        let mut open = Vec::from_iter((0..count).map(|it| Cluster::new(count, it, is_silent)));
        let mut seen = HashSet::new();
        while let Some(cluster) = open.pop() {
            if cluster.in_majorities() != 0 && seen.insert(cluster) {
                open.push(cluster.settle(&mut rng));
                open.extend(links(count).into_iter().map(|it| cluster.with_cut(it)));
            }
        }
    }
}

/// The links that `pattern` has a bit for fail at once, and then in a random order.
fn try_pattern(count: usize, pattern: u32) {
    let mut rng = StdRng::seed_from_u64(pattern.into());
    let mut faulty = links(count);
    let mut bits = (0..).map(|it| pattern >> it & 1);
    faulty.retain(|_| bits.next() == Some(1));
    faulty.shuffle(&mut rng);
    for (is_silent, pauses) in [(false, 0.0), (true, 0.0), (false, 0.4), (true, 0.4)] {
        let mut cluster = Cluster::new(count, rng.random_range(0..count), is_silent);
        if faulty
            .iter()
            .fold(cluster, |it, &link| it.with_cut(link))
            .in_majorities()
            == 0
        {
            return;
        }
        for &link in &faulty {
            if rng.random_bool(pauses) {
                cluster = cluster.settle(&mut rng);
            }
            cluster = cluster.with_cut(link);
        }
        cluster.settle(&mut rng);
    }
}

#[test]
fn every_pattern_on_six_nodes_ends_in_service() {
    (0..1 << 15).for_each(|pattern| try_pattern(6, pattern));
}

#[test]
fn patterns_on_seven_nodes_end_in_service() {
    (0..1 << 21)
        .step_by(101)
        .for_each(|pattern| try_pattern(7, pattern));
}

#[test]
#[ignore = "takes some minutes"]
fn every_pattern_on_seven_nodes_ends_in_service() {
    (0..1 << 21).for_each(|pattern| try_pattern(7, pattern));
}
