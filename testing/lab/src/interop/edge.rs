//! GoBGP, FRR and BIRD as provider edges, each with one session that has every service family that it knows.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rig::{Rig, SERVICE_V4};
use serde::Deserialize;
use serde_json::Value;

use super::exabgp::{self, ExaBgp};
use super::gobgp::GoBgpd;
use super::relay::{self, Relay};
use super::router::{HOLD_TIME_S, REFLECTOR_AS};
use super::services::Route;
use crate::daemon;
use crate::wait::eventually;

/// Each family in the words of Stratus, of GoBGP's file and its command, of FRR, and of BIRD's channel and its table.
#[rustfmt::skip]
const NAMES: [[&str; 6]; 9] = [
    ["vpnv4",          "l3vpn-ipv4-unicast",    "vpnv4",               "ipv4 vpn",             "vpn4 mpls", "vpn4"],
    ["vpnv6",          "l3vpn-ipv6-unicast",    "vpnv6",               "ipv6 vpn",             "vpn6 mpls", "vpn6"],
    ["ipv4-labelled",  "ipv4-labelled-unicast", "ipv4-mpls",           "ipv4 labeled-unicast", "ipv4 mpls", "ipv4"],
    ["ipv6-labelled",  "ipv6-labelled-unicast", "ipv6-mpls",           "ipv6 labeled-unicast", "ipv6 mpls", "ipv6"],
    ["evpn",           "l2vpn-evpn",            "evpn",                "l2vpn evpn",           "",          ""],
    ["ipv4-flowspec",  "ipv4-flowspec",         "ipv4-flowspec",       "ipv4 flowspec",        "flow4",     "flow4"],
    ["ipv6-flowspec",  "ipv6-flowspec",         "ipv6-flowspec",       "ipv6 flowspec",        "flow6",     "flow6"],
    ["vpnv4-flowspec", "l3vpn-ipv4-flowspec",   "ipv4-l3vpn-flowspec", "",                     "",          ""],
    ["vpnv6-flowspec", "l3vpn-ipv6-flowspec",   "ipv6-l3vpn-flowspec", "",                     "",          ""],
];

pub(super) const FAMILIES: [&str; NAMES.len() + relay::FAMILIES.len() + 1] = {
    let (mut all, mut at) = (["rt-constrain"; _], 0);
    while at < all.len() - 1 {
        all[at] = match at.checked_sub(NAMES.len()) {
            None => NAMES[at][0],
            Some(later) => relay::FAMILIES[later].0,
        };
        at += 1;
    }
    all
};

fn names(family: &str) -> [&'static str; 6] {
    (NAMES.into_iter().find(|it| it[0] == family)).unwrap_or_default()
}

