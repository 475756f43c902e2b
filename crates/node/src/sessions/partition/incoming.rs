//! A group's slots while their cluster is the shadow of another.
//!
//! Each of the other's Adj-RIBs-In has a *mirror* here: a session that has no peer, and gets its routes
//! through the journal. In the pause the real session replaces it, and inherits the routes as after a
//! graceful restart. Only the owner knows how far a stream has come, so after a move it begins anew.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    time::{Duration, Instant},
};

use cluster::{Attempt, SlotId};
use handover::{Message, Parcel, Position, Reply, Result, failed, parse, refused};
use rand::Rng;
use rib::{Corrections, LogIndex, RunLabel, SessionId};

use super::{Slots, deferred_free::DeferredFree, owner::Owner};
use crate::{
    sessions::{
        feeder::Feeder,
        journal::{Batch, HoldDown, Links, NO_SESSION, Phase, Record},
        session::{Replica, Session},
    },
    upgrade::terms,
    view::View,
};

#[derive(Default)]
pub(super) struct Mirrors {
    /// How many pieces of each stream are in the journal.
    pieces: BTreeMap<SessionId, u64>,
    /// The batches on their way that were written here, and not by sessions.
    pub(super) batches: VecDeque<u64>,
    error: Option<handover::Error>,
}

impl Mirrors {
    pub(super) fn forget_streams(&mut self) {
        (self.pieces, self.error) = Default::default();
    }
}

type Batches = BTreeMap<SlotId, Batch>;

impl Slots {
    /// Whether it may be given more: it is a shadow, and all that it was given has committed.
    fn is_idle_shadow(&self, attempt: Attempt) -> bool {
        matches!(
            self.view.map.cluster_mode,
            cluster::ClusterMode::Following(..)
        ) && self.share_in(attempt).is_some()
            && (self.owned.values()).all(|it| it.mirrors.batches.is_empty() && !it.sources_changed)
    }

    /// A request that the command has given up on may come after the sessions have been adopted.
    fn may_take(&mut self, request @ (attempt, serial): (Attempt, u64)) -> Result<bool> {
        if !self.is_idle_shadow(attempt) {
            return Ok(false);
        }
        if self.last_request.0 == attempt && self.last_request.1 > serial {
            return Err(failed("a later request has overtaken it"));
        }
        self.last_request = request;
        Ok(true)
    }

    fn append(&mut self, batches: Batches) {
        for (slot, batch) in batches {
            let owner = self
                .owned
                .get_mut(slot)
                .expect("batches are for owned partitions");
            owner
                .followers
                .append(&mut owner.journal, batch, 0, &mut self.links);
            owner.mirrors.batches.push_back(owner.journal.last());
        }
    }

    fn close_unless(&self, stays: impl Fn(&Replica) -> bool, batches: &mut Batches) {
        for replica in self
            .sessions()
            .map(|it| &it.replica)
            .filter(|it| !stays(it))
        {
            (batches
                .entry(self.view.slot_of(replica.peer()))
                .or_default())
            .push((replica.id, Record::Closed));
        }
    }

    /// Ends the streams that are not in the sorted list `live`, and takes pieces of the others. Returns false if it has no room yet.
    pub(crate) fn mirror(
        &mut self,
        request: (Attempt, u64),
        live: &[u64],
        pieces: &[handover::Piece],
        time_s: u32,
    ) -> Result<bool> {
        if !self.may_take(request)? || !self.feeder.full.is_empty() {
            return Ok(false);
        }
        let (mut batches, mut taken) = (Batches::new(), BTreeMap::new());
        let is_live = |id: SessionId| live.binary_search(&id.0).is_ok();
        self.close_unless(|it| is_live(it.source()), &mut batches);
        for piece in pieces {
            let (slot, id) = (
                self.view.slot_of(parse(&piece.peer)?),
                SessionId(piece.stream),
            );
            let Some(owner) = self.owned.get(slot).filter(|_| is_live(id)) else {
                continue;
            };
            let next = taken.get(&(slot, id)).or(owner.mirrors.pieces.get(&id));
            if piece.number == next.copied().unwrap_or(0) {
                let batch = batches.entry(slot).or_default();
                if piece.number == 0 {
                    batch.extend(
                        new_mirror(id, piece, &self.view)?
                            .to_records()
                            .map(|it| (id, it)),
                    );
                }
                // After a pause that was called off, the real session has the mirror's place.
                let holder = owner
                    .sessions
                    .find(parse(&piece.peer)?, |it| it.replica.source() == id);
                let holder = holder.map_or(id, |at| owner.sessions[at].replica.id);
                batch.push((holder, Record::Mirrored(piece.routes.clone(), time_s)));
                taken.insert((slot, id), piece.number + 1);
            }
        }
        for owner in self.owned.values_mut() {
            let own = taken.range((owner.id(), SessionId(0))..=(owner.id(), SessionId(u64::MAX)));
            owner.mirrors.pieces.retain(|&id, _| is_live(id));
            owner
                .mirrors
                .pieces
                .extend(own.map(|(&(_, id), &count)| (id, count)));
        }
        self.append(batches);
        Ok(true)
    }

