//! Facts from outside that move best paths: ROAs in `rpki`, from `caches`, and the `igp` from BGP-LS.
//!
//! In both, two PEs announce every prefix, and one of them is always usable. The `clients` judge each
//! UPDATE as it comes. A third PE keeps changing other routes, whose delay is timed.

mod caches;
mod clients;
pub(crate) mod igp;
pub(crate) mod rpki;

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rig::{Plan, Rig, Target};
use serde_json::Value;

use crate::bgp::{self, Attributes, Prefix, Segment};
use crate::raw_peer::Peer;
use crate::report::{PhaseReport, Report, Violation};
use crate::wait::{TIME_LIMIT, eventually};
use clients::{Clients, Exit};

const ASN: u32 = 65000;
const FIRST_NETWORK: u32 = 16 << 24;
const BYSTANDER: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 3);
const BYSTANDER_NETWORK: u8 = 15;
const BYSTANDER_INTERVAL: Duration = Duration::from_millis(5);
/// Where the peers' namespace can be reached from the nodes' kernels.
const SERVERS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 250);
/// Long enough for a wrong UPDATE to come, if one is going to.
const CALM: Duration = Duration::from_millis(1500);

const COMMON: &str = r#"
[router]
asn = 65000
router_id = "198.18.0.1"
addresses = ["198.18.0.1"]

[group.clients]
role = "client"

[[peer]]
address = "198.19.0.0/16"
group = "clients"
"#;

fn network(number: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_NETWORK + ((number as u32) << 8))
}

fn next_hop(exit: Exit) -> Ipv4Addr {
    Ipv4Addr::new(10, 255, 0, exit as u8)
}

fn origin(exit: Exit) -> u32 {
    64500 + exit as u32
}

/// Runs `script` on a cluster with this configuration.
fn play(
    nodes: usize,
    config: &str,
    script: impl FnOnce(&mut Run<'_>) -> Result<()>,
) -> Result<Report> {
    let file = std::env::temp_dir().join(format!("stratus-lab-{}.toml", std::process::id()));
    std::fs::write(&file, config)?;
    let rig = Rig::start(Plan {
        target: Target::StratusFile(file.clone()),
        nodes,
        doors: 0,
        racks: 0,
        layout: rig::Layout::default(),
    });
    std::fs::remove_file(file)?;
    let rig = rig?;
    rig.connect_peers_to_mesh(SERVERS)?;
    let mut run = Run {
        rig: &rig,
        sources: Vec::new(),
        bystander: Peer::open_with(
            &rig,
            crate::raw_peer::Call::new(BYSTANDER, ASN),
            &open(BYSTANDER),
            Some(Box::new(|_| Ok(()))),
        )?,
        clients: Clients::default(),
        report: Report::default(),
    };
    let failure = script(&mut run).err();
    (run.report.violations).extend(failure.map(|it| Violation::new("P3", format!("{it:#}"))));
    run.report.note_end_of(&rig)?;
    Ok(run.report)
}

fn open(address: Ipv4Addr) -> Vec<u8> {
    bgp::open(ASN, 9, address.to_bits())
}

struct Run<'a> {
    rig: &'a Rig,
    sources: Vec<Peer>,
    bystander: Peer,
    clients: Clients,
    report: Report,
}

