//! The `next-hop` scenario: a PE that is best for many prefixes dies silently, and all clients must turn to another.
//!
//! Every peer runs BFD. Before the death, none may lose its session to a flood of BFD packets or to a fault of the cluster.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rig::{Group, Plan, Rig, Role, Speaker};
use serde::Deserialize;

use super::played::Speakers;
use super::{Trouble, shown};
use crate::RunArgs;
use crate::bgp::{self, Attributes, Prefix};
use crate::raw_peer::{Call, Peer};
use crate::report::Report;
use crate::stepwise::Stepwise;
use crate::wait::eventually;

const ASN: u32 = 65000;
const HOLD_TIME_S: u16 = 9;
const NEXT_HOP_HEADER: [u8; 3] = [0x40, 3, 4];
const FIRST_NETWORK: u32 = 16 << 24;
/// Their places among the peers.
const BEST: usize = 0;
const BACKUP: usize = 1;
/// After a fault or a flood, the cluster declares no peer dead for two seconds.
const CALM: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    #[serde(default)]
    doors: usize,
    #[serde(default)]
    racks: usize,
    clients: usize,
    prefixes: u32,
    /// From the death until no client uses the PE.
    most_s: f64,
    #[serde(default)]
    trouble: Vec<Trouble>,
}

/// How many routes one client has by each of the two PEs.
type Uses = [AtomicIsize; 2];

struct Run<'a> {
    rig: &'a Rig,
    scenario: &'a Scenario,
    peers: Vec<Peer>,
    uses: Vec<Arc<Uses>>,
    exit: usize,
    report: Report,
}

fn address(place: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(198, 19, 0, 1).to_bits() + place as u32)
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let group = Group {
        keys: "bfd.enabled = true\n".into(),
        ..Group::new("clients", Role::Client)
    };
    let peer = |place| rig::Peer {
        address: address(place).into(),
        asn: ASN,
        group: group.name.clone(),
    };
    let rig = Rig::start(Plan {
        target: args.target.playing(Speaker {
            asn: ASN,
            peers: (0..2 + scenario.clients).map(peer).collect(),
            groups: vec![group],
            igp_costs: Vec::new(),
        }),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: scenario.doors,
        racks: scenario.racks,
        layout: rig::Layout::default(),
    })?;
    let mut run = Run {
        rig: &rig,
        scenario,
        peers: Vec::new(),
        uses: Vec::new(),
        exit: BEST,
        report: Report::default(),
    };
    let mut report = run.play();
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
        let all = self.scenario.clients as isize * self.scenario.prefixes as isize;
        let (right, exit) = (
            self.uses
                .iter()
                .map(|it| it[self.exit].load(Relaxed))
                .sum::<isize>(),
            address(self.exit),
        );
        ensure!(
            right == all,
            "only {right} of the clients' {all} routes lead to {exit}"
        );
        self.report.advertisements_checked += all as u64;
        Ok(())
    }

    fn phases(&mut self) -> Result<()> {
        let speakers =
            Speakers::start(self.rig, (0..2 + self.scenario.clients).rev().map(address))?;
        self.phase("join", Self::join)?;
        eventually(|| speakers.check())?;
        let check = |run: &Self| {
            speakers
                .check()
                .and_then(|()| run.peers.iter().try_for_each(Peer::check_alive))
        };
        self.phase("flood", |run| {
            speakers.flood(CALM).and_then(|()| check(run))
        })?;
        for trouble in &self.scenario.trouble {
            sleep(CALM);
            self.phase(&trouble.fault, |run| {
                trouble.play(run.rig).and_then(|()| check(run))
            })?;
        }
        sleep(CALM);
        check(self)?;
        let began = Instant::now();
        self.exit = BACKUP;
        self.phase("bfd", |run| silence(run.rig, address(BEST)))?;
        let took_s = began.elapsed().as_secs_f64();
        ensure!(
            took_s <= self.scenario.most_s,
            "clients used the dead PE for {took_s:.2} s"
        );
        eventually(|| {
            let error = &shown(self.rig, address(BEST).into())?["last_error"];
            ensure!(
                error.to_string().contains("BFD is down"),
                "the PE's last error is {error}"
            );
            Ok(())
        })?;
        self.peers[BACKUP..].iter().try_for_each(Peer::check_alive)
    }
}

