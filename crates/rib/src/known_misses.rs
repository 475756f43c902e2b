//! Which terms of a long import policy each AS path has failed to match.
//!
//! A session sends a path once for all its prefixes, but a shard's new owner reads it again in each
//! shard, and decides nothing meanwhile (I7). It need not try thousands of expressions each time.
//! All nodes of a generation name paths alike, and tell each other what they have found.

use std::hash::{Hash, Hasher};

use bgp::AsPath;
use config::{Misses, Policy};
use hashbrown::HashMap;
use siphasher::sip::SipHasher13;

use crate::secret::SecretHash;

/// Of entries. With its spare room, the table takes 1.1 MB.
const MOST_BYTES: usize = 7 << 17;

pub(crate) struct KnownMisses {
    by_name: HashMap<u64, Misses, SecretHash>,
    /// What the last run found. It is guarded, and so may not change the table.
    fresh: Option<(u64, Misses)>,
    /// What this node has found, and not told the others.
    untold: Vec<(u64, Misses)>,
    secret: u64,
}

impl KnownMisses {
    pub(crate) fn new(secret: u64) -> KnownMisses {
        KnownMisses {
            by_name: HashMap::default(),
            fresh: None,
            untold: Vec::new(),
            secret,
        }
    }

    /// The name alone says whose misses a path gets, so the tables' quick hash will not do.
    fn name(&self, policy: &Policy, path: &AsPath) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(self.secret, policy.fingerprint());
        path.hash(&mut hasher);
        hasher.finish()
    }

    pub(crate) fn of(&self, policy: &Policy, path: &AsPath) -> Misses {
        self.find(policy, path)
            .map_or_else(Misses::default, |it| it.1)
    }

    /// The path's name and what is known of it, unless the policy is short.
    #[inline]
    pub(crate) fn find(&self, policy: &Policy, path: &AsPath) -> Option<(u64, Misses)> {
        let name = policy
            .has_many_expressions()
            .then(|| self.name(policy, path))?;
        Some((name, self.by_name.get(&name).copied().unwrap_or_default()))
    }

    pub(crate) fn note(&mut self, name: u64, misses: Misses) {
        self.fresh = Some((name, misses));
    }

    /// Call it after a run, outside its guard. What an interrupted one has noted may be torn.
    #[inline]
    pub(crate) fn keep_if(&mut self, is_whole: bool) {
        if let Some((name, misses)) = self.fresh.take().filter(|_| is_whole) {
            self.insert(name, misses);
            if self.untold.len() < self.by_name.len() {
                self.untold.push((name, misses));
            }
        }
    }

    pub(crate) fn insert(&mut self, name: u64, misses: Misses) {
        if self.by_name.len() * size_of::<(u64, Misses)>() >= MOST_BYTES {
            self.by_name.clear();
        }
        self.by_name.insert(name, misses);
    }

    pub(crate) fn take_untold(&mut self) -> Vec<(u64, Misses)> {
        std::mem::take(&mut self.untold)
    }

    pub(crate) fn all(&self) -> Vec<(u64, Misses)> {
        let mut all = Vec::from_iter(self.by_name.iter().map(|(&name, &it)| (name, it)));
        all.sort_unstable_by_key(|it| it.0);
        all
    }
}
