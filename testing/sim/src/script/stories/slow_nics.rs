//! Peers flood through VIPs whose NICs are slow, and carry the heartbeats too.

use std::{net::Ipv4Addr, ops::Range};

use super::{TIMINGS, failures, tell};
use crate::{
    check::require,
    plan::{Plan, Profile, prefix},
    script::Script,
    time::millis,
};

/// The `crowd` are more eBGP sources, which send all that their windows allow at once.
#[track_caller]
fn flood_through_narrow_vips(routed: bool, crowd: Range<usize>) {
    let crowded = |plan: &mut Plan| {
        (plan.prefixes, plan.routed) = ((0..240).map(prefix).collect(), routed);
        for number in crowd.clone() {
            plan.peers.push(Profile {
                address: Ipv4Addr::new(198, 19, number as u8, 1),
                flight_segments: 400,
                ..plan.peers[0]
            });
        }
    };
    tell(3, crowded, |script| {
        let world = &mut script.world;
        world.cap_nics(Some(30), true);
        for flooder in crowd.clone() {
            world.flood(flooder, 30)?;
        }
        // A node is dead after so long a silence.
        for _ in 0..300 {
            world.run_for(millis(1))?;
            let queue = world.links.nics.iter().map(|it| it.queue(world.now)).max();
            require!(
                queue < Some(millis(160)),
                "P6",
                "a card's queue is {queue:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn forwarded_floods_do_not_fill_a_slow_nic() {
    flood_through_narrow_vips(false, 4..24);
}

#[test]
fn carried_floods_do_not_fill_a_slow_nic() {
    flood_through_narrow_vips(true, 4..40);
}

/// What was measured before a change must not be held against what was measured after it.
#[test]
fn nics_that_all_change_their_speed_together_cost_no_node_its_service() {
    let table = |plan: &mut Plan| plan.prefixes = (0..240).map(prefix).collect();
    tell(5, table, |script| {
        let (before, source) = (script.tenures(), script.world.sources()[0]);
        for turn in 0..3 {
            script.world.cap_nics(Some(30), true);
            for _ in 0..8 + turn {
                script.world.flood(source, 60)?;
                script.world.run_for(millis(440))?;
            }
            script.world.cap_nics(None, false);
            script.world.run_for(millis(1500))?;
        }
        require!(script.tenures() == before, "I15", "a node was taken out");
        Ok(())
    });
}

/// The VIP's links carry the flood, and take each other's queue for distance. At one rate alone, any
/// change of timing can let all runs pass by luck.
/// A limit, as the peers fill the link: see journal/bugs/flow/bug-135-queue-taken-for-distance.md.
#[test]
#[should_panic(expected = "was taken out of service")]
fn a_lasting_flood_on_equal_nics_that_serve_the_peers_too_takes_no_node_out() {
    let runs =
        [99, 80, 60, 40, 30, 20].map(|mbit| std::thread::spawn(move || flood_equal_nics(mbit)));
    let all = Vec::from_iter(runs.into_iter().filter_map(|it| it.join().unwrap()));
    let other = (all.iter()).find(|it| !it.contains("was taken out of service"));
    assert_eq!(other.or(all.first()), None);
}

/// Returns the first failure.
fn flood_equal_nics(mbit: u64) -> Option<String> {
    const CROWD: usize = 30;
    let crowded = |plan: &mut Plan| {
        plan.prefixes = (0..1500).map(prefix).collect();
        for number in (20..).take(CROWD) {
            plan.peers.push(Profile {
                address: Ipv4Addr::new(198, 19, number, 1),
                flight_segments: 400,
                ..plan.peers[0]
            });
        }
    };
    let story = |script: &mut Script| {
        let (world, flood) = (&mut script.world, bgp::KEEPALIVE.repeat(10_000));
        world.cap_nics(Some(mbit), true);
        for _ in 0..6000 {
            for flooder in world.peers.len() - CROWD..world.peers.len() {
                let tcp = world.peers[flooder].tcp().expect("a session");
                if tcp.has_delivered(tcp.length().saturating_sub(100 << 10)) {
                    world.act(flooder, |peer, _| _ = peer.write(&flood))?;
                }
            }
            world.run_for(millis(1))?;
        }
        world.cap_nics(None, false);
        Ok(())
    };
    (0..TIMINGS).find_map(|seed| failures(seed, 5, crowded, story).next())
}
