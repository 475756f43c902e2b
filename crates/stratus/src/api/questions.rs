//! What one node's API asks of another's worker, or of its own.
//!
//! Each question takes a worker a fraction of a millisecond or reads one shard, and its answer is
//! encoded after it has left the worker's thread.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::Key;
use bytes::Bytes;
use cluster::{Map, NodeId, SlotId};
use config::LocationId;
use control::events::Versions;
use control::resets::Holdings;
use control::writers::Writer;
use futures_util::future::join_all;
use node::Worker;
use node::observe::{KeyRoom, PathName, RawRoute, Selection, Share, Stats};
use rib::Source;
use rib::inspect::Window;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::routes::tables::Sessions;
use super::{Api, Failure, lock, name_of};
use crate::handle::{Handle, NoAnswer};
use crate::heap::with_resident;
use crate::outside;
use crate::threads::pins;

/// How long an answer about all nodes waits for one that has just died.
pub(super) const DEAD_NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// A node must be given time to receive and parse a long configuration before it comes through the
/// log. Otherwise it parses it on a routing thread, which stalls its sessions.
const PARSED_BYTES_PER_S: usize = 512 << 10;

/// A path as its peer sent it, with its id.
pub(super) type Offer = (Source, u32, RawRoute);

/// New kinds go at the end, so that nodes of different releases still understand each other.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    /// The node's figures, and the slots whose sessions they count in full.
    Stats,
    /// Not answered if the peer's slot is still on its way to this node, and it has no session here.
    Peer(IpAddr),
    /// Not answered while any of those slots is being taken over.
    Received(Sessions, Window),
    /// The offers, and the slots of which they are all.
    Offers(Key),
    Explain(Key, LocationId),
    Paths(Selection),
    /// The events that the asker lacks. If it is urgent, those that the threads have yet to hand over too.
    Events {
        from: NodeId,
        has: Versions,
        is_urgent: bool,
    },
    Clear(IpAddr, String),
    /// Answered with the reason, if the node cannot use this configuration.
    Prepare(String),
    /// Ends the node's sessions and its process. It names the generation that the asker is in.
    Stop(Option<u64>),
    /// The peers, and the slots of which they are all.
    PeersOfSlots,
    IsCleared(node::Clearing),
    /// The files in the node's data folder that await the operator.
    Kept,
    /// The node's figures, and of what they are the whole, unless some of its work is half-way moved.
    Figures,
    /// How long ago the Loc-RIB of that generation had come to some indexes.
    DecisionAges(u64),
    /// The node's [`Holdings`], and the slots of which they have all routes.
    Holdings,
    /// The keys that cover this one and have a route in some Adj-RIB-In, and the slots of which those are all.
    Announced(Key),
    Try(super::nodes::doctor::Task),
    /// Entries for the audit trail.
    Acted(Vec<super::Action>),
    /// The node's audit trail.
    Actions,
    Bmp(super::bmp::Ask),
    Outside(outside::Ask),
    /// Whether the node's disk lacks the room for a state that is so much longer.
    LacksRoom(u64),
    /// The `second_address` on which the node listens.
    SecondAddress,
    /// When each of these paths was announced.
    Ages(Vec<PathName>),
    RouteHistory(super::history::copy::Ask),
    /// Whether it is this node's turn to edit the configuration.
    MayEdit(Writer),
    /// Ends that turn.
    HasEdited(Writer),
    /// The time since 1970, by which the leader expires routes.
    TimeOfDay,
    /// How far its peers have come with a change. Each thread has an answer.
    Receipt(node::receipt::Inquiry),
}

pub(crate) fn encode_for_outside(ask: outside::Ask) -> Bytes {
    encode(&Question::Outside(ask))
}

impl Question {
    /// Whether to answer this takes so long that other questions must not wait behind it.
    pub(super) fn is_slow(encoded: &[u8]) -> bool {
        let slow = [
            Question::Prepare(String::new()),
            Question::LacksRoom(0),
            Question::Try(super::nodes::doctor::Task::Examine),
            Question::Outside(outside::Ask::Connect(String::new())),
        ];
        slow.iter().any(|it| encoded.first() == encode(it).first())
    }

    /// With the time that its answer may take.
    fn into_encoded(self) -> (Bytes, Duration) {
        let timeout = match self {
            Question::Prepare(ref text) => {
                crate::handle::ANSWER_TIMEOUT
                    + Duration::from_secs((text.len() / PARSED_BYTES_PER_S) as u64)
            }
            Question::Try(_) => crate::handle::ANSWER_TIMEOUT,
            _ => DEAD_NODE_TIMEOUT,
        };
        (encode(&self), timeout)
    }
}

