//! The `services` scenarios: a carrier's PEs exchange VPN and EVPN routes under RT-constrain.
//!
//! The `workload` and a `script` for each phase are drawn beforehand. Each `host` thread plays some PEs, and a `judge`
//! checks every route that one of them is sent against its whole table. A phase ends when all tables are right.

mod host;
mod judge;
mod script;
mod wire;
mod workload;

use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rig::{Fault, Group, NodeRef, Peer, Plan, Rig, Role, Speaker};
use serde::Deserialize;

use self::host::{Command, HOLD_TIME_S, Host};
use self::judge::Findings;
use self::script::{Action, Script};
use self::workload::{Shape, Workload};
use crate::by_peer::{ByPeer, PeerEnd};
use crate::limits::Limits;
use crate::reflector::ASN;
use crate::report::{PhaseReport, Propagation, Report};
use crate::wait::{TIME_LIMIT, within};
use crate::{RunArgs, Target};

const FAMILIES: [&str; 6] = [
    "ipv4",
    "vpnv4",
    "vpnv6",
    "evpn",
    "ipv4-flowspec",
    "rt-constrain",
];
/// Input that is given all at once may take so long to be acknowledged.
const INPUT_TIME: Duration = Duration::from_secs(30);
/// All tables must stay right for so long.
const LINGER: Duration = Duration::from_millis(300);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    #[serde(default)]
    shape: Shape,
    /// The share of its PEs, of their VPNs, and of the burst's rate.
    scale: f64,
    #[serde(default)]
    limits: Limits,
    phase: Vec<Phase>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Phase {
    name: String,
    /// Default: its name.
    #[serde(rename = "do")]
    action: Option<Action>,
    /// The length of a burst.
    #[serde(default)]
    seconds: f64,
    /// For how many seconds from its start every PE reads only 40 KB a second.
    #[serde(default)]
    slow_seconds: f64,
    /// Each with its time in seconds. In these, `same` names the nodes of the last fault.
    #[serde(default)]
    faults: Vec<(f64, String)>,
    /// What is done once the tables are right. The cluster must then settle.
    afterwards: Option<String>,
}

struct Run<'a> {
    rig: &'a Rig,
    workload: &'a Workload,
    reports_by_peer: bool,
    hosts: Vec<Sender<Command<'a>>>,
    /// The nodes of the last fault, in words.
    same: String,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let scale = args
        .clients
        .map_or(scenario.scale, |it| it as f64 / scenario.shape.pes() as f64);
    ensure!(
        (0.01..=2.0).contains(&scale),
        "the scale must be 0.01 to 2, and is {scale}"
    );
    ensure!(
        args.target == Target::Stratus,
        "only Stratus is set up for these families"
    );
    let (mut workload, mut scripts, mut phases) = (
        Workload::new(scenario.shape, scale, args.seed),
        Vec::new(),
        Vec::new(),
    );
    for phase in &scenario.phase {
        let action = phase
            .action
            .map_or_else(|| toml::Value::from(&*phase.name).try_into(), Ok)?;
        if args.parts.is_empty() || args.parts.contains(&phase.name) || action == Action::Connect {
            scripts.push(Script::draw(
                &mut workload,
                scripts.last(),
                action,
                phase.seconds,
            ));
            phases.push((phase, action));
        }
    }
    let rig = start_rig(args.nodes.unwrap_or(scenario.nodes), &workload)?;
    // With a multiple of three, the PEs that take the most would all be in a few threads.
    let threads = (thread::available_parallelism()?.get() / 2 / 6 * 6 + 1).max(2);
    let mut report = thread::scope(|scope| {
        let (hosts, mailboxes): (Vec<_>, Vec<_>) = (0..threads).map(|_| mpsc::channel()).unzip();
        let start = |(number, commands)| {
            let (rig, workload, hosts) = (&rig, &workload, hosts.clone());
            scope.spawn(move || {
                rig.peers().enter()?;
                Host::new(workload, number, hosts)?.run(&commands)
            })
        };
        let threads = Vec::from_iter(mailboxes.into_iter().enumerate().map(start));
        let mut run = Run {
            rig: &rig,
            workload: &workload,
            reports_by_peer: args.by_peer,
            hosts,
            same: String::new(),
            report: Report::default(),
        };
        let played =
            (phases.iter().zip(&scripts)).try_for_each(|(&phase, script)| run.play(phase, script));
        run.hosts.iter().for_each(|it| _ = it.send(Command::Stop));
        (threads.into_iter()).try_for_each(|it| it.join().expect("no host panics"))?;
        played.map(|()| run.report)
    })?;
    report.violations.extend(scenario.limits.check(&report));
    report.note_end_of(&rig)?;
    Ok(report)
}

fn start_rig(nodes: usize, workload: &Workload) -> Result<Rig> {
    let group = Group {
        hold_time: HOLD_TIME_S,
        families: Some(&FAMILIES),
        ..Group::new("edges", Role::Client)
    };
    let peers = workload.pes.iter().map(|pe| Peer {
        address: pe.address.into(),
        asn: ASN,
        group: group.name.clone(),
    });
    Rig::start(Plan {
        target: rig::Target::Stratus(Speaker {
            asn: ASN,
            peers: peers.collect(),
            groups: vec![group],
            igp_costs: Vec::new(),
        }),
        nodes,
        doors: nodes,
        racks: 0,
        layout: rig::Layout::default(),
    })
}

impl<'a> Run<'a> {
    fn ask<T>(&self, command: impl Fn(Sender<T>) -> Command<'a>) -> Result<Vec<T>> {
        let (answer, answers) = mpsc::channel();
        self.hosts
            .iter()
            .for_each(|it| _ = it.send(command(answer.clone())));
        drop(answer);
        let all = Vec::from_iter(answers);
        ensure!(all.len() == self.hosts.len(), "a thread of PEs has failed");
        Ok(all)
    }

