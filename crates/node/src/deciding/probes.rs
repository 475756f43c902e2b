//! The shards' part in timing a sample of the input. A probe is answered once all that came before it
//! has been decided, and has come back from the log.

use cluster::{NodeId, SlotId};
use rib::{LocRib, ShardId};

use super::decider::Decider;
use crate::mesh::Mesh;
use crate::messages::feed::Feed;
use crate::view::View;

#[derive(Default)]
pub(super) struct Probes(Vec<Probe>);

struct Probe {
    from: NodeId,
    slot: SlotId,
    number: u64,
    shard: ShardId,
    /// How many prefixes must be decided before it, and then how many proposals must return.
    prefixes_ahead: usize,
    proposals_ahead: Option<usize>,
}

/// What a decider did in one step.
pub(super) struct StepOutcome {
    pub(super) returned: usize,
    pub(super) decided: usize,
    pub(super) proposed: bool,
}

impl Probes {
    pub(super) fn add(
        &mut self,
        from: NodeId,
        (slot, number): (SlotId, u64),
        shard: ShardId,
        at: &Decider,
    ) {
        self.0.push(Probe {
            from,
            slot,
            number,
            shard,
            prefixes_ahead: at.shards.backlog(),
            proposals_ahead: None,
        });
    }

    /// Answers those that have come through.
    pub(super) fn answer(
        &mut self,
        outcome: &StepOutcome,
        decider: &Decider,
        table: &LocRib,
        mesh: &mut Mesh,
        view: &View,
    ) {
        self.0.retain_mut(|probe| {
            let Some(decided) = probe.advance(outcome, decider) else {
                return view.shard(probe.shard).owner == view.me;
            };
            let (slot, number, index) =
                (probe.slot, probe.number, decided.then(|| table.changed()));
            mesh.send(
                probe.from,
                &Feed::Probed {
                    slot,
                    number,
                    index,
                },
            );
            false
        });
    }
}

impl Probe {
    /// Once it is through, returns whether any decision came of what was before it.
    fn advance(&mut self, outcome: &StepOutcome, decider: &Decider) -> Option<bool> {
        if let Some(ahead) = &mut self.proposals_ahead {
            *ahead = ahead.saturating_sub(outcome.returned);
            return (*ahead == 0).then_some(true);
        }
        let left = self.prefixes_ahead.saturating_sub(outcome.decided);
        self.prefixes_ahead = left.min(decider.shards.backlog());
        if self.prefixes_ahead > 0 || !decider.shards.is_deciding(self.shard) {
            return None;
        }
        self.proposals_ahead = Some(decider.proposals.in_flight());
        (!outcome.proposed).then_some(false)
    }
}
