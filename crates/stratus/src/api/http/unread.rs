//! Answers that their clients have not taken (I10).
//!
//! A connection is given a long answer in small pieces, and the rest lies here. When there is too much,
//! the answers go that have waited longest for their client, and their connections break. So a listing
//! may rest in a pager for as long as it likes, and a client that reads nothing keeps no other out.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, stream};

use crate::api::lock;

pub(crate) const PIECE_BYTES: usize = 16 << 10;

/// Those of one listener.
pub(crate) struct Unread {
    rests: Mutex<Rests>,
    budget_bytes: fn() -> usize,
}

/// By when each was last read from. Each has the length of the whole, which it keeps alive.
#[derive(Default)]
struct Rests {
    all: BTreeMap<u64, (Bytes, usize)>,
    last: u64,
}

impl Unread {
    pub(crate) fn new(budget_bytes: fn() -> usize) -> Arc<Unread> {
        Arc::new(Unread {
            rests: Mutex::default(),
            budget_bytes,
        })
    }

    /// Returns the first piece, and the number under which any rest is kept.
    fn keep(&self, mut rest: Bytes, whole_bytes: usize) -> (Bytes, Option<u64>) {
        let piece = Bytes::copy_from_slice(&rest.split_to(rest.len().min(PIECE_BYTES)));
        if rest.is_empty() {
            return (piece, None);
        }
        let Rests { all, last } = &mut *lock(&self.rests);
        *last += 1;
        all.insert(*last, (rest, whole_bytes));
        // Two clients can always fetch the longest answer side by side.
        let longest = all.values().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        let most_bytes = ((self.budget_bytes)() / 32).max(2 * longest);
        let mut bytes: usize = all.values().map(|&(_, bytes)| bytes).sum();
        while bytes > most_bytes
            && let Some((_, (_, dropped))) = all.pop_first()
        {
            bytes -= dropped;
        }
        (piece, Some(*last))
    }
}

/// One answer on its way.
struct Answer {
    unread: Arc<Unread>,
    frames: BodyDataStream,
    rest: Option<u64>,
}

impl Answer {
    async fn next_piece(&mut self) -> anyhow::Result<Option<Bytes>> {
        let (rest, whole_bytes) = match self.rest {
            Some(number) => (lock(&self.unread.rests).all.remove(&number))
                .ok_or_else(|| anyhow::anyhow!("too many answers were left unread"))?,
            None => match self.frames.next().await.transpose()? {
                Some(frame) => (frame.clone(), frame.len()),
                None => return Ok(None),
            },
        };
        let piece;
        (piece, self.rest) = self.unread.keep(rest, whole_bytes);
        Ok(Some(piece))
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some(number) = self.rest {
            lock(&self.unread.rests).all.remove(&number);
        }
    }
}

pub(crate) async fn bound(
    State(unread): State<Arc<Unread>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = next.run(request).await;
    match response.body().size_hint().exact() {
        Some(bytes) if bytes <= PIECE_BYTES as u64 => return response,
        Some(bytes) => _ = (response.headers_mut()).insert(header::CONTENT_LENGTH, bytes.into()),
        None => {}
    }
    response.map(|body| {
        let answer = Answer {
            unread: unread.clone(),
            frames: body.into_data_stream(),
            rest: None,
        };
        Body::from_stream(stream::try_unfold(answer, |mut answer| async move {
            anyhow::Ok(answer.next_piece().await?.map(|piece| (piece, answer)))
        }))
    })
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::middleware::from_fn_with_state;
    use axum::routing::get;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn answers_that_nobody_reads_make_room_for_one_that_is_read() {
        const LONG: usize = 1 << 20;
        let answer = Arc::<[u8]>::from(vec![7; LONG]);
        let shared = Arc::downgrade(&answer);
        let handler = async move || Bytes::from_owner(shared.upgrade().unwrap());
        let layer = from_fn_with_state(Unread::new(|| 256 << 20), bound);
        let service = TowerToHyperService::new(Router::new().route("/", get(handler)).layer(layer));
        let ask = async || {
            let response = service.call(Request::new(Body::empty())).await.unwrap();
            let mut pieces = response.into_body().into_data_stream();
            let first = pieces.next().await.unwrap().unwrap();
            (first, pieces)
        };
        let ((first, mut reading), mut stalled) = (ask().await, Vec::new());
        let mut read = first.len();
        for _ in 0..100 {
            stalled.push(ask().await);
            read += reading.next().await.map_or(0, |piece| piece.unwrap().len());
            if read == LONG {
                break;
            }
            assert!(Arc::strong_count(&answer) <= 1 + 8);
        }
        assert!(read == LONG && stalled.len() > 8);
        assert!(stalled[0].1.next().await.unwrap().is_err());
        drop(stalled);
        assert_eq!(Arc::strong_count(&answer), 1);
    }
}
