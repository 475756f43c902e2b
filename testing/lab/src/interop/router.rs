//! The six routers: who they are, what they announce, and what the others should make of it.

use std::fmt;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;

use anyhow::Result;
use rig::{Group, Peer, Policy, Rig, Role, SERVICE_V4, SERVICE_V6, Speaker};

use super::{bird::Bird, frr::Frr, gobgp::GoBgp};

pub(super) const REFLECTOR_AS: u32 = 65000;
pub(super) const HOLD_TIME_S: u16 = 9;

/// How a router's software is driven.
pub(super) trait Daemon {
    /// Announces the prefixes `new` instead of `old`.
    fn originate(&mut self, old: &[String], new: &[String]) -> Result<()>;
    /// The routes that it has from the reflector.
    fn routes(&self) -> Result<Vec<Route>>;
    /// Sends ROUTE-REFRESH on both sessions, and waits for routes to arrive again.
    fn refresh(&self) -> Result<()>;
}

/// A route in the words that all three daemons use.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) prefix: String,
    pub(super) next_hop: String,
    pub(super) as_path: String,
    pub(super) community: String,
    pub(super) large_community: String,
    pub(super) originator: String,
    pub(super) cluster_list: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Software {
    Bird,
    Frr,
    GoBgp,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Router {
    software: Software,
    pub(super) ebgp: bool,
    pub(super) number: u8,
    /// It keeps our routes as RFC 4724, 8538 and 9494 allow, and reconnects at once.
    pub(super) is_graceful: bool,
}

/// One of a router's two sessions.
pub(super) struct Session {
    /// `ipv4` or `ipv6`: both its transport and its routes.
    pub(super) family: &'static str,
    pub(super) local: IpAddr,
    pub(super) reflector: IpAddr,
    /// Whether the router waits for the reflector to call.
    pub(super) passive: bool,
}

impl Router {
    pub(super) fn all() -> Vec<Self> {
        let software = [Software::Bird, Software::Frr, Software::GoBgp];
        let kinds = software.into_iter().flat_map(|s| [(s, false), (s, true)]);
        let router = |((software, ebgp), number)| Self {
            software,
            ebgp,
            number,
            is_graceful: false,
        };
        kinds.zip(1..).map(router).collect()
    }

    pub(super) fn start(self, rig: &Rig) -> Result<Box<dyn Daemon + '_>> {
        fs::create_dir(self.folder(rig))?;
        Ok(match self.software {
            Software::Bird => Box::new(Bird::start(rig, self)?),
            Software::Frr => Box::new(Frr::start(rig, self)?),
            Software::GoBgp => Box::new(GoBgp::start(rig, self)?),
        })
    }

    pub(super) fn folder(&self, rig: &Rig) -> PathBuf {
        rig.dir().join(format!("router{}", self.number))
    }

    /// The last lines of its log, the latest first.
    pub(super) fn last_logged(&self, rig: &Rig) -> Vec<String> {
        let log = fs::read_to_string(self.folder(rig).join("log")).unwrap_or_default();
        log.lines().rev().take(5).map(String::from).collect()
    }

    /// The outside ASes need four bytes.
    pub(super) fn asn(&self) -> u32 {
        match self.ebgp {
            true => 4_200_000_000 + u32::from(self.number),
            false => REFLECTOR_AS,
        }
    }

    pub(super) fn id(&self) -> Ipv4Addr {
        match self.ebgp {
            true => Ipv4Addr::new(198, 18, 1, self.number),
            false => Ipv4Addr::new(198, 19, 0, self.number),
        }
    }

    pub(super) fn sessions(&self) -> [Session; 2] {
        let ipv6 = Ipv6Addr::new(0x2001, 0xdb8, 1, 0, 0, 0, 0, self.number.into());
        let is_slow_to_call = self.is_graceful && self.software == Software::GoBgp;
        [
            Session {
                family: "ipv4",
                local: self.id().into(),
                reflector: SERVICE_V4.into(),
                passive: self.ebgp || is_slow_to_call,
            },
            Session {
                family: "ipv6",
                local: ipv6.into(),
                reflector: SERVICE_V6.into(),
                passive: !self.ebgp || is_slow_to_call,
            },
        ]
    }

    pub(super) fn session_for(&self, prefix: &str) -> Session {
        let [ipv4, ipv6] = self.sessions();
        if prefix.contains(':') { ipv6 } else { ipv4 }
    }

    pub(super) fn community(&self) -> String {
        format!("64512:{}", self.number)
    }

    pub(super) fn large_community(&self) -> String {
        format!("{}:1:{}", self.asn(), self.number)
    }

    /// From round 1, each family has one prefix that stays and one that is replaced every round.
    pub(super) fn prefixes(&self, round: u8) -> Vec<String> {
        let number = self.number;
        let both = |tag: u16| {
            [
                format!("16.{number}.{tag}.0/24"),
                format!("2001:db8:a{number}:{tag}::/64"),
            ]
        };
        let tags = [1, 1 + u16::from(round)].into_iter().filter(|_| round > 0);
        tags.flat_map(both).collect()
    }

    pub(super) fn routes_as_seen_by(&self, receiver: &Self, round: u8) -> Vec<Route> {
        let path = [(receiver.ebgp, REFLECTOR_AS), (self.ebgp, self.asn())];
        let path = path.iter().filter(|hop| hop.0).map(|hop| hop.1.to_string());
        let reflected = |id: Ipv4Addr| match self.ebgp || receiver.ebgp {
            true => String::new(),
            false => id.to_string(),
        };
        let common = Route {
            as_path: Vec::from_iter(path).join(" "),
            community: self.community(),
            large_community: self.large_community(),
            originator: reflected(self.id()),
            cluster_list: reflected(SERVICE_V4),
            ..Route::default()
        };
        let route = |prefix: String| {
            let Session {
                local, reflector, ..
            } = self.session_for(&prefix);
            let next_hop = if receiver.ebgp { reflector } else { local }.to_string();
            Route {
                prefix,
                next_hop,
                ..common.clone()
            }
        };
        self.prefixes(round).into_iter().map(route).collect()
    }
}

impl fmt::Display for Router {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = if self.ebgp { "eBGP peer" } else { "client" };
        write!(f, "the {:?} {role} {}", self.software, self.id())
    }
}

/// The reflector that these routers expect.
pub(super) fn reflector(routers: &[Router]) -> Speaker {
    let name = |ebgp, calls| {
        let role = if ebgp { "outside" } else { "clients" };
        format!("{role}-{}", if calls { "called" } else { "calling" })
    };
    let group = |(ebgp, calls): (bool, bool)| Group {
        hold_time: HOLD_TIME_S,
        passive: !calls,
        import: ebgp.then(Policy::accept_all),
        export: ebgp.then(Policy::accept_all),
        keep_next_hop: !ebgp,
        ..Group::new(
            name(ebgp, calls),
            if ebgp { Role::Ebgp } else { Role::Client },
        )
    };
    let peers = |router: &Router| {
        router.sessions().map(|session| Peer {
            address: session.local,
            asn: router.asn(),
            group: name(router.ebgp, session.passive),
        })
    };
    let kinds = [(false, false), (false, true), (true, false), (true, true)];
    Speaker {
        asn: REFLECTOR_AS,
        groups: kinds.map(group).into(),
        peers: routers.iter().flat_map(peers).collect(),
        igp_costs: Vec::new(),
    }
}