pub(super) trait Edge {
    /// Withdraws some routes, and announces all that it now has.
    fn originate(&self, gone: &[&Route], new: &[&Route]) -> Result<()>;
    /// A text for each route of a family that it has from the reflector.
    fn learned(&self, family: &str) -> Result<Vec<String>>;
    /// Deletes the VRFs that import some route targets, and makes one for each of some others.
    fn import(&self, gone: &BTreeSet<String>, new: &BTreeSet<String>) -> Result<()> {
        anyhow::ensure!(gone.is_empty() && new.is_empty(), "it has no VRFs");
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Software {
    GoBgp,
    /// GoBGP with RT-constrain. It keeps its first VRFs, as 3.10 crashes if it deletes one while it has our default target.
    Constrained,
    /// The same, but it is sent memberships instead, and its VRFs come and go.
    Changing,
    Frr,
    Bird,
    ExaBgp,
    /// GoBGP with a client behind it.
    Relay,
}

impl Software {
    pub(super) fn has(self, family: &str) -> bool {
        let [_, gobgp, _, frr, bird, _] = names(family);
        match self {
            Software::GoBgp => !gobgp.is_empty(),
            Software::Constrained | Software::Changing => {
                ["vpnv4", "vpnv6", "evpn"].contains(&family)
            }
            Software::Frr => !frr.is_empty(),
            Software::Bird => !bird.is_empty(),
            Software::ExaBgp => exabgp::FAMILIES.iter().any(|it| it.0 == family),
            Software::Relay => relay::FAMILIES.iter().any(|it| it.0 == family),
        }
    }

    pub(super) fn start(
        self,
        rig: &Rig,
        folder: PathBuf,
        address: Ipv4Addr,
    ) -> Result<Box<dyn Edge + '_>> {
        Ok(match self {
            Software::GoBgp | Software::Constrained | Software::Changing => {
                let own = NAMES.iter().filter(|it| self.has(it[0])).map(|it| it[1]);
                let own = Vec::from_iter(own.chain((self != Software::GoBgp).then_some("rtc")));
                let text = gobgp_configuration(address, &own);
                Box::new(GoBgpd::start(rig, &folder, address.octets()[3], &text)?)
            }
            Software::ExaBgp => Box::new(ExaBgp::start(rig, folder, address)?),
            Software::Relay => Box::new(Relay::start(rig, &folder, address)?),
            Software::Frr => {
                let text = frr_configuration(address);
                let frr = daemon::Frr::start(rig, &folder, &text, &[address.into()])?;
                eventually(|| {
                    frr.show("l2vpn evpn summary")?["as"]
                        .as_u64()
                        .context("no router")
                })?;
                Box::new(frr)
            }
            Software::Bird => {
                let daemon =
                    daemon::Bird::start(rig, folder, &bird_configuration(address, &[]), &[])?;
                Box::new(Bird { daemon, address })
            }
        })
    }
}

pub(super) fn gobgp_configuration(address: Ipv4Addr, families: &[&str]) -> String {
    let family = |it| format!("[[neighbors.afi-safis]]\nconfig.afi-safi-name = \"{it}\"\n");
    format!(
        "[global.config]\nas = {REFLECTOR_AS}\nrouter-id = \"{address}\"\nport = -1\n\
         [[neighbors]]\n\
         config = {{ neighbor-address = \"{SERVICE_V4}\", peer-as = {REFLECTOR_AS} }}\n\
         transport.config = {{ local-address = \"{address}\" }}\n\
         timers.config = {{ hold-time = {HOLD_TIME_S}, connect-retry = 1 }}\n{}",
        String::from_iter(families.iter().map(family))
    )
}

impl Edge for GoBgpd<'_> {
    fn import(&self, gone: &BTreeSet<String>, new: &BTreeSet<String>) -> Result<()> {
        let deletions = gone.iter().map(|it| format!("vrf del {it}"));
        let additions = new
            .iter()
            .map(|it| format!("vrf add {it} rd {it} rt both {it}"));
        (deletions.chain(additions)).try_for_each(|it| self.ask(&it).map(drop).context(it))
    }

    fn originate(&self, gone: &[&Route], new: &[&Route]) -> Result<()> {
        for (verb, routes) in [("del", gone), ("add", new)] {
            for Route { family, add, .. } in routes {
                let command = format!("global rib -a {} {verb} {add}", names(family)[2]);
                self.ask(&command).context(command)?;
            }
        }
        Ok(())
    }

    fn learned(&self, family: &str) -> Result<Vec<String>> {
        let paths = GoBgpd::learned(self, names(family)[2])?.into_iter();
        Ok(Vec::from_iter(paths.map(|(key, it)| {
            format!("{key} {} {}", it["nlri"], it["attrs"])
        })))
    }
}

fn frr_configuration(address: Ipv4Addr) -> String {
    let neighbor = format!(" neighbor {SERVICE_V4}");
    let mut text = format!(
        "route-map own permit 1\n set ipv6 vpn next-hop ::ffff:{address}\nexit\n\
         router bgp {REFLECTOR_AS}\n bgp router-id {address}\n no bgp default ipv4-unicast\n \
         no bgp network import-check\n bgp log-neighbor-changes\n coalesce-time 0\n\
         {neighbor} remote-as {REFLECTOR_AS}\n{neighbor} update-source {address}\n\
         {neighbor} timers {} {HOLD_TIME_S}\n{neighbor} timers connect 1\n",
        HOLD_TIME_S / 3
    );
    for family in NAMES.map(|it| it[3]).iter().filter(|it| !it.is_empty()) {
        text += &format!(" address-family {family}\n{neighbor} activate\n exit-address-family\n");
    }
    text
}

