//! pmacct's collector, and the tables that its log of messages adds up to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use rig::Rig;
use serde_json::Value;

use crate::daemon::Process;

/// A table (a peer and `pre` or `post`, or only `loc`), a prefix and a path id; and the MED and local preference.
pub(super) type Routes = BTreeMap<(String, String, u64), [u64; 2]>;

pub(super) struct Pmbmpd {
    pub(super) process: Process,
    log: BufReader<File>,
    line: String,
    pub(super) routes: Routes,
    pub(super) peers: BTreeSet<String>,
    /// The peer and reason of each Peer Down.
    pub(super) downs: Vec<(String, u64)>,
    /// The last value of each peer's statistics, by type.
    pub(super) statistics: BTreeMap<(String, u64), u64>,
    pub(super) connections: usize,
    pub(super) route_messages: usize,
    is_connected: bool,
    has_seen_two_routers: bool,
}

impl Pmbmpd {
    pub(super) fn start(rig: &Rig, address: SocketAddr) -> Result<Self> {
        let folder = rig.dir().join("pmbmpd");
        let [keys, log] = ["pmbmpd.conf", "messages.json"].map(|it| folder.join(it));
        fs::create_dir_all(&folder)?;
        File::create(&log)?;
        let (ip, port, file) = (address.ip(), address.port(), log.display());
        fs::write(
            &keys,
            format!(
                "bmp_daemon_ip: {ip}\nbmp_daemon_port: {port}\nbmp_daemon_msglog_file: {file}\n"
            ),
        )?;
        let mut command = rig::tool("pmbmpd", "pmacct")?;
        command.arg("-f").arg(keys);
        Ok(Pmbmpd {
            process: Process::spawn(rig, &folder, command)?,
            log: BufReader::new(File::open(log)?),
            line: String::new(),
            routes: Routes::new(),
            peers: BTreeSet::new(),
            downs: Vec::new(),
            statistics: BTreeMap::new(),
            connections: 0,
            route_messages: 0,
            is_connected: false,
            has_seen_two_routers: false,
        })
    }

    pub(super) fn catch_up(&mut self) -> Result<()> {
        while self.log.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            let entry = serde_json::from_str(&std::mem::take(&mut self.line))?;
            self.take(&entry);
        }
        ensure!(
            !self.has_seen_two_routers,
            "the collector has seen two routers"
        );
        Ok(())
    }

    fn take(&mut self, entry: &Value) {
        let text = |key: &str| entry[key].as_str().unwrap_or_default().to_owned();
        let number = |key: &str| entry[key].as_u64().unwrap_or_default();
        let peer = text("peer_ip");
        self.has_seen_two_routers |= text("bmp_router") != rig::SERVICE_V4.to_string();
        match (&*text("event_type"), &*text("bmp_msg_type")) {
            ("log_init", _) => {
                self.has_seen_two_routers |= std::mem::replace(&mut self.is_connected, true);
                self.connections += 1;
            }
            ("log_close", _) => (self.is_connected, self.routes, self.peers) = Default::default(),
            (_, "peer_up") if number("is_loc") == 0 => _ = self.peers.insert(peer),
            (_, "peer_down") => {
                self.routes
                    .retain(|(table, ..), _| table.split(' ').next() != Some(&peer));
                self.peers.remove(&peer);
                self.downs.push((peer, number("reason_type")));
            }
            (_, "stats") => {
                _ = self
                    .statistics
                    .insert((peer, number("counter_type")), number("counter_value"))
            }
            // It logs "delete" of its own accord, as it clears its tables.
            (_, "route_monitor") if matches!(&*text("log_type"), "update" | "withdraw") => {
                let table = match (number("is_loc"), number("is_post")) {
                    (0, 0) => peer + " pre",
                    (0, _) => peer + " post",
                    _ => "loc".to_owned(),
                };
                let name = (table, text("ip_prefix"), number("as_path_id"));
                match &*text("log_type") {
                    "update" => self
                        .routes
                        .insert(name, [number("med"), number("local_pref")]),
                    _ => self.routes.remove(&name),
                };
                self.route_messages += 1;
            }
            _ => {}
        }
    }
}
