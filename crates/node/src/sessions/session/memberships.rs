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

/// A filter of no more memberships than this takes a tenth of a millisecond, and needs no turn.
const FEW_MEMBERSHIPS: usize = 1000;
/// The length of a turn for each membership: a few times what making, journalling and exporting a filter take.
const TURN: Duration = Duration::from_nanos(500);

/// The turns in which the sessions of one thread make large filters. However many change theirs at once, that
/// takes a fraction of the thread's time, and only they wait (I10, I11).
#[derive(Default)]
pub(crate) struct FilterTurns {
    free_from: Option<Instant>,
}

impl FilterTurns {
    fn book(&mut self, memberships: usize, now: Instant) -> Instant {
        let start = self.free_from.map_or(now, |it| it.max(now));
        self.free_from = Some(start + TURN * memberships as u32);
        start
    }
}

#[derive(Default)]
pub(super) struct Memberships {
    /// When its turn begins, and for how many memberships that was booked.
    turn: Option<(Instant, usize)>,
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
            proposals.change_due(|adj_rib_out| adj_rib_out.await_memberships(families));
        }
    }

    /// Returns whether a filter of so many may be made now.
    fn take_turn(&mut self, count: usize, turns: &mut FilterTurns, now: Instant) -> bool {
        let booked = self.turn.take().filter(|&(_, booked)| count <= 2 * booked);
        if count > FEW_MEMBERSHIPS {
            let turn = booked.unwrap_or_else(|| (turns.book(count, now), count));
            self.turn = Some(turn).filter(|&(start, _)| now < start);
        }
        self.turn.is_none()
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
                && !self.adj_rib_out().awaits_memberships()
    }

    /// Whether our End-of-RIB has no further memberships to wait for.
    fn has_first_memberships(&self) -> bool {
        let staleness = self.reader.stale.get();
        staleness.whole.contains(FAMILY)
            || match self.fsm.established().and_then(|it| it.graceful_restart) {
                // It may send nothing before our End-of-RIB (RFC 4724 section 4.1). Its stale memberships cover
                // all that it still forwards.
                Some(theirs) => theirs.restarting && staleness.has_kept_memberships(),
                // It owes no End-of-RIB and loses nothing by ours, which has to precede the refresh.
                None => self.adj_rib_out().wants_vpn_refresh(),
            }
    }

    /// Gives export the filter of the input so far. No replay may be under way.
    pub(crate) fn follow_memberships(&mut self, turns: &mut FilterTurns, now: Instant) {
        let Some(peer) = self.peer.as_ref().filter(|_| is_agreed(&self.fsm)) else {
            return;
        };
        let is_complete =
            self.has_first_memberships() || self.replica.clocks.age >= peer.group.rt_constrain.wait;
        let (state, replica) = (&mut self.reader.memberships, &self.replica);
        let (adj_rib_out, dead_below) = (
            self.fsm.proposed().adj_rib_out(),
            self.reader.stale.dead_below(),
        );
        let count = replica.routes.live_len_of(FAMILY);
        // Each filter needs a proof of its own, so a peer that kept changing its filter would never be answered.
        if self.subscription.read_index.is_some()
            && let Some((_, since)) = &mut state.asked
        {
            *since = now;
        }
        let ends_wait = is_complete && adj_rib_out.awaits_memberships();
        let is_due = state.made_of != Some((dead_below[FAMILY], count))
            && state.rests_until.is_none_or(|it| it <= now)
            && (state.asked)
                .is_none_or(|(want, at)| want < self.subscription.number || at + WANT_TIME <= now);
        let is_whole = replica.unparsed_bytes() == 0 && self.reader.stale.is_certain(replica);
        if !((ends_wait || is_due)
            && is_whole
            && adj_rib_out.has_room_for_filter()
            && state.take_turn(count, turns, now))
        {
            return;
        }
        let filter = replica.routes.target_filter(dead_below);
        state.made_of = Some((dead_below[FAMILY], count));
        state.rests_until = Some(now + REST * count as u32);
        if let Some(proposals) = self.fsm.proposals()
            && proposals.change_due(|adj_rib_out| adj_rib_out.set_filter(filter, is_complete))
        {
            state.asked = Some((self.subscription.number + 1, now));
        }
    }
}
