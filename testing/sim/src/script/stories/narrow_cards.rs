//! Peers flood through doors whose cards are narrow, and carry the heartbeats too.

use std::{net::Ipv4Addr, ops::Range};

use super::tell;
use crate::{
    check::require,
    plan::{Plan, Profile, prefix},
    time::millis,
};

/// More eBGP sources, which send all that their windows allow at once.
const CROWD: Range<usize> = 4..10;

#[track_caller]
fn flood_through_narrow_doors(routed: bool) {
    let crowded = |plan: &mut Plan| {
        (plan.prefixes, plan.routed) = ((0..240).map(prefix).collect(), routed);
        for number in CROWD {
            plan.peers.push(Profile {
                address: Ipv4Addr::new(198, 19, number as u8, 1),
                flight_segments: 400,
                ..plan.peers[0]
            });
        }
    };
    tell(3, crowded, |script| {
        let world = &mut script.world;
        world.cap_cards(Some(30), true);
        for flooder in CROWD {
            world.flood(flooder, 120)?;
        }
        for _ in 0..1000 {
            world.run_for(millis(1))?;
            let queue = world.links.cards.iter().map(|it| it.queue(world.now)).max();
            require!(
                queue < Some(millis(140)),
                "P6",
                "a card's queue is {queue:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn forwarded_floods_do_not_fill_a_narrow_card() {
    flood_through_narrow_doors(false);
}

#[test]
fn carried_floods_do_not_fill_a_narrow_card() {
    flood_through_narrow_doors(true);
}
