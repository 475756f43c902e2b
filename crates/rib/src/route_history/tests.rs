use std::net::{IpAddr, Ipv4Addr};

use bgp::{Ipv4Prefix, Key};
use config::Role;

use super::*;
use crate::selection::{Pick, Ranking};
use crate::{BatchWriter, DecisionWriter, LocRib, Path};

const ROOM_BYTES: usize = 4 << 20;
const HOUR_MS: u64 = 3_600_000;
const NIGHT_MS: u64 = 1_800_000_000_000;

fn peer(n: u8) -> IpAddr {
    Ipv4Addr::new(10, 0, 0, n).into()
}

fn key(n: u32) -> Key {
    Ipv4Prefix::masked(n << 8, 24).into()
}

fn path(n: u8, attrs: &[u8]) -> Path<'_> {
    let (source, role) = (peer(n), Role::Client);
    Path {
        source,
        role,
        attrs,
    }
}

fn table() -> LocRib {
    let mut table = LocRib::default();
    table.limit_route_history(ROOM_BYTES);
    table
}

/// Tables that follow one log.
struct Log {
    tables: Vec<LocRib>,
    batch: BatchWriter,
    decisions: DecisionWriter,
    index: u64,
    time_ms: u64,
}

impl Log {
    fn new() -> Log {
        Log {
            tables: vec![table()],
            batch: BatchWriter::default(),
            decisions: DecisionWriter::new(1),
            index: 0,
            time_ms: NIGHT_MS,
        }
    }

    fn set(&mut self, route: u32, from: Option<u8>, attrs: &[u8]) {
        match from {
            Some(n) => (self.batch).announce(key(route), self.decisions.single(path(n, attrs))),
            None => self.batch.withdraw(key(route)),
        }
    }

    fn commit(&mut self, after_ms: u64) {
        (self.index, self.time_ms) = (self.index + 1, self.time_ms + after_ms);
        let batch = dated(&self.batch.take(), self.time_ms);
        for table in &mut self.tables {
            table.apply(LogIndex(self.index), &batch, |_| true).unwrap();
            assert!(table.route_history().bytes() <= ROOM_BYTES);
        }
    }

    fn flap(&mut self, route: u32, from: u8, times: usize, every_ms: u64) {
        for from in [Some(from), None].repeat(times) {
            self.set(route, from, &[7; 60]);
            self.commit(every_ms);
        }
    }

    /// Changes the same 10,000 routes again and again, with `beside` in each batch.
    fn flood(&mut self, from: u8, changes: u32, mut beside: impl FnMut(&mut Log, u32)) {
        for batch in 0..changes / 2000 {
            for n in 0..2000 {
                let attrs = [n / 7, self.index as u32].map(u32::to_be_bytes).concat();
                self.set(1000 + batch % 5 * 2000 + n, Some(from), &attrs.repeat(8));
            }
            beside(self, batch);
            self.commit(5);
        }
    }

    fn history(&self) -> &RouteHistory {
        self.tables[0].route_history()
    }

    fn changes(&self, route: u32) -> Vec<BestChange> {
        let all = (usize::MAX, usize::MAX);
        self.history().changes(|it| *it == key(route), 0, all).0
    }

    fn steps(&self, route: u32) -> Vec<[Option<IpAddr>; 2]> {
        let step = |it: BestChange| [it.old, it.new.map(|it| it.from)];
        self.changes(route).into_iter().map(step).collect()
    }
}

fn whole_day(history: &RouteHistory) -> Churn {
    let period = Period {
        from_ms: NIGHT_MS,
        step_ms: HOUR_MS,
        steps: 24,
    };
    history.churn(period, 3)
}

#[test]
fn only_a_change_of_the_best_path_is_listed() {
    let mut log = Log::new();
    let rank = |log: &mut Log, best: Path<'_>, backup: Path<'_>| {
        let picks = (0..2).map(|path| Pick {
            id: path as u8 + 1,
            path,
        });
        let rankings = [Ranking::of(config::LocationId::OWN, picks.collect())];
        let choice = (log.decisions).ranked(&rankings, |at| ([best, backup][at], ()));
        log.batch.announce(key(1), choice.decision);
        log.commit(1);
    };
    for (from, attrs) in [(None, 0), (Some(1), 1), (Some(1), 1), (Some(1), 2)] {
        log.set(1, from, &[attrs]);
        log.commit(1);
    }
    rank(&mut log, path(1, &[2]), path(2, &[3]));
    rank(&mut log, path(1, &[2]), path(3, &[3]));
    rank(&mut log, path(3, &[3]), path(1, &[2]));
    log.set(1, None, &[]);
    log.commit(1);
    let expected = [[0, 1], [1, 1], [1, 3], [3, 0]];
    let expected = expected.map(|step| step.map(|n| (n > 0).then(|| peer(n))));
    assert_eq!(log.steps(1), expected);
    let times = log.changes(1).into_iter().map(|it| it.occasion.time_ms);
    assert!(times.eq([2, 4, 7, 8].map(|ms| NIGHT_MS + ms)));
    let (last, earlier) = log.history().changes(|_| true, 0, (3, usize::MAX));
    assert_eq!((&last[..], earlier), (&log.changes(1)[1..], 1));
}

