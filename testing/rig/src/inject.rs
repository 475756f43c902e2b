//! Making faults happen.
//!
//! A takeover is timed from its fault, so each fault does the part that others can notice first,
//! for all its nodes, and reads the clock then. Slow work, such as waiting for a large process to
//! be torn down, comes after. Name nodes by number when the moment matters: finding `leader` takes
//! an HTTP request.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;

use crate::address::node_name;
use crate::network::{Drops, segment_port};
use crate::node::{Disk, Node, State};
use crate::racks::Racks;
use crate::rig::lock;
use crate::{Fault, FaultKind, Rig};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// A fault that has happened.
#[derive(Clone, Debug)]
pub struct Applied {
    /// When it took effect. For a cut or loss, the moment from which it surely holds.
    pub at: Instant,
    /// The nodes that it hit.
    pub nodes: Vec<usize>,
}

impl Rig {
    /// Makes a fault happen. Restarts return once the process runs, not once it is ready.
    pub fn inject(&self, fault: &Fault) -> Result<Applied> {
        let mut nodes = self.resolve_all(&fault.nodes)?;
        if matches!(fault.kind, FaultKind::Kill | FaultKind::Crash)
            && crate::upgrade::precedes_deaths()
            && self.program.is_cluster()
        {
            self.upgrade(None).and_then(|()| self.upgrade(None))?;
        }
        let at = match fault.kind {
            FaultKind::Kill => self.power_off(&nodes),
            FaultKind::KillRack => self.power_off_racks(&mut nodes),
            FaultKind::KillRouter => self.in_racks(&nodes, |racks, node| racks.power_off(node, 1)),
            FaultKind::Impostor => self.in_racks(&nodes, |racks, node| {
                racks.add_impostor(node, &self.network.switch)
            }),
            FaultKind::Dampen => self.fabric()?.dampen().map(|()| Instant::now()),
            FaultKind::Upgrade => self.upgrade(None).map(|()| Instant::now()),
            FaultKind::Crash => self.crash(&nodes),
            FaultKind::Pause => self.each(&nodes, |n| n.signal(Signal::SIGSTOP, State::Paused)),
            FaultKind::Resume => self.each(&nodes, |n| n.signal(Signal::SIGCONT, State::Running)),
            FaultKind::Restart => self.restart(&nodes, |_| Ok(())),
            FaultKind::WipeRestart => self.restart(&nodes, Disk::wipe),
            FaultKind::StaleRestart => self.restart(&nodes, Disk::roll_back),
            FaultKind::CorruptRestart => self.restart(&nodes, Disk::corrupt),
            FaultKind::FillDisk => self.each(&nodes, |node| node.disk.fill()),
            FaultKind::Term => self.terminate(&nodes),
            FaultKind::TermRestart => self.restart_gently(&nodes),
            FaultKind::Drain => self.order(&nodes, "drain"),
            FaultKind::Undrain => self.order(&nodes, "undrain"),
            FaultKind::Partition => self.partition(&nodes),
            FaultKind::Cut => self.cut(pairs(&nodes).flat_map(|(a, b)| [(a, b), (b, a)])),
            FaultKind::CutOneWay => self.cut(pairs(&nodes)),
            FaultKind::CutPeerLink => self.set_peer_links_cut(&nodes, true),
            FaultKind::DownPeerLink => self.set_carriers(&nodes, "down"),
            FaultKind::Loss(percent) => self.filter(|drops| drops.loss_percent = percent),
            FaultKind::Impair(impairment) => self.impair_links(impairment, &nodes, false),
            FaultKind::Heal => self.heal(),
        }?;
        Ok(Applied { at, nodes })
    }

    /// The nodes that cuts keep from hearing a majority, themselves included.
    pub fn minority(&self) -> Vec<usize> {
        let cuts = &lock(&self.drops).cuts;
        let heard_by = |to| (0..self.nodes()).filter(move |&from| !cuts.contains(&(from, to)));
        let lacks_majority = |&node: &usize| 2 * heard_by(node).count() <= self.nodes();
        (0..self.nodes()).filter(lacks_majority).collect()
    }

    fn each(&self, nodes: &[usize], act: impl Fn(&mut Node) -> Result<()>) -> Result<Instant> {
        nodes.iter().try_for_each(|&n| act(&mut self.node(n)))?;
        Ok(Instant::now())
    }

    /// Stops the process before pulling the cables, and kills it after, so that neither it nor
    /// its kernel gets a last word.
    fn power_off(&self, nodes: &[usize]) -> Result<Instant> {
        let at = self.each(nodes, |node| node.signal(Signal::SIGSTOP, State::Paused))?;
        self.each(nodes, |node| {
            node.state = State::PoweredOff;
            node.set_cables()
        })?;
        nodes.iter().for_each(|&node| self.node(node).reap());
        Ok(at)
    }

