//! A receipt is never early, and comes in the end.
//!
//! Every change of the configuration is waited for, as `stratus wait --index` does it. All workers are asked, also
//! those of nodes that are paused or cut off. Once a peer is no longer awaited, what its TCP has received
//! must give it only routes as that configuration, or a later one, has them. Asking changes nothing in a run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cluster::Map;
use node::receipt::Receipt;
use tracing::debug;

use super::{Verdict, own_routes, require, tables};
use crate::{
    ledger::Version,
    plan::Plan,
    reflector,
    time::{Time, millis},
    world::World,
};

struct Wait {
    receipt: Receipt,
    began: Time,
    next: Time,
    /// The place of its change in `in_force`.
    place: usize,
    /// The peers that have been reading routes since before it began, and have yet to be judged.
    peers: Option<BTreeSet<usize>>,
}

#[derive(Default)]
pub(crate) struct Receipts {
    map: Option<Arc<Map>>,
    generations: BTreeSet<u64>,
    /// The revisions, in the order of the log.
    in_force: Vec<usize>,
    waits: Vec<Wait>,
    /// The peers that are said to have a change, and have yet to read it from their buffers.
    said: BTreeMap<usize, usize>,
    /// How often a peer has been judged.
    pub(crate) judged: usize,
}

impl Receipts {
    pub(super) fn map(&mut self, map: &Arc<Map>, now: Time) {
        let is_later =
            |old: &Arc<Map>| old.generation == map.generation && old.version < map.version;
        if self.generations.insert(map.generation) {
            self.waits.clear();
        } else if !self.map.as_ref().is_some_and(is_later) {
            return;
        }
        let old = self.map.replace(map.clone());
        if old.is_some_and(|old| old.settings.text == map.settings.text) {
            return;
        }
        self.in_force.extend(Plan::revision(&map.settings.text));
        if map.policy_version > 0 {
            self.waits.push(Wait {
                receipt: Receipt::new(map, map.policy_index()),
                began: now,
                next: now,
                place: self.in_force.len() - 1,
                peers: None,
            });
        }
    }

    pub(super) fn forget(&mut self, peer: usize) {
        self.said.remove(&peer);
        let unjudged = self.waits.iter_mut().filter_map(|wait| wait.peers.as_mut());
        unjudged.for_each(|peers| _ = peers.remove(&peer));
    }

    /// The peers that some wait names.
    #[cfg(test)]
    pub(crate) fn awaited(&self) -> BTreeSet<std::net::IpAddr> {
        let each = self.waits.iter().map(|wait| wait.receipt.awaited());
        each.flat_map(BTreeMap::into_keys).collect()
    }

    pub(crate) fn all_have_come(&self) -> Verdict {
        if let Some(Wait { receipt, place, .. }) = self.waits.first() {
            let (number, awaited) = (self.in_force[*place], receipt.awaited());
            require!(
                false,
                "receipts",
                "number {number} still awaits {awaited:?}"
            );
        }
        Ok(())
    }
}

impl World {
    /// Call it after every event.
    pub(crate) fn check_receipts(&mut self) -> Verdict {
        let (receipts, now) = (&mut self.checks.receipts, self.now);
        (self.checks.own_routes).check(&receipts.in_force, &self.plan.revisions)?;
        let Some(map) = receipts.map.as_ref() else {
            return Ok(());
        };
        for wait in receipts.waits.iter_mut().filter(|wait| wait.next <= now) {
            wait.next = now + ((now - wait.began) / 20).clamp(millis(1), millis(40));
            let inquiry = wait.receipt.inquiry(map);
            let processes = self.machines.iter().filter_map(|it| it.process.as_ref());
            for worker in processes.flat_map(|process| &process.workers) {
                wait.receipt
                    .note(&inquiry, worker.answer(&inquiry, || false));
            }
            let reading = self.peers.iter().filter(|peer| peer.has_read_update());
            let peers = (wait.peers).get_or_insert_with(|| reading.map(|it| it.number).collect());
            let (receipt, awaited) = (&wait.receipt, wait.receipt.awaited());
            peers.retain(|&peer| {
                let address = self.plan.peers[peer].end();
                let is_open = awaited.contains_key(&address)
                    || receipt.unknown_slots().any(|it| it == map.slot_of(address));
                if !is_open && receipt.is_decided() && !receipt.ended().contains(&address) {
                    debug!(
                        "p{peer} is said to have number {}",
                        receipts.in_force[wait.place]
                    );
                    let said = receipts.said.entry(peer).or_default();
                    *said = wait.place.max(*said);
                }
                is_open
            });
        }
        receipts.waits.retain(|wait| !wait.receipt.is_complete());
        let has_read = |&peer: &usize, _: &mut usize| self.peers[peer].has_read_all();
        let due = Vec::from_iter(receipts.said.extract_if(.., has_read));
        receipts.judged += due.len();
        (due.into_iter()).try_for_each(|(peer, place)| self.judge_receipt(peer, place))
    }

    fn judge_receipt(&self, peer: usize, place: usize) -> Verdict {
        let numbers = &self.checks.receipts.in_force[place..];
        let revisions = numbers.iter().map(|&number| &self.plan.revisions[number]);
        for (nlri, held) in &self.peers[peer].table {
            let path = &self.checks.ledger[Version::of(held).expect("it was read")];
            let (route, prefix) = (reflector::route(held), nlri.prefix);
            let mut possible = (revisions.clone().filter(|it| it.admits(path.source)))
                .map(|it| tables::exported(path, prefix, &self.plan.peers, peer, it));
            require!(
                held.communities.contains(&bgp::LLGR_STALE) || possible.any(|it| Some(it) == route),
                "receipts",
                "p{peer} is said to have number {}, but holds {held:?} for {prefix}",
                numbers[0]
            );
        }
        own_routes::follow(&self.peers[peer], revisions)
    }
}
