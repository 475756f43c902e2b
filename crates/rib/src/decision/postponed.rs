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
//! - It postpones nothing until it has proposed such a statement, so that lies in the log before any route that
//!   could have been decided instead. It names the index of the last round, and so needs no new barrier.
//! - Each round ends by stating the index that preceded its barrier, or that the shard postpones no more.
//! - A new owner takes the statement back once its review has been decided.

use serde::{Deserialize, Serialize};

use super::{
    Shards,
    dirty_queue::{BarrierId, DirtyQueue},
    round::{self, Listed, Round, SLACK},
    shard::Shard,
    table::PathTable,
};
use crate::{
    LocRib, LogIndex, ShardId,
    batch::PartWriter,
    family::TableFormat,
    limits::{GATHERING_COOLS, POSTPONED_ROUTES, PROVING_COOLS},
    loc_rib::Bucket,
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
                && self.len() < POSTPONED_ROUTES;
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

/// What a round gathers, and for how long.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gathering {
    /// Export has time for no more, so the round is decided although floods go on.
    pub is_full: bool,
    /// Until then it gathers for as long as they do.
    pub is_prolonged: bool,
    /// While they do, all unicast input counts as part of them.
    pub takes_all: bool,
}

/// One table's part.
#[derive(Clone, Default)]
pub(super) struct Rounds<F: TableFormat> {
    stage: Stage,
    pub(super) round: Round<F>,
    /// As [`Shards::pace_floods`] last said.
    is_flooded: bool,
    gathering: Gathering,
    /// All that was acknowledged before this index has come, as the barrier of an earlier round has shown.
    confirmed: LogIndex,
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

impl<F: TableFormat> Rounds<F> {
    /// Whether input may be postponed, which `is_flood` by its label or not.
    #[inline]
    pub(super) fn takes(&self, is_flood: bool) -> bool {
        self.is_flooded && (is_flood || self.gathering.takes_all)
    }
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

    /// The Loc-RIB last changed at `index`.
    fn pace_floods(&mut self, is_flooded: bool, index: LogIndex) {
        let (rounds, queue) = (&mut self.rounds, &mut self.dirty_queue);
        rounds.is_flooded = is_flooded;
        if let Stage::Idle = rounds.stage {
            if is_flooded {
                (rounds.stage, rounds.is_whole) = (Stage::Ending { index, turns: 0 }, false);
            }
            return;
        }
        let is_in_force = |held: &Shard<F>| held.postponed.statement == Statement::InForce;
        let has_time = rounds.age < GATHERING_COOLS || rounds.gathering.is_prolonged;
        let gathers = is_flooded
            && has_time
            && !rounds.gathering.is_full
            && self.shards.iter().flatten().any(is_in_force);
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

    fn releasing(&self) -> Option<(usize, usize)> {
        let Rounds { stage, round, .. } = &self.rounds;
        matches!(stage, Stage::Releasing(_)).then(|| (round.progress(), round.total()))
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
        if self.rounds.is_whole {
            self.rounds.confirmed = index;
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
                    *statement = Statement::InForce;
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
        batch.state_postponed(Some(self.rounds.confirmed), &go_on);
        batch.state_postponed(None, &stop);
        self.rounds.stage = [Stage::Gathering, Stage::Idle][usize::from(is_over)];
        self.rounds.age = 0;
    }

    fn postponed(&self) -> usize {
        if let Stage::Idle = self.rounds.stage {
            return 0;
        }
        let shards = self.shards.iter().flatten();
        self.rounds.round.left()
            + shards
                .map(|held| held.postponed.gathered.len())
                .sum::<usize>()
    }

    fn deciding_age(&self) -> Option<u32> {
        matches!(self.rounds.stage, Stage::Proving(..) | Stage::Releasing(_))
            .then(|| self.rounds.age - self.rounds.gathered_for)
    }
}

/// [`Shards::advance_rounds`] for the lanes of a node, which together have `room` for so many routes.
pub(super) fn advance_rounds(lanes: &mut [Shards], room: usize) -> Option<Progress> {
    let rounds = lanes.iter().flat_map(Shards::releasing).flatten();
    let total = Some(rounds.map(|(_, total)| total).sum()).filter(|&total| total > 0)?;
    let room = room / (1 + usize::from(lanes.iter().any(Shards::is_sweeping)));
    let step = Some(round::progress_of(room, total)).filter(|&step| step > 0)?;
    let mut furthest = [0; 2];
    for lane in lanes {
        let progress =
            (lane.releasing()).map(|round| round.map_or(0, |(at, _)| (at + step) as u32));
        lane.reach(Progress(progress), step);
        furthest = [0, 1].map(|family| progress[family].max(furthest[family]));
    }
    Some(Progress(furthest))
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
        (self.tables.ipv4).pace_floods(is_flooded, loc_rib.changed());
        (self.tables.ipv6).pace_floods(is_flooded, loc_rib.changed());
    }

    /// Holds from the next [`Shards::pace_floods`] on.
    pub fn set_gathering(&mut self, gathering: Gathering) {
        self.tables.ipv4.rounds.gathering = gathering;
        self.tables.ipv6.rounds.gathering = gathering;
    }

    /// Lets the rounds go on as far as sweeps may, or half as far if some sweep needs room too.
    /// Returns what the other nodes should be told, if they have.
    pub fn advance_rounds(&mut self) -> Option<Progress> {
        let room = self.store.sweeps.paced_room();
        advance_rounds(std::slice::from_mut(self), room)
    }

    /// The progress and the size of each round that is releasing its routes.
    fn releasing(&self) -> [Option<(usize, usize)>; 2] {
        [self.tables.ipv4.releasing(), self.tables.ipv6.releasing()]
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

    /// About how many routes wait for their turn in a round.
    pub fn postponed(&self) -> usize {
        self.tables.ipv4.postponed() + self.tables.ipv6.postponed()
    }

    /// For how many calls of [`Shards::cool`] a round has been deciding, if any is.
    pub fn round_age(&self) -> Option<u32> {
        (self.tables.ipv4.deciding_age()).max(self.tables.ipv6.deciding_age())
    }
}
