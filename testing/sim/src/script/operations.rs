//! What an operator does: drains, rolling restarts, and changes of policy and of the set of nodes.
//! None of it may cost a session.

use cluster::{Change, NodeState, Refusal};
use tracing::info;

use super::{Script, is_settled, revision_in_force};
use crate::{
    check::{Verdict, require},
    machine::Thread,
    plan::Revision,
    time::{micros, millis, seconds},
    world::Moment,
};

impl Script {
    /// Submits a change to a healthy cluster, which must confirm it.
    pub(super) fn order(&mut self, node: usize, change: Change) -> Verdict {
        self.submit(node, change, Result::is_ok)
    }

    pub(super) fn submit(
        &mut self,
        node: usize,
        change: Change,
        is_right: fn(&Result<(), Refusal>) -> bool,
    ) -> Verdict {
        if !matches!(change, Change::Configure { .. }) {
            info!("* n{node} submits {change:?}");
        }
        let ticket = self.world.machines[node].submit(change, self.world.now);
        let key = (node, ticket.expect("a running node"));
        self.world.wake(node, Thread::Control, micros(0));
        self.wait_until(|world| {
            let outcome = world.outcomes.get(&key);
            require!(
                outcome.is_some_and(is_right),
                "recovery",
                "n{node} answers a change with {outcome:?}"
            );
            Ok(())
        })
    }

    pub(super) fn drain(&mut self) -> Verdict {
        let (node, asked) = (self.aim()?, self.victim(None));
        let id = self.world.machines[node].id;
        self.order(asked, Change::Drain(id))?;
        self.wait_until(|world| {
            let map = world.machines[asked].map(world.now);
            let state = map.map(|map| map.state(id));
            require!(
                state == Some(NodeState::Drained),
                "recovery",
                "n{node} is {state:?}"
            );
            Ok(())
        })?;
        self.order(asked, Change::Undrain(id))
    }

    pub(super) fn rolling_restart(&mut self) -> Verdict {
        for node in self.shuffled_nodes().into_iter().take(5) {
            self.order(node, Change::Leave)?;
            self.wait_until(|world| {
                let status = world.machines[node].status(world.now);
                require!(
                    status.is_some_and(|s| s.drained),
                    "recovery",
                    "n{node} has not drained"
                );
                Ok(())
            })?;
            self.kill(node);
            self.wait(millis(5)..millis(500))?;
            self.start(node);
            self.wait_until(is_settled)?;
        }
        Ok(())
    }

    /// The change to a new revision of the configuration, as this node would submit it.
    pub(super) fn revise(&mut self, node: usize, edit: impl FnOnce(&mut Revision)) -> Change {
        let mut revision = self.world.plan.revisions[revision_in_force(&self.world)].clone();
        edit(&mut revision);
        let number = self.world.plan.revisions.len();
        info!("* n{node} submits number {number}: {revision:?}");
        self.world.plan.revisions.push(revision);
        let map = self.world.machines[node].map(self.world.now);
        let parse = |text: &str| config::Config::parse(text).expect("a valid configuration");
        let new = parse(&self.world.plan.configuration(number));
        let after = |old: &cluster::Settings| node::settings_after(old, &parse(&old.text), &new);
        // The log must be safe from a plan that knows nothing of the slots in force.
        let in_force =
            (map.as_ref().filter(|_| number.is_multiple_of(2))).map(|map| map.slot_table.clone());
        Change::Configure {
            slots: node::plan_slots(&new, &in_force.unwrap_or_default()),
            settings: (map.as_ref())
                .map_or_else(|| node::settings(&new), |map| after(&map.settings)),
            replaces_version: map.map_or(0, |map| map.settings_version),
        }
    }

