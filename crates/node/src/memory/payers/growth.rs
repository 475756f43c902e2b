//! How much of a peer's charge is its own doing since some moment.
//!
//! A charge also rises when this node is given slots or shards, and when best paths pass to the peer
//! from another. Either is worked out from the beginning each time. To add it up from one census to
//! the next would count a best path whenever it came, and not when it went.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::{Census, Charge};

/// A table that churns grows and shrinks by one part in so many.
const CHURN_PARTS: usize = 8;

/// A path can make a decision that is so many times its own charge.
const MOST_JOINT_FACTOR: usize = 64;
/// So many changes may have been decided, and not yet be in the Loc-RIB.
const UNAPPLIED_CHANGES: usize = 4096;

/// Whose the changes are that the Loc-RIB is now taking in, and how many.
#[derive(Default)]
pub(super) struct Speakers {
    paths: BTreeMap<IpAddr, usize>,
    /// At the last census.
    undecided: usize,
}

impl Speakers {
    pub(super) fn follow(&mut self, census: &Census) {
        let pending = std::mem::replace(&mut self.undecided, census.undecided) + UNAPPLIED_CHANGES;
        if census.is_taking_on_work {
            return self.paths.clear();
        }
        shrink_to(&mut self.paths, pending);
        for &(peer, paths) in &census.announced {
            *self.paths.entry(peer).or_default() += paths;
        }
    }
}

/// What each peer was charged at one moment, and what this node has since been given of its routes.
#[derive(Default)]
pub(super) struct Baseline {
    peers: BTreeMap<IpAddr, Bytes>,
    loc_rib_bytes: usize,
    /// What joint decisions have since grown by, by who was announcing at the time.
    blame: BTreeMap<IpAddr, usize>,
}

/// The ordinary part of a charge.
#[derive(Clone, Copy, Default)]
struct Bytes {
    everywhere: usize,
    placed: usize,
    tombstones: usize,
    joint: usize,
}

impl Bytes {
    fn of(charge: &Charge) -> Bytes {
        let everywhere = match charge.oversized_bytes() {
            0 => charge.everywhere.bytes,
            _ => charge.everywhere.ordinary_bytes(),
        };
        Bytes {
            everywhere,
            placed: charge.ordinary_bytes() - everywhere,
            tombstones: charge.tombstone_bytes,
            joint: charge.joint_bytes,
        }
    }

    /// What is more than at the `start`, and more than churn.
    fn beyond(self, start: Bytes) -> Bytes {
        let beyond = |now: usize, start| now.saturating_sub(start + start / CHURN_PARTS);
        Bytes {
            everywhere: beyond(self.everywhere, start.everywhere),
            placed: beyond(self.placed, start.placed),
            tombstones: self
                .tombstones
                .saturating_sub(start.tombstones + start.everywhere),
            joint: self.joint.saturating_sub(start.joint),
        }
    }

    /// Whether it shows that the peer has sent something new, and has not just become the best.
    fn shows_input(self) -> bool {
        self.placed + self.tombstones > 0
    }
}

impl Baseline {
    pub(super) fn at(census: &Census) -> Baseline {
        let peers = BTreeMap::from_iter(charged(census));
        let loc_rib_bytes = peers.values().map(|it| it.everywhere).sum();
        Baseline {
            peers,
            loc_rib_bytes,
            blame: BTreeMap::new(),
        }
    }

    /// Takes in a census, after the `last`.
    pub(super) fn follow(&mut self, census: &Census, last: &Baseline, speakers: &Speakers) {
        (self.peers).retain(|peer, _| census.charges.contains_key(peer));
        for (peer, now) in charged(census).filter(|_| census.is_taking_on_work) {
            let before = last.peers.get(&peer).map_or(0, |it| it.placed);
            self.peers.entry(peer).or_default().placed += now.placed.saturating_sub(before);
        }
        let joint: usize = census.charges.values().map(|it| it.joint_bytes).sum();
        let joint_of = |it: &Baseline| it.peers.values().map(|it| it.joint).sum();
        let (added, grown) = [last, self]
            .map(|it| joint.saturating_sub(joint_of(it)))
            .into();
        let has_joint = |peer| (census.charges.get(peer)).is_some_and(|it| it.joint_bytes > 0);
        let speaking = || speakers.paths.iter().filter(|(peer, _)| has_joint(*peer));
        let all = speaking().map(|(_, paths)| paths).sum();
        for (&peer, &paths) in speaking() {
            *self.blame.entry(peer).or_default() += part(added, paths, all);
        }
        shrink_to(&mut self.blame, grown);
    }

    /// What each peer has added. The Loc-RIB's growth counts against those that show input, and
    /// against the others only as far as that leaves it unexplained.
    pub(super) fn growths(&self, census: &Census) -> Vec<(usize, IpAddr)> {
        let start = |peer| self.peers.get(&peer).copied().unwrap_or_default();
        let mut added =
            Vec::from_iter(charged(census).map(|(peer, now)| (peer, now.beyond(start(peer)))));
        pass_on_joint_growth(&mut added, &self.blame);
        let loc_rib_bytes: usize = charged(census).map(|(_, it)| it.everywhere).sum();
        let all = loc_rib_bytes.saturating_sub(self.loc_rib_bytes);
        let shown = added.iter().filter(|(_, it)| it.shows_input());
        let unexplained = all.saturating_sub(shown.map(|(_, it)| it.everywhere).sum());
        let growth = |(peer, added): (IpAddr, Bytes)| {
            let most = if added.shows_input() {
                all
            } else {
                unexplained
            };
            (added.placed + added.everywhere.min(most), peer)
        };
        added.into_iter().map(growth).collect()
    }
}

/// One peer's paths can make many decisions of few, each with its own copy of another's. So what
/// joint decisions have grown by counts against those in them whose own routes have, in proportion.
/// What that cannot explain goes by the `blame`, as a peer need only vary the routes that it has.
fn pass_on_joint_growth(added: &mut [(IpAddr, Bytes)], blame: &BTreeMap<IpAddr, usize>) {
    let joint = |it: &Bytes| it.joint.min(it.everywhere);
    let input = |it: &Bytes| if it.joint > 0 { it.placed } else { 0 };
    let all_joint: usize = added.iter().map(|(_, it)| joint(it)).sum();
    let all_input: usize = added.iter().map(|(_, it)| input(it)).sum();
    let all_blame: usize = blame.values().sum();
    let explained = all_joint.min(all_input * MOST_JOINT_FACTOR);
    let blamed = all_blame.min(all_joint - explained);
    for (peer, it) in added {
        let share = part(explained, input(it), all_input)
            + part(blamed, blame.get(peer).copied().unwrap_or(0), all_blame)
            + part(all_joint - explained - blamed, joint(it), all_joint);
        it.everywhere = it.everywhere - joint(it) + share;
    }
}

/// So many parts of `all` of an amount.
fn part(amount: usize, parts: usize, all: usize) -> usize {
    (amount as u128 * parts as u128 / all.max(1) as u128) as usize
}

/// Scales the amounts down until their sum is `most` at most.
fn shrink_to(amounts: &mut BTreeMap<IpAddr, usize>, most: usize) {
    let all: usize = amounts.values().sum();
    amounts.retain(|_, amount| {
        *amount = part(most.min(all), *amount, all);
        *amount > 0
    });
}

fn charged(census: &Census) -> impl Iterator<Item = (IpAddr, Bytes)> {
    (census.charges.iter()).map(|(&peer, charge)| (peer, Bytes::of(charge)))
}
