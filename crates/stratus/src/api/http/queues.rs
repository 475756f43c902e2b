//! How many reading requests a listener works on at once (I10).
//!
//! Each kind has a queue of its own, so that monitoring is behind no listing, and nothing is behind a wait.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::Semaphore;

use super::access::is_probe;
use crate::api::Failure;

/// The answers of one kind that are being gathered from the nodes at once.
const MOST_IN_THE_MAKING: usize = 16;
/// This leaves a quarter of a listener's connections to other requests.
const MOST_WAITS: usize = 96;

/// Those of one listener.
pub(super) struct Queues {
    status: Semaphore,
    listings: Semaphore,
    waits: Semaphore,
}

impl Queues {
    pub(super) fn new() -> Arc<Queues> {
        Arc::new(Queues {
            status: Semaphore::new(MOST_IN_THE_MAKING),
            listings: Semaphore::new(MOST_IN_THE_MAKING),
            waits: Semaphore::new(MOST_WAITS),
        })
    }
}

pub(super) async fn wait_for_turn(
    State(queues): State<Arc<Queues>>,
    request: Request,
    next: Next,
) -> Response {
    let _turn = match request.uri().path() {
        _ if request.method() != Method::GET || is_probe(&request) => None,
        // Every local change begins with this.
        "/v1/socket" => None,
        "/metrics" | "/v1/cluster" | "/v1/summary" => queues.status.acquire().await.ok(),
        // A place may not come free for an hour.
        path if path.starts_with("/v1/receipts/") => match queues.waits.try_acquire() {
            Ok(place) => Some(place),
            Err(_) => {
                let error = format!("this node serves {MOST_WAITS} waits already; ask another");
                return Failure::unavailable(error).into_response();
            }
        },
        _ => queues.listings.acquire().await.ok(),
    };
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use axum::Router;
    use axum::body::Body;
    use axum::middleware::from_fn_with_state;
    use axum::routing::get;
    use futures_util::FutureExt;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    /// Bug 3125.
    #[tokio::test]
    async fn no_number_of_waits_or_slow_listings_holds_up_another_kind() {
        let routes = Router::new()
            .route("/v1/receipts/1", get(pending::<()>))
            .route("/v1/policies", get(pending::<()>))
            .fallback(async || ());
        let layer = from_fn_with_state(Queues::new(), wait_for_turn);
        let service = TowerToHyperService::new(routes.layer(layer));
        let mut open = Vec::new();
        let mut status_of = |path| {
            let request = Request::get(path).body(Body::empty()).unwrap();
            let mut asked = Box::pin(tokio::task::unconstrained(service.call(request)));
            let answer = (&mut asked).now_or_never();
            open.push(asked);
            answer.map(|it| it.unwrap().status().as_u16())
        };
        assert!((0..MOST_WAITS).all(|_| status_of("/v1/receipts/1").is_none()));
        assert_eq!(status_of("/v1/receipts/1"), Some(503));
        assert_eq!(status_of("/v1/peers"), Some(200));
        assert!((0..MOST_IN_THE_MAKING).all(|_| status_of("/v1/policies").is_none()));
        assert_eq!(status_of("/v1/peers"), None);
        for path in ["/metrics", "/v1/cluster", "/v1/socket", "/live"] {
            assert_eq!(status_of(path), Some(200), "{path}");
        }
    }
}
