//! How many routes the shards may postpone. Those have been acknowledged, so they must be exported within 30 s (P3).
//!
//! What a route costs depends on the clients and their policies, so only pacing tokens can tell. The routes of a flood
//! that find the shards full are decided at once, and each that is exported promptly makes room for more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::flow::pacing::LONGEST_EXPORT_WAIT;

/// So many seconds of export may be postponed. After that time a round stops giving way to other changes.
const POSTPONED_SECONDS: u64 = 8;

#[derive(Default)]
pub(crate) struct ExportRate {
    /// How many routes had been decided before the last pacing token that was answered.
    through: u64,
    /// What the pacing tokens of the last second have added to that, and the sum.
    lately: VecDeque<(Instant, u64)>,
    routes: u64,
    /// The highest sum in this flood. Nothing is exported while all routes are postponed.
    peak_routes: u64,
}

impl ExportRate {
    /// A pacing token behind so many `decided` routes has waited for export `since` then.
    pub(crate) fn note_answer(&mut self, decided: u64, since: Instant, now: Instant) {
        let routes = decided.saturating_sub(self.through);
        self.through += routes;
        if now >= since + LONGEST_EXPORT_WAIT {
            // Its routes may not have been sent at all.
            return self.forget();
        }
        while let Some((_, old)) =
            (self.lately).pop_front_if(|it| now - it.0 >= Duration::from_secs(1))
        {
            self.routes -= old;
        }
        self.lately.push_back((now, routes));
        self.routes += routes;
        self.peak_routes = self.peak_routes.max(self.routes);
    }

    /// The next flood may meet other clients and policies.
    pub(crate) fn forget(&mut self) {
        self.lately.clear();
        (self.routes, self.peak_routes) = (0, 0);
    }

    /// For all of this node's shards together.
    pub(crate) fn most_postponed(&self) -> usize {
        (self.peak_routes * POSTPONED_SECONDS) as usize
    }
}

#[test]
fn eight_seconds_of_export_may_be_postponed_until_a_pacing_token_waits_in_vain() {
    let (mut rate, start) = (ExportRate::default(), Instant::now());
    let at = |tenths: u64| start + Duration::from_millis(100 * tenths);
    (1..=30).for_each(|it| rate.note_answer(100 * it, at(it - 1), at(it)));
    assert_eq!(rate.most_postponed(), 8000);
    rate.note_answer(3000, at(60), at(60));
    assert_eq!(rate.most_postponed(), 8000);
    rate.note_answer(900_000, at(60), at(70));
    rate.note_answer(900_010, at(70), at(71));
    assert_eq!(rate.most_postponed(), 80);
}
