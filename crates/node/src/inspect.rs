//! What an operator can see of a worker. Nothing here changes it, or takes long.

use std::net::IpAddr;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::journal::Phase;
use crate::session::Session;
use crate::worker::Worker;

/// A session, as its owner sees it. The counters start when the session comes to this node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionReport {
    /// The peer.
    pub address: IpAddr,
    /// The state's name in RFC 4271, or why the session is closing.
    pub state: String,
    /// How long this node has owned it.
    pub owned_s: u64,
    /// The routes that the peer has announced, before policy.
    pub routes: usize,
    /// UPDATEs received.
    pub updates_in: u64,
    /// Those of them that RFC 7606 had to mend.
    pub faulty_updates: u64,
    /// Output that has not been sent yet.
    pub backlog_bytes: u64,
}

/// The sizes of what one node holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Sessions that it owns.
    pub sessions: usize,
    /// Sessions that it copies.
    pub copied_sessions: usize,
    /// Shards that it owns.
    pub shards: usize,
    /// Paths in those shards.
    pub paths: usize,
    /// Prefixes in the decision table.
    pub prefixes: usize,
    /// Packets from strangers, and damaged or wrongly signed ones.
    pub refused_packets: u64,
}

impl Worker {
    /// The sessions that this node owns.
    pub fn sessions(&self, now: Instant) -> Vec<SessionReport> {
        let sessions = self
            .pipeline
            .iter()
            .flat_map(|pipeline| pipeline.slots.sessions());
        sessions.map(|session| report(session, now)).collect()
    }

    /// The sizes of what this node holds.
    pub fn totals(&self) -> Totals {
        let Some(pipeline) = &self.pipeline else {
            return Totals::default();
        };
        Totals {
            sessions: pipeline.slots.sessions().count(),
            copied_sessions: pipeline.slots.copied().count(),
            shards: pipeline.decider.shard_count(),
            paths: pipeline.decider.shards.path_count(),
            prefixes: self.ends.decisions.table.len(),
            refused_packets: pipeline.slots.refused_packets,
        }
    }

    /// The paths of the shard that `prefix` is in, if this node decides it.
    pub fn shards_for(&self, prefix: bgp::Prefix) -> Option<&rib::Shards> {
        let decider = &self.pipeline.as_ref()?.decider;
        decider
            .is_deciding(rib::shard_of(prefix))
            .then_some(&decider.shards)
    }
}

fn report(session: &Session, now: Instant) -> SessionReport {
    let state = match &session.replica.phase {
        Phase::OpenSent => "OpenSent".to_owned(),
        Phase::OpenConfirm(_) => "OpenConfirm".to_owned(),
        Phase::Established(_) => "Established".to_owned(),
        Phase::Closing(reason) => format!("Closing: {reason}"),
    };
    SessionReport {
        address: session.address(),
        state,
        owned_s: now
            .saturating_duration_since(session.owned_since())
            .as_secs(),
        routes: session.replica.routes.len(),
        updates_in: session.counters.updates_in,
        faulty_updates: session.counters.faulty_updates,
        backlog_bytes: session.backlog_bytes(),
    }
}
