//! Who is there now, asked before a node is drained, removed or let go.
//!
//! The map calls a node in service for a moment after it has died. Acting on the map alone would let
//! a second node leave in that moment. So the leader first waits until every node in service has
//! answered a heartbeat that was sent after the question arose, or has been taken out of service.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{Incarnation, NodeId};

use super::view::View;
use crate::raft::state::Command;

#[derive(Clone, Copy)]
pub(super) struct RollCall {
    /// The leader's uptime, which followers echo.
    began: Duration,
}

impl RollCall {
    pub(super) fn begin(view: &View) -> RollCall {
        let began = view.local.clock.uptime();
        RollCall { began }
    }

    pub(super) fn age(self, view: &View) -> Duration {
        view.local.clock.uptime().saturating_sub(self.began)
    }

    /// The nodes that have answered with a running worker, once all in service have answered.
    pub(super) fn present(self, view: &View) -> Option<Vec<NodeId>> {
        let answer = |node| view.followers.ack(node).filter(|ack| ack.echo > self.began);
        let is_present = |&node: &NodeId| answer(node).is_some_and(|ack| ack.is_worker_running);
        let map = &view.state.map;
        (map.in_service().all(|node| answer(node).is_some()))
            .then(|| map.nodes.keys().copied().filter(is_present).collect())
    }
}

/// The roll calls for processes that have drained, and wait to be let go.
#[derive(Default)]
pub(super) struct Releases(BTreeMap<Incarnation, RollCall>);

impl Releases {
    /// A roll call that finds too few nodes is held again. A leader hands over before it goes.
    pub(super) fn next(&mut self, view: &View) -> Option<Command> {
        let before = std::mem::take(&mut self.0);
        let waiting = view.state.awaiting_release();
        let mut release = None;
        for (node, leaver) in waiting.filter(|&(node, _)| node != view.local.node) {
            let call = before.get(&leaver).copied();
            let call = call.unwrap_or_else(|| RollCall::begin(view));
            match call.present(view) {
                None => _ = self.0.insert(leaver, call),
                Some(present) if view.state.may_release(node, leaver, &present) => {
                    release = Some(Command::LetGo {
                        node,
                        leaver,
                        present,
                    });
                }
                // Nodes that are out of service are not waited for, but their answers count.
                Some(_) if call.age(view) < view.local.clock.timing().dead_after() => {
                    _ = self.0.insert(leaver, call)
                }
                Some(_) => {}
            }
        }
        release
    }
}
