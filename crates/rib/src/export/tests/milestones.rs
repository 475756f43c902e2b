//! What slow readers cost under heavy churn, counted in encoded bytes, ranges and the low watermark's lag.

use super::bench::{Bench, ONE_STEP, Peer, prefix, table};
use crate::{Following, LogIndex, Pace, Pins, Pulled, limits::LEAST_RANGES};

const ROUTES: u32 = 400;

struct Crowd {
    bench: Bench,
    peers: Vec<Peer>,
    following: Following,
    turn: u32,
    low_watermark: LogIndex,
    most_ranges: usize,
}

impl Crowd {
    fn new(peers: u8, following: Following) -> Crowd {
        let mut bench = Bench::loaded(ROUTES);
        bench.exporter.limit(usize::MAX);
        Crowd {
            peers: (0..peers)
                .map(|number| bench.joined(Peer::new(number)))
                .collect(),
            bench,
            following,
            turn: 0,
            low_watermark: LogIndex(0),
            most_ranges: 0,
        }
    }

    /// Ten turns, and a milestone. In each turn eight routes change, and the peer of each number takes so many `steps`.
    fn churn(&mut self, steps: impl Fn(u32, u32) -> u32) {
        let pace = Pace {
            following: self.following,
            oldest: LogIndex(0),
            ..ONE_STEP
        };
        for _ in 0..10 {
            self.turn += 1;
            let first = self.turn * 56 % ROUTES;
            self.bench.decide(table(first..first + 8, self.turn));
            for (number, peer) in (0..).zip(&mut self.peers) {
                for _ in 0..steps(number, self.turn) {
                    self.bench.pull(peer, pace);
                }
                self.most_ranges = self.most_ranges.max(peer.adj_rib_out.range_count());
            }
        }
        self.low_watermark = self.bench.exporter.raise_low_watermark(&self.bench.table);
        let mut pins = Pins::new(self.low_watermark);
        for pin in self.peers.iter().flat_map(|peer| peer.adj_rib_out.pins()) {
            pins.add(pin.family, pin.span, pin.index, false);
        }
        self.bench.table.keep(&pins);
        while self.bench.table.tidy() {}
    }

    /// In turns.
    fn lag(&self) -> u64 {
        self.bench.table.changed().0 - self.low_watermark.0
    }

    /// How often each encoded byte has been sent.
    fn sharing_in_churn(&mut self) -> usize {
        (0..3).for_each(|_| self.churn(|_, _| 0));
        let had_bytes = self.bench.exporter.steps.encoded_bytes;
        (0..40).for_each(|_| {
            self.churn(|number, turn| ((turn + number) % 20 < 10 + number / 2).into())
        });
        let sent_bytes: usize = self.peers.iter().map(Peer::bytes).sum();
        sent_bytes / (self.bench.exporter.steps.encoded_bytes - had_bytes)
    }
}

#[test]
fn twenty_readers_of_different_speeds_share_their_steps_and_keep_few_ranges() {
    let [mut alone, mut crowd] = [Following::Never, Following::Always].map(|it| Crowd::new(20, it));
    let sharing = [alone.sharing_in_churn(), crowd.sharing_in_churn()];
    assert!(sharing[1] >= 2 * sharing[0].max(3), "{sharing:?}");
    assert!(
        crowd.most_ranges <= LEAST_RANGES,
        "{} ranges",
        crowd.most_ranges
    );
}

#[test]
fn the_low_watermark_waits_for_a_bounded_time_and_less_while_memory_is_short() {
    let mut crowd = Crowd::new(2, Following::Always);
    let most_lag = |crowd: &mut Crowd| {
        let lags = (0..40).map(|_| {
            crowd.churn(|_, turn| (turn % 2 == 0).into());
            crowd.lag()
        });
        lags.skip(1).max().unwrap()
    };
    let lag = most_lag(&mut crowd);
    assert!((41..=110).contains(&lag), "{lag}");
    crowd.bench.exporter.keep_few_milestones(true);
    assert!(most_lag(&mut crowd) <= 40);
}

/// P3.
#[test]
fn a_reader_waits_for_no_milestone_once_the_table_is_calm_and_skips_what_it_has_missed() {
    let mut crowd = Crowd::new(1, Following::Always);
    (0..3).for_each(|_| crowd.churn(|_, _| 10));
    let (Crowd { bench, peers, .. }, following) = (&mut crowd, Following::Always);
    let pace = Pace {
        following,
        oldest: LogIndex(0),
        ..Pace::AT_ONCE
    };
    let peer = &mut peers[0];
    assert!((0..10).any(|_| bench.pull(peer, pace) == Pulled::UpToDate));
    bench.decide(table(0..1, 1000));
    assert_eq!(bench.pull(peer, pace), Pulled::Later);
    bench.exporter.raise_low_watermark(&bench.table);
    bench.decide(table(0..1, 1001));
    peer.take();
    bench.pull(peer, pace);
    assert_eq!((peer.med(prefix(0)), peer.take().len()), (Some(1001), 1));
}
