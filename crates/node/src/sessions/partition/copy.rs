//! A slot as a standby or a joiner holds it, and as its next owner does until it may speak.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use cluster::{Birth, Epoch, Holder, NodeId, SlotId};
use rib::SessionId;

use super::deferred_free::DeferredFree;
use super::hold_down::HoldDowns;
use super::low_watermark::LowWatermark;
use super::sessions::Sessions;
use super::streams;
use super::untold::Found;
use crate::messages::feed::{Cause, Feed, Read};
use crate::sessions::feeder::Feeder;
use crate::sessions::journal::{Batch, Followers, Holdings, Journal, Links, Order, Record};
use crate::sessions::passes::Passes;
use crate::sessions::session::{Event, Replica};

pub(super) const NO_PREDECESSOR: &str = "the session whose routes it takes is gone";

pub(crate) struct SlotReplica {
    pub(super) born: Birth,
    pub(super) journal: Journal,
    pub(super) replicas: Sessions<Replica>,
    pub(super) hold_downs: HoldDowns,
    pub(super) low_watermark: LowWatermark,
    /// As this joiner, the node has yet to get the old values that the sessions name.
    pub(super) lacks_past: Option<Holder>,
    pub(super) role: ReplicaRole,
    /// A record did not fit, so the node asks for a new copy.
    pub(super) is_damaged: bool,
    /// The sessions that it has said it is behind with. None until it has told this owner.
    pub(super) behind: Option<Vec<SessionId>>,
    pub(super) last_tick: Option<std::time::Instant>,
}

pub(super) enum ReplicaRole {
    /// It has heard nothing from the present owner, or is itself an owner out of service.
    Waiting,
    /// As a standby, it has told the owner of this epoch what it holds.
    Reported(Epoch),
    /// It follows the owner of this epoch.
    Following(Epoch),
    /// It is the new owner, and waits for the standbys to say what they hold.
    Comparing {
        epoch: Epoch,
        holdings: BTreeMap<NodeId, Holdings>,
        reads: VecDeque<Read>,
    },
    /// It is the new owner, and waits for the standbys to hold its tail.
    TakingOver {
        followers: Followers,
        /// Reads that have come meanwhile.
        reads: VecDeque<Read>,
    },
}

impl ReplicaRole {
    pub(super) fn is_new_owner(&self) -> bool {
        matches!(
            self,
            ReplicaRole::Comparing { .. } | ReplicaRole::TakingOver { .. }
        )
    }
}

impl SlotReplica {
    pub(super) fn empty(born: Birth) -> SlotReplica {
        SlotReplica {
            born,
            journal: Journal::default(),
            replicas: Sessions::default(),
            hold_downs: HoldDowns::default(),
            low_watermark: LowWatermark::default(),
            lacks_past: None,
            role: ReplicaRole::Waiting,
            is_damaged: false,
            behind: None,
            last_tick: None,
        }
    }

    /// Follows the map, in which the slot is `mine` to serve or not.
    pub(super) fn follow(
        &mut self,
        id: SlotId,
        placement: &cluster::Slot,
        (me, mine): (NodeId, bool),
        passes: &Passes,
        links: &mut Links,
    ) {
        (self.lacks_past).take_if(|it| !placement.joiners.contains(it));
        match &mut self.role {
            ReplicaRole::TakingOver { followers, .. }
                if mine && followers.epoch == placement.epoch =>
            {
                followers.follow(placement);
            }
            ReplicaRole::Comparing { epoch, .. } if mine && *epoch == placement.epoch => {}
            ReplicaRole::Reported(epoch) | ReplicaRole::Following(epoch)
                if *epoch == placement.epoch => {}
            _ if mine => {
                self.role = ReplicaRole::Comparing {
                    epoch: placement.epoch,
                    holdings: BTreeMap::new(),
                    reads: VecDeque::new(),
                };
            }
            _ if placement.standbys.iter().any(|it| it.node == me) => {
                links.tell_owner(id, placement, Order::Holds(self.holdings(passes)));
                self.role = ReplicaRole::Reported(placement.epoch);
            }
            _ => self.role = ReplicaRole::Waiting,
        }
        self.resume_if_compared(id, placement, passes, links);
    }