    /// Its slots and streams, once all that it was given has committed, and is in the feed.
    pub(crate) fn mirrored(&self, attempt: Attempt) -> Result<Option<Reply>> {
        if let Some(error) = self.owned.values().find_map(|it| it.mirrors.error.clone()) {
            return Err(error);
        }
        if let Some(it) =
            (self.sessions()).find(|it| it.fsm.has_ended() && !it.replica.phase.is_closing())
        {
            return Err(refused(format!(
                "the new cluster would end the session of {}; its log says why, such as for want of memory",
                it.address()
            )));
        }
        let is_declared = |owner: &Owner| {
            owner
                .sessions
                .iter()
                .all(|it| it.content() <= owner.declared.allowed)
        };
        let is_done = self.is_idle_shadow(attempt) && self.owned.values().all(is_declared);
        let streams = self.owned.values().flat_map(|it| &it.mirrors.pieces);
        Ok(is_done.then(|| Reply {
            shares: Vec::from_iter(self.share_in(attempt)),
            streams: Vec::from_iter(streams.map(|(id, &pieces)| Position {
                stream: id.0,
                pieces,
            })),
            ..Reply::default()
        }))
    }

    /// Replaces all its sessions and hold-downs with these. Returns false if it must be called again.
    pub(crate) fn adopt(
        &mut self,
        request: (Attempt, u64),
        order: &handover::Adopt,
        corrections: &[Corrections],
    ) -> Result<bool> {
        if !self.may_take(request)? {
            return Ok(false);
        }
        if order.configuration_version != self.view.map.settings_version {
            return Err(failed("its configuration has changed"));
        }
        let (mut batches, mut inherited) = (Batches::new(), std::collections::BTreeSet::new());
        for parcel in &order.sessions {
            let id = SessionId(self.rng.random_range(1..u64::MAX));
            let (replica, mirror) =
                self.unpack(id, parcel, (LogIndex(order.index), corrections))?;
            // The routes must be there before the record that says which of them are stale.
            let mut records = Vec::from_iter(replica.to_records());
            records.splice(1..1, mirror.map(Record::Inherited));
            (batches
                .entry(self.view.slot_of(replica.peer()))
                .or_default())
            .extend(records.into_iter().map(|it| (id, it)));
            inherited.extend(mirror);
        }
        self.close_unless(|it| inherited.contains(&it.id), &mut batches);
        let lifted = self.hold_downs().map(|it| {
            Ok(HoldDown {
                left: Duration::ZERO,
                ..it.clone()
            })
        });
        for hold in lifted.chain(order.hold_downs.iter().map(read_hold_down)) {
            let hold = hold?;
            let batch = batches.entry(self.owner_of(hold.peer)?.id()).or_default();
            batch.push((NO_SESSION, Record::HoldDown(Box::new(hold))));
        }
        self.append(batches);
        Ok(true)
    }

    fn owner_of(&self, peer: IpAddr) -> Result<&Owner> {
        (self.owned.get(self.view.slot_of(peer)))
            .ok_or_else(|| failed(format!("{peer} has moved to another node")))
    }

    /// Returns the session, and the mirror that has its routes.
    fn unpack(
        &self,
        id: SessionId,
        parcel: &Parcel,
        (index, corrections): (LogIndex, &[Corrections]),
    ) -> Result<(Replica, Option<SessionId>)> {
        let session = handover::Session::decode(parcel.session.clone())?;
        let mut replica = Replica::from_portable(id, &session, &self.view.config)?;
        let (peer, owner) = (replica.peer(), self.owner_of(replica.peer())?);
        let Some(dialect) = replica.phase.routing().map(|it| it.dialect) else {
            return Ok((replica, None));
        };
        let is_whole =
            |it: &Position| owner.mirrors.pieces.get(&SessionId(it.stream)) == Some(&it.pieces);
        let source = parcel
            .routes
            .filter(is_whole)
            .map(|it| SessionId(it.stream));
        let mirror = owner
            .sessions
            .find(peer, |it| Some(it.replica.source()) == source);
        let mirror =
            mirror.ok_or_else(|| failed(format!("the routes of {peer} are not all here")))?;
        let mirror = &owner.sessions[mirror].replica;
        replica.staleness.source = source;
        if replica.phase.established().is_none() {
            return Ok((replica, Some(mirror.id)));
        }
        let corrections = parcel.class.and_then(|it| corrections.get(it as usize));
        let (Some(configured), Some(corrections), true) = (
            self.view.config.peer(peer),
            corrections,
            owner.low_watermark.allows(index),
        ) else {
            return Err(failed(format!(
                "the table of {peer} has changed since it was compared"
            )));
        };
        if dialect.families.contains(bgp::Family::RtConstrain) {
            let filter = mirror.routes.target_filter(replica.staleness.dead_below);
            replica.adj_rib_out.await_memberships(dialect.families);
            replica
                .adj_rib_out
                .set_filter(filter, !session.awaits_memberships);
        }
        replica.adj_rib_out.assume_table(
            (&self.view.config, &configured.group, &dialect),
            (index, self.view.policy_version()),
            [&session.owed_end_of_rib, &session.owed_refresh].map(|it| terms::known(it)),
        );
        let pieces = corrections.cut_for(peer, replica.adj_rib_out.filter());
        replica.write(pieces);
        Ok((replica, Some(mirror.id)))
    }
}