/// The answer is empty if the question could not be answered.
pub(super) async fn answer(api: &Api, question: &[u8]) -> Bytes {
    let Ok(question) = postcard::from_bytes(question) else {
        return Bytes::new();
    };
    let (handle, deciding) = (&api.handle, api.handle.threads.of_deciding());
    let mut room = KeyRoom::within(crate::heap::budget_bytes());
    match question {
        Question::Stats => {
            let whole = |(stats, slots)| (pins::with_failure(with_resident(stats)), slots);
            encode_answer(handle.stats().await.map(whole))
        }
        Question::PeersOfSlots => encode_answer(handle.peers().await.map(|(mut peers, slots)| {
            peers.iter_mut().for_each(|it| it.filter = None);
            (peers, slots)
        })),
        Question::Peer(peer) => {
            let info = handle.on_thread_of(peer, move |w, now| {
                Some(w.peer(peer, now)).filter(|it| it.session.is_some() || w.knows_slot_of(peer))
            });
            encode_answer(info.await.and_then(|it| it.ok_or(NoAnswer)))
        }
        Question::Received(sessions, window) => {
            encode_answer(api.own_received(sessions, window).await)
        }
        Question::Announced(key) => {
            let parts = handle.on_workers(move |it, _| (it.announced(&key), it.known_slots()));
            encode_answer(parts.await.map(|parts| {
                let (keys, slots): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
                (keys.concat(), slots.concat())
            }))
        }
        Question::Offers(key) => {
            let parts = handle
                .on_workers(move |worker, _| (worker.offers(&key, room), worker.known_slots()))
                .await;
            let fitting = |(source, id, mut route): Offer| {
                route.attrs.truncate(room.take(&route.attrs)?.len());
                Some((source, id, route))
            };
            encode_answer(parts.map(|parts| {
                let (offers, slots): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
                let offers = offers.into_iter().flatten().map_while(fitting);
                (Vec::from_iter(offers), slots.concat())
            }))
        }
        Question::Explain(key, location) => {
            call(handle, deciding, move |w, _| {
                w.explain(&key, location, room)
            })
            .await
        }
        Question::Paths(selection) => {
            call(handle, deciding, move |w, _| w.paths(&selection, room)).await
        }
        Question::Ages(paths) => encode_answer(super::routes::ages::answer(handle, paths).await),
        Question::RouteHistory(ask) => {
            (super::history::copy::answer(api, ask).await).unwrap_or_default()
        }
        Question::Receipt(inquiry) => {
            let answer = move |it: &mut node::Worker, _| {
                let deadline = guard::Deadline::within_turn(super::receipts::ANSWER_TIME);
                it.answer(&inquiry, || deadline.has_passed())
            };
            encode_answer(handle.on_workers(answer).await)
        }
        Question::Kept => encode(&*lock(&handle.kept)),
        Question::Events {
            from,
            has,
            is_urgent,
        } => encode(&super::events::report(api, from, has, is_urgent).await),
        Question::DecisionAges(generation) => {
            let thread = handle.threads.of_group(0);
            call(handle, thread, move |w, now| w.ages(generation, now)).await
        }
        Question::Figures => {
            let parts = handle.on_workers(|worker, now| (worker.stats(now), worker.share()));
            encode_answer(parts.await.map(|parts| {
                let (stats, shares): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
                let stats = pins::with_failure(with_resident(crate::handle::node_stats(stats)));
                (stats, Share::sum(shares))
            }))
        }
        Question::Holdings => {
            let parts =
                handle.on_workers(|it, now| (it.stats(now), it.owned_routes(), it.known_slots()));
            encode_answer(parts.await.map(|parts| {
                let (stats, routes, slots): (Vec<_>, Vec<_>, Vec<_>) = parts.into_iter().collect();
                let holdings: Holdings = (Stats::sum(stats), routes.concat());
                (holdings, slots.concat())
            }))
        }
        Question::Clear(peer, text) => {
            let clearing = handle.on_thread_of(peer, move |worker, _| worker.clear(peer, &text));
            encode_answer(clearing.await)
        }
        Question::IsCleared(clearing) => {
            let answer = handle.on_thread_of(clearing.peer, move |w, _| w.is_cleared(&clearing));
            encode_answer(answer.await)
        }
        Question::Try(task) => super::nodes::doctor::try_out(api, task)
            .await
            .unwrap_or_default(),
        Question::Bmp(ask) => super::bmp::answer(api, ask).await.unwrap_or_default(),
        Question::Outside(ask) => outside::answer(handle, &api.relay, &api.data_dir, ask).await,
        Question::Acted(actions) => encode(&api.trail.add(actions)),
        Question::LacksRoom(bytes) => {
            let data_dir = api.data_dir.clone();
            let lacks = crate::runtime::aside(move || crate::disk::lacks_room(&data_dir, bytes));
            encode(&(lacks.await == Some(true)))
        }
        Question::SecondAddress => encode(&handle.dialer.get().and_then(|it| it.second_address())),
        Question::Actions => encode(&api.trail.all()),
        Question::MayEdit(writer) => encode(&lock(&api.writers).ask(writer, super::now())),
        Question::HasEdited(writer) => encode(&lock(&api.writers).leave(writer)),
        Question::TimeOfDay => encode(&super::unix_time()),
        Question::Prepare(text) => encode_answer(api.prepare(text).await),
        Question::Stop(meant) => encode_answer(super::nodes::stop::obey(handle, meant).await),
    }
}

