//! The faults. Each strikes, lasts a while, and is repaired. Only the last two may cost a session.

use std::{ops::Range, time::Duration};

use cluster::{Change, Lane, NodeState};
use tracing::info;

use super::{Script, is_settled};
use crate::{
    check::{Verdict, require},
    machine::{Machine, Thread},
    network::router::Weather,
    time::{micros, millis, seconds},
    world::Moment,
};

/// From a blip that nobody notices to far past the hold time.
const OUTAGE: Range<Duration> = millis(50)..seconds(14);

type Fault = fn(&mut Script) -> Verdict;

/// Each with how often it is drawn, and the fewest nodes that can survive it.
const FAULTS: [(Fault, usize, usize); 18] = [
    (Script::death, 8, 3),
    (Script::pause, 5, 3),
    (Script::stuck_worker, 2, 3),
    (Script::starvation, 2, 3),
    (Script::lost_carrier, 2, 3),
    (Script::cut_link, 4, 3),
    (Script::reset_links, 3, 3),
    (Script::clock_step, 1, 3),
    (Script::drain, 2, 3),
    (Script::rolling_restart, 1, 3),
    (Script::death_while_catching_up, 4, 3),
    (Script::deaths_in_turn, 2, 5),
    (Script::two_deaths, 8, 5),
    (Script::reconfigure, 2, 1),
    (Script::death_while_reconfiguring, 1, 3),
    (|script| script.wait(seconds(1)..seconds(4)), 1, 1),
    (Script::partition, 5, 3),
    (Script::power_loss, 3, 1),
];

impl Script {
    pub(super) fn fault(&mut self) -> Verdict {
        let world = &mut self.world;
        if world.dice.percent(20) {
            world.router.weather = Weather {
                loss_percent: world.dice.pick(&[0, 1, 5]),
                reorder_percent: world.dice.pick(&[0, 10]),
                delay: millis(world.dice.pick(&[0, 5, 75])),
            };
            info!("* {:?}", world.router.weather);
        }
        let possible = FAULTS
            .iter()
            .filter(|&&(_, _, nodes)| nodes <= world.plan.nodes);
        let lots = possible.flat_map(|&(fault, weight, _)| std::iter::repeat_n(fault, weight));
        world.dice.pick(&lots.collect::<Vec<Fault>>())(self)?;
        self.world.router.weather = Weather::default();
        Ok(())
    }

    fn death(&mut self) -> Verdict {
        let node = self.aim()?;
        self.kill(node);
        self.wait(millis(5)..seconds(3))?;
        self.damage_disk(node);
        self.start_all()
    }

    fn pause(&mut self) -> Verdict {
        let node = self.aim()?;
        if self.world.dice.percent(50) {
            info!("* n{node} will stop with output unsent");
            self.world.stopping = Some(node);
            self.world.run_for(millis(30))?;
            self.world.stopping = None;
        }
        self.stop_for_a_while(node, &Thread::BOTH)
    }

    fn stuck_worker(&mut self) -> Verdict {
        let node = self.aim()?;
        self.stop_for_a_while(node, &[Thread::Worker])
    }

    fn stop_for_a_while(&mut self, node: usize, threads: &[Thread]) -> Verdict {
        self.set_stopped(node, threads, true);
        self.wait(OUTAGE)?;
        self.set_stopped(node, threads, false);
        Ok(())
    }

    fn starvation(&mut self) -> Verdict {
        let node = self.aim()?;
        let slowest = self.world.dice.duration(millis(20)..seconds(1));
        info!("* n{node} waits up to {slowest:?} for a processor");
        self.world.machines[node].slowest_turn = slowest;
        self.wait(seconds(1)..seconds(14))?;
        self.world.machines[node].slowest_turn = Machine::USUAL_TURN;
        Ok(())
    }

    fn lost_carrier(&mut self) -> Verdict {
        let node = self.aim()?;
        self.set_carrier(node, false)?;
        self.wait(OUTAGE)?;
        self.set_carrier(node, true)
    }

    /// Between two nodes or between one and all, in one direction or both.
    fn cut_link(&mut self) -> Verdict {
        let node = self.aim()?;
        let mut others = self.shuffled_nodes();
        others.retain(|&other| other != node);
        others.truncate(self.world.dice.pick(&[1, 1, others.len()]));
        let (outward, inward) = self
            .world
            .dice
            .pick(&[(true, true), (true, false), (false, true)]);
        info!("* n{node} is cut from {others:?}: outward {outward}, inward {inward}");
        for other in others {
            let ways = [(outward, node, other), (inward, other, node)];
            for (_, from, to) in ways.into_iter().filter(|&(cut, ..)| cut) {
                self.world.links.cut(from, to);
            }
        }
        self.wait(OUTAGE)?;
        self.heal();
        Ok(())
    }

    fn heal(&mut self) {
        info!("* the network heals");
        self.world.links.heal();
        self.world.checks.minority.cut_off.clear();
    }

    fn reset_links(&mut self) -> Verdict {
        let node = self.aim()?;
        for _ in 0..self.world.dice.within(1..4) {
            info!("* some connections of n{node} are reset");
            let world = &mut self.world;
            world.links.reset(node, world.now, &mut world.dice);
            self.wait(millis(10)..seconds(1))?;
        }
        Ok(())
    }

    /// Nodes read only the monotonic clock, which can leap ahead but never back.
    fn clock_step(&mut self) -> Verdict {
        let node = self.aim()?;
        let step = self.world.dice.duration(millis(100)..seconds(100));
        info!("* the clock of n{node} leaps by {step:?}");
        self.world.machines[node].clock += step;
        self.wait(seconds(1)..seconds(2))
    }

