//! What a session reports to its slot, and through that to the observer.

use crate::sessions::journal::{Phase, Record};

pub(super) const LOST: &str = "the connection was lost";

/// A change of state is reported once it has committed.
pub(crate) enum Event {
    Established,
    /// It was established on another owner.
    TakenOver,
    /// The connection is gone, and the routes stay while the peer restarts.
    ConnectionLost(String),
    Ended {
        reason: String,
        last_state: LastState,
    },
    /// It has left the state Established, as one of those two says in words.
    Down(rib::SessionId, bmp::Ending),
    /// Why the connection was lost, which the reset that was reported had overtaken.
    LateCause(String),
    /// No End-of-RIB or End-of-RR came in time, and the stale routes are dropped.
    StaleRoutesExpired,
    BfdUp,
    BfdDown(&'static str),
    NearMaxPrefixes {
        routes: usize,
        max_prefixes: u32,
    },
    /// Steering should give other segments of its connection priority than before.
    TrustChanged {
        flood_began: bool,
    },
    /// Its KEEPALIVE timer has expired. If all sessions are now asked to
    /// [keep alive](super::Session::keep_alive), they fall into step, and their records share one frame.
    KeptAlive,
}

/// The state that a session was in when it ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LastState {
    Opening,
    Established {
        /// The peer has the capability, if only as a helper.
        has_graceful_restart: bool,
    },
    Restarting,
}

impl Event {
    /// Whether the session is in another state than before.
    pub(crate) fn is_change(&self) -> bool {
        matches!(
            self,
            Event::Established | Event::ConnectionLost(_) | Event::Ended { .. }
        )
    }

    /// What a copy can tell of `record`. Only the owner knew why a connection was lost.
    pub(crate) fn of_record(from: &Phase, record: &Record) -> Option<Event> {
        match record {
            Record::Phase(to) => Event::of_transition(from, to, LOST),
            _ => None,
        }
    }

    pub(super) fn of_transition(from: &Phase, to: &Phase, why_lost: &str) -> Option<Event> {
        match to {
            Phase::OpenSent | Phase::OpenConfirm(_) => None,
            Phase::Established(_) => Some(Event::Established),
            Phase::Restarting(_) => Some(Event::ConnectionLost(why_lost.to_owned())),
            Phase::Closing(reason) => Some(Event::Ended {
                reason: reason.clone(),
                last_state: match from {
                    Phase::Established(agreed) => LastState::Established {
                        has_graceful_restart: agreed.graceful_restart.is_some(),
                    },
                    Phase::Restarting(_) => LastState::Restarting,
                    _ => LastState::Opening,
                },
            }),
        }
    }
}
