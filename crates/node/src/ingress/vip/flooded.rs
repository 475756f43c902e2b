//! Keeps flooded connections apart from each other (I11).
//!
//! Their real segments are told from a flood by their numbers, but a peer knows those of its own
//! connections, and a few blind forgeries make any other count as flooded too. So each has a token
//! bucket of its own, and the loudest get another queue in the kernel. That too takes only segments with
//! the right numbers, because a bystander under a blind flood may be among the loudest.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::noise::{HOLD_DOWN, PERIOD};
use super::policer::Policer;
use crate::directory::Flow;

/// What that queue may get in a period. A blind flood of a million packets a second brings 1,200.
const FRAMES_PER_PERIOD: u32 = 3000;

struct Meter {
    bucket: Instant,
    frames: u32,
    loud_until: Option<Instant>,
}

pub(super) struct Flooded {
    meters: BTreeMap<Flow, Meter>,
    policer: Policer,
    period_ends: Instant,
}

impl Flooded {
    pub(super) fn new(now: Instant) -> Flooded {
        Flooded {
            meters: BTreeMap::new(),
            policer: Policer::new(0, now),
            period_ends: now,
        }
    }

    /// Counts a frame of a flooded connection whose sequence number is about right.
    pub(super) fn count(&mut self, flow: Flow, now: Instant) {
        let meter = self.meters.entry(flow).or_insert(Meter {
            bucket: now,
            frames: 0,
            loud_until: None,
        });
        meter.frames = meter.frames.saturating_add(1);
    }

    /// Whether a frame that has just been counted may pass, unless it is of no flooded connection.
    pub(super) fn admits(&mut self, flow: Flow, cost: Duration, now: Instant) -> Option<bool> {
        let shares = self.meters.len() as u32;
        let bucket = &mut self.meters.get_mut(&flow)?.bucket;
        Some(self.policer.admits_one_of(shares, bucket, cost, now))
    }

    /// Returns whether other connections are loud now.
    pub(super) fn tick(&mut self, now: Instant) -> bool {
        if now < self.period_ends {
            return false;
        }
        self.period_ends = now + PERIOD;
        let before = self.loud();
        (self.meters)
            .retain(|_, it| it.frames > 0 || it.loud_until.max(Some(it.bucket)) > Some(now));
        let mut meters = Vec::from_iter(self.meters.values_mut());
        meters.sort_by_key(|it| it.frames);
        let mut frames = 0u32;
        for meter in meters {
            frames = frames.saturating_add(std::mem::take(&mut meter.frames));
            if frames > FRAMES_PER_PERIOD {
                meter.loud_until = Some(now + HOLD_DOWN);
            }
            meter.loud_until.take_if(|until| now >= *until);
        }
        before != self.loud()
    }

    /// In rising order.
    pub(super) fn loud(&self) -> Vec<Flow> {
        let loud = self.meters.iter().filter(|(_, it)| it.loud_until.is_some());
        loud.map(|(&flow, _)| flow).collect()
    }
}
