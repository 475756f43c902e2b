//! The `interop-services` scenario: real routers exchange the routes of many families, while each node dies in turn.
//!
//! The scenario lists the routes, each with the words by which its router is told of it. In every round
//! each route changes its key or only its payload. Every other router of its family must then show it with
//! the right words, and show nothing else. So must `show route`, which is also asked for each by its text.

use std::collections::BTreeSet;
use std::fs;
use std::net::Ipv4Addr;

use anyhow::{Context, Result, ensure};
use rig::{Group, NodeRef, Peer, Plan, Rig, Role, Speaker};
use serde::Deserialize;

use super::edge::{self, Edge, Software};
use super::router::{HOLD_TIME_S, REFLECTOR_AS};
use crate::RunArgs;
use crate::capture::Capture;
use crate::report::{Report, Violation};
use crate::stepwise::{Stepwise, connections};
use crate::wait::eventually;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    routers: Vec<Software>,
    route: Vec<Route>,
    /// The route targets for which constrained routers have VRFs, with `#` as in a route.
    imports: Vec<String>,
}

/// In its texts, `#` stands for the number of the round.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Route {
    /// Its router's place in the list, from one.
    from: u8,
    pub(super) family: String,
    /// In the language of that router.
    pub(super) add: String,
    /// As Stratus shows it.
    key: String,
    /// The words, divided by spaces, that all who have it show. `a|b` allows for routers that differ.
    shown: String,
    /// Only these routers get it. Default: all that have its family.
    to: Option<Vec<Software>>,
    /// A constrained router gets it only while it imports one of these.
    #[serde(default)]
    targets: Vec<String>,
}

impl Scenario {
    /// The targets that a router asks for in a round, if it has RT-constrain.
    fn imports_of(&self, software: Software, round: u8) -> Option<BTreeSet<String>> {
        let round = match software {
            Software::Constrained => round.min(1),
            Software::Changing => round,
            _ => return None,
        };
        let all = self.imports.iter().filter(|_| round > 0);
        Some(all.map(|it| it.replace('#', &round.to_string())).collect())
    }
}

impl Route {
    fn in_round(&self, round: u8) -> Route {
        let fill = |text: &str| text.replace('#', &round.to_string());
        Route {
            add: fill(&self.add),
            key: fill(&self.key),
            shown: fill(&self.shown),
            ..self.clone()
        }
    }

    fn is_shown_in(&self, entry: &str) -> bool {
        (self.shown.split(' ')).all(|word| word.split('|').any(|it| entry.contains(it)))
    }
}

