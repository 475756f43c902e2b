//! A collector that only reads, for timing, and what the cluster says of its collectors.

use std::net::{SocketAddr, TcpListener};
use std::time::Instant;
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use rig::Rig;
use serde::Deserialize;

use crate::wait::eventually;

#[derive(Debug, Deserialize)]
pub(super) struct Status {
    address: SocketAddr,
    pub(super) speaker: String,
    pub(super) state: String,
    pub(super) routes: usize,
    lag_s: f64,
    sent_bytes: u64,
    memory_bytes: u64,
}

pub(super) fn await_state(rig: &Rig, address: SocketAddr, state: &str) -> Result<Status> {
    eventually(|| {
        let all: Vec<Status> = serde_json::from_str(&rig.request("GET", "/v1/bmp")?)?;
        let status = all
            .into_iter()
            .find(|it| it.address == address)
            .context("no such collector")?;
        ensure!(
            status.state == state,
            "the collector is not {state}: {status:?}"
        );
        Ok(status)
    })
}

/// Adds the collector, unless it is there, and waits until it has all that the tables have now.
pub(crate) fn collect(rig: &Rig) -> Result<()> {
    let (address, began) = (
        SocketAddr::from(([198, 19, 255, 250], 1790)),
        Instant::now(),
    );
    if !rig.configurations()?[0].contains("[[bmp]]") {
        // The running configuration is shown without its passwords.
        let text = std::fs::read_to_string(rig.dir().join("stratus.toml"))?;
        let listener = rig.peers().run(|| TcpListener::bind(address))??;
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                _ = io::copy(
                    &mut io::BufReader::with_capacity(1 << 18, stream),
                    &mut io::sink(),
                );
            }
        });
        rig.apply_configuration(&format!("{text}\n[[bmp]]\naddress = \"{address}\"\n"))?;
    }
    eventually(|| {
        await_state(rig, address, "up")?;
        let waited_s = began.elapsed().as_secs_f64();
        let it = await_state(rig, address, "up")?;
        ensure!(it.lag_s < waited_s, "the collector lags: {it:?}");
        let (routes, [sent, kept]) = (it.routes, [it.sent_bytes >> 20, it.memory_bytes >> 20]);
        eprintln!(
            "the collector is current after {waited_s:.2} s: {routes} routes, {sent} MiB sent, {kept} MiB kept"
        );
        Ok(())
    })
}
