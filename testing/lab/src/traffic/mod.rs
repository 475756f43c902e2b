//! Runs a scenario of simulated peers, phase by phase.
//!
//! ```text
//! scenario ─► input ─► testbed (peers ⇄ reflector, faults) ─► recordings ─► checker ─► report
//! ```

mod converge;
mod faults;
mod figures;
mod growth;
mod ideal;
mod input;
mod locations;
mod machines;
mod maintenance;
mod phase;
mod prompt;
mod resets;
mod scenario;
mod testbed;
mod verdict;
mod windows;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::capture::Capture;
use crate::peers::PeerId;
use crate::report::{Report, Violation};
use crate::world::{self, Workload, World};
use crate::{RunArgs, Target};
use faults::Faults;
use machines::Partners;
pub(crate) use machines::{Machines, take_part};
use scenario::{Action, Scenario};
use testbed::Testbed;

const CONNECT_LIMIT: Duration = Duration::from_secs(30);

/// A run in progress.
struct Run {
    target: Target,
    start: Instant,
    time_limit: Duration,
    testbed: Testbed,
    world: World,
    workload: Workload,
    faults: Faults,
    growth: growth::Growth,
    /// The late clients that are connected.
    joined: BTreeSet<PeerId>,
    /// Whether a phase that has lost sessions still waits for them to return.
    keep_going: bool,
    reports_by_peer: bool,
    counts_policies: bool,
    scripts_written: u32,
    /// The peers whose sessions, and no others, `config diff` has said will end in this phase.
    listed_resets: Option<BTreeSet<IpAddr>>,
    report: Report,
}

/// Runs the scenario in `text`.
pub(crate) fn run(args: &RunArgs, text: &str) -> Result<Report> {
    let scenario = Scenario::read(args, text)?;
    for step in scenario.phases.iter().flat_map(|phase| &phase.steps) {
        if let Action::Replay { file, .. } = &step.action
            && let Err(reason) = input::corpus_file(file)
        {
            return Ok(Report {
                skipped: Some(reason.to_string()),
                ..Report::default()
            });
        }
    }

    let mut run = Run::start(args, &scenario, text)?;
    if let Err(error) = run.play(&scenario) {
        run.report
            .violations
            .push(Violation::new("run", format!("{error:#}")));
    }
    let excesses = scenario.limits.check(&run.report);
    run.report.violations.extend(excesses);
    if let Some(capture) = run.faults.capture.take() {
        // A capture that saw nothing must not hide why.
        let failed = |error| vec![Violation::new("run", format!("{error:#}"))];
        run.report
            .violations
            .extend(capture.finish().unwrap_or_else(failed));
    }
    if let Some(partners) = run.testbed.partners.take() {
        partners.dismiss(&mut run.report);
    }
    run.report.note_end_of(&run.testbed.rig)?;
    Ok(run.report)
}

impl Run {
    fn start(args: &RunArgs, scenario: &Scenario, text: &str) -> Result<Self> {
        let start = Instant::now();
        let has_locations = scenario.peers.locations > 0;
        ensure!(
            !has_locations || args.target == Target::Stratus,
            "only Stratus has locations"
        );
        ensure!(
            !scenario.peers.add_path || args.target == Target::Stratus,
            "only Stratus is tested with ADD-PATH"
        );
        let mut peers = world::populate(&scenario.peers)?;
        if args.target == Target::Frr {
            // It runs without an IGP.
            peers.iter_mut().for_each(|peer| peer.igp_cost = 0);
        }
        let site = args.machines.site(&peers)?;
        let mut testbed = Testbed::start(scenario, args.target, &peers, site.as_ref())?;
        if let Some(site) = &site {
            let fingerprint = machines::fingerprint(args, text);
            testbed.partners = Some(Partners::gather(site, &testbed.rig, fingerprint)?);
        }
        if scenario.gather_border_routers {
            testbed.gather_border_routers(&mut peers)?;
        }
        let (mut world, nodes) = (World::new(peers), testbed.rig.nodes());
        world.allow_frr_habits = args.target == Target::Frr;
        let capture = scenario
            .capture
            .then(|| Capture::start(&testbed.rig))
            .transpose()?;
        Ok(Self {
            target: args.target,
            start,
            time_limit: (scenario.time_limit_s).map_or(Duration::MAX, Duration::from_secs),
            testbed,
            workload: Workload::new(&mut world, &scenario.table, args.seed),
            world,
            faults: Faults::new(nodes, args.seed, capture),
            growth: Default::default(),
            joined: BTreeSet::new(),
            keep_going: scenario.keep_going,
            reports_by_peer: args.by_peer,
            counts_policies: scenario.limits.policies_per_node.is_some(),
            scripts_written: 0,
            listed_resets: None,
            report: Report {
                nodes,
                ..Report::default()
            },
        })
    }

    fn play(&mut self, scenario: &Scenario) -> Result<()> {
        if let Some(partners) = &mut self.testbed.partners {
            partners.settle()?;
        }
        self.testbed
            .connect(self.world.peers.iter().filter(|peer| !peer.late))?;
        let start = Instant::now();
        while let down @ 1.. = self.testbed.status()?.down {
            ensure!(
                start.elapsed() < CONNECT_LIMIT,
                "{down} sessions did not come up"
            );
            thread::sleep(Duration::from_millis(20));
        }
        let phases = scenario.phases.iter().enumerate();
        for (index, phase) in phases.flat_map(|(index, phase)| vec![(index, phase); phase.repeat]) {
            let converged = self.run_phase(index, phase)?;
            match &self.faults.capture {
                Some(capture) if phase.may_drop => capture.excuse_drops(),
                Some(capture) => capture.blame_closes(),
                None => {}
            }
            // The next phase would start from a table that the peers do not hold.
            if !converged {
                return Ok(());
            }
        }
        let lost = self.testbed.status()?.lost;
        ensure!(
            lost == 0,
            "{lost} sessions ended while the last phase was being judged"
        );
        let memory: Vec<_> = self
            .report
            .phases
            .iter()
            .map(|p| p.peak_node_rss_mib)
            .collect();
        if let (Some(limit), Some(end)) = (scenario.memory_growth_limit, memory.last()) {
            let half_way = memory[memory.len() / 2];
            ensure!(
                *end <= limit * half_way,
                "memory grew from {half_way:.0} to {end:.0} MiB"
            );
        }
        Ok(())
    }
}
