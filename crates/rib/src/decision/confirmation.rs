//! When a shard may take a route away from a peer (I8).
//!
//! There is one rule. A route's state is *proven* by a withdraw barrier during which the route had no
//! input. What the peers had had acknowledged when the barrier began lies between what the shard had
//! at its beginning and at its end, and those are the same. Input that is outranked does not count, as
//! no decision can depend on it. After any other input the shard cannot tell in which order its
//! sources were acknowledged, and it does not try to: the route waits for another barrier.
//!
//! A route with no path is withdrawn only once that is proven. A decision with paths is proposed at
//! once, but it may be hidden from some peer. So the Loc-RIB keeps what it replaces, as a fallback, until the log says that
//! it has *passed*. A shard *reports* that when all its decisions up to some index are proven or replaced.
//!
//! The rest only sees to it that peers who flap cannot keep another's route alive.
//!
//! - A route that has input in barrier after barrier is *contested*. Its decisions go out at once too,
//!   but it waits for barriers until one is proven, which then passes without a report.
//! - A route that has many fallbacks gets no further decision until that is proven, however long it takes.
//! - A route that misses several barriers is *starved*, and the node has input held until it is proven.

use std::net::IpAddr;

use ids::LogIndex;

use super::dirty_queue::{BarrierId, DirtyQueue};
use crate::{family::TableFormat, key_map::KeyMap};

/// A route is contested once its input has been followed so often by a barrier and soon by more input.
const STRIKES: u32 = 3;
/// A withdrawal is starved once so many barriers that it has waited for have been disturbed.
const WITHDRAWAL_MISSES: u8 = 2;
/// The same for a route with paths. Few peers wait for its confirmation, and an ACK pause delays many.
const DECISION_MISSES: u8 = 3;

/// What every route keeps, in the four bytes that its entry has to spare.
#[derive(Clone, Copy, Default)]
pub(super) struct Stamp(u32);

impl Stamp {
    const UNPROVEN: u32 = STRIKES + 1;
    const FLAG_BITS: u32 = 3;

    #[inline]
    fn new(BarrierId(barrier): BarrierId, is_unproven: bool, strikes: u32) -> Stamp {
        const { assert!(Stamp::UNPROVEN == 1 << (Stamp::FLAG_BITS - 1)) };
        let flags = u32::from(is_unproven) * Stamp::UNPROVEN + strikes.min(STRIKES);
        Stamp((barrier as u32) << Stamp::FLAG_BITS | flags)
    }

    /// The first barrier that begins after its last input and its last unproven decision. One that is
    /// 2^29 barriers old is taken for a later one, which only costs a wait.
    #[inline]
    fn barrier<F: TableFormat>(self, queue: &DirtyQueue<F>) -> BarrierId {
        let BarrierId(next) = queue.next_barrier();
        let age = (next as u32).wrapping_sub(self.0 >> Stamp::FLAG_BITS);
        BarrierId(next - u64::from(age & (u32::MAX >> Stamp::FLAG_BITS)))
    }

    /// Its decision was not proven when it was last looked at. A report may have done that since.
    #[inline]
    fn is_unproven(self) -> bool {
        self.0 & Stamp::UNPROVEN != 0
    }

    #[inline]
    fn strikes(self) -> u32 {
        self.0 & STRIKES
    }

    #[inline]
    pub(super) fn is_contested(self) -> bool {
        self.strikes() == STRIKES
    }

    /// Whether a whole barrier has gone by since its last input.
    pub(super) fn is_quiet<F: TableFormat>(self, queue: &DirtyQueue<F>) -> bool {
        queue.is_finished(self.barrier(queue))
    }

    /// No barrier that has begun says anything about this route.
    #[inline]
    pub(super) fn renew<F: TableFormat>(&mut self, is_unproven: bool, queue: &DirtyQueue<F>) {
        *self = Stamp::new(queue.next_barrier(), is_unproven, self.strikes());
    }
}

/// A route that waits for a barrier without input.
#[derive(Clone, Default)]
struct Wait {
    /// The one that it is listed for.
    barrier: BarrierId,
    /// Its decision has had input while it was unproven, and holds up the reports from this barrier on.
    doubted: Option<BarrierId>,
    /// That decision names an earlier policy version.
    must_repeat: bool,
    misses: u8,
    /// Its next decision is made only once it is proven.
    is_parked: bool,
}

/// A report that is being prepared: the shard's decisions up to `index` have passed.
#[derive(Clone)]
pub(super) struct Report {
    pub(super) index: LogIndex,
    /// The shard states its version with it.
    pub(super) confirms: bool,
    barrier: BarrierId,
    /// How many routes hold it up.
    doubts: usize,
}

