//! The `igp` scenarios. Routers form a ring, which one peer tells of by BGP-LS. Two locations lie on opposite
//! sides, each next to one PE.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::thread::sleep;

use anyhow::Result;
use serde::Deserialize;

use super::{ASN, CALM, COMMON, Clients, Exit, Run, next_hop};
use crate::RunArgs;
use crate::bgp::{self, Kind};
use crate::raw_peer::{Call, Peer};
use crate::report::Report;

const PRODUCER: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 4);
const LINK_STATE: [u8; 3] = [0x40, 0x04, 71];
const NEAREST: [Exit; 2] = [Exit::First, Exit::Second];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
    clients: usize,
    prefixes: usize,
    routers: u16,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let ring = Ring(scenario.routers);
    let config = format!(
        "{COMMON}[igp]\nrouters = ['{}']\ntrack = ['10.255.0.0/16']\nlocation.east.routers = ['{}']\n\
         [group.east]\nrole = 'client'\nlocation = 'east'\n\
         [group.producers]\nrole = 'client'\nfamilies = ['bgp-ls']\n\
         [[peer]]\naddress = '198.19.128.0/17'\ngroup = 'east'\n\
         [[peer]]\naddress = '{PRODUCER}'\ngroup = 'producers'\n",
        ring.loopback(0),
        ring.loopback(ring.0 / 2),
    );
    super::play(args.nodes.unwrap_or(scenario.nodes), &config, |run| {
        phases(run, scenario, ring)
    })
}

fn phases(run: &mut Run<'_>, scenario: &Scenario, ring: Ring) -> Result<()> {
    let all = scenario.prefixes;
    let connect = |run: &Run<'_>| {
        let open = bgp::offering(&super::open(PRODUCER), &[1, 4, 0x40, 0x04, 0, 71]);
        Peer::open_with(
            run.rig,
            Call::new(PRODUCER, ASN),
            &open,
            Some(Box::new(|_| Ok(()))),
        )
    };
    run.announce(all, [100, 100])?;
    // Without costs, the lower router id wins.
    run.clients = Clients::join(run.rig, scenario.clients, all, [Exit::First; 2])?;
    run.clients.converge()?;
    let producer = connect(run)?;
    let table = [ring.routers(0..ring.0), withdrawal(&[])].concat();
    for (name, updates, exits) in [
        ("learn", table, NEAREST),
        ("metric", ring.prefix(1, 100_000), [Exit::Second; 2]),
        ("metric-back", ring.prefix(1, 0), NEAREST),
        (
            "pe-gone",
            ring.links_to(ring.pe(Exit::Second), false),
            [Exit::First; 2],
        ),
        (
            "pe-back",
            ring.links_to(ring.pe(Exit::Second), true),
            NEAREST,
        ),
    ] {
        sleep(CALM);
        run.clients.expect(0..all, exits);
        run.phase(name, |run| run.clients.time(|| producer.send(&updates)))?;
    }
    let writer = run.writer()?;
    run.phase("writer-dies", |run| {
        run.clients.expect(0..all, [Exit::Second; 2]);
        producer.send(&ring.links_to(ring.pe(Exit::First), false))?;
        run.clients.await_news()?;
        run.fault("kill", writer)?;
        run.await_shown(
            "explain?prefix=16.0.0.0/24",
            "/paths/1/lost_at",
            "no route to its next hop",
        )
    })?;
    run.restore(writer)?;
    run.phase("feed-lost", |run| {
        sleep(CALM);
        drop(producer);
        run.await_shown("igp", "/state", "stale")?;
        run.replace_every_node()?;
        run.await_shown(
            &format!("igp?next_hop={}", next_hop(Exit::First)),
            "/usable",
            "false",
        )
    })?;
    let producer = connect(run)?;
    run.phase("feed-returns", |run| {
        // This much says that the second PE has gone, and that the first is back.
        let second = ring.pe(Exit::Second);
        producer.send(&[ring.routers(0..second), ring.routers(second + 1..ring.0)].concat())?;
        sleep(2 * CALM);
        run.clients.expect(0..all, NEAREST);
        producer.send(&[ring.routers(second..second + 1), withdrawal(&[])].concat())
    })
}

/// So many routers.
#[derive(Clone, Copy)]
struct Ring(u16);

impl Ring {
    fn pe(self, exit: Exit) -> u16 {
        1 + self.0 / 2 * u16::from(exit == Exit::Second)
    }

    fn loopback(self, router: u16) -> Ipv4Addr {
        let ([high, low], pe) = (
            router.to_be_bytes(),
            NEAREST.into_iter().find(|&it| self.pe(it) == router),
        );
        pe.map_or(Ipv4Addr::new(10, 254, high, low), next_hop)
    }

    fn neighbours(self, router: u16) -> [u16; 2] {
        [(router + 1) % self.0, (router + self.0 - 1) % self.0]
    }

    /// The UPDATEs for these routers' own records.
    fn routers(self, routers: Range<u16>) -> Vec<u8> {
        let record = |router| {
            let links = self.neighbours(router).map(|to| link(router, to, true));
            [
                announcement(&nlri(1, router, &[]), &[]),
                links.concat(),
                self.prefix(router, 0),
            ]
            .concat()
        };
        routers.flat_map(record).collect()
    }

    fn prefix(self, router: u16, metric: u32) -> Vec<u8> {
        let prefix = tlv(265, &[&[32], &self.loopback(router).octets()[..]].concat());
        announcement(&nlri(3, router, &prefix), &tlv(1155, &metric.to_be_bytes()))
    }

    /// Only its neighbours tell of a router's death.
    fn links_to(self, router: u16, are_up: bool) -> Vec<u8> {
        self.neighbours(router)
            .map(|from| link(from, router, are_up))
            .concat()
    }
}

fn tlv(kind: u16, value: &[u8]) -> Vec<u8> {
    [
        &kind.to_be_bytes(),
        &(value.len() as u16).to_be_bytes(),
        value,
    ]
    .concat()
}

fn descriptors(router: u16) -> Vec<u8> {
    [
        tlv(512, &ASN.to_be_bytes()),
        tlv(515, &u64::from(router).to_be_bytes()[2..]),
    ]
    .concat()
}

/// Of IS-IS level 2.
fn nlri(kind: u16, router: u16, rest: &[u8]) -> Vec<u8> {
    tlv(
        kind,
        &[&[2][..], &[0; 8], &tlv(256, &descriptors(router)), rest].concat(),
    )
}

fn link(from: u16, to: u16, is_up: bool) -> Vec<u8> {
    let nlri = nlri(2, from, &tlv(257, &descriptors(to)));
    match is_up {
        true => announcement(&nlri, &tlv(1095, &[0, 0, 10])),
        false => withdrawal(&nlri),
    }
}

/// An attribute with an extended length looks like a TLV.
fn announcement(nlri: &[u8], link_state: &[u8]) -> Vec<u8> {
    let reach = [&LINK_STATE[..], &[4], &PRODUCER.octets(), &[0], nlri].concat();
    let usual = [
        tlv(0x5001, &[0]),
        tlv(0x5002, &[]),
        tlv(0x5005, &[0, 0, 0, 100]),
    ];
    update(&[tlv(0x900e, &reach), usual.concat(), tlv(0x901d, link_state)].concat())
}

/// Without any NLRI it is End-of-RIB.
fn withdrawal(nlri: &[u8]) -> Vec<u8> {
    update(&tlv(0x900f, &[&LINK_STATE, nlri].concat()))
}

fn update(attributes: &[u8]) -> Vec<u8> {
    bgp::message(Kind::Update, &tlv(0, attributes))
}
