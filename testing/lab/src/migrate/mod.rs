//! The `migrate` scenario: an operator follows the guide, from a running FRR to a cluster and back.
//!
//! The judges are the routers. Each must be sent by the cluster what FRR sends it, attribute for
//! attribute, which also holds `allowas-in`, `remove-private-as` and `default-originate`
//! against FRR's. And none may ever log that it has lost its last route to a prefix.

mod router;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rig::{NodeRef, Plan, Rig, SERVICE_V4, SERVICE_V6, Speaker};
use serde::Deserialize;
use serde_json::Value;

use crate::RunArgs;
use crate::capture::Capture;
use crate::daemon::Frr;
use crate::report::Report;
use crate::stepwise::{Stepwise, connections};
use crate::wait::eventually;
use router::{CONTESTED, CUSTOMER, LOOPED, OLD, Router, Routes, Stage, UPSTREAM, address};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    prefixes: u16,
}

struct Run<'a> {
    rig: &'a Rig,
    capture: &'a Capture,
    old: Option<Frr>,
    routers: Vec<Router<'a>>,
    prefixes: usize,
    stage: Stage,
    round: u8,
    /// What each router held from FRR when that was stopped.
    last_from_old: Vec<Routes>,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let empty = Speaker {
        asn: 65000,
        groups: Vec::new(),
        peers: Vec::new(),
        igp_costs: Vec::new(),
    };
    let rig = Rig::start(Plan {
        target: rig::Target::Stratus(empty),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: 0,
        racks: 0,
        layout: rig::Layout::default(),
    })?;
    let capture = Capture::start(&rig)?;
    let routers = (1..=UPSTREAM).map(|number| Router::start(&rig, number, scenario.prefixes));
    let mut run = Run {
        rig: &rig,
        capture: &capture,
        old: None,
        routers: routers.collect::<Result<_>>()?,
        prefixes: scenario.prefixes.into(),
        stage: Stage::OldOnly,
        round: 0,
        last_from_old: Vec::new(),
        report: Report::default(),
    };
    let mut report = run.play();
    // A run that has failed early has no session to show.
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
        for (at, router) in self.routers.iter().enumerate() {
            let (name, old) = (address(router.number), router.routes("old", true)?);
            ensure!(
                old.is_empty() == self.old.is_none(),
                "{name} has {} routes from FRR",
                old.len()
            );
            let old = if old.is_empty() {
                &self.last_from_old[at]
            } else {
                &old
            };
            // FRR sends a router's own routes back to it, which Stratus never does.
            let own = format!("(64512,{})", router.number);
            let is_own = |attrs: &std::collections::BTreeMap<String, String>| {
                attrs.get("community").is_some_and(|it| it.contains(&own))
            };
            let old =
                Routes::from_iter(old.clone().into_iter().filter(|(_, attrs)| !is_own(attrs)));
            ensure!(
                old.len() > 3 * self.prefixes,
                "{name} has only {} routes",
                old.len()
            );
            ensure!(
                old.contains_key(LOOPED) || router.number == CUSTOMER,
                "{name} lacks {LOOPED}"
            );
            if self.stage != Stage::OldOnly {
                let new = router.routes("new", self.stage == Stage::Both)?;
                if let Some(prefix) = old
                    .keys()
                    .chain(new.keys())
                    .find(|it| old.get(*it) != new.get(*it))
                {
                    bail!(
                        "for {prefix}, {name} has {:?} from FRR and {:?} from the cluster",
                        old.get(prefix),
                        new.get(prefix)
                    );
                }
                self.report.advertisements_checked += new.len() as u64;
            }
        }
        Ok(())
    }

    fn phases(&mut self) -> Result<()> {
        self.phase("running", Self::start_old)?;
        self.phase("import", Self::import)?;
        self.phase("shadow", Self::shadow)?;
        let sessions = self.sessions_with_cluster()?;
        self.phase("doctor", Self::doctor)?;
        self.phase("cut-over", |run| run.change(Stage::Both))?;
        self.phase("turmoil", Self::turmoil)?;
        self.phase("old-stops", Self::stop_old)?;
        for node in (0..self.rig.nodes()).filter(|_| self.rig.nodes() >= 3) {
            self.phase(&format!("kill-{node}"), |run| run.take_over(node))?;
        }
        self.phase("old-returns", Self::start_old)?;
        ensure!(
            self.sessions_with_cluster()? == sessions,
            "a session with the cluster has ended"
        );
        // Each router now sends a Cease, and our FIN may come before its own.
        self.capture.blame_closes();
        self.phase("back", Self::go_back)?;
        self.capture.excuse_closes(|_| true);
        for router in &self.routers {
            let (lost, churned) = router.losses()?;
            ensure!(
                lost.is_empty(),
                "{} has lost {} routes: {}",
                address(router.number),
                lost.len(),
                lost[0]
            );
            ensure!(!churned.is_empty(), "a loss would not show in BIRD's log");
        }
        Ok(())
    }
}