    fn order(&mut self, node: usize, change: Change) -> Verdict {
        info!("* n{node} submits {change:?}");
        let outcome = self.submit(node, change)?;
        require!(
            outcome.is_ok(),
            "recovery",
            "a healthy cluster answers {outcome:?}"
        );
        Ok(())
    }

    fn drain(&mut self) -> Verdict {
        let (node, asked) = (self.aim()?, self.victim(None));
        let id = self.world.machines[node].id;
        self.order(asked, Change::Drain(id))?;
        self.wait_until(|world| {
            let map = world.machines[asked].status(world.now).and_then(|s| s.map);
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

    fn rolling_restart(&mut self) -> Verdict {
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

    /// One node comes back, and another dies as soon as the first votes, while copies move to it.
    fn death_while_catching_up(&mut self) -> Verdict {
        let first = self.aim()?;
        self.kill(first);
        self.wait(millis(100)..seconds(2))?;
        self.start(first);
        let id = self.world.machines[first].id;
        let limit = self.world.now + super::PATIENCE;
        while self.world.advance(limit)? {
            if self.world.moments.contains(&(Moment::Map, first))
                && let Some(status) = self.world.machines[first].status(self.world.now)
                && let Some(map) = status.map
                && map
                    .slots
                    .iter()
                    .any(|slot| slot.joiners.iter().any(|j| j.node == id))
            {
                break;
            }
        }
        self.wait(micros(20)..millis(60))?;
        let second = self.victim(None);
        self.kill(second);
        self.wait(millis(5)..seconds(2))?;
        self.start_all()
    }

    fn deaths_in_turn(&mut self) -> Verdict {
        for _ in 0..(self.world.plan.nodes - 1) / 2 {
            let node = self.aim()?;
            self.kill(node);
            self.wait_until(is_settled)?;
        }
        self.start_all()
    }

    /// At once, or the second during the takeover from the first.
    fn two_deaths(&mut self) -> Verdict {
        let first = self.aim()?;
        self.kill(first);
        let mut actor = None;
        if self.world.dice.percent(60) {
            actor = self.await_moment(Moment::Map)?;
            let next = self.world.dice.pick(&[
                Moment::Message(Lane::Journal),
                Moment::Update,
                Moment::Map,
            ]);
            actor = self.await_moment(next)?.or(actor);
        }
        let second = self.victim(actor);
        self.kill(second);
        self.wait(millis(5)..seconds(3))?;
        self.start_all()
    }

    /// With one disk full, if there are others to make a majority.
    fn reconfigure(&mut self) -> Verdict {
        let (node, full) = (self.victim(None), self.victim(None));
        if self.world.plan.nodes >= 3 && self.world.dice.percent(40) {
            info!("* the disk of n{full} is full");
            self.world.machines[full].disk.full = true;
        }
        let change = self.next_revision(node);
        let outcome = self.submit(node, change)?;
        require!(
            outcome.is_ok(),
            "configuration",
            "a healthy cluster answers {outcome:?}"
        );
        self.confirmed = self.submitted;
        self.world.machines[full].disk.full = false;
        Ok(())
    }

    fn death_while_reconfiguring(&mut self) -> Verdict {
        let node = self.victim(None);
        let change = self.next_revision(node);
        self.world.machines[node].submit(change, self.world.now);
        let saver = self.await_moment(Moment::Save)?;
        let victim = self.victim(saver);
        self.kill(victim);
        self.wait(millis(5)..seconds(2))?;
        self.start_all()
    }

    fn allow_losses(&mut self) {
        self.world.checks.sessions.may_be_lost = true;
        self.world.checks.quiet.expected = false;
    }

    /// Into two or three sides. Peers still reach them all.
    fn partition(&mut self) -> Verdict {
        let (first, mut nodes) = (self.aim()?, self.shuffled_nodes());
        nodes.sort_by_key(|&node| node != first);
        let world = &mut self.world;
        let (count, dice) = (nodes.len(), &mut world.dice);
        let (one, rest) = nodes.split_at(dice.within(1..count / 2 + 1));
        let (two, three) = rest.split_at(if dice.percent(25) {
            dice.within(1..rest.len())
        } else {
            0
        });
        info!("* partition: {one:?} | {two:?} | {three:?}");
        for side in [one, two, three] {
            for &from in side {
                let others = nodes.iter().filter(|to| !side.contains(to));
                others.for_each(|&to| world.links.cut(from, to));
                if side.len() <= count / 2 {
                    world.checks.minority.cut_off.insert(from, world.now);
                }
            }
        }
        // With a majority left, and a copy of every session in it, nothing may be lost.
        if world.checks.minority.cut_off.len() > 2 {
            self.allow_losses();
        }
        self.wait(millis(500)..seconds(16))?;
        self.heal();
        Ok(())
    }

    /// To half of the nodes or more, perhaps just after a change of configuration.
    fn power_loss(&mut self) -> Verdict {
        if self.world.dice.percent(60) {
            self.reconfigure()?;
        } else {
            self.aim()?;
        }
        self.allow_losses();
        let mut nodes = self.shuffled_nodes();
        let count = nodes.len();
        nodes.truncate(self.world.dice.pick(&[count.div_ceil(2), count]));
        nodes.iter().for_each(|&node| self.kill(node));
        if count >= 3 {
            self.damage_disk(nodes[0]);
        }
        self.wait(millis(10)..seconds(12))?;
        self.start_all()
    }
}
