//! Which of a peer's routes are stale, and until when: graceful restart (RFC 4724 section 4.2, RFC 9494) and
//! enhanced route refresh (RFC 7313 section 4).
//!
//! Both say: what is not announced again between here and an end marker is gone. No route is ever
//! marked, as that could not be parsed twice. Instead the beginning's *position* in the peer's
//! input starts a refresh epoch, and the end kills the routes of all earlier epochs. Whether a route is stale depends
//! only on where it was announced, however often and on whichever node that is parsed. Positions count on across
//! the connections of a peer that restarts.
//!
//! Only the owner changes this value, and it goes through the journal whole.

mod portable;

use bgp::{ByFamily, Families, Family, GracefulRestart};
use rib::{RefreshEpoch, SessionId, StaleBelow};
use serde::{Deserialize, Serialize};

/// How long a connected peer may take over sending its routes again.
const RESEND_TIME_S: u32 = 360;
/// Refreshes overtake no more than so many of a family. Restarts can come faster than seconds are counted.
const MOST_OVERTAKEN: usize = 2 + RESEND_TIME_S as usize;

/// What ends the wait for a family's routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EndMarker {
    EndOfRib,
    EndOfRefresh,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Staleness {
    /// The earlier session whose routes these were, and under whose name the shards still know them.
    pub(crate) source: Option<SessionId>,
    /// The position at which this connection's input starts.
    pub(crate) base: RefreshEpoch,
    /// Markers up to this position have been acted on, so a replay passes over them.
    handled: RefreshEpoch,
    awaited: ByFamily<Option<EndMarker>>,
    /// Routes of earlier epochs are stale.
    begun: StaleBelow,
    /// Routes of earlier epochs are dead.
    pub(crate) dead_below: StaleBelow,
    /// The shards have confirmed the withdrawal of routes of earlier epochs, so they may be purged.
    pub(crate) swept: StaleBelow,
    /// The connection is lost, and all its input has been parsed.
    pub(crate) lost: bool,
    /// Counted down in the journal, so that no takeover prolongs the wait.
    left_s: ByFamily<u32>,
    /// While the peer is back: by how much the routes' own deadline lies beyond that wait for End-of-RIB.
    /// It counts again if this connection is lost too (RFC 9494 section 4.2).
    beyond_s: ByFamily<u32>,
    /// The long-lived stale time that follows, if it has yet to begin and the connection is lost.
    then_s: ByFamily<u32>,
    /// Routes of earlier epochs have outlasted a Restart Time. They have LLGR_STALE, and rank last.
    pub(crate) long_lived_below: StaleBelow,
    /// The families whose End-of-RIB has come on this connection.
    pub(crate) whole: Families,
    /// `dead_below` of the memberships, when the last connection was lost on which they were complete.
    memberships_kept_from: Option<RefreshEpoch>,
    /// How many seconds have been counted.
    counted_s: u32,
    /// Changes whenever a second of waiting begins.
    second: u16,
}

impl Staleness {
    /// The epoch of the message that ends at `offset`. No refresh begins between `since` and there.
    ///
    /// Whoever parses it late may not find here the beginnings on either side of it, and `swept` can still
    /// come to rest on those. `since` lies between the same two, so all copies purge the route together.
    pub(crate) fn epoch_at(&self, offset: u64, since: u64) -> RefreshEpoch {
        // Most sessions never have a marker, and this is asked for every UPDATE.
        if self.handled == 0 && self.base == 0 && !self.lost {
            return 0;
        }
        let known = [&self.begun, &self.dead_below, &self.swept];
        let newest = known.into_iter().flat_map(|it| **it).max().unwrap_or(0);
        match newest <= self.base + offset {
            true => newest,
            false => self.base + since,
        }
    }

    /// Whether the peer has begun or ended any stale routes on this connection.
    pub(crate) fn has_had_markers(&self) -> bool {
        self.handled > self.base
    }

    /// Whether a complete set of memberships is kept from before the peer's restart.
    pub(crate) fn has_kept_memberships(&self) -> bool {
        self.memberships_kept_from == Some(self.dead_below[Family::RtConstrain])
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.lost || self.awaited != ByFamily::all(None)
    }

    /// Names the second of waiting that is now running, if one is.
    pub(crate) fn second(&self) -> Option<u16> {
        self.is_waiting().then_some(self.second)
    }

    fn begin_second(&mut self) {
        self.second = self.second.wrapping_add(1);
    }