/// What one shard has proven, and what it waits for.
#[derive(Clone, Default)]
pub(super) struct Confirmations<F: TableFormat> {
    waits: KeyMap<F, Wait>,
    /// How many of those are doubted.
    doubts: usize,
    /// Any route may lack a path of a session that only a later version has ended, so nothing is proven.
    pub(super) is_blind: bool,
    pub(super) report: Option<Report>,
    /// The barrier of its last report.
    reported: BarrierId,
    /// The first barrier whose report can cover its last decision.
    decided: BarrierId,
    /// The routes with strikes that were withdrawn since the last call of `cool`, and before that.
    withdrawn: [KeyMap<F, Stamp>; 2],
}

impl<F: TableFormat> Confirmations<F> {
    #[cfg(test)]
    pub(super) fn is_parked(&self, key: &F::Key) -> bool {
        self.waits.get(key).is_some_and(|it| it.is_parked)
    }

    #[inline]
    pub(super) fn is_proven(&self, stamp: Stamp, queue: &DirtyQueue<F>) -> bool {
        !stamp.is_unproven() || stamp.barrier(queue) <= self.reported
    }

    /// Call it before input that counts is applied, or once it is found that some has been. `is_current`
    /// says whether the route's decision is that of its paths.
    #[inline]
    pub(super) fn note_input(
        &mut self,
        key: &F::Key,
        stamp: &mut Stamp,
        is_current: impl FnOnce() -> bool,
        queue: &mut DirtyQueue<F>,
    ) {
        let last = stamp.barrier(queue);
        self.restart(key, stamp, is_current, queue);
        let is_warm = queue.is_recent(last) || self.reported < last.min(self.decided);
        queue.rested_changes += u64::from(!is_warm || last == BarrierId::default());
        let strikes = stamp.strikes() + u32::from(last != queue.next_barrier());
        let strikes = strikes * u32::from(is_warm && last != BarrierId::default());
        *stamp = Stamp::new(queue.next_barrier(), stamp.is_unproven(), strikes);
    }

    /// The same for anything else that makes the barriers so far useless to a route.
    #[inline]
    pub(super) fn restart(
        &mut self,
        key: &F::Key,
        stamp: &mut Stamp,
        is_current: impl FnOnce() -> bool,
        queue: &mut DirtyQueue<F>,
    ) {
        let is_quiet = !self.is_blind && stamp.is_quiet(queue);
        let is_unproven = !(self.is_proven(*stamp, queue) || is_quiet && is_current());
        if is_unproven {
            self.doubt(key, stamp.barrier(queue), queue);
        } else if stamp.is_unproven() {
            self.end_doubt(key);
        }
        stamp.renew(is_unproven, queue);
    }

    /// Names a peer that has changed a route, if that is on its way to being starved.
    #[inline]
    pub(super) fn blame(
        &self,
        key: &F::Key,
        stamp: Stamp,
        peer: impl FnOnce() -> IpAddr,
        queue: &mut DirtyQueue<F>,
    ) {
        let is_starving = |it: &Wait| it.misses > queue.patience(it.is_parked);
        if stamp.strikes() > 0 && self.waits.get(key).is_some_and(is_starving) {
            queue.flappers.insert(peer());
        }
    }

    /// Has no report from the barrier `since` on go out until the route is proven or replaced.
    pub(super) fn doubt(&mut self, key: &F::Key, since: BarrierId, queue: &mut DirtyQueue<F>) {
        let wait = self.listed(key, queue);
        if wait.doubted.is_none() {
            (wait.doubted, wait.must_repeat) = (Some(since), false);
            self.doubts += 1;
            if let Some(report) = self.report.as_mut().filter(|it| since <= it.barrier) {
                report.doubts += 1;
            }
        }
    }

    /// Says that a doubted decision is exported by earlier rules than the shard has now. No barrier can
    /// prove it under those, so it is proposed again even if it stays the same.
    pub(super) fn demand_repeat(&mut self, key: &F::Key) {
        (self.waits.get_mut(key).into_iter()).for_each(|it| it.must_repeat = true);
    }

    #[inline]
    pub(super) fn must_repeat(&self, key: &F::Key) -> bool {
        let is_demanded = |it: &Wait| it.must_repeat && it.doubted.is_some();
        self.doubts > 0 && self.waits.get(key).is_some_and(is_demanded)
    }

    #[inline]
    fn end_doubt(&mut self, key: &F::Key) {
        if self.doubts > 0
            && let Some(since) = self.waits.get_mut(key).and_then(|it| it.doubted.take())
        {
            self.doubts -= 1;
            if let Some(report) = self.report.as_mut().filter(|it| since <= it.barrier) {
                report.doubts -= 1;
            }
        }
    }

    /// The route has been given a new decision, which is not proven.
    #[inline]
    pub(super) fn note_decision(&mut self, key: &F::Key, stamp: &mut Stamp, queue: &DirtyQueue<F>) {
        self.end_doubt(key);
        let (last, next) = (stamp.barrier(queue), queue.next_barrier());
        // Its next input will not know of a barrier that has begun since its last.
        let is_overtaken = last != next && queue.is_recent(last);
        *stamp = Stamp::new(next, true, stamp.strikes() + u32::from(is_overtaken));
        self.decided = next;
    }