impl Run<'_> {
    /// Has both PEs announce so many prefixes.
    fn announce(&mut self, prefixes: usize, local_prefs: [u32; 2]) -> Result<()> {
        let prefixes = Vec::from_iter((0..prefixes).map(|it| Prefix::of(network(it).into(), 24)));
        for (exit, local_pref) in [Exit::First, Exit::Second].into_iter().zip(local_prefs) {
            let (address, mut bytes) = (Ipv4Addr::new(198, 19, 0, exit as u8), Vec::new());
            for (number, alike) in (0..).zip(prefixes.chunks(8)) {
                let attributes = Attributes {
                    next_hop: next_hop(exit).into(),
                    local_pref: Some(local_pref),
                    as_path: [Segment {
                        set: false,
                        members: vec![200_000 + number, origin(exit)].into(),
                    }]
                    .into(),
                    ..Attributes::default()
                };
                bgp::announce(&mut bytes, &attributes, alike.iter().copied());
            }
            let call = crate::raw_peer::Call::new(address, ASN);
            let peer = Peer::open_with(self.rig, call, &open(address), Some(Box::new(|_| Ok(()))))?;
            peer.send(&bytes)?;
            self.sources.push(peer);
            eventually(|| {
                let routes = &self.show(&format!("peers/{address}"))?["session"]["routes"];
                ensure!(routes == prefixes.len(), "{address} has {routes} routes");
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Does `work` beside the third PE's changes, and waits until all clients are right.
    fn phase(&mut self, name: &str, work: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let is_over = AtomicBool::new(false);
        let phase = PhaseReport::measure(name, self.rig, || {
            thread::scope(|scope| {
                let changes =
                    scope.spawn(|| keep_changing(&self.bystander, &self.clients, &is_over));
                let outcome = work(self).and_then(|()| self.clients.converge());
                is_over.store(true, Relaxed);
                outcome.and(changes.join().expect("it does not panic"))
            })?;
            self.sources.iter().try_for_each(Peer::check_alive)
        });
        let mut phase = phase.with_context(|| format!("in `{name}`"))?;
        phase.propagation = self.clients.take_delays();
        self.report.phases.push(phase);
        self.report.advertisements_checked = self.clients.checked();
        Ok(())
    }

    fn show(&self, what: &str) -> Result<Value> {
        Ok(serde_json::from_str(
            &self.rig.request("GET", &format!("/v1/{what}"))?,
        )?)
    }

    /// Waits until the value at `pointer` has this text in it.
    fn await_shown(&self, what: &str, pointer: &str, wanted: &str) -> Result<()> {
        eventually(|| {
            let shown = self.show(what)?;
            let has_it = (shown.pointer(pointer)).is_some_and(|it| it.to_string().contains(wanted));
            ensure!(has_it, "{pointer} is not `{wanted}` in {shown}");
            Ok(())
        })
    }

    /// The node that writes the facts.
    fn writer(&self) -> Result<usize> {
        let shown = eventually(|| self.show("rpki"))?;
        Ok(shown["fetched_by"].as_str().context("no writer is shown")?[1..].parse()?)
    }

    fn fault(&self, verb: &str, node: usize) -> Result<()> {
        self.rig
            .inject(&format!("{verb} {node}").parse()?)
            .map(drop)
    }

    fn restore(&self, node: usize) -> Result<()> {
        self.fault("restart", node)?;
        self.rig.wait_settled(TIME_LIMIT)
    }

    /// Afterwards no node has any fact that it has not copied from another.
    fn replace_every_node(&self) -> Result<()> {
        (0..self.rig.nodes())
            .try_for_each(|node| self.fault("kill", node).and_then(|()| self.restore(node)))
    }
}

/// Each route says in its MED when it was due.
fn keep_changing(peer: &Peer, clients: &Clients, is_over: &AtomicBool) -> Result<()> {
    let began = Instant::now();
    for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
        let (due, mut bytes) = (began + BYSTANDER_INTERVAL * number, Vec::new());
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let attributes = Attributes {
            next_hop: BYSTANDER.into(),
            local_pref: Some(100),
            med: Some(clients.stamp(due)),
            ..Attributes::default()
        };
        let network = Ipv4Addr::new(BYSTANDER_NETWORK, number as u8, (number >> 8) as u8 % 8, 0);
        bgp::announce(
            &mut bytes,
            &attributes,
            [Prefix::of(network.into(), 24)].into_iter(),
        );
        peer.send(&bytes)?;
    }
    Ok(())
}
