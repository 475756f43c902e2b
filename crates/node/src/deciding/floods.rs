//! How far floods may run ahead of export: by the [debt](crate::flow::export_debt), and in the
//! [first load](crate::flow::first_load).

use std::time::{Duration, Instant};

use cluster::NodeId;
use rib::{Gathering, Lanes, LocRib};

use crate::bus::{Address, Bus};
use crate::flow::export_debt::{Account, ExportDebt, Level, Samples};
use crate::flow::first_load::{FirstLoad, Sizes};
use crate::flow::pacing::LONGEST_EXPORT_WAIT;
use crate::mesh::Mesh;
use crate::messages::feed::Feed;
use crate::messages::{ToExporting, ToSessions};
use crate::view::View;

/// The debt is measured until no pacing token has come, and no round has been under way, for this long.
const MEASURED_FOR: Duration = LONGEST_EXPORT_WAIT.saturating_mul(2);

/// What a pacing token of bulk work waits for, once its routes are in the Loc-RIB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gate {
    /// Export is held back, so no token waits for it.
    Open,
    /// Nothing, while churn waits as usual. Floods have no room, so only the round gains, and export gets whole pages.
    Sample,
    /// The peers that keep up, as for churn. The others are busy with a table that no short wait would finish.
    LevelPeers,
    /// Also the peers that have fallen behind by our fault, so that they catch up.
    AllPeers,
}

pub(super) struct Floods {
    debt: ExportDebt,
    first_load: FirstLoad,
    /// Since the last tick this node has entered service, or its cluster has begun to speak.
    has_begun_to_serve: bool,
    measured_until: Option<Instant>,
    /// When shards last postponed any route.
    postponed_at: Option<Instant>,
    gate: Gate,
    /// This node's, as the others last heard it.
    told: Account,
    /// Export has time for no more routes, so floods get no credit. They then come in as fast as they go out.
    is_full: bool,
}

impl Floods {
    pub(super) fn new(groups: usize) -> Floods {
        Floods {
            debt: ExportDebt::new(groups),
            first_load: FirstLoad::default(),
            has_begun_to_serve: true,
            measured_until: None,
            postponed_at: None,
            gate: Gate::AllPeers,
            told: Account::default(),
            is_full: false,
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

    pub(super) fn follow(&mut self, view: &View, old: &View, mesh: &mut Mesh) {
        let goes_on = |node| view.map.tenure(node) == old.map.tenure(node);
        let speaks = |view: &View| view.map.cluster_mode.speaks();
        self.has_begun_to_serve |= !goes_on(view.me) || speaks(view) && !speaks(old);
        self.debt
            .keep_accounts(|node| goes_on(node) && goes_on(view.me));
        for node in view
            .map
            .in_service()
            .filter(|&node| !goes_on(node) || !goes_on(view.me))
        {
            mesh.send(node, &Feed::Debt(self.told));
        }
    }

    pub(super) fn handle_samples(
        &mut self,
        samples: (usize, Samples),
        table: &LocRib,
        now: Instant,
    ) {
        if self.measured_until.is_some() {
            (self.debt).handle_samples(samples, table, self.first_load.holds_export(), now);
        }
    }

    pub(super) fn handle_account(&mut self, node: NodeId, account: Account) {
        self.debt.handle_account(node, account);
    }

    /// Returns how the shards are to gather.
    pub(super) fn step(
        &mut self,
        shards: &Lanes,
        view: &View,
        mesh: &mut Mesh,
        now: Instant,
    ) -> Gathering {
        let own = Account {
            room: self.room(),
            ..self.told
        };
        self.tell(own, view, mesh);
        let total = self.debt.total(view.map.in_service());
        // The others' counts are a tick old, in which a flood can fill the least room several times.
        let gained = shards.postponed().saturating_sub(self.told.postponed);
        let postponed = total.postponed + gained * view.map.in_service().count();
        // Each new start costs a round a barrier.
        self.is_full = postponed >= total.room - total.room / 16 * usize::from(self.is_full);
        Gathering {
            is_full: self.is_full,
            is_prolonged: self.first_load.gathered_for(now).is_some(),
            takes_all: self.first_load.takes_all(now),
        }
    }

    fn room(&self) -> usize {
        match self.first_load.may_overrun() {
            true => usize::MAX,
            false => self.debt.room(),
        }
    }

    fn tell(&mut self, account: Account, view: &View, mesh: &mut Mesh) {
        if account.is_news(self.told) {
            self.told = account;
            (view.map.in_service()).for_each(|node| _ = mesh.send(node, &Feed::Debt(account)));
        }
    }

    pub(super) fn tick(
        &mut self,
        (shards, table): (&Lanes, &LocRib),
        view: &View,
        mesh: &mut Mesh,
        bus: &mut Bus,
        now: Instant,
    ) {
        let own = Account {
            room: self.room(),
            postponed: shards.postponed(),
            most_overrun: self.debt.own_overrun() * usize::from(self.first_load.is_under_way()),
        };
        self.tell(own, view, mesh);
        let postponed = self.debt.total(view.map.in_service()).postponed;
        let (level, has_round) = (
            self.debt.level(postponed),
            table.postponed_since().is_some(),
        );
        let was_holding = self.first_load.holds_export();
        let has_inherited = std::mem::take(&mut self.has_begun_to_serve) && !table.is_empty();
        if has_inherited || !table.is_ready() {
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
                distinct_routes: (shards.cluster_unicast_routes()).unwrap_or(routes + postponed),
                most_overrun: self.debt.most_overrun(),
                is_full: self.is_full,
            };
            self.first_load.tick(sizes, level, now);
        }
        let is_holding = self.first_load.holds_export();
        if is_holding != was_holding {
            bus.tell_exporting(ToExporting::HoldBack(is_holding));
        }
        if has_round || postponed > 0 || is_holding {
            self.postponed_at = Some(now);
        }
        // Heavy churn can pass for a first load. No round holds that back, so it must wait for backlogs (P3).
        let has_flood = (self.postponed_at).is_some_and(|at| now < at + MEASURED_FOR);
        let sends_tables =
            self.debt.has_first_tables() || self.first_load.is_under_way() && has_flood;
        self.gate = if is_holding {
            Gate::Open
        } else if self.is_full && self.first_load.wants_sample(now) {
            Gate::Sample
        } else if sends_tables && level != Level::Unknown {
            Gate::LevelPeers
        } else {
            Gate::AllPeers
        };
        if has_round || is_holding || self.first_load.gathered_for(now).is_some() {
            self.measured_until = Some(now + MEASURED_FOR);
        }
        self.measure(bus, now);
        if self.measured_until.is_some() {
            let (routes, gate) = (table.unicast_len(), self.gate);
            tracing::debug!(
                routes,
                postponed,
                room = own.room,
                is_full = self.is_full,
                ?level,
                ?gate,
                most_overrun = self.debt.most_overrun(),
                "export debt"
            );
        }
    }

    fn measure(&mut self, bus: &mut Bus, now: Instant) {
        if self.measured_until.take_if(|until| *until <= now).is_some() {
            self.debt.forget();
        }
        for group in (0..bus.threads.groups()).filter(|_| self.measured_until.is_some()) {
            if bus.has_room(Address::Sessions(group)) {
                bus.tell_group(group, ToSessions::SampleBacklogs);
            }
        }
    }
}
