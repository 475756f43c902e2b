//! Scenario files: the peers, the table, and a list of phases.
//!
//! A phase is a list of steps at given times. It ends when every peer holds the right table, and is
//! judged before the next begins.

use std::num::NonZeroU8;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rand::prelude::*;
use rand::seq::SliceRandom;
use serde::Deserialize;

use super::machines;
use crate::limits::Limits;
use crate::world::{Peer, PeersShape, Spread, TableShape};
use crate::{RunArgs, Steering};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Scenario {
    pub(super) nodes: usize,
    #[serde(default)]
    pub(super) steering: Steering,
    /// What is special about the routers, under `routed` steering.
    #[serde(default)]
    pub(super) fabric: Vec<rig::FabricOption>,
    /// Whether the router spreads packets over one door for each node, or uses just one.
    #[serde(default)]
    pub(super) many_doors: bool,
    /// How many zones the nodes are dealt to.
    #[serde(default)]
    pub(super) zones: usize,
    /// Delay, loss and the like that are part of the network, written as faults are.
    #[serde(default)]
    pub(super) links: Vec<rig::Fault>,
    /// What the nodes declare as their `link_mbit`, or 0.
    #[serde(default)]
    pub(super) link_mbit: u32,
    #[serde(default = "default_hold_time")]
    pub(super) hold_time: u16,
    /// Set by `--signed`.
    #[serde(skip)]
    pub(super) signed: bool,
    /// Set by `--sack-prompt` too.
    #[serde(default)]
    pub(super) tcp_sack_prompt: bool,
    /// Whether the border routers get addresses that all have one owner.
    #[serde(default)]
    pub(super) gather_border_routers: bool,
    /// Whether to check every segment too. That is too slow for large scenarios.
    #[serde(default)]
    pub(super) capture: bool,
    /// Whether the run goes on after a phase that failed by losing sessions.
    #[serde(default)]
    pub(super) keep_going: bool,
    /// How many times its value after half of the phases the peak memory may be at the end.
    pub(super) memory_growth_limit: Option<f64>,
    /// The run fails if it is still waiting for the reflector after so long.
    pub(super) time_limit_s: Option<u64>,
    draw: Option<Draw>,
    #[serde(default)]
    pub(super) limits: Limits,
    pub(super) peers: PeersShape,
    #[serde(default)]
    pub(super) table: TableShape,
    #[serde(rename = "phase")]
    pub(super) phases: Vec<Phase>,
}

/// The least and the most of some sizes, between which the seed chooses. Paths keep their ratio to prefixes.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Draw {
    nodes: [usize; 2],
    clients: [usize; 2],
    prefixes: [usize; 2],
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Phase {
    pub(super) name: String,
    pub(super) steps: Vec<Step>,
    /// The only steering under which it is run.
    steering: Option<Steering>,
    /// Whether sessions may end, as in a partition. Their peers reconnect and announce again.
    #[serde(default)]
    pub(super) may_drop: bool,
    /// Whether the slow clients stall for longer than the memory budget allows, and so may get needless UPDATEs.
    #[serde(default)]
    pub(super) past_budget: bool,
    /// Whether a node must be taken out of service. That shows that the lab can count that.
    #[serde(default)]
    pub(super) deposes: bool,
    /// Whether nothing can pass until its last `heal`, so that delays are also counted from then.
    #[serde(default)]
    pub(super) outage: bool,
    #[serde(default = "once")]
    pub(super) repeat: usize,
}

#[derive(Debug, Deserialize)]
pub(super) struct Step {
    /// Seconds into the phase. A step that takes time delays the later ones, but never the input.
    #[serde(default)]
    pub(super) at: f64,
    #[serde(flatten)]
    pub(super) action: Action,
}

