//! Who holds a shutdown, a drain or an own route.
//!
//! One rule covers them all, entry by entry. A command holds the entry that it gives, also if a file had it
//! already, and each version records which entries it named. No file or rollback removes a held entry, and no
//! rollback changes one that a command has named since. The exception is the rollback of just that command.
//! Where a release has left no record, what is in force stays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use config::{Config, Order, Orders};

use crate::authorship::Authorship;
use crate::history::History;
use crate::revisions::{Refused, Running};

/// The orders that a file or an earlier version lists, less the routes whose time is over.
pub fn wanted_by(config: &Config, now: Duration) -> Orders {
    let mut orders = config.orders();
    for key in config.expired_routes(now) {
        orders.remove(&Order::Route(key.clone()));
    }
    orders
}

/// What a file or a rollback does to the orders.
#[derive(Debug, Default)]
pub struct Plan {
    /// Those in force afterwards.
    pub orders: Orders,
    /// Those that stay as they are in force, or stay away, although something else was wanted.
    pub kept: Vec<Order>,
    /// Those of a command that is rolled back, each with whether it is held again.
    pub undone: BTreeMap<Order, bool>,
}

impl History {
    /// The plan for the `wanted` orders of a file, or of the earlier version that a rollback goes `back_to`.
    pub(crate) fn plan(&self, in_force: &Config, wanted: &Orders, back_to: Option<u64>) -> Plan {
        let (present, held) = (in_force.orders(), self.held(in_force));
        let since = back_to.map_or(Vec::new(), |it| self.changes_after(it, in_force.text()));
        let edits = Vec::from_iter(since.iter().filter_map(|it| self.edits.of(it)));
        let only = edits.first().filter(|_| since.len() == 1);
        let mut plan = Plan::default();
        for order in BTreeSet::from_iter(present.keys().chain(wanted.keys())) {
            let (name, has, wants) = (order.to_string(), present.get(order), wanted.get(order));
            let is_held = held.contains(order);
            let content = match only.map(|it| it.holder_before(&name, has != wants)) {
                Some(Some(was_held)) => {
                    plan.undone.insert(order.clone(), was_held);
                    wants
                }
                None if edits.iter().any(|it| it.may_name(&name)) => has,
                _ => wants.or(has.filter(|_| is_held)),
            };
            plan.kept.extend((content != wants).then(|| order.clone()));
            (plan.orders).extend(content.map(|it| (order.clone(), it.clone())));
        }
        plan
    }
}

impl Running {
    /// The plan for the `wanted` orders of a file, or of the earlier version that a rollback goes `back_to`.
    pub fn plan_orders(&self, wanted: &Orders, back_to: Option<u64>) -> Plan {
        self.history.plan(&self.config, wanted, back_to)
    }

    /// The same for a change that was checked against `met`, if only orders have changed since.
    /// It is refused if it would undo any of that, or if it undoes a command that is no longer the last.
    pub fn plan_orders_again(
        &self,
        (met, first): (&Running, &Plan),
        wanted: &Orders,
        back_to: Option<u64>,
    ) -> Result<Plan, Refused> {
        let (plan, present) = (self.plan_orders(wanted, back_to), self.config.orders());
        let is_undone = |it: &Order| plan.orders.get(it) != present.get(it);
        let before = met.config.orders();
        let undoes_some = (Order::differing(&before, &present).into_iter()).any(is_undone);
        match undoes_some || plan.undone != first.undone {
            true => Err(self.changed_meanwhile()),
            false => Ok(plan),
        }
    }

    /// Whether a command that leaves the text as it is must make a version all the same. Its author relies on
    /// the entry from now on, so neither a file nor the rollback of another's command may take that away.
    pub fn must_record(&self, command: &Authorship) -> bool {
        let (history, present) = (&self.history, self.config.orders());
        let held = history.held(&self.config);
        let last = history.last_change(self.config.text());
        let others = (last.and_then(|it| history.edits.of(&it))).filter(|it| it.by != command.by);
        let is_at_risk = |order: &Order| {
            !held.contains(order) || others.is_some_and(|it| it.may_name(&order.to_string()))
        };
        (command.orders.keys()).any(|it| present.contains_key(it) && is_at_risk(it))
            || (command.added_peers.iter()).any(|&it| !history.edits.guard_peer(it))
    }
}

#[cfg(test)]
mod search;