    /// Widens `nodes` to all that die.
    fn power_off_racks(&self, nodes: &mut Vec<usize>) -> Result<Instant> {
        *nodes = self.fabric()?.neighbours(nodes);
        let at = self.power_off(nodes)?;
        self.in_racks(nodes, |racks, node| racks.power_off(node, usize::MAX))?;
        Ok(at)
    }

    pub(crate) fn fabric(&self) -> Result<&Racks> {
        self.racks
            .as_ref()
            .context("only `routed` steering has racks")
    }

    fn in_racks(
        &self,
        nodes: &[usize],
        act: impl Fn(&Racks, usize) -> Result<()>,
    ) -> Result<Instant> {
        let (racks, at) = (self.fabric()?, Instant::now());
        nodes.iter().try_for_each(|&node| act(racks, node))?;
        Ok(at)
    }

    fn crash(&self, nodes: &[usize]) -> Result<Instant> {
        let at = self.each(nodes, |node| {
            node.note_peak();
            node.signal(Signal::SIGKILL, State::Crashed)
        })?;
        nodes.iter().for_each(|&node| self.node(node).reap());
        Ok(at)
    }

    fn restart(&self, nodes: &[usize], alter: impl Fn(&Disk) -> Result<()>) -> Result<Instant> {
        let at = self.crash(nodes)?;
        self.each(nodes, |node| alter(&node.disk))?;
        nodes.iter().try_for_each(|&node| self.start_node(node))?;
        Ok(at)
    }

    fn terminate(&self, nodes: &[usize]) -> Result<Instant> {
        self.each(nodes, |node| {
            node.note_peak();
            node.signal(Signal::SIGTERM, State::Leaving)
        })
    }

    /// One node may be unable to leave until another is back.
    fn restart_gently(&self, nodes: &[usize]) -> Result<Instant> {
        let (at, mut staying) = (self.terminate(nodes)?, nodes.to_vec());
        while !staying.is_empty() {
            ensure!(
                at.elapsed() < DRAIN_TIMEOUT,
                "nodes {staying:?} still run {DRAIN_TIMEOUT:?} after SIGTERM"
            );
            thread::sleep(Duration::from_millis(5));
            for node in staying.extract_if(.., |node| !self.has_process(*node)) {
                self.start_node(node)?;
            }
        }
        Ok(at)
    }

    fn order(&self, nodes: &[usize], verb: &str) -> Result<Instant> {
        let at = Instant::now();
        for &node in nodes {
            let path = format!("/v1/nodes/{}/{verb}", node_name(node));
            self.ask("POST", &path, |_| Ok(()))?;
        }
        Ok(at)
    }

    fn partition(&self, side: &[usize]) -> Result<Instant> {
        let others = (0..self.nodes()).filter(|node| !side.contains(node));
        self.cut(others.flat_map(|a| side.iter().flat_map(move |&b| [(a, b), (b, a)])))
    }

    fn cut(&self, links: impl Iterator<Item = (usize, usize)>) -> Result<Instant> {
        self.filter(|drops| drops.cuts.extend(links))
    }

    fn filter(&self, change: impl FnOnce(&mut Drops)) -> Result<Instant> {
        let mut drops = lock(&self.drops);
        change(&mut drops);
        self.network.filter(&drops)?;
        Ok(Instant::now())
    }

    fn set_peer_links_cut(&self, nodes: &[usize], cut: bool) -> Result<Instant> {
        self.each(nodes, |node| {
            node.peer_link_cut = cut;
            node.set_cables()
        })
    }

    fn set_carriers(&self, nodes: &[usize], state: &str) -> Result<Instant> {
        let line = |&node| format!("link set {} {state}\n", segment_port(node));
        self.network
            .switch
            .ip(&String::from_iter(nodes.iter().map(line)))?;
        Ok(Instant::now())
    }

    /// Returns the moment before the first frame could pass again.
    fn heal(&self) -> Result<Instant> {
        let (at, all) = (Instant::now(), Vec::from_iter(0..self.nodes()));
        self.set_carriers(&all, "up")?;
        self.network
            .wait_for_ports(|port| !port.contains("NO-CARRIER"))?;
        self.set_peer_links_cut(&all, false)?;
        self.filter(|drops| *drops = Drops::default())?;
        lock(&self.hooks).heal(&self.network.switch)?;
        if let Some(racks) = &self.racks {
            racks.remove_impostors()?;
            self.running()
                .into_iter()
                .try_for_each(|node| racks.power_on(node))?;
        }
        Ok(at)
    }
}

fn pairs(nodes: &[usize]) -> impl Iterator<Item = (usize, usize)> {
    nodes.windows(2).map(|pair| (pair[0], pair[1]))
}
