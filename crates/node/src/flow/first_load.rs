//! The first load: the tables that fill a Loc-RIB which has just begun.
//!
//! Each route of a cold start changes several times as better paths arrive, and a crowd of clients that followed
//! those changes would each end at a view of its own. So the shards gather a first load in one round, and export
//! is held back until that has been decided. Each client is then sent its table once, and all share the encoding.
//!
//! It happens once in the life of a Loc-RIB, within seconds of its first route. It lasts only while the number of
//! paths grows, and for [`LONGEST`] at most (P6). Export is held only while the [debt](super::export_debt) allows (P3).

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
}

#[derive(Default)]
pub(crate) struct FirstLoad {
    stage: Stage,
    has_crowd: bool,
    holds_export: bool,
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
}

impl FirstLoad {
    /// The Loc-RIB's routes are older than this node's service, so clients may have had them for long.
    pub(crate) fn skip(&mut self) {
        (self.stage, self.holds_export) = (Stage::Over, false);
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
        self.holds_export = matches!(self.stage, Stage::Loading(_))
            && self.has_crowd
            && debt <= most_debt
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
        }
    }

    /// None once the load has been decided.
    fn follow(mut self, sizes: Sizes, now: Instant) -> Option<Loading> {
        if now < self.gathered_until && sizes.paths > self.paths + GROWTH.max(self.paths / GROWTH) {
            (self.paths, self.grew_at) = (sizes.paths, now);
            self.gathered_until = (now + STAGNATION).min(self.began + LONGEST);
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
