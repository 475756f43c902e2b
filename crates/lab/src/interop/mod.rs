//! The `interop` scenario: real routers as peers.
//!
//! BIRD, FRR and GoBGP each run twice, as a client and in an AS of their own with a TTL of 1. Each
//! router has one session for each family, of which it opens one and the reflector the other. All
//! announce routes, and all must hold the others' routes, as their own command lines report them.
//! Then each node in turn is killed, so every session loses its owner, while the routes change.

mod bird;
mod frr;
mod gobgp;
mod router;

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use rig::{Fault, FaultKind, NodeRef, Plan, Rig};
use serde::Deserialize;
use serde_json::Value;

use crate::RunArgs;
use crate::capture::Capture;
use crate::patience::{PATIENCE, eventually};
use crate::report::{PhaseReport, Report, Violation};
use router::{Daemon, Router};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Scenario {
    #[serde(rename = "kind")]
    _kind: String,
    nodes: usize,
    doors: usize,
}

struct Run<'a> {
    rig: &'a Rig,
    daemons: Vec<(Router, Box<dyn Daemon + 'a>)>,
    /// Counts the changes of routes.
    round: u8,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, text: &str) -> Result<Report> {
    let scenario: Scenario = toml::from_str(text)?;
    let routers = Router::all();
    let rig = Rig::start(Plan {
        target: args.target.playing(router::reflector(&routers)),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: scenario.doors,
        racks: 0,
    })?;
    let capture = Capture::start(&rig)?;
    let daemons = routers.into_iter().map(|r| Ok((r, r.start(&rig)?)));
    let mut run = Run {
        rig: &rig,
        daemons: daemons.collect::<Result<_>>()?,
        round: 0,
        report: Report::default(),
    };
    let outcome = run.phases();
    let mut report = run.report;
    let failure = outcome.err().map(|error| format!("{error:#}"));
    report
        .violations
        .extend(failure.map(|f| Violation::new("P3", f)));
    report.violations.extend(capture.finish()?);
    report.note_end_of(&rig)?;
    Ok(report)
}

impl Run<'_> {
    fn phases(&mut self) -> Result<()> {
        self.phase("join", Self::change_routes)?;
        let sessions = eventually(|| self.connections_once_all_are_up())?;
        let outcome = self.later_phases();
        let now = connections(self.rig)?;
        for lost in sessions.difference(&now) {
            self.report.sessions_lost += 1;
            let detail = format!("the connection {lost} is gone");
            self.report.violations.push(Violation::new("P1", detail));
        }
        outcome
    }

    fn later_phases(&mut self) -> Result<()> {
        self.phase("change", Self::change_routes)?;
        self.phase("refresh", Self::refresh)?;
        if self.rig.nodes() < 3 {
            return Ok(());
        }
        let rig = self.rig;
        for node in 0..rig.nodes() {
            let nodes = vec![NodeRef::Number(node)];
            let inject = |kind| {
                rig.inject(&Fault {
                    kind,
                    nodes: nodes.clone(),
                })
            };
            self.phase(&format!("kill-{node}"), |run| {
                inject(FaultKind::Kill)?;
                run.change_routes()
            })?;
            inject(FaultKind::Restart)?;
            rig.wait_settled(PATIENCE)?;
        }
        // A session whose KEEPALIVEs stopped with a takeover would end now.
        thread::sleep(Duration::from_secs(u64::from(router::HOLD_TIME_S) + 1));
        self.phase("after", Self::change_routes)
    }

    fn phase(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let rig = self.rig;
        let phase = PhaseReport::measure(name, rig, || {
            work(self)?;
            eventually(|| self.check_routes())
        })?;
        self.report.phases.push(phase);
        Ok(())
    }

    fn change_routes(&mut self) -> Result<()> {
        self.round += 1;
        for (router, daemon) in &mut self.daemons {
            let (old, new) = (router.prefixes(self.round - 1), router.prefixes(self.round));
            daemon.originate(&old, &new).context(*router)?;
        }
        Ok(())
    }

    fn refresh(&mut self) -> Result<()> {
        for (router, daemon) in &self.daemons {
            daemon.refresh().context(*router)?;
        }
        Ok(())
    }

    fn check_routes(&mut self) -> Result<()> {
        let mut checked = 0;
        for (router, daemon) in &self.daemons {
            let sources = self.daemons.iter().map(|(source, _)| source);
            let expected: BTreeSet<_> = sources
                .filter(|source| *source != router)
                .flat_map(|source| source.routes_as_seen_by(router, self.round))
                .collect();
            let held = BTreeSet::from_iter(daemon.routes().context(*router)?);
            let (missing, extra) = (expected.difference(&held), held.difference(&expected));
            if held != expected {
                let log = fs::read_to_string(router.folder(self.rig).join("log"))?;
                bail!(
                    "{router} lacks {:?} and has {:?}; it last logged: {:?}",
                    Vec::from_iter(missing.take(2)),
                    Vec::from_iter(extra.take(2)),
                    Vec::from_iter(log.lines().rev().take(3)),
                );
            }
            checked += held.len() as u64;
        }
        self.report.advertisements_checked += checked;
        Ok(())
    }

    fn connections_once_all_are_up(&self) -> Result<BTreeSet<String>> {
        let connections = connections(self.rig)?;
        let called = connections.iter().filter(|c| c.contains(":179 to")).count();
        ensure!(
            (called, connections.len()) == (self.daemons.len(), 2 * self.daemons.len()),
            "each router should have called once, and been called once: {connections:?}"
        );
        Ok(connections)
    }
}

/// The established BGP connections, as the routers' kernel lists them.
pub(crate) fn connections(rig: &Rig) -> Result<BTreeSet<String>> {
    let mut list = rig::tool("ss", "iproute2")?;
    list.args([
        "-Htn",
        "state",
        "established",
        "( sport = :179 or dport = :179 )",
    ]);
    let rows = rig.peers().output(list, "")?;
    let ends = |row: &str| Vec::from_iter(row.split_whitespace().skip(2)).join(" to ");
    Ok(rows.lines().map(ends).collect())
}

/// A string, a number or a list of them as plain words, and nothing as none.
fn words(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) => Vec::from_iter(items.iter().map(words)).join(" "),
        other => other.to_string(),
    }
}
