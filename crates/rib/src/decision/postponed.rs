//! Routes that a flood has changed wait for their decision, so that further changes to them merge.
//!
//! Two nodes store a path, but every node applies and encodes a decision. While several tables come in, or
//! flaps follow each other, most routes would be decided several times. So floods are taken in *rounds*. A round
//! *gathers* until the floods pause, waits for a withdraw barrier, and then queues them in the order of the
//! [`Round`], as far as sweeps may go. That barrier has proven most of its decisions, so they need no fallback.
//!
//! A postponed route counts as queued, so confirmations and policy versions treat it like any that waits for its turn.
//! Input that is no part of a flood has it decided at once (I11).
//!
//! An End-of-RIB must not pass a postponed route. So the log states for each shard an index, and the shard
//! postpones only what was acknowledged after that index had committed:
//!
//! - It postpones nothing until its statement is in the Loc-RIB, and a barrier has followed.
//! - Each round ends by stating the index that preceded its barrier, or that the shard postpones no more.
//! - A new owner takes the statement back once its review has been decided.

use serde::{Deserialize, Serialize};

use super::{
    Shards,
    dirty_queue::{BarrierId, DirtyQueue},
    round::{self, Listed, Round, SLACK},
    table::PathTable,
};
use crate::{
    LocRib, LogIndex, ShardId,
    batch::PartWriter,
    family::TableFormat,
    limits::{GATHERING_COOLS, LEAST_POSTPONED_ROUTES, POSTPONED_ROUTES, PROVING_COOLS},
    loc_rib::{Bucket, Table},
};

/// One shard's part.
#[derive(Clone, Default)]
pub(super) struct Postponed<F: TableFormat> {
    statement: Statement,
    /// The routes for the next round. Some have been decided since.
    gathered: Vec<Listed<F>>,
    /// How many it has given the present round.
    in_round: usize,
}

/// What the log says of a shard, or will once its proposals are through.
#[derive(Clone, Copy, Default, PartialEq)]
enum Statement {
    #[default]
    None,
    /// One with this index is on its way, and then the barrier that follows it.
    Proposed(LogIndex),
    Applied(BarrierId),
    /// The shard postpones.
    InForce,
    /// Its last owner did. Only the review finds those routes.
    Inherited,
    /// The review had queued them all when the present round began.
    Reviewed,
}

impl<F: TableFormat> Postponed<F> {
    /// Sees to the turn of a route that has had input, which `counts` unless it is outranked.
    #[inline]
    pub(super) fn note_input(
        &mut self,
        (key, is_queued): (&F::Key, &mut bool),
        counts: bool,
        bucket: impl FnOnce() -> Bucket,
        queue: &mut DirtyQueue<F>,
    ) {
        let was_queued = std::mem::replace(is_queued, *is_queued || counts);
        if was_queued {
            // It may be among the postponed, and a second turn does no harm.
            if !queue.is_fed_a_flood && !self.is_empty() {
                queue.changed.push_back(key.clone());
            }
        } else if counts {
            let may_wait = queue.is_fed_a_flood
                && self.statement == Statement::InForce
                && self.len() < queue.most_postponed.unwrap_or(POSTPONED_ROUTES);
            match may_wait {
                true => self.gathered.push(round::listed::<F>(bucket(), key)),
                false => queue.changed.push_back(key.clone()),
            }
        }
    }

    fn len(&self) -> usize {
        self.gathered.len() + self.in_round
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        self.gathered.capacity() * size_of::<Listed<F>>()
    }
}

/// How far a node's rounds have come, in each unicast family.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Progress([u32; 2]);

/// One table's part.
#[derive(Clone, Default)]
pub(super) struct Rounds<F: TableFormat> {
    stage: Stage,
    pub(super) round: Round<F>,
    /// As [`Shards::pace_floods`] last said.
    pub(super) is_flooded: bool,
    /// The calls of [`Shards::cool`] since the round began.
    pub(super) age: u32,
    /// Its age when it stopped gathering.
    gathered_for: u32,
    /// Its barrier has finished in time, so it has all that was acknowledged before its index.
    is_whole: bool,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Idle,
    Gathering,
    /// It waits for a barrier, which begins after this index.
    Proving(LogIndex, BarrierId),
    Releasing(LogIndex),
    /// Its statements follow once so many routes have had their turn.
    Ending {
        index: LogIndex,
        turns: u64,
    },
}

