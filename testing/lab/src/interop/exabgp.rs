//! ExaBGP as a provider edge. It follows a file of commands, and writes each UPDATE that it has parsed to another.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rig::{Rig, SERVICE_V4};
use serde_json::Value;

use super::edge::{Edge, entries};
use super::router::{HOLD_TIME_S, REFLECTOR_AS};
use super::services::Route;
use crate::daemon::Process;

/// Each family in the words of Stratus and of ExaBGP. Version 4.2 sends no EVPN, and resets over an IPv6 next hop there, which FRR's has.
pub(super) const FAMILIES: [(&str, &str); 10] = [
    ("vpnv4", "ipv4 mpls-vpn"),
    ("vpnv6", "ipv6 mpls-vpn"),
    ("ipv4-labelled", "ipv4 nlri-mpls"),
    ("ipv6-labelled", "ipv6 nlri-mpls"),
    ("vpls", "l2vpn vpls"),
    ("bgp-ls", "bgp-ls bgp-ls"),
    ("ipv4-flowspec", "ipv4 flow"),
    ("ipv6-flowspec", "ipv6 flow"),
    ("vpnv4-flowspec", "ipv4 flow-vpn"),
    ("vpnv6-flowspec", "ipv6 flow-vpn"),
];

/// The fields of an NLRI that are no part of its key. ExaBGP keeps no table for its user.
const PAYLOAD: [&str; 3] = ["label", "base", "nexthop"];

pub(super) struct ExaBgp {
    _process: Process,
    commands: File,
    folder: PathBuf,
}

impl ExaBgp {
    pub(super) fn start(rig: &Rig, folder: PathBuf, address: Ipv4Addr) -> Result<Self> {
        let families = FAMILIES.map(|it| it.1).join(";\n");
        let text = format!(
            "process lab {{\nrun /bin/sh {}/api.sh;\nencoder json;\n}}\n\
             neighbor {SERVICE_V4} {{\nrouter-id {address};\nlocal-address {address};\n\
             local-as {REFLECTOR_AS};\npeer-as {REFLECTOR_AS};\nhold-time {HOLD_TIME_S};\n\
             family {{\n{families};\n}}\n\
             api {{\nprocesses [ lab ];\nreceive {{\nparsed;\nconsolidate;\nupdate;\n}}\n}}\n}}\n",
            folder.display()
        );
        fs::write(folder.join("exabgp.conf"), text)?;
        let script = "cd \"${0%/*}\"\ntail -n +1 -f --pid=$$ commands &\nexec cat >updates\n";
        fs::write(folder.join("api.sh"), script)?;
        let commands = File::create(folder.join("commands"))?;
        let mut command = rig::tool("exabgp", "exabgp")?;
        command.arg(folder.join("exabgp.conf")).envs([
            ("exabgp_daemon_drop", "false"),
            ("exabgp_daemon_user", "root"),
            ("exabgp_api_cli", "false"),
            ("exabgp_api_ack", "false"),
        ]);
        Ok(ExaBgp {
            _process: Process::spawn(rig, &folder, command)?,
            commands,
            folder,
        })
    }
}

fn key_of(nlri: &Value) -> String {
    let fields = entries(nlri).filter(|it| !PAYLOAD.contains(&&**it.0));
    fields.map(|(name, it)| format!("{name}={it} ")).collect()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

impl Edge for ExaBgp {
    fn originate(&self, gone: &[&Route], new: &[&Route]) -> Result<()> {
        for (verb, routes) in [("withdraw", gone), ("announce", new)] {
            for Route { add, .. } in routes {
                writeln!(&self.commands, "{verb} {add}")?;
            }
        }
        Ok(())
    }

    fn learned(&self, family: &str) -> Result<Vec<String>> {
        let (_, name) = *(FAMILIES.iter().find(|it| it.0 == family)).context("no such family")?;
        let mut table = BTreeMap::new();
        for line in fs::read_to_string(self.folder.join("updates"))?.lines() {
            let event: Value = serde_json::from_str(line).with_context(|| line.to_owned())?;
            let update = &event["neighbor"]["message"]["update"];
            for nlri in items(&update["withdraw"][name]) {
                table.remove(&key_of(nlri));
            }
            for (next_hop, routes) in entries(&update["announce"][name]) {
                for nlri in items(routes) {
                    let text = format!(
                        "{nlri} {next_hop} {} {}",
                        update["attribute"], event["body"]
                    );
                    table.insert(key_of(nlri), text.to_lowercase());
                }
            }
        }
        Ok(table.into_values().collect())
    }
}
