//! A thread's part in a [receipt](crate::receipt).

use std::collections::BTreeMap;

use config::{Config, Verdict};
use rib::{LogIndex, PolicyVersion};

use super::Worker;
use crate::receipt::{Answer, Inquiry, Progress};
use crate::sessions::journal::Phase;
use crate::sessions::session::Session;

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

/// None unless its peer may hold routes of ours, or be due some.
fn progress(
    session: &Session,
    target: Option<(PolicyVersion, LogIndex)>,
    config: &Config,
) -> Option<Progress> {
    let group = config.peer(session.address()).map(|peer| &*peer.group);
    let agreed = match &session.replica.phase {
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
    Some(match is_sent {
        false => Progress::Unsent,
        true => Progress::Sent {
            session: session.replica.id,
            written: session.fsm.proposed().written() * u64::from(!held.holds_nothing()),
            acked: session.transport.tcp.acked(),
        },
    })
}
