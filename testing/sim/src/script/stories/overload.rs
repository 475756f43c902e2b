//! A peer sends more than the cluster can take in.

use bgp::Family;

use super::tell;
use crate::{
    check::require,
    ledger::draw_attributes,
    machine::Thread,
    time::{millis, seconds},
};

const SOURCE: usize = 0;
/// Less than a session may parse ahead of the shards, so that only the feed can stop it.
const FLOOD_BYTES: usize = 3500 << 10;
/// What a feed may have under way, a window, and room to spare.
const MOST_TAKEN_BYTES: usize = 2500 << 10;

#[test]
fn a_shard_that_takes_nothing_closes_the_window_of_a_peer_that_floods_it() {
    tell(
        5,
        |_| {},
        |script| {
            let world = &script.world;
            let map = world.machines[0].map(world.now).expect("a settled cluster");
            let slot = cluster::hashed_slot(world.plan.peers[SOURCE].end());
            let copies = Vec::from_iter(map.slot(slot).expect("a slot").copies());
            // Nothing else may wait for the node that is to be stuck.
            let mut choices = world.plan.prefixes.iter().filter_map(|&prefix| {
                let id = map.shards[usize::from(rib::shard_of(prefix).0)].owner;
                let node = world.node_of(id)?;
                let is_vip = world.router.vip_holder(SOURCE) == Some(world.machines[node].mac);
                let suits = prefix.family() == Family::Ipv4 && !is_vip && !copies.contains(&id);
                suits.then_some((prefix, node))
            });
            let (prefix, stuck) = choices.next().expect("a shard on another node");
            script.set_stopped(stuck, &[Thread::Worker], true);
            let end_before = script.world.peers[SOURCE]
                .tcp()
                .expect("a session")
                .length();
            script.world.act(SOURCE, |peer, at| {
                for _ in 0..FLOOD_BYTES / 3600 {
                    let mut attributes = draw_attributes(&peer.profile, Family::Ipv4, at.dice);
                    attributes.communities = (100..1000).collect();
                    peer.announce(attributes, 0, &[prefix], at);
                }
            })?;
            script.world.run_for(millis(600))?;
            let tcp = script.world.peers[SOURCE].tcp().expect("a session");
            require!(
                tcp.has_delivered(end_before + (256 << 10)),
                "the story",
                "the flood has not begun"
            );
            require!(
                !tcp.has_delivered(end_before + MOST_TAKEN_BYTES),
                "I9",
                "the cluster keeps taking input that it cannot pass on"
            );
            script.set_stopped(stuck, &[Thread::Worker], false);
            script.world.run_for(seconds(1))
        },
    );
}
