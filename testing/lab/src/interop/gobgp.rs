//! GoBGP as a peer, driven by `gobgp`.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rig::Rig;
use serde_json::Value;

use super::router::{Daemon, HOLD_TIME_S, REFLECTOR_AS, Route, Router, Session};
use super::words;
use crate::daemon::Process;
use crate::wait::eventually;

/// A running daemon, with any configuration.
pub(super) struct GoBgpd<'a> {
    rig: &'a Rig,
    api_port: u16,
    _process: Process,
}

impl<'a> GoBgpd<'a> {
    /// No two in a rig may have the same `number`.
    pub(super) fn start(rig: &'a Rig, folder: &Path, number: u8, config: &str) -> Result<Self> {
        let (file, api_port) = (folder.join("gobgp.toml"), 50050 + u16::from(number));
        fs::write(&file, config)?;
        let mut command = rig::tool("gobgpd", "gobgpd")?;
        command.args(["--pprof-disable", "--config-file"]).arg(file);
        command.arg(format!("--api-hosts=127.0.0.1:{api_port}"));
        let _process = Process::spawn(rig, folder, command)?;
        let daemon = Self {
            rig,
            api_port,
            _process,
        };
        eventually(|| daemon.learned("ipv4"))?;
        Ok(daemon)
    }

    pub(super) fn ask(&self, request: &str) -> Result<String> {
        let mut command = rig::tool("gobgp", "gobgpd")?;
        command.arg(format!("--port={}", self.api_port));
        command.args(request.split(' '));
        self.rig.peers().output(command, "")
    }

    /// The paths of a family that it has from peers, each with its prefix.
    pub(super) fn learned(&self, family: &str) -> Result<Vec<(String, Value)>> {
        let table = self.ask(&format!("--json global rib -a {family}"))?;
        let (table, mut all): (Value, _) = (serde_json::from_str(&table)?, Vec::new());
        for (prefix, paths) in table.as_object().into_iter().flatten() {
            let learned = items(paths).filter(|path| path["neighbor-ip"].is_string());
            all.extend(learned.map(|path| (prefix.clone(), path.clone())));
        }
        Ok(all)
    }
}

pub(super) struct GoBgp<'a> {
    daemon: GoBgpd<'a>,
    router: Router,
}

impl<'a> GoBgp<'a> {
    pub(super) fn start(rig: &'a Rig, router: Router) -> Result<Self> {
        let (folder, config) = (router.folder(rig), configuration(&router));
        let daemon = GoBgpd::start(rig, &folder, router.number, &config)?;
        Ok(Self { daemon, router })
    }
}

impl Daemon for GoBgp<'_> {
    fn originate(&mut self, old: &[String], new: &[String]) -> Result<()> {
        for (verb, these, but_not) in [("del", old, new), ("add", new, old)] {
            for prefix in these.iter().filter(|prefix| !but_not.contains(prefix)) {
                let Session { family, local, .. } = self.router.session_for(prefix);
                self.daemon.ask(&format!(
                    "global rib -a {family} {verb} {prefix} nexthop {local} \
                     community {} large-community {}",
                    self.router.community(),
                    self.router.large_community()
                ))?;
            }
        }
        Ok(())
    }

    fn routes(&self) -> Result<Vec<Route>> {
        let mut routes = Vec::new();
        for Session { family, .. } in self.router.sessions() {
            let paths = self.daemon.learned(family)?;
            routes.extend(
                paths
                    .iter()
                    .map(|(prefix, path)| route(prefix, &path["attrs"])),
            );
        }
        Ok(routes)
    }

    /// GoBGP has no way to send ROUTE-REFRESH.
    fn refresh(&self) -> Result<()> {
        Ok(())
    }
}

pub(super) fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn route(prefix: &str, attributes: &Value) -> Route {
    let mut route = Route {
        prefix: prefix.into(),
        ..Route::default()
    };
    let each = |list, text: fn(&Value) -> String| Vec::from_iter(items(list).map(text)).join(" ");
    for attribute in items(attributes) {
        match attribute["type"].as_u64() {
            Some(2) => route.as_path = each(&attribute["as_paths"], |s| words(&s["asns"])),
            Some(3 | 14) => route.next_hop = words(&attribute["nexthop"]),
            Some(8) => {
                route.community = each(&attribute["communities"], |community| {
                    let community = community.as_u64().unwrap_or_default();
                    format!("{}:{}", community >> 16, community & 0xffff)
                });
            }
            Some(9) => route.originator = words(&attribute["value"]),
            Some(10) => route.cluster_list = words(&attribute["value"]),
            Some(32) => {
                route.large_community = each(&attribute["value"], |c| {
                    format!("{}:{}:{}", c["ASN"], c["LocalData1"], c["LocalData2"])
                });
            }
            _ => {}
        }
    }
    route
}

fn configuration(router: &Router) -> String {
    let mut text = format!(
        "[global.config]\nas = {}\nrouter-id = \"{}\"\nlocal-address-list = {:?}\n",
        router.asn(),
        router.id(),
        router.sessions().map(|session| session.local.to_string()),
    );
    for Session {
        family,
        local,
        reflector,
        passive,
    } in router.sessions()
    {
        text += &format!(
            "[[neighbors]]\n\
             config = {{ neighbor-address = \"{reflector}\", peer-as = {REFLECTOR_AS} }}\n\
             transport.config = {{ local-address = \"{local}\", passive-mode = {passive} }}\n\
             timers.config = {{ hold-time = {HOLD_TIME_S}, connect-retry = 1, idle-hold-time-after-reset = 1 }}\n\
             graceful-restart.config = {{ enabled = {graceful}, notification-enabled = {graceful}, \
             long-lived-enabled = {graceful} }}\n\
             [[neighbors.afi-safis]]\n\
             config.afi-safi-name = \"{family}-unicast\"\n\
             mp-graceful-restart.config.enabled = {graceful}\n\
             long-lived-graceful-restart.config = {{ enabled = {graceful}, restart-time = 3600 }}\n",
            graceful = router.is_graceful
        );
    }
    text
}
