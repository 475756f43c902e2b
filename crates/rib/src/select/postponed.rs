//! Routes of floods that wait for their decision, so that further changes to them merge.
//!
//! Every node applies and encodes each decision, which costs far more than storing a path. While several tables come in, or
//! flaps follow each other, most routes would be decided several times. The caller says when to postpone them instead.
//!
//! A postponed route counts as queued, like one that a review has found, and takes its turn from the sweeps' allowance.
//! By then a barrier has mostly gone by, so its decision is proven and needs no fallback. Any input that is
//! no part of a flood has the route decided at once (I11). A route that is new, or has no path left, is not postponed.

use std::collections::BTreeMap;

use super::Shards;
use crate::{SessionId, tables::each_table};

/// So many routes may wait for their proof, for each shard. No marker waits for them, so more would be an unpaced queue.
const PROVING_ROUTES: usize = 64;

/// What becomes of the unicast routes that a flood changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Floods {
    /// They are queued like any others.
    #[default]
    Decided,
    /// Those that have a decision wait for one barrier, so that the next is proven. That saves every node a fallback
    /// and a second change. None waits for longer than two calls of [`Shards::cool`].
    Proven,
    /// They are postponed, and postponed routes are decided as sweeps may go.
    Paced,
    /// They are postponed, and no postponed route is decided.
    Gathered,
}

impl Shards {
    /// Says what becomes of them from now on.
    pub fn treat_floods(&mut self, floods: Floods) {
        let most_proving = match floods {
            Floods::Proven => PROVING_ROUTES * self.deciding(),
            _ => 0,
        };
        self.tables
            .ipv4
            .dirty_queue
            .treat_floods(floods, most_proving);
        self.tables
            .ipv6
            .dirty_queue
            .treat_floods(floods, most_proving);
    }

    /// The sessions whose latest routes were of a flood, each with how many it has brought since the last call.
    pub fn take_floods(&mut self) -> BTreeMap<SessionId, usize> {
        (self
            .flooded
            .iter_mut()
            .map(|(&session, routes)| (session, std::mem::take(routes))))
        .collect()
    }

    /// How many shards decide.
    pub fn deciding(&self) -> usize {
        let held = self.tables.ipv4.shards.iter().flatten();
        held.filter(|it| it.is_deciding()).count()
    }

    /// How many routes are postponed.
    pub fn postponed(&self) -> usize {
        each_table!(&self.tables, table => table.dirty_queue.postponed.len())
            .iter()
            .sum()
    }
}
