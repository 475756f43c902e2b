//! Which routes the two clusters would send differently.
//!
//! Each reports one digest for a route, and then again whenever the route changes. So only the routes
//! that have just changed are left to compare in the pause.

use std::{collections::BTreeMap, hash::BuildHasher, time::Duration};

use foldhash::{HashMap, quality::RandomState};
use handover::{
    Correction, Corrections, Describe, Digest, Move, Path, Peer, Renumber, Renumbering, Reply,
    Result, Route, Scope, failed, request::Question,
};
use tokio::time::Instant;

use super::side::Side;

/// So many routes are described at a time.
pub(super) const MOST_DIFFERENCES: usize = 50_000;

#[derive(Default)]
pub(super) struct Comparison {
    /// Two hashes stand for a route's name.
    hashers: [RandomState; 2],
    /// The old cluster's and the new one's.
    digests: HashMap<[u64; 2], [u64; 2]>,
    /// The routes whose digests differ, and when either last changed.
    differing: HashMap<[u64; 2], (String, Instant)>,
}

/// What each class is sent of a route, by the old cluster and by the new.
pub(super) struct Difference {
    pub(super) name: String,
    pub(super) old: Route,
    pub(super) new: Route,
}

/// Fetches a cluster's digests. With an `index`, they are exactly those of its table as of that.
pub(super) async fn digests(
    side: &mut Side,
    classes: &[Peer],
    index: Option<u64>,
) -> Result<Vec<Reply>> {
    let (parts, is_new) = (side.nodes() as u32, !std::mem::take(&mut side.is_watched));
    let question = |part: usize, _: &str| {
        let scope = is_new.then(|| Scope {
            classes: classes.to_vec(),
            part: part as u32,
            parts,
        });
        Some(Question::Digest(Digest {
            scope,
            index: index.unwrap_or(0),
        }))
    };
    let replies = side.ask(question).await?;
    side.is_watched = true;
    Ok(replies)
}

pub(super) fn require_index(side: &Side, replies: &[Reply], index: Option<u64>) -> Result<()> {
    match index.is_none_or(|index| replies.iter().all(|it| it.index == index && !it.has_more)) {
        true => Ok(()),
        false => Err(side.blame(failed("its table has not come to rest in the pause"))),
    }
}

async fn describe(
    side: &mut Side,
    classes: &[Peer],
    names: &[String],
    index: Option<u64>,
) -> Result<Vec<Route>> {
    let mut parts = names.chunks(names.len().div_ceil(side.nodes()).max(64));
    let question = |_, _: &str| {
        let (classes, names) = (classes.to_vec(), parts.next()?.to_vec());
        Some(Question::Describe(Describe {
            classes,
            names,
            index: index.unwrap_or(0),
            is_brief: index.is_none(),
        }))
    };
    let replies = side.ask(question).await?;
    require_index(side, &replies, index)?;
    Ok(replies.into_iter().flat_map(|it| it.routes).collect())
}

impl Comparison {
    /// Takes in the digests of the old cluster, which is side 0, or of the new.
    pub(super) fn note(&mut self, side: usize, replies: &mut [Reply]) {
        let now = Instant::now();
        for (name, &digest) in replies
            .iter_mut()
            .flat_map(|it| it.names.drain(..).zip(&it.digests))
        {
            let key = self.hashers.each_ref().map(|it| it.hash_one(&name));
            let both = self.digests.entry(key).or_default();
            both[side] = digest;
            match *both {
                [old, new] if old != new => _ = self.differing.insert(key, (name, now)),
                [0, _] => _ = (self.differing.remove(&key), self.digests.remove(&key)),
                _ => _ = self.differing.remove(&key),
            }
        }
    }

    /// How many routes either cluster sends to anybody.
    pub(super) fn routes(&self) -> usize {
        self.digests.len()
    }

    /// The routes that differ, and that neither cluster has changed for so long.
    pub(super) fn differing(&self, age: Duration) -> impl Iterator<Item = &String> {
        let now = Instant::now();
        self.differing
            .values()
            .filter(move |it| now - it.1 >= age)
            .map(|it| &it.0)
    }