#[derive(Debug, Deserialize)]
#[serde(tag = "do", rename_all = "kebab-case", deny_unknown_fields)]
pub(super) enum Action {
    /// Every source announces all that it carries, at once or evenly over some time.
    Load {
        #[serde(default)]
        seconds: f64,
    },
    /// `rate` prefix updates a second, whose propagation is measured unless it says otherwise.
    Churn {
        rate: u64,
        seconds: f64,
        spread: Spread,
        #[serde(default)]
        untimed: bool,
    },
    /// `rate` changes a second to prefixes that have one path. They are timed from the first of the
    /// phase's other steps until the last of those, or the last UPDATE about another prefix.
    Bystanders {
        rate: u64,
        seconds: f64,
    },
    /// The primary upstream sends this many prefix updates, as fast as they are taken.
    Flood {
        updates: usize,
    },
    /// The primary upstream closes its session, and comes back without routes until `flap-up`.
    EndSession,
    /// The primary upstream withdraws this many prefixes for which it is best.
    FlapDown {
        prefixes: usize,
    },
    FlapUp,
    /// Every best path is withdrawn.
    Peel,
    /// Prefixes with one path get another source, and lose the first a moment later.
    HandOver {
        seconds: f64,
    },
    /// An MRT file from the folder that `STRATUS_CORPUS` names.
    Replay {
        file: PathBuf,
        #[serde(default)]
        seconds: f64,
    },
    /// The clients that are not early connect: all, or this many of the near and of the far ones.
    Join {
        near: Option<usize>,
        far: Option<usize>,
    },
    Leave,
    /// `rate` hosts a second end their sessions and come back, each at most once. The `dead_share` of
    /// them fall silent for 4 s instead of closing. Hosts that churn in the phase are left alone.
    Reconnect {
        rate: u64,
        seconds: f64,
        #[serde(default)]
        dead_share: f64,
    },
    /// Half of the slow clients that are connected stop reading, and half trickle. Or they read at
    /// rates between these two, with as many in each factor of ten.
    SlowDown {
        read_mb_s: Option<[f64; 2]>,
    },
    SpeedUp,
    /// A fault as in `stratus-lab fault`. A node may also be `same`, for those of the last fault,
    /// `not-NODE`, for the one after it, or `zone-of-NODE`, for all in its zone.
    Fault {
        what: String,
        /// The primary upstream stops in mid-message, and the fault follows on the ACK.
        #[serde(default)]
        mid_message: bool,
    },
    /// Some nodes, named as in a fault, get a processor only now and then.
    Starve {
        nodes: String,
        seconds: f64,
    },
    /// A node's worker thread stands still, while its heartbeats go on.
    StickWorker {
        node: String,
        seconds: f64,
    },
    /// On some nodes, named as in a fault, each thread stalls at random for up to `longest_ms`, `percent` of
    /// the time. `threads` has the beginnings of their names, by default of those that carry routes or packets.
    Stall {
        nodes: String,
        longest_ms: u64,
        percent: NonZeroU8,
        seconds: f64,
        #[serde(default = "data_threads")]
        threads: Vec<String>,
    },
    /// From now on, all that a node sends shares one link of this speed, with a queue this long.
    Cap {
        mbit_s: u64,
        queue_ms: u64,
    },
    /// Adds a comment to the configuration. Every later `settle` fails if a node lacks it.
    Configure,
    /// Waits until a BMP collector has all that the tables have now. The first such step adds that
    /// collector to the configuration that the run began with.
    Collect,
    /// Does so with the cost of a next hop that no route has, so that every path is imported again.
    Reimport,
    /// Adds a term that matches no route to each import policy.
    EditImport,
    /// Waits until the cluster has restored all copies.
    Settle,
    /// Takes a node out of the configuration, stops it once it has left, and waits as `settle` does.
    RemoveNode {
        node: usize,
    },
    /// Undoes that, with an empty disk.
    AddNode {
        node: usize,
    },
    /// Waits until the cluster has moved sessions so that no node has more.
    AwaitSpread {
        most_sessions: usize,
    },
    /// Drains and restarts every node in turn.
    Roll,
    /// Moves the sessions to a second cluster, or back.
    Upgrade {
        dies: Option<rig::Mishap>,
    },
    /// Changes one setting each for some peers. Just the sessions that `config diff` lists must end.
    ChangePeers,
    /// Sends SIGTERM to all nodes at once, and starts each again when it has left.
    RestartAll,
    /// Drains, stops and restarts nodes at random, without waiting, and then puts everything back.
    Maintain {
        seconds: f64,
        /// Whether as many nodes as the cluster can take are killed first.
        #[serde(default)]
        deaths: bool,
    },
    /// Random faults of one node at a time, each put right before the next.
    Chaos {
        seconds: f64,
    },
    /// Only makes the phase last.
    Wait,
}

fn default_hold_time() -> u16 {
    9
}

fn data_threads() -> Vec<String> {
    ["worker", "encoder", "sender", "forwarder"]
        .map(String::from)
        .into()
}

