//! How fast unacknowledged frames lose their weight in the common window.
//!
//! A frame should count until it has left our own link. While even the promptest ACKs are late, that
//! takes longer. The window is cut only after two late rounds, and if weights faded as usual meanwhile,
//! many windows would pile up in the queue of a link that has become narrow.

use std::time::{Duration, Instant};

use crate::share::Age;
use crate::timing::TARGET_QUEUE as TARGET;

/// A frame loses all but 1/e of its weight in so many times the link's queue.
const QUEUES_PER_FADE: u32 = 4;
/// The lateness may be that of slow peers, who must not keep the window from the others for long.
const MOST_STRETCH: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Fading {
    age: Age,
    advanced_at: Option<Instant>,
    /// The least delay of the last few milliseconds in which ACKs came, and when it was seen.
    promptest: Option<(Duration, Instant)>,
}

impl Fading {
    pub(super) fn age(&self) -> Age {
        self.age
    }

    pub(super) fn on_sample(&mut self, delay: Duration, now: Instant) {
        if (self.promptest).is_none_or(|(least, at)| delay <= least || now >= at + TARGET) {
            self.promptest = Some((delay, now));
        }
    }

    pub(super) fn advance(&mut self, now: Instant) -> Age {
        let before = self.advanced_at.unwrap_or(now);
        self.advanced_at = Some(before.max(now));
        // What was in that queue has left it by now.
        self.promptest
            .take_if(|&mut (delay, at)| now >= at + TARGET + delay);
        let queue = self.promptest.map_or(TARGET, |(delay, _)| delay);
        let fade = queue.clamp(TARGET, TARGET * MOST_STRETCH) * QUEUES_PER_FADE;
        self.age.0 += now.saturating_duration_since(before).div_duration_f64(fade);
        self.age
    }
}
