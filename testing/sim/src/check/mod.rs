//! The checkers, one to a file. They see what peers write and read, what nodes put on the segment,
//! and what the cluster log commits.
//!
//! | file | checks |
//! | --- | --- |
//! | `stream` | I2, P1: a sequence number always carries the same byte |
//! | `acks` | I1, P2: no ACK is taken back |
//! | `sessions` | P1: no session is lost, unless the fault allows it or it is dismissed |
//! | `quiet` | P1: with quiet input, no UPDATE |
//! | `needless` | P1: no repeat, and no withdrawal of what a peer lacks |
//! | `gap` | I8, P2: a prefix that always had a saved path is never withdrawn |
//! | `hidden` | I8: nor from a peer that is sent only some paths, while one of those is best |
//! | `log` | I3: all nodes read the same log |
//! | `slots` | I3: an address keeps its slot |
//! | `order` | I4, I5, I7, P4: clients follow the log, and no version goes back |
//! | `minority` | P5: a node that is cut off falls silent |
//! | `tables` | I6, P3: every peer ends with what the reference chooses |
//! | `health` | no healthy node is taken out of service |
//! | `bounds` | I9: when the routes are gone, so is their state |
//! | `kept` | graceful restart: no prefix is lost while its source is kept or awaited |
//! | `counters` | each session's counters are those of the wire |
//! | `ages` | each path is as old as its UPDATE |
//! | `history` | each node's route history is the log's |
//! | `memory` | P6: counted memory stays within the budget |

mod acks;
pub(crate) mod ages;
pub(crate) mod bounds;
pub(crate) mod counters;
mod gap;
pub(crate) mod health;
mod hidden;
pub(crate) mod history;
pub(crate) mod kept;
pub(crate) mod links;
mod log;
pub(crate) mod memory;
mod minority;
mod needless;
mod order;
mod quiet;
pub(crate) mod sessions;
mod slots;
mod stream;
mod tables;

use std::fmt;

use bgp::Nlri;
use tracing::debug;

use crate::{
    ledger::{Ledger, Version},
    network::frame::Packet,
    plan::Plan,
    time::Time,
};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise or invariant, such as `P1` or `I8`.
    pub promise: &'static str,
    /// What was seen.
    pub what: String,
}

impl Violation {
    pub(crate) fn new(promise: &'static str, what: String) -> Self {
        Self { promise, what }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.what)
    }
}

pub(crate) type Verdict = Result<(), Violation>;

/// Returns a violation of `$promise` unless `$holds`.
macro_rules! require {
    ($holds:expr, $promise:literal, $($what:tt)+) => {
        if !$holds {
            return Err($crate::check::Violation::new($promise, format!($($what)+)));
        }
    };
}
pub(crate) use require;

/// A segment as a node sends it on a peer's open connection.
pub(crate) struct Sent<'a> {
    pub(crate) node: usize,
    pub(crate) peer: usize,
    pub(crate) packet: &'a Packet,
    /// Its offset in the cluster's stream. A probe may start just before the beginning.
    pub(crate) start: isize,
    /// How much of the peer's stream it acknowledges.
    pub(crate) acked: usize,
    pub(crate) now: Time,
}

pub(crate) struct Checks {
    pub(crate) ledger: Ledger,
    stream: stream::Streams,
    acks: acks::Acks,
    pub(crate) sessions: sessions::Sessions,
    pub(crate) quiet: quiet::Quiet,
    pub(crate) needless: needless::Needless,
    pub(crate) gap: gap::Gaps,
    pub(crate) hidden: hidden::Hidden,
    pub(crate) health: health::Health,
    log: log::Log,
    slots: slots::Slots,
    pub(crate) order: order::Order,
    pub(crate) minority: minority::Minority,
    pub(crate) tables: tables::Tables,
    /// During outages that end sessions.
    pub(crate) kept: Option<kept::Kept>,
}