fn once() -> usize {
    1
}

pub(super) fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

impl Scenario {
    /// The scenario in `text`, as the command line changes it.
    pub(super) fn read(args: &RunArgs, text: &str) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        if let Some(draw) = scenario.draw {
            let mut rng = StdRng::seed_from_u64(args.seed);
            let mut between = |[least, most]: [usize; 2]| rng.random_range(least..=most.max(least));
            scenario.nodes = between(draw.nodes);
            scenario.peers.clients = between(draw.clients);
            scenario.table.resize(between(draw.prefixes));
        }
        if let Some(prefixes) = args.prefixes {
            scenario.table.resize(prefixes);
        }
        if let Some(name) = &args.until {
            let last = scenario.phases.iter().position(|it| it.name == *name);
            (scenario.phases)
                .truncate(1 + last.with_context(|| format!("no phase is called {name}"))?);
        }
        scenario.peers.policies = args.policies.unwrap_or(scenario.peers.policies);
        scenario.nodes = args.nodes.unwrap_or(scenario.nodes);
        scenario.steering = args.steering.unwrap_or(scenario.steering);
        let steering = scenario.steering;
        (scenario.phases).retain(|phase| phase.steering.is_none_or(|it| it == steering));
        scenario.fabric = args.fabric.clone().unwrap_or(scenario.fabric);
        scenario.time_limit_s = args.time_limit.or(scenario.time_limit_s);
        scenario.signed = args.signed;
        scenario.link_mbit = args.link_mbit.unwrap_or(scenario.link_mbit);
        scenario.tcp_sack_prompt |= args.sack_prompt;
        scenario.peers.clients = args.clients.unwrap_or(scenario.peers.clients);
        if let Some(nodes) = args.machines.nodes() {
            scenario.nodes = nodes;
            machines::check(args, &scenario)?;
        }
        let reconnects = |it: &Phase| it.has(|it| matches!(it, Action::Reconnect { .. }));
        anyhow::ensure!(
            scenario.table.sets_per_host == 1 || !scenario.phases.iter().any(reconnects),
            "`reconnect` needs `sets_per_host = 1`"
        );
        scenario.choose_faults(args)?;
        Ok(scenario)
    }

    /// Leaves out the phases with a fault that `--part` does not name, or `--faults` does not draw.
    fn choose_faults(&mut self, args: &RunArgs) -> Result<()> {
        let has_fault = |phase: &Phase| phase.has(|action| matches!(action, Action::Fault { .. }));
        let faults = self.phases.iter().filter(|it| has_fault(it));
        let mut names: Vec<String> = faults.map(|it| it.name.clone()).collect();
        for part in &args.parts {
            anyhow::ensure!(names.contains(part), "{part} is none of {names:?}");
        }
        names.retain(|name| args.parts.is_empty() || args.parts.contains(name));
        names.shuffle(&mut StdRng::seed_from_u64(args.seed));
        names.truncate(args.faults.unwrap_or(usize::MAX));
        (self.phases).retain(|phase| !has_fault(phase) || names.contains(&phase.name));
        Ok(())
    }
}

impl Action {
    /// The clients that connect in this step.
    pub(super) fn joiners<'a>(&self, peers: &'a [Peer]) -> Vec<&'a Peer> {
        let &Self::Join { near, far } = self else {
            return Vec::new();
        };
        let some = |is_far, most: Option<usize>| {
            let late = peers.iter().filter(move |it| it.late && it.far == is_far);
            late.take(most.unwrap_or(usize::MAX))
        };
        some(false, near).chain(some(true, far)).collect()
    }
}

impl Phase {
    pub(super) fn churns(&self) -> bool {
        self.has(|action| matches!(action, Action::Churn { .. } | Action::Bystanders { .. }))
    }

    pub(super) fn has(&self, test: impl Fn(&Action) -> bool) -> bool {
        self.steps.iter().any(|step| test(&step.action))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_scenario_file_parses() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        for file in std::fs::read_dir(folder)
            .unwrap()
            .map(|entry| entry.unwrap().path())
        {
            let text = std::fs::read_to_string(&file).unwrap();
            if !text.lines().any(|line| line.starts_with("kind")) {
                let parsed = toml::from_str::<Scenario>(&text);
                assert!(parsed.is_ok(), "{}: {parsed:?}", file.display());
            }
        }
    }
}