struct Run<'a> {
    rig: &'a Rig,
    scenario: &'a Scenario,
    edges: Vec<(u8, Software, Box<dyn Edge + 'a>)>,
    round: u8,
    /// Those of this round.
    routes: Vec<Route>,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let numbered = || (1..).zip(scenario.routers.iter().copied());
    let address = |number| Ipv4Addr::new(198, 19, 0, number);
    let group = Group {
        hold_time: HOLD_TIME_S,
        families: Some(&edge::FAMILIES),
        ..Group::new("edges", Role::Client)
    };
    let changing = Group {
        name: "changing".into(),
        sends_memberships: true,
        ..group.clone()
    };
    let relays = Group {
        name: "relays".into(),
        keys: "vpls_block_in_key = true\n".into(),
        ..group.clone()
    };
    let groups = vec![group, changing, relays];
    let peer = |(number, software)| Peer {
        address: address(number).into(),
        asn: REFLECTOR_AS,
        group: String::from(match software {
            Software::Changing => "changing",
            Software::Relay => "relays",
            _ => "edges",
        }),
    };
    let rig = Rig::start(Plan {
        target: args.target.playing(Speaker {
            asn: REFLECTOR_AS,
            peers: numbered().map(peer).collect(),
            groups,
            igp_costs: Vec::new(),
        }),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: 0,
        racks: 0,
        layout: rig::Layout::default(),
    })?;
    let capture = Capture::start(&rig)?;
    let start = |(number, software): (u8, Software)| {
        let folder = rig.dir().join(format!("edge{number}"));
        fs::create_dir(&folder)?;
        Ok((
            number,
            software,
            software.start(&rig, folder, address(number))?,
        ))
    };
    let mut run = Run {
        rig: &rig,
        scenario,
        edges: numbered().map(start).collect::<Result<_>>()?,
        round: 0,
        routes: Vec::new(),
        report: Report::default(),
    };
    let mut report = run.play();
    // If no router has even started, the capture's complaint would hide why.
    if report.violations.is_empty() {
        report.violations.extend(capture.finish()?);
    }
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
        for (number, software, edge) in &self.edges {
            let imports = self.scenario.imports_of(*software, self.round);
            for family in edge::FAMILIES.into_iter().filter(|it| software.has(it)) {
                let mut held = edge.learned(family)?;
                let is_for_it = |it: &&Route| {
                    (it.family == family && it.from != *number)
                        && it.to.as_ref().is_none_or(|to| to.contains(software))
                        && imports
                            .as_ref()
                            .is_none_or(|all| it.targets.iter().any(|it| all.contains(it)))
                };
                for route in self.routes.iter().filter(is_for_it) {
                    let found = held.iter().position(|it| route.is_shown_in(it));
                    held.remove(found.with_context(|| {
                        format!("{software:?} lacks `{}` among {held:?}", route.shown)
                    })?);
                    self.report.advertisements_checked += 1;
                }
                ensure!(held.is_empty(), "{software:?} also has {held:?}");
            }
        }
        Ok(())
    }

    fn phases(&mut self) -> Result<()> {
        self.phase("join", Self::change_routes)?;
        let sessions = connections(self.rig)?;
        for node in (0..self.rig.nodes()).filter(|_| self.rig.nodes() >= 3) {
            self.phase(&format!("kill-{node}"), |run| {
                run.kill(NodeRef::Number(node))?;
                run.change_routes()
            })?;
            self.restore(node)?;
        }
        self.phase("after", Self::change_routes)?;
        eventually(|| self.check_commands())?;
        for lost in sessions.difference(&connections(self.rig)?) {
            self.report.sessions_lost += 1;
            let detail = format!("the connection {lost} is gone");
            self.report.violations.push(Violation::new("P1", detail));
        }
        Ok(())
    }
}

impl Run<'_> {
    fn change_routes(&mut self) -> Result<()> {
        self.round += 1;
        let next = self.scenario.route.iter().map(|it| it.in_round(self.round));
        let old = std::mem::replace(&mut self.routes, next.collect());
        for (number, software, edge) in &self.edges {
            let [had, has] = [self.round - 1, self.round]
                .map(|it| self.scenario.imports_of(*software, it).unwrap_or_default());
            edge.import(&(&had - &has), &(&has - &had))?;
            let is_own = |it: &&Route| it.from == *number;
            let new = Vec::from_iter(self.routes.iter().filter(is_own));
            let is_gone = |old: &&Route| new.iter().all(|it| it.key != old.key);
            let gone = Vec::from_iter(old.iter().filter(is_own).filter(is_gone));
            (edge.originate(&gone, &new)).with_context(|| format!("{software:?}"))?;
        }
        Ok(())
    }

    fn check_commands(&self) -> Result<()> {
        let keys = |query: &str| -> Result<Vec<String>> {
            let lines = self.rig.request("GET", &format!("/v1/routes{query}"))?;
            let key = |line| {
                Ok(super::words(
                    &serde_json::from_str::<serde_json::Value>(line)?["prefix"],
                ))
            };
            lines.lines().map(key).collect()
        };
        let mut listed = keys("")?;
        listed.retain(|it| !it.starts_with("rt-constrain:"));
        for Route { key, .. } in &self.routes {
            ensure!(listed.contains(key), "`{key}` is not among {listed:?}");
            let escaped = String::from_iter(key.bytes().map(|it| format!("%{it:02x}")));
            let found = keys(&format!("?prefix={escaped}"))?;
            ensure!(found == [key.clone()], "`{key}` finds {found:?}");
        }
        ensure!(
            listed.len() == self.routes.len(),
            "there are more: {listed:?}"
        );
        Ok(())
    }
}
