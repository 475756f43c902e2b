//! The `interop` scenario: real routers as peers.
//!
//! BIRD, FRR and GoBGP each run twice, as a client and in an AS of their own with a TTL of 1. Each
//! router has one session for each family, of which it opens one and the reflector the other. All
//! announce routes, and all must hold the others' routes, as their own command lines report them.
//! Then each node in turn is killed, so every session loses its owner, while the routes change.

mod bird;
pub(crate) mod blackout;
mod edge;
mod exabgp;
mod frr;
mod gobgp;
mod relay;
mod router;
pub(crate) mod services;
pub(crate) mod vpn;

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rig::{NodeRef, Plan, Rig};
use serde::Deserialize;
use serde_json::Value;

use crate::RunArgs;
use crate::capture::Capture;
use crate::report::{Report, Violation};
use crate::stepwise::{Stepwise, connections};
use crate::wait::eventually;
use router::{Daemon, Router};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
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

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let routers = Router::all();
    let rig = Rig::start(Plan {
        target: args.target.playing(router::reflector(&routers)),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: scenario.doors,
        racks: 0,
        layout: rig::Layout::default(),
    })?;
    let capture = Capture::start(&rig)?;
    let daemons = routers.into_iter().map(|r| Ok((r, r.start(&rig)?)));
    let mut run = Run {
        rig: &rig,
        daemons: daemons.collect::<Result<_>>()?,
        round: 0,
        report: Report::default(),
    };
    let mut report = run.play();
    report.violations.extend(capture.finish()?);
    report.note_end_of(&rig)?;
    Ok(report)
}

impl<'a> Stepwise<'a> for Run<'a> {
    fn rig(&self) -> &'a Rig {
        self.rig
    }

    fn report(&mut self) -> &mut Report {
        &mut self.report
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
                bail!(
                    "{router} lacks {:?} and has {:?}; it last logged: {:?}",
                    Vec::from_iter(missing.take(2)),
                    Vec::from_iter(extra.take(2)),
                    router.last_logged(self.rig),
                );
            }
            checked += held.len() as u64;
        }
        self.report.advertisements_checked += checked;
        Ok(())
    }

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
}

impl Run<'_> {
    fn later_phases(&mut self) -> Result<()> {
        self.phase("change", Self::change_routes)?;
        self.phase("refresh", Self::refresh)?;
        if self.rig.nodes() < 3 {
            return Ok(());
        }
        for node in 0..self.rig.nodes() {
            self.phase(&format!("kill-{node}"), |run| {
                run.kill(NodeRef::Number(node))?;
                run.change_routes()
            })?;
            self.restore(node)?;
        }
        // A session whose KEEPALIVEs stopped with a takeover would end now.
        thread::sleep(Duration::from_secs(u64::from(router::HOLD_TIME_S) + 1));
        self.phase("after", Self::change_routes)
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

/// A string, a number or a list of them as plain words, and nothing as none.
fn words(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) => Vec::from_iter(items.iter().map(words)).join(" "),
        other => other.to_string(),
    }
}
