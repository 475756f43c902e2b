//! The `blackout` scenario: the cluster is gone for longer than the hold time, and real routers keep its routes.
//!
//! The lab plays one more peer, the *straggler*. Only a range lets it in, and it is the last to return. An
//! End-of-RIB that did not wait for it would take its routes from the routers, whose tables are read all the
//! time. It returns with one route replaced, so the End-of-RIB that follows can be seen too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rig::{Plan, Rig};
use serde::Deserialize;
use serde_json::Value;

use super::router::{self, Daemon, HOLD_TIME_S, REFLECTOR_AS, Router};
use crate::RunArgs;
use crate::bgp::{self, Attributes, Kind, OPTIONAL, Prefix};
use crate::raw_peer::{Call, Peer};
use crate::report::Report;
use crate::stepwise::{Stepwise, connections};
use crate::wait::{TIME_LIMIT, eventually};

const STRAGGLER: Ipv4Addr = Ipv4Addr::new(198, 19, 7, 7);
const RANGE: &str = "198.19.7.0/24";
const ROUTERS_HOLD_TIME_S: u16 = 3;
/// It outlasts the routers' hold time, and the Restart Time after that.
const OUTAGE: Duration = Duration::from_secs(8);
const KEYS: &str = "graceful_restart = true\nrestart_time = 4\nlong_lived_stale_time = 600\n";
/// A Restart Time of 1 s, and then IPv4 routes are to be kept for so many more.
const STALE_TIME_S: u8 = 5;
const LONG_LIVED: [u8; 17] = [
    64,
    6,
    0,
    1,
    0,
    1,
    1,
    0x80,
    71,
    7,
    0,
    1,
    1,
    0x80,
    0,
    0,
    STALE_TIME_S,
];
const END_OF_RIB: [&[u8]; 2] = [&[0; 4], &[0, 0, 0, 6, OPTIONAL, 15, 3, 0, 2, 1]];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    nodes: usize,
}

struct Run<'a> {
    rig: &'a Rig,
    daemons: Vec<(Router, Box<dyn Daemon + 'a>)>,
    straggler: Option<Peer>,
    /// The straggler's valid routes, and how often it has connected.
    late_prefixes: Vec<String>,
    round: u8,
    report: Report,
}

pub(crate) fn run(args: &RunArgs, scenario: &Scenario) -> Result<Report> {
    let mut routers = Router::all();
    routers.retain(|it| !it.ebgp);
    routers.iter_mut().for_each(|it| it.is_graceful = true);
    let mut speaker = router::reflector(&routers);
    for group in &mut speaker.groups {
        (group.hold_time, group.keys) = (ROUTERS_HOLD_TIME_S, KEYS.into());
    }
    speaker.groups.push(rig::Group {
        keys: format!("{KEYS}\n[[peer]]\naddress = \"{RANGE}\"\ngroup = \"range\"\n"),
        ..rig::Group::new("range", rig::Role::Client)
    });
    let rig = Rig::start(Plan {
        target: args.target.playing(speaker),
        nodes: args.nodes.unwrap_or(scenario.nodes),
        doors: 0,
        racks: 0,
        layout: rig::Layout::default(),
    })?;
    let daemons = routers.into_iter().map(|it| Ok((it, it.start(&rig)?)));
    let mut run = Run {
        rig: &rig,
        daemons: daemons.collect::<Result<_>>()?,
        straggler: None,
        late_prefixes: Vec::new(),
        round: 0,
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
        self.check_marks(&[])
    }

    fn phases(&mut self) -> Result<()> {
        self.phase("join", |run| {
            for (router, daemon) in &mut run.daemons {
                daemon
                    .originate(&[], &router.prefixes(1))
                    .context(*router)?;
            }
            run.connect_straggler(&[])
        })?;
        self.phase("majority", |run| {
            let cuts = (1..run.rig.nodes()).map(|node| format!("partition {node}"));
            cuts.into_iter().try_for_each(|it| run.inject(&it))?;
            run.watch_for(OUTAGE)?;
            run.straggler = None;
            run.inject("heal")?;
            run.come_back(|_| Ok(()))?;
            run.connect_straggler(&[])
        })?;
        self.rig.wait_settled(TIME_LIMIT)?;
        self.phase("power", |run| {
            run.inject("kill all")?;
            run.straggler = None;
            run.watch_for(OUTAGE / 2)?;
            run.inject("wipe-restart 0")?;
            (1..run.rig.nodes()).try_for_each(|it| run.inject(&format!("restart {it}")))?;
            // The wait must outlast a node's death, too.
            run.come_back(|run| {
                run.rig.wait_settled(TIME_LIMIT)?;
                run.restore(run.kill(rig::NodeRef::Leader)?)
            })?;
            run.connect_straggler(&LONG_LIVED)
        })?;
        self.phase("long-lived-peer", Self::lose_straggler)
    }
}

