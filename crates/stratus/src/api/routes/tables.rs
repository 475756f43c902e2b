//! Reading whole tables without slowing routing.
//!
//! A routing thread only copies an [`Excerpt`], between two of its steps. Whatever is made of that is
//! made on the API's thread, in slices, as that thread must go on answering the other nodes.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use bgp::Key;
use cluster::{Map, NodeId, SLOTS, SlotId};
use futures_util::future::{join_all, try_join_all};
use node::Threads;
use rib::SHARDS;
use rib::inspect::{Excerpt, Keys, Window};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::too_long;
use super::walk::{MOST_SHARDS, Walk, following};
use crate::api::questions::{Question, owns};
use crate::api::{Api, Failure};
use crate::handle::NoAnswer;
use crate::heap;

pub(crate) const COPYING: &str = "this node is still copying the Loc-RIB; ask another";
const MOVING: &str = "some sessions are moving, or their node does not answer; try again";

/// How long sessions that are on the move are asked for again. A takeover is over well before.
pub(crate) const TAKEOVER_TIME: Duration = Duration::from_secs(3);
/// How long the API's thread works on routes before it looks for other requests.
const SLICE: Duration = Duration::from_millis(2);
/// What a route takes in an excerpt, besides its attributes.
const ROW_BYTES: usize = 64;
/// One shard of three full tables fits, and is copied in about a millisecond.
const MOST_BYTES: usize = 1 << 20;
const LEAST_BYTES: usize = 128 << 10;

/// What is read.
#[derive(Clone, Copy)]
pub(crate) enum Table {
    LocRib,
    Received(Whose),
}

/// Which Adj-RIBs-In.
#[derive(Clone, Copy)]
pub(crate) enum Whose {
    All,
    Peer(IpAddr),
    /// Those of the slots that this node owns.
    Own,
}

/// Some sessions of one node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sessions {
    slots: Vec<SlotId>,
    /// Only this one.
    peer: Option<IpAddr>,
}

/// Excerpts that together have every path to the keys up to `last`.
pub(crate) struct Piece {
    pub(crate) excerpts: Vec<Excerpt>,
    /// None if they go to the end of their shards.
    pub(crate) last: Option<Key>,
    /// What was asked for, if it is part of a walk.
    pub(crate) keys: Option<Keys>,
}

impl Piece {
    pub(crate) fn of(excerpts: Vec<Excerpt>) -> Result<Piece, Failure> {
        match excerpts.iter().find_map(|it| it.too_long.as_ref()) {
            Some(key) => Err(too_long(key)),
            None => Ok(Piece {
                last: excerpts.iter().filter_map(|it| it.cut_at.clone()).min(),
                excerpts,
                keys: None,
            }),
        }
    }

    pub(crate) fn routes(&self) -> usize {
        self.excerpts.iter().map(|it| it.rows.len()).sum()
    }

    /// Whether all paths to `key` are in it.
    pub(crate) fn covers(&self, key: &Key) -> bool {
        self.last.as_ref().is_none_or(|last| key <= last)
    }
}

/// What this node has room for from each thread of so many nodes.
fn room_bytes(nodes: usize) -> usize {
    heap::budget_bytes() / 256 / nodes.max(1)
}

/// How many windows fit that room.
pub(crate) fn windows_at_once(nodes: usize) -> usize {
    (room_bytes(nodes) / MOST_BYTES).clamp(1, MOST_SHARDS.into())
}

/// A window that fits that room.
pub(crate) fn window(keys: Keys, nodes: usize) -> Window {
    let most_bytes = room_bytes(nodes).clamp(LEAST_BYTES, MOST_BYTES);
    Window {
        keys,
        most_routes: most_bytes / ROW_BYTES,
        most_bytes,
        most_bytes_of_a_key: heap::budget_bytes() / 128,
    }
}

/// Has `work` go on until it says that it is done. It is given a function that says when to pause.
/// It reads routes that peers have chosen, so a bug in it costs the answer, and never the node (I13).
pub(crate) async fn in_slices<S>(
    mut state: S,
    mut work: impl FnMut(&mut S, &dyn Fn() -> bool) -> bool,
) -> Result<S, Failure> {
    loop {
        let end = std::time::Instant::now() + SLICE;
        let is_time_to_pause = || std::time::Instant::now() >= end;
        let done = guard::run(|| {
            guard::expect(guard::Pace::Slow);
            work(&mut state, &is_time_to_pause)
        });
        match done {
            Ok(true) => return Ok(state),
            Ok(false) => tokio::task::yield_now().await,
            Err(bug) => {
                bug.discard(state);
                let error = format!("reading routes for a command caused {bug}");
                tracing::error!("contained a bug: {error}");
                return Err(Failure::bug(error));
            }
        }
    }
}

impl Api {
    /// Of this node's Loc-RIB.
    pub(crate) async fn decisions(&self, window: Window) -> Result<Piece, Failure> {
        let read = (self.handle).on_worker(Threads::LOG, move |it, _| it.decisions(window));
        let excerpt = read.await?.ok_or_else(|| Failure::unavailable(COPYING))?;
        Piece::of(vec![excerpt])
    }