    /// Has a route's turn come after the next barrier.
    pub(super) fn wait(&mut self, key: &F::Key, queue: &mut DirtyQueue<F>) {
        self.listed(key, queue);
    }

    fn listed(&mut self, key: &F::Key, queue: &mut DirtyQueue<F>) -> &mut Wait {
        self.waits.get_or_insert_with(key, || Wait {
            barrier: queue.wait_for_barrier(key, false),
            ..Wait::default()
        })
    }

    /// Has a route's new decision wait however long its confirmation takes, as the route has all the fallbacks that it may.
    pub(super) fn park_until_proven(&mut self, key: &F::Key, queue: &mut DirtyQueue<F>) {
        self.listed(key, queue).is_parked = true;
    }

    /// False if that item of the list is left over.
    pub(super) fn waits_for(&self, key: &F::Key, barrier: BarrierId) -> bool {
        self.waits.get(key).is_some_and(|it| it.barrier == barrier)
    }

    /// A route's barrier has been disturbed. It waits for the next, unless the reports can see to it.
    pub(super) fn miss(
        &mut self,
        key: &F::Key,
        (stamp, is_emptied): (Stamp, bool),
        queue: &mut DirtyQueue<F>,
    ) {
        let is_unproven = !self.is_proven(stamp, queue);
        let Some(wait) = self.waits.get_mut(key) else {
            return;
        };
        let is_awaited = is_emptied || wait.doubted.is_some() || wait.is_parked;
        if is_awaited || is_unproven && stamp.is_contested() {
            wait.misses = wait.misses.saturating_add(1);
            let most = if is_emptied {
                WITHDRAWAL_MISSES
            } else {
                DECISION_MISSES
            };
            let is_starved = wait.misses.saturating_sub(queue.patience(wait.is_parked)) >= most;
            wait.barrier = queue.wait_for_barrier(key, is_starved);
        } else {
            self.waits.remove(key);
        }
    }

    /// Lists a route that waits for the next barrier too. No peer is to blame, so that is no miss.
    pub(super) fn postpone(&mut self, key: &F::Key, queue: &mut DirtyQueue<F>) {
        if let Some(wait) = self.waits.get_mut(key) {
            wait.barrier = queue.wait_for_barrier(key, false);
        }
    }

    /// Ends a route's wait, as its decision is proven.
    pub(super) fn note_confirmation(
        &mut self,
        key: &F::Key,
        stamp: &mut Stamp,
        queue: &DirtyQueue<F>,
    ) {
        self.forget(key);
        *stamp = Stamp::new(stamp.barrier(queue), false, stamp.strikes());
    }

    pub(super) fn forget(&mut self, key: &F::Key) {
        self.end_doubt(key);
        self.waits.remove(key);
    }

    /// Keeps the strikes of a route that has no entry any more, or a withdrawal would wipe them out.
    pub(super) fn keep(&mut self, key: &F::Key, stamp: Stamp) {
        if stamp.strikes() > 0 {
            self.withdrawn[0].insert(key, stamp);
        }
    }

    /// The stamp of a new entry.
    #[inline]
    pub(super) fn recall(&self, key: &F::Key) -> Stamp {
        let kept = self.withdrawn.iter().filter(|it| it.len() > 0);
        (kept.filter_map(|it| it.get(key)).next().copied()).unwrap_or_default()
    }

    /// Lets time pass.
    pub(super) fn cool(&mut self) {
        self.withdrawn[1] = std::mem::take(&mut self.withdrawn[0]);
    }

    /// Begins a report on the decisions up to `index`, all of which have been made by now.
    pub(super) fn begin_report(&mut self, index: LogIndex, confirms: bool, queue: &DirtyQueue<F>) {
        self.report = Some(Report {
            index,
            confirms,
            barrier: queue.next_barrier(),
            doubts: self.doubts,
        });
    }

    pub(super) fn report_wants_barrier(&self, queue: &DirtyQueue<F>) -> bool {
        (self.report.as_ref()).is_some_and(|it| !queue.is_answered(it.barrier))
    }

    pub(super) fn is_report_due(&self, queue: &DirtyQueue<F>) -> bool {
        (self.report.as_ref()).is_some_and(|it| it.doubts == 0 && queue.is_finished(it.barrier))
    }

    pub(super) fn take_report(&mut self, queue: &DirtyQueue<F>) -> Option<Report> {
        let report = self.is_report_due(queue).then(|| self.report.take())??;
        self.reported = report.barrier;
        Some(report)
    }

    /// Gives back the memory that a flood has left, and returns what it then takes.
    pub(super) fn trim(&mut self) -> usize {
        self.waits.trim() + self.withdrawn.iter().map(KeyMap::bytes).sum::<usize>()
    }
}