    /// Adds the findings of all hosts to the report, and returns their sum.
    fn collect(&mut self, command: impl Fn(Sender<Findings>) -> Command<'a>) -> Result<Findings> {
        let mut all = Findings::new(Default::default());
        self.ask(command)?.into_iter().for_each(|it| all.merge(it));
        let report = &mut self.report;
        report.violations.append(&mut all.violations);
        report.advertisements_checked += all.advertisements;
        report.repeats += all.repeats;
        report.needless_withdrawals += all.needless_withdrawals;
        report.sessions_lost += all.sessions_lost;
        report.longest_silence_s = report
            .longest_silence_s
            .max(all.longest_silence.as_secs_f64());
        Ok(all)
    }

    /// Finds a fault's nodes now, as that takes time.
    fn resolve(&mut self, text: &str) -> Result<Fault> {
        let mut fault: Fault = text.replace("same", &self.same).parse()?;
        let nodes = self.rig.resolve_all(&fault.nodes)?;
        self.same = Vec::from_iter(nodes.iter().map(usize::to_string)).join(" ");
        fault.nodes = nodes.into_iter().map(NodeRef::Number).collect();
        Ok(fault)
    }

    /// After a violation the tables are unknown, so no further phase is played.
    fn play(&mut self, (phase, action): (&Phase, Action), script: &'a Script) -> Result<()> {
        let first_fault = phase.faults.first().map(|it| Duration::from_secs_f64(it.0));
        let around = first_fault
            .map(|at| at.saturating_sub(Duration::from_millis(50))..at + Duration::from_secs(1));
        let findings = || Box::new(Findings::new(around.clone().unwrap_or_default()));
        if !self.report.violations.is_empty() {
            return Ok(());
        }
        self.collect(|answer| Command::Prepare(script, findings(), answer))?;
        let faults = phase
            .faults
            .iter()
            .map(|(at, text)| Ok((*at, self.resolve(text)?)));
        let (faults, lab_cpu_us) = (faults.collect::<Result<Vec<_>>>()?, crate::peers::cpu_us());
        let depositions = || anyhow::Ok(self.rig.counters()?.depositions.iter().sum::<usize>());
        let before = depositions()?;
        let slow_for = Duration::from_secs_f64(phase.slow_seconds);
        let mut start_us = 0;
        let mut figures = PhaseReport::measure(&phase.name, self.rig, || {
            start_us = crate::peers::now_us();
            self.await_end(script, slow_for, &faults)
        })?;
        figures.depositions = depositions()? - before;
        figures.lab_cpu_s = (crate::peers::cpu_us() - lab_cpu_us) as f64 / 1e6;
        let findings = self.collect(Command::Finish)?;
        let ends_s = findings.last_routes.iter().map(Duration::as_secs_f64);
        figures.converged_s = ends_s.clone().fold(0.0, f64::max);
        if self.reports_by_peer {
            let addresses = self.workload.pes.iter().map(|pe| pe.address.into());
            let ends = ends_s.map(|last_update_s| PeerEnd {
                last_update_s,
                ..PeerEnd::default()
            });
            figures.by_peer = Some(ByPeer::new(self.rig, start_us, None, addresses.zip(ends))?);
        }
        figures.sessions_lost = findings.sessions_lost;
        figures.longest_silence_s = findings.longest_silence.as_secs_f64();
        figures.propagation = propagation(&findings, action);
        eprintln!(
            "    ended after {:.2} s: {}",
            figures.converged_s,
            figures.in_words()
        );
        self.report.phases.push(figures);
        if let Some(text) = &phase.afterwards {
            self.rig.inject(&self.resolve(text)?)?;
        }
        self.rig
            .wait_settled(TIME_LIMIT)
            .with_context(|| format!("after `{}`", phase.name))
    }

    /// Starts a phase, and returns when the tables are right or time is up.
    fn await_end(
        &self,
        script: &Script,
        slow_for: Duration,
        faults: &[(f64, Fault)],
    ) -> Result<()> {
        let start = Instant::now();
        self.hosts
            .iter()
            .for_each(|it| _ = it.send(Command::Start { start, slow_for }));
        for (at, fault) in faults {
            thread::sleep(Duration::from_secs_f64(*at).saturating_sub(start.elapsed()));
            self.rig.inject(fault)?;
        }
        let last = script.orders.last().map_or(Duration::ZERO, |it| it.at);
        thread::sleep(last.max(slow_for).saturating_sub(start.elapsed()));
        // The hosts say what is left undone.
        _ = within(INPUT_TIME + TIME_LIMIT, || {
            for pause in [LINGER, Duration::ZERO] {
                let done = self.ask(Command::IsDone)?;
                ensure!(
                    done.contains(&None) || !done.contains(&Some(false)),
                    "not yet"
                );
                thread::sleep(pause);
            }
            Ok(())
        });
        Ok(())
    }
}

fn propagation(findings: &Findings, action: Action) -> Option<Propagation> {
    let [all, around_fault] = &findings.delays_us;
    let ms = |of: &hdrhistogram::Histogram<u64>, percentile| {
        of.value_at_percentile(percentile) as f64 / 1e3
    };
    (!all.is_empty()).then(|| Propagation {
        samples: all.len(),
        p50_ms: ms(all, 50.0),
        p99_ms: ms(all, 99.0),
        p999_ms: ms(all, 99.9),
        max_ms: ms(all, 100.0),
        fault_p99_ms: (!around_fault.is_empty()).then(|| ms(around_fault, 99.0)),
        bystander_p99_ms: (action == Action::MassWithdraw).then(|| ms(all, 99.0)),
        ..Propagation::default()
    })
}
