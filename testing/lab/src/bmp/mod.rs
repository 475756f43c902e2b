//! The `bmp` scenario: pmbmpd must hold exactly what the peers have said, before and after policy, and
//! the best paths, while nodes die. A second collector floods and never reads.

mod pmbmpd;
mod sink;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::prelude::*;
use rig::{Action, Fault, FaultKind, Group, NodeRef, Plan, Policy, Rig, Role, Term};
use serde::Deserialize;
use socket2::{Domain, Socket, Type};

use self::pmbmpd::{Pmbmpd, Routes};
use self::sink::await_state;
pub(crate) use self::sink::collect;
use crate::bgp::{self, Attributes, Nlri, Prefix, Segment};
use crate::raw_peer::{Call, Peer};
use crate::report::Report;
use crate::stepwise::Stepwise;
use crate::wait::{TIME_LIMIT, eventually};
use crate::{RunArgs, Target};

const COLLECTOR: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(198, 19, 255, 1)), 1790);
/// All are eBGP peers, and the odd ones send path ids. Lower numbers have shorter AS paths.
const PEERS: u8 = 6;
const LOCAL_PREF: u32 = 150;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    prefixes: u32,
}

struct Run<'a> {
    rig: &'a Rig,
    prefixes: u32,
    peers: BTreeMap<u8, Peer>,
    /// The MED of each prefix, peer and path id. Its last digit is also the route's community.
    said: BTreeMap<(u32, u8, u32), u32>,
    /// The community that import rejects.
    rejected: u16,
    collector: Pmbmpd,
    downs: Vec<(String, u64)>,
    rng: StdRng,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    ensure!(
        args.target == Target::Stratus,
        "it needs `--target stratus`"
    );
    let rig = Rig::start(Plan {
        target: rig::Target::Stratus(router()),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: 0,
        racks: 0,
        layout: rig::Layout::default(),
    })?;
    let mut run = Run {
        rig: &rig,
        prefixes: scenario.prefixes,
        peers: BTreeMap::new(),
        said: BTreeMap::new(),
        rejected: 0,
        collector: Pmbmpd::start(&rig, COLLECTOR)?,
        downs: Vec::new(),
        rng: StdRng::seed_from_u64(args.seed),
        report: Report::default(),
    };
    let mut report = run.play();
    report.note_end_of(&rig)?;
    Ok(report)
}

fn call(peer: u8) -> Call {
    Call {
        add_path: peer % 2 == 1,
        ..Call::new([198, 18, 1, 1 + peer].into(), 64500 + u32::from(peer))
    }
}

fn router() -> rig::Speaker {
    let reject = Term {
        communities: vec![(64999, 0)],
        action: Some(Action::Reject),
        ..Term::default()
    };
    let prefer = Term {
        local_pref: Some(LOCAL_PREF),
        ..Term::default()
    };
    let entry = |it: Call| rig::Peer {
        address: it.from.into(),
        asn: it.asn,
        group: "outside".to_owned(),
    };
    rig::Speaker {
        asn: 65000,
        groups: vec![Group {
            import: Some(Policy {
                terms: vec![reject, prefer],
                default: Action::Accept,
            }),
            add_path: Some(1),
            ..Group::new("outside", Role::Ebgp)
        }],
        peers: (0..PEERS).map(call).map(entry).collect(),
        igp_costs: Vec::new(),
    }
}

fn prefix(number: u32) -> Prefix {
    match number % 4 {
        0 => Prefix::new(0x2a00 << 112 | u128::from(number) << 80, 48, true),
        _ => Prefix::new(11 << 120 | u128::from(number) << 104, 24, false),
    }
}

fn attributes(peer: u8, path_id: u32, med: u32, ipv6: bool) -> Attributes {
    let members = vec![call(peer).asn; 1 + 3 * usize::from(peer) + path_id as usize].into();
    Attributes {
        origin: 0,
        as_path: [Segment {
            set: false,
            members,
        }]
        .into(),
        next_hop: match ipv6 {
            true => [0x2001, 0xdb8, 1, 0, 0, 0, 0, 1].into(),
            false => call(peer).from.into(),
        },
        med: Some(med),
        local_pref: None,
        communities: vec![(64999 << 16) + med % 10].into(),
        originator: None,
        cluster_list: Default::default(),
        large_communities: Default::default(),
        others: Vec::new(),
    }
}

