//! The first load: the tables that fill a Loc-RIB which has just begun.
//!
//! Each route of a cold start changes several times as better paths arrive, and a crowd of clients that followed
//! those changes would each end at a view of its own. So the shards gather a first load in one round, and export
//! is held back until that has been decided. Each client is then sent its table once, and all share the encoding.
//!
//! It happens once in the life of a Loc-RIB, within seconds of its first route. It lasts only while the number of
//! paths grows, and for [`LONGEST`] at most (P6). Export is held only while the [debt](super::export_debt) allows (P3).
//!
//! The first credit of many sources can name nearly every route before pacing has any effect. The debt is then one
//! table, and further paths of those routes add nothing to it. So a load that has *overrun* its room is not paced
//! while it adds few routes, once export has shown a rate at which it could send them all in time.

use std::time::{Duration, Instant};

use super::export_debt::Level;

/// So many unicast routes within so long of the first route are a load.
const LOAD_ROUTES: usize = 2048;
const BEGINS_WITHIN: Duration = Duration::from_secs(5);
/// It is gathered until the paths have not grown by one in so many, and by at least so many, for this long.
const GROWTH: usize = 256;
const STAGNATION: Duration = Duration::from_secs(1);
const LONGEST: Duration = Duration::from_secs(20);
/// Export waits so much longer for the round to be decided.
const LONGEST_DECIDING: Duration = Duration::from_secs(5);
/// Input without a flood's label is gathered while they grow in every such period.
const PAUSE: Duration = Duration::from_millis(200);
/// What is acknowledged in this time owes little to pacing. An overrun may end at half as many routes more.
const FIRST_CREDIT: Duration = Duration::from_secs(2);
/// Export then has at most so long to show its rate on whole pages.
const LONGEST_SAMPLE: Duration = Duration::from_secs(4);
/// With fewer sessions a node gains little from their sharing. It then delays no change but those of floods.
const CROWD: usize = 12;

/// What a node sees at a tick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    /// The unicast routes in the Loc-RIB, and those of other families.
    pub(crate) routes: usize,
    pub(crate) other_routes: usize,
    /// About how many routes all shards postpone, and whether the log says that any may.
    pub(crate) postponed: usize,
    pub(crate) has_round: bool,
    /// The paths in this node's shards.
    pub(crate) paths: usize,
    /// Its sessions that are sent unicast routes.
    pub(crate) sessions: usize,
    /// About how many unicast routes all shards have. Unlike the debt it counts none twice.
    pub(crate) distinct_routes: usize,
    /// See [`ExportDebt::most_overrun`](super::export_debt::ExportDebt::most_overrun).
    pub(crate) most_overrun: usize,
    /// Some node has no room for more, so floods wait.
    pub(crate) is_full: bool,
}

#[derive(Default)]
pub(crate) struct FirstLoad {
    stage: Stage,
    has_crowd: bool,
    holds_export: bool,
    may_overrun: bool,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Empty,
    FirstRoutes(Instant),
    Loading(Loading),
    /// Until then a late flood finds the clients busy with the load.
    Sending(Instant),
    Over,
}

#[derive(Clone, Copy)]
struct Loading {
    began: Instant,
    /// Their number when it had last grown enough, and that time.
    paths: usize,
    grew_at: Instant,
    gathered_until: Instant,
    /// The distinct routes after [`FIRST_CREDIT`].
    first_routes: usize,
}

impl FirstLoad {
    /// The Loc-RIB's routes are older than this node's service, so clients may have had them for long.
    pub(crate) fn skip(&mut self) {
        (self.stage, self.holds_export, self.may_overrun) = (Stage::Over, false, false);
    }

    pub(crate) fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over)
    }

    /// Whether it has begun, and clients may still be receiving it.
    pub(crate) fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Loading(_) | Stage::Sending(_))
    }

    /// For how long the shards have been gathering it, unless they should gather no longer than usual.
    pub(crate) fn gathered_for(&self, now: Instant) -> Option<Duration> {
        match self.stage {
            Stage::Loading(load) if now < load.gathered_until => Some(now - load.began),
            _ => None,
        }
    }

    /// Whether all unicast input is gathered, as it has been adding paths.
    pub(crate) fn takes_all(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Loading(load) if self.has_crowd && now < load.grew_at + PAUSE)
    }

    pub(crate) fn holds_export(&self) -> bool {
        self.holds_export
    }

    /// Whether this node has room for all that the shards postpone, whatever its debt.
    pub(crate) fn may_overrun(&self) -> bool {
        self.may_overrun
    }

    /// Whether a round that is full should be decided without waiting for export. Small passes show half its rate.
    pub(crate) fn wants_sample(&self, now: Instant) -> bool {
        let ages = FIRST_CREDIT..FIRST_CREDIT + LONGEST_SAMPLE;
        self.has_crowd
            && self
                .gathered_for(now)
                .is_some_and(|age| ages.contains(&age))
    }

    pub(crate) fn tick(&mut self, sizes: Sizes, debt: Level, now: Instant) {
        self.stage = match self.stage {
            Stage::Empty if sizes.routes + sizes.other_routes > 0 => Stage::FirstRoutes(now),
            Stage::FirstRoutes(at) if now >= at + BEGINS_WITHIN => Stage::Over,
            Stage::FirstRoutes(_) if sizes.routes + sizes.postponed >= LOAD_ROUTES => {
                Stage::Loading(Loading::new(sizes, now))
            }
            Stage::Loading(load) => {
                (load.follow(sizes, now)).map_or(Stage::Sending(now + LONGEST), Stage::Loading)
            }
            Stage::Sending(until) if now >= until => Stage::Over,
            same => same,
        };
        // Export that has had to begin goes on for a while, as each start scatters the clients' views.
        let most_debt = [Level::Low, Level::High][usize::from(self.holds_export)];
        self.has_crowd = sizes.sessions >= CROWD;
        self.may_overrun = self.has_crowd
            && matches!(self.stage, Stage::Loading(load) if load.may_overrun(sizes, now));
        self.holds_export = matches!(self.stage, Stage::Loading(_))
            && self.has_crowd
            && (debt <= most_debt || self.may_overrun)
            // Floods that wait for room get none while export is held.
            && !sizes.is_full
            // The debt counts only unicast routes.
            && sizes.other_routes < LOAD_ROUTES;
    }
}

