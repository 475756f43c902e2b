//! Comparing an excerpt with the mirror, to find the routes that the collector must be sent.

use std::hash::{BuildHasher, RandomState};
use std::task::Poll;

use bgp::Key;
use config::LocationId;
use rib::inspect::{Excerpt, Importer, bucket_of};

use crate::followed::{Followed, Read, Table};
use crate::mirror::{ABSENT, ACCEPTED, Digest, Held, RECEIVED};
use crate::updates::{Hashed, Updates};

/// A comparison that is under way. Import policy can be slow, so it is done in steps.
pub struct Comparison {
    pub(crate) read: Read,
    pub(crate) excerpt: Excerpt,
    /// How far it has come in the excerpt's rows, and in the bytes of the mirror's shard.
    rows_done: usize,
    bytes_done: usize,
    /// The mirror's new shard.
    held: Vec<u8>,
    pub(crate) updates: Updates,
}

impl Comparison {
    /// For the answer to a read.
    pub fn new(read: Read, mut excerpt: Excerpt) -> Comparison {
        (excerpt.rows).sort_by_cached_key(|it| (bucket_of(&it.key), it.key.clone(), it.path_id));
        Comparison {
            read,
            excerpt,
            rows_done: 0,
            bytes_done: 0,
            held: Vec::new(),
            updates: Updates::default(),
        }
    }

    /// Returns whether it is done.
    pub(crate) fn step(
        &mut self,
        table: &mut Followed,
        (importer, hasher): (&mut Importer, &RandomState),
        must_pause: &dyn Fn() -> bool,
    ) -> bool {
        while let Some(row) = self.excerpt.rows.get(self.rows_done) {
            guard::progress();
            // A stale path of the peer's last session may have an id that this one cannot express.
            let has_name = row.path_id == 0 || table.up.add_path.contains(row.key.family());
            self.pass_held_routes(
                table,
                Some((bucket_of(&row.key), &row.key.clone(), row.path_id)),
            );
            if has_name && self.take_row(table, importer, hasher).is_pending() {
                return false;
            }
            self.rows_done += 1;
            if self.updates.is_full() || self.rows_done.is_multiple_of(16) && must_pause() {
                return false;
            }
        }
        self.pass_held_routes(table, None);
        table.mirror.set_shard(self.read.shard, &self.held);
        true
    }

    /// Goes through the mirror up to a bucket and name. The excerpt lacks these routes, so those that it covers are gone.
    fn pass_held_routes(&mut self, table: &mut Followed, until: Option<(u64, &Key, u32)>) {
        let mut routes = &table.mirror.shard(self.read.shard)[self.bytes_done..];
        while let Some((bucket, len)) = Held::head_of(routes)
            && until.is_none_or(|it| bucket <= it.0)
        {
            let is_read = self.read.buckets & bucket != 0;
            let old = is_read
                .then(|| Held::first_of(routes))
                .flatten()
                .map(|it| it.0);
            if old
                .as_ref()
                .zip(until)
                .is_some_and(|(it, until)| (bucket, &it.key, it.path_id) >= until)
            {
                return;
            }
            let (after, last) = (self.read.after.as_ref(), self.excerpt.cut_at.as_ref());
            match old.filter(|it| Some(&it.key) > after && last.is_none_or(|last| it.key <= *last))
            {
                None => self.held.extend_from_slice(&routes[..len]),
                Some(gone) => {
                    for version in [RECEIVED, ACCEPTED]
                        .into_iter()
                        .filter(|&it| gone.digests[it] != ABSENT)
                    {
                        table.counts[version][gone.key.family()] -= 1;
                        note(&mut self.updates, table, version, &gone, None);
                    }
                }
            }
            guard::progress();
            (self.bytes_done, routes) = (self.bytes_done + len, &routes[len..]);
        }
    }

    fn take_row(
        &mut self,
        table: &mut Followed,
        importer: &mut Importer,
        hasher: &RandomState,
    ) -> Poll<()> {
        let (row, is_best_path) = (
            &self.excerpt.rows[self.rows_done],
            self.read.table == Table::LocRib,
        );
        let routes = &table.mirror.shard(self.read.shard)[self.bytes_done..];
        let next =
            Held::first_of(routes).filter(|(it, _)| it.key == row.key && it.path_id == row.path_id);
        let (before, len) = next
            .as_ref()
            .map_or(([ABSENT; 2], 0), |(it, len)| (it.digests, *len));
        let hashed = |attrs| (attrs, hasher.hash_one(attrs));
        let received = (!is_best_path).then(|| hashed(self.excerpt.bytes(row)));
        let (accepted, payload) = if is_best_path {
            let decided = self.excerpt.decided(row);
            let best = decided.ranking((LocationId::OWN, 1)).pop();
            let best = best.map(|(path, nlri)| (Some(path.attrs.to_vec()), nlri.payload));
            best.unwrap_or_default()
        } else if self.read.has_new_import
            || before[RECEIVED] != digest(received, &row.nlri.payload, hasher)
        {
            let route = (self.excerpt.source(row), &row.key, self.excerpt.bytes(row));
            let imported = std::task::ready!(importer.run(route, |_| {}));
            (imported.ok().map(|it| it.attrs), row.nlri.payload.clone())
        } else {
            self.held.extend_from_slice(&routes[..len]);
            self.bytes_done += len;
            return Poll::Ready(());
        };
        let sets = [received, accepted.as_deref().map(hashed)];
        let new = Held {
            key: row.key.clone(),
            path_id: row.path_id,
            payload: &payload,
            digests: sets.map(|it| digest(it, &payload, hasher)),
        };
        for version in [RECEIVED, ACCEPTED]
            .into_iter()
            .filter(|&it| before[it] != new.digests[it])
        {
            let (count, attrs) = (&mut table.counts[version][new.key.family()], sets[version]);
            *count = *count + u64::from(attrs.is_some()) - u64::from(before[version] != ABSENT);
            let named = next
                .as_ref()
                .filter(|_| attrs.is_none())
                .map_or(&new, |it| &it.0);
            note(&mut self.updates, table, version, named, attrs);
        }
        new.append_to(&mut self.held);
        self.bytes_done += len;
        Poll::Ready(())
    }
}

fn digest(attrs: Option<Hashed<'_>>, payload: &[u8], hasher: &RandomState) -> Digest {
    let hash = match (attrs, payload) {
        (None, _) => return ABSENT,
        (Some((_, hash)), []) => hash,
        (Some((_, hash)), _) => hasher.hash_one((hash, payload)),
    };
    let [_, digest @ ..] = (hash | 1).to_be_bytes();
    digest
}

fn note(
    updates: &mut Updates,
    table: &Followed,
    version: usize,
    route: &Held<'_>,
    attrs: Option<Hashed<'_>>,
) {
    if table.is_sent[version] {
        updates.add(version, route, attrs);
    }
}
