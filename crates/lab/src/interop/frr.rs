//! FRR as a peer, driven through its own socket: `vtysh` needs files that only root may read.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rig::Rig;
use serde_json::Value;

use super::router::{Daemon, HOLD_TIME_S, Process, REFLECTOR_AS, Route, Router, Session};
use super::words;
use crate::patience::eventually;

pub(super) struct Frr {
    router: Router,
    socket: PathBuf,
    _process: Process,
}

impl Frr {
    pub(super) fn start(rig: &Rig, router: Router) -> Result<Self> {
        let folder = router.folder(rig);
        fs::write(folder.join("bgpd.conf"), configuration(&router))?;
        let mut command = rig::frr_command(&folder.join("bgpd.conf"), &folder)?;
        for session in router.sessions() {
            command.arg(format!("--listenon={}", session.local));
        }
        let _process = router.spawn(rig, command)?;
        let frr = Self {
            router,
            socket: folder.join("bgpd.vty"),
            _process,
        };
        eventually(|| frr.updates_received(&router.sessions()[1]))?;
        Ok(frr)
    }

    /// Returns the answer to the last command. Each ends with three zeros and a status.
    fn ask(&self, commands: &[String]) -> Result<Vec<u8>> {
        let mut stream = BufReader::new(UnixStream::connect(&self.socket)?);
        stream
            .get_ref()
            .set_read_timeout(Some(Duration::from_secs(10)))?;
        let mut answer = Vec::new();
        for command in ["enable"]
            .into_iter()
            .chain(commands.iter().map(String::as_str))
        {
            stream
                .get_mut()
                .write_all(format!("{command}\0").as_bytes())?;
            answer.clear();
            stream.read_until(0, &mut answer)?;
            answer.pop();
            let mut ending = [0; 3];
            stream.read_exact(&mut ending)?;
            ensure!(
                ending[2] == 0,
                "{command}: {}",
                String::from_utf8_lossy(&answer)
            );
        }
        Ok(answer)
    }

    fn show(&self, subject: &str) -> Result<Value> {
        Ok(serde_json::from_slice(
            &self.ask(&[format!("show bgp {subject} json")])?,
        )?)
    }

    fn updates_received(&self, session: &Session) -> Result<u64> {
        let address = session.reflector.to_string();
        let status = self.show(&format!("neighbors {address}"))?;
        let count = status[&address]["messageStats"]["updatesRecv"].as_u64();
        count.context("no such neighbour")
    }
}

impl Daemon for Frr {
    fn originate(&mut self, old: &[String], new: &[String]) -> Result<()> {
        let mut commands = vec![
            "configure".into(),
            format!("router bgp {}", self.router.asn()),
        ];
        for (verb, these, but_not) in [("no network", old, new), ("network", new, old)] {
            for prefix in these.iter().filter(|prefix| !but_not.contains(prefix)) {
                let family = self.router.session_for(prefix).family;
                commands.push(format!("address-family {family} unicast"));
                commands.extend([format!("{verb} {prefix}"), "exit-address-family".into()]);
            }
        }
        self.ask(&commands).map(drop)
    }

    fn routes(&self) -> Result<Vec<Route>> {
        let mut routes = Vec::new();
        for Session { family, .. } in self.router.sessions() {
            let table = self.show(&format!("{family} unicast"))?;
            for (prefix, _) in table["routes"].as_object().into_iter().flatten() {
                let entry = self.show(&format!("{family} unicast {prefix}"))?;
                let paths = entry["paths"].as_array().into_iter().flatten();
                routes.extend(
                    paths
                        .filter(|path| path["sourced"] != true)
                        .map(|path| Route {
                            prefix: prefix.clone(),
                            next_hop: words(&path["nexthops"][0]["ip"]),
                            as_path: words(&path["aspath"]["string"]).replace("Local", ""),
                            community: words(&path["community"]["string"]),
                            large_community: words(&path["largeCommunity"]["string"]),
                            originator: words(&path["originatorId"]),
                            cluster_list: words(&path["clusterList"]["list"]),
                        }),
                );
            }
        }
        Ok(routes)
    }

    fn refresh(&self) -> Result<()> {
        for session in self.router.sessions() {
            let before = self.updates_received(&session)?;
            let Session {
                family, reflector, ..
            } = session;
            self.ask(&[format!("clear bgp {family} unicast {reflector} soft in")])?;
            eventually(|| {
                ensure!(
                    self.updates_received(&session)? > before,
                    "a refresh brought nothing"
                );
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// Without zebra FRR knows no interfaces, so it is told its next hops and not to look for a link.
fn configuration(router: &Router) -> String {
    let mut text = format!(
        "route-map own permit 1\n set community {}\n set large-community {}\n \
         set ipv6 next-hop global {}\nexit\n\
         router bgp {}\n bgp router-id {}\n no bgp default ipv4-unicast\n \
         no bgp ebgp-requires-policy\n no bgp network import-check\n bgp log-neighbor-changes\n \
         bgp disable-ebgp-connected-route-check\n",
        router.community(),
        router.large_community(),
        router.sessions()[1].local,
        router.asn(),
        router.id(),
    );
    for Session {
        family,
        local,
        reflector,
        passive,
    } in router.sessions()
    {
        let neighbor = format!(" neighbor {reflector}");
        text += &format!(
            "{neighbor} remote-as {REFLECTOR_AS}\n{neighbor} update-source {local}\n\
             {neighbor} timers {} {HOLD_TIME_S}\n{neighbor} timers connect 1\n",
            HOLD_TIME_S / 3
        );
        if passive {
            text += &format!("{neighbor} passive\n");
        }
        text += &format!(
            " address-family {family} unicast\n{neighbor} activate\n\
             {neighbor} route-map own out\n exit-address-family\n"
        );
    }
    text
}