impl Loading {
    fn new(sizes: Sizes, now: Instant) -> Loading {
        Loading {
            began: now,
            paths: sizes.paths,
            grew_at: now,
            gathered_until: now + STAGNATION,
            first_routes: sizes.distinct_routes,
        }
    }

    fn may_overrun(&self, sizes: Sizes, now: Instant) -> bool {
        let most = (self.first_routes + self.first_routes / 2).min(sizes.most_overrun);
        now >= self.began + FIRST_CREDIT && sizes.distinct_routes < most
    }

    /// None once the load has been decided.
    fn follow(mut self, sizes: Sizes, now: Instant) -> Option<Loading> {
        if now < self.gathered_until && sizes.paths > self.paths + GROWTH.max(self.paths / GROWTH) {
            (self.paths, self.grew_at) = (sizes.paths, now);
            self.gathered_until = (now + STAGNATION).min(self.began + LONGEST);
        }
        if now < self.began + FIRST_CREDIT {
            self.first_routes = sizes.distinct_routes;
        }
        let goes_on = sizes.has_round || now < self.grew_at + PAUSE;
        (goes_on && now < self.gathered_until + LONGEST_DECIDING).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    const LOADING: Sizes = Sizes {
        routes: 10_000,
        other_routes: 0,
        postponed: 100_000,
        has_round: true,
        paths: 0,
        sessions: CROWD,
        distinct_routes: 100_000,
        most_overrun: 0,
        is_full: false,
    };

    /// The ticks of a minute in which export is held.
    fn held(at: impl Fn(usize) -> (Sizes, Level)) -> Vec<usize> {
        let (mut load, start) = (FirstLoad::default(), Instant::now());
        Vec::from_iter((0..1200).filter(|&tick| {
            let (sizes, debt) = at(tick);
            load.tick(sizes, debt, start + TICK * tick as u32);
            load.holds_export()
        }))
    }

    fn growing(tick: usize) -> Sizes {
        let paths = 1000 * tick;
        Sizes { paths, ..LOADING }
    }

    #[test]
    fn export_is_held_until_the_round_has_been_decided_and_never_again() {
        let at = |tick| {
            let has_round = !(100..110).contains(&tick);
            let tick = if (90..110).contains(&tick) { 90 } else { tick };
            (
                Sizes {
                    has_round,
                    ..growing(tick)
                },
                Level::Low,
            )
        };
        assert_eq!(held(at), Vec::from_iter(1..100));
    }

    #[test]
    fn no_flood_prolongs_it() {
        assert_eq!(held(|_| (LOADING, Level::Low)).len(), 120);
        assert_eq!(held(|tick| (growing(tick), Level::Low)).len(), 500);
    }

    /// The ticks in which export is held although its debt is too high.
    fn held_in_overrun(change: impl Fn(usize, &mut Sizes)) -> Vec<usize> {
        held(|tick| {
            let mut sizes = Sizes {
                most_overrun: 1_000_000,
                ..growing(tick)
            };
            change(tick, &mut sizes);
            (sizes, Level::Over)
        })
    }

    #[test]
    fn an_overrun_that_only_gains_paths_is_held_and_no_longer_than_any_load() {
        assert_eq!(held_in_overrun(|_, _| ()), Vec::from_iter(41..501));
    }

    #[test]
    fn an_overrun_ends_when_it_gains_many_routes() {
        let gains = |tick, sizes: &mut Sizes| sizes.distinct_routes = 1000 * tick;
        assert_eq!(held_in_overrun(gains), Vec::from_iter(41..60));
    }

    #[test]
    fn an_overrun_needs_a_crowd_and_the_time_to_send_it_on_every_node() {
        assert_eq!(held_in_overrun(|_, it| it.sessions = CROWD - 1), [0; 0]);
        assert_eq!(held_in_overrun(|_, it| it.most_overrun = 99_000), [0; 0]);
        assert_eq!(held_in_overrun(|_, it| it.is_full = true), [0; 0]);
    }

    #[test]
    fn a_table_that_has_been_in_service_has_no_first_load() {
        let small = Sizes {
            routes: 1,
            ..Sizes::default()
        };
        let at = |tick| (if tick < 100 { small } else { growing(tick) }, Level::Low);
        assert_eq!(held(at), [0; 0]);
    }

    #[test]
    fn export_runs_from_when_its_debt_is_too_high_until_it_is_low() {
        use Level::*;
        let debts = [Unknown, Unknown, Low, High, Over, High, Low, Unknown];
        let at = |tick| (growing(tick), debts.get(tick).copied().unwrap_or(Over));
        assert_eq!(held(at), [2, 3, 6]);
    }
}