    /// Begins a new owner's epoch, once it knows what all standbys have of its tail and its passes.
    pub(super) fn resume_if_compared(
        &mut self,
        id: SlotId,
        placement: &cluster::Slot,
        passes: &Passes,
        links: &mut Links,
    ) {
        let ReplicaRole::Comparing { holdings, .. } = &self.role else {
            return;
        };
        let mut standbys = placement.standbys.iter();
        if !standbys.all(|it| holdings.contains_key(&it.node)) && self.may_be_ahead(passes) {
            return;
        }
        let role = std::mem::replace(&mut self.role, ReplicaRole::Waiting);
        let ReplicaRole::Comparing {
            holdings, reads, ..
        } = role
        else {
            unreachable!("it was just matched");
        };
        let standbys = (placement.standbys.iter()).filter_map(|it| holdings.get(&it.node));
        let standbys = Vec::from_iter(standbys);
        let shared = standbys.iter().map(|it| it.last_shared_with(&self.journal));
        let shared = shared.min().unwrap_or(self.journal.last());
        self.journal.truncate(shared);
        self.end_memberships(placement.epoch, passes, &standbys);
        let followers = Followers::begin(id, placement, (&self.journal, shared), links);
        self.role = ReplicaRole::TakingOver { followers, reads };
    }

    /// Applies what a new owner's standbys now hold. Returns whether it is ready to take over,
    /// and the events of those batches.
    pub(super) fn commit_tail(
        &mut self,
        passes: &Passes,
        deferred_free: &mut DeferredFree,
        feeder: &mut Feeder,
    ) -> (bool, Vec<Found>) {
        let ReplicaRole::TakingOver { followers, .. } = &mut self.role else {
            return (false, Vec::new());
        };
        let committed = followers.committed(&self.journal);
        // A copy cannot tell how much the last owner had parsed of a session that ends here.
        if committed > self.journal.applied() && self.journal.unapplied().any(|(_, it)| it.is_end())
        {
            feeder.broadcast(Feed::CutOff(Cause::Order));
        }
        let silent = self.silent_peers_that_end();
        let found = self.commit(committed, passes, deferred_free);
        // The last owner may have died before it reported them, and End-of-RIB waits only for those that are.
        for (peer, silence) in silent {
            if found.iter().any(|&(_, it, _)| it == peer) {
                feeder.broadcast(Feed::LostInSilence(peer, silence));
            }
        }
        (committed == self.journal.last(), found)
    }

    /// The peers whose established sessions end in the unapplied tail, and for how long each may have been cut off.
    fn silent_peers_that_end(&self) -> BTreeMap<IpAddr, Duration> {
        let ends = (self.journal.unapplied()).filter(|(_, it)| matches!(it, Record::Phase(_)));
        let replicas =
            ends.filter_map(|&(id, _)| Some(&self.replicas[self.replicas.position(id)?]));
        BTreeMap::from_iter(replicas.filter_map(|it| Some((it.peer(), it.possible_silence()?))))
    }

