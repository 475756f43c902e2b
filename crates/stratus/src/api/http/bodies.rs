//! The bodies of requests: how long they may be, how many are in memory, and how slowly one may come (I10).
//!
//! A body takes up to thirty times its length once it is parsed. So it waits in its socket until the node's
//! allowance has room for it, and keeps that room until it is answered. One that stalls loses it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::api::Failure;

/// Only a configuration comes near it, and only an administrator may send one.
pub(crate) const LARGEST_REQUEST_BYTES: usize = 128 << 20;
/// Up to this, as for a blackhole or one peer, a body waits for no other. The number of connections bounds them.
const TINY_BYTES: usize = 2 << 10;
/// Up to this, bodies share `ALL_SHORT_BYTES`. Of the longer ones, one is in memory at a time.
const SHORT_BYTES: usize = 256 << 10;
const ALL_SHORT_BYTES: usize = 1 << 20;
const LONGEST_STALL: Duration = Duration::from_secs(20);
const LEAST_BYTES_PER_S: u64 = 16 << 10;

/// What is said of a request that is longer than the API takes.
pub(crate) fn too_long(bytes: usize) -> String {
    let (mib, most) = (bytes >> 20, LARGEST_REQUEST_BYTES >> 20);
    format!("this takes {mib} MiB, and the most is {most}; aggregate prefix lists with `bgpq4 -A`")
}

/// That of all of a node's listeners.
pub(super) struct Allowance {
    short_bytes: Semaphore,
    long: Semaphore,
    budget_bytes: fn() -> usize,
}

impl Allowance {
    pub(super) fn new(budget_bytes: fn() -> usize) -> Arc<Allowance> {
        Arc::new(Allowance {
            short_bytes: Semaphore::new(ALL_SHORT_BYTES),
            long: Semaphore::new(1),
            budget_bytes,
        })
    }

    /// Waits until there is room for a body, whose length may be unknown.
    async fn room(&self, bytes: Option<usize>) -> Option<SemaphorePermit<'_>> {
        match bytes {
            Some(bytes) if bytes <= TINY_BYTES => None,
            Some(bytes @ ..=SHORT_BYTES) => self.short_bytes.acquire_many(bytes as u32).await.ok(),
            _ => self.long.acquire().await.ok(),
        }
    }

    fn check_length(&self, bytes: usize) -> Result<(), Failure> {
        let error = if bytes > LARGEST_REQUEST_BYTES {
            too_long(bytes)
        } else if bytes > (self.budget_bytes)() / 8 {
            // It is held twice before anybody can ask whether the nodes have room for it.
            "this is too long for the node's memory; raise `memory.budget_mib` first".to_owned()
        } else {
            return Ok(());
        };
        Err(Failure(StatusCode::PAYLOAD_TOO_LARGE, error))
    }
}

/// One body on its way.
struct Upload {
    allowance: Arc<Allowance>,
    frames: BodyDataStream,
    bytes: usize,
    /// The time that is left for the rest. Each piece earns some.
    patience: Duration,
}

impl Upload {
    async fn next_piece(&mut self) -> Result<Option<Bytes>, Failure> {
        let deadline = Instant::now() + self.patience;
        let piece = timeout_at(deadline, self.frames.next())
            .await
            .map_err(|_| {
                let error =
                    "the body stalled, or came at under 16 KiB a second; nothing was changed";
                Failure(StatusCode::REQUEST_TIMEOUT, error.to_owned())
            })?;
        let piece = (piece.transpose()).map_err(|_| Failure::invalid("the body is cut off"))?;
        let bytes = piece.as_ref().map_or(0, Bytes::len);
        let earned = Duration::from_micros(bytes as u64 * 1_000_000 / LEAST_BYTES_PER_S);
        self.patience = (deadline - Instant::now() + earned).min(LONGEST_STALL);
        self.bytes += bytes;
        self.allowance.check_length(self.bytes).map(|()| piece)
    }
}

