//! A cluster in which nothing is wrong takes no node out of service, nor does one that has said
//! that it is settled.

use std::{collections::BTreeSet, time::Duration};

use cluster::{Map, MapVersion, NodeId};

use super::{Verdict, require};
use crate::time::{Time, millis};

/// How long after a repair the leader may still act on what it saw before.
pub(crate) const AFTERMATH: Duration = millis(1500);

#[derive(Default)]
pub(crate) struct Health {
    /// When a machine or a link was last seen to be out of order.
    pub(crate) last_trouble: Time,
    /// When sessions may last have moved.
    pub(crate) last_map: Time,
    /// Every node has said `settled` since the last fault, which ends its aftermath. But not for
    /// these nodes, whose link was still held up then, too briefly for anybody to know.
    pub(crate) settled: Option<BTreeSet<NodeId>>,
    /// While this is set, healthy nodes that are taken out are only counted, so that the run is judged to its end.
    pub(crate) taken_out: Option<usize>,
    /// Peers have been silent together. Ingress may have failed over for that, and need not fail back soon.
    pub(crate) has_had_outage: bool,
    newest: Option<(u64, MapVersion)>,
    serving: BTreeSet<NodeId>,
}

impl Health {
    pub(super) fn map(&mut self, map: &Map, now: Time) -> Verdict {
        let same_life = self
            .newest
            .filter(|&(generation, _)| generation == map.generation);
        if same_life.is_some_and(|(_, version)| version >= map.version) {
            return Ok(());
        }
        self.newest = Some((map.generation, map.version));
        self.last_map = now;
        let served = std::mem::replace(&mut self.serving, map.in_service().collect());
        for (id, node) in served.iter().filter_map(|id| map.nodes.get_key_value(id)) {
            let is_at_risk = self.settled.as_ref().is_none_or(|but| but.contains(id));
            let is_aftermath = is_at_risk && now < self.last_trouble + AFTERMATH;
            let excused = same_life.is_none() || is_aftermath;
            if let Some(count) = &mut self.taken_out {
                *count += usize::from(node.tenure.is_none() && !excused);
                continue;
            }
            require!(
                node.tenure.is_some() || excused,
                "health",
                "{} was taken out of service, with nothing wrong since {:?}",
                node.name,
                self.last_trouble
            );
        }
        Ok(())
    }
}
