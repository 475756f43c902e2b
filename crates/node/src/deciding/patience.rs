//! How many more barriers a route may miss before input is held for it.
//!
//! An ACK pause hastens the confirmation of one route, and delays every change of the peers that it names. In a burst
//! some route is always missing a few barriers by chance, and would soon meet a quiet one by chance too.
//! So the more other routes are changing, the longer each must try by itself (journal/burst-latency.md).
//! Between sites a barrier is long, and so is quiet far more seldom (journal/far-bursts.md). The same goes for a busy cluster.
//! An ACK pause lasts two or three barriers. So while those queue behind a flood it costs more, and is put off for longer.

use std::time::{Duration, Instant};

/// So many recent changes of routes that do not flap, in the whole cluster, earn one barrier: 150 a second.
const CHANGES_PER_BARRIER: u64 = 50;
/// A route that disturbs three barriers of four misses so many in a row once in 5,000 tries.
const MOST_BARRIERS: u64 = 30;
/// Slow barriers are waited for only so many times as long as is recent, which makes about a second.
const MOST_SPANS: u64 = 3;
/// Each so much of the round trip between the nodes gives a route its tries once, up to so many times.
const NEAR: Duration = Duration::from_millis(4);
const MOST_STRETCH: u8 = 5;
/// In heavy churn, so does each so much of a barrier's length. Each so much that it has queued earns one barrier.
const SHORT_BARRIER: Duration = Duration::from_millis(8);
/// The time that the counts are of.
const RECENT: Duration = Duration::from_millis(350);

/// The measures fade, so that they are of the last third of a second.
#[derive(Default)]
pub(super) struct Patience {
    changes: u64,
    barriers: u64,
    /// When the last barrier began.
    begun_at: Option<Instant>,
    /// The most by which a barrier has outlasted the round trip between the nodes.
    queue: Duration,
}

impl Patience {
    /// Each of so many nodes is taken to have had as many as this one.
    pub(super) fn count_changes(&mut self, routes: u64, nodes: usize) {
        let enough = 2 * CHANGES_PER_BARRIER * MOST_BARRIERS;
        self.changes = (self.changes + routes * nodes as u64).min(enough);
    }

    pub(super) fn begin_barrier(&mut self, now: Instant) {
        self.begun_at = Some(now);
    }

    /// That barrier is still running. What took longer than is recent was a fault, and no queue.
    pub(super) fn time_barrier(&mut self, distance: Duration, now: Instant) {
        let length = now.saturating_duration_since(self.begun_at.unwrap_or(now));
        self.queue = self.queue.max(length.saturating_sub(distance).min(RECENT));
    }

    pub(super) fn count_barrier(&mut self) {
        self.barriers += 1;
    }

    /// Call it ten times a second.
    pub(super) fn fade(&mut self) {
        self.changes = self.changes * 3 / 4;
        self.barriers = self.barriers * 3 / 4;
        self.queue = self.queue * 3 / 4;
    }

    /// How many times as many barriers and fallbacks a route gets as in one room with short barriers.
    pub(super) fn stretch(&self, distance: Duration) -> u8 {
        let is_heavy = self.changes >= CHANGES_PER_BARRIER * MOST_BARRIERS;
        let length = RECENT
            .checked_div(self.barriers as u32)
            .filter(|_| is_heavy);
        let for_length = length.unwrap_or_default().div_duration_f64(SHORT_BARRIER);
        (distance.div_duration_f64(NEAR).max(for_length) as u8).clamp(1, MOST_STRETCH)
    }

    pub(super) fn barriers(&self) -> u8 {
        let most = MOST_BARRIERS.min(MOST_SPANS * self.barriers);
        let for_queue = self.queue.div_duration_f64(SHORT_BARRIER) as u64;
        (self.changes / CHANGES_PER_BARRIER)
            .max(for_queue)
            .min(most) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After two seconds with so many changes on each of 16 nodes, and barriers, in every tenth.
    fn after(patience: &mut Patience, changes: u64, barriers: usize) -> u8 {
        for _ in 0..20 {
            patience.fade();
            patience.count_changes(changes, 16);
            (0..barriers).for_each(|_| patience.count_barrier());
        }
        patience.barriers()
    }

    #[test]
    fn distance_stretches_it_up_to_five_times() {
        let stretch = |ms| Patience::default().stretch(Duration::from_millis(ms));
        assert_eq!([0, 7, 10, 20, 5000].map(stretch), [1, 1, 2, 5, 5]);
    }

    #[test]
    fn so_do_long_barriers_while_churn_is_heavy() {
        let stretches =
            [(500, 12), (500, 4), (500, 2), (500, 0), (5, 2)].map(|(changes, barriers)| {
                let mut patience = Patience::default();
                after(&mut patience, changes, barriers);
                patience.stretch(Duration::ZERO)
            });
        assert_eq!(stretches, [1, 3, 5, 1, 1]);
    }

    #[test]
    fn barriers_that_queue_earn_tries_without_any_churn_and_far_ones_do_not() {
        for (length_ms, distance_ms, tries) in [(5, 0, 0), (50, 0, 6), (50, 45, 0), (5000, 0, 9)] {
            let (mut patience, start) = (Patience::default(), Instant::now());
            let [length, distance] = [length_ms, distance_ms].map(Duration::from_millis);
            (0..3).for_each(|_| patience.count_barrier());
            patience.begin_barrier(start);
            patience.time_barrier(distance, start + length);
            assert_eq!(patience.barriers(), tries, "{length_ms} ms");
            assert_eq!(after(&mut patience, 0, 25), 0);
        }
    }

    #[test]
    fn it_grows_with_the_churn_lasts_about_a_second_at_most_and_ends_with_it() {
        let mut patience = Patience::default();
        assert_eq!(after(&mut patience, 1, 25), 1);
        assert_eq!(after(&mut patience, 40, 25), 30);
        assert_eq!(after(&mut patience, 40, 4), 30);
        assert!(after(&mut patience, 50_000, 1) <= 12);
        assert_eq!(after(&mut patience, 0, 25), 0);
    }
}
