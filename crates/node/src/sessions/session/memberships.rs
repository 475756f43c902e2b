//! From a peer's route target memberships to the filter that export applies (RFC 4684).
//!
//! The filter is made afresh from the Adj-RIB-In, so repeats, overlaps and stale memberships need no rules of their own.
//! It is journalled with what the peer holds. A new owner goes on with that one until its replay is over.

use std::time::{Duration, Instant};

use bgp::{Family, Update};
use rib::RefreshEpoch;

use super::{Fsm, Session};

const FAMILY: Family = Family::RtConstrain;
/// After a filter has been made, the next waits so long for each membership: a hundred times what that took (I11).
const REST: Duration = Duration::from_micros(10);
/// A new filter makes the want that is out void. The want after that has so long to be answered.
const WANT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Memberships {
    /// The epoch below which they were dead, and their number, when the filter was made. None if some have changed since.
    made_of: Option<(RefreshEpoch, usize)>,
    rests_until: Option<Instant>,
    /// The number of the first want with the last filter, and since when that want may go out.
    asked: Option<(u64, Instant)>,
}

impl Memberships {
    /// The session has just proposed to be established.
    pub(super) fn begin(fsm: &mut Fsm) {
        let families = fsm.established().map(|it| it.dialect.families);
        if let Some(families) = families.filter(|it| it.contains(FAMILY))
            && let Some(proposals) = fsm.proposals()
        {
            proposals.change_due(|holds| holds.await_memberships(families));
        }
    }

    #[inline]
    pub(super) fn note(&mut self, update: &Update) {
        let mut routes = update.withdrawn().chain(update.received().map(|it| it.1));
        if routes.any(|it| it.family() == FAMILY) {
            self.made_of = None;
        }
    }
}

fn is_agreed(fsm: &Fsm) -> bool {
    (fsm.established()).is_some_and(|it| it.dialect.families.contains(FAMILY))
}

impl Session {
    /// Whether [`Self::follow_memberships`] has nothing to do before more input comes.
    pub(super) fn has_followed_memberships(&self) -> bool {
        let present = || {
            (
                self.reader.stale.dead_below()[FAMILY],
                self.replica.routes.live_len_of(FAMILY),
            )
        };
        !is_agreed(&self.fsm)
            || self.reader.memberships.made_of == Some(present())
                && !self.holds().awaits_memberships()
    }

    /// Gives export the filter of the input so far. No replay may be under way.
    pub(crate) fn follow_memberships(&mut self, now: Instant) {
        let Some(peer) = self.peer.as_ref().filter(|_| is_agreed(&self.fsm)) else {
            return;
        };
        let (state, replica) = (&mut self.reader.memberships, &self.replica);
        let (holds, dead_below) = (self.fsm.proposed().holds(), self.reader.stale.dead_below());
        let count = replica.routes.live_len_of(FAMILY);
        // Each filter needs a proof of its own, so a peer that kept changing its filter would never be answered.
        if self.subscription.proof.is_some()
            && let Some((_, since)) = &mut state.asked
        {
            *since = now;
        }
        let is_complete = self.reader.stale.get().whole.contains(FAMILY)
            || replica.clocks.age >= peer.group.rt_constrain.wait;
        let ends_wait = is_complete && holds.awaits_memberships();
        let is_due = state.made_of != Some((dead_below[FAMILY], count))
            && state.rests_until.is_none_or(|it| it <= now)
            && (state.asked)
                .is_none_or(|(want, at)| want < self.subscription.number || at + WANT_TIME <= now);
        let is_whole = replica.unparsed_bytes() == 0 && self.reader.stale.is_certain(replica);
        if !((ends_wait || is_due) && is_whole && holds.has_room_for_filter()) {
            return;
        }
        let filter = replica.routes.target_filter(dead_below);
        state.made_of = Some((dead_below[FAMILY], count));
        state.rests_until = Some(now + REST * count as u32);
        if let Some(proposals) = self.fsm.proposals()
            && proposals.change_due(|holds| holds.set_filter(filter, is_complete))
        {
            state.asked = Some((self.subscription.number + 1, now));
        }
    }
}