impl Run<'_> {
    fn join(&mut self) -> Result<()> {
        let prefix = |number: u32| {
            Prefix::of(
                Ipv4Addr::from_bits(FIRST_NETWORK + (number << 8)).into(),
                24,
            )
        };
        let prefixes = Vec::from_iter((0..self.scenario.prefixes).map(prefix));
        for (place, local_pref) in [(BEST, 200), (BACKUP, 100)] {
            let (peer, mut bytes) = (Peer::connect(self.rig, address(place), ASN)?, Vec::new());
            for (med, alike) in (0..).zip(prefixes.chunks(24)) {
                let attributes = Attributes {
                    next_hop: address(place).into(),
                    local_pref: Some(local_pref),
                    med: Some(med),
                    ..Attributes::default()
                };
                bgp::announce(&mut bytes, &attributes, alike.iter().copied());
            }
            peer.send(&bytes)?;
            self.peers.push(peer);
        }
        for place in 2..2 + self.scenario.clients {
            let open = bgp::open(ASN, HOLD_TIME_S, address(place).to_bits());
            let (mut exits, uses) = (vec![None; prefixes.len()], Arc::new(Uses::default()));
            self.uses.push(uses.clone());
            let skimmer = Box::new(move |update: &[u8]| {
                skim(update, &mut exits, &uses)
                    .with_context(|| format!("an odd UPDATE: {update:02x?}"))
            });
            let call = Call::new(address(place), ASN);
            self.peers
                .push(Peer::open_with(self.rig, call, &open, Some(skimmer))?);
        }
        Ok(())
    }
}

/// Notes to which PE each prefix of an UPDATE now leads. None unless it has only the PEs' routes.
fn skim(update: &[u8], exits: &mut [Option<u8>], uses: &Uses) -> Option<()> {
    fn field(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (length, rest) = bytes.split_first_chunk()?;
        rest.split_at_checked(u16::from_be_bytes(*length).into())
    }
    let (withdrawn, rest) = field(&update[bgp::HEADER..])?;
    let (attributes, announced) = field(rest)?;
    let next_hop = attributes
        .windows(7)
        .find_map(|it| it.strip_prefix(&NEXT_HOP_HEADER));
    let exit = [BEST, BACKUP]
        .into_iter()
        .find(|&it| next_hop == Some(&address(it).octets()));
    let mut counts = uses.each_ref().map(|it| it.load(Relaxed));
    for (prefixes, new) in [(withdrawn, None), (announced, exit.map(|it| it as u8))] {
        for prefix in prefixes.chunks(4) {
            let &[24, a, b, c] = prefix else {
                return None;
            };
            let number = u32::from_be_bytes([a, b, c, 0]).wrapping_sub(FIRST_NETWORK) >> 8;
            let old = std::mem::replace(exits.get_mut(number as usize)?, new);
            old.inspect(|&it| counts[usize::from(it)] -= 1);
            new.inspect(|&it| counts[usize::from(it)] += 1);
        }
    }
    uses.iter()
        .zip(counts)
        .for_each(|(it, count)| it.store(count, Relaxed));
    Some(())
}

/// Nothing leaves this address any more, not even a reset.
fn silence(rig: &Rig, peer: Ipv4Addr) -> Result<()> {
    let mut command = rig::tool("ip", "iproute2")?;
    command.args([
        "rule",
        "add",
        "priority",
        "1",
        "from",
        &peer.to_string(),
        "blackhole",
    ]);
    rig.peers().output(command, "").map(drop)
}
