//! Showing a configuration, which any reader can ask for.
//!
//! A node's room for a configuration is all for changes. So a reader is given none: its answer is made
//! a piece at a time, as it is taken, from the text that the node keeps anyway. Between pieces it holds on
//! to nothing, and it breaks off if that version has left the history.

use axum::extract::{Query, State};
use axum::response::Response;
use bytes::Bytes;
use control::Running;
use futures_util::{StreamExt, stream};

use crate::api::http::unread::PIECE_BYTES;
use crate::api::model::ConfigQuery;
use crate::api::routes::streamed;
use crate::api::{Api, Failure, lock};

#[derive(Clone, Copy)]
struct Showing {
    version: u64,
    /// These tell it from a version that has been given the same number.
    time_s: Option<u64>,
    bytes: usize,
    shown_bytes: usize,
}

impl Showing {
    /// The next piece, as a part of a string in JSON.
    fn next(mut self, running: &Running) -> Option<(Bytes, Showing)> {
        let (text, time_s) = running.text(self.version).ok()?;
        let is_same = (time_s, text.len()) == (self.time_s, self.bytes);
        let rest = text.get(self.shown_bytes..).filter(|_| is_same)?;
        let (mut piece, taken) = config::public_part(rest, PIECE_BYTES / 2);
        self.shown_bytes += taken;
        if self.shown_bytes == self.bytes && !piece.ends_with('\n') {
            piece.push('\n');
        }
        let quoted = Bytes::from(serde_json::to_vec(&piece).ok()?);
        Some((quoted.slice(1..quoted.len() - 1), self))
    }

    async fn poll(self, api: Api) -> Result<Option<(Bytes, Showing)>, Failure> {
        if self.shown_bytes == self.bytes {
            return Ok(None);
        }
        tokio::task::yield_now().await;
        // A request that is slower may have left an older one there.
        let next = lock(&api.running).as_ref().and_then(|it| self.next(it));
        let next = match next {
            None => self.next(&*api.in_force().await?),
            next => next,
        };
        let gone = || Failure::not_found("this version has left the history");
        next.ok_or_else(gone).map(Some)
    }
}

/// The answer is a [`ConfigText`](crate::api::model::ConfigText).
pub(crate) async fn show(
    State(api): State<Api>,
    Query(query): Query<ConfigQuery>,
) -> Result<Response, Failure> {
    let running = api.in_force().await?;
    let version = query.version.unwrap_or(running.version);
    let (text, time_s) = running.text(version)?;
    let showing = Showing {
        version,
        time_s,
        bytes: text.len(),
        shown_bytes: 0,
    };
    let text = stream::try_unfold(showing, move |it| it.poll(api.clone()));
    let last_edit = (running.history.edits.last()).filter(|_| version == running.version);
    let last_edit = serde_json::json!(last_edit);
    let [head, tail] = [
        format!(r#"{{"version":{version},"last_edit":{last_edit},"text":""#),
        r#""}"#.to_owned(),
    ]
    .map(|it| stream::iter([Ok(Bytes::from(it))]));
    Ok(streamed("application/json", head.chain(text).chain(tail)))
}
