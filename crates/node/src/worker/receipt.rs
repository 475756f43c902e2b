//! A thread's part in a [receipt](crate::receipt).

use std::collections::BTreeMap;

use config::{Config, Verdict};
use rib::{LocRib, LogIndex, PolicyVersion};

use super::Worker;
use crate::receipt::{Answer, Inquiry, Progress};
use crate::sessions::journal::Phase;
use crate::sessions::session::Session;
use crate::view::View;

impl Worker {
    /// How far the peers have come whose sessions this thread owns.
    pub fn answer(&self, inquiry: &Inquiry) -> Answer {
        let version = PolicyVersion(inquiry.version);
        let Some((_, slots)) = self.group().filter(|(_, slots)| {
            slots.view.map.generation == inquiry.generation
                && slots.view.policy_version() >= version
                && slots.view.tenure().is_some()
        }) else {
            return Answer::default();
        };
        let view = &slots.view;
        let changed = self.with_table(|table| {
            let has_all = table.oldest_version() >= version
                && has_first_own_routes(table, view)
                && table.applied() >= inquiry.change
                && table.barrier() >= inquiry.change.min(table.changed());
            has_all.then(|| table.changed())
        });
        // Either index has all of the change, and this node can serve only up to its own.
        let index = changed
            .flatten()
            .map(|own| own.min(inquiry.index.unwrap_or(own)));
        let asked = (slots.replayed())
            .filter(|slot| inquiry.slots.get(slot) == Some(&view.slot(*slot).epoch));
        let mut answer = Answer {
            index,
            slots: asked.map(|slot| (slot, BTreeMap::new())).collect(),
        };
        for session in slots.sessions() {
            let address = session.address();
            if let Some(peers) = answer.slots.get_mut(&view.slot_of(address))
                && let Some(progress) = progress(session, Some(version).zip(index), &view.config)
                && matches!(peers.get(&address), None | Some(Progress::Restarting))
            {
                peers.insert(address, progress);
            }
        }
        answer
    }
}

/// No shard states the first version of a generation, so only the table shows whether its own routes are decided.
fn has_first_own_routes(table: &LocRib, view: &View) -> bool {
    let first = PolicyVersion::default();
    table.oldest_version() > first
        || view.policy_version() == first
            && (view.config.routes.keys()).all(|key| table.get(key.clone()).is_some())
}

/// None unless its peer may hold routes of ours, or be due some.
fn progress(
    session: &Session,
    target: Option<(PolicyVersion, LogIndex)>,
    config: &Config,
) -> Option<Progress> {
    let group = config.peer(session.address()).map(|peer| &*peer.group);
    let agreed = match &session.replica.phase {
        // Only our End-of-RIB takes away what the peer has kept from an earlier session.
        Phase::Established(_) if session.is_deferrable() => return Some(Progress::Restarting),
        Phase::Established(_) => session.replica.phase.established()?,
        Phase::Restarting(_) => {
            let is_client = group.is_some_and(|it| {
                it.export.constant() != Some(Verdict::Reject) || !it.default_routes.is_empty()
            });
            return is_client.then_some(Progress::Restarting);
        }
        Phase::OpenSent | Phase::OpenConfirm(_) | Phase::Closing(_) => return None,
    };
    let held = session.adj_rib_out();
    let is_sent = (target.zip(group))
        .is_some_and(|(target, group)| held.has_reached(target, (config, group, &agreed.dialect)));
    let may_hold_routes = !held.holds_nothing() || agreed.graceful_restart.is_some();
    Some(match is_sent {
        false => Progress::Unsent,
        true => Progress::Sent {
            session: session.replica.id,
            written: session.fsm.proposed().written() * u64::from(may_hold_routes),
            acked: session.transport.tcp.acked(),
        },
    })
}
