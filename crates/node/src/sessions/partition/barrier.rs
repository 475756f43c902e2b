//! Two things that sessions and shards tell each other about the feed's progress.
//!
//! A **withdraw barrier** has the group drain: it says when all the input that had committed is in
//! the feed. A shard may withdraw a prefix only after every group of every node has (I8).
//!
//! A **checkpoint** goes the other way. Once every shard's owner has acknowledged what was in the
//! feed, the sessions record how far they had parsed, and their successors replay only from there.
//!
//! A session with anything to parse is ready, so neither looks at any other. All that have parsed any are ready when a
//! tick's checkpoint begins.

use cluster::SlotId;
use rib::SessionId;

use super::Slots;
use super::owner::Stage;
use crate::sessions::session::Session;

/// A checkpoint is taken once in a tick, or sooner when a session has parsed this much.
const CHECKPOINT_BYTES: u64 = 256 << 10;

#[derive(Default, PartialEq, Eq)]
pub(super) enum Drain {
    #[default]
    None,
    /// It begins once every slot has been taken over, and has fed what its last owner had not.
    Asked,
    Begun,
}

#[derive(Default)]
pub(super) struct Checkpoint {
    /// The sessions that are in the present one.
    sessions: Vec<(SlotId, SessionId)>,
    pub(super) is_running: bool,
    pub(super) is_due: bool,
    /// How many have begun, and how many must, whether or not any session needs them.
    begun: u64,
    wanted: u64,
}

impl Slots {
    pub(crate) fn handle_drain(&mut self) {
        self.drain = Drain::Asked;
    }

    /// A slot that changes hands meanwhile does no harm: the asker then asks its new owner.
    pub(super) fn continue_drain(&mut self) {
        if self.drain == Drain::None || !self.all_serving() {
            return;
        }
        let is_new = std::mem::replace(&mut self.drain, Drain::Begun) == Drain::Asked;
        let mut is_drained = true;
        for session in self
            .owned
            .ready_mut()
            .flat_map(|it| it.sessions.ready_mut())
        {
            if is_new {
                session.begin_barrier();
            }
            is_drained &= session.pass_cut();
        }
        if is_drained {
            self.drain = Drain::None;
            self.feeder.say_drained();
        }
    }

    fn all_serving(&self) -> bool {
        self.owned
            .ready()
            .all(|owner| owner.stage == Stage::Serving)
            && !(self.copies.ready()).any(|copy| copy.role.is_new_owner())
    }

    pub(super) fn begin_checkpoint(&mut self) {
        let Checkpoint {
            sessions,
            is_running,
            is_due,
            begun,
            wanted,
        } = &mut self.checkpoint;
        let ready = self.owned.ready().flat_map(|owner| owner.sessions.ready());
        let least_bytes = if *is_due { 1 } else { CHECKPOINT_BYTES };
        // It may be another group's sessions that keep the feed full.
        let is_needed = *is_due && !self.feeder.has_room() || begun < wanted;
        let unconfirmed = ready.map(Session::unconfirmed_bytes);
        let most_bytes = unconfirmed.max().unwrap_or(0);
        if *is_running || (!is_needed && most_bytes < least_bytes) {
            return;
        }
        for owner in self
            .owned
            .ready_mut()
            .filter(|it| it.stage == Stage::Serving)
        {
            let slot = owner.id();
            for session in owner
                .sessions
                .ready_mut()
                .filter(|it| it.unconfirmed_bytes() > 0)
            {
                session.begin_checkpoint();
                sessions.push((slot, session.replica.id));
            }
        }
        if is_needed || !sessions.is_empty() {
            (*is_running, *is_due, *begun) = (true, false, *begun + 1);
            self.feeder.begin_checkpoint();
        }
    }

    /// Whether the shards have taken in all that was in the feed at the first call with this `ticket`.
    pub(crate) fn is_fed(&mut self, ticket: &mut Option<u64>) -> bool {
        let Checkpoint {
            begun,
            wanted,
            is_running,
            ..
        } = &mut self.checkpoint;
        let ticket = *ticket.get_or_insert(*begun + 1);
        *wanted = ticket.max(*wanted);
        *begun - u64::from(*is_running) >= ticket
    }

    pub(crate) fn end_checkpoint(&mut self) {
        self.feeder.end_checkpoint();
        self.checkpoint.is_running = false;
        // The tick's sessions have come to rest since, and a busy one would begin the next without them.
        if self.checkpoint.is_due {
            (self.owned.values_mut()).for_each(|owner| owner.sessions.ready_awake());
        }
        for (slot, id) in self.checkpoint.sessions.drain(..) {
            if let Some(session) = self
                .owned
                .get_mut(slot)
                .and_then(|it| it.sessions.by_id(id))
            {
                session.end_checkpoint();
            }
        }
    }
}
