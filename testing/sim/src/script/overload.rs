//! More work than the links can carry or the processors can do, and nothing else wrong.

use std::time::Duration;

use bgp::Family;
use tracing::info;

use super::{LOOK_INTERVAL, Script};
use crate::{
    check::{Verdict, require},
    ledger::draw_attributes,
    plan::Role,
    time::{Time, millis, seconds},
    world::World,
};

/// These all but fill a plain UPDATE.
const COMMUNITIES: u32 = 880;
/// Above any that a policy adds.
const FIRST_COMMUNITY: u32 = 40_000;
/// KEEPALIVEs are a second apart.
const LONGEST_SILENCE: Duration = seconds(3);

impl World {
    /// Gives every node a NIC of this speed, or one that takes no time.
    pub(crate) fn cap_nics(&mut self, mbit_s: Option<u64>, serve_peers: bool) {
        info!("* cards carry {mbit_s:?} Mbit/s, also for peers: {serve_peers}");
        for nic in &mut self.links.nics {
            (nic.mbit_s, nic.serves_peers) = (mbit_s, serve_peers);
        }
    }

    /// Has the NICs of the running nodes state this speed, rightly or not.
    pub(crate) fn state_nic_speeds(&mut self, mbit_s: u64) {
        info!("* NICs state {mbit_s} Mbit/s");
        let processes = self.machines.iter_mut().flat_map(|it| &mut it.process);
        for worker in processes.flat_map(|it| &mut it.workers) {
            worker.set_nic_speed(std::num::NonZeroU32::new(mbit_s as u32));
        }
    }

    /// A source announces so many prefixes with large attributes, each in an UPDATE of its own.
    pub(crate) fn flood(&mut self, source: usize, count: usize) -> Verdict {
        let all = self.plan.prefixes.iter().copied();
        let prefixes = Vec::from_iter(all.filter(|it| it.family() == Family::Ipv4).take(count));
        self.act(source, |peer, at| {
            for some in prefixes.chunks(1) {
                let mut attributes = draw_attributes(&peer.profile, Family::Ipv4, at.dice);
                attributes.communities = (FIRST_COMMUNITY..FIRST_COMMUNITY + COMMUNITIES).collect();
                if peer.profile.role != Role::External {
                    attributes.local_pref = Some(200);
                }
                peer.announce(attributes, 0, some, at);
            }
        })
    }

    /// I12: every peer that reads keeps hearing from the cluster.
    pub(crate) fn check_silences(&self, longest: Duration, since: Time) -> Verdict {
        let reading = self.peers.iter().enumerate();
        for (number, peer) in reading.filter(|(_, peer)| peer.stalled_until <= since) {
            let silence = peer.heard().map(|heard| self.now - heard.max(since));
            require!(
                silence <= Some(longest),
                "I12",
                "p{number} has heard nothing for {silence:?}"
            );
        }
        Ok(())
    }
}

impl Script {
    /// One source floods narrow links and slow processors. Sometimes a node dies in the midst of it.
    pub(super) fn overload(&mut self) -> Verdict {
        let (mbit_s, serve_peers) = (self.dice.pick(&[30, 100, 1000]), self.dice.percent(50));
        self.world.cap_nics(Some(mbit_s), serve_peers);
        // No die is cast for this, so that older seeds keep their course.
        let stated = [0, mbit_s, mbit_s / 2, mbit_s * 50][self.world.now.as_micros() as usize % 4];
        self.world.state_nic_speeds(stated);
        self.world.links.distance = millis(self.dice.pick(&[0, 0, 10]));
        for machine in &mut self.world.machines {
            machine.time_for_a_byte = Duration::from_nanos(self.dice.pick(&[2, 10, 30]));
        }
        self.world.workload.pace = Some(millis(50));
        let source = self.dice.pick(&self.world.sources());
        let since = self.world.now;
        info!("p{source} floods");
        for _ in 0..self.dice.within(1..4) {
            self.world.flood(source, 160)?;
            for _ in 0..self.dice.within(1..30) {
                self.world.run_for(LOOK_INTERVAL)?;
                self.world.check_silences(LONGEST_SILENCE, since)?;
            }
        }
        if self.world.plan.nodes >= 3 && self.dice.percent(40) {
            self.world.flood(source, 160)?;
            self.death()?;
        }
        self.world.workload.stop();
        self.converge()?;
        self.world.cap_nics(None, false);
        self.world.state_nic_speeds(0);
        self.world.links.distance = Duration::ZERO;
        Ok(())
    }
}