    fn revise_policy(&mut self, node: usize) -> Change {
        let routes_may_change = !self.world.checks.quiet.expected;
        let (kind, fresh) = (
            self.dice.within(0..4),
            100 + self.world.plan.revisions.len() as u32,
        );
        self.revise(node, |revision| match kind {
            0 if routes_may_change => revision.mark = Some(fresh),
            1 if routes_may_change => revision.costs_reversed ^= true,
            2 => {}
            _ => revision.unused_cost = fresh,
        })
    }

    pub(super) fn confirm(&mut self, node: usize, change: Change) -> Verdict {
        self.order(node, change)?;
        self.confirmed = self.world.plan.revisions.len() - 1;
        self.wait_until(|world| {
            let latest = revision_in_force(world) + 1 == world.plan.revisions.len();
            require!(
                latest,
                "configuration",
                "a node has not taken up a confirmed change"
            );
            Ok(())
        })
    }

    /// With one disk full, if there are others to make a majority.
    pub(super) fn reconfigure(&mut self) -> Verdict {
        let (node, full) = (self.victim(None), self.victim(None));
        if self.world.plan.nodes >= 3 && self.dice.percent(40) {
            info!("* the disk of n{full} is full");
            self.world.machines[full].disk.full = true;
        }
        let change = self.revise_policy(node);
        self.confirm(node, change)?;
        self.world.machines[full].disk.full = false;
        Ok(())
    }

    pub(super) fn death_while_reconfiguring(&mut self) -> Verdict {
        let node = self.victim(None);
        let change = self.revise_policy(node);
        self.world.machines[node].submit(change, self.world.now);
        let moment = self.dice.pick(&[Moment::Save, Moment::Update]);
        let actor = self.await_moment(moment)?;
        let victim = self.victim(actor);
        self.kill(victim);
        self.wait(millis(5)..seconds(2))?;
        self.start_all()
    }

    /// Removes any number of nodes but all, and then adds them again. To leave only one must be refused.
    pub(super) fn shrink_and_grow(&mut self) -> Verdict {
        let mut removed = self.shuffled_nodes();
        let keeper = removed.remove(0);
        removed.truncate(self.dice.within(1..removed.len() + 1));
        if removed.len() + 1 == self.world.plan.nodes {
            let change = self.revise(keeper, |revision| revision.removed.clone_from(&removed));
            self.submit(
                keeper,
                change,
                |it| matches!(it, Err(Refusal::Unsafe(why)) if why.contains("cannot shrink")),
            )?;
            removed.pop();
        }
        if !removed.is_empty() {
            self.shrink(keeper, &removed)?;
        }
        for &node in &removed {
            self.kill(node);
        }
        self.wait(millis(5)..seconds(1))?;
        while !removed.is_empty() {
            let count = self.dice.within(1..removed.len() + 1);
            let added = removed.split_off(removed.len() - count);
            self.grow(keeper, &added)?;
        }
        Ok(())
    }

    fn shrink(&mut self, keeper: usize, removed: &[usize]) -> Verdict {
        let change = self.revise(keeper, |revision| revision.removed = removed.to_vec());
        self.order(keeper, change)?;
        let left = self.world.plan.nodes - removed.len();
        self.wait_until(|world| {
            let status = world.machines[keeper].status(world.now);
            let map = status.filter(|status| status.settled).and_then(|s| s.map);
            let done = map.is_some_and(|map| map.nodes.len() == left);
            require!(done, "recovery", "removed nodes are still in the cluster");
            Ok(())
        })
    }

    /// The new nodes start before the change or after it.
    fn grow(&mut self, asked: usize, added: &[usize]) -> Verdict {
        self.wait_until(is_settled)?;
        let (early, late) = added.split_at(self.dice.within(0..added.len() + 1));
        early.iter().for_each(|&node| self.start(node));
        let change = self.revise(asked, |revision| {
            revision.removed.retain(|n| !added.contains(n))
        });
        self.order(asked, change)?;
        self.confirmed = self.world.plan.revisions.len() - 1;
        self.wait(millis(1)..millis(500))?;
        late.iter().for_each(|&node| self.start(node));
        self.wait_until(is_settled)
    }
}
