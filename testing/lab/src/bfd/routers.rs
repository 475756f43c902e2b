//! The `bfd` scenario: BIRD and FRR run BFD with the cluster, and must notice none of its faults.
//!
//! Each has a session in either IP version, one single-hop and one multihop, and ends a BGP session if its BFD
//! goes down. Both take BFD's ports on all addresses, so each has a cluster of its own, and the two run side by side.

use std::net::IpAddr;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use rig::{Group, Plan, Rig, Role, SERVICE_V4, SERVICE_V6, Speaker};
use serde::Deserialize;
use serde_json::Value;

use super::{Trouble, shown};
use crate::RunArgs;
use crate::daemon::{Bird, Frr};
use crate::report::{PhaseReport, Report, Violation};
use crate::stepwise::connections;
use crate::wait::{eventually, within};

const ASN: u32 = 65000;
const ROUTER_ASN: u32 = 65001;
/// Far longer than the cluster may take over finding a dead router.
const HOLD_TIME_S: u16 = 90;
const FOUND_WITHIN: Duration = Duration::from_secs(4);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    trouble: Vec<Trouble>,
}

#[derive(Clone, Copy)]
enum Software {
    Bird,
    Frr,
}

/// Fails unless the router has had both its BFD sessions up without a break.
type Check<'a> = Box<dyn Fn() -> Result<()> + 'a>;

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let [bird, frr] = thread::scope(|scope| {
        let runs =
            [Software::Bird, Software::Frr].map(|it| scope.spawn(move || it.run(args, scenario)));
        runs.map(|it| it.join().map_err(|_| anyhow!("a run has panicked"))?)
    });
    let (mut report, frr) = (bird?, frr?);
    report.phases.extend(frr.phases);
    report.violations.extend(frr.violations);
    Ok(report)
}