impl Checks {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self {
            ledger: Ledger::default(),
            stream: Default::default(),
            acks: Default::default(),
            sessions: Default::default(),
            quiet: Default::default(),
            needless: Default::default(),
            gap: Default::default(),
            hidden: Default::default(),
            health: Default::default(),
            log: log::Log::new(&plan.prefixes),
            slots: slots::Slots::new(plan.peers.iter().map(|peer| peer.end()).collect()),
            order: order::Order::new(plan.peers.clone()),
            minority: Default::default(),
            tables: Default::default(),
            kept: None,
        }
    }

    /// Returns whether the segment acknowledges something for the first time.
    pub(crate) fn segment_sent(&mut self, sent: &Sent) -> Result<bool, Violation> {
        self.stream.sent(sent)?;
        self.minority.sent(sent)?;
        let fresh = self.acks.sent(sent)?;
        if fresh && !self.sessions.at_risk.contains(&sent.peer) {
            self.gap.acked(sent.peer, sent.acked, sent.now);
            self.hidden.acked(sent.peer, sent.acked, sent.now);
        }
        Ok(fresh)
    }

    pub(crate) fn event_emitted(
        &mut self,
        node: usize,
        event: &cluster::Event,
        now: Time,
    ) -> Verdict {
        if let cluster::Event::Map(map) = event {
            self.health.map(map, now)?;
            self.slots.map(map)?;
        }
        for (prefix, chosen) in self.log.event(node, event)? {
            self.order.decided(prefix, chosen, &self.ledger)?;
        }
        Ok(())
    }

    pub(crate) fn announcement_read(
        &mut self,
        peer: usize,
        nlri: Nlri,
        version: Version,
        end: usize,
    ) -> Verdict {
        debug!("p{peer} reads {version:?} for {nlri:?}");
        self.minority
            .read(peer, end, self.ledger[version].written)?;
        self.order.read(peer, nlri, Some(version), &self.ledger)
    }

    pub(crate) fn withdrawal_read(
        &mut self,
        peer: usize,
        nlri: Nlri,
        held: Option<Version>,
        is_last: bool,
    ) -> Verdict {
        debug!("p{peer} reads a withdrawal of {nlri:?}");
        self.needless.withdrawal_read(peer, nlri, held.is_some())?;
        let Some(held) = held else {
            return Ok(());
        };
        if is_last && self.order.sees_everything(peer) && !self.sessions.may_be_lost {
            self.gap
                .withdrawal_read(peer, nlri.prefix, self.ledger[held].written)?;
        }
        if is_last && !self.sessions.may_be_lost {
            let (prefix, ledger) = (nlri.prefix, &self.ledger);
            let is_sent = |version| self.order.is_sent(&ledger[version], prefix, peer);
            (self.hidden).withdrawal_read(peer, prefix, ledger[held].written, ledger, is_sent)?;
        }
        self.order.read(peer, nlri, None, &self.ledger)
    }

    /// The cluster need no longer have any route of this peer.
    pub(crate) fn routes_lost(&mut self, peer: usize, now: Time) {
        self.hidden.forget(peer, now);
        self.gap.forget(peer);
        self.quiet.expected &= self.quiet.restarted != Some(peer);
    }

    pub(crate) fn link_failed(&mut self, peer: usize, now: Time) {
        self.sessions.at_risk.insert(peer);
        self.health.has_had_outage = true;
        self.routes_lost(peer, now);
        (self.kept.iter_mut()).for_each(|it| it.link_failed(peer, now));
    }

    pub(crate) fn session_ended(&mut self, peer: usize) {
        (self.kept.iter_mut()).for_each(|it| it.session_ended(peer));
        self.stream.forget(peer);
        self.acks.forget(peer);
        self.needless.forget(peer);
        self.gap.disconnected(peer);
        self.hidden.disconnected(peer);
        self.minority.forget(peer);
    }
}
