//! Runs in which the routes of some sources are postponed, and so are often decided after their confirmation.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

impl World {
    /// Whatever is not postponed gets through first. So a marker that comes then must follow the right table (bug 630).
    pub(super) fn join(&mut self, client: usize, is_new: bool) -> Result<(), Failure> {
        let prompt = || round().into_iter().filter(|it| !matches!(it, Pull(_)));
        (0..12)
            .flat_map(|_| prompt())
            .try_for_each(|it| self.step(it))?;
        if self.shards.is_sweeping() || self.clients[client].awaits_marker && !is_new {
            return Ok(());
        }
        self.step([Refresh, Reconnect][usize::from(is_new)](client))?;
        self.pull(client, usize::MAX)?;
        let (all, joined) = (
            self.nodes.each_ref().map(|it| it.acked),
            &self.clients[client],
        );
        let is_right = (0..2).all(|it| joined.names(it) == self.view(client, it, all));
        self.late_markers += usize::from(!is_right);
        (is_right || joined.awaits_marker)
            .then_some(())
            .ok_or(Failure::EarlyMarker)
    }
}

pub(super) fn mix_in(steps: Vec<Step>, seed: u64) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    Vec::from_iter(steps.into_iter().flat_map(|step| {
        let (sources, mut all) = (rng.random::<u8>() | rng.random::<u8>(), vec![step]);
        match rng.random_range(0..100) {
            _ if step == Settle => {
                all.push(Flood(sources, true));
                all.extend(round().repeat(rng.random_range(0..4)));
            }
            0..5 => all.push(Flood(sources, rng.random_bool(0.6))),
            5..8 => all.push(Allow(rng.random_range(0..3))),
            8 => all.push(Join(rng.random_range(0..2), rng.random())),
            _ => {}
        }
        all
    }))
}

fn kind(has_faults: bool) -> Kind {
    Kind {
        has_floods: true,
        has_faults,
        has_standby: has_faults,
        has_markers: has_faults,
        has_path_ids: has_faults,
        ..Kind::default()
    }
}

#[test]
fn postponed_routes_leave_no_gap_and_no_marker_passes_them() {
    search(1500, kind(false));
    search(1500, kind(true));
    search(
        1000,
        Kind {
            sends_path_ids: true,
            has_few_fallbacks: true,
            ..kind(true)
        },
    );
}

#[test]
fn markers_have_to_wait_in_many_of_those_runs() {
    let has_waited = |&seed: &u64| {
        let mut world = World::new(kind(true));
        (draw(world.kind, seed).into_iter()).for_each(|it| world.step(it).unwrap());
        world.late_markers > 0
    };
    assert!((0..200).filter(has_waited).count() >= 10);
}
