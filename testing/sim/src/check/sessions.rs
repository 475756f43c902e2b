//! P1: a peer keeps its established session, unless the fault is one that may cost sessions. One that
//! is to be dismissed must be told why (RFC 9003), or have been deaf for long enough (RFC 9687).

use std::{collections::BTreeSet, time::Duration};

use super::{Verdict, require};
use crate::backbone::SEND_HOLD_TIME;

/// Why the cluster may end a session.
pub(crate) enum Cause {
    /// The operator's message.
    Shutdown(String),
    Deafness,
}

#[derive(Default)]
pub(crate) struct Sessions {
    /// From a loss of the majority, or of three nodes, until everything has converged again.
    pub(crate) may_be_lost: bool,
    /// The peers that alone may lose theirs, until then: they are cut off, or a burden on memory.
    pub(crate) at_risk: BTreeSet<usize>,
    /// A peer whose present session is to end, until it has.
    pub(crate) dismissal: Option<(usize, Cause)>,
}

impl Sessions {
    pub(crate) fn lost(&mut self, peer: usize, reason: &str, deaf_for: Duration) -> Verdict {
        match self.dismissal.take_if(|(dismissed, _)| *dismissed == peer) {
            None if self.at_risk.contains(&peer) => {}
            None => require!(self.may_be_lost, "P1", "p{peer} lost its session: {reason}"),
            Some((_, Cause::Shutdown(message))) => require!(
                reason.contains(&message),
                "shutdown message",
                "p{peer} was not told {message:?}, but lost its session: {reason}"
            ),
            Some((_, Cause::Deafness)) => require!(
                deaf_for >= SEND_HOLD_TIME,
                "send hold timer",
                "p{peer} lost its session {deaf_for:?} after it last took a byte: {reason}"
            ),
        }
        Ok(())
    }
}
