//! Fetches the routes and sessions by which an [`Outage`] judges a drain.

use std::net::IpAddr;
use std::sync::Arc;

use config::Config;
use node::observe::PeerInfo;
use rib::inspect::{Excerpt, Losses, Neighbour, Outage};
use tokio::time::Instant;

use super::parsing::aside;
use super::preview::SAMPLE_TIME;
use crate::api::questions::Question;
use crate::api::routes::tables::{TAKEOVER_TIME, Table, Whose, in_slices};
use crate::api::{Api, Failure, peers};

pub(super) struct Drain {
    pub(super) peer: IpAddr,
    /// Without it, and with it.
    pub(super) configs: [Arc<Config>; 2],
}

impl Api {
    pub(super) async fn drain_in_force(&self, peer: IpAddr) -> Result<Drain, Failure> {
        let drained = self.running(&self.view().await?.map)?.config.clone();
        if !drained.router.drained_peers.contains(&peer) {
            return Err(Failure::conflict("another command has undone that"));
        }
        let config = drained.clone();
        let undrained = aside(move || config.with_peer_drained(peer, false)).await??;
        let configs = [Arc::new(undrained), drained];
        Ok(Drain { peer, configs })
    }

    /// It has the sessions of now, and has been shown the drained peers' routes.
    pub(super) async fn outage(&self, drain: &Drain) -> Result<Outage, Failure> {
        let view = self.view().await?;
        self.await_table(&view).await?;
        let (mut neighbours, mut drained) = (Vec::new(), Vec::new());
        for peer in self.all_peers(TAKEOVER_TIME).await? {
            let (address, Some(session)) = (peer.address, &peer.session) else {
                continue;
            };
            if session.routes > 0 && drain.configs[1].router.drained_peers.contains(&address) {
                drained.push(address);
            }
            let mut filter = None;
            if session.constrained {
                let owner = peers::owner(&view.map, address)?;
                let info: PeerInfo = self.ask(&view.map, owner, Question::Peer(address)).await?;
                filter = info.filter;
            }
            neighbours.extend(
                session
                    .asn
                    .zip(session.router_id)
                    .map(|identity| Neighbour {
                        address,
                        identity,
                        dialect: peer.dialect,
                        filter,
                        has_stale_routes: peer.established.is_none()
                            || session.stale_left_s.is_some(),
                    }),
            );
        }
        let (peer, configs) = (drain.peer, drain.configs.clone());
        let inputs = (
            view.map.quarantine.clone(),
            self.outside_roas_and_costs().await?,
        );
        let begin = move || {
            Outage::new(
                peer,
                configs.each_ref(),
                (&inputs.0, &inputs.1),
                &neighbours,
            )
        };
        let mut outage = aside(begin).await?;
        for peer in drained {
            let table = Table::Received(Whose::Peer(peer));
            outage = self.fold(table, outage, Outage::note_drained).await?;
        }
        Ok(outage)
    }

    /// Shows it all routes. Like a preview, it gives way to an urgent command.
    pub(super) async fn losses(&self, mut outage: Outage) -> Result<Losses, Failure> {
        let (_counting, began) = (self.counting.lock().await, Instant::now());
        let mut pieces = self.pieces(Table::Received(Whose::All), &self.view_again().await?.map);
        while let Some((piece, _)) = pieces.recv().await.transpose()? {
            if began.elapsed() >= SAMPLE_TIME && self.reading.lanes.has_urgent_waiter() {
                return Err(Failure::conflict("another command could wait no longer"));
            }
            let batch = outage.batch(piece.excerpts, piece.keys.as_ref(), piece.last.as_ref());
            (outage, _) =
                in_slices((outage, batch), |(it, batch), pause| it.step(batch, pause)).await?;
        }
        Ok(in_slices(outage, |it, pause| it.settle(pause))
            .await?
            .finish())
    }

    pub(super) async fn fold(
        &self,
        table: Table,
        mut outage: Outage,
        take: impl Fn(&mut Outage, &Excerpt),
    ) -> Result<Outage, Failure> {
        let _counting = self.counting.lock().await;
        let mut pieces = self.pieces(table, &self.view_again().await?.map);
        while let Some((piece, _)) = pieces.recv().await.transpose()? {
            let take_all = |outage: &mut Outage, _: &dyn Fn() -> bool| {
                piece.excerpts.iter().for_each(|it| take(outage, it));
                true
            };
            outage = in_slices(outage, take_all).await?;
        }
        Ok(outage)
    }
}