pub(super) fn entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}

impl Edge for daemon::Frr {
    fn originate(&self, gone: &[&Route], new: &[&Route]) -> Result<()> {
        let mut commands = vec!["configure".into(), format!("router bgp {REFLECTOR_AS}")];
        for (verb, routes) in [("no network", gone), ("network", new)] {
            for Route { family, add, .. } in routes {
                // A withdrawal may not have the options that end an announcement.
                let options = add.find(" route").filter(|_| verb != "network");
                let add = &add[..options.unwrap_or(add.len())];
                commands.push(format!("address-family {}", names(family)[3]));
                commands.extend([format!("{verb} {add}"), "exit-address-family".into()]);
            }
        }
        self.ask(&commands).map(drop)
    }

    fn learned(&self, family: &str) -> Result<Vec<String>> {
        let (name, mut all) = (names(family)[3], Vec::new());
        let mut add = |key: String, paths: &Value| {
            if paths.to_string().contains("originatorId") {
                all.push(format!("{key} {paths}"));
            }
        };
        if family == "evpn" {
            for (rd, routes) in entries(&self.show("l2vpn evpn route detail")?) {
                entries(routes).for_each(|(key, paths)| add(format!("{rd} {key}"), paths));
            }
        } else if family.starts_with("vpn") {
            for (rd, routes) in entries(&self.show(name)?["routes"]["routeDistinguishers"]) {
                for (key, _) in entries(routes) {
                    add(
                        format!("{rd} {key}"),
                        &self.show(&format!("{name} rd {rd} {key}"))?,
                    );
                }
            }
        } else {
            let table: Value =
                serde_json::from_slice(&self.ask(&[format!("show bgp {name} json detail")])?)?;
            entries(&table["routes"]).for_each(|(key, paths)| add(key.clone(), paths));
        }
        Ok(all)
    }
}

struct Bird<'a> {
    daemon: daemon::Bird<'a>,
    address: Ipv4Addr,
}

fn bird_configuration(address: Ipv4Addr, routes: &[&Route]) -> String {
    let mut text = format!("log stderr all;\nrouter id {address};\nprotocol device {{}}\n");
    let mut channels = String::new();
    for [family, .., channel, kind] in NAMES.into_iter().filter(|it| !it[4].is_empty()) {
        let own = routes.iter().filter(|it| it.family == family);
        let own = String::from_iter(own.map(|it| format!("route {}; ", it.add)));
        text += &format!(
            "{kind} table t_{kind};\nprotocol static {{ {kind} {{ table t_{kind}; }}; {own}}}\n"
        );
        let options = match kind {
            "vpn6" | "ipv6" => "next hop address 2001:db8::14; extended next hop on; ",
            _ => "",
        };
        channels += &format!(
            "  {channel} {{ table t_{kind}; {options}import all; export where source = RTS_STATIC; }};\n"
        );
    }
    text + &format!(
        "protocol bgp {{\n  local {address} as {REFLECTOR_AS}; strict bind on;\n  \
         neighbor {SERVICE_V4} as {REFLECTOR_AS}; hold time {HOLD_TIME_S}; connect delay time 1;\n{channels}}}\n"
    )
}

impl Edge for Bird<'_> {
    fn originate(&self, _: &[&Route], new: &[&Route]) -> Result<()> {
        (self.daemon).configure(&bird_configuration(self.address, new))
    }

    fn learned(&self, family: &str) -> Result<Vec<String>> {
        let request = format!(
            "show route table t_{} all where source = RTS_BGP",
            names(family)[5]
        );
        let mut entries: Vec<String> = Vec::new();
        for line in self.daemon.ask(&request)?.lines() {
            match entries.last_mut() {
                _ if line.contains("[bgp1 ") => entries.push(line.into()),
                Some(entry) => *entry += line,
                None => {}
            }
        }
        Ok(entries)
    }
}
