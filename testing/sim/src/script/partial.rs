//! Ports and links that fail in part, while a connected majority can still reach every peer (P8).
//!
//! Each lasts longer than the hold time, so a session that is not kept ends, which fails the run.
//! Routes must also go on flowing: the peers' tables are compared before the repair.

use std::time::Duration;

use tracing::info;

use super::Script;
use crate::{
    check::Verdict,
    network::{
        defect::{Defect, Scope},
        fabric::RACKS,
        links::{LANES, Loss},
        router,
    },
    plan::Plan,
    time::{millis, seconds},
};

/// A third of the hold time.
const LONGEST_OUTAGE: Duration = seconds(3);
/// More than IPv6's least MTU, and less than a full segment.
const LARGE_BYTES: usize = 1300;

impl Script {
    pub(super) fn partial_fault(&mut self) -> Verdict {
        self.world.checks.health.settled = None;
        self.world.workload.pace = Some(millis(self.dice.pick(&[50, 200])));
        self.wait(millis(10)..millis(500))?;
        match self.dice.within(0..10) {
            0..6 => {
                let node = self.aim()?;
                let defect = self.draw_defect(node);
                self.endure(defect)?
            }
            6 | 7 => self.shared_defect()?,
            _ => self.lossy_links()?,
        }
        self.world.workload.stop();
        self.converge()?;
        // A fabric chooses the node by itself.
        if !self.world.plan.routed && self.dice.percent(30) {
            let peer = self.dice.within(0..self.world.peers.len());
            if !self.has_bfd(peer) {
                self.lose_flow_before_its_vip(peer)?;
            }
        }
        Ok(())
    }

    /// Nobody reconnects meanwhile: of a peer that has no session, the cluster cannot know.
    pub(super) fn lose_flow_before_its_vip(&mut self, peer: usize) -> Verdict {
        let (world, holder) = (&self.world, self.world.router.vip_holder(peer));
        let defect = Defect {
            nodes: Vec::from_iter(world.machines.iter().position(|it| Some(it.mac) == holder)),
            outward: false,
            inward: true,
            scope: Scope::FlowToVip(world.peers[peer].profile.end()),
            over: 0,
            percent: 100,
        };
        self.endure(defect)?;
        self.converge()
    }

    /// A fault that drops only such a peer's packets rightly ends its session.
    fn has_bfd(&self, peer: usize) -> bool {
        self.world.plan.peers[peer].extras.bfd.is_some()
    }

    fn other_than(&mut self, node: usize) -> usize {
        (node + self.dice.within(1..self.world.plan.nodes)) % self.world.plan.nodes
    }

    fn draw_defect(&mut self, node: usize) -> Defect {
        let other = self.other_than(node);
        let peer = self.dice.within(0..self.world.peers.len());
        let scopes = [
            Scope::All,
            Scope::All,
            Scope::Ipv4,
            Scope::Ipv6,
            Scope::With(self.world.machines[other].mac),
            Scope::With(router::MAC),
            match self.has_bfd(peer) {
                true => Scope::All,
                false => Scope::Flow(self.world.peers[peer].profile.end()),
            },
        ];
        let (outward, inward) = self
            .dice
            .pick(&[(true, true), (true, false), (false, true)]);
        let scope = self.dice.pick(&scopes);
        let (over, percent) = match scope {
            Scope::Flow(_) => (0, 100),
            _ => self
                .dice
                .pick(&[(0, 100), (0, 100), (LARGE_BYTES, 100), (0, 40)]),
        };
        Defect {
            nodes: self.behind_one_link(node),
            outward,
            inward,
            scope,
            over,
            percent,
        }
    }

    /// A node's port, or under `routed` perhaps its rack's link to the spine. No rack may hold half of the nodes.
    fn behind_one_link(&mut self, node: usize) -> Vec<usize> {
        let Plan { nodes, routed, .. } = self.world.plan;
        let rack = Vec::from_iter((node % RACKS..nodes).step_by(RACKS));
        match routed && rack.len() * 2 < nodes && self.dice.percent(50) {
            true => rack,
            false => vec![node],
        }
    }

