//! What a run found, for people and as JSON.
//!
//! The promises are gates: a run passes only if `violations` is empty. The figures are printed
//! either way, because they help to find out what went wrong.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::by_peer::ByPeer;

/// The verdict on one run of one scenario.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Report {
    pub(crate) scenario: String,
    pub(crate) target: String,
    pub(crate) seed: u64,
    pub(crate) nodes: usize,
    pub(crate) passed: bool,
    /// Why the scenario could not be run here, if it was not.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) skipped: Option<String>,
    pub(crate) violations: Vec<Violation>,
    pub(crate) sessions_lost: usize,
    pub(crate) longest_silence_s: f64,
    /// From a fault until a busy session flowed again, both ways.
    pub(crate) longest_takeover_s: f64,
    pub(crate) peak_node_rss_mib: f64,
    pub(crate) advertisements_checked: u64,
    /// Announcements of the route that a peer held, and withdrawals of what it did not hold.
    pub(crate) repeats: u64,
    pub(crate) needless_withdrawals: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) links: Option<Links>,
    pub(crate) phases: Vec<PhaseReport>,
}

/// The network of a run across machines, as measured from the checker's host.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Links {
    pub(crate) machines: usize,
    pub(crate) mtu: u16,
    /// Of one TCP connection from each machine in turn.
    pub(crate) slowest_mbit_s: f64,
    pub(crate) median_mbit_s: f64,
    /// To the farthest machine with peers, when the network is quiet.
    pub(crate) round_trip_ms: f64,
    /// The most by which a time of arrival may be wrong: half a round trip, and a phase's drift.
    pub(crate) clock_error_ms: f64,
}

impl fmt::Display for Links {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} machines, MTU {}; one connection carries {:.0} Mbit/s (slowest {:.0}); \
             round trip {:.2} ms; clocks within {:.2} ms",
            self.machines,
            self.mtu,
            self.median_mbit_s,
            self.slowest_mbit_s,
            self.round_trip_ms,
            self.clock_error_ms
        )
    }
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Violation {
    /// `P1` to `P5`, or an invariant such as `I8`.
    pub(crate) promise: String,
    pub(crate) detail: String,
}

impl Violation {
    pub(crate) fn new(promise: &str, detail: impl Into<String>) -> Self {
        Self {
            promise: promise.to_owned(),
            detail: detail.into(),
        }
    }
}

/// The figures of one phase.
#[derive(Debug, Default, Serialize)]
pub(crate) struct PhaseReport {
    pub(crate) name: String,
    /// From the start of the phase until the last client held the right table.
    pub(crate) converged_s: f64,
    /// Processor time of the reflector, all nodes together.
    pub(crate) cpu_s: f64,
    /// That time over the phase's length, which ends with its last step, ACK or UPDATE.
    pub(crate) busy_cores: f64,
    /// Processor time of the simulated peers, to show that they are not what is measured.
    pub(crate) lab_cpu_s: f64,
    pub(crate) bytes_to_peers: u64,
    pub(crate) bytes_between_nodes: u64,
    /// The most memory that any node has held up to the end of the phase.
    pub(crate) peak_node_rss_mib: f64,
    /// How often a node was taken out of service, rightly or not.
    pub(crate) depositions: usize,
    /// How many of those hit a node that no fault had singled out.
    pub(crate) healthy_depositions: usize,
    /// The sessions that had another owner after a node was added or removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) sessions_moved_percent: Option<f64>,
    /// The most export policies that one node's clients had at the end, if the scenario bounds that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) policies_per_node: Option<usize>,
    /// How often a node that stayed in service lost its ingress addresses.
    pub(crate) ingress_failovers: usize,
    pub(crate) sessions_lost: usize,
    /// The longest time between two messages to one peer.
    pub(crate) longest_silence_s: f64,
    /// The same as `converged_s` for the clients that read at full speed, if others never do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) prompt_clients_s: Option<f64>,
    /// From the start of a join until half of the clients held the table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) median_client_s: Option<f64>,
    /// From when near clients joined far ones, until they all held the table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) near_clients_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) takeover_s: Option<f64>,
    /// The longest time that a `settle` step waited for the cluster to restore all copies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) settled_s: Option<f64>,
    /// The longest time for which a busy session did not flow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) longest_pause_s: Option<f64>,
    /// The most bytes that a joining client got, over its table perfectly packed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) packing: Option<f64>,
    /// How long the large event lasted, beside which bystanders were timed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) disturbance_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) by_peer: Option<ByPeer>,
    #[serde(flatten)]
    pub(crate) propagation: Option<Propagation>,
    #[serde(flatten)]
    pub(crate) relay: Option<RelayReport>,
}

