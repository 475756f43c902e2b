//! Copying the Adj-RIBs-In, and comparing the tables.

use std::{sync::Arc, time::Duration};

use handover::{
    Describe, Digest, Location, Message, Mirror, Peer, Renumber, Reply, Result, Tap, failed, parse,
};
use node::{Comparer, Digester};
use rib::LogIndex;
use tokio::{
    task::yield_now,
    time::{Instant, sleep},
};

use super::{LONGEST_WAIT, POLL, Service};

/// One reply has so many slices of routes at most, which is a few megabytes.
const TAP_SLICES: usize = 32;
/// A group is given so much at a time.
const MIRROR_BYTES: usize = 128 << 10;
const MOST_DIGESTS: usize = 100_000;

impl Service {
    pub(super) async fn await_feed(&self, group: usize) -> Result<()> {
        let mut ticket = None;
        self.until(group, "the shards are behind", move |it| {
            Ok(it.is_fed(&mut ticket).then_some(()))
        })
        .await
    }

    pub(super) async fn tap(&self, Tap { mut restart, drain }: Tap) -> Result<Reply> {
        restart.sort_unstable();
        let attempt = self.attempt;
        self.on_groups(async |group| {
            if let Some(round) = drain {
                let is_drained = move |it: &mut node::UpgradingSessions<'_>| {
                    Ok(it.is_drained((attempt, round))?.then_some(()))
                };
                self.until(
                    group,
                    "acknowledged input is still being parsed",
                    is_drained,
                )
                .await?;
            }
            let (mut restart, mut reply) = (restart.clone(), Reply::default());
            // A reply that fails loses its pieces, and their streams begin anew. So a busy node gives fewer.
            let enough = Instant::now() + LONGEST_WAIT / 5;
            let mut slices = TAP_SLICES.div_ceil(self.handle.threads.groups());
            let thread = (self.handle.threads.of_group(group), Duration::ZERO);
            let tapped = self.on_thread(thread, "it is too busy", move |it| {
                slices -= 1;
                let is_done = (it.upgrading_sessions()?).tap(
                    attempt,
                    &std::mem::take(&mut restart),
                    slices == 0 || Instant::now() >= enough,
                    &mut reply,
                )?;
                Ok(is_done.then(|| std::mem::take(&mut reply)))
            });
            match drain {
                Some(_) => Ok(tokio::try_join!(self.await_feed(group), tapped)?.1),
                None => tapped.await,
            }
        })
        .await
    }

    pub(super) async fn mirror(&self, Mirror { pieces, mut live }: Mirror) -> Result<Reply> {
        live.sort_unstable();
        let (request, live) = ((self.attempt, self.serial), Arc::new(live));
        self.on_groups(async |group| {
            let mut left = self.part_for(group, &pieces, |it| &it.peer).await?;
            loop {
                let (live, mut bytes) = (live.clone(), 0);
                let fits = |it: &&handover::Piece| {
                    bytes += it.encoded_len();
                    bytes - it.encoded_len() < MIRROR_BYTES
                };
                let some = Vec::from_iter(left.drain(..left.iter().take_while(fits).count()));
                self.until(group, "it takes no more routes", move |it| {
                    let time_s = crate::clock::unix_time().as_secs() as u32;
                    Ok(it.mirror(request, &live, &some, time_s)?.then_some(()))
                })
                .await?;
                if left.is_empty() {
                    break;
                }
            }
            let reply = self.await_commit(group).await?;
            self.await_feed(group).await.map(|()| reply)
        })
        .await
    }

    pub(super) async fn await_commit(&self, group: usize) -> Result<Reply> {
        let attempt = self.attempt;
        self.until(group, "its standbys are behind", move |it| {
            it.mirrored(attempt)
        })
        .await
    }

    pub(super) async fn settle(&self) -> Result<Reply> {
        let thread = (self.handle.threads.of_deciding(), POLL);
        self.on_thread(thread, "it is still choosing best paths", |it| {
            Ok(it.settled())
        })
        .await
    }

    async fn comparer(&self, classes: &[Peer]) -> Result<Comparer> {
        Comparer::new(&self.handle.threads, &self.view().await?.1, classes)
    }

    pub(super) async fn locate(&self, peers: &[Peer]) -> Result<Reply> {
        let ((map, config), mut reply) = (self.view().await?, Reply::default());
        for peer in peers {
            let class = match peer.agreement {
                Some(_) => {
                    Comparer::new(&self.handle.threads, &config, std::slice::from_ref(peer))?
                        .fingerprint()
                }
                None => 0,
            };
            let owner = map
                .slot(map.slot_of(parse(&peer.address)?))
                .and_then(|it| map.nodes.get(&it.owner));
            let node = owner.map(|it| it.name.clone()).unwrap_or_default();
            reply.locations.push(Location { node, class });
        }
        Ok(reply)
    }

    pub(super) async fn digest(&mut self, Digest { scope, index }: Digest) -> Result<Reply> {
        // After a failure it has lost routes that it had collected.
        let mut digester = match (scope, self.digester.take()) {
            (Some(it), _) => Digester::new(
                self.comparer(&it.classes).await?,
                [it.part, it.parts],
                rand::random(),
            ),
            (None, begun) => begun.ok_or_else(|| failed("no comparison has begun"))?,
        };
        let mut reply = Reply {
            index: reached(|| digester.index(), index).await?,
            has_more: true,
            ..Reply::default()
        };
        digester.collect()?;
        while reply.has_more && reply.names.len() < MOST_DIGESTS {
            digester.step(&mut reply)?;
            yield_now().await;
        }
        reply.index = reached(|| digester.index(), index).await?;
        self.digester = Some(digester);
        Ok(reply)
    }

    pub(super) async fn describe(&self, asked: Describe) -> Result<Reply> {
        let (comparer, mut reply) = (self.comparer(&asked.classes).await?, Reply::default());
        reached(|| comparer.index(), asked.index).await?;
        for names in asked.names.chunks(comparer.slice_len()) {
            reply
                .routes
                .extend(comparer.describe(names, asked.is_brief)?);
            yield_now().await;
        }
        reply.index = reached(|| comparer.index(), asked.index).await?;
        Ok(reply)
    }

    pub(super) async fn renumber(
        &self,
        Renumber {
            classes,
            mut routes,
        }: Renumber,
    ) -> Result<Reply> {
        const SLICE: usize = 1024;
        if self.view().await?.0.cluster_mode.speaks() {
            return Err(failed("it is no shadow"));
        }
        let (comparer, thread) = (
            self.comparer(&classes).await?,
            self.handle.threads.of_deciding(),
        );
        self.on_thread((thread, Duration::ZERO), "it is too busy", move |it| {
            it.renumber(
                &comparer,
                &routes.split_off(routes.len().saturating_sub(SLICE)),
            )?;
            Ok(routes.is_empty().then(Reply::default))
        })
        .await
    }
}

/// Waits until the Loc-RIB has come as far as `least`. Returns how far that is.
async fn reached(index: impl Fn() -> Option<LogIndex>, least: u64) -> Result<u64> {
    let deadline = Instant::now() + LONGEST_WAIT;
    loop {
        match index() {
            Some(LogIndex(index)) if index >= least => return Ok(index),
            _ if Instant::now() >= deadline => return Err(failed("its Loc-RIB is behind")),
            _ => sleep(POLL).await,
        }
    }
}