    /// A small MTU without ICMP, or a short outage, at all nodes at once.
    fn shared_defect(&mut self) -> Verdict {
        let is_outage = self.dice.percent(50);
        let defect = Defect {
            nodes: self.shuffled_nodes(),
            outward: true,
            // Only our ICMP makes these peers send smaller segments, or resend after an outage.
            inward: self.world.plan.wake_peers && self.dice.percent(70),
            scope: Scope::All,
            over: if is_outage { 0 } else { LARGE_BYTES },
            percent: 100,
        };
        if !is_outage {
            return self.endure(defect);
        }
        info!("* {defect:?}");
        self.world.defect = Some(defect);
        self.wait(millis(100)..LONGEST_OUTAGE)?;
        self.world.defect = None;
        Ok(())
    }

    pub(super) fn endure(&mut self, defect: Defect) -> Verdict {
        info!("* {defect:?}");
        self.world.defect = Some(defect);
        self.flap_past_the_hold_time()?;
        self.world.workload.stop();
        self.wait_for_the_routes()?;
        info!("* the port is repaired");
        self.world.defect = None;
        Ok(())
    }

    pub(super) fn wait_for_the_routes(&mut self) -> Verdict {
        self.wait_until(|world| world.compare_tables_except(&[]))
    }

    /// The nodes of a zone, counted on from that of `node`.
    pub(super) fn zone(&self, node: usize, further: usize) -> Vec<usize> {
        let zones = self.world.plan.zones.unwrap_or(self.world.plan.nodes);
        Vec::from_iter(((node + further) % zones..self.world.plan.nodes).step_by(zones))
    }

    /// Loses all that some nodes send to some others, or only their large packets.
    pub(super) fn break_data_paths(&mut self, from: &[usize], to: &[usize], only_large: bool) {
        info!("* packets from {from:?} to {to:?} are lost; only large ones: {only_large}");
        for (&from, &to) in from.iter().flat_map(|a| to.iter().map(move |b| (a, b))) {
            match only_large {
                true => _ = self.world.links.small_mtu.insert((from, to)),
                false => self.world.links.cut(from, to),
            }
        }
    }

    /// The zone of `node` fails in part, towards the next zone or towards both others.
    fn sick_zone(&mut self, node: usize) -> Verdict {
        let (zone, mut others) = (self.zone(node, 0), self.zone(node, 1));
        if self.dice.percent(70) {
            others.extend(self.zone(node, 2));
        }
        let (outward, inward) = (self.dice).pick(&[(true, true), (true, false), (false, true)]);
        let only_large = self.dice.percent(70);
        for (is_broken, from, to) in [(outward, &zone, &others), (inward, &others, &zone)] {
            if is_broken {
                self.break_data_paths(from, to, only_large);
            }
        }
        self.flap_past_the_hold_time()?;
        self.heal();
        Ok(())
    }

    fn lossy_links(&mut self) -> Verdict {
        let node = self.aim()?;
        let Plan { nodes, zones, .. } = self.world.plan;
        if zones.is_some() && self.zone(0, 0).len() * 2 < nodes && self.dice.percent(70) {
            return self.sick_zone(node);
        }
        let flow = Loss::Flow(self.other_than(node), self.dice.pick(&LANES));
        let loss = self
            .dice
            .pick(&[Loss::Large, Loss::LargeInward, Loss::Percent(40), flow]);
        info!("* the links of n{node} lose packets: {loss:?}");
        self.world.links.loss = Some((node, loss));
        self.flap_past_the_hold_time()?;
        self.world.links.loss = None;
        Ok(())
    }

    /// A flap makes full segments in both directions.
    fn flap_past_the_hold_time(&mut self) -> Verdict {
        let source = self.dice.pick(&self.world.sources());
        self.wait(millis(1)..seconds(1))?;
        self.world.flap(source)?;
        self.wait(seconds(10)..seconds(13))
    }
}
