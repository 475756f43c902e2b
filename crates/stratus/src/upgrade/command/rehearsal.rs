//! What is tried before a pause, because it would otherwise show only when there is no way back.

use std::time::Duration;

use handover::{Peer, Peers, Result, Seal, failed, request::Question, step::Kind};
use tokio::time::Instant;

use super::Upgrade;

impl Upgrade<'_> {
    pub(super) async fn rehearse(&mut self, differing_routes: usize) -> Result<()> {
        let seal = Seal {
            is_rehearsal: true,
            ..Seal::default()
        };
        let sealed = self.old.ask_all(Question::Seal(seal)).await?;
        let peers = self.copy.sessions().map(|it| Peer {
            address: it.peer.address.clone(),
            agreement: None,
        });
        let mut peers = Peers {
            peers: peers.collect(),
            backlogs: sealed.into_iter().flat_map(|it| it.backlogs).collect(),
            may_probe: false,
        };
        self.new.ask_all(Question::Reach(peers.clone())).await?;
        self.try_disks().await?;
        self.require_fit().await?;
        // Last, and only once: a fabric that learns from data packets sends to a prober until the old cluster next sends.
        if self.order.probes
            && !self.has_probed
            && differing_routes <= self.order.allowed_differences
        {
            peers.may_probe = true;
            self.new.ask_all(Question::Reach(peers)).await?;
            self.has_probed = true;
        }
        Ok(())
    }

    /// Only a release that is saved lets the new cluster speak.
    async fn try_disks(&mut self) -> Result<()> {
        let began = Instant::now();
        self.old.step(Kind::Offer).await?;
        self.save_time = began.elapsed();
        let longest = self.longest_pause();
        if self.order.is_check || self.save_time <= longest / 2 {
            return Ok(());
        }
        let limit = match longest < self.order.longest_pause {
            true => "a third of the shortest hold time",
            false => "--max-pause",
        };
        Err(self.old.blame(failed(format!(
            "its disks take over half of the longest pause to save, which is {longest:.1?} ({limit})"
        ))))
    }

    /// A KEEPALIVE may have been due just as the pause began.
    pub(super) fn longest_pause(&self) -> Duration {
        let agreements = (self.copy.sessions()).filter_map(|it| it.peer.agreement.as_ref());
        let hold_times = agreements.map(|it| it.hold_time_s).filter(|&it| it > 0);
        let thirds = hold_times.map(|it| Duration::from_secs(it.into()) / 3);
        thirds.fold(self.order.longest_pause, Duration::min)
    }
}