    /// Carries out an order from the present owner.
    pub(super) fn obey(
        &mut self,
        from: NodeId,
        order: Order,
        me: NodeId,
        placement: &cluster::Slot,
        passes: &Passes,
        deferred_free: &mut DeferredFree,
    ) {
        let following =
            matches!(self.role, ReplicaRole::Following(epoch) if epoch == placement.epoch);
        match order {
            Order::Resume {
                committed,
                kept,
                tail,
            } if (placement.standbys.iter().chain(&placement.lagging)).any(|it| it.node == me) => {
                self.commit(committed, passes, deferred_free);
                self.journal.adopt(kept, tail);
                (self.role, self.behind) = (ReplicaRole::Following(placement.epoch), None);
            }
            Order::Base {
                joiner,
                committed,
                sessions,
                tail,
            } if placement.joiners.contains(&joiner) => {
                std::mem::take(&mut self.replicas)
                    .into_iter()
                    .for_each(|old| deferred_free.add(old.routes));
                (self.hold_downs, self.is_damaged) = Default::default();
                (self.low_watermark, self.lacks_past) = (LowWatermark::default(), Some(joiner));
                self.apply(sessions, passes, deferred_free);
                self.journal = Journal::after(committed);
                self.journal.adopt(committed, tail);
                (self.role, self.behind) = (ReplicaRole::Following(placement.epoch), None);
            }
            Order::Routes {
                peer,
                session,
                shard,
                is_first,
                routes,
            } if following => {
                if let Some(at) = self.replicas.find(peer, |it| it.source() == session) {
                    let replica = &mut self.replicas[at];
                    if is_first {
                        replica.routes.clear_shard(shard);
                    }
                    let added = replica.routes.add_copy(shard, &routes);
                    added.expect("workers speak one version");
                }
            }
            Order::Append {
                number,
                committed,
                batch,
            } if following => {
                self.commit(committed, passes, deferred_free);
                assert_eq!(number, self.journal.last() + 1, "a channel loses nothing");
                self.journal.append(placement.epoch, batch);
            }
            Order::Commit(committed) if following => {
                _ = self.commit(committed, passes, deferred_free)
            }
            Order::Holds(theirs) => {
                if let ReplicaRole::Comparing { holdings, .. } = &mut self.role {
                    holdings.insert(from, theirs);
                }
            }
            Order::Behind(sessions) => {
                if let ReplicaRole::TakingOver { followers, .. } = &mut self.role {
                    followers.handle_behind(from, sessions);
                }
            }
            // Meant for an earlier time as a joiner. The owner will know that before our ack.
            _ => {}
        }
    }

    fn commit(
        &mut self,
        committed: u64,
        passes: &Passes,
        deferred_free: &mut DeferredFree,
    ) -> Vec<Found> {
        let mut found = Vec::new();
        while let Some(batch) = self.journal.next_committed(committed) {
            found.append(&mut self.apply(batch, passes, deferred_free));
        }
        found
    }

    fn apply(
        &mut self,
        batch: Batch,
        passes: &Passes,
        deferred_free: &mut DeferredFree,
    ) -> Vec<Found> {
        let (number, mut found) = (self.journal.applied(), Vec::new());
        for (id, record) in batch {
            match record {
                Record::Opened { origin, fed, acked } => {
                    self.replicas.push(Replica::new(id, *origin, fed, acked));
                }
                Record::HoldDown(hold) => self.hold_downs.apply(*hold),
                Record::LowWatermark(index) => self.low_watermark.apply(index),
                Record::Closed => {
                    if let Some(closed) = self.replicas.take(id) {
                        deferred_free.add(closed.routes);
                    }
                }
                Record::Inherited(restarting) => {
                    let restarting = self.replicas.take(restarting);
                    match (self.replica(id), restarting) {
                        (Some(resumed), Some(restarting)) => resumed.inherit(restarting),
                        (Some(resumed), None) => {
                            resumed.note_damage(NO_PREDECESSOR);
                            self.is_damaged = true;
                        }
                        (None, _) => {}
                    }
                }
                record => {
                    let Some(replica) = self.replica(id) else {
                        continue;
                    };
                    let event = Event::of_record(&replica.phase, &record);
                    found.extend(event.map(|it| (number, replica.peer(), it)));
                    if let Record::Followed(next) | Record::Left(Some(next)) = record {
                        streams::follow(replica, next, passes);
                    }
                    replica.apply(record);
                    self.is_damaged |= replica.is_damaged;
                }
            }
        }
        found
    }

    fn replica(&mut self, id: SessionId) -> Option<&mut Replica> {
        let Some(replica) = self.replicas.by_id(id) else {
            report_stray_record();
            self.is_damaged = true;
            return None;
        };
        replica.count_sleep(self.last_tick);
        Some(replica)
    }
}

#[cold]
pub(super) fn report_stray_record() {
    tracing::error!("contained a bug: a journal record names no session");
}
