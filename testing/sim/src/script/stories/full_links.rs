//! One peer gives the links between nodes far more than they can carry at once.

use std::{net::Ipv4Addr, sync::LazyLock, time::Duration};

use bgp::Family;

use super::{failures, tell};
use crate::{
    check::{Verdict, require},
    ledger::draw_attributes,
    plan::{Plan, Profile, prefix},
    script::{Script, is_settled},
    time::{millis, seconds},
};

const BYSTANDER: usize = 0;
/// A client, so that its routes are the best.
const FLOODER: usize = 1;

/// Twelve clients, each in an update group of its own. The bystander shares a slot with half of them.
fn many_groups(plan: &mut Plan) {
    plan.prefixes = (0..200).map(prefix).collect();
    let client = plan.peers.pop().expect("a client");
    for number in 3..14 {
        let address = Ipv4Addr::new(198, 19, number, 1);
        plan.peers.push(Profile { address, ..client });
    }
    for client in 2..8 {
        share_slot(plan, client, BYSTANDER);
    }
    for (peer, mark) in plan.peers.iter_mut().zip(60_000..).skip(2) {
        peer.mark = Some(mark);
    }
}

fn share_slot(plan: &mut Plan, peer: usize, with: usize) {
    let first = plan.peers[with].address;
    let later = (first.to_bits()..).map(Ipv4Addr::from_bits);
    let mut alike =
        later.filter(|&it| cluster::hashed_slot(it.into()) == cluster::hashed_slot(first.into()));
    plan.peers[peer].address = alike.nth(peer).expect("there are more addresses");
    let [one, other] = [peer, with].map(|it| cluster::hashed_slot(plan.peers[it].end()));
    assert_eq!(one, other);
}

impl Script {
    /// Has the bystander change a route again and again, and requires each ACK in time.
    fn watch_acks(&mut self, bystander: usize, time: Duration, slowest_ack: Duration) -> Verdict {
        let (since, world) = (self.world.now, &mut self.world);
        let prefix = world.plan.prefixes[0];
        while world.now < since + time {
            world.act(bystander, |peer, at| {
                let attributes = draw_attributes(&peer.profile, Family::Ipv6, at.dice);
                peer.announce(attributes, 0, &[prefix], at);
            })?;
            let due = world.now + slowest_ack;
            while !world.peers[bystander]
                .tcp()
                .is_some_and(|it| it.all_acked())
            {
                require!(world.now < due, "I12", "no ACK within {slowest_ack:?}");
                world.run_for(millis(20))?;
            }
            world.check_silences(seconds(2), since)?;
        }
        Ok(())
    }
}

#[test]
fn large_routes_for_many_groups_hold_up_no_ack_and_no_keepalive() {
    tell(3, many_groups, |script| {
        script.world.cap_nics(Some(30), false);
        script.world.flood(FLOODER, 160)?;
        script.watch_acks(BYSTANDER, seconds(3), millis(250))
    });
}

#[test]
fn a_flood_of_input_holds_up_no_ack_of_its_own_slot() {
    // The other way round, the bystander would mostly wait for the flood's export to itself.
    let (flooder, bystander) = (BYSTANDER, FLOODER);
    let one_slot = |plan: &mut Plan| {
        share_slot(plan, bystander, flooder);
        plan.peers[flooder].flight_segments = 400;
    };
    tell(3, one_slot, |script| {
        script.world.cap_nics(Some(20), false);
        for _ in 0..12 {
            script.world.flood(flooder, 40)?;
        }
        script.watch_acks(bystander, seconds(2), millis(200))
    });
}

#[test]
fn a_far_node_gets_its_copies_during_a_flood() {
    let large_table = |plan: &mut Plan| {
        plan.prefixes = (0..400).map(prefix).collect();
        plan.peers[FLOODER].flight_segments = 400;
    };
    tell(3, large_table, |script| {
        script.world.flood(FLOODER, 320)?;
        script.converge()?;
        script.world.cap_nics(Some(100), false);
        script.world.links.distance = millis(20);
        let restarted = (script.owner_of(FLOODER) + 1) % 3;
        script.kill(restarted);
        script.world.run_for(millis(500))?;
        script.start(restarted);
        let due = script.world.now + seconds(15);
        let has_copy = |script: &Script| {
            let (world, node) = (&script.world, &script.world.machines[restarted]);
            let slot = cluster::hashed_slot(world.plan.peers[FLOODER].end());
            let map = node.map(world.now);
            map.is_some_and(|map| {
                map.slots[usize::from(slot.0)]
                    .copies()
                    .any(|it| it == node.id)
            })
        };
        while !has_copy(script) {
            require!(script.world.now < due, "recovery", "there is still no copy");
            let tcp = script.world.peers[FLOODER].tcp().expect("a session");
            // These fill the journal's links, and cost the simulator least.
            if tcp.has_delivered(tcp.length().saturating_sub(600 << 10)) {
                let flood = bgp::KEEPALIVE.repeat(10_000);
                script
                    .world
                    .act(FLOODER, |peer, _| _ = peer.write(&flood))?;
            }
            script.world.run_for(millis(5))?;
        }
        script.wait_until(is_settled)
    });
}