/// Nothing but pieces may change a mirror's routes, so it has no input, and none of them is stale.
fn new_mirror(id: SessionId, piece: &handover::Piece, view: &View) -> Result<Replica> {
    let named = |error| refused(format!("the session of {}: {error}", piece.peer));
    let session = handover::Session::decode(piece.session.clone())?;
    let real = Replica::from_portable(id, &session, &view.config).map_err(named)?;
    let mut mirror = Replica::new(id, real.origin, real.parsed, real.written);
    mirror.phase = Phase::Established(terms::read(session.agreement.as_ref())?);
    mirror.staleness.whole = real.staleness.whole;
    Ok(mirror)
}

fn read_hold_down(it: &handover::HoldDown) -> Result<HoldDown> {
    let limits = it.max_prefixes_in.iter();
    Ok(HoldDown {
        peer: parse(&it.peer)?,
        left: Duration::from_millis(it.left_ms),
        reason: it.reason.clone(),
        max_prefixes: it.max_prefixes,
        max_prefixes_in: Vec::from_iter(
            limits.filter_map(|it| Some((terms::family(it.family).ok()?, it.count))),
        ),
    })
}

impl Owner {
    /// A shadow's low watermark must rise, or its table would keep every change. Its sessions propose no views.
    pub(super) fn record_low_watermark_alone(&mut self, view: &View, links: &mut Links) {
        let mut batch = Batch::new();
        if matches!(
            view.map.cluster_mode,
            cluster::ClusterMode::Following(..) | cluster::ClusterMode::Shadow
        ) || self.sessions.is_empty()
        {
            self.low_watermark.collect_record(&mut batch);
        }
        if !batch.is_empty() {
            self.followers.append(&mut self.journal, batch, 0, links);
        }
    }

    /// Applies one of the batches that were written here.
    pub(super) fn commit_mirrored(
        &mut self,
        batch: Batch,
        (view, mtu): (&View, u16),
        (deferred_free, feeder): (&mut DeferredFree, &mut Feeder),
        now: Instant,
    ) {
        let mut records = batch.into_iter().peekable();
        while let Some((id, record)) = records.next() {
            match record {
                Record::Mirrored(routes, time_s) => {
                    self.feed_mirrored(id, (routes, time_s), feeder);
                    continue;
                }
                Record::HoldDown(hold) => self.hold_downs.apply(*hold),
                Record::Closed => deferred_free.add(self.take_replica(id).routes),
                Record::Opened { origin, fed, acked } => {
                    let mut replica = Replica::new(id, *origin, fed, acked);
                    let describes_it =
                        |it: &(_, Record)| it.0 == id && !matches!(it.1, Record::Mirrored(..));
                    while let Some((_, record)) = records.next_if(describes_it) {
                        match record {
                            Record::Inherited(mirror) => replica.inherit(self.take_replica(mirror)),
                            record => replica.apply(record),
                        }
                    }
                    self.sessions
                        .push(Session::adopt(replica, &view.config, mtu, now));
                }
                _ => unreachable!("no other record begins anything in such a batch"),
            }
            (self.sources_changed, self.listing_changed) = (true, true);
        }
    }

    fn take_replica(&mut self, id: SessionId) -> Replica {
        self.sessions
            .take(id)
            .expect("it was there when the batch was written")
            .replica
    }

    fn feed_mirrored(&mut self, id: SessionId, routes: (bytes::Bytes, u32), feeder: &mut Feeder) {
        if !routes.0.is_empty() && std::mem::take(&mut self.sources_changed) {
            feeder.broadcast(self.tell_sources());
        }
        let (slot, changes) = (self.id(), &mut feeder.changes);
        let replica = &mut self
            .sessions
            .by_id(id)
            .expect("its start comes first")
            .replica;
        let taken = replica.mirror(routes, |epoch, shard, route, attrs| {
            changes.label = RunLabel {
                epoch,
                ..RunLabel::default()
            };
            changes.push(shard, route, attrs);
        });
        feeder.changes.end_step();
        feeder.send_routes(slot, replica.source());
        self.mirrors.error = self.mirrors.error.take().or(taken.err());
    }
}