/// What the lab's own relays did, which delay and lose packets. If they fell behind, the network was
/// worse than the scenario says.
#[derive(Debug, Serialize)]
pub(crate) struct RelayReport {
    relay_packets: u64,
    /// Packets that were lost because a fault said so.
    relay_lost: u64,
    /// Frames that were lost because a relay had no room.
    relay_dropped: u64,
    /// How long after its time a frame was passed on.
    relay_late_p99_ms: f64,
    relay_late_max_ms: f64,
    relay_cpu_s: f64,
    /// Whether nothing was dropped, and 99% of frames were less than a millisecond late.
    relay_kept_up: bool,
}

impl RelayReport {
    /// Nothing, if no packet passed a relay.
    pub(crate) fn of(relays: &rig::RelayCounters) -> Option<Self> {
        let late_ms = |percentile| relays.lateness_us.value_at_percentile(percentile) as f64 / 1e3;
        (relays.packets > 0).then(|| Self {
            relay_packets: relays.packets,
            relay_lost: relays.lost,
            relay_dropped: relays.dropped,
            relay_late_p99_ms: late_ms(99.0),
            relay_late_max_ms: late_ms(100.0),
            relay_cpu_s: relays.cpu_s,
            relay_kept_up: relays.dropped == 0 && late_ms(99.0) < 1.0,
        })
    }
}

impl fmt::Display for RelayReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} packets, {} lost as told, {} dropped; late by {:.2} ms (p99), {:.1} ms (max); cpu {:.1} s",
            self.relay_packets,
            self.relay_lost,
            self.relay_dropped,
            self.relay_late_p99_ms,
            self.relay_late_max_ms,
            self.relay_cpu_s
        )?;
        f.write_str(if self.relay_kept_up {
            ""
        } else {
            "; FELL BEHIND"
        })
    }
}

/// Time from when a change was due at its source until a client held it or a later result.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Propagation {
    pub(crate) samples: u64,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) p999_ms: f64,
    /// Over the changes due from 50 ms before a fault until 1 s after it. Of several faults, the worst.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) fault_p99_ms: Option<f64>,
    /// Over other peers' changes to other routes, due while something large went on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) bystander_p99_ms: Option<f64>,
    /// Over the clients of the nodes that did not stall, where others did.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) other_nodes_p99_ms: Option<f64>,
    /// The slowest sample, where changes due before the end of an outage are timed from then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) max_after_outage_ms: Option<f64>,
    #[serde(flatten)]
    pub(crate) behind: Option<Behind>,
    pub(crate) worst_client_p99_ms: f64,
    pub(crate) max_ms: f64,
    /// Pairs of a percentile and its milliseconds, for plots.
    pub(crate) distribution: Vec<(f64, f64)>,
    /// The slowest sample, in milliseconds, among the changes due in each tenth of a second.
    pub(crate) timeline_max_ms: Vec<f64>,
}