    /// Asks both clusters what they send of such routes, up to [`MOST_DIFFERENCES`].
    pub(super) async fn describe(
        &self,
        [old, new]: [&mut Side; 2],
        classes: &[Peer],
        age: Duration,
        indexes: Option<[u64; 2]>,
    ) -> Result<Vec<Difference>> {
        let names = Vec::from_iter(self.differing(age).take(MOST_DIFFERENCES).cloned());
        let (old, new) = tokio::join!(
            describe(old, classes, &names, indexes.map(|it| it[0])),
            describe(new, classes, &names, indexes.map(|it| it[1]))
        );
        let all = names.into_iter().zip(old?.into_iter().zip(new?));
        Ok(all
            .map(|(name, (old, new))| Difference { name, old, new })
            .collect())
    }
}

fn is_same_path(one: &Path, other: &Path) -> bool {
    (one.content, &one.hidden_from) == (other.content, &other.hidden_from)
}

impl Difference {
    /// Each class, with the paths that it holds and those that it is due.
    pub(super) fn classes(&self) -> impl Iterator<Item = (u32, &[Path], &[Path])> {
        let pairs = self.old.classes.iter().zip(&self.new.classes);
        (0..)
            .zip(pairs)
            .map(|(class, (held, due))| (class, &held.paths[..], &due.paths[..]))
    }

    /// Those for which more differs than the ids of ADD-PATH.
    pub(super) fn changed_classes(&self) -> impl Iterator<Item = (u32, &[Path], &[Path])> {
        let lacks = |all: &[Path], others: &[Path]| {
            others
                .iter()
                .any(|it| !all.iter().any(|own| is_same_path(own, it)))
        };
        self.classes()
            .filter(move |(_, held, due)| lacks(held, due) || lacks(due, held))
    }

    fn renumbering(&self) -> Option<Renumbering> {
        let mut moves = Vec::new();
        for (class, held, due) in self.classes() {
            let stays = |path: &Path, others: &[Path]| {
                others
                    .iter()
                    .any(|it| it.id == path.id && is_same_path(it, path))
            };
            let mut free = Vec::from_iter(held.iter().filter(|it| !stays(it, due)));
            for path in due.iter().filter(|it| !stays(it, held)) {
                let twin = free.iter().position(|it| is_same_path(it, path));
                moves.extend(twin.map(|at| Move {
                    class,
                    from: path.id,
                    to: free.swap_remove(at).id,
                }));
            }
        }
        (!moves.is_empty()).then(|| Renumbering {
            name: self.name.clone(),
            moves,
        })
    }
}

/// Has the new cluster take over the ids under which peers hold paths. Returns for how many routes.
pub(super) async fn renumber(
    new: &mut Side,
    classes: &[Peer],
    all: &[Difference],
) -> Result<usize> {
    let routes = Vec::from_iter(all.iter().filter_map(Difference::renumbering));
    let count = routes.len();
    if count > 0 {
        new.ask_all(Question::Renumber(Renumber {
            classes: classes.to_vec(),
            routes,
        }))
        .await?;
    }
    Ok(count)
}

/// What each class must be sent to hold the new cluster's table.
pub(super) fn corrections(classes: usize, all: &[Difference]) -> Vec<Corrections> {
    let mut each = vec![Corrections::default(); classes];
    let by_id = |paths: &[Path]| {
        BTreeMap::from_iter(
            paths
                .iter()
                .map(|it| (it.id, (it.content, it.hidden_from.clone()))),
        )
    };
    for route in all {
        for (class, held, due) in route
            .classes()
            .filter(|(_, held, due)| by_id(held) != by_id(due))
        {
            let (name, held, due) = (route.name.clone(), held.to_vec(), due.to_vec());
            each[class as usize]
                .routes
                .push(Correction { name, held, due });
        }
    }
    each
}