    /// A Beginning of Route Refresh ends at `offset`. It is ignored during a restart.
    pub(crate) fn begin_refresh(&mut self, family: Family, offset: u64) {
        let position = self.base + offset;
        if position > self.handled && self.awaited[family] != Some(EndMarker::EndOfRib) {
            // What is left of a second that is running counts for nothing.
            self.left_s[family] = RESEND_TIME_S + u32::from(self.is_waiting());
            if !self.is_waiting() {
                self.begin_second();
            }
            (self.handled, self.begun[family]) = (position, position);
            (self.beyond_s[family], self.then_s[family]) = (0, 0);
            self.awaited[family] = Some(EndMarker::EndOfRefresh);
        }
    }

    /// A marker ends at `offset`. One that nobody waits for is ignored.
    pub(crate) fn end(&mut self, family: Family, marker: EndMarker, offset: u64) {
        if marker == EndMarker::EndOfRib {
            self.whole.insert(family);
        }
        let position = self.base + offset;
        if position > self.handled && self.awaited[family] == Some(marker) {
            self.handled = position;
            self.give_up(family);
        }
    }

    fn give_up(&mut self, family: Family) {
        self.dead_below[family] = self.begun[family];
        self.awaited[family] = None;
    }

    fn keep_only(&mut self, kept: Families) {
        for family in Family::ALL.into_iter().filter(|&f| !kept.contains(f)) {
            self.give_up(family);
        }
    }

    /// The connection was lost after `length` bytes. What is still stale from the last restart goes, unless
    /// RFC 8538 section 4.1 or RFC 9494 section 4.2 lets it keep its deadline.
    pub(crate) fn lose(&mut self, length: u64, promised: GracefulRestart) {
        if self.whole.contains(Family::RtConstrain) {
            self.memberships_kept_from = Some(self.dead_below[Family::RtConstrain]);
        }
        for family in Family::ALL {
            let stays = promised.notification || promised.stale_time(family) > 0;
            if self.awaited[family] == Some(EndMarker::EndOfRib) && !stays {
                self.give_up(family);
            }
        }
        // A successor may parse this input again. Its End-of-RIB is not the one that is now awaited.
        self.handled = self.base + length;
        self.begun = ByFamily::all(self.handled + 1);
        self.awaited = ByFamily::all(Some(EndMarker::EndOfRib));
        (self.lost, self.left_s) = (true, ByFamily::all(promised.restart_time.into()));
        self.beyond_s = ByFamily::all(0);
        self.then_s = ByFamily::from_fn(|it| promised.stale_time(it));
        for family in Family::ALL
            .into_iter()
            .filter(|&it| !promised.families.contains(it))
        {
            self.end_wait(family);
        }
        self.begin_second();
    }

    /// The family's stale routes become long-lived, or else die.
    fn end_wait(&mut self, family: Family) {
        match std::mem::take(&mut self.then_s[family]) {
            seconds @ 1.. if self.lost => {
                (self.left_s[family], self.long_lived_below[family]) = (seconds, self.begun[family])
            }
            _ => self.give_up(family),
        }
    }

    /// The families whose awaited routes are long-lived stale.
    pub(crate) fn long_lived(&self) -> Families {
        let has_some = |&it: &Family| self.dead_below[it] < self.long_lived_below[it];
        Family::ALL.into_iter().filter(has_some).collect()
    }

    /// Whether the peer is away, and only its long-lived stale time keeps the session.
    pub(crate) fn has_outlasted_restart_time(&self) -> bool {
        let is_over =
            |it| self.awaited[it].is_none() || self.long_lived_below[it] == self.begun[it];
        self.lost && Family::ALL.into_iter().all(is_over)
    }

    /// In how many seconds the last stale route dies, if there are any.
    pub(crate) fn longest_wait_s(&self) -> Option<u32> {
        let awaited = Family::ALL
            .into_iter()
            .filter(|&it| self.awaited[it].is_some());
        (awaited.map(|it| self.left_s[it] + self.then_s[it] * u32::from(self.lost))).max()
    }

    /// The state for the peer's next connection, on which it says that it kept `forwarding`.
    pub(crate) fn resumed(mut self, source: SessionId, forwarding: Families) -> Staleness {
        self.keep_only(forwarding);
        let left_s = ByFamily::from_fn(|it| match self.long_lived_below[it] == self.begun[it] {
            true => self.left_s[it].min(RESEND_TIME_S),
            false => RESEND_TIME_S,
        });
        Staleness {
            source: Some(source),
            base: self.begun[Family::Ipv4],
            lost: false,
            left_s,
            beyond_s: ByFamily::from_fn(|it| self.left_s[it].saturating_sub(left_s[it])),
            whole: Families::NONE,
            ..self
        }
    }

