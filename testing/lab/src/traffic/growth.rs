//! Adding and removing nodes, and counting the sessions that move.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rig::Rig;
use serde_json::Value;

use super::faults::SETTLE_LIMIT;

const POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Growth {
    /// The section of the configuration that each removed node had.
    removed: BTreeMap<usize, String>,
    /// The sessions that got another owner in this phase's last such step.
    pub(super) moved_percent: Option<f64>,
}

impl Growth {
    pub(super) fn remove(&mut self, rig: &Rig, node: usize) -> Result<()> {
        let text = configuration(rig)?;
        let start = text.find(&format!("[[node]]\nname = \"n{node}\"\n"));
        let rest = &text[start.context("no such node is configured")?..];
        let section = &rest[..rest.find("\n[").unwrap_or(rest.len())];
        self.removed.insert(node, section.to_owned());
        let other = (node + 1) % rig.nodes();
        self.count_moves(rig, || {
            rig.request_at(other, "DELETE", &format!("/v1/nodes/n{node}"))?;
            wait_until("the node never left", || {
                let cluster = rig.request_at(other, "GET", "/v1/cluster")?;
                Ok(!cluster.contains(&format!("\"n{node}\"")))
            })?;
            // This is no failure, as the node has no part in the cluster any more.
            rig.inject(&format!("kill {node}").parse()?).map(drop)
        })
    }

    pub(super) fn add(&mut self, rig: &Rig, node: usize) -> Result<()> {
        let section = self.removed.remove(&node);
        let section = section.context("only a node that was removed can be added")?;
        self.count_moves(rig, || {
            rig.apply_configuration(&format!("{}\n{section}", configuration(rig)?))?;
            rig.inject(&format!("wipe-restart {node}").parse()?)
                .map(drop)
        })
    }

    fn count_moves(&mut self, rig: &Rig, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let (before, start) = (owners(rig)?, Instant::now());
        change()?;
        rig.wait_settled(SETTLE_LIMIT)?;
        let (took_s, after) = (start.elapsed().as_secs_f64(), owners(rig)?);
        let moved = (before.iter()).filter(|&(peer, owner)| after.get(peer) != Some(owner));
        let (moved, all) = (moved.count(), before.len());
        eprintln!("    settled after {took_s:.1} s; {moved} of {all} sessions have moved");
        self.moved_percent = Some(100.0 * moved as f64 / all.max(1) as f64);
        Ok(())
    }
}

/// Waits until no node has more than `most_sessions`, which one must have had.
pub(super) fn await_spread(rig: &Rig, most_sessions: usize) -> Result<()> {
    let is_spread = || {
        let mut counts = BTreeMap::<String, usize>::new();
        (owners(rig)?.into_values()).for_each(|owner| *counts.entry(owner).or_default() += 1);
        Ok(counts.values().all(|&it| it <= most_sessions))
    };
    ensure!(!is_spread()?, "the sessions were spread already");
    wait_until("the sessions stay on few nodes", is_spread)?;
    rig.wait_settled(SETTLE_LIMIT)
}

fn configuration(rig: &Rig) -> Result<String> {
    rig.configurations()?.pop().context("no node is running")
}

/// By the address of each established peer.
fn owners(rig: &Rig) -> Result<BTreeMap<String, String>> {
    let answer: Value = serde_json::from_str(&rig.request("GET", "/v1/peers")?)?;
    let peers = answer["peers"].as_array().context("no list of peers")?;
    let established = peers.iter().filter(|it| it["state"] == "established");
    let pairs = established.map(|it| (it["address"].to_string(), it["owner"].to_string()));
    Ok(pairs.collect())
}

fn wait_until(failure: &str, is_done: impl Fn() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !is_done()? {
        ensure!(start.elapsed() < SETTLE_LIMIT, "{failure}");
        sleep(POLL);
    }
    Ok(())
}
