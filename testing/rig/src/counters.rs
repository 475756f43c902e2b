//! What a run costs, as the kernel counts it, and which nodes the logs say were taken out of service.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::Rig;
use crate::address::node_name;
use crate::network::{UPLINK, mesh_port, segment_port};

/// The unit of times in `/proc`, the same on every Linux that Rust supports.
const TICKS_PER_S: f64 = 100.0;

/// If the nodes ever word it otherwise, the phases that say `deposes` fail.
const DEPOSITION: &str = "taking a node out of service";

/// Totals since the rig started. Subtract two readings for a phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// CPU time of all nodes, dead ones included.
    pub cpu_s: f64,
    /// The most memory that each node has held in any of its lives.
    pub peak_rss_mib: Vec<f64>,
    /// Frames delivered to peers, with headers.
    pub bytes_to_peers: u64,
    /// Frames from node to node: those on the mesh, and peers' frames that a door handed on.
    pub bytes_between_nodes: u64,
    /// For each node, how often a leader has decided to take it out of service, rightly or not.
    pub depositions: Vec<usize>,
    /// How often a leader has taken only the ingress addresses from a node.
    pub ingress_failovers: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    cpu_ticks: u64,
    pub(crate) peak_rss_kib: u64,
}

impl Usage {
    pub(crate) fn of(pid: u32) -> Self {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        let (stat, status) = (read("stat"), read("status"));
        let after_name = stat.rsplit(')').next().unwrap_or_default();
        let user_and_system = after_name.split_whitespace().skip(11).take(2);
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        Self {
            cpu_ticks: user_and_system.flat_map(str::parse::<u64>).sum(),
            peak_rss_kib: peak
                .and_then(|peak| peak.split_whitespace().next()?.parse().ok())
                .unwrap_or(0),
        }
    }

    /// The usage of this life and the next together.
    pub(crate) fn then(self, next: Self) -> Self {
        Self {
            cpu_ticks: self.cpu_ticks + next.cpu_ticks,
            peak_rss_kib: self.peak_rss_kib.max(next.peak_rss_kib),
        }
    }
}

impl Rig {
    /// The nodes that this one has decided to take out of service, once for each time.
    pub fn taken_out_by(&self, leader: usize) -> Vec<usize> {
        let log = self.log_tail(leader, usize::MAX);
        let named = |line: &str| {
            let is_named = |&node: &usize| line.contains(&format!("\"{}\"", node_name(node)));
            // A line that names nobody must still be counted.
            (0..self.nodes()).find(is_named).unwrap_or(leader)
        };
        let lines = log.lines().filter(|line| line.contains(DEPOSITION));
        lines.map(named).collect()
    }

    /// Reads the counters.
    pub fn counters(&self) -> Result<Counters> {
        let usage: Vec<_> = (0..self.nodes()).map(|n| self.node(n).usage()).collect();
        let table = self.network.switch.read_proc("dev")?;
        let bytes_to_peers = interface_counters(&table, UPLINK)?.sent_bytes;
        let mut bytes_from_nodes = 0;
        for port in (0..self.nodes()).flat_map(|node| [mesh_port(node), segment_port(node)]) {
            bytes_from_nodes += interface_counters(&table, &port)?.received_bytes;
        }
        // The ports are not read in one instant, so the difference can dip while frames flow.
        let between = bytes_from_nodes.saturating_sub(bytes_to_peers);
        let earlier = self.bytes_between_nodes.fetch_max(between, Relaxed);
        let mut depositions = vec![0; self.nodes()];
        for node in (0..self.nodes()).flat_map(|leader| self.taken_out_by(leader)) {
            depositions[node] += 1;
        }
        Ok(Counters {
            cpu_s: usage.iter().map(|u| u.cpu_ticks).sum::<u64>() as f64 / TICKS_PER_S,
            peak_rss_mib: usage
                .iter()
                .map(|u| u.peak_rss_kib as f64 / 1024.0)
                .collect(),
            bytes_to_peers,
            bytes_between_nodes: between.max(earlier),
            depositions,
            ingress_failovers: (0..self.nodes())
                .map(|it| {
                    // The second is what 4833e38c logs.
                    let log = self.log_tail(it, usize::MAX);
                    let lines = ["moving the ingress addresses off", "moving the doors off"];
                    lines
                        .map(|line| log.matches(line).count())
                        .iter()
                        .sum::<usize>()
                })
                .sum(),
        })
    }
}

pub(crate) struct InterfaceCounters {
    received_bytes: u64,
    sent_bytes: u64,
    pub(crate) unsent_frames: u64,
}

/// One interface's row in `/proc/net/dev`.
pub(crate) fn interface_counters(table: &str, interface: &str) -> Result<InterfaceCounters> {
    let (_, row) = table
        .lines()
        .filter_map(|line| line.split_once(':'))
        .find(|(name, _)| name.trim() == interface)
        .with_context(|| format!("{interface} is gone"))?;
    let column = |index| {
        row.split_whitespace()
            .nth(index)
            .unwrap_or_default()
            .parse()
    };
    Ok(InterfaceCounters {
        received_bytes: column(0)?,
        sent_bytes: column(8)?,
        unsent_frames: column(11)?,
    })
}
