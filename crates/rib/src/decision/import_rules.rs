//! The import rules of each policy version that a shard still decides by.
//!
//! A shard keeps its paths only as they are after import policy, so it can change to new rules only
//! by being read again. Until its turn comes it goes on with the version that it was read under. All
//! paths of a route have therefore been through the same rules (I6).

use std::{cell::OnceCell, sync::Arc};

use bgp::Family;
use config::Config;

use super::ranker::Ranker;
use crate::{PolicyVersion, Source, depths::Depths, export::changes_export, import::Import};

pub(super) struct ImportRules {
    pub(super) id: PolicyVersion,
    pub(super) config: Arc<Config>,
    pub(super) ranker: Option<Ranker>,
    membership_ranker: Option<Ranker>,
    pub(super) depths: Depths,
    /// Whether its decisions are exported by rules that have been replaced. Finding out takes a walk over all peers.
    has_old_export: OnceCell<bool>,
    /// All versions from this one to its own are known to export alike.
    pub(super) export_since: PolicyVersion,
}

impl ImportRules {
    fn new(id: PolicyVersion, config: Arc<Config>, secret: u64) -> ImportRules {
        ImportRules {
            id,
            ranker: Ranker::new(&config, secret),
            membership_ranker: Ranker::of_memberships(&config, secret),
            depths: Depths::of(&config),
            has_old_export: OnceCell::new(),
            export_since: id,
            config,
        }
    }

    #[inline]
    pub(super) fn ranker_of(&mut self, family: Family) -> &mut Option<Ranker> {
        match family {
            Family::RtConstrain => &mut self.membership_ranker,
            _ => &mut self.ranker,
        }
    }

    /// Whether a family's decisions can hold more than the best path.
    pub(super) fn ranks(&self, family: Family) -> bool {
        self.ranker.is_some() || family == Family::RtConstrain
    }
}

pub(super) struct RulesByVersion {
    pub(super) newest: ImportRules,
    /// Those that some shard still decides by.
    older: Vec<ImportRules>,
    secret: u64,
}

impl RulesByVersion {
    pub(super) fn new(config: Arc<Config>, secret: u64) -> RulesByVersion {
        RulesByVersion {
            newest: ImportRules::new(PolicyVersion::default(), config, secret),
            older: Vec::new(),
            secret,
        }
    }

    pub(super) fn amend(&mut self, config: Arc<Config>) {
        self.newest = ImportRules::new(self.newest.id, config, self.secret);
        self.forget_comparisons();
    }

    pub(super) fn push(&mut self, config: Arc<Config>, id: PolicyVersion) {
        let mut next = ImportRules::new(id, config, self.secret);
        // A node that starts in a later version is given that one's configuration twice, and knows no earlier.
        let follows =
            id.0 == self.newest.id.0 + 1 && !Arc::ptr_eq(&self.newest.config, &next.config);
        if follows && !changes_export(&self.newest.config, &next.config) {
            next.export_since = self.newest.export_since;
        }
        self.older.push(std::mem::replace(&mut self.newest, next));
        self.forget_comparisons();
    }

    fn forget_comparisons(&mut self) {
        for older in &mut self.older {
            older.has_old_export.take();
        }
    }

    /// Whether the routes of `source` fare the same under `older` as under the newest rules. The version
    /// of a decision also names the export policy that it gets.
    pub(super) fn treats_alike(&self, older: &ImportRules, source: &Source) -> bool {
        let [was, is] =
            [older, &self.newest].map(|it| Import::of(source, &it.config).map(|it| it.rules()));
        was == is && !self.has_old_export(older)
    }

    fn has_old_export(&self, older: &ImportRules) -> bool {
        *(older.has_old_export).get_or_init(|| changes_export(&older.config, &self.newest.config))
    }

    pub(super) fn older(&self) -> &[ImportRules] {
        &self.older
    }

    pub(super) fn has_older(&self) -> bool {
        !self.older.is_empty()
    }

    pub(super) fn keep_older(&mut self, is_used: impl Fn(PolicyVersion) -> bool) {
        self.older.retain(|version| is_used(version.id));
    }

    #[inline]
    pub(super) fn get(&self, id: PolicyVersion) -> &ImportRules {
        let older = self.older.iter().find(|version| version.id == id);
        older.unwrap_or(&self.newest)
    }

    #[inline]
    pub(super) fn get_mut(&mut self, id: PolicyVersion) -> &mut ImportRules {
        let older = self.older.iter_mut().find(|version| version.id == id);
        older.unwrap_or(&mut self.newest)
    }
}
