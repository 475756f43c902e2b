//! A search: clients get large tables over narrow links between the nodes, with one fault or none.
//! The tables may be late, but no commit may wait for them (I12). `STRATUS_SEEDS` runs more.

use std::{net::Ipv4Addr, time::Duration};

use cluster::Change;
use tracing::info;

use super::failures;
use crate::{
    check::{Verdict, health::AFTERMATH, require},
    machine::Thread,
    peer::{Block, Bulk},
    plan::{Plan, Profile, prefix},
    script::{LOOK_INTERVAL, Script, leaks::holds_all_bulk},
    time::{Dice, Time, millis, seconds},
};

const TRANSIT: usize = 1;
const FIRST_CLIENT: usize = 4;

/// Half of the hold time.
const LONGEST_SILENCE: Duration = millis(4500);
/// What commits wait for on one link takes no longer than this to cross it.
const LONGEST_COMMIT_QUEUE: Duration = millis(500);

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    Death,
    Return,
    Drain,
    /// Long enough for a suspension, and perhaps for the end of the node's service.
    Pause,
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    nodes: usize,
    clients: u8,
    /// The clients are in so many slots, and so many update groups.
    slots: u8,
    groups: u8,
    mbit_s: u64,
    /// Otherwise only the link of the node with the fault is narrow.
    all_are_narrow: bool,
    /// The clients that have their tables are sent large changes meanwhile.
    has_churn: bool,
}

impl Shape {
    fn draw(dice: &mut Dice) -> Shape {
        Shape {
            nodes: dice.pick(&[3, 3, 5]),
            clients: dice.pick(&[24, 40]),
            slots: dice.pick(&[6, 40]),
            groups: dice.pick(&[7, 40, 40]),
            mbit_s: dice.pick(&[20, 20, 50]),
            all_are_narrow: dice.percent(50),
            has_churn: dice.percent(50),
        }
    }

    fn adjust(self, plan: &mut Plan) {
        plan.prefixes = (0..120).map(prefix).collect();
        plan.peers[TRANSIT].flight_segments = 400;
        for number in 0..self.clients {
            let first = Ipv4Addr::new(198, 19, 10 + number % self.slots, 1);
            let slot = cluster::hashed_slot(first.into());
            let later =
                (Ipv4Addr::new(198, 19, 64 + 4 * number, 1).to_bits()..).map(Ipv4Addr::from_bits);
            let mut alike = later.filter(|&it| cluster::hashed_slot(it.into()) == slot);
            plan.peers.push(Profile {
                address: alike.next().expect("there are more addresses"),
                mark: Some(60_000 + u32::from(number % self.groups)),
                ..plan.peers[FIRST_CLIENT - 1]
            });
        }
    }
}

impl Script {
    fn watch(&mut self, shape: Shape, since: Time, time: Duration) -> Verdict {
        let (until, world) = (self.world.now + time, &mut self.world);
        while world.now < until {
            if shape.has_churn && self.dice.percent(20) {
                world.flood(TRANSIT, 20)?;
            }
            world.run_for(LOOK_INTERVAL)?;
            world.check_silences(LONGEST_SILENCE, since)?;
            let most_bytes = LONGEST_COMMIT_QUEUE.as_micros() as u64 * shape.mbit_s / 8;
            for (node, machine) in world.machines.iter().enumerate() {
                let workers = machine.process.iter().flat_map(|it| &it.workers);
                let bytes: usize = workers.map(|it| it.commit_queue_bytes()).sum();
                require!(
                    bytes as u64 <= most_bytes,
                    "I12",
                    "commits of n{node} wait for {bytes} bytes"
                );
            }
        }
        Ok(())
    }

    fn send_tables_over_narrow_links(&mut self, shape: Shape, fault: Fault) -> Verdict {
        info!("{shape:?} with {fault:?}");
        let table = Bulk::new(Block::Transit, 1, 200, 6);
        self.world.act(TRANSIT, |peer, _| peer.bulk = Some(table))?;
        self.world.run_for(millis(100))?;
        self.wait_until(|world| {
            let is_sent = world.peers[TRANSIT].tcp().is_some_and(|it| it.all_acked());
            require!(is_sent, "P3", "the table is not taken");
            holds_all_bulk(world, &[])
        })?;

        let node = self.owner_of(FIRST_CLIENT);
        if let Fault::Return = fault {
            self.kill(node);
        }
        // The links give up the credit that they earned while they took no time.
        self.world.run_for(seconds(2))?;
        for (number, nic) in self.world.links.nics.iter_mut().enumerate() {
            nic.mbit_s = (shape.all_are_narrow || number == node).then_some(shape.mbit_s);
        }
        // One link that is far slower than all others is a fault, for which its node may be taken out.
        self.world.checks.health.taken_out = (!shape.all_are_narrow).then_some(0);
        // With churn, every other client stays in its stream.
        let clients = FIRST_CLIENT..self.world.peers.len();
        for client in clients.step_by(1 + usize::from(shape.has_churn)) {
            self.world.act(client, |peer, at| {
                peer.ask_for_refresh(bgp::Family::Ipv4, at)
            })?;
        }
        let (since, delay) = (self.world.now, self.dice.duration(millis(100)..seconds(2)));
        self.watch(shape, since, delay)?;
        let id = self.world.machines[node].id;
        match fault {
            Fault::None => {}
            Fault::Death => self.kill(node),
            Fault::Return => self.start(node),
            Fault::Drain => self.order(node, Change::Drain(id))?,
            Fault::Pause => {
                self.set_stopped(node, &Thread::BOTH, true);
                let pause = self.dice.duration(millis(60)..millis(200));
                self.world.run_for(pause)?;
                self.set_stopped(node, &Thread::BOTH, false);
            }
        }
        self.watch(shape, since, seconds(14))?;

        self.world.cap_nics(None, false);
        match fault {
            Fault::Death => self.start(node),
            Fault::Drain => self.order(node, Change::Undrain(id))?,
            Fault::None | Fault::Return | Fault::Pause => {}
        }
        self.come_to_rest()?;
        self.world.run_for(AFTERMATH)?;
        self.world.checks.health.taken_out = None;
        self.wait_until(|world| holds_all_bulk(world, &[]))
    }
}

fn search(fault: Fault) {
    let seeds = std::env::var("STRATUS_SEEDS").map_or(2, |it| it.parse().expect("a number"));
    if let Ok(targets) = std::env::var("STORY_LOG") {
        crate::print_trace(targets.parse().expect("a filter such as `debug`"));
    }
    let all = (0..seeds).flat_map(|seed| {
        let shape = Shape::draw(&mut Dice::new(seed << 8 | fault as u64));
        let story = move |script: &mut Script| script.send_tables_over_narrow_links(shape, fault);
        let failed = failures(seed, shape.nodes, move |plan| shape.adjust(plan), story);
        failed.map(move |failure| format!("{shape:?}: {failure}"))
    });
    let all = Vec::from_iter(all);
    assert!(all.is_empty(), "{all:#?}");
}

#[test]
fn tables_behind_narrow_links_hold_up_no_commit() {
    search(Fault::None);
}

#[test]
fn nor_do_they_at_a_death() {
    search(Fault::Death);
}

/// Bug 3021.
#[test]
fn nor_do_they_at_a_return() {
    search(Fault::Return);
}

#[test]
fn nor_do_they_at_a_drain() {
    search(Fault::Drain);
}

#[test]
fn nor_do_they_at_a_pause() {
    search(Fault::Pause);
}
