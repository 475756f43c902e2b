//! What the runtime asks of a thread's stages in an [upgrade](crate::upgrade). Each call is as short as a step.

use std::{net::IpAddr, sync::Arc, time::Instant};

use cluster::{Attempt, Map};
use config::Config;
use handover::{Reply, Result, failed, narrow, parse};
use rib::{Corrections, LogIndex};

use super::Worker;
use crate::{
    sessions::partition::Slots,
    upgrade::{Comparer, Departure},
};

const NO_CLUSTER: &str = "the node is in no cluster";

/// One group of sessions. Whatever returns false or None is to be called again a moment later.
pub struct UpgradingSessions<'a>(&'a mut Slots);

impl UpgradingSessions<'_> {
    /// The map that it works under, and the configuration in that.
    pub fn view(&self) -> (Arc<Map>, Arc<Config>) {
        (self.0.view.map.clone(), self.0.view.config.clone())
    }

    /// Whether all its acknowledged input is in the feed, in the pause of this attempt and round.
    pub fn is_drained(&self, pause: (Attempt, u32)) -> Result<bool> {
        self.0.is_drained(pause)
    }

    /// Whether the shards have taken in all that was in the feed at the first call with this `ticket`.
    pub fn is_fed(&mut self, ticket: &mut Option<u64>) -> bool {
        self.0.is_fed(ticket)
    }

    /// Adds a slice of its routes to `reply`, after ending the streams in the sorted list `restart`.
    pub fn tap(
        &mut self,
        attempt: Attempt,
        restart: &[u64],
        is_last: bool,
        reply: &mut Reply,
    ) -> Result<bool> {
        self.0.tap(attempt, restart, is_last, reply)
    }

    /// Whether the peers that keep up have the table as of `index`.
    pub fn has_sent(&self, index: LogIndex) -> bool {
        self.0.has_sent(index)
    }

    /// Lets nothing more commit in this pause.
    pub fn seal(&mut self, pause: (Attempt, u32)) -> Result<Option<Reply>> {
        self.0.seal_for(pause)
    }

    /// Its sessions, as far as they have committed.
    pub fn departures(&self) -> Vec<Departure> {
        self.0.departures()
    }

    /// Takes in another cluster's routes. A `request` is named by its attempt and serial number. `live` is sorted.
    /// Routes that come without an age are dated `time_s`.
    pub fn mirror(
        &mut self,
        request: (Attempt, u64),
        live: &[u64],
        pieces: &[handover::Piece],
        time_s: u32,
    ) -> Result<bool> {
        self.0.mirror(request, live, pieces, time_s)
    }

    /// Takes in another cluster's sessions.
    pub fn adopt(
        &mut self,
        request: (Attempt, u64),
        order: &handover::Adopt,
        corrections: &[Corrections],
    ) -> Result<bool> {
        self.0.adopt(request, order, corrections)
    }

    /// Its streams, once all that it has taken in has committed.
    pub fn mirrored(&self, attempt: Attempt) -> Result<Option<Reply>> {
        self.0.mirrored(attempt)
    }
}

impl Worker {
    /// This thread's group of sessions.
    pub fn upgrading_sessions(&mut self) -> Result<UpgradingSessions<'_>> {
        let slots = self.sessions.as_mut().and_then(|it| it.touch().slots_mut());
        slots
            .map(UpgradingSessions)
            .ok_or_else(|| failed(NO_CLUSTER))
    }

    /// On the thread of steering: a peer that the node could not serve, although the map may ask it to.
    pub fn first_out_of_reach(&self, peers: &[IpAddr], now: Instant) -> Option<IpAddr> {
        self.steering.as_ref()?.stage.first_out_of_reach(peers, now)
    }

    /// On the thread of export: writes out a slice of what these peers lack. Returns how many are done.
    pub fn write_backlogs(
        &mut self,
        all: &mut [Departure],
        index: Option<LogIndex>,
    ) -> Result<usize> {
        let exporting = self.exporting.as_mut().expect("it is asked on its thread");
        exporting.touch().write_backlogs(all, index)
    }

    /// On the thread of the shards: those that the node owns and the table's index, once it has nothing left to decide.
    pub fn settled(&self) -> Option<Reply> {
        self.deciding.as_ref()?.stage.settled()
    }

    /// On the same: the peers that were cut off together.
    pub fn outages(&mut self) -> Vec<handover::Outage> {
        let deciding = self.deciding.as_mut().expect("it is asked on its thread");
        deciding.stage.deferral().portable_outages()
    }

    /// On the same: takes in those of another cluster.
    pub fn adopt_outages(&mut self, all: &[handover::Outage]) -> Result<()> {
        let deciding = self.deciding.as_mut().expect("it is asked on its thread");
        deciding.touch().deferral().adopt_outages(all)
    }

    /// On the same: how many bytes the sessions that it is given may have yet to read.
    pub fn room_for_backlogs(&self) -> Result<usize> {
        let room = (self.deciding.as_ref()).and_then(|it| it.stage.room_for_backlogs());
        room.ok_or_else(|| failed(NO_CLUSTER))
    }

    /// On the same: gives paths the ids that they have in the other cluster.
    pub fn renumber(
        &mut self,
        comparer: &Comparer,
        routes: &[handover::Renumbering],
    ) -> Result<()> {
        let shards = self
            .deciding
            .as_mut()
            .and_then(|it| it.touch().shards_mut());
        let shards = shards.ok_or_else(|| failed(NO_CLUSTER))?;
        for route in routes {
            let (key, mut moves) = (parse(&route.name)?, Vec::new());
            for it in &route.moves {
                let ids = [narrow(it.from)?, narrow(it.to)?];
                moves.extend(
                    comparer
                        .classes
                        .location(it.class as usize, &key)
                        .map(|it| (it, ids)),
                );
            }
            shards.renumber(&key, &moves);
        }
        Ok(())
    }
}
