//! The single things that can be done to a node, and how a moment and a victim are chosen.

use cluster::Lane;
use config::Config;
use tracing::info;

use super::Script;
use crate::{
    check::{Verdict, Violation},
    machine::{Input, Thread},
    time::{micros, millis, seconds},
    world::Moment,
};

const MOMENTS: [Moment; 10] = [
    Moment::Handshake,
    Moment::Ack,
    Moment::Ack,
    Moment::Update,
    Moment::Update,
    Moment::ShutWindow,
    Moment::Message(Lane::Journal),
    Moment::Message(Lane::Feed),
    Moment::Message(Lane::Log),
    Moment::Message(Lane::Heartbeat),
];

impl Script {
    pub(super) fn settings(&self, revision: usize) -> cluster::Settings {
        let text = self.world.plan.configuration(revision);
        node::settings(&Config::parse(&text).expect("a valid configuration"))
    }

    pub(super) fn start(&mut self, node: usize) {
        info!("* n{node} starts");
        let (settings, world) = (self.settings(0), &mut self.world);
        if (world.machines.iter()).all(|it| it.disk.file.is_none() && it.disk.older.is_empty()) {
            world.machines[node].create_cluster(settings.clone());
        }
        world.machines[node].start(settings, world.now, &mut world.dice);
        world
            .outcomes
            .retain(|&(submitter, _), _| submitter != node);
        for thread in Thread::BOTH {
            world.wake(node, thread, micros(0));
        }
    }

    /// Starts the nodes that are not running, in any order.
    pub(super) fn start_all(&mut self) -> Verdict {
        for node in self.shuffled_nodes() {
            if self.world.machines[node].process.is_none() {
                self.start(node);
                self.wait(micros(100)..millis(400))?;
            }
        }
        Ok(())
    }

    /// Ends a process, silently as a power cut does, or with its connections closed.
    pub(super) fn kill(&mut self, node: usize) {
        let world = &mut self.world;
        let silent = self.dice.percent(60);
        info!(
            "* n{node} {}",
            if silent { "dies silently" } else { "crashes" }
        );
        world.machines[node].process = None;
        world.checks.health.settled = None;
        world.checks.health.last_trouble = world.now;
        if !silent {
            world.fabric.disconnect(node);
        }
        world
            .links
            .disconnect(node, silent, world.now, &mut world.dice);
    }

    /// Now and then, leaves a stopped node's disk empty, old or corrupt.
    pub(super) fn damage_disk(&mut self, node: usize) {
        let (disk, dice) = (&mut self.world.machines[node].disk, &mut self.dice);
        let mut bytes = disk.file.as_deref().unwrap_or_default().to_vec();
        let how = match dice.within(0..8) {
            0 => {
                (disk.file, disk.known_peers) = (None, Vec::new());
                "empty"
            }
            1 | 2 if !disk.older.is_empty() => {
                disk.file = Some(disk.older[dice.within(0..disk.older.len())].clone());
                "old"
            }
            3 if !bytes.is_empty() => {
                let at = dice.within(0..bytes.len());
                bytes[at] ^= 1 << dice.within(0..8);
                bytes.truncate(dice.pick(&[at, bytes.len()]));
                disk.file = Some(bytes.into());
                "corrupt"
            }
            _ => return,
        };
        info!("* the disk of n{node} is {how}");
    }

    pub(super) fn set_stopped(&mut self, node: usize, threads: &[Thread], stopped: bool) {
        info!(
            "* n{node}: {threads:?} {}",
            if stopped { "stop" } else { "go on" }
        );
        for &thread in threads {
            let machine = &mut self.world.machines[node];
            for number in machine.numbers(thread) {
                if let Some(schedule) = machine.schedule(number) {
                    (schedule.stopped, schedule.due) = (stopped, None);
                }
            }
            self.world.wake(node, thread, micros(0));
        }
    }

    pub(super) fn set_carrier(&mut self, node: usize, up: bool) -> Verdict {
        info!(
            "* the peer-facing link of n{node} is {}",
            if up { "up" } else { "down" }
        );
        self.world.machines[node].carrier = up;
        self.world.checks.health.last_trouble = self.world.now;
        self.wait(millis(1)..millis(50))?;
        self.world.post(node, Input::Carrier(up));
        Ok(())
    }

    pub(super) fn reset_some_links(&mut self, node: usize) {
        info!("* some connections of n{node} are reset");
        let world = &mut self.world;
        world.checks.health.last_trouble = world.now;
        world.links.reset(node, world.now, &mut world.dice);
    }

    pub(super) fn heal(&mut self) {
        info!("* the network heals");
        self.world.links.heal();
        self.world.checks.minority.cut_off.clear();
    }

    pub(super) fn shuffled_nodes(&mut self) -> Vec<usize> {
        let mut nodes: Vec<usize> = (0..self.world.machines.len()).collect();
        self.dice.shuffle(&mut nodes);
        nodes
    }

    /// Runs until a node does `wanted`, for at most a second, and returns that node.
    pub(super) fn await_moment(&mut self, wanted: Moment) -> Result<Option<usize>, Violation> {
        let limit = self.world.now + seconds(1);
        let mut to_skip = self.dice.pick(&[0, 0, 1, 3]);
        while self.world.advance(limit)? {
            if let Some(&(_, node)) = self.world.moments.iter().find(|(m, _)| *m == wanted) {
                if to_skip == 0 {
                    info!("* the moment: {wanted:?} at n{node}");
                    return Ok(Some(node));
                }
                to_skip -= 1;
            }
        }
        Ok(None)
    }

    /// Brings a bad moment about, waits for it, and returns a running node to strike.
    pub(super) fn aim(&mut self) -> Result<usize, Violation> {
        let moment = self.dice.pick(&MOMENTS);
        let world = &mut self.world;
        if world.workload.pace.is_some() {
            let sources = world.sources();
            let (source, peer) = (
                self.dice.pick(&sources),
                self.dice.within(0..world.peers.len()),
            );
            match moment {
                Moment::Handshake => world.leave(peer)?,
                Moment::ShutWindow => world.stall(peer).and_then(|()| world.flap(source))?,
                _ if self.dice.percent(30) => world.flap(source)?,
                _ => {}
            }
        }
        let actor = self.await_moment(moment)?;
        if self.dice.percent(30) {
            self.wait(micros(10)..millis(20))?;
        }
        Ok(self.victim(actor))
    }

    /// Mostly the node that has just acted, or else one with some other part to play.
    pub(super) fn victim(&mut self, actor: Option<usize>) -> usize {
        let mut running = self.shuffled_nodes();
        let world = &mut self.world;
        running.retain(|&node| world.machines[node].process.is_some());
        let status = world.machines[running[0]].status(world.now);
        let (leader, map) = status.map_or((None, None), |status| (status.leader, status.map));
        let peer = self.dice.within(0..world.peers.len());
        let address = world.peers[peer].profile.end();
        let slot = map.as_ref().and_then(|map| map.slot(map.slot_of(address)));
        let chosen = match self.dice.within(0..10) {
            0 | 1 => leader.and_then(|id| world.node_of(id)),
            2 => slot.and_then(|slot| world.node_of(slot.owner)),
            3 => slot.and_then(|slot| world.node_of(slot.standbys.first()?.node)),
            4 => (world.machines.iter()).position(|m| Some(m.mac) == world.router.vip_holder(peer)),
            _ => actor,
        };
        chosen
            .filter(|node| running.contains(node))
            .unwrap_or(running[0])
    }
}
