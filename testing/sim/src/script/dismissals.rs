//! The cluster ends one session on purpose, and loses a node while it does. The peer must be told
//! why, its routes must go at once though it could restart gracefully, and nobody else may suffer.

use std::time::Duration;

use cluster::Lane;
use tracing::info;

use super::{Script, is_settled, revision_in_force};
use crate::{
    backbone::SEND_HOLD_TIME,
    check::{Verdict, require, sessions::Cause},
    machine::Thread,
    time::{micros, millis, seconds},
    world::{Moment, World},
};

/// Enough for a takeover and a lingering close, and much less than a peer's restart time.
const SOON: Duration = seconds(6);
/// KEEPALIVEs alone fill the largest receive buffer within this time.
const FILLING_TIME: Duration = seconds(4000);

const MOMENTS: [Moment; 4] = [
    Moment::Message(Lane::Journal),
    Moment::Update,
    Moment::Map,
    Moment::Ack,
];

impl Script {
    pub(super) fn dismiss_somebody(&mut self) -> Verdict {
        let peer = self.dice.within(0..self.world.peers.len());
        let profile = self.world.plan.peers[peer];
        self.world.checks.routes_lost(peer, self.world.now);
        // The UPDATEs of a flap are still on their way when the session ends.
        self.flap_others(peer)?;
        self.wait(micros(100)..millis(100))?;
        if profile.extras.must_read && profile.receive_buffer <= 8000 {
            self.outlast_send_hold_time(peer)?;
        } else if self.dice.percent(50) {
            self.disable(peer)?;
        } else {
            self.clear(peer)?;
        }
        self.converge()
    }

    fn flap_others(&mut self, peer: usize) -> Verdict {
        let mut others = self.world.sources().into_iter().filter(|&p| p != peer);
        others.try_for_each(|source| self.world.flap(source))
    }

    fn change_others_routes(&mut self, peer: usize) -> Verdict {
        let prefixes = self.world.plan.prefixes.clone();
        let mut others = self.world.sources().into_iter().filter(|&p| p != peer);
        others.try_for_each(|source| self.world.announce(source, &prefixes))
    }

    pub(super) fn expect_message(&mut self, peer: usize) -> String {
        // Every length up to the limit of 255 bytes, in characters of one byte and of two.
        let message = format!("p{peer:02}{}", "é".repeat(self.dice.within(0..127)));
        self.world.checks.sessions.dismissal = Some((peer, Cause::Shutdown(message.clone())));
        message
    }

    pub(super) fn owner(&self, peer: usize) -> Option<usize> {
        let world = &self.world;
        let map = world.machines[0].map(world.now)?;
        let slot = map.slot(map.slot_of(world.plan.peers[peer].end()))?;
        world.node_of(slot.owner)
    }

    /// Mostly it is the peer's owner that dies.
    fn strike(&mut self, peer: usize, moment: Moment) -> Verdict {
        let owner = self.owner(peer);
        self.await_moment(moment)?;
        if self.world.plan.nodes >= 3 {
            let victim = self.victim(owner);
            self.kill(victim);
            self.wait(millis(5)..seconds(2))?;
            self.start_all()?;
        }
        self.wait_until(is_settled)
    }

    fn disable(&mut self, peer: usize) -> Verdict {
        let (disabled, node) = (Some((peer, self.expect_message(peer))), self.victim(None));
        let change = self.revise(node, |revision| revision.disabled.clone_from(&disabled));
        self.world.machines[node].submit(change, self.world.now);
        self.world.wake(node, Thread::Control, micros(0));
        let moment = self.dice.pick(&MOMENTS);
        self.strike(peer, moment)?;
        self.world.run_for(SOON)?;
        // The order itself may have died with the node.
        if self.world.plan.revisions[revision_in_force(&self.world)].disabled != disabled {
            let change = self.revise(node, |revision| revision.disabled = disabled);
            self.confirm(node, change)?;
        }
        self.wait_at_most(SOON, |world| {
            was_told(world, peer)?;
            let is_out = world.peers[peer].heard().is_none();
            require!(is_out, "shutdown message", "p{peer} is in though disabled");
            world.has_expired(peer)
        })?;
        let change = self.revise(node, |revision| revision.disabled = None);
        self.confirm(node, change)
    }

    fn clear(&mut self, peer: usize) -> Verdict {
        let message = self.expect_message(peer);
        self.world.peers[peer].away_until = self.world.now + seconds(900);
        self.order_clear(peer, &message);
        let moment = self.dice.pick(&MOMENTS);
        self.strike(peer, moment)?;
        self.world.run_for(SOON)?;
        // An order that had not committed may have died with the owner, but then all is as it was.
        if was_told(&self.world, peer).is_err() {
            let alive = self.world.peers[peer].heard() > Some(self.world.now - seconds(2));
            require!(
                alive,
                "shutdown message",
                "p{peer} was dropped without a word"
            );
            self.order_clear(peer, &message);
        }
        self.wait_at_most(SOON, |world| {
            was_told(world, peer)?;
            world.has_expired(peer)
        })?;
        self.world.act(peer, |peer, at| peer.away_until = at.now)
    }

    fn order_clear(&mut self, peer: usize, message: &str) {
        let (address, world) = (self.world.plan.peers[peer].end(), &mut self.world);
        for node in 0..world.machines.len() {
            if world.machines[node].clear(address, message) {
                info!("* n{node} clears p{peer}");
                world.wake(node, Thread::Worker, micros(0));
            }
        }
    }

    /// The peer goes on sending KEEPALIVEs, and never reads again.
    fn outlast_send_hold_time(&mut self, peer: usize) -> Verdict {
        info!("p{peer} goes deaf");
        self.world.checks.sessions.dismissal = Some((peer, Cause::Deafness));
        let never = self.world.now + 2 * FILLING_TIME;
        (self.world).act(peer, |peer, _| {
            (peer.stalled_until, peer.away_until) = (never, never)
        })?;
        for _ in 0..1 + 1000 / self.world.plan.prefixes.len() {
            self.flap_others(peer)?;
            self.world.run_for(millis(10))?;
        }
        self.wait(seconds(5)..seconds(26))?;
        self.strike(peer, Moment::ShutWindow)?;
        while let Some(tcp) = self.world.peers[peer].tcp() {
            // The timer stands still during faults.
            let health = &self.world.checks.health;
            let since = tcp.advanced.max(health.last_map).max(health.last_trouble);
            require!(
                self.world.now < since + SEND_HOLD_TIME + SOON,
                "send hold timer",
                "p{peer} has taken no byte since {since:?}, and still has its session"
            );
            // Merged flaps may have sent it nothing, and KEEPALIVEs alone outlast a run's events.
            if tcp.advanced + millis(200) > self.world.now {
                self.change_others_routes(peer)?;
            }
            self.world.run_for(millis(200))?;
        }
        self.wait_at_most(SOON, |world| world.has_expired(peer))?;
        (self.world).act(peer, |peer, at| {
            (peer.stalled_until, peer.away_until) = (at.now, at.now)
        })
    }
}

pub(super) fn was_told(world: &World, peer: usize) -> Verdict {
    let told = world.checks.sessions.dismissal.is_none();
    require!(told, "shutdown message", "p{peer} has not been told");
    Ok(())
}
