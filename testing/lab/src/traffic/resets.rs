//! A change of configuration must end just the sessions that `config diff` listed (P7).
//!
//! Some peers are each moved to a group of their own, which differs from the old one in one setting.
//! Nothing here says which settings end a session: the cluster says it, and the peers are the evidence.
//! Peers that were listed are then moved back. The others stay, so that a session which dies slowly
//! of its new setting fails a later phase.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use toml::{Table, Value};

use super::Run;

/// A session that is listed ends at once, so this is only room for a slow machine.
const RESET_LIMIT: Duration = Duration::from_secs(8);

/// Each is given to one peer that announces routes, and to one that only listens.
const SETTINGS: [&str; 9] = [
    "max_prefixes = 1\nhold_down = 0",
    "max_prefixes = 1_000_000",
    "ttl_security = 1",
    "ttl_security = 255",
    "password = 'another'",
    "add_path = { receive = true }",
    "hold_time = 30",
    "send_hold_time = 60",
    "graceful_restart = true",
];

type Moves = Vec<(IpAddr, &'static str)>;

impl Run {
    pub(super) fn change_peers_settings(&mut self) -> Result<()> {
        let moves = self.draw_moves();
        let file = std::fs::read_to_string(self.testbed.rig.dir().join("stratus.toml"))?;
        let changed = with_moves(&file, &moves)?;
        let listed = BTreeSet::from_iter(self.testbed.rig.resets_of(&changed)?);
        eprintln!(
            "    {} peers get a new setting, and `diff` lists {}",
            moves.len(),
            listed.len()
        );
        ensure!(
            (1..moves.len()).contains(&listed.len()),
            "some of these settings must end a session, and some must not"
        );
        self.testbed.rig.apply_configuration(&changed)?;
        let start = Instant::now();
        while self.testbed.status()?.lost < listed.len() {
            ensure!(
                start.elapsed() < RESET_LIMIT,
                "P7: `diff` listed sessions that go on"
            );
            sleep(Duration::from_millis(20));
        }
        let harmless = moves.into_iter().filter(|(peer, _)| !listed.contains(peer));
        let mended = with_moves(&file, &harmless.collect())?;
        self.listed_resets = Some(listed);
        self.testbed.rig.apply_configuration(&mended)
    }

    /// There may be fewer peers than settings, so the order of both is drawn.
    fn draw_moves(&mut self) -> Moves {
        let mut rng = self.faults.fork_rng();
        let mut moves = Moves::new();
        for listens in [false, true] {
            let peers = self.world.peers.iter();
            let peers = peers.filter(|peer| peer.timed == listens);
            let mut peers: Vec<IpAddr> = peers.map(|peer| peer.address.into()).collect();
            let mut settings = SETTINGS;
            peers.shuffle(&mut rng);
            settings.shuffle(&mut rng);
            moves.extend(peers.into_iter().zip(settings));
        }
        moves
    }
}

fn with_moves(file: &str, moves: &Moves) -> Result<String> {
    let mut config: Table = file.parse()?;
    for (address, setting) in moves {
        let name = format!("only-{address}").replace('.', "-");
        let peers = config.get_mut("peer").and_then(Value::as_array_mut);
        let is_it = |peer: &&mut Value| peer["address"].as_str() == Some(&address.to_string());
        let peer = peers.into_iter().flatten().find(is_it);
        let peer = peer.with_context(|| format!("{address} has no entry of its own"))?;
        let old = std::mem::replace(&mut peer["group"], name.clone().into());
        let groups = config["group"].as_table_mut().context("no groups")?;
        let old = old.as_str().and_then(|old| groups.get(old)?.as_table());
        let mut group = old.context("no such group")?.clone();
        group.extend(setting.parse::<Table>()?);
        groups.insert(name, group.into());
    }
    Ok(config.to_string())
}
