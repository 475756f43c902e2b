//! Who holds a shutdown, a drain or an own route.
//!
//! One rule covers them all, entry by entry. A command holds the entry that it gives, also if a file had it
//! already, and each version records which entries it named. No file or rollback removes a held entry, and no
//! rollback changes one that a command has named since. The exception is the rollback of just that command.
//! Where a release has left no record, what is held stays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use config::{Config, Order, Orders};

use crate::authorship::Authorship;
use crate::history::History;
use crate::revisions::{Proposal, Refused, Running};

/// The orders that a file or an earlier version lists.
pub struct Wanted {
    orders: Orders,
    ends: BTreeMap<Order, Duration>,
}

impl Wanted {
    /// Those of this text.
    pub fn by(config: &Config) -> Wanted {
        let routes = config.routes.iter();
        let ends = routes.filter_map(|(key, it)| Some((Order::Route(key.clone()), it.expires?)));
        Wanted {
            orders: config.orders(),
            ends: ends.collect(),
        }
    }

    /// Whether the time matters.
    pub fn has_timed_routes(&self) -> bool {
        !self.ends.is_empty()
    }

    /// Without the routes whose time is over.
    pub fn at(&self, now: Duration) -> Orders {
        let mut orders = self.orders.clone();
        orders.retain(|it, _| self.ends.get(it).is_none_or(|&end| end > now));
        orders
    }
}

/// What was in force when a file or a rollback arrived. It may then wait, and be tried on the routes, for minutes.
pub struct Met {
    version: u64,
    revision: String,
    orders: Orders,
    /// What its first plan has undone.
    undone: Option<BTreeMap<Order, bool>>,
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
        let edits = Vec::from_iter(back_to.into_iter().flat_map(|it| self.edits.after(it)));
        let is_last = back_to.is_some_and(|it| self.changes_after(it, in_force.text()) == 1);
        let only = edits.first().filter(|_| is_last && edits.len() == 1);
        let mut plan = Plan::default();
        for order in BTreeSet::from_iter(present.keys().chain(wanted.keys())) {
            let (name, has, wants) = (order.to_string(), present.get(order), wanted.get(order));
            let is_held = held.contains(order);
            let content = match only.map(|it| it.holder_before(&name, has != wants)) {
                Some(Some(was_held)) => {
                    plan.undone.insert(order.clone(), was_held);
                    wants
                }
                None if edits.iter().any(|it| it.names(&name)) => has,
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

    /// For a change that arrives now.
    pub fn meet(&self) -> Met {
        Met {
            version: self.version,
            revision: self.history.current(self.version).revision,
            orders: self.config.orders(),
            undone: None,
        }
    }

    /// The same plan for a proposal that has `met` an earlier version. Orders and tokens may have changed since,
    /// as it leaves those alone. Not even force overwrites anything else that came while it waited.
    pub fn plan_orders_since(
        &self,
        (met, asked): (&mut Met, &Proposal),
        wanted: &Orders,
        back_to: Option<u64>,
    ) -> Result<Plan, Refused> {
        let (plan, present) = (self.plan_orders(wanted, back_to), self.config.orders());
        let is_undone = |it: &Order| plan.orders.get(it) != present.get(it);
        let is_overtaken = match asked.is_exact() || asked.is_relative() {
            true => self.history.current(self.version).revision != met.revision,
            false => self.version > met.version && self.history.last_other_change > met.version,
        };
        if is_overtaken
            || (Order::differing(&met.orders, &present).into_iter()).any(is_undone)
            || *met.undone.get_or_insert_with(|| plan.undone.clone()) != plan.undone
        {
            let current = self.version;
            let refusal = cluster::Refusal::Conflict { current };
            return Err(Refused::Conflict(refusal.to_string()));
        }
        Ok(plan)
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
