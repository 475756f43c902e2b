//! A node that has skipped part of the log copies the route history from one that has not. Nothing waits for that.

use std::time::Duration;

use bytes::Bytes;
use cluster::{LogIndex, Map, NodeId};
use node::Threads;
use rib::route_history::RouteHistory;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::api::questions::{DEAD_NODE_TIMEOUT, Question, encode};
use crate::api::{Api, lock};
use crate::clock::POLL_INTERVAL;

/// A copy fails if a flood overtakes it, and floods are no time to try often.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// An asker that is silent for so long has given up.
const LOAN_LASTS: Duration = DEAD_NODE_TIMEOUT.saturating_mul(2);

#[derive(Serialize, Deserialize)]
pub(in crate::api) enum Ask {
    /// Up to which index the node's history of this generation lacks the log.
    Skipped(u64),
    /// Sets that history aside under a name. Answered with the number of its pieces.
    Borrow {
        generation: u64,
        name: u64,
    },
    Piece {
        name: u64,
        number: usize,
    },
}

/// The one copy that a node has set aside.
pub(in crate::api) struct Loan {
    name: u64,
    pieces: Vec<Bytes>,
    asked_at: Instant,
}

pub(in crate::api) async fn answer(api: &Api, ask: Ask) -> Option<Bytes> {
    Some(match ask {
        Ask::Skipped(generation) => {
            encode(&api.read_history(generation, RouteHistory::skipped).await?)
        }
        Ask::Borrow { generation, name } => {
            lock(&api.loan).is_none().then_some(())?;
            let history = api.read_history(generation, RouteHistory::clone).await?;
            let (pieces, asked_at) = (history.into_pieces(), Instant::now());
            let count = pieces.len();
            *lock(&api.loan) = Some(Loan {
                name,
                pieces,
                asked_at,
            });
            encode(&count)
        }
        Ask::Piece { name, number } => {
            let mut place = lock(&api.loan);
            let loan = place.as_mut().filter(|it| it.name == name)?;
            loan.asked_at = Instant::now();
            let piece = std::mem::take(loan.pieces.get_mut(number)?);
            place.take_if(|it| number + 1 == it.pieces.len());
            encode(&piece)
        }
    })
}

pub(in crate::api) async fn fill_in(api: Api) {
    // What this node last lacked when no other had any of it.
    let mut lacked_by_all = None;
    let (mut next_try, mut pause) = (Instant::now(), POLL_INTERVAL);
    loop {
        sleep(POLL_INTERVAL).await;
        lock(&api.loan).take_if(|it| it.asked_at.elapsed() > LOAN_LASTS);
        let Some(map) = api.glance().await.map(|it| it.map) else {
            continue;
        };
        let skipped = api.read_history(map.generation, RouteHistory::skipped);
        let lacks = skipped.await.filter(|it| it.0 > 0);
        let lacks = lacks.filter(|&it| lacked_by_all != Some((map.generation, it)));
        let Some(skipped) = lacks else {
            pause = POLL_INTERVAL;
            continue;
        };
        if Instant::now() < next_try {
            continue;
        }
        let question = Question::RouteHistory(Ask::Skipped(map.generation));
        let poll = api.ask_all::<LogIndex>(&map, question).await;
        let longer = poll.answers.into_iter().filter(|it| it.1 < skipped);
        match longer.min_by_key(|&(_, skipped)| (skipped, rand::random::<u32>())) {
            Some((node, _)) => _ = api.copy_history(&map, node).await,
            None if poll.silent.is_empty() => lacked_by_all = Some((map.generation, skipped)),
            None => {}
        }
        pause = LONGEST_PAUSE.min(2 * pause);
        next_try = Instant::now() + pause;
    }
}

impl Api {
    async fn copy_history(&self, map: &Map, node: NodeId) -> Option<bool> {
        let (generation, name) = (map.generation, rand::random());
        let borrow = Question::RouteHistory(Ask::Borrow { generation, name });
        let mut pieces = Vec::new();
        for number in 0..self.try_to_ask(node, borrow).await? {
            let question = Question::RouteHistory(Ask::Piece { name, number });
            pieces.push(self.try_to_ask(node, question).await?);
        }
        let copy = RouteHistory::from_pieces(pieces)?;
        let adopt = move |it: &mut node::Worker, _| it.adopt_route_history(generation, copy);
        self.handle.on_worker(Threads::LOG, adopt).await.ok()
    }
}
