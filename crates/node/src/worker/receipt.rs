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
    /// How far the peers have come whose sessions this thread owns. The slots that it has no time for are asked again.
    pub fn answer(&self, inquiry: &Inquiry, is_time_up: impl Fn() -> bool) -> Answer {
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
        let (mut asked, mut answered) = (Vec::from_iter(asked), BTreeMap::new());
        asked.sort_unstable_by_key(|&slot| (slot < inquiry.first, slot));
        for slot in asked {
            let mut peers = BTreeMap::new();
            for session in slots.sessions_of(slot) {
                let address = session.address();
                if let Some(progress) = progress(session, Some(version).zip(index), &view.config)
                    && matches!(
                        peers.get(&address),
                        None | Some(Progress::Restarting | Progress::Away)
                    )
                {
                    peers.insert(address, progress);
                }
            }
            answered.insert(slot, peers);
            if is_time_up() {
                break;
            }
        }
        Answer {
            index,
            slots: answered,
        }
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
            let is_away = session.replica.staleness.has_outlasted_restart_time();
            let is_client = group.is_some_and(|it| {
                it.export.constant() != Some(Verdict::Reject) || !it.default_routes.is_empty()
            });
            return is_client.then_some(if is_away {
                Progress::Away
            } else {
                Progress::Restarting
            });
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
            // Also if it is due no routes, as the withdrawals of its last may be on their way.
            written: session.fsm.proposed().written(),
            acked: session.transport.tcp.acked(),
        },
    })
}
