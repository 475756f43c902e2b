//! Two endpoints on virtual time, over a network that loses, reorders and duplicates, while either
//! is replaced by a successor that knows only what was committed.
//!
//! `End` checks the invariants on every segment. The tests here check that the streams finish, and
//! how soon.

mod end;
mod world;

use std::time::Duration;

use proptest::prelude::*;

use crate::world::{Setup, World};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn any_isn() -> impl Strategy<Value = u32> {
    prop_oneof![
        any::<u32>(),
        u32::MAX - 100_000..=u32::MAX,
        (1 << 31) - 100_000u32..1 << 31
    ]
}

prop_compose! {
    fn any_setup()(
        seed in any::<u64>(),
        isns in [any_isn(), any_isn()],
        stream_bytes in prop::array::uniform2(prop_oneof![1 => 0..50u64, 3 => 0..400_000u64]),
        window_bytes in prop_oneof![300..5_000u64, 5_000..1_000_000u64],
        loss in prop_oneof![Just(0.0), 0.0..0.15],
        duplication in prop_oneof![Just(0.0), 0.0..0.1],
        jitter_us in prop_oneof![Just(0), 0..3_000u64],
        (sack, scaling, signed) in any::<(bool, bool, bool)>(),
    ) -> Setup {
        let jitter = Duration::from_micros(jitter_us);
        Setup { seed, isns, stream_bytes, window_bytes, loss, duplication, jitter, sack, scaling, signed }
    }
}

proptest! {
    #[test]
    fn streams_survive_a_bad_network_and_any_takeovers(
        setup in any_setup(),
        takeovers in prop::collection::vec((0..2usize, prop_oneof![0..8_000u64, 0..300_000u64], 0..3_000u64), 0..8),
    ) {
        let mut world = World::open(setup);
        for (end, after_us, outage_ms) in takeovers {
            world.run_for(Duration::from_micros(after_us));
            world.take_over(end, ms(outage_ms));
        }
        prop_assert!(world.finish_within(Duration::from_secs(3_600)), "stalled");
    }

    #[test]
    fn a_clean_path_needs_no_resend(setup in any_setup()) {
        let mut world = World::open(Setup { loss: 0.0, duplication: 0.0, jitter: ms(0), ..setup });
        prop_assert!(world.finish_within(Duration::from_secs(60)));
        for end in 0..2 {
            prop_assert_eq!(world.stats(end).resent_bytes, 0);
        }
    }

    #[test]
    fn a_successor_sends_on_without_a_timeout(seed in any::<u64>(), after_us in 0..8_000u64, outage_ms in 0..3_000u64) {
        let mut world = World::open(Setup { seed, stream_bytes: [2_000_000, 0], ..Setup::default() });
        world.run_for(Duration::from_micros(after_us));
        world.take_over(0, ms(outage_ms));
        prop_assert!(world.delivers_within(0, ms(100)));
        prop_assert_eq!(world.stats(0).timeouts, 0);
    }
}

#[test]
fn losses_are_mostly_repaired_without_a_timeout() {
    for sack in [true, false] {
        let stream_bytes = [20_000_000, 0];
        let mut world = World::open(Setup {
            stream_bytes,
            loss: 0.005,
            sack,
            ..Setup::default()
        });
        assert!(world.finish_within(Duration::from_secs(60)));
        let stats = world.stats(0);
        assert!(
            stats.fast_recoveries > 10 * stats.timeouts.max(3),
            "{stats:?}"
        );
        assert!(stats.resent_bytes < stats.sent_bytes / 50, "{stats:?}");
    }
}

/// The other end is not reading either, and reads again while the successor's window is still shut.
#[test]
fn a_successor_whose_window_shrinks_and_shuts_still_sends_its_stream() {
    for seed in 0..100 {
        let mut world = World::open(Setup {
            seed,
            isns: [u32::MAX - 3000 * seed as u32; 2],
            stream_bytes: [100_000, 2_000_000],
            window_bytes: 1 << 20,
            sack: seed % 2 == 0,
            signed: seed % 3 == 0,
            ..Setup::default()
        });
        world.set_window(1, 0);
        world.run_for(Duration::from_micros(50 * seed));
        world.take_over(0, ms(100));
        world.set_window(0, 0);
        world.run_for(ms(3000));
        world.set_window(1, 1 << 20);
        assert!(world.delivers_within(0, ms(2000)), "seed {seed}");
        world.set_window(0, 20_000);
        assert!(world.finish_within(ms(3000)), "seed {seed}");
    }
}