    /// A second of waiting has passed. Returns whether it was the last for some stale routes, which are dead.
    pub(crate) fn count_second(&mut self) -> bool {
        let mut is_over = false;
        for family in Family::ALL {
            self.left_s[family] = self.left_s[family].saturating_sub(1);
            if self.left_s[family] == 0 && (self.lost || self.awaited[family].is_some()) {
                self.end_wait(family);
                is_over |= self.awaited[family].is_none();
            }
        }
        self.counted_s += 1;
        self.begin_second();
        is_over
    }

    /// The present wait of the family at that offset.
    fn wait(&self, family: Family) -> Wait {
        Wait {
            family,
            begun: self.begun[family],
            due_s: self.counted_s + self.left_s[family] + self.beyond_s[family],
            then_s: self.then_s[family],
        }
    }
}

/// The refreshes and restarts that a later one has overtaken without an end. Each keeps its own deadline.
///
/// A family adds one a second at most. They have a record of their own, or each marker would send them all again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Overtaken(Vec<Wait>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Wait {
    family: Family,
    begun: RefreshEpoch,
    due_s: u32,
    /// The long-lived stale time that has yet to begin.
    then_s: u32,
}

impl Wait {
    /// Makes its routes long-lived or dead, if that is due. Returns whether they live.
    fn run(&mut self, state: &mut Staleness) -> bool {
        let long_lived_below = &mut state.long_lived_below[self.family];
        // The end of a later Restart Time makes all earlier routes long-lived too.
        if self.then_s > 0 && (self.due_s <= state.counted_s || self.begun <= *long_lived_below) {
            *long_lived_below = self.begun.max(*long_lived_below);
            self.due_s = state.counted_s + std::mem::take(&mut self.then_s);
        }
        let dead_below = &mut state.dead_below[self.family];
        if self.due_s <= state.counted_s {
            *dead_below = self.begun.max(*dead_below);
        }
        *dead_below < self.begun
    }
}

impl Overtaken {
    /// Takes in one change of the state, and ends the routes whose time is over. Returns whether it has changed.
    pub(crate) fn follow(&mut self, before: &Staleness, state: &mut Staleness) -> bool {
        let mut has_changed = false;
        if state.counted_s != before.counted_s {
            self.0.retain_mut(|it| {
                let (was, lives) = (*it, it.run(state));
                has_changed |= !lives || *it != was;
                lives
            });
        }
        for family in Family::ALL {
            let (old, new) = (before.wait(family), state.wait(family));
            let is_overtaken = before.awaited[family].is_some()
                && state.dead_below[family] < old.begun
                && old.begun < new.begun;
            // A restart's own deadline moves when the peer is back.
            if is_overtaken && (old.due_s != new.due_s || state.lost) {
                self.add(old, state);
                has_changed = true;
            }
        }
        has_changed
    }