pub(super) async fn bound(
    State(allowance): State<Arc<Allowance>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let mut length = body.size_hint().exact().map(|it| it as usize);
    allowance.check_length(length.unwrap_or(0))?;
    let mut upload = Upload {
        allowance: allowance.clone(),
        frames: body.into_data_stream(),
        bytes: 0,
        patience: LONGEST_STALL,
    };
    // Some libraries send even the shortest body in chunks.
    let mut start = Vec::new();
    while length.is_none() && start.len() <= TINY_BYTES {
        match upload.next_piece().await? {
            Some(piece) => start.extend_from_slice(&piece),
            None => length = Some(start.len()),
        }
    }
    let _room = allowance.room(length).await;
    // A handler would only say that it could not read the body.
    let failure = Arc::new(OnceLock::new());
    let rest = stream::try_unfold((upload, failure.clone()), |mut both| async move {
        match both.0.next_piece().await {
            Ok(piece) => Ok(piece.map(|piece| (piece, both))),
            Err(why) => Err(anyhow::anyhow!("{}", both.1.get_or_init(|| why))),
        }
    });
    let body = Body::from_stream(stream::iter([Ok(Bytes::from(start))]).chain(rest));
    let response = next.run(Request::from_parts(head, body)).await;
    Ok(match failure.get() {
        Some(Failure(status, why)) => Failure(*status, why.clone()).into_response(),
        None => response,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use axum::Router;
    use axum::middleware::from_fn_with_state;
    use axum::routing::post;
    use futures_util::future::join_all;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns each body's status, and the second at which it came, and the most bytes that were held at once.
    async fn send(bodies: impl IntoIterator<Item = Body>) -> (Vec<(u16, u64)>, usize) {
        let (counts, began) = (Arc::new([0, 0].map(AtomicUsize::new)), Instant::now());
        let shared = counts.clone();
        let handler = async move |body: Bytes| {
            let [held, most] = &*shared;
            most.fetch_max(held.fetch_add(body.len(), SeqCst) + body.len(), SeqCst);
            sleep(SECOND).await;
            held.fetch_sub(body.len(), SeqCst);
        };
        let layer = from_fn_with_state(Allowance::new(|| 12 << 20), bound);
        let service =
            TowerToHyperService::new(Router::new().route("/", post(handler)).layer(layer));
        let ask = async |body| {
            let answer = service.call(Request::post("/").body(body).unwrap()).await;
            (answer.unwrap().status().as_u16(), began.elapsed().as_secs())
        };
        let answers = join_all(bodies.into_iter().map(ask)).await;
        (answers, counts[1].load(SeqCst))
    }

    fn whole(bytes: usize) -> Body {
        Body::from(vec![0; bytes])
    }

    /// One piece at once, and then one after each pause.
    fn in_chunks(count: usize, bytes: usize, pause: Duration) -> Body {
        Body::from_stream(stream::iter(0..count).then(move |number| async move {
            sleep(pause * u32::from(number > 0)).await;
            anyhow::Ok(vec![0; bytes])
        }))
    }

    /// Bug 3126.
    #[tokio::test(start_paused = true)]
    async fn a_stalled_or_trickling_body_gives_way_and_a_slow_one_does_not() {
        let (stalled, tiny) = (in_chunks(2, 100_000, 999 * SECOND), in_chunks(2, 9, SECOND));
        let (answers, _) = send([stalled, whole(300_000), whole(100_000), tiny]).await;
        assert_eq!(answers, [(408, 20), (200, 21), (200, 1), (200, 2)]);
        assert_eq!(send([in_chunks(999, 4096, SECOND)]).await.0, [(408, 26)]);
        assert_eq!(
            send([in_chunks(9, 160 << 10, 9 * SECOND)]).await.0,
            [(200, 73)]
        );
    }

    /// Bug 3128.
    #[tokio::test(start_paused = true)]
    async fn all_bodies_count_however_they_are_sent() {
        let chunked = (0..24).map(|_| in_chunks(10, 100_000, Duration::ZERO));
        let (answers, most) = send(chunked.chain((0..120).map(|_| whole(220_000)))).await;
        assert!(answers.iter().all(|it| it.0 == 200));
        assert!(most <= 1_000_000 + ALL_SHORT_BYTES, "{most}");
        let too_long = [whole(1_600_000), in_chunks(16, 100_000, Duration::ZERO)];
        assert_eq!(send(too_long).await.0, [(413, 0); 2]);
    }
}