impl<F: TableFormat> PathTable<F> {
    /// Follows the activation of a shard whose last owner may have postponed routes.
    pub(super) fn inherit_postponed(&mut self, shard: ShardId) {
        if let Some(held) = &mut self.shards[shard.index()] {
            held.postponed.statement = Statement::Inherited;
        }
        if let Stage::Idle = self.rounds.stage {
            (self.rounds.stage, self.rounds.age) = (Stage::Gathering, 0);
        }
    }

    /// The Loc-RIB, of which `table` is a part, last changed at `index`.
    fn pace_floods(&mut self, is_flooded: bool, table: &Table<F>, index: LogIndex) {
        let (rounds, queue) = (&mut self.rounds, &mut self.dirty_queue);
        rounds.is_flooded = is_flooded;
        if let Stage::Idle = rounds.stage {
            if is_flooded {
                rounds.stage = Stage::Ending { index, turns: 0 };
            }
            return;
        }
        let mut can_gather = false;
        for (shard, held) in ShardId::all().zip(&mut self.shards) {
            let Some(statement) = held.as_mut().map(|it| &mut it.postponed.statement) else {
                continue;
            };
            *statement = match *statement {
                Statement::Proposed(index) if table.postponed().of(shard) == Some(index) => {
                    Statement::Applied(queue.demand_barrier())
                }
                Statement::Applied(barrier) if queue.is_finished(barrier) => Statement::InForce,
                Statement::None | Statement::Inherited | Statement::Reviewed => continue,
                same => same,
            };
            can_gather = true;
        }
        let gathers = is_flooded && can_gather && rounds.age < GATHERING_COOLS;
        match rounds.stage {
            // The floods had only paused.
            Stage::Proving(..) | Stage::Releasing(_) if gathers => rounds.stage = Stage::Gathering,
            Stage::Gathering if !gathers => {
                rounds.stage = Stage::Proving(index, queue.demand_barrier());
                rounds.gathered_for = rounds.age;
            }
            Stage::Proving(index, barrier)
                if queue.is_finished(barrier)
                    || rounds.age >= rounds.gathered_for + PROVING_COOLS =>
            {
                (rounds.stage, rounds.is_whole) =
                    (Stage::Releasing(index), queue.is_finished(barrier));
                rounds
                    .round
                    .begin(self.shards.iter_mut().flatten().flat_map(|held| {
                        if held.postponed.statement == Statement::Inherited && held.is_compared() {
                            held.postponed.statement = Statement::Reviewed;
                        }
                        held.postponed.in_round += held.postponed.gathered.len();
                        std::mem::take(&mut held.postponed.gathered)
                    }));
                self.advance_round(Some);
            }
            _ => {}
        }
    }

    /// The round, if it is releasing its routes.
    fn releasing(&self) -> Option<&Round<F>> {
        matches!(self.rounds.stage, Stage::Releasing(_)).then_some(&self.rounds.round)
    }

    /// Brings that to the progress which `next` makes of its present one. Returns how many routes that stands for.
    fn advance_round(&mut self, next: impl FnOnce(usize) -> Option<usize>) -> usize {
        let (Rounds { stage, round, .. }, queue) = (&mut self.rounds, &mut self.dirty_queue);
        let (Stage::Releasing(index), Some(progress)) = (*stage, next(round.progress())) else {
            return 0;
        };
        let share = round.advance(progress, |key| queue.changed.push_back(key));
        if round.is_over() {
            let turns = queue.turns + queue.changed.len() as u64;
            *stage = Stage::Ending { index, turns };
        }
        share
    }

    pub(super) fn is_round_ending(&self) -> bool {
        matches!(self.rounds.stage, Stage::Ending { .. })
    }

    /// Makes the statements with which a round ends, and the first begins.
    pub(super) fn end_round(&mut self, batch: &mut PartWriter<F>) {
        let Stage::Ending { index, turns } = self.rounds.stage else {
            return;
        };
        if self.dirty_queue.turns < turns {
            return;
        }
        let (mut go_on, mut stop, mut is_over) = (Vec::new(), Vec::new(), true);
        for (shard, held) in ShardId::all().zip(&mut self.shards) {
            let Some(held) = held.as_mut().filter(|it| it.is_deciding()) else {
                continue;
            };
            held.postponed.in_round = 0;
            let is_wanted = self.rounds.is_flooded || !held.postponed.is_empty();
            let statement = &mut held.postponed.statement;
            match (*statement, is_wanted) {
                (Statement::None, true) => {
                    *statement = Statement::Proposed(index);
                    go_on.push(shard);
                }
                (Statement::InForce, true) if self.rounds.is_whole => go_on.push(shard),
                (Statement::InForce, false) | (Statement::Reviewed, _) => {
                    *statement = Statement::None;
                    stop.push(shard);
                }
                _ => {}
            }
            is_over &= *statement == Statement::None;
        }
        batch.state_postponed(Some(index), &go_on);
        batch.state_postponed(None, &stop);
        self.rounds.stage = [Stage::Gathering, Stage::Idle][usize::from(is_over)];
        self.rounds.age = 0;
    }

