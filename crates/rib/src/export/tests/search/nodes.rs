//! The nodes of the search, and their copies of sessions.

use std::{collections::VecDeque, sync::Arc};

use rand::{rngs::StdRng, seq::IndexedRandom};

use super::log::{Entry, Index, Log};
use crate::{
    AdjRibOut, Delta, ExportRules, Exporter, LocRib, LogIndex, Merged, PolicyVersion, ShardId,
    export::Limits,
};

pub(super) struct Node {
    pub(super) table: LocRib,
    pub(super) rules: ExportRules,
    pub(super) exporter: Exporter,
    /// The newest configuration.
    version: PolicyVersion,
}

impl Node {
    pub(super) fn new(rng: &mut StdRng) -> Node {
        let mut pick = |of: &[usize]| *of.choose(rng).unwrap();
        let limits = Limits {
            near_changes: pick(&[0, 12, 200]),
            calm_changes: pick(&[0, 20, 1000]),
            step_changes: pick(&[1, 5, 100]),
            most_ranges: pick(&[3, 100]),
            most_ahead: 100,
            crowd_views: 2,
        };
        let mut exporter = Exporter {
            limits,
            ..Exporter::default()
        };
        exporter.limit(pick(&[0, 8000, 1 << 20, 1 << 20]).max(super::time::least_cache_bytes()));
        exporter.spread_over(limits.step_changes.min(4), &crate::run_in_turn());
        Node {
            table: LocRib::default(),
            rules: ExportRules::default(),
            exporter,
            version: PolicyVersion(0),
        }
    }

    /// One that joins now, and knows nothing of the past.
    pub(super) fn copy_of(donor: &Node, log: &Log, rng: &mut StdRng) -> Node {
        let mut node = Node::new(rng);
        node.table = LocRib::skipping_to(donor.table.applied());
        for shard in ShardId::all() {
            let piece = donor.table.write_shard(shard);
            assert!(node.table.merge_shard(shard, &piece).unwrap());
        }
        node.table.mark_complete();
        for version in donor.table.oldest_version().0..=donor.version.0 {
            node.configure(log, version);
        }
        node.rules.follow(&node.table);
        node
    }

    fn configure(&mut self, log: &Log, version: u32) {
        self.version = PolicyVersion(version);
        self.rules.note(self.version, &log.setting(version).config);
    }

    pub(super) fn index(&self) -> Index {
        self.table.applied().0
    }

    pub(super) fn apply(&mut self, log: &Log, up_to: Index) {
        while self.index() < up_to.min(log.head()) {
            let index = LogIndex(self.index() + 1);
            match &log.entries[self.index() as usize] {
                Entry::Batch(batch) => self.table.apply(index, batch, |_| true).unwrap(),
                Entry::Configure(version) => {
                    self.configure(log, *version);
                    self.table.advance(index);
                }
            }
        }
        self.rules.follow(&self.table);
    }

    /// Gets from a session's owner all that it needs to serve that session. Returns false if it would have to ask again.
    pub(super) fn learn(
        &mut self,
        owner: &Node,
        adj_rib_out: &AdjRibOut,
        piece_bytes: usize,
    ) -> bool {
        let mut told = crate::ToldDecisions::default();
        loop {
            told.confirm();
            let gaps = self.table.gaps(adj_rib_out.pins());
            let Some(wanted) = gaps.chunk_by(|a, b| a.family == b.family).next() else {
                break;
            };
            let known = self.table.views_near(wanted, 8);
            let old = owner
                .table
                .write_old_values(wanted, &known, piece_bytes, &mut told);
            if self.table.merge_old_values(&old.unwrap()).unwrap() != Merged::Done {
                return false;
            }
        }
        self.learn_rules(owner, adj_rib_out);
        true
    }

    /// The same, from what this node was before it skipped part of the log.
    pub(super) fn recall(&mut self, former: &Node, adj_rib_out: &AdjRibOut) {
        for mut pin in adj_rib_out.pins() {
            while pin.span.start < pin.span.end {
                pin.span.start = self.table.recall(&former.table, pin);
            }
        }
        self.learn_rules(former, adj_rib_out);
    }

    fn learn_rules(&mut self, owner: &Node, adj_rib_out: &AdjRibOut) {
        for version in adj_rib_out.versions() {
            if let Some(config) = owner.rules.config(version) {
                self.rules.insert(version, Arc::clone(config));
            }
        }
    }
}

/// No later record of a journal names an earlier index or version.
pub(super) type LowWatermark = (LogIndex, PolicyVersion);

/// One node's copy of a session.
#[derive(Clone)]
pub(super) struct Replica {
    pub(super) node: usize,
    pub(super) adj_rib_out: AdjRibOut,
    pub(super) low_watermark: LowWatermark,
    /// Records, in the form in which they cross a link.
    pub(super) on_its_way: VecDeque<(LowWatermark, Vec<u8>)>,
}

impl Replica {
    pub(super) fn follow(&mut self, records: usize) {
        for (low_watermark, bytes) in self.on_its_way.drain(..records.min(self.on_its_way.len())) {
            self.low_watermark = low_watermark;
            self.adj_rib_out
                .apply(&postcard::from_bytes::<Delta>(&bytes).unwrap());
        }
    }
}