    fn add(&mut self, wait: Wait, state: &mut Staleness) {
        let own = Vec::from_iter((0..self.0.len()).filter(|&at| self.0[at].family == wait.family));
        if let (true, &[oldest, .., newest]) = (own.len() >= MOST_OVERTAKEN, &own[..]) {
            // Unless the peer restarts too fast for any second to be counted, the last two share the later deadline.
            if self.0[newest].due_s == wait.due_s {
                let begun = self.0.remove(oldest).begun;
                state.dead_below[wait.family] = begun.max(state.dead_below[wait.family]);
            } else {
                self.0.remove(newest);
            }
        }
        self.0.push(wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Family::{Ipv4, Ipv6};

    fn restarted(mut state: Staleness, promised: Families, forwarding: Families) -> Staleness {
        let promised = GracefulRestart {
            families: promised,
            restart_time: 5,
            ..GracefulRestart::default()
        };
        state.lose(1000, promised);
        state.resumed(SessionId(1), forwarding)
    }

    fn dead(state: &Staleness, epoch: RefreshEpoch) -> [bool; 2] {
        [Ipv4, Ipv6].map(|family| epoch < state.dead_below[family])
    }

    #[test]
    fn only_families_that_were_promised_and_kept_wait_for_end_of_rib() {
        let (all, ipv4) = (Families::ALL, Families::only(Ipv4));
        for (promised, forwarding) in [(ipv4, all), (all, ipv4)] {
            let mut state = restarted(Staleness::default(), promised, forwarding);
            state.begin_refresh(Ipv4, 50);
            state.end(Ipv4, EndMarker::EndOfRefresh, 100);
            assert_eq!(dead(&state, 0), [false, true]);
            state.end(Ipv4, EndMarker::EndOfRib, 200);
            assert_eq!(dead(&state, 0), [true, true]);
            assert_eq!(dead(&state, state.epoch_at(20, 0)), [false, false]);
        }
    }

    #[test]
    fn a_second_restart_drops_what_the_first_left_stale() {
        let first = restarted(Staleness::default(), Families::ALL, Families::ALL);
        let second = restarted(first, Families::ALL, Families::ALL);
        assert_eq!(dead(&second, 0), [true, true]);
        assert_eq!(dead(&second, first.epoch_at(1000, 0)), [false, false]);
    }

    #[test]
    fn markers_may_be_parsed_again() {
        let parse = |state: &mut Staleness| {
            state.begin_refresh(Ipv6, 100);
            state.end(Ipv6, EndMarker::EndOfRefresh, 200);
            state.begin_refresh(Ipv6, 300);
        };
        let mut state = Staleness::default();
        parse(&mut state);
        let once = state;
        parse(&mut state);
        assert_eq!(state, once);
        let epochs = [(99, 0), (150, 100), (350, 320)].map(|(at, since)| state.epoch_at(at, since));
        assert_eq!(epochs, [0, 100, 300]);
        assert_eq!(
            state.dead_below,
            ByFamily::from_fn(|it| if it == Ipv6 { 100 } else { 0 })
        );
    }

    #[test]
    fn a_lost_connections_own_end_of_rib_does_not_end_the_restart_when_parsed_again() {
        let promised = GracefulRestart {
            families: Families::ALL,
            restart_time: 5,
            ..GracefulRestart::default()
        };
        let mut state = Staleness::default();
        state.end(Ipv4, EndMarker::EndOfRib, 1000);
        state.lose(1000, promised);
        state.end(Ipv4, EndMarker::EndOfRib, 1000);
        assert_eq!(dead(&state, 0), [false, false]);
    }

    /// A state with its overtaken refreshes.
    #[derive(Default)]
    struct Timed(Staleness, Overtaken);

    impl Timed {
        fn change<T>(&mut self, how: impl FnOnce(&mut Staleness) -> T) {
            let before = self.0;
            how(&mut self.0);
            self.1.follow(&before, &mut self.0);
        }

        fn wait(&mut self, seconds: u32) {
            (0..seconds).for_each(|_| self.change(Staleness::count_second));
        }
    }

    fn long_lived(restart_time: u16, families: Families) -> GracefulRestart {
        GracefulRestart {
            families,
            restart_time,
            long_lived: Some(bgp::LongLived {
                stale_time: ByFamily::from_fn(|it| if it == Ipv4 { 100_000 } else { 0 }),
                forwarding: Families::NONE,
            }),
            ..GracefulRestart::default()
        }
    }

    #[test]
    fn the_long_lived_stale_time_follows_the_restart_time_or_begins_at_once_without_one() {
        for (families, first_s) in [(Families::ALL, 5), (Families::NONE, 0)] {
            let mut state = Timed::default();
            state.change(|it| it.lose(1000, long_lived(5, families)));
            for _ in 0..first_s {
                assert!(state.0.long_lived().is_empty());
                state.wait(1);
            }
            assert_eq!(state.0.long_lived(), Families::only(Ipv4));
            state.wait(99_999);
            assert_eq!(
                (dead(&state.0, 0), state.0.longest_wait_s()),
                ([false, true], Some(1))
            );
            state.wait(1);
            assert_eq!(
                (dead(&state.0, 0), state.0.longest_wait_s()),
                ([true, true], None)
            );
        }
    }

    #[test]
    fn with_the_n_bit_stale_routes_outlast_further_restarts_but_keep_their_deadline() {
        let promised = GracefulRestart {
            notification: true,
            long_lived: None,
            ..long_lived(120, Families::ALL)
        };
        let mut state = Timed::default();
        for _ in 0..RESEND_TIME_S {
            state.change(|it| it.lose(1000, promised));
            state.0 = state.0.resumed(SessionId(1), Families::ALL);
            assert_eq!(dead(&state.0, 0), [false, false]);
            state.wait(1);
        }
        assert_eq!(dead(&state.0, 0), [true, true]);
    }

    #[test]
    fn a_peer_that_restarts_many_times_a_second_cannot_lengthen_the_list_without_end() {
        let mut state = Timed::default();
        for _ in 0..10_000 {
            state.change(|it| it.lose(1000, long_lived(120, Families::ALL)));
            state.0 = state.0.resumed(SessionId(1), Families::ALL);
        }
        assert!(state.1.0.len() <= MOST_OVERTAKEN && dead(&state.0, 0)[0]);
    }

    /// Bug 933. The peer is away for `away_s` before each of its returns, which last a second.
    #[test]
    fn brief_returns_neither_shorten_nor_renew_the_long_lived_stale_time() {
        for (away_s, returns, marked_s) in [(2, 1, 8), (9, 1, 5), (9, 9000, 5), (2, 9000, 362)] {
            let mut state = Timed::default();
            let lose = |it: &mut Staleness| it.lose(1000, long_lived(5, Families::ALL));
            state.change(lose);
            for _ in 0..returns {
                state.wait(away_s);
                state.0 = state.0.resumed(SessionId(1), Families::ALL);
                state.wait(1);
                state.change(lose);
            }
            state.wait(marked_s + 99_999 - returns * (away_s + 1));
            assert!(!dead(&state.0, 0)[0] && state.0.long_lived_below[Ipv4] > 0);
            state.wait(1);
            assert!(dead(&state.0, 0)[0]);
        }
    }

    /// Bug 248.
    #[test]
    fn no_later_refresh_prolongs_the_wait_for_routes_that_are_stale_already() {
        for other in [Ipv4, Ipv6] {
            let mut state = Timed::default();
            state.change(|it| it.begin_refresh(Ipv6, 100));
            for second in 1..=u64::from(RESEND_TIME_S) {
                assert!(!dead(&state.0, 0)[1]);
                if second % 100 == 0 {
                    state.change(|it| it.begin_refresh(other, second * 10));
                    state.change(|it| it.end(Ipv4, EndMarker::EndOfRefresh, second * 10 + 1));
                }
                state.wait(1);
            }
            assert_eq!(
                [0, 100].map(|epoch| dead(&state.0, epoch)[1]),
                [true, false]
            );
        }
    }

    #[test]
    fn nor_do_any_number_of_refreshes_that_have_no_end_and_their_list_stays_short() {
        let mut state = Timed::default();
        for second in 1..1000 {
            (0..10).for_each(|n| state.change(|it| it.begin_refresh(Ipv4, 10 * second + n)));
            state.wait(1);
            if let Some(due) = second
                .checked_sub(RESEND_TIME_S.into())
                .filter(|&it| it > 1)
            {
                assert_eq!(state.0.dead_below[Ipv4], 10 * due + 9);
            }
            assert!(state.1.0.len() <= 2 + RESEND_TIME_S as usize);
        }
    }

    #[test]
    fn nor_does_a_restart_whether_or_not_the_peer_is_back() {
        for is_back in [false, true] {
            let promised = GracefulRestart {
                families: Families::ALL,
                restart_time: 120,
                ..GracefulRestart::default()
            };
            let mut state = Timed::default();
            state.change(|it| it.begin_refresh(Ipv4, 100));
            state.wait(340);
            state.change(|it| it.lose(1000, promised));
            if is_back {
                state.0 = state.0.resumed(SessionId(1), Families::ALL);
            }
            state.wait(19);
            assert_eq!(state.0.dead_below[Ipv4], 0);
            state.wait(1);
            assert_eq!((*state.0.dead_below)[..2], [100, 0]);
            assert!(state.0.is_waiting());
        }
    }

    #[test]
    fn a_refresh_that_begins_within_a_second_gets_its_whole_time() {
        let mut state = Staleness::default();
        state.begin_refresh(Ipv6, 100);
        state.begin_refresh(Ipv4, 200);
        (0..RESEND_TIME_S).for_each(|_| _ = state.count_second());
        assert_eq!(dead(&state, 0), [false, true]);
        assert!(state.count_second() && !state.is_waiting());
    }

    #[test]
    fn a_marker_that_never_comes_is_not_waited_for_for_ever() {
        let mut state = Staleness::default();
        state.begin_refresh(Ipv4, 100);
        assert!((1..RESEND_TIME_S).all(|_| !state.count_second()));
        assert_eq!(dead(&state, 0), [false, false]);
        assert!(state.count_second() && !state.is_waiting());
        assert_eq!(dead(&state, 0), [true, false]);
    }
}
