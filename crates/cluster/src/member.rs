//! One node's part in the cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::{Change, Lane, NodeId, Output, Request, Settings, Setup, Status, Ticket};

/// One node's part in the cluster.
pub struct Member {
    settings: Arc<Settings>,
}

impl Member {
    /// Starts a new incarnation.
    pub fn new(setup: Setup, _now: Instant) -> Member {
        Member {
            settings: Arc::new(setup.settings),
        }
    }
    /// Takes a message from another member.
    pub fn handle_message(&mut self, _from: NodeId, _lane: Lane, _bytes: Bytes, _now: Instant) {}
    /// Notes that a connection was made or lost.
    pub fn handle_link(&mut self, _to: NodeId, _lane: Lane, _up: bool, _now: Instant) {}
    /// Takes a request from the worker.
    pub fn handle_request(&mut self, _request: Request, _now: Instant) {}
    /// Notes how an [`Output::Save`] ended.
    pub fn handle_saved(&mut self, _ticket: u64, _ok: bool, _now: Instant) {}
    /// Asks for a change, which is answered by [`Output::Done`].
    pub fn submit(&mut self, _change: Change, _now: Instant) -> Ticket {
        Ticket(0)
    }
    /// Acts on all input so far, and says when to call again at the latest.
    pub fn step(&mut self, now: Instant) -> Instant {
        now + Duration::from_millis(25)
    }
    /// The next thing to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }
    /// The cluster as this member sees it.
    pub fn status(&self, _now: Instant) -> Status {
        Status {
            leader: None,
            ready: false,
            has_majority: false,
            settled: false,
            drained: false,
            map: None,
            settings: self.settings.clone(),
        }
    }
}
