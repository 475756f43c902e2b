//! Routes from the feed. Every lane reads all lists, and takes the routes of its own shards.
//!
//! Lanes can run out of budget at different routes. What is left of a list then has only the routes that their lanes
//! have not reached, in the old order, so the caller need not know of lanes.

use bgp::{Reader, with_format};

use super::{Lanes, Shards, lane_of};
use crate::{Malformed, RouteWriter, SessionId, ShardId, family::TableFormat, routes::Run};

/// Waking other threads takes as long as importing so much.
const PARALLEL_BYTES: usize = 8 << 10;

/// What a [`RouteWriter`] wrote of one session's routes.
#[derive(Clone, Copy)]
pub struct RouteBatch<'r> {
    /// The session.
    pub session: SessionId,
    /// The list.
    pub routes: &'r [u8],
}

/// Where a lane has stopped: the number of a batch, and what it has left of that.
type Stop = (usize, Vec<u8>);

impl Lanes {
    /// [`Shards::apply`] in each lane.
    pub fn apply(
        &mut self,
        session: SessionId,
        routes: &[u8],
        accept: impl Fn(ShardId) -> bool,
    ) -> Result<(), Malformed> {
        self.all
            .iter_mut()
            .try_for_each(|lane| lane.apply(session, routes, &accept))
    }

    /// [`Shards::apply_some`] for batches in their order, each lane within `budget_bytes`. `accept` is given the number
    /// of a batch. Returns what is left of each. Unless that is nothing, the budget has been used up.
    pub fn apply_some(
        &mut self,
        batches: &[RouteBatch<'_>],
        accept: impl Fn(usize, ShardId) -> bool + Sync,
        budget_bytes: &mut usize,
    ) -> Result<Vec<Vec<u8>>, Malformed> {
        if self.all.len() == 1 || !self.is_in_mid_prefix() && !has_unfinished(batches)? {
            return self.apply_together(batches, accept, budget_bytes);
        }
        // A lane that was ahead would meet the ends of earlier prefixes again, and take the last for finished.
        let mut left = Vec::new();
        for (number, &RouteBatch { session, routes }) in batches.iter().enumerate() {
            let (mut reader, mut of_run) = (Reader::new(routes), Vec::new());
            while !reader.is_empty() && *budget_bytes > 0 {
                let rest = reader.rest();
                Run::read(&mut reader)?;
                let routes = &rest[..rest.len() - reader.rest().len()];
                let accept = |_, shard| accept(number, shard);
                of_run = (self.apply_together(
                    &[RouteBatch { session, routes }],
                    accept,
                    budget_bytes,
                )?)
                .concat();
            }
            left.push([&of_run, reader.rest()].concat());
        }
        Ok(left)
    }

    fn apply_together(
        &mut self,
        batches: &[RouteBatch<'_>],
        accept: impl Fn(usize, ShardId) -> bool + Sync,
        budget_bytes: &mut usize,
    ) -> Result<Vec<Vec<u8>>, Malformed> {
        let (bytes, budget) = (
            batches.iter().map(|batch| batch.routes.len()),
            *budget_bytes,
        );
        let is_large = bytes.sum::<usize>() >= PARALLEL_BYTES;
        let mut stops = Vec::new();
        for result in self.in_each(is_large, |lane| apply_in(lane, batches, &accept, budget)) {
            let (stop, left_bytes) = result?;
            *budget_bytes = left_bytes.min(*budget_bytes);
            stops.push(stop);
        }
        let each = batches.iter().enumerate().map(|(number, batch)| {
            let left = stops.iter().map(|(at, left)| match number.cmp(at) {
                std::cmp::Ordering::Less => &[],
                std::cmp::Ordering::Equal => &left[..],
                std::cmp::Ordering::Greater => batch.routes,
            });
            join(&Vec::from_iter(left))
        });
        each.collect()
    }
}

/// Returns where it has stopped, and what it has left of the budget.
fn apply_in(
    lane: &mut Shards,
    batches: &[RouteBatch<'_>],
    accept: impl Fn(usize, ShardId) -> bool,
    mut budget_bytes: usize,
) -> Result<(Stop, usize), Malformed> {
    for (number, batch) in batches.iter().enumerate() {
        let accept = |shard| accept(number, shard);
        let left = lane.apply_some(batch.session, batch.routes, accept, &mut budget_bytes)?;
        if !left.is_empty() || budget_bytes == 0 || guard::has_hung() {
            return Ok(((number, left.into_owned()), 0));
        }
    }
    Ok(((batches.len(), Vec::new()), budget_bytes))
}

fn has_unfinished(batches: &[RouteBatch<'_>]) -> Result<bool, Malformed> {
    for batch in batches {
        let mut reader = Reader::new(batch.routes);
        while !reader.is_empty() {
            if Run::read(&mut reader)?.label.is_unfinished {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Takes an end of one list for each lane, and returns the longest without the routes that their lanes have had.
fn join(ends: &[&[u8]]) -> Result<Vec<u8>, Malformed> {
    let longest = ends
        .iter()
        .max_by_key(|end| end.len())
        .expect("there is a lane");
    if ends.iter().all(|end| end.len() == longest.len()) {
        return Ok(longest.to_vec());
    }
    let counts = ends.iter().map(|end| {
        let mut count = 0;
        crate::read_routes(end, |_, _| count += 1).map(|()| count)
    });
    let counts = counts.collect::<Result<Vec<usize>, _>>()?;
    let mut following = counts.iter().copied().max().unwrap_or(0);
    let (mut reader, mut writer) = (Reader::new(longest), RouteWriter::default());
    while !reader.is_empty() {
        let run = Run::read(&mut reader)?;
        if run.ends_stale {
            writer.end_stale(run.family, run.label.epoch);
        }
        writer.set_label(run.label);
        with_format!(run.family, F => run.for_each::<F>(|route, wire| {
            following -= 1;
            match run.attrs {
                _ if following >= counts[lane_of(F::shard(&route.key), ends.len())] => {}
                Some(attrs) => writer.announce(attrs, wire),
                None => writer.withdraw(wire),
            }
        }))?;
    }
    Ok(writer.take().into())
}