impl Run<'_> {
    fn inject(&self, fault: &str) -> Result<()> {
        self.rig.inject(&fault.parse()?).map(drop)
    }

    fn connect_straggler(&mut self, capabilities: &[u8]) -> Result<()> {
        let open = bgp::open(REFLECTOR_AS, HOLD_TIME_S, STRAGGLER.to_bits());
        let (call, open) = (
            Call::new(STRAGGLER, REFLECTOR_AS),
            bgp::offering(&open, capabilities),
        );
        let peer = eventually(|| Peer::open(self.rig, call, &open))?;
        // A peer that is connected has not sent its table yet.
        self.watch_for(Duration::from_millis(500 * u64::from(self.round > 0)))?;
        self.round += 1;
        let networks = [0, self.round].map(|it| Ipv4Addr::new(17, 0, it, 0));
        let attributes = Attributes {
            next_hop: STRAGGLER.into(),
            local_pref: Some(100),
            ..Attributes::default()
        };
        let mut bytes = Vec::new();
        let prefixes = networks.iter().map(|&it| Prefix::of(it.into(), 24));
        bgp::announce(&mut bytes, &attributes, prefixes);
        bytes.extend(
            END_OF_RIB
                .iter()
                .flat_map(|it| bgp::message(Kind::Update, it)),
        );
        peer.send(&bytes)?;
        (self.straggler, self.late_prefixes) =
            (Some(peer), networks.map(|it| format!("{it}/24")).into());
        Ok(())
    }

    /// Waits until all the routers' sessions are back, and then for long enough to see an early End-of-RIB.
    fn come_back(&mut self, meanwhile: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        let began = Instant::now();
        while let Err(error) = self.check_deferred() {
            ensure!(began.elapsed() < TIME_LIMIT, error);
            self.watch_for(Duration::from_millis(200))?;
        }
        meanwhile(self)?;
        self.watch_for(Duration::from_secs(1))
    }

    fn check_deferred(&self) -> Result<()> {
        for session in self
            .daemons
            .iter()
            .flat_map(|(router, _)| router.sessions())
        {
            let peer = self
                .rig
                .request("GET", &format!("/v1/peers/{}", session.local))?;
            let is_deferred = serde_json::from_str::<Value>(&peer)?["session"]["deferred"] == true;
            ensure!(
                is_deferred,
                "this peer's first table should be waiting: {peer}"
            );
        }
        Ok(())
    }

    /// The straggler goes for good. Its routes must stay, marked, for just as long as it asked, whichever nodes die.
    fn lose_straggler(&mut self) -> Result<()> {
        self.straggler = None;
        let due = Instant::now() + Duration::from_secs(1 + u64::from(STALE_TIME_S));
        let (stale, margin) = (self.late_prefixes.clone(), Duration::from_secs(1));
        eventually(|| self.check_marks(&stale))?;
        let sessions = connections(self.rig)?;
        self.restore(self.kill(rig::NodeRef::OwnerOf(STRAGGLER.into()))?)?;
        while Instant::now() + margin < due {
            self.check_marks(&stale).or_else(|error| {
                if Instant::now() < due {
                    Err(error)
                } else {
                    Ok(())
                }
            })?;
        }
        self.late_prefixes.clear();
        crate::wait::within(margin * 5, || self.check_marks(&[]))?;
        ensure!(
            connections(self.rig)?.is_superset(&sessions),
            "a takeover ended a session"
        );
        Ok(())
    }

    fn valid_prefixes(&self, receiver: &Router) -> BTreeSet<String> {
        let others = self.daemons.iter().filter(|(it, _)| it != receiver);
        (others
            .flat_map(|(it, _)| it.prefixes(1))
            .chain(self.late_prefixes.clone()))
        .collect()
    }

    /// Fails as soon as a router lacks a valid route.
    fn watch_for(&mut self, time: Duration) -> Result<()> {
        let end = Instant::now() + time;
        while Instant::now() < end {
            for (router, daemon) in &self.daemons {
                let (held, valid) = (
                    held(daemon.as_ref()).context(*router)?,
                    self.valid_prefixes(router),
                );
                let lost = Vec::from_iter(valid.iter().filter(|it| !held.contains_key(*it)));
                ensure!(
                    lost.is_empty(),
                    "{router} has lost {lost:?}; it last logged {:?}",
                    router.last_logged(self.rig)
                );
                self.report.advertisements_checked += valid.len() as u64;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// Fails unless each router has just the valid routes, of which just the `stale` have LLGR_STALE.
    fn check_marks(&self, stale: &[String]) -> Result<()> {
        for (router, daemon) in &self.daemons {
            let valid = self.valid_prefixes(router).into_iter();
            let expected = BTreeMap::from_iter(valid.map(|it| (it.clone(), stale.contains(&it))));
            let held = held(daemon.as_ref()).context(*router)?;
            ensure!(
                held == expected,
                "{router} has {held:?}, and not {expected:?}"
            );
        }
        Ok(())
    }
}

/// Each prefix, with whether it has LLGR_STALE.
fn held(daemon: &dyn Daemon) -> Result<BTreeMap<String, bool>> {
    let is_stale = |text: &str| text.contains("65535:6") || text.contains("llgr-stale");
    let routes = daemon.routes()?.into_iter();
    Ok(routes
        .map(|it| (it.prefix, is_stale(&it.community)))
        .collect())
}
