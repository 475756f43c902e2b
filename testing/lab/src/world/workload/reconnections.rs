//! Hosts that end their sessions, and come back.

use std::ops::Range;

use foldhash::HashSet;
use rand::prelude::*;

use super::Workload;
use crate::peers::Departure;
use crate::world::table::Contest;
use crate::world::{Intent, Operation, Prefixes, World};

impl Workload {
    /// `rate` hosts a second leave with their routes, and announce them again when they are back.
    /// The `dead_share` of them do so without a word. None is a source of the `other` intents.
    pub(crate) fn reconnections(
        &mut self,
        world: &World,
        span_us: Range<u64>,
        (rate, dead_share): (u64, f64),
        other: &mut Vec<Intent>,
    ) -> Vec<(crate::peers::PeerId, Departure)> {
        let busy = HashSet::from_iter(other.iter().map(|intent| intent.source));
        let is_free = |&block: &usize| match self.blocks[block].carriers[..] {
            [host] => world.peer(host).is_host && !busy.contains(&host),
            _ => false,
        };
        let mut free = Vec::from_iter((0..self.blocks.len()).filter(is_free));
        free.shuffle(&mut self.rng);
        let mut departures = Vec::new();
        for (due_us, block) in span_us.step_by(1_000_000 / rate.max(1) as usize).zip(free) {
            let host = self.blocks[block].carriers[0];
            let prefixes: Prefixes = self.blocks[block].prefixes.clone().collect();
            let is_silent = self.rng.random_bool(dead_share);
            let departure = Departure { due_us, is_silent };
            let again = self.announce(world, host, block, Contest::Settled);
            other.extend([
                Intent::new(due_us, host, prefixes.clone(), Operation::EndSession),
                Intent::new(due_us + departure.absence_us(), host, prefixes, again),
            ]);
            departures.push((host, departure));
        }
        departures
    }
}