    /// Of Adj-RIBs-In, as import is given them.
    pub(crate) async fn before_import(
        &self,
        whose: Whose,
        window: Window,
    ) -> Result<Piece, Failure> {
        let piece = self.as_received(whose, window).await?;
        let excerpts = Vec::from_iter(piece.excerpts.into_iter().map(Excerpt::with_stale_marks));
        Ok(Piece { excerpts, ..piece })
    }

    /// The same as the peers sent them. Each session is accounted for once, by its owner.
    pub(crate) async fn as_received(&self, whose: Whose, window: Window) -> Result<Piece, Failure> {
        let (mut left, mut peer) = (Vec::from_iter((0..SLOTS as u16).map(SlotId)), None);
        match whose {
            Whose::All => {}
            Whose::Peer(address) => {
                let slot = self.view_again().await?.map.slot_of(address);
                (left, peer) = (vec![slot], Some(address));
            }
            Whose::Own => {
                let (map, me) = (self.view_again().await?.map, NodeId::of(&self.handle.name));
                left.retain(|&slot| owns(&map, me, slot));
            }
        }
        let (mut excerpts, deadline) = (Vec::new(), Instant::now() + TAKEOVER_TIME);
        loop {
            let (map, mut owned) = (
                self.view_again().await?.map,
                BTreeMap::<NodeId, Vec<_>>::new(),
            );
            for slot in std::mem::take(&mut left) {
                let owner = map
                    .slot(slot)
                    .ok_or_else(|| Failure::unavailable(MOVING))?
                    .owner;
                owned.entry(owner).or_default().push(slot);
            }
            let asked = Vec::from_iter(owned.iter().map(|(&node, slots)| {
                let slots = slots.clone();
                let question = Question::Received(Sessions { slots, peer }, window.clone());
                self.try_to_ask::<Vec<Excerpt>>(node, question)
            }));
            let answers = join_all(asked).await;
            for (slots, answer) in owned.into_values().zip(answers) {
                match answer {
                    Some(more) => excerpts.extend(more),
                    None => left.extend(slots),
                }
            }
            if left.is_empty() {
                return Piece::of(excerpts);
            }
            if Instant::now() >= deadline {
                return Err(Failure::unavailable(MOVING));
            }
            tokio::time::sleep(node::TICK).await;
        }
    }

    /// This node's part in that: one excerpt from each thread that has some of these sessions.
    pub(crate) async fn own_received(
        &self,
        asked: Sessions,
        window: Window,
    ) -> Result<Vec<Excerpt>, NoAnswer> {
        let (threads, mut parts) = (&self.handle.threads, BTreeMap::<usize, Vec<_>>::new());
        for slot in asked.slots {
            let thread = threads.of_group(threads.group_of(slot));
            parts.entry(thread).or_default().push(slot);
        }
        let _turn = match window.keys {
            Keys::One(_) => None,
            Keys::After(..) => Some(self.copying.lock().await),
        };
        let reads = Vec::from_iter(parts.into_iter().map(|(thread, slots)| {
            let window = window.clone();
            (self.handle).on_worker(thread, move |it, _| it.received(&slots, asked.peer, window))
        }));
        let excerpts = try_join_all(reads).await?.into_iter();
        excerpts.collect::<Option<_>>().ok_or(NoAnswer)
    }

    /// Every piece of a table, and with each the number of shards that are then done. The next is
    /// fetched while the last is read.
    pub(crate) fn pieces(
        &self,
        table: Table,
        map: &Map,
    ) -> mpsc::Receiver<Result<(Piece, usize), Failure>> {
        self.pieces_of(Walk::new(), table, map)
    }

    /// The same for a part of it.
    pub(crate) fn pieces_of(
        &self,
        mut walk: Walk,
        table: Table,
        map: &Map,
    ) -> mpsc::Receiver<Result<(Piece, usize), Failure>> {
        let ((sender, pieces), api) = (mpsc::channel(1), self.clone());
        let nodes = match table {
            Table::Received(Whose::All) => map.in_service().count(),
            _ => 1,
        };
        let at_once = match table {
            Table::LocRib | Table::Received(Whose::Own) => 1,
            Table::Received(_) => windows_at_once(nodes),
        };
        tokio::spawn(async move {
            let api = &api;
            let read = |keys: Keys| async move {
                let window = window(keys.clone(), nodes);
                let mut piece = match table {
                    Table::LocRib => api.decisions(window).await?,
                    Table::Received(whose) => api.before_import(whose, window).await?,
                };
                let next = following(&keys, piece.routes(), piece.last.clone());
                piece.keys = Some(keys);
                let first_left = next.as_ref().and_then(|it| it.shards().next());
                Ok((
                    (piece, first_left.map_or(SHARDS, rib::ShardId::index)),
                    next,
                ))
            };
            while !walk.is_over() && sender.reserve().await.is_ok() {
                let pieces = match walk.step(at_once, read).await {
                    Ok(pieces) => pieces,
                    Err(failure) => return sender.send(Err(failure)).await.ok(),
                };
                for piece in pieces {
                    sender.send(Ok(piece)).await.ok()?;
                }
            }
            Some(())
        });
        pieces
    }
}