/// The same for slow clients, from when each had read what its socket held when the change was due.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Behind {
    pub(crate) behind_samples: u64,
    pub(crate) behind_p50_ms: f64,
    pub(crate) behind_p99_ms: f64,
    pub(crate) behind_max_ms: f64,
    /// The fewest routes that any of them was sent after the last timed change was due, which shows that all were behind.
    pub(crate) behind_least_routes: usize,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            scenario,
            target,
            nodes,
            seed,
            ..
        } = self;
        if let Some(reason) = &self.skipped {
            return writeln!(f, "{scenario}: SKIPPED, {reason}");
        }
        writeln!(
            f,
            "\n{scenario} against {target}, {nodes} node(s), seed {seed}\n"
        )?;
        writeln!(
            f,
            "{:<16}{:>11}{:>9}{:>7}{:>9}{:>11}{:>11}{:>9}{:>9}{:>10}{:>9}",
            "phase",
            "converged s",
            "cpu s",
            "cores",
            "lab cpu",
            "MB peers",
            "MB nodes",
            "p50 ms",
            "p99 ms",
            "worst p99",
            "max ms"
        )?;
        for phase in &self.phases {
            writeln!(f, "{phase}")?;
        }
        let relays = (self.phases.iter()).filter_map(|it| Some((&it.name, it.relay.as_ref()?)));
        for (index, (name, relay)) in relays.enumerate() {
            let heading = if index == 0 {
                "\nthe lab's relays\n"
            } else {
                ""
            };
            writeln!(f, "{heading}{name:<16} {relay}")?;
        }
        writeln!(
            f,
            "\nadvertisements checked  {}",
            self.advertisements_checked
        )?;
        writeln!(f, "repeats                 {}", self.repeats)?;
        writeln!(f, "needless withdrawals    {}", self.needless_withdrawals)?;
        writeln!(f, "sessions lost           {}", self.sessions_lost)?;
        writeln!(f, "longest silence         {:.2} s", self.longest_silence_s)?;
        writeln!(
            f,
            "longest takeover        {:.2} s",
            self.longest_takeover_s
        )?;
        writeln!(
            f,
            "peak node memory        {:.0} MiB\n",
            self.peak_node_rss_mib
        )?;
        self.links
            .iter()
            .try_for_each(|links| writeln!(f, "{links}"))?;
        for Violation { promise, detail } in &self.violations {
            writeln!(f, "{promise}: {detail}")?;
        }
        writeln!(
            f,
            "{scenario}: {}",
            if self.passed { "PASSED" } else { "FAILED" }
        )
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:<16}{:>11.2}{:>9.1}{:>7.1}{:>9.1}{:>11.1}{:>11.1}",
            self.name,
            self.converged_s,
            self.cpu_s,
            self.busy_cores,
            self.lab_cpu_s,
            self.bytes_to_peers as f64 / 1e6,
            self.bytes_between_nodes as f64 / 1e6
        )?;
        if let Some(Propagation {
            p50_ms,
            p99_ms,
            worst_client_p99_ms,
            max_ms,
            ..
        }) = &self.propagation
        {
            write!(
                f,
                " {p50_ms:>8.1} {p99_ms:>8.1} {worst_client_p99_ms:>9.1} {max_ms:>8.1}"
            )?;
        }
        write!(f, "{}", Remarks(self))
    }
}

impl PhaseReport {
    /// The figures in one line that needs no heading.
    pub(crate) fn in_words(&self) -> String {
        let times = (self.propagation.as_ref())
            .map(|it| format!("  p50 {:.1} ms  p99 {:.1} ms", it.p50_ms, it.p99_ms));
        format!(
            "cpu {:.1} s  {:.1} cores  {:.0} MB to peers  {:.0} MB between nodes  {:.0} MiB{}{}",
            self.cpu_s,
            self.busy_cores,
            self.bytes_to_peers as f64 / 1e6,
            self.bytes_between_nodes as f64 / 1e6,
            self.peak_node_rss_mib,
            times.unwrap_or_default(),
            Remarks(self)
        )
    }
}

/// The figures that only some phases have.
struct Remarks<'a>(&'a PhaseReport);

impl fmt::Display for Remarks<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(phase) = self;
        if phase.depositions > 0 {
            let (all, healthy) = (phase.depositions, phase.healthy_depositions);
            write!(f, "  {all} taken out ({healthy} healthy)")?;
        }
        if phase.ingress_failovers > 0 {
            write!(f, "  {} ingress failovers", phase.ingress_failovers)?;
        }
        if phase.sessions_lost > 0 {
            write!(f, "  {} sessions lost", phase.sessions_lost)?;
        }
        let timed = |figure: fn(&Propagation) -> _| phase.propagation.as_ref().and_then(figure);
        let extras = [
            (
                "behind p99",
                timed(|it| Some(it.behind.as_ref()?.behind_p99_ms)),
                " ms",
            ),
            ("fault p99", timed(|it| it.fault_p99_ms), " ms"),
            ("bystander p99", timed(|it| it.bystander_p99_ms), " ms"),
            ("other nodes' p99", timed(|it| it.other_nodes_p99_ms), " ms"),
            ("disturbance", phase.disturbance_s, " s"),
            ("after outage", timed(|it| it.max_after_outage_ms), " ms"),
            ("prompt clients", phase.prompt_clients_s, " s"),
            ("median client", phase.median_client_s, " s"),
            ("near clients", phase.near_clients_s, " s"),
            ("packing", phase.packing, "x"),
            ("takeover", phase.takeover_s, " s"),
            ("settled", phase.settled_s, " s"),
            ("longest pause", phase.longest_pause_s, " s"),
        ];
        extras
            .iter()
            .try_for_each(|(name, value, unit)| match value {
                Some(value) => write!(f, "  {name} {value:.3}{unit}"),
                None => Ok(()),
            })
    }
}
