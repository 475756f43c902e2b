//! Giving the sessions out in the pause, and taking them in.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use cluster::Change;
use handover::{Adopt, Reply, Result, Seal, failed, parse};
use node::{Departure, Threads};
use rib::{Corrections, LogIndex};

use super::{Service, cluster_mode::submit};

/// What peers can still read in this time need not cross to the other cluster.
const LAST_OUTPUT: Duration = Duration::from_millis(50);
/// What all of a node's peers may lack of the table. It is written out and copied while they wait.
const BACKLOG_BYTES: usize = 96 << 20;
const NAMED_PEERS: usize = 8;

impl Service {
    pub(super) async fn seal(
        &self,
        Seal {
            round,
            index,
            is_rehearsal,
        }: Seal,
    ) -> Result<Reply> {
        let (pause, index, began) = ((self.attempt, round), LogIndex(index), Instant::now());
        let room_bytes = Arc::new(BACKLOG_BYTES.min(crate::heap::budget_bytes() / 16).into());
        let parts = self.on_groups(async |group| {
            let sealed = self.until(group, "its sessions do not come to rest", move |it| {
                let reply = match is_rehearsal {
                    true => Some(Reply::default()),
                    false if began.elapsed() < LAST_OUTPUT && !it.has_sent(index) => None,
                    false => it.seal(pause)?,
                };
                Ok(reply.map(|reply| (reply, it.departures())))
            });
            let (mut reply, all) = sealed.await?;
            let all = self
                .write_backlogs(
                    all,
                    (!is_rehearsal).then_some(index),
                    Arc::clone(&room_bytes),
                )
                .await?;
            if is_rehearsal {
                reply.backlogs = Vec::from_iter(all.iter().map(|it| handover::Backlog {
                    peer: it.peer().to_string(),
                    bytes: it.output_bytes() as u64,
                }));
            } else {
                reply.sessions = all.into_iter().map(Departure::into_parcel).collect();
            }
            Ok(reply)
        });
        let mut reply = parts.await?;
        let deciding = self.handle.threads.of_deciding();
        reply.outages =
            (self.handle.on_worker(deciding, |it, _| it.outages()).await).map_err(failed)?;
        Ok(reply)
    }

    async fn write_backlogs(
        &self,
        mut all: Vec<Departure>,
        index: Option<LogIndex>,
        room_bytes: Arc<std::sync::atomic::AtomicUsize>,
    ) -> Result<Vec<Departure>> {
        use std::sync::atomic::Ordering::Relaxed;
        let (mut done, behind) = (
            0,
            Vec::from_iter(
                all.iter()
                    .filter(|it| it.is_behind())
                    .map(|it| it.peer().to_string()),
            ),
        );
        self.on_thread((Threads::LOG, Duration::ZERO), "its peers lack too much", move |worker| {
            let more = worker.write_backlogs(&mut all[done..], index)?;
            let bytes = all[done..done + more].iter().map(Departure::output_bytes).sum();
            done += more;
            let unfinished = all.get(done).map_or(0, Departure::output_bytes);
            let take = |room: usize| room.checked_sub(bytes).filter(|&left| left >= unfinished);
            if room_bytes.fetch_update(Relaxed, Relaxed, take).is_err() {
                return Err(failed(format!(
                    "{} peers are too far behind, such as {}; wait until they have read more, or use `stratus peer disable`",
                    behind.len(),
                    behind[..behind.len().min(NAMED_PEERS)].join(", ")
                )));
            }
            Ok((done == all.len()).then(|| std::mem::take(&mut all)))
        })
        .await
    }

    /// A peer that has been removed may still have a hold-down, or a session that is closing. If it were
    /// configured again, it would get another slot than the one that holds those.
    async fn keep_slots_of_removed_peers(&self, all: &Adopt) -> Result<()> {
        let (map, _) = self.view().await?;
        let sessions = all.sessions.iter().map(|it| &it.peer);
        let peers = sessions.chain(all.hold_downs.iter().map(|it| &it.peer));
        let mut removed: BTreeSet<IpAddr> = peers.map(|it| parse(it)).collect::<Result<_>>()?;
        removed.retain(|&it| map.slot_table.range_of(it).is_none());
        match removed.is_empty() {
            true => Ok(()),
            false => submit(&self.handle, Change::KeepSlots(removed)).await,
        }
    }

    pub(super) async fn adopt(&self, all: Adopt) -> Result<Reply> {
        self.keep_slots_of_removed_peers(&all).await?;
        let corrections = all.corrections.into_iter().map(Corrections::new);
        let (request, corrections) = (
            (self.attempt, self.serial),
            corrections.collect::<Result<Arc<[_]>>>()?,
        );
        let parts = self.on_groups(async |group| {
            let part = Adopt {
                sessions: self.part_for(group, &all.sessions, |it| &it.peer).await?,
                hold_downs: self.part_for(group, &all.hold_downs, |it| &it.peer).await?,
                index: all.index,
                configuration_version: all.configuration_version,
                corrections: Vec::new(),
                outages: Vec::new(),
            };
            let corrections = corrections.clone();
            self.until(group, "it takes no sessions", move |it| {
                Ok(it.adopt(request, &part, &corrections)?.then_some(()))
            })
            .await?;
            self.await_commit(group).await
        });
        let reply = parts.await?;
        let adopt = move |it: &mut node::Worker, _| it.adopt_outages(&all.outages);
        let deciding = self.handle.threads.of_deciding();
        (self.handle.on_worker(deciding, adopt).await).map_err(failed)??;
        Ok(reply)
    }
}
