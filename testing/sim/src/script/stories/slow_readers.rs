//! Under heavy churn, clients that read slowly share the steps between milestones, whatever happens to their nodes meanwhile.

use std::net::Ipv4Addr;

use super::{failures, streams::stats};
use crate::{
    check::{Verdict, require},
    plan::{Plan, Profile, prefix},
    script::Script,
    time::millis,
};

const PREFIXES: usize = 4000;
/// The first peer is the source, the second a prompt client, and all others read slowly.
const PEERS: usize = 14;

fn crowd(plan: &mut Plan) {
    plan.prefixes = (0..).map(prefix).take(PREFIXES).collect();
    let peer = |number: usize| Profile {
        address: Ipv4Addr::new(198, 19, number as u8, 1),
        source: number == 0,
        receive_buffer: if number < 2 { 60_000 } else { 8_000 },
        ..plan.peers[1]
    };
    plan.peers = (0..PEERS).map(peer).collect();
}

impl Script {
    /// 6,000 changes a second. Each slow reader empties its buffer at a rate of its own.
    fn churn_beside_slow_readers(&mut self, ms: u64) -> Verdict {
        let world = &mut self.world;
        for turn in 0..ms as usize / 5 {
            for reader in 2..PEERS {
                let reads = turn % (8 + 3 * reader) == 0;
                if reads {
                    world.act(reader, |peer, at| peer.stalled_until = at.now)?;
                }
                world.peers[reader].stalled_until = world.now + millis(300);
            }
            for _ in 0..6 {
                let first = world.dice.within(0..PREFIXES - 5);
                let prefixes = world.plan.prefixes[first..first + 5].to_vec();
                world.announce(0, &prefixes)?;
            }
            world.run_for(millis(5))?;
        }
        Ok(())
    }
}

#[test]
fn slow_readers_share_their_output_and_their_old_values_are_bounded() {
    let story = |script: &mut Script| {
        script.churn_beside_slow_readers(9000)?;
        let memory = stats(&script.world).memory;
        let (export_kib, history_kib) = (memory.export_bytes >> 10, memory.history_bytes >> 10);
        require!(
            export_kib < 4500 && history_kib < 4500,
            "I9",
            "{export_kib} KiB of chunks, and {history_kib} of old values"
        );
        Ok(())
    };
    assert_eq!(failures(0, 1, crowd, story).next(), None);
}

/// A new owner has other milestones, and must know the views of the last one's.
#[test]
fn slow_readers_go_on_through_a_death_a_return_and_a_change_of_policy() {
    let story = |script: &mut Script| {
        script.churn_beside_slow_readers(5000)?;
        let owner = script.owner_of(PEERS - 1);
        script.kill(owner);
        script.churn_beside_slow_readers(2000)?;
        script.start(owner);
        script.churn_beside_slow_readers(2000)?;
        script.change_at((owner + 1) % 3, |revision| revision.mark = Some(100))?;
        script.churn_beside_slow_readers(1000)
    };
    assert_eq!(failures(0, 3, crowd, story).next(), None);
}