impl Run<'_> {
    fn folder(&self) -> PathBuf {
        self.rig.dir().join("old")
    }

    fn old(&self) -> Result<&Frr> {
        self.old.as_ref().context("FRR does not run")
    }

    /// Runs a command among the peers, where it can call FRR. Returns whether it has succeeded, and what it printed.
    fn stratus(&self, arguments: &str) -> Result<(bool, String)> {
        let socket: Value = serde_json::from_str(&self.rig.request("GET", "/v1/socket")?)?;
        let mut command = rig::stratus()?;
        command.args([
            "--socket",
            socket["path"].as_str().context("there is no socket")?,
        ]);
        command
            .args(arguments.split(' '))
            .current_dir(self.folder());
        let output = self.rig.peers().run(|| command.output())??;
        Ok((
            output.status.success(),
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned(),
        ))
    }

    fn expect(&self, arguments: &str, succeeds: bool, phrases: &[&str]) -> Result<()> {
        let (has_succeeded, text) = self.stratus(arguments)?;
        let is_right = has_succeeded == succeeds && phrases.iter().all(|it| text.contains(it));
        ensure!(
            is_right,
            "`stratus {arguments}` should say {phrases:?}, and says:\n{text}"
        );
        Ok(())
    }

    fn start_old(&mut self) -> Result<()> {
        fs::create_dir_all(self.folder())?;
        let saved = fs::read_to_string(self.folder().join("running.conf"));
        let text = saved.as_deref().unwrap_or(include_str!("frr.conf"));
        self.old = Some(Frr::start(self.rig, &self.folder(), text, &[OLD.into()])?);
        Ok(())
    }

    fn save_old(&self) -> Result<()> {
        Ok(fs::write(
            self.folder().join("running.conf"),
            self.old()?.ask(&["show running-config".into()])?,
        )?)
    }

    fn import(&mut self) -> Result<()> {
        self.save_old()?;
        let import = format!(
            "import running.conf --address {SERVICE_V4} --address {SERVICE_V6} -o imported.toml"
        );
        self.expect(
            &import,
            false,
            &[
                "Peers and ranges: 3. Statements that were not imported: 4.",
                "counts AS 65535 as private",
                "removes private numbers only afterwards",
                "weight 7",
                "default-originate",
            ],
        )?;
        self.apply_with_default_route(254)
    }

    /// As the note about `default-originate` advises. The operator does without the rest that bars the file.
    fn apply_with_default_route(&self, next_hop: u8) -> Result<()> {
        let imported = fs::read_to_string(self.folder().join("imported.toml"))?;
        let lines = imported.split_inclusive('\n');
        let imported = String::from_iter(lines.filter(|it| !it.starts_with("not_imported")));
        let entry = format!("address = \"{}\"\n", address(CUSTOMER));
        let edited = format!("{entry}default_originate.next_hops = ['198.18.0.{next_hop}']\n");
        self.rig.configure_text(&imported.replace(&entry, &edited))
    }

    /// The weight was not imported, and that must be found. The operator then does without it.
    fn shadow(&mut self) -> Result<()> {
        self.change(Stage::Shadow)?;
        let by_peering = format!(
            "compare --with {OLD} --source 198.19.0.99 --to {}",
            address(2)
        );
        let lost = format!(
            "{CONTESTED}: the other has the path via {} [3333 7]; here it loses by longer AS path",
            address(UPSTREAM)
        );
        eventually(|| self.expect(&by_peering, false, &[&lost, "Paths: 1.\n"]))?;
        let commands = [
            "configure",
            "router bgp 65000",
            "address-family ipv4 unicast",
            "no neighbor 198.18.1.4 weight",
        ];
        self.old()?.ask(&commands.map(String::from))?;
        eventually(|| self.expect(&by_peering, true, &["The two agree on"]))?;

        let dump = self.folder().join("old.mrt");
        self.old()?.ask(&[
            "configure".into(),
            format!("dump bgp routes-mrt {}", dump.display()),
        ])?;
        eventually(|| self.expect("compare --mrt old.mrt", true, &["The two agree on"]))?;
        self.change(Stage::Shadow)?;
        eventually(|| {
            self.expect(
                "compare --mrt old.mrt",
                false,
                &[
                    "Only Stratus has a path",
                    "Stratus was never sent",
                    "Paths: 4.",
                ],
            )
        })
    }

    /// It moves the door under the sessions.
    fn doctor(&mut self) -> Result<()> {
        let moved = [SERVICE_V4.to_string(), SERVICE_V6.to_string()]
            .map(|it| format!("{it} has moved to it"));
        let phrases = [moved[0].as_str(), &moved[1]];
        self.expect(
            "doctor",
            true,
            if self.rig.nodes() > 1 { &phrases } else { &[] },
        )
    }

    /// Routes change, the default route among them, and `doctor` moves the door, while a node dies.
    fn turmoil(&mut self) -> Result<()> {
        let Some(victim) = self.rig.nodes().checked_sub(3) else {
            return Ok(());
        };
        for round in 0..4 {
            eventually(|| self.apply_with_default_route(251 + round))?;
            self.change(Stage::Both)?;
            if round == 1 {
                self.kill(NodeRef::Number(victim))?;
            }
            self.stratus("doctor")?;
        }
        self.restore(victim)
    }

    fn change(&mut self, stage: Stage) -> Result<()> {
        (self.stage, self.round) = (stage, self.round + 1);
        self.routers
            .iter()
            .try_for_each(|it| it.configure(stage, self.round))
    }

    fn stop_old(&mut self) -> Result<()> {
        self.save_old()?;
        self.last_from_old = self
            .routers
            .iter()
            .map(|it| it.routes("old", true))
            .collect::<Result<_>>()?;
        self.old = None;
        Ok(())
    }

    /// With quiet input no router is sent anything, the default route included (P1).
    fn take_over(&mut self, node: usize) -> Result<()> {
        let updates = |run: &Self| {
            run.routers
                .iter()
                .map(Router::updates_from_cluster)
                .collect::<Result<Vec<_>>>()
        };
        let before = updates(self)?;
        self.kill(NodeRef::Number(node))?;
        self.restore(node)?;
        ensure!(
            updates(self)? == before && !before.contains(&0),
            "routers were sent UPDATEs, after {before:?}"
        );
        Ok(())
    }

    fn go_back(&mut self) -> Result<()> {
        self.change(Stage::OldOnly)?;
        eventually(|| self.expect("show summary", true, &["0 sessions, 0 prefixes"]))
    }

    fn sessions_with_cluster(&self) -> Result<Vec<String>> {
        let is_ours = |it: &String| it.contains(&format!("{SERVICE_V4}:"));
        let sessions = Vec::from_iter(connections(self.rig)?.into_iter().filter(is_ours));
        ensure!(
            sessions.len() == self.routers.len(),
            "the sessions are {sessions:?}"
        );
        Ok(sessions)
    }
}