async fn call<T: Serialize + Send + 'static>(
    handle: &Handle,
    thread: usize,
    action: impl FnOnce(&mut Worker, Instant) -> T + Send + 'static,
) -> Bytes {
    encode_answer(handle.on_worker(thread, action).await)
}

fn encode_answer(answer: Result<impl Serialize, NoAnswer>) -> Bytes {
    answer.map(|answer| encode(&answer)).unwrap_or_default()
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).unwrap_or_default().into()
}

/// What the nodes in service said, and the names of those that said nothing.
pub(super) struct Poll<T> {
    pub(super) answers: Vec<(NodeId, T)>,
    pub(super) silent: Vec<String>,
}

/// Nodes take a map up at different moments, so two may claim a slot. Only its owner's word counts.
pub(super) fn owns(map: &Map, node: NodeId, slot: SlotId) -> bool {
    map.slot(slot).is_some_and(|it| it.owner == node)
}

impl<T> Poll<(T, Vec<SlotId>)> {
    /// The slots of which their owners have given a full account.
    pub(super) fn known_slots(&self, map: &Map) -> BTreeSet<SlotId> {
        let claims = (self.answers.iter())
            .flat_map(|(node, (_, slots))| slots.iter().map(move |&slot| (*node, slot)));
        let owned = claims.filter(|&(node, slot)| owns(map, node, slot));
        owned.map(|(_, slot)| slot).collect()
    }

    /// The names of the nodes that said nothing, and of the owners of all other slots than those.
    pub(super) fn lacking(&self, map: &Map) -> Vec<String> {
        let known = self.known_slots(map);
        let slots = (0..).map(SlotId).zip(&map.slots);
        let unknown = slots.filter(|(id, _)| !known.contains(id));
        let owners = unknown.map(|(_, slot)| name_of(map, slot.owner));
        Vec::from_iter(BTreeSet::from_iter(owners.chain(self.silent.clone())))
    }
}

impl Api {
    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        map: &Map,
        node: NodeId,
        question: Question,
    ) -> Result<T, Failure> {
        let silent = || format!("{} did not answer; try again", name_of(map, node));
        let answer = self.try_to_ask(node, question).await;
        answer.ok_or_else(|| Failure::unavailable(silent()))
    }

    /// Needs no map, and so works without a majority.
    pub(super) async fn try_to_ask<T: DeserializeOwned>(
        &self,
        node: NodeId,
        question: Question,
    ) -> Option<T> {
        self.exchange(node, question.into_encoded()).await
    }

    async fn exchange<T: DeserializeOwned>(
        &self,
        node: NodeId,
        (question, timeout): (Bytes, Duration),
    ) -> Option<T> {
        let exchange = async {
            let answer = match node == NodeId::of(&self.handle.name) {
                true => answer(self, &question).await,
                false => self.handle.ask(node, question).await.ok()?,
            };
            postcard::from_bytes(&answer).ok()
        };
        tokio::time::timeout(timeout, exchange).await.ok()?
    }

    pub(super) async fn ask_all<T: DeserializeOwned>(
        &self,
        map: &Map,
        question: Question,
    ) -> Poll<T> {
        let nodes: Vec<NodeId> = map.in_service().collect();
        // All share one copy, as it may hold a whole configuration.
        let question = question.into_encoded();
        let asked: Vec<_> = nodes
            .iter()
            .map(|&n| self.exchange(n, question.clone()))
            .collect();
        let (mut answers, mut silent) = (Vec::new(), Vec::new());
        for (node, answer) in nodes.into_iter().zip(join_all(asked).await) {
            match answer {
                Some(answer) => answers.push((node, answer)),
                None => silent.push(name_of(map, node)),
            }
        }
        Poll { answers, silent }
    }
}
