//! What the nodes ask each other for BMP.

use std::collections::BTreeMap;

use bmp::{Read, Table};
use bytes::Bytes;
use futures_util::future::try_join_all;
use node::Threads;
use rib::SessionId;
use rib::inspect::{ChangeCursor, Excerpt, Window};
use serde::{Deserialize, Serialize};

use crate::api::questions::encode;
use crate::api::{Api, lock};
use crate::handle::{Handle, NoAnswer};

#[derive(Serialize, Deserialize)]
pub(in crate::api) enum Ask {
    /// The established sessions, and the slots of which they are all.
    Sessions(BTreeMap<Table, ChangeCursor>),
    /// How these sessions ended, if they did so here. They are sorted.
    Endings(Vec<SessionId>),
    /// Some of these reads, each with its excerpt.
    Reads(Vec<Read>, Window),
    /// Frames that have come from collectors.
    Frames(Vec<Bytes>),
    /// The collectors that the node speaks to.
    Collectors,
    /// Frames for a collector that does not answer the speaker's own.
    Send(Vec<Vec<u8>>),
}

pub(in crate::api) async fn answer(api: &Api, ask: Ask) -> Result<Bytes, NoAnswer> {
    Ok(match ask {
        Ask::Sessions(known) => {
            let name = rand::random();
            let parts = (api.handle)
                .on_workers(move |it, _| (it.session_news(&known, name), it.known_slots()));
            let (news, slots): (Vec<_>, Vec<_>) = parts.await?.into_iter().unzip();
            encode(&(Vec::from_iter(news.into_iter().flatten()), slots.concat()))
        }
        Ask::Endings(sessions) => encode(
            &api.handle
                .on_workers(move |it, _| it.endings(&sessions))
                .await?
                .concat(),
        ),
        Ask::Reads(reads, limits) => encode(&read(&api.handle, reads, limits).await?),
        Ask::Frames(frames) => {
            // Each connection picks its own.
            lock(&api.speaking)
                .values()
                .for_each(|it| _ = it.1.try_send(frames.clone()));
            encode(&true)
        }
        Ask::Send(frames) => encode(&send(&api.handle, frames).await.is_ok()),
        Ask::Collectors => encode(&Vec::from_iter(
            lock(&api.speaking).values().map(|it| &it.0),
        )),
    })
}

/// Steering knows the gateways, and sends nothing without its lease.
pub(super) async fn send(handle: &Handle, frames: Vec<Vec<u8>>) -> Result<(), NoAnswer> {
    let send = move |it: &mut node::Worker, now| it.send_frames(&frames, now);
    handle.on_worker(handle.threads.of_steering(), send).await
}

pub(super) async fn read(
    handle: &Handle,
    reads: Vec<Read>,
    limits: Window,
) -> Result<Vec<(Read, Excerpt)>, NoAnswer> {
    let (mut parts, group_of) = (BTreeMap::<usize, Vec<_>>::new(), handle.groups().await?);
    for read in reads {
        let thread = match read.table {
            Table::LocRib => Threads::LOG,
            Table::Peer(peer, _) => handle.threads.of_group(group_of(peer)),
        };
        parts.entry(thread).or_default().push(read);
    }
    let calls = Vec::from_iter(parts.into_iter().map(|(thread, reads)| {
        let limits = limits.clone();
        handle.on_worker(thread, move |it, _| {
            (it.read_changed(&reads, &limits), reads)
        })
    }));
    let answers = try_join_all(calls).await?.into_iter();
    let pairs = answers.flat_map(|(excerpts, reads)| reads.into_iter().zip(excerpts));
    Ok(pairs.filter_map(|(read, it)| Some((read, it?))).collect())
}
