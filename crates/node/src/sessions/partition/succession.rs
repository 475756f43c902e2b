//! Graceful restart as a helper (RFC 4724): a peer's two sessions. The old one has lost its connection
//! and keeps the routes, so to the shards nothing has happened. When the new one is established, it
//! inherits those routes and the old one's name at the shards, in the same batch.

use std::time::Instant;

use rib::SessionId;

use super::LEAST_SHARE;
use super::copy::NO_PREDECESSOR;
use super::owner::{Owner, Stage};
use crate::flow::ack_pause::Held;
use crate::sessions::session::{Peering, Session};

impl Owner {
    /// The restarting session of the same peer as `sessions[new]`.
    fn restarting(&self, new: usize) -> Option<usize> {
        // It may be restarting itself, if a reset followed the KEEPALIVE that established it.
        let (address, id) = (self.sessions[new].address(), self.sessions[new].replica.id);
        (self.sessions).find(address, |it| it.fsm.is_restarting() && it.replica.id != id)
    }

    /// The oldest session with an OPEN to parse, of the same peer as `sessions[at]`.
    fn first_open(&self, at: usize) -> Option<usize> {
        let has_open = |it: &Session| it.fsm.has_open_waiting(&it.replica);
        self.sessions.find(self.sessions[at].address(), has_open)
    }

    /// Whether another session's OPEN waits for this one's input, and perhaps a withdraw barrier behind
    /// that. No more is acknowledged meanwhile, so that the wait has an end.
    pub(super) fn is_awaited(&self, at: usize) -> bool {
        let is_confirming = matches!(
            self.sessions[at].fsm.peering(),
            Some(Peering::OpenConfirm(_))
        );
        is_confirming && self.first_open(at).is_some()
    }

    /// Returns whether `sessions[at]` is a new connection of a peer whose session is held. It could end
    /// that one, so it waits too. But an OPEN that has been acknowledged frees the old session, as
    /// the barrier waits for the OPEN, and that for the old session's end.
    pub(super) fn follow_holds(&mut self, at: usize, held: &Held, now: Instant) -> bool {
        let address = self.sessions[at].address();
        let is_held = held.includes(address, now) && self.first_open(at).is_none();
        self.sessions[at].set_held(is_held);
        let fsm = &self.sessions[at].fsm;
        (is_held && !fsm.is_routing() && !fsm.has_ended())
            && self.sessions.find(address, Session::can_be_held).is_some()
    }

    /// Whether a session's input must wait for that of another session of its peer.
    pub(super) fn awaits_other_session(&self, at: usize) -> bool {
        let session = &self.sessions[at];
        match session.fsm.peering() {
            Some(Peering::OpenSent) => {
                let goes_first = |it: &Session| it.fsm.goes_first(&it.replica);
                // OPENs are taken oldest first, or newer connections could keep one waiting for ever.
                self.sessions.find(session.address(), goes_first).is_some()
                    || self.first_open(at).is_some_and(|first| first < at)
            }
            // Hold the new session in OpenConfirm until the old one's input has reached the shards,
            // so that one feed never overtakes the other, and until the standbys have parsed most of it.
            Some(Peering::OpenConfirm(_)) => (self.restarting(at)).is_some_and(|old| {
                let old = &self.sessions[old].replica;
                !old.is_settled() || self.followers.are_behind_with(old.id)
            }),
            Some(Peering::Established(_)) | None => false,
        }
    }

    /// `sessions[new]` has just proposed to be established.
    pub(super) fn succeed(&mut self, new: usize) {
        if let Some(old) = self.restarting(new)
            && let Some([new, old]) = self.sessions.pair_mut([new, old])
        {
            new.inherit(old);
        }
    }

    /// That proposal has committed.
    pub(super) fn inherit(&mut self, new: usize, old: SessionId) {
        let Some(at) = self.sessions.position(old) else {
            self.sessions[new].replica.note_damage(NO_PREDECESSOR);
            return self.sessions[new].end_if_damaged();
        };
        let old = self.sessions.remove(at);
        // The old session could no longer be ended for a lower limit, and the new one had no routes.
        let is_unjudged = old.outlasts_its_config() && self.stage == Stage::Serving;
        let new = new - usize::from(at < new);
        self.sessions[new].replica.inherit(old.replica);
        if is_unjudged {
            self.sessions[new].judge(LEAST_SHARE);
        }
    }
}
