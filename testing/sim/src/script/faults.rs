//! The list of faults, and those that strike a node or two. Each lasts a while and is repaired, and
//! none of these may cost a session.

use std::{ops::Range, time::Duration};

use cluster::Lane;
use tracing::info;

use super::{Script, is_settled};
use crate::{
    check::Verdict,
    machine::{Machine, Thread},
    network::router::Weather,
    time::{micros, millis, seconds},
    world::Moment,
};

/// From a blip that nobody notices to far past the hold time.
const OUTAGE: Range<Duration> = millis(50)..seconds(14);

pub(super) type Fault = fn(&mut Script) -> Verdict;

/// Each with how often it is drawn, and the fewest nodes that can survive it.
const FAULTS: [(Fault, usize, usize); 21] = [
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
    (Script::death_while_reconfiguring, 2, 3),
    (|script| script.wait(seconds(1)..seconds(4)), 1, 1),
    (Script::shrink_and_grow, 3, 3),
    (Script::hiccups, 3, 1),
    (Script::storm, 6, 3),
    (Script::partition, 5, 3),
    (Script::power_loss, 3, 1),
];

impl Script {
    pub(super) fn fault(&mut self) -> Verdict {
        let world = &mut self.world;
        world.checks.health.settled = None;
        if self.dice.percent(20) {
            world.router.weather = Weather {
                loss_percent: self.dice.pick(&[0, 1, 5]),
                reorder_percent: self.dice.pick(&[0, 10]),
                delay: millis(self.dice.pick(&[0, 5, 75])),
            };
            info!("* {:?}", world.router.weather);
        }
        let possible = FAULTS
            .iter()
            .filter(|&&(_, _, nodes)| nodes <= world.plan.nodes);
        let lots = possible.flat_map(|&(fault, weight, _)| std::iter::repeat_n(fault, weight));
        self.dice.pick(&lots.collect::<Vec<Fault>>())(self)?;
        self.world.router.weather = Weather::default();
        Ok(())
    }

    pub(super) fn death(&mut self) -> Verdict {
        let node = self.aim()?;
        self.kill(node);
        self.wait(millis(5)..seconds(3))?;
        self.damage_disk(node);
        self.start_all()
    }

    pub(super) fn pause(&mut self) -> Verdict {
        let node = self.aim()?;
        if self.dice.percent(50) {
            info!("* n{node} will stop with output unsent");
            self.world.stopping = Some(node);
            self.world.run_for(millis(30))?;
            self.world.stopping = None;
        }
        self.stop_for_a_while(node, &Thread::BOTH)
    }

    pub(super) fn stuck_worker(&mut self) -> Verdict {
        let node = self.aim()?;
        let one = Thread::OneWorker(self.world.events as usize);
        self.stop_for_a_while(node, &[one])
    }

    fn stop_for_a_while(&mut self, node: usize, threads: &[Thread]) -> Verdict {
        self.set_stopped(node, threads, true);
        self.wait(OUTAGE)?;
        self.set_stopped(node, threads, false);
        Ok(())
    }

    fn starvation(&mut self) -> Verdict {
        let node = self.aim()?;
        let slowest = self.dice.duration(millis(20)..seconds(1));
        info!("* n{node} waits up to {slowest:?} for a processor");
        self.world.machines[node].slowest_turn = slowest;
        self.wait(seconds(1)..seconds(14))?;
        self.world.machines[node].slowest_turn = Machine::USUAL_TURN;
        Ok(())
    }

    pub(super) fn lost_carrier(&mut self) -> Verdict {
        let node = self.aim()?;
        self.set_carrier(node, false)?;
        self.wait(OUTAGE)?;
        self.set_carrier(node, true)
    }

    /// Between two nodes or between one and all, in one direction or both.
    pub(super) fn cut_link(&mut self) -> Verdict {
        let node = self.aim()?;
        let mut others = self.shuffled_nodes();
        others.retain(|&other| other != node);
        others.truncate(self.dice.pick(&[1, 1, others.len()]));
        let (outward, inward) = self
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

    pub(super) fn reset_links(&mut self) -> Verdict {
        let node = self.aim()?;
        for _ in 0..self.dice.within(1..4) {
            self.reset_some_links(node);
            self.wait(millis(10)..seconds(1))?;
        }
        Ok(())
    }

    /// Nodes read only the monotonic clock, which can leap ahead but never back.
    fn clock_step(&mut self) -> Verdict {
        let node = self.aim()?;
        let step = self.dice.duration(millis(100)..seconds(100));
        info!("* the clock of n{node} leaps by {step:?}");
        self.world.machines[node].clock += step;
        self.world.machines[node].leaps += step;
        self.world.checks.health.last_trouble = self.world.now;
        self.wait(seconds(1)..seconds(2))
    }

    /// One node comes back, and while a session is being copied, its owner or another node dies.
    pub(super) fn death_while_catching_up(&mut self) -> Verdict {
        let first = self.aim()?;
        self.kill(first);
        self.wait(millis(100)..seconds(2))?;
        self.start(first);
        let limit = self.world.now + seconds(8);
        let mut owner = None;
        while owner.is_none() && self.world.advance(limit)? {
            if self.world.moments.contains(&(Moment::Map, first)) {
                owner = self.owner_that_is_copying(first);
            }
        }
        if self.dice.percent(50) {
            self.wait(micros(20)..millis(30))?;
        }
        let second = self.victim(owner);
        self.kill(second);
        self.wait(millis(5)..seconds(2))?;
        self.start_all()
    }

    /// The owner of a peer whose slot has a joiner, once `returned` is in service again.
    fn owner_that_is_copying(&self, returned: usize) -> Option<usize> {
        let (world, machine) = (&self.world, &self.world.machines[returned]);
        let map = machine.map(world.now)?;
        map.tenure(machine.id)?;
        let addresses = world.peers.iter().map(|peer| peer.profile.end());
        let mut slots = addresses.filter_map(|address| map.slot(map.slot_of(address)));
        world.node_of(slots.find(|slot| !slot.joiners.is_empty())?.owner)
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
    pub(super) fn two_deaths(&mut self) -> Verdict {
        let first = self.aim()?;
        self.kill(first);
        let mut actor = None;
        if self.dice.percent(60) {
            actor = self.await_moment(Moment::Map)?;
            let next =
                self.dice
                    .pick(&[Moment::Message(Lane::Journal), Moment::Update, Moment::Map]);
            actor = self.await_moment(next)?.or(actor);
        }
        let second = self.victim(actor);
        self.kill(second);
        self.wait(millis(5)..seconds(3))?;
        self.start_all()
    }
}