/// The next story fails in some runs, so a few timings would pass or fail by luck.
const MANY_TIMINGS: u64 = 48;
const TAKEN_OUT: &str = "a healthy node was taken out while the cards were narrow";

static RESTARTS_IN_A_FLOOD: LazyLock<Vec<String>> = LazyLock::new(|| {
    std::thread::scope(|scope| {
        // Each run takes a gigabyte.
        const THREADS: usize = 12;
        let seeds = |first| (first..MANY_TIMINGS).step_by(THREADS);
        let all = move |first| {
            Vec::from_iter(seeds(first).flat_map(|seed| restart_during_a_lasting_flood(seed, 0)))
        };
        let runs = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || all(first))));
        runs.into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
});

/// A limit while the speed is not known: see journal/bugs/flow/bug-135-queue-taken-for-distance.md.
#[test]
#[should_panic = "bug 135"]
fn a_restart_during_a_lasting_flood_on_slow_nics_takes_no_other_node_out() {
    assert!(
        RESTARTS_IN_A_FLOOD.is_empty(),
        "bug 135: {RESTARTS_IN_A_FLOOD:#?}"
    );
}

/// The links of one NIC take each other's queue for distance, so the restarted node's must yield.
#[test]
fn it_seldom_does_and_nothing_else_goes_wrong() {
    let all = &*RESTARTS_IN_A_FLOOD;
    assert!(all.iter().all(|it| it.ends_with(TAKEN_OUT)), "{all:#?}");
    assert!(all.len() as u64 <= 2 * MANY_TIMINGS / 8, "{all:#?}");
}

/// Bug 135. `STRATUS_TIMINGS` runs more.
#[test]
fn it_never_does_on_nics_that_state_their_speed() {
    let timings = std::env::var("STRATUS_TIMINGS").map_or(1, |it| it.parse().unwrap());
    let all =
        Vec::from_iter((0..timings).flat_map(|seed| restart_during_a_lasting_flood(seed, 12)));
    assert!(all.is_empty(), "{all:#?}");
}

fn restart_during_a_lasting_flood(seed: u64, stated_mbit: u64) -> Vec<String> {
    const CROWD: usize = 30;
    let crowded = |plan: &mut Plan| {
        plan.prefixes = (0..2500).map(prefix).collect();
        plan.peers[FLOODER].flight_segments = 400;
        for number in (20..).take(CROWD) {
            plan.peers.push(Profile {
                address: Ipv4Addr::new(198, 19, number, 1),
                flight_segments: 400,
                ..plan.peers[0]
            });
        }
    };
    failures(seed, 3, crowded, |script| {
        script.world.flood(FLOODER, 2000)?;
        script.converge()?;
        script.world.cap_nics(Some(12), false);
        script.world.checks.health.taken_out = Some(0);
        let restarted = (script.owner_of(FLOODER) + 1) % 3;
        script.kill(restarted);
        script.world.run_for(millis(500))?;
        script.start(restarted);
        script.world.state_nic_speeds(stated_mbit);
        let (world, flood) = (&mut script.world, bgp::KEEPALIVE.repeat(10_000));
        for _ in 0..1000 {
            for flooder in world.peers.len() - CROWD..world.peers.len() {
                let tcp = world.peers[flooder].tcp().expect("a session");
                if tcp.has_delivered(tcp.length().saturating_sub(100 << 10)) {
                    world.act(flooder, |peer, _| _ = peer.write(&flood))?;
                }
            }
            world.run_for(millis(20))?;
        }
        world.cap_nics(None, false);
        world.run_for(crate::check::health::AFTERMATH)?;
        let taken_out = world.checks.health.taken_out.take();
        script.converge()?;
        require!(taken_out == Some(0), "health", "{TAKEN_OUT}");
        Ok(())
    })
    .collect()
}