impl Software {
    fn name(self) -> &'static str {
        match self {
            Software::Bird => "bird",
            Software::Frr => "frr",
        }
    }

    /// The router's addresses, each with whether its session is multihop. The others are those of the nodes' gateway.
    fn sessions(self) -> [(IpAddr, bool); 2] {
        let all = match self {
            Software::Bird => [("198.18.0.254", false), ("2001:db8:1::1", true)],
            Software::Frr => [("198.19.0.1", true), ("2001:db8::fe", false)],
        };
        all.map(|(address, is_multihop)| (address.parse().expect("an address"), is_multihop))
    }

    fn run(self, args: &RunArgs, scenario: &Scenario) -> Result<Report> {
        let group = Group {
            hold_time: HOLD_TIME_S,
            // The least that the configuration allows.
            keys: "bfd = { transmit_ms = 300, multiplier = 8 }\n".into(),
            ..Group::new("routers", Role::Ebgp)
        };
        let peer = |(address, _)| rig::Peer {
            address,
            asn: ROUTER_ASN,
            group: group.name.clone(),
        };
        let rig = Rig::start(Plan {
            target: args.target.playing(Speaker {
                asn: ASN,
                peers: self.sessions().map(peer).into(),
                groups: vec![group],
                igp_costs: Vec::new(),
            }),
            nodes: args.nodes.unwrap_or(scenario.nodes),
            doors: 0,
            racks: 0,
            layout: rig::Layout::default(),
        })?;
        let mut report = Report::default();
        if let Err(error) = self.play(&rig, scenario, &mut report) {
            report
                .violations
                .push(Violation::new("P1", format!("{error:#}")));
        }
        report.note_end_of(&rig)?;
        Ok(report)
    }

    fn play(self, rig: &Rig, scenario: &Scenario, report: &mut Report) -> Result<()> {
        let mut phase = |name: &str, work: &dyn Fn() -> Result<()>| {
            let name = format!("{}: {name}", self.name());
            let measured =
                PhaseReport::measure(&name, rig, work).with_context(|| format!("in `{name}`"));
            measured.map(|it| report.phases.push(it))
        };
        let check_router = self.start(rig)?;
        let check = || {
            check_router()?;
            self.sessions()
                .into_iter()
                .try_for_each(|(address, is_multihop)| {
                    let bfd = &shown(rig, address)?["session"]["bfd"];
                    let is_right = bfd["state"] == "up"
                        && bfd["multihop"] == is_multihop
                        && bfd["detection_ms"] == 300;
                    ensure!(is_right, "the BFD of {address} is shown as {bfd}");
                    Ok(())
                })
        };
        phase("join", &|| eventually(check))?;
        let sessions = connections(rig)?;
        for trouble in &scenario.trouble {
            phase(&trouble.fault, &|| {
                trouble.play(rig)?;
                ensure!(connections(rig)? == sessions, "a session has ended");
                eventually(check)
            })?;
        }
        phase("router dies", &|| {
            self.sessions().into_iter().try_for_each(|(address, _)| {
                let range = ipnet::IpNet::from(address);
                rig.inject(&format!("lose 100 all port=peers way=in peer={range}").parse()?)?;
                within(FOUND_WITHIN, || {
                    let error = &shown(rig, address)?["last_error"];
                    ensure!(
                        error.to_string().contains("BFD is down"),
                        "the last error of {address} is {error}"
                    );
                    Ok(())
                })
            })
        })
    }

    fn start(self, rig: &Rig) -> Result<Check<'_>> {
        let folder = rig.dir().join("router");
        fs::create_dir(&folder)?;
        Ok(match self {
            Software::Bird => {
                let bird = Bird::start(rig, folder, &self.configuration(), &[])?;
                Box::new(move || {
                    let list = bird.ask("show bfd sessions")?;
                    ensure!(list.matches(" Up ").count() == 2, "BIRD has {list}");
                    Ok(())
                })
            }
            Software::Frr => {
                // With zebra, FRR uses only addresses that some interface has.
                rig.peers()
                    .ip(&format!("address add {} dev lo", self.sessions()[0].0))?;
                let frr = Frr::start_with_bfd(rig, &folder, self.configuration())?;
                Box::new(move || {
                    for (subject, key, value) in [
                        ("", "status", Value::from("up")),
                        ("counters", "session-down", 0.into()),
                    ] {
                        let list: Vec<Value> = serde_json::from_slice(
                            &frr.ask(&[format!("show bfd peers {subject} json")])?,
                        )?;
                        ensure!(
                            list.len() == 2 && list.iter().all(|it| it[key] == value),
                            "FRR has {list:?}"
                        );
                    }
                    Ok(())
                })
            }
        })
    }

    fn configuration(self) -> String {
        let session = |(local, is_multihop): (IpAddr, bool)| {
            let (family, to): (_, IpAddr) = match local {
                IpAddr::V4(_) => ("ipv4", SERVICE_V4.into()),
                IpAddr::V6(_) => ("ipv6", SERVICE_V6.into()),
            };
            match self {
                Software::Bird => format!(
                    "protocol bgp {{ local {local} as {ROUTER_ASN}; neighbor {to} as {ASN}; {}; bfd on;\n  \
                     strict bind on; connect delay time 1; {family} {{ import all; export none; }}; }}\n",
                    if is_multihop { "multihop" } else { "direct" }
                ),
                Software::Frr => format!(
                    " neighbor {to} remote-as {ASN}\n neighbor {to} update-source {local}\n neighbor {to} ebgp-multihop {}\n \
                     neighbor {to} timers connect 1\n neighbor {to} bfd profile fast\n",
                    if is_multihop { 8 } else { 1 }
                ),
            }
        };
        let head = match self {
            Software::Bird => "log stderr all;\nrouter id 198.19.0.1;\nprotocol device {}\nprotocol bfd {\n  \
                interface \"*\" { interval 100 ms; multiplier 3; };\n  multihop { interval 100 ms; multiplier 3; };\n}\n".into(),
            Software::Frr => format!(
                "bfd\n profile fast\n  receive-interval 100\n  transmit-interval 100\n\
                 router bgp {ROUTER_ASN}\n bgp router-id 198.19.0.1\n"
            ),
        };
        head + &self.sessions().map(session).concat()
    }
}
