//! How far floods may run ahead of export: by the [debt](crate::flow::export_debt), and in the
//! [first load](crate::flow::first_load).

use std::time::{Duration, Instant};

use cluster::NodeId;
use rib::{LocRib, SHARDS, Shards};

use crate::bus::{Address, Bus};
use crate::flow::export_debt::{ExportDebt, Level, Samples};
use crate::flow::first_load::{FirstLoad, Sizes};
use crate::mesh::Mesh;
use crate::messages::feed::Feed;
use crate::messages::{ToExporting, ToSessions};
use crate::view::View;

/// The debt is measured until no pacing token has come, and no round has been under way, for this long.
const MEASURED_FOR: Duration = Duration::from_secs(1);

/// What a pacing token of bulk work waits for, once its routes are in the Loc-RIB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gate {
    /// Export is held back, so no token waits for it.
    Open,
    /// The peers that keep up, as for churn. The others are busy with a table that no short wait would finish.
    LevelPeers,
    /// Also the peers that have fallen behind by our fault, so that they catch up.
    AllPeers,
    /// The debt must fall first. A flood then comes in as fast as it goes out.
    Debt,
}

pub(super) struct Floods {
    debt: ExportDebt,
    first_load: FirstLoad,
    measured_until: Option<Instant>,
    gate: Gate,
}

impl Floods {
    pub(super) fn new(groups: usize) -> Floods {
        Floods {
            debt: ExportDebt::new(groups),
            first_load: FirstLoad::default(),
            measured_until: None,
            gate: Gate::AllPeers,
        }
    }

    pub(super) fn gate(&self) -> Gate {
        self.gate
    }

    /// See [`FirstLoad::gathered_for`].
    pub(super) fn first_load_age(&self, now: Instant) -> Option<Duration> {
        self.first_load.gathered_for(now)
    }

    /// Some peer or sweep is producing much work.
    pub(super) fn note_work(&mut self, bus: &mut Bus, now: Instant) {
        if self.measured_until.replace(now + MEASURED_FOR).is_none() {
            // A flood's first routes can be out within a tick.
            bus.tell_all_groups(|| ToSessions::SampleBacklogs);
        }
    }

    pub(super) fn handle_samples(
        &mut self,
        samples: (usize, Samples),
        table: &LocRib,
        (view, mesh): (&View, &mut Mesh),
        now: Instant,
    ) {
        if self.measured_until.is_some() {
            let room = self.debt.room();
            (self.debt).handle_samples(samples, table, self.first_load.holds_export(), now);
            // The shards fill their least room within a tick.
            if self.debt.room() / 2 > room {
                self.tell_room(view, mesh);
            }
        }
    }

    fn tell_room(&self, view: &View, mesh: &mut Mesh) {
        let room = Feed::ExportRoom(self.debt.room());
        (view.map.in_service()).for_each(|node| _ = mesh.send(node, &room));
    }

    pub(super) fn handle_room(
        &mut self,
        (node, routes): (NodeId, usize),
        shards: &mut Shards,
        view: &View,
    ) {
        self.debt.handle_room(node, routes);
        self.limit(shards, view);
    }

    fn limit(&self, shards: &mut Shards, view: &View) {
        shards.limit_postponed(self.debt.least_room(view.map.in_service()) / SHARDS);
    }

    pub(super) fn tick(
        &mut self,
        (shards, table): (&mut Shards, &LocRib),
        view: &View,
        mesh: &mut Mesh,
        bus: &mut Bus,
        now: Instant,
    ) {
        let has_round = table.postponed_since().is_some();
        let postponed = match has_round {
            true => shards.postponed() * view.map.in_service().count(),
            false => 0,
        };
        let level = self.debt.level(postponed);
        let was_holding = self.first_load.holds_export();
        if !table.is_ready() {
            self.first_load.skip();
        } else if !self.first_load.is_over() {
            let routes = table.unicast_len();
            let sizes = Sizes {
                routes,
                other_routes: table.len() - routes,
                postponed,
                has_round,
                paths: shards.path_count(),
                sessions: self.debt.sessions(),
            };
            self.first_load.tick(sizes, level, now);
        }
        let is_holding = self.first_load.holds_export();
        if is_holding != was_holding {
            bus.tell_exporting(ToExporting::HoldBack(is_holding));
        }
        if has_round || self.first_load.gathered_for(now).is_some() || is_holding {
            self.measured_until = Some(now + MEASURED_FOR);
        }
        if self.measured_until.take_if(|until| *until <= now).is_some() {
            self.debt.forget();
        }
        if self.measured_until.is_some() {
            for group in 0..bus.threads.groups() {
                if bus.has_room(Address::Sessions(group)) {
                    bus.tell_group(group, ToSessions::SampleBacklogs);
                }
            }
        }
        if has_round {
            self.tell_room(view, mesh);
        }
        self.limit(shards, view);
        let sends_tables = self.debt.has_first_tables() || self.first_load.is_under_way();
        self.gate = if is_holding {
            Gate::Open
        } else if self.debt.stops_floods(postponed) {
            Gate::Debt
        } else if sends_tables && level <= Level::High {
            Gate::LevelPeers
        } else {
            Gate::AllPeers
        };
        if self.measured_until.is_some() {
            tracing::debug!(routes = table.unicast_len(), postponed, paths = shards.path_count(), room = self.debt.room(), ?level, gate = ?self.gate, "export debt");
        }
    }
}