impl<'a> Stepwise<'a> for Run<'a> {
    fn rig(&self) -> &'a Rig {
        self.rig
    }

    fn report(&mut self) -> &mut Report {
        &mut self.report
    }

    fn check_routes(&mut self) -> Result<()> {
        self.peers.values().try_for_each(Peer::check_alive)?;
        self.collector.catch_up()?;
        let (
            Pmbmpd {
                routes,
                peers,
                downs,
                ..
            },
            due,
        ) = (&self.collector, self.due());
        ensure!(
            *downs == self.downs,
            "its Peer Downs are {downs:?}, not {:?}",
            self.downs
        );
        let up = self.peers.keys().map(|&it| call(it).from.to_string());
        ensure!(
            *peers == up.collect(),
            "the collector has the peers {peers:?}"
        );
        for name in due.keys().chain(routes.keys()) {
            let (held, due) = (routes.get(name), due.get(name));
            ensure!(
                held == due,
                "the collector has {held:?} for {name:?}, not {due:?}"
            );
        }
        Ok(())
    }

    fn phases(&mut self) -> Result<()> {
        (0..PEERS).try_for_each(|it| self.connect(it))?;
        self.change(3 * self.prefixes)?;
        let entry = format!("\n[[bmp]]\naddress = \"{COLLECTOR}\"\nstatistics_interval = 1\n");
        self.phase("dump", |run| run.configure(|text| text + &entry))?;
        self.phase("statistics", |run| eventually(|| run.check_counts()))?;
        self.phase("beside-a-bad-one", Self::add_a_bad_collector)?;

        let (messages, mut node) = (self.collector.route_messages, self.other_owner()?);
        self.phase("kill-in-quiet", |run| {
            run.inject(FaultKind::Kill, node)?;
            sleep(Duration::from_millis(1500));
            run.restore(node)
        })?;
        ensure!(
            self.collector.route_messages == messages,
            "a takeover sent the collector routes"
        );
        node = self.other_owner()?;
        self.phase("kill-owner", |run| run.in_churn(FaultKind::Kill, node))?;
        self.phase("new-policy", |run| {
            run.rejected = 1;
            run.configure(|text| text.replace("64999:0", "64999:1"))
        })?;
        self.phase("peers-leave", Self::end_sessions)?;
        self.phase("frozen-collector", |run| {
            run.collector.process.set_frozen(true)?;
            (0..3).try_for_each(|it| run.connect(it))?;
            run.change(3 * run.prefixes)?;
            run.restore(node)?;
            run.change(run.prefixes)?;
            run.collector.process.set_frozen(false)
        })?;
        ensure!(
            self.collector.connections == 1,
            "the collector lost its connection"
        );

        for (name, fault, remedy) in [
            ("kill-speaker", FaultKind::Kill, FaultKind::Restart),
            ("pause-speaker", FaultKind::Pause, FaultKind::Resume),
            ("cut-speaker", FaultKind::Partition, FaultKind::Heal),
        ] {
            let (node, connections) = (self.speaker()?, self.collector.connections);
            self.phase(name, |run| run.in_churn(fault, node))?;
            self.phase("return", |run| {
                run.in_churn(remedy, node)?;
                run.rig.wait_settled(TIME_LIMIT)
            })?;
            ensure!(
                self.collector.connections == connections + 1,
                "`{name}` did not cost just one dump"
            );
        }
        let (connections, speaker) = (self.collector.connections, self.speaker()?);
        let leader = self.rig.resolve(NodeRef::Leader)?;
        node = if leader == speaker {
            self.other_owner()?
        } else {
            leader
        };
        self.phase("crash-another", |run| run.in_churn(FaultKind::Crash, node))?;
        ensure!(
            self.collector.connections == connections,
            "the collector lost its connection"
        );
        self.phase("removed", |run| {
            run.configure(|text| text.replace(&entry, ""))?;
            eventually(|| {
                run.collector.catch_up()?;
                ensure!(
                    run.collector.peers.is_empty(),
                    "a removed collector is still connected"
                );
                Ok(())
            })?;
            (run.peers, run.said) = Default::default();
            Ok(())
        })
    }
}

