//! A second holder of the shard. It is fed at its own pace, and changes places with the owner.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

impl World {
    fn swap_holders(&mut self) {
        let standby = self.standby.as_mut().expect("the kind has one");
        std::mem::swap(&mut self.shards, standby);
        (self.nodes.iter_mut()).for_each(|it| std::mem::swap(&mut it.channel, &mut it.to_standby));
    }

    pub(super) fn deliver_to_standby(&mut self, at: usize) {
        self.swap_holders();
        self.deliver(at);
        assert_eq!(self.shards.decide(100), None, "a standby proposes nothing");
        self.swap_holders();
    }

    /// The new epoch fences the proposals that are under way. The new owner awaits each node's report.
    pub(super) fn hand_over(&mut self) {
        self.shards.stand_by(shard_of(self.prefixes[0]));
        self.log.clear();
        self.swap_holders();
        (self.unanswered, self.unread) = (0, SOURCES);
        for node in &mut self.nodes {
            node.is_asked = false;
            (node.to_standby).retain(|it| !matches!(it, Item::Answer | Item::ReadDone));
            match self.kind.reports_overtake {
                true => node.channel.push_front(Item::ReadDone),
                false => node.channel.push_back(Item::ReadDone),
            }
        }
    }
}

/// Adds handovers, and deliveries to the standby, to a run.
pub(super) fn mix_in(steps: Vec<Step>, seed: u64) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    Vec::from_iter(steps.into_iter().flat_map(|step| {
        let added = match rng.random_range(0..40) {
            0 => Some(HandOver),
            1..8 => Some(DeliverToStandby(rng.random_range(0..SOURCES))),
            _ => None,
        };
        added.into_iter().chain([step])
    }))
}

fn kind() -> Kind {
    Kind {
        has_standby: true,
        has_faults: true,
        has_path_ids: true,
        ..Kind::default()
    }
}

#[test]
fn a_standby_that_takes_over_leaves_no_gap_and_takes_no_step_back() {
    for sends_path_ids in [false, true] {
        search(
            2000,
            Kind {
                sends_path_ids,
                ..kind()
            },
        );
    }
}

#[test]
fn one_that_did_not_wait_for_the_reports_would() {
    let kind = Kind {
        reports_overtake: true,
        ..kind()
    };
    assert!((0..2000).any(|seed| run(kind, &draw(kind, seed)) == Err(Failure::StepBack)));
}
