//! A peer with BFD dies without a word, and its routes must go long before its hold timer expires.
//!
//! That no living peer is given up needs no script: under every other fault, it would break P1.

use std::time::Duration;

use tracing::info;

use super::{LOOK_INTERVAL, Script, outages::NEVER};
use crate::{
    check::{Verdict, require},
    machine::Thread,
    network::frame::Mac,
    peer::Farewell,
    plan::MORTAL_PEER,
    time::{micros, millis, seconds},
    world::World,
};

/// "In a fraction of a second."
const DETECTION: Duration = seconds(1);
/// A paused node is out of service after 2.1 s at the latest.
const DETECTION_IN_A_FAILOVER: Duration = seconds(4);
/// Detection is suspended for so long after an ingress address has moved.
const SUSPENSION: Duration = seconds(2);
/// The suspension that an earlier fault has caused is over by then.
const CALM: Duration = seconds(3);

impl World {
    /// The nodes to which the routers send peers' packets.
    fn ingress(&self) -> Vec<Mac> {
        let holders = (0..self.peers.len()).filter_map(|peer| self.router.vip_holder(peer));
        let routes = self.fabric.routes(self.now);
        (holders.chain(routes.map(|node| self.machines[node].mac))).collect()
    }
}

impl Script {
    pub(super) fn dead_peer(&mut self) -> Verdict {
        let prefixes = self.world.plan.prefixes.clone();
        self.world.announce(MORTAL_PEER, &prefixes)?;
        self.converge()?;
        self.wait_until(|world| {
            for peer in world
                .peers
                .iter()
                .filter(|it| it.profile.extras.bfd.is_some())
            {
                require!(peer.is_bfd_up(), "BFD", "p{} has no BFD", peer.number);
            }
            Ok(())
        })?;
        self.wait(CALM..CALM + seconds(1))?;
        let has_failover = self.world.plan.nodes >= 3 && self.dice.percent(60);
        let victim = has_failover.then(|| self.victim(self.owner(MORTAL_PEER)));
        let is_node_first = self.dice.percent(50);
        self.fail(victim.filter(|_| is_node_first))?;
        info!("p{MORTAL_PEER} dies");
        let died = self.world.now;
        self.world.act(MORTAL_PEER, |peer, at| {
            peer.leave(Farewell::Silence, at);
            peer.away_until = NEVER;
        })?;
        // Its kernel must not answer either.
        self.world.router.cut_off(MORTAL_PEER, NEVER);
        if !is_node_first {
            self.wait(micros(100)..millis(400))?;
            self.fail(victim)?;
        }
        let mut deadline = died + victim.map_or(DETECTION, |_| DETECTION_IN_A_FAILOVER);
        let mut ingress = self.world.ingress();
        while self.world.has_expired(MORTAL_PEER).is_err() {
            let now = self.world.now;
            if std::mem::replace(&mut ingress, self.world.ingress()) != ingress {
                deadline = deadline.max(now + SUSPENSION + DETECTION);
            }
            require!(
                now <= deadline,
                "BFD",
                "p{MORTAL_PEER} died at {died:?}, and its routes stay"
            );
            self.world.run_for(LOOK_INTERVAL)?;
        }
        info!("its routes have gone after {:?}", self.world.now - died);
        self.world.router.reconnect(MORTAL_PEER);
        (self.world).act(MORTAL_PEER, |peer, at| peer.away_until = at.now)?;
        self.resume_all();
        self.start_all()?;
        self.converge()
    }

    fn fail(&mut self, node: Option<usize>) -> Verdict {
        let Some(node) = node else {
            return Ok(());
        };
        self.world.checks.health.settled = None;
        match self.dice.percent(60) {
            true => self.kill(node),
            false => self.set_stopped(node, &Thread::BOTH, true),
        }
        self.wait(micros(100)..millis(400))
    }
}
