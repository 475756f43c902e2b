//! Routes from the feed: each run's attribute set is imported once, and its paths are filed.

use bgp::Prefix;

use super::{
    Shards,
    editions::EditionId,
    store::{Set, Store},
};
use crate::{
    Malformed, SessionId, ShardId,
    import::{Buffers, Import},
    read_routes, shard_of,
};

impl Shards {
    /// Takes in what a [`RouteWriter`](crate::RouteWriter) wrote. Routes are ignored if their
    /// session was not added, or their shard is not held or is one that `accept` refuses.
    pub fn apply(
        &mut self,
        session: SessionId,
        routes: &[u8],
        accept: impl Fn(ShardId) -> bool,
    ) -> Result<(), Malformed> {
        let Shards {
            editions,
            shards,
            store,
            agenda,
            buffers,
            ..
        } = self;
        let Some(id) = store.find_source(session) else {
            return Ok(());
        };
        let source = &store.source(id).clone();
        // A peer that has left the configuration is about to be closed. Until then it gets nothing in.
        let newest = Import::of(source, &editions.newest.config);
        let mut classes = Classes::default();
        read_routes(routes, |attrs, nlri| {
            for &nlri in nlri {
                let shard = shard_of(nlri.prefix);
                let Some(held) = shards[shard.place()].as_mut().filter(|_| accept(shard)) else {
                    continue;
                };
                let (edition, older) = (held.edition(), &mut None);
                let import = if edition == editions.newest.id {
                    newest.as_ref()
                } else {
                    *older = Import::of(source, &editions.get(edition).config);
                    // A session never gets a policy that was replaced before it began. But the
                    // shard may not decide without its routes either (I8).
                    let rules = |import: &Option<Import<'_>>| import.as_ref().map(Import::rules);
                    let is_new = edition < store.since(id) || older.is_none();
                    if is_new && rules(older) != rules(&newest) {
                        held.halt();
                    }
                    older.as_ref()
                };
                match import.zip(attrs).and_then(|(import, attrs)| {
                    classes.set_for(edition, nlri.prefix, attrs, import, buffers, store)
                }) {
                    Some(set) => {
                        let path = store.new_path(id, nlri.path_id, set, shard);
                        held.insert(nlri.prefix, path, store, agenda);
                    }
                    None => held.remove(nlri, id, store, agenda),
                }
            }
            classes.clear(store);
        })
    }
}

/// What import made of one run's attribute set, for each class of prefix that has come up in it.
#[derive(Default)]
struct Classes(Vec<((EditionId, u64), Option<Set>)>);

impl Classes {
    #[inline]
    fn set_for(
        &mut self,
        edition: EditionId,
        prefix: Prefix,
        attrs: &[u8],
        import: &Import<'_>,
        buffers: &mut Buffers,
        store: &mut Store,
    ) -> Option<&Set> {
        let class = (edition, import.policy.prefix_class(prefix));
        let known = self.0.iter().position(|&(known, _)| known == class);
        let place = known.unwrap_or_else(|| {
            let imported = import.run(prefix, attrs, buffers);
            (self.0).push((class, imported.map(|imported| store.hold_set(imported))));
            self.0.len() - 1
        });
        self.0[place].1.as_ref()
    }

    fn clear(&mut self, store: &mut Store) {
        self.0
            .drain(..)
            .filter_map(|(_, set)| set)
            .for_each(|set| store.release_set(set));
    }
}
