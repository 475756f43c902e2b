//! Peers that have lost their session for passing a limit, and are refused for a while (RFC 4486).
//!
//! A hold-down is a record of the slot's journal, so every copy has it, and it moves with the slot.
//! Nodes share no clock, so the record says how long is left, and each copy counts for itself.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::{Cease, Notification};
use cluster::Epoch;
use config::Config;
use rib::SessionId;
use serde::{Deserialize, Serialize};

use super::Slots;
use super::owner::Owner;
use crate::clock::REPEAT_INTERVAL;
use crate::messages::feed::Cause;
use crate::sessions::journal::{Batch, HoldDown, NO_SESSION, Phase, Record};
use crate::sessions::session::Session;

/// A range may have any number of peers. Beyond this many in one slot, the hold-down that would
/// end first makes room.
const MOST_PEERS: usize = 256;

/// What a peer has cost lasts for about this long after its session, whatever `hold_down` says.
const LEAST_FOR_COSTS: Duration = Duration::from_secs(30);

/// What an operator's `clear` has proposed. Nothing of it is done until it commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clearing {
    /// The peer.
    pub peer: IpAddr,
    epoch: Epoch,
    /// The batch that lifts its hold-down.
    lifted_in: Option<u64>,
    sessions: Vec<SessionId>,
}

impl Clearing {
    /// Whether the peer had neither a session nor a hold-down.
    pub fn is_empty(&self) -> bool {
        self.lifted_in.is_none() && self.sessions.is_empty()
    }
}

#[derive(Default)]
pub(super) struct HoldDowns {
    /// Each with the moment from which its `left` counts, once the clock has been read.
    peers: BTreeMap<IpAddr, (HoldDown, Option<Instant>)>,
    /// What the owner has yet to put in the journal.
    proposed: Vec<HoldDown>,
}

impl HoldDowns {
    pub(super) fn apply(&mut self, hold: HoldDown) {
        if hold.left.is_zero() {
            self.peers.remove(&hold.peer);
            return;
        }
        if self.peers.len() >= MOST_PEERS
            && !self.peers.contains_key(&hold.peer)
            && let Some((first, _)) = self.peers.values().min_by_key(|(hold, _)| hold.left)
        {
            self.peers.remove(&first.peer.clone());
        }
        self.peers.insert(hold.peer, (hold, None));
    }

    /// It takes effect at once, so that it is not proposed again while it commits.
    fn propose(&mut self, hold: HoldDown) {
        self.proposed.push(hold.clone());
        self.apply(hold);
    }

    fn lift(&mut self, peer: IpAddr) {
        self.propose_lift(peer);
        self.peers.remove(&peer);
    }

    /// It takes effect when it commits, so that an owner that is cut off shows what the others do.
    fn propose_lift(&mut self, peer: IpAddr) -> bool {
        let Some(hold) = self.get(peer).cloned() else {
            return false;
        };
        tracing::info!(%peer, "hold-down lifted");
        let left = Duration::ZERO;
        self.proposed.push(HoldDown { left, ..hold });
        true
    }

    pub(super) fn get(&self, peer: IpAddr) -> Option<&HoldDown> {
        self.peers.get(&peer).map(|(hold, _)| hold)
    }

    /// Ends a connection of a peer that is held down. No input is parsed without this.
    pub(super) fn enforce(&self, session: &mut Session) {
        if let Some(hold) = self.get(session.address()) {
            (session.fsm).notify(&Notification::cease(Cease::Rejected), Some(&hold.reason));
        }
    }

    fn all(&self) -> impl Iterator<Item = &HoldDown> {
        self.peers.values().map(|(hold, _)| hold)
    }

    /// Returns those that have run out.
    pub(super) fn tick(&mut self, now: Instant) -> Vec<HoldDown> {
        let over = self.peers.extract_if(.., |_, (hold, counted)| {
            let passed = counted.replace(now).map(|at| now.duration_since(at));
            hold.left = hold.left.saturating_sub(passed.unwrap_or_default());
            hold.left.is_zero()
        });
        over.map(|(_, (hold, _))| hold).collect()
    }

    /// A copy began its count later. It must not end the session that the owner is about to let in.
    pub(super) fn tick_as_owner(&mut self, now: Instant) {
        let over = self.tick(now);
        self.proposed.extend(over);
    }

    pub(super) fn collect_records(&mut self, batch: &mut Batch) {
        batch.extend(self.proposed.drain(..).map(record));
    }

    /// Records that rebuild all of them on a joiner.
    pub(super) fn to_records(&self) -> impl Iterator<Item = (SessionId, Record)> {
        self.all().cloned().map(record)
    }
}

fn record(hold: HoldDown) -> (SessionId, Record) {
    (NO_SESSION, Record::HoldDown(Box::new(hold)))
}