    fn postponed(&self) -> usize {
        self.shards
            .iter()
            .flatten()
            .map(|it| it.postponed.len())
            .sum()
    }

    fn deciding_age(&self) -> Option<u32> {
        matches!(self.rounds.stage, Stage::Proving(..) | Stage::Releasing(_))
            .then(|| self.rounds.age - self.rounds.gathered_for)
    }
}

impl Shards {
    /// Whether routes of a flood have come since the last call.
    pub fn take_flooded(&mut self) -> bool {
        std::mem::take(&mut self.is_flooded)
    }

    /// Says whether floods are still coming. Call it before each [`Shards::decide`].
    ///
    /// Only unicast is postponed. In other families a route can move to another key, and then
    /// every withdrawal would have to wait for the round.
    pub fn pace_floods(&mut self, is_flooded: bool, loc_rib: &LocRib) {
        let (tables, index) = (&loc_rib.tables, loc_rib.changed());
        (self.tables.ipv4).pace_floods(is_flooded, &tables.ipv4, index);
        (self.tables.ipv6).pace_floods(is_flooded, &tables.ipv6, index);
    }

    /// Has each shard postpone about so many routes of a family at most.
    pub fn limit_postponed(&mut self, routes: usize) {
        let most = Some(routes.clamp(LEAST_POSTPONED_ROUTES, POSTPONED_ROUTES));
        self.tables.ipv4.dirty_queue.most_postponed = most;
        self.tables.ipv6.dirty_queue.most_postponed = most;
    }

    /// Whether floods are being gathered, or have yet to be decided.
    pub fn has_round(&self) -> bool {
        let stages = [self.tables.ipv4.rounds.stage, self.tables.ipv6.rounds.stage];
        !matches!(stages, [Stage::Idle, Stage::Idle])
    }

    /// Lets the rounds go on as far as sweeps may, or half as far if some sweep needs room too.
    /// Returns what the other nodes should be told, if they have.
    pub fn advance_rounds(&mut self) -> Option<Progress> {
        let (ipv4, ipv6) = (self.tables.ipv4.releasing(), self.tables.ipv6.releasing());
        let total = ipv4.map_or(0, Round::total) + ipv6.map_or(0, Round::total);
        (total > 0).then_some(())?;
        let room = self.store.sweeps.paced_room() / (1 + usize::from(self.is_sweeping()));
        let step = Some(round::progress_of(room, total)).filter(|&it| it > 0)?;
        let further = |it: Option<usize>| it.map_or(0, |it| (it + step) as u32);
        let progress = Progress([
            further(ipv4.map(Round::progress)),
            further(ipv6.map(Round::progress)),
        ]);
        self.reach(progress, step);
        Some(progress)
    }

    /// Keeps the rounds abreast of another node's, whatever room there is here.
    pub fn follow_rounds(&mut self, progress: Progress) {
        self.reach(progress, SLACK);
    }

    fn reach(&mut self, Progress([ipv4, ipv6]): Progress, most_step: usize) {
        let next =
            |to: u32| move |at| Some(to as usize).filter(|it| (at..=at + most_step).contains(it));
        let routes =
            self.tables.ipv4.advance_round(next(ipv4)) + self.tables.ipv6.advance_round(next(ipv6));
        self.store.sweeps.changed += routes as u64;
    }

    /// How many routes may wait for their round.
    pub fn postponed(&self) -> usize {
        self.tables.ipv4.postponed() + self.tables.ipv6.postponed()
    }

    /// For how many calls of [`Shards::cool`] a round has been deciding, if any is.
    pub fn round_age(&self) -> Option<u32> {
        (self.tables.ipv4.deciding_age()).max(self.tables.ipv6.deciding_age())
    }
}