impl Run<'_> {
    fn due(&self) -> Routes {
        let mut due = Routes::new();
        for (&(number, peer, path_id), &med) in &self.said {
            let (prefix, from) = (prefix(number).to_string(), call(peer).from);
            let name = |stage| (format!("{from} {stage}"), prefix.clone(), path_id.into());
            due.insert(name("pre"), [med.into(), 0]);
            if med % 10 != u32::from(self.rejected) {
                let accepted = [med, LOCAL_PREF].map(u64::from);
                due.insert(name("post"), accepted);
                due.entry(("loc".to_owned(), prefix, 0)).or_insert(accepted);
            }
        }
        due
    }

    fn check_counts(&mut self) -> Result<()> {
        self.collector.catch_up()?;
        let (due, from) = (self.due(), call(1).from.to_string());
        for (table, peer, kind) in [
            (format!("{from} pre"), &*from, 7),
            (format!("{from} post"), &from, 8),
            ("loc".to_owned(), "0.0.0.0", 8),
        ] {
            let count = due.keys().filter(|it| it.0 == table).count() as u64;
            let told = self.collector.statistics.get(&(peer.to_owned(), kind));
            ensure!(
                told == Some(&count),
                "the statistics give `{table}` {told:?} routes, not {count}"
            );
        }
        let shown = await_state(self.rig, COLLECTOR, "up")?.routes;
        ensure!(
            shown == due.len(),
            "the API counts {shown} routes, not {}",
            due.len()
        );
        Ok(())
    }

    fn connect(&mut self, peer: u8) -> Result<()> {
        self.peers
            .insert(peer, eventually(|| Peer::call(self.rig, call(peer)))?);
        Ok(())
    }

    fn configure(&self, edit: impl FnOnce(String) -> String) -> Result<()> {
        self.rig
            .apply_configuration(&edit(self.rig.configurations()?.remove(0)))
    }

    fn change(&mut self, count: u32) -> Result<()> {
        let mut updates = BTreeMap::<u8, Vec<u8>>::new();
        for _ in 0..count {
            let (number, peer) = (
                self.rng.random_range(0..self.prefixes),
                self.rng.random_range(0..PEERS),
            );
            let path_id = call(peer).add_path.then(|| self.rng.random_range(1..3));
            let (prefix, id, out) = (
                prefix(number),
                path_id.unwrap_or(0),
                updates.entry(peer).or_default(),
            );
            let nlri = [Nlri { prefix, path_id }].into_iter();
            if self.rng.random_bool(0.3) {
                self.said.remove(&(number, peer, id));
                bgp::withdraw(out, nlri);
            } else {
                let med = self.rng.random_range(1..1_000_000);
                self.said.insert((number, peer, id), med);
                bgp::announce(out, &attributes(peer, id, med, prefix.ipv6), nlri);
            }
        }
        updates
            .iter()
            .try_for_each(|(peer, bytes)| self.peers[peer].send(bytes))
    }

    fn inject(&self, kind: FaultKind, node: usize) -> Result<()> {
        let nodes = Vec::from_iter((kind != FaultKind::Heal).then_some(NodeRef::Number(node)));
        self.rig.inject(&Fault { kind, nodes }).map(drop)
    }

    fn in_churn(&mut self, kind: FaultKind, node: usize) -> Result<()> {
        self.change(500)?;
        self.inject(kind, node)?;
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(500) {
            self.change(20)?;
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn speaker(&self) -> Result<usize> {
        let name = await_state(self.rig, COLLECTOR, "up")?.speaker;
        Ok(name.trim_start_matches(char::is_alphabetic).parse()?)
    }

    /// A node that has sessions, and is not the speaker.
    fn other_owner(&self) -> Result<usize> {
        let owners = Vec::from_iter((0..PEERS).map(|it| NodeRef::OwnerOf(call(it).from.into())));
        let speaker = self.speaker()?;
        let other = self
            .rig
            .resolve_all(&owners)?
            .into_iter()
            .find(|&it| it != speaker);
        anyhow::Context::context(other, "the speaker has all sessions")
    }

    /// Over IPv6. It sends all that it can, and only in the end reads its Peer Ups and resets its connection.
    fn add_a_bad_collector(&mut self) -> Result<()> {
        let address: SocketAddr = "[2001:db8:1::ffff]:1790".parse()?;
        let listener = self
            .rig
            .peers()
            .run(|| Socket::new(Domain::IPV6, Type::STREAM, None))??;
        listener.set_freebind_v6(true)?;
        listener.set_recv_buffer_size(4096)?;
        listener.set_read_timeout(Some(TIME_LIMIT))?;
        listener.bind(&address.into())?;
        listener.listen(1)?;
        self.configure(|text| format!("{text}\n[[bmp]]\naddress = \"{address}\"\n"))?;
        let (mut stream, _) = listener.accept()?;
        stream.set_nonblocking(true)?;
        while stream.write(&[0xff; 1 << 16]).is_ok() {}
        await_state(self.rig, address, "stalled")?;
        self.change(self.prefixes)?;
        eventually(|| self.check_routes())?;
        let (mut start, Call { asn, from, .. }) = ([0; 2048], call(1));
        stream.set_nonblocking(false)?;
        stream.read_exact(&mut start)?;
        // Stratus would put all capabilities into one parameter.
        let open = bgp::offering(&bgp::open(asn, 9, from.to_bits()), &bgp::ADD_PATH);
        ensure!(
            start.windows(open.len()).any(|it| it == open),
            "no Peer Up has the OPEN of {from}"
        );
        Ok(())
    }

    /// Each in another way, which RFC 7854 section 4.9 has a reason for.
    fn end_sessions(&mut self) -> Result<()> {
        for (number, reason) in [(0, 1), (1, 3), (2, 4)] {
            let (peer, address) = (
                self.peers.remove(&number).expect("all are up"),
                call(number).from,
            );
            match reason {
                1 => {
                    _ = self
                        .rig
                        .request("POST", &format!("/v1/peers/{address}/clear"))?
                }
                3 => peer.send(&bgp::message(bgp::Kind::Notification, &[6, 2]))?,
                _ => peer.socket().shutdown(std::net::Shutdown::Write)?,
            }
            self.said.retain(|name, _| name.1 != number);
            self.downs.push((address.to_string(), reason));
            eventually(|| self.check_routes())?;
        }
        Ok(())
    }
}