#[test]
fn a_flood_wipes_out_neither_last_night_nor_another_peers_flap_in_its_midst() {
    let mut log = Log::new();
    log.flap(1, 1, 10, 1000);
    let night = log.changes(1);
    log.time_ms += 8 * HOUR_MS;
    log.flood(1, 1_000_000, |log, batch| {
        if (200..210).contains(&batch) {
            log.set(2, (batch % 2 == 0).then_some(2), &[1; 60]);
        }
    });
    assert_eq!((night.len(), log.changes(2).len()), (20, 10));
    assert_eq!(log.changes(1), night);
    assert!(!log.history().is_trimmed());

    // Every change is either kept or counted.
    let [forgotten] = &Forgotten::joined(log.history().forgotten(0))[..] else {
        panic!("there was one flood");
    };
    let kept = log.history().changes(|_| true, 0, (0, 0)).1;
    assert_eq!(kept + forgotten.changes, 1_000_030);
    assert_eq!(forgotten.peers, [(peer(1), forgotten.changes)]);
    let churn = whole_day(log.history());
    assert_eq!((churn.all[0], churn.all[8]), (20, 1_000_010));
    let totals = (churn.peers.iter()).map(|(peer, series)| (*peer, series.iter().sum::<u64>()));
    assert!(totals.eq([(peer(1), 1_000_020), (peer(2), 10)]));
}

#[test]
fn a_flap_outlasts_a_day_of_noise_and_is_then_said_to_be_gone() {
    let mut log = Log::new();
    log.flap(1, 1, 2, 1000);
    let mut hours = 0;
    while !log.changes(1).is_empty() {
        assert!(hours < 48 && (hours > 24 || !log.history().is_trimmed()));
        for n in 0..3600 {
            (0..4).for_each(|it| log.set(10 + 4 * n + it, Some(2), &[hours + it as u8; 60]));
            log.commit(1000);
        }
        hours += 1;
    }
    assert!(hours >= 24, "{hours} hours");
    assert!(log.history().since_ms() > Some(NIGHT_MS + 4000));
}

#[test]
fn a_route_that_flaps_without_end_is_merged_and_still_counted() {
    let mut log = Log::new();
    log.flap(3, 1, 50, 10);
    log.flap(1, 1, 1000, 10);
    log.flap(2, 1, 1, 10);
    let last = log.changes(1).pop().unwrap();
    log.time_ms += HOUR_MS;
    log.flood(2, 200_000, |_, _| {});
    let changes = log.changes(1);
    assert_eq!((log.changes(3).len(), log.changes(2).len()), (100, 2));
    assert!(changes.len() < 600, "{} are kept", changes.len());
    assert_eq!(changes.last().unwrap().occasion.index, last.occasion.index);
    let (worst, from, series) = whole_day(log.history()).routes.remove(0);
    assert_eq!((worst, from, series[0]), (key(1), peer(1), 2000));
}

#[test]
fn a_node_that_joins_comes_to_have_the_same() {
    let mut log = Log::new();
    let copy_of = |log: &Log| RouteHistory::from_pieces(log.history().clone().into_pieces());
    log.flap(1, 1, 3, 1000);
    let too_old = copy_of(&log).unwrap();
    log.flood(2, 200_000, |_, _| {});
    let mut joiner = LocRib::skipping_to(LogIndex(log.index));
    joiner.limit_route_history(ROOM_BYTES);
    for shard in ids::ShardId::all() {
        let piece = log.tables[0].write_shard(shard);
        assert!(joiner.merge_shard(shard, &piece).unwrap());
    }
    joiner.mark_complete();
    log.tables.push(joiner);
    log.flap(1, 1, 1, 1000);
    assert_eq!(
        log.tables[1].route_history().since_ms(),
        Some(log.time_ms - 1000)
    );
    assert!(!log.tables[1].adopt_route_history(too_old));

    let overtaken = copy_of(&log).unwrap();
    log.flood(2, 200_000, |_, _| {});
    assert!(!log.tables[1].adopt_route_history(overtaken));

    let copy = copy_of(&log).unwrap();
    log.flap(1, 3, 1, 1000);
    assert!(log.tables[1].adopt_route_history(copy));
    log.flood(3, 200_000, |_, _| {});
    let [theirs, ours] = [0, 1].map(|at| {
        let history = log.tables[at].route_history();
        let changes = history.changes(|_| true, 0, (usize::MAX, usize::MAX));
        (changes, whole_day(history), history.since_ms())
    });
    assert!(theirs == ours);
    assert_eq!(log.changes(1).len(), 10);
}