impl Owner {
    pub(super) fn lift_outdated_hold_downs(&mut self, config: &Config) {
        let is_outdated = |hold: &&HoldDown| {
            (config.peer(hold.peer)).is_some_and(|it| {
                let is_raised =
                    |&(family, most): &(_, u32)| it.group.max_prefixes_of(family) > most;
                it.group.max_prefixes > hold.max_prefixes
                    || hold.max_prefixes_in.iter().any(is_raised)
            })
        };
        let outdated = self.hold_downs.all().filter(is_outdated);
        for peer in Vec::from_iter(outdated.map(|hold| hold.peer)) {
            self.hold_downs.lift(peer);
        }
    }

    /// Ends the connections that held peers have got in, and lifts what a higher limit has outdated.
    pub(super) fn enforce_hold_downs(&mut self, config: &Config) {
        self.lift_outdated_hold_downs(config);
        (self.sessions.awake_mut()).for_each(|session| self.hold_downs.enforce(session));
    }
}

impl Slots {
    /// Ends a peer's sessions for what it costs, and holds it down, if this node owns its slot.
    /// A hold-down whose cause persists begins again just before its end.
    pub(crate) fn hold_down(&mut self, peer: IpAddr, reason: &str) {
        let Some(owner) = self.owned.get_mut(self.view.slot_of(peer)) else {
            return;
        };
        if (owner.hold_downs.get(peer)).is_none_or(|hold| hold.left <= REPEAT_INTERVAL)
            && let Some(configured) = self.view.config.peer(peer)
        {
            let mut hold = HoldDown::new(peer, &configured.group, reason.to_owned());
            hold.left = hold.left.max(LEAST_FOR_COSTS);
            hold.log();
            owner.hold_downs.propose(hold);
        }
        owner.sessions.for_each_of(peer, |session| {
            let cease = Notification::cease(Cease::OutOfResources);
            session.may_end_for(Cause::Cost, |it| it.fsm.notify(&cease, Some(reason)));
        });
    }

    /// Proposes to end a peer's sessions, and to let it connect again.
    pub(crate) fn clear(&mut self, peer: IpAddr, message: &str) -> Option<Clearing> {
        let owner = self.owned.get_mut(self.view.slot_of(peer))?;
        let is_held = owner.hold_downs.propose_lift(peer);
        let mut sessions = Vec::new();
        owner.sessions.for_each_of(peer, |session| {
            if session.is_lingering() {
                session.hurry();
            }
            let cease = Notification::reset(message);
            session.may_end_for(Cause::Order, |it| it.fsm.notify(&cease, None));
            sessions.push(session.replica.id);
        });
        Some(Clearing {
            peer,
            epoch: owner.followers.epoch,
            lifted_in: is_held.then_some(owner.journal.last() + 1),
            sessions,
        })
    }

    pub(crate) fn is_cleared(&self, clearing: &Clearing) -> bool {
        let is_open = |it: &Session| {
            clearing.sessions.contains(&it.replica.id)
                && !matches!(it.replica.phase, Phase::Closing(_))
        };
        self.owned
            .get(self.view.slot_of(clearing.peer))
            .is_some_and(|owner| {
                owner.followers.epoch == clearing.epoch
                    && clearing.lifted_in <= Some(owner.journal.applied())
                    && owner.sessions.find(clearing.peer, is_open).is_none()
            })
    }

    pub(crate) fn hold_down_of(&self, peer: IpAddr) -> Option<&HoldDown> {
        self.owned
            .get(self.view.slot_of(peer))?
            .hold_downs
            .get(peer)
    }

    /// Those of the slots that this node owns.
    pub(crate) fn hold_downs(&self) -> impl Iterator<Item = &HoldDown> {
        self.owned.values().flat_map(|owner| owner.hold_downs.all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_counts_late_holds_no_peer_down_that_the_owner_has_let_in() {
        let (peer, now, left) = ([10, 0, 0, 1].into(), Instant::now(), Duration::from_secs(2));
        let [mut owner, mut copy] = [now, now + left / 2].map(|heard_at| {
            let mut holds = HoldDowns::default();
            holds.apply(HoldDown {
                peer,
                left,
                reason: String::new(),
                max_prefixes: 1,
                max_prefixes_in: Vec::new(),
            });
            holds.tick(heard_at);
            holds
        });
        owner.tick_as_owner(now + left);
        copy.tick(now + left);
        assert!(owner.get(peer).is_none() && copy.get(peer).is_some());
        let mut batch = Vec::new();
        owner.collect_records(&mut batch);
        for (_, record) in batch {
            if let Record::HoldDown(hold) = record {
                copy.apply(*hold);
            }
        }
        assert!(copy.get(peer).is_none());
    }
}
