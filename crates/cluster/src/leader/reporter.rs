//! Keeps the log's picture of the nodes' paths and memory current, as departures are judged by it.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::NodeId;

use super::view::View;
use crate::load::Load;
use crate::safety::state::{Command, Grade, Report};
use crate::timing::clock::Moment;

/// Loads can change all the time, and must leave the log to other commands.
const LOADS_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Reporter {
    loads: BTreeMap<NodeId, Load>,
    next_loads: Moment,
}

impl Reporter {
    pub(super) fn add_load(&mut self, from: NodeId, load: Load) {
        self.loads.insert(from, load);
    }

    pub(super) fn next(&mut self, view: &View) -> Option<Command> {
        let (state, now) = (view.state, view.local.now());
        let has_doors = !state.map.doors.is_empty();
        let grade = |node| {
            let (ack, logged) = (view.followers.ack(node)?, state.reports.grades(node));
            let after =
                |ip: usize| logged[ip].after(ack.peer_paths[ip], ack.path_evidence[ip], has_doors);
            Some((node, [0, 1].map(after)))
        };
        let mut grades = Vec::from_iter(state.map.in_service().filter_map(grade));
        let is_in_doubt = [0, 1].map(|ip| {
            // A new leader leaves this as it is until it has heard all.
            if grades.len() < state.map.in_service().count() {
                return state.reports.is_in_doubt[ip];
            }
            let has_peers =
                |node| (view.followers.ack(node)).is_some_and(|it| it.path_evidence[ip].has_peers);
            grades
                .iter()
                .all(|(_, it)| it[ip].trusted == Grade::Nothing)
                && state.map.in_service().any(has_peers)
        });
        grades.retain(|&(node, it)| it != state.reports.grades(node));
        let mut loads = Vec::new();
        if now >= self.next_loads && !self.loads.is_empty() {
            loads.extend(std::mem::take(&mut self.loads));
            self.next_loads = now + LOADS_EVERY;
        }
        let is_news =
            !grades.is_empty() || !loads.is_empty() || is_in_doubt != state.reports.is_in_doubt;
        is_news.then_some(Command::Report(Report {
            grades,
            loads,
            is_in_doubt,
        }))
    }
}
