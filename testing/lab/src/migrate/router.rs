//! The four BIRDs that peer with both reflectors: two clients, a customer and an upstream.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::Result;
use rig::{Rig, SERVICE_V4};

use crate::daemon::Bird;

pub(super) const OLD: Ipv4Addr = Ipv4Addr::new(198, 19, 255, 1);
pub(super) const CUSTOMER: u8 = 3;
pub(super) const UPSTREAM: u8 = 4;
/// Announced by the first client and by the upstream, which only FRR's weight makes the better.
pub(super) const CONTESTED: &str = "16.8.0.0/24";
/// Its path has been through our AS, as often as `allowas-in` lets it.
pub(super) const LOOPED: &str = "16.7.1.0/24";
/// The routes that come and go all the time lie in here.
const CHURN: &str = "16.6.";

/// How far a router has come with the move.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    OldOnly,
    /// It announces to both, and uses only the old reflector's routes.
    Shadow,
    Both,
}

/// What it holds from one reflector: the attributes of each prefix.
pub(super) type Routes = BTreeMap<String, BTreeMap<String, String>>;

pub(super) struct Router<'a> {
    pub(super) number: u8,
    prefixes: u16,
    folder: PathBuf,
    bird: Bird<'a>,
}

pub(super) fn address(number: u8) -> Ipv4Addr {
    match number {
        CUSTOMER | UPSTREAM => Ipv4Addr::new(198, 18, 1, number),
        _ => Ipv4Addr::new(198, 19, 0, number),
    }
}

impl<'a> Router<'a> {
    pub(super) fn start(rig: &'a Rig, number: u8, prefixes: u16) -> Result<Self> {
        let folder = rig.dir().join(format!("router{number}"));
        fs::create_dir(&folder)?;
        let text = configuration(number, prefixes, Stage::OldOnly, 0);
        let bird = Bird::start(rig, folder.clone(), &text, &[])?;
        Ok(Self {
            number,
            prefixes,
            folder,
            bird,
        })
    }

    /// Each `round` has other routes in the churn.
    pub(super) fn configure(&self, stage: Stage, round: u8) -> Result<()> {
        (self.bird).configure(&configuration(self.number, self.prefixes, stage, round))
    }

    /// Those of `old` or `new`, whether it uses them or not. FRR names itself as the next hop
    /// to eBGP, so that is left out there.
    pub(super) fn routes(&self, session: &str, are_used: bool) -> Result<Routes> {
        let which = if are_used { "" } else { "filtered" };
        let (mut routes, mut prefix) = (Routes::new(), String::new());
        for line in self
            .bird
            .ask(&format!("show route {which} protocol {session} all"))?
            .lines()
        {
            let first_word = line.split(' ').next().unwrap_or_default();
            if first_word.contains('/') {
                prefix = first_word.to_owned();
            } else if let Some((key, value)) = line
                .trim()
                .strip_prefix("BGP.")
                .and_then(|it| it.split_once(':'))
            {
                let is_theirs = key == "next_hop" && self.number >= CUSTOMER;
                // FRR gives its own default route a MED of 0, which is as good as none.
                if !is_theirs && (key, value.trim()) != ("med", "0") {
                    let mut words = Vec::from_iter(value.split_inclusive(')').map(str::trim));
                    words.sort_unstable();
                    routes
                        .entry(prefix.clone())
                        .or_default()
                        .insert(key.to_owned(), words.join(" "));
                }
            }
        }
        Ok(routes)
    }

    /// The lines in which BIRD has logged that it has no route to a prefix any more: outside the
    /// churn, and in it.
    pub(super) fn losses(&self) -> Result<(Vec<String>, Vec<String>)> {
        let log = fs::read_to_string(self.folder.join("log"))?;
        let losses = log.lines().filter(|line| line.contains("removed [sole]"));
        Ok(losses
            .map(str::to_owned)
            .partition(|line| !line.contains(CHURN)))
    }

    /// How many routes the cluster has announced or withdrawn.
    pub(super) fn updates_from_cluster(&self) -> Result<u64> {
        let status = self.bird.ask("show protocols all new")?;
        let rows = status
            .lines()
            .filter(|it| it.contains("Import updates:") || it.contains("Import withdraws:"));
        Ok(rows
            .filter_map(|row| row.split_whitespace().nth(2)?.parse::<u64>().ok())
            .sum())
    }
}

fn configuration(number: u8, prefixes: u16, stage: Stage, round: u8) -> String {
    let (own, asn) = (
        address(number),
        [65000, 65000, 64603, 3333][usize::from(number) - 1],
    );
    let route = |prefix: &str, path: &[u32]| {
        let prepends = String::from_iter(
            path.iter()
                .rev()
                .map(|asn| format!("bgp_path.prepend({asn}); ")),
        );
        format!("route {prefix} blackhole {{ {prepends}bgp_community.add((64512, {number})); }};\n")
    };
    let lasting = (0..prefixes).map(|n| {
        (
            format!("16.{}.{}.0/24", 16 * u16::from(number) + n / 256, n % 256),
            n,
        )
    });
    let mut routes = String::from_iter(lasting.map(|(prefix, n)| {
        route(
            &prefix,
            &[64700, 100 + u32::from(n % 7)][..usize::from(n % 3)],
        )
    }));
    routes += &route(&format!("{CHURN}{}.0/24", 32 * number + round % 32), &[]);
    // The import policies refuse the first, and choose between the clients on the second.
    routes += &route("16.9.1.0/24", &[]);
    routes += &match number {
        1 => route("16.5.0.0/24", &[]) + &route(CONTESTED, &[]),
        2 => route("16.5.0.0/24", &[7, 7]),
        CUSTOMER => route(LOOPED, &[65000, 7]) + &route("16.7.2.0/24", &[65000, 65000]),
        _ => route(CONTESTED, &[7]),
    };
    let session = |name, reflector, import| {
        format!(
            "protocol bgp {name} {{\n  local {own} as {asn}; neighbor {reflector} as 65000;\n  \
             strict bind on; multihop; allow local as; graceful restart off; debug {{ routes }};\n  \
             connect delay time 1; connect retry time 1; error wait time 1, 1;\n  \
             ipv4 {{ import {import}; import keep filtered on; export where source = RTS_STATIC; }};\n}}\n"
        )
    };
    let new = match stage {
        Stage::OldOnly => String::new(),
        Stage::Shadow => session("new", SERVICE_V4, "none"),
        Stage::Both => session("new", SERVICE_V4, "all"),
    };
    let old = session("old", OLD, "all");
    format!(
        "log stderr all;\nrouter id {own};\nprotocol device {{}}\nprotocol static {{ ipv4;\n{routes}}}\n{old}{new}"
    )
}
