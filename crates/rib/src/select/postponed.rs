//! Routes that a flood has changed wait for their decision, so that further changes to them merge.
//!
//! Two nodes store a path, but every node applies and encodes a decision. While several tables come in, or
//! flaps follow each other, most routes would be decided several times. So floods are taken in *rounds*. A round
//! *gathers* until the floods pause, waits for a withdraw barrier, and then decides shard by shard as far as
//! sweeps may go. That barrier has proven most of its decisions, so they need no fallback.
//!
//! A postponed route counts as queued, so proofs and policy versions treat it like any that waits for its turn.
//! Input that is no part of a flood has it decided at once (I11).
//!
//! An End-of-RIB must not pass a postponed route. So the log states for each shard an index, and the shard
//! postpones only what was acknowledged after that index had committed:
//!
//! - It postpones nothing until its statement is in the Loc-RIB, and a barrier has followed.
//! - Each round ends by stating the index that preceded its barrier, or that the shard postpones no more.
//! - A new owner takes the statement back once its review has been decided.

use std::collections::VecDeque;

use super::{
    Shards,
    dirty_queue::{BarrierId, DirtyQueue},
    table::PathTable,
};
use crate::{
    LocRib, LogIndex, SHARDS, ShardId,
    batch::PartWriter,
    family::TableFormat,
    limits::{GATHERING_COOLS, POSTPONED_ROUTES},
    loc_rib::Table,
    tables::each_table,
};

/// One shard's part.
#[derive(Clone, Default)]
pub(super) struct Postponed<F: TableFormat> {
    statement: Statement,
    /// In the order of their coming, so routes that shared an UPDATE share a batch. Some have been decided since.
    keys: VecDeque<F::Key>,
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
        queue: &mut DirtyQueue<F>,
    ) {
        let was_queued = std::mem::replace(is_queued, *is_queued || counts);
        if was_queued {
            // It may be among the postponed, and a second turn does no harm.
            if !queue.is_fed_a_flood && !self.keys.is_empty() {
                queue.changed.push_back(key.clone());
            }
        } else if counts {
            let may_wait = queue.is_fed_a_flood
                && self.statement == Statement::InForce
                && self.keys.len() < POSTPONED_ROUTES;
            match may_wait {
                true => self.keys.push_back(key.clone()),
                false => queue.changed.push_back(key.clone()),
            }
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Gives back the memory that a flood has left, and returns what it then takes.
    pub(super) fn trim(&mut self) -> usize {
        if self.keys.is_empty() {
            self.keys.shrink_to_fit();
        }
        self.keys.capacity() * size_of::<F::Key>()
    }
}

/// One table's part.
#[derive(Clone, Default)]
pub(super) struct Rounds {
    stage: Stage,
    /// As [`Shards::pace_floods`] last said.
    is_flooded: bool,
    /// The calls of [`Shards::cool`] since the round began.
    pub(super) age: u32,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Idle,
    Gathering,
    Deciding {
        /// Its barrier began after this index.
        index: LogIndex,
        barrier: BarrierId,
        /// By so many turns, all that reviews had queued before it has been decided.
        turns: u64,
        /// How many shards have had their turn or are having it, and how many routes the last has left.
        shards: usize,
        left: usize,
        /// The round's age when this began.
        began: u32,
    },
    /// Only its statements are left.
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
            Stage::Deciding { .. } if gathers => rounds.stage = Stage::Gathering,
            Stage::Gathering if !gathers => self.begin_deciding(index),
            _ => {}
        }
    }

    fn begin_deciding(&mut self, index: LogIndex) {
        for held in self.shards.iter_mut().flatten() {
            if held.postponed.statement == Statement::Inherited && held.is_compared() {
                held.postponed.statement = Statement::Reviewed;
            }
        }
        let queue = &mut self.dirty_queue;
        self.rounds.stage = Stage::Deciding {
            index,
            barrier: queue.demand_barrier(),
            turns: queue.turns + queue.changed.len() as u64,
            shards: 0,
            left: 0,
            began: self.rounds.age,
        };
    }

    /// Whether the round has something to do. Only its decisions need the sweeps to have room.
    pub(super) fn is_round_due(&self, has_room: bool) -> bool {
        match self.rounds.stage {
            Stage::Idle | Stage::Gathering => false,
            Stage::Deciding { barrier, .. } => has_room && self.dirty_queue.is_finished(barrier),
            Stage::Ending { .. } => true,
        }
    }

    /// The round's next route, which must have its turn in the present batch.
    #[inline]
    pub(super) fn pop_postponed(&mut self) -> Option<F::Key> {
        while let Stage::Deciding {
            index,
            barrier,
            turns,
            ref mut shards,
            ref mut left,
            ..
        } = self.rounds.stage
            && self.dirty_queue.is_finished(barrier)
        {
            if *left > 0 {
                *left -= 1;
                let held = self.shards[*shards - 1].as_mut();
                match held.and_then(|it| it.postponed.keys.pop_front()) {
                    Some(key) => return Some(key),
                    None => *left = 0,
                }
            } else if *shards < SHARDS {
                *left = (self.shards[*shards].as_ref()).map_or(0, |it| it.postponed.keys.len());
                *shards += 1;
            } else {
                self.rounds.stage = Stage::Ending { index, turns };
            }
        }
        None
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
            let Postponed { statement, keys } = &mut held.postponed;
            let is_wanted = self.rounds.is_flooded || !keys.is_empty();
            match (*statement, is_wanted) {
                (Statement::None, true) => {
                    *statement = Statement::Proposed(index);
                    go_on.push(shard);
                }
                (Statement::InForce, true) => go_on.push(shard),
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

    fn deciding_age(&self) -> Option<u32> {
        match self.rounds.stage {
            Stage::Deciding { began, .. } => Some(self.rounds.age - began),
            _ => None,
        }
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

    /// Whether some route may wait for its round.
    pub fn has_postponed(&self) -> bool {
        let each = each_table!(&self.tables, table => table.shards.iter().flatten().all(|it| it.postponed.is_empty()));
        each.contains(&false)
    }

    /// For how many calls of [`Shards::cool`] a round has been deciding, if any is.
    pub fn round_age(&self) -> Option<u32> {
        (self.tables.ipv4.deciding_age()).max(self.tables.ipv6.deciding_age())
    }
}
