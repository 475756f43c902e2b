//! Random faults, several at a time, and then a calm in which the cluster must recover by itself.
//!
//! `STORM_SEEDS=17..18 cargo test -p stratus-cluster storm` replays a seed, or runs more of them.

use rand::Rng;
use rand::seq::IndexedRandom;
use stratus_cluster::{Change, Settings, Ticket};

use crate::shard_site;
use crate::worker::Health;
use crate::world::{World, id, ms};

/// Each of these has found a bug.
const ONCE_FAILED: [u64; 15] = [
    168, 243, 258, 297, 438, 447, 471, 488, 548, 591, 683, 1147, 1271, 1508, 1527,
];

fn seeds() -> Vec<u64> {
    let Ok(range) = std::env::var("STORM_SEEDS") else {
        return (0..60).chain(ONCE_FAILED).collect();
    };
    let (first, end) = range.split_once("..").expect("STORM_SEEDS is FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).collect()
}

struct Storm {
    world: World,
    /// Changes under way: on which node, and the version that each would make.
    changes: Vec<(usize, Ticket, u64)>,
    confirmed_version: u64,
    /// Only one disk is promised to be survivable.
    bad_disk: usize,
}

impl Storm {
    fn strike(&mut self) {
        let world = &mut self.world;
        let nodes = world.machines.len();
        let leaders: Vec<usize> = world
            .alive()
            .filter(|&node| world.status(node).leader == Some(id(node)))
            .collect();
        let (mut node, other) = (
            world.rng.random_range(0..nodes),
            world.rng.random_range(0..nodes),
        );
        if world.rng.random_bool(0.3) {
            node = *leaders.choose(&mut world.rng).unwrap_or(&node);
        }
        if world.machines[node].process.is_none() {
            return self.restart(node);
        }
        match world.rng.random_range(0..20) {
            0 => world.kill(node),
            1 => world.crash(node),
            2..4 => self.restart(node),
            4 => world.process(node).paused = true,
            5 => world.isolate(&(node.min(other)..=node.max(other)).collect::<Vec<_>>()),
            6 => world.cut(node, other),
            7..9 => world.reconnect(node, other),
            9 => world.process(node).worker.health.stuck = true,
            10 => world.process(node).worker.health.peer_link_down = true,
            11 => world.machines[node].disk_full = true,
            12 => drop(world.submit(node, Change::Drain(id(other)))),
            13 => drop(world.submit(node, Change::Undrain(id(other)))),
            14 => self.configure(node),
            15 => world.starvation = ms(world.rng.random_range(0..300)),
            16 => (0..nodes)
                .filter(|&it| world.machines[it].process.is_none())
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|it| self.restart(it)),
            _ => self.relent(),
        }
    }

    fn restart(&mut self, node: usize) {
        self.changes.retain(|&(on, ..)| on != node);
        if node == self.bad_disk && self.world.machines.len() > 1 {
            self.world.machines[node].disk = None;
        }
        self.world.start(node);
    }

    fn configure(&mut self, node: usize) {
        let Some(map) = self.world.worker(node).map.clone() else {
            return;
        };
        let settings = Settings {
            import_fingerprint: self.world.rng.random(),
            ..self.world.file.clone()
        };
        let ticket = self.world.submit(
            node,
            Change::Configure {
                settings,
                slots: Default::default(),
                replaces_version: map.settings_version,
            },
        );
        self.changes.push((node, ticket, map.settings_version + 1));
    }

    fn relent(&mut self) {
        self.world.heal();
        self.world.starvation = ms(0);
        for machine in &mut self.world.machines {
            machine.disk_full = false;
            if let Some(process) = &mut machine.process {
                (process.paused, process.worker.health) = (false, Health::default());
            }
        }
    }

    fn note_confirmations(&mut self) {
        for &(node, ticket, version) in &self.changes {
            let process = self.world.machines[node].process.as_ref();
            if process.is_some_and(|process| process.done.get(&ticket) == Some(&Ok(()))) {
                self.confirmed_version = self.confirmed_version.max(version);
            }
        }
    }

    fn recover(&mut self) {
        self.relent();
        let nodes = self.world.machines.len();
        for node in 0..nodes {
            if self.world.machines[node].process.is_none() {
                self.restart(node);
            }
        }
        let world = &mut self.world;
        world.run(ms(1000));
        world.settle();
        world.load = None;
        world.run(ms(1500));
        assert!(
            world
                .alive()
                .all(|node| world.worker(node).undecided() == 0),
            "a proposal is stuck"
        );
        assert!(
            world.map(0).settings_version >= self.confirmed_version,
            "a confirmed change was lost"
        );
    }
}

fn blow(seed: u64) -> World {
    blow_over(seed, |_| {})
}

fn blow_over(seed: u64, lay_out: fn(&mut World)) -> World {
    let nodes = [3, 5, 1, 7, 2, 3, 4, 5, 16, 3][seed as usize % 10];
    let mut world = World::running(nodes, seed);
    lay_out(&mut world);
    blow_through(world, seed, |_| {})
}

fn blow_through(mut world: World, seed: u64, after_strike: fn(&mut World)) -> World {
    let nodes = world.machines.len();
    world.load = Some(if seed.is_multiple_of(7) && nodes < 7 {
        100_000
    } else {
        64
    });
    world.run(ms(100));
    let mut storm = Storm {
        world,
        changes: Vec::new(),
        confirmed_version: 0,
        bad_disk: seed as usize % nodes,
    };
    for _ in 0..60 {
        storm.strike();
        after_strike(&mut storm.world);
        let longest = *[2, 30, 300, 300, 1000, 4000]
            .choose(&mut storm.world.rng)
            .unwrap();
        let calm = ms(storm.world.rng.random_range(0..longest));
        storm.world.run(calm);
        storm.note_confirmations();
    }
    storm.recover();
    storm.world
}

#[test]
fn the_cluster_recovers_from_any_storm() {
    let failed: Vec<u64> = seeds()
        .into_iter()
        .filter(|&seed| std::panic::catch_unwind(|| blow(seed)).is_err())
        .collect();
    assert!(
        failed.is_empty(),
        "replay with STORM_SEEDS=N..N+1, for N in {failed:?}"
    );
}

/// The seeds of five and seven nodes, whose followers need witnesses.
#[test]
fn the_cluster_recovers_from_a_storm_over_three_sites() {
    for seed in seeds()
        .into_iter()
        .filter(|seed| [1, 3].contains(&(seed % 10)))
    {
        println!("seed {seed}");
        blow_over(seed, crate::witnesses::spread);
    }
}

/// Their memory comes and goes, so shards gather and spread. In a third of the seeds no route ever comes.
#[test]
fn the_cluster_recovers_from_a_storm_while_shards_follow_the_leader() {
    for seed in seeds().into_iter().filter(|seed| seed % 5 == 0) {
        println!("seed {seed}");
        let mut world = shard_site::empty_sites([3, 6][seed as usize % 2], seed, 20);
        shard_site::report(&mut world, 8, 0);
        world.run(ms(1000));
        world.has_routes = seed % 3 != 0;
        blow_through(world, seed, |world| {
            let room_gib = if world.rng.random_bool(0.05) { 1 } else { 8 };
            shard_site::report(world, room_gib, 0);
        });
    }
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |world: World| (world.messages, world.map(0));
    assert!(trace(blow(1)) == trace(blow(1)));
}
