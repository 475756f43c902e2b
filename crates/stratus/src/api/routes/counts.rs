//! How many routes each peer has had accepted and is sent, and how many match each term.
//!
//! The routes that are held now are counted when somebody asks. So the counts cost routing nothing,
//! mean the same on every node, and are as good after a failure as before.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use bgp::Families;
use cluster::Map;
use config::{Config, Policy};
use node::observe::PeerInfo;
use rib::SHARDS;
use rib::inspect::{ExportCensus, ImportCensus, Importer, Likes, Outbound};
use tokio::time::Instant;

use super::tables::{Table, Whose, in_slices};
use crate::api::model::{FamilyCount, HitsQuery, PolicyHits, RouteCounts, TermHits};
use crate::api::questions::Question;
use crate::api::{Api, Failure, Reply, lock, peers};

/// After this, a command says what share of the table it has counted.
const COUNTING_TIME: Duration = Duration::from_secs(15);
/// The counts for the metrics are renewed no more often than this, and take at most this share of a core.
const LEAST_INTERVAL: Duration = Duration::from_secs(10);
const REST_PER_WORK: u32 = 20;

/// The counts of this node's own sessions, for its metrics.
#[derive(Default)]
pub(crate) struct Counted {
    pub(crate) peers: BTreeMap<IpAddr, Vec<FamilyCount>>,
    /// When their counting began.
    pub(crate) at: Option<Instant>,
    next_at: Option<Instant>,
    is_counting: bool,
}

/// What has been counted, and the share of the table that this is.
type Share<T> = (T, usize);

fn percent(shards: usize) -> usize {
    100 * shards / SHARDS
}

impl Api {
    async fn count_received(
        &self,
        map: &Map,
        whose: Whose,
        deadline: Option<Instant>,
    ) -> Result<Share<ImportCensus>, Failure> {
        let roas_and_costs = self.outside_roas_and_costs().await?;
        let importer = Importer::new(&self.running(map)?.config, &map.quarantine, &roas_and_costs);
        let (mut census, mut done) = (ImportCensus::new(importer), 0);
        let mut pieces = self.pieces(Table::Received(whose), map);
        while let Some((piece, shards)) = pieces.recv().await.transpose()? {
            for excerpt in &piece.excerpts {
                let state = (census, Likes::new(excerpt, piece.last.as_ref()));
                let step = |(it, likes): &mut (ImportCensus, _), pause: &dyn Fn() -> bool| {
                    is_past(deadline) || it.step(likes, pause)
                };
                (census, _) = in_slices(state, step).await?;
            }
            if is_past(deadline) {
                break;
            }
            done = shards;
        }
        Ok((census, percent(done)))
    }

    async fn count_sent(
        &self,
        map: &Map,
        mut all: Vec<ExportCensus>,
        deadline: Option<Instant>,
    ) -> Result<Share<Vec<ExportCensus>>, Failure> {
        if all.is_empty() {
            return Ok((all, 100));
        }
        let (mut pieces, mut done) = (self.pieces(Table::LocRib, map), 0);
        while let Some((piece, shards)) = pieces.recv().await.transpose()? {
            for census in std::mem::take(&mut all) {
                let state = (census, Likes::new(&piece.excerpts[0], None));
                let step = |(it, likes): &mut (ExportCensus, _), pause: &dyn Fn() -> bool| {
                    is_past(deadline) || it.step(likes, pause)
                };
                all.push(in_slices(state, step).await?.0);
            }
            if is_past(deadline) {
                break;
            }
            done = shards;
        }
        Ok((all, percent(done)))
    }

    /// Of these sessions, which must be among `whose`. One that restarts has no dialect, and is sent nothing.
    async fn count_routes(
        &self,
        map: &Map,
        (whose, sessions): (Whose, &[PeerInfo]),
        deadline: Option<Instant>,
    ) -> Result<Share<BTreeMap<IpAddr, Vec<FamilyCount>>>, Failure> {
        let (config, mut exports) = (&self.running(map)?.config, Vec::new());
        let (mut places, mut place_of) = (BTreeMap::new(), BTreeMap::new());
        for &PeerInfo {
            address,
            dialect,
            ref filter,
            ..
        } in sessions
        {
            if let Some((peer, dialect)) = config.peer(address).zip(dialect) {
                let rules = Outbound::new(config, &peer.group, &dialect);
                let place = *places.entry(rules.fingerprint()).or_insert_with(|| {
                    exports.push(ExportCensus::of_routes(rules));
                    exports.len() - 1
                });
                (exports[place].filters).extend(filter.clone().map(|it| (address, it)));
                place_of.insert(address, place);
            }
        }
        let ((imports, received_percent), (exports, sent_percent)) = tokio::try_join!(
            self.count_received(map, whose, deadline),
            self.count_sent(map, exports, deadline)
        )?;
        let of_session = |info: &PeerInfo| {
            let (peer, dialect) = (info.address, info.dialect);
            let count = |family| {
                let counted = imports.routes.get(&(peer, family));
                let is_agreed = dialect.is_some_and(|it| it.families.contains(family));
                let (received, accepted) = counted.copied().or(is_agreed.then_some((0, 0)))?;
                Some(FamilyCount {
                    family: family.to_string(),
                    received,
                    accepted,
                    sent: (place_of.get(&peer)).map_or(0, |&at| exports[at].sent(peer, family)),
                })
            };
            (peer, Families::ALL.iter().filter_map(count).collect())
        };
        Ok((
            sessions.iter().map(of_session).collect(),
            received_percent.min(sent_percent),
        ))
    }

    /// Has this node's sessions counted in the background, unless that has been done lately.
    pub(crate) fn renew_counts(&self, own: &[PeerInfo]) {
        let counted = &mut *lock(&self.counted);
        if counted.is_counting || counted.next_at > Some(Instant::now()) {
            return;
        }
        counted.is_counting = true;
        let sessions = Vec::from_iter(own.iter().filter(|it| has_routes(it)).cloned());
        let api = self.clone();
        tokio::spawn(async move {
            let began = Instant::now();
            let count = async {
                let map = api.view().await?.map;
                api.count_routes(&map, (Whose::Own, &sessions), None).await
            };
            let peers = count.await.map(|it| it.0).unwrap_or_default();
            *lock(&api.counted) = Counted {
                peers,
                at: Some(began),
                next_at: Some(Instant::now() + LEAST_INTERVAL.max(began.elapsed() * REST_PER_WORK)),
                is_counting: false,
            };
        });
    }
}

fn is_past(deadline: Option<Instant>) -> bool {
    deadline.is_some_and(|it| Instant::now() >= it)
}

fn has_routes(peer: &PeerInfo) -> bool {
    peer.dialect.is_some() || (peer.session.as_ref()).is_some_and(|it| it.state == "restarting")
}

pub(crate) async fn of_peer(
    State(api): State<Api>,
    Path(address): Path<IpAddr>,
) -> Reply<RouteCounts> {
    let _turn = api.counting.lock().await;
    let view = api.view().await?;
    let owner = peers::owner(&view.map, address)?;
    let info: PeerInfo = api.ask(&view.map, owner, Question::Peer(address)).await?;
    if !has_routes(&info) {
        return Err(Failure::not_found(format!(
            "{address} has no established session"
        )));
    }
    api.await_table(&view).await?;
    let (sessions, deadline) = ([info], Instant::now() + COUNTING_TIME);
    let count = api.count_routes(&view.map, (Whose::Peer(address), &sessions), Some(deadline));
    let (mut peers, counted_percent) = count.await?;
    Ok(Json(RouteCounts {
        counted_percent,
        families: peers.remove(&address).unwrap_or_default(),
    }))
}

pub(crate) async fn hits(
    State(api): State<Api>,
    Query(query): Query<HitsQuery>,
) -> Reply<PolicyHits> {
    let _turn = api.counting.lock().await;
    let view = api.view().await?;
    api.await_table(&view).await?;
    let (map, config) = (&view.map, &api.running(&view.map)?.config);
    let groups = groups_of(config, query.peer)?;
    let is_wanted = |name: &str| query.policy.as_ref().is_none_or(|it| it == name);
    let is_asked = |policy: &Policy| policy.chain().names().any(is_wanted);
    // Peers that differ from their group in other things than policy are counted together.
    let importing = groups.iter().filter(|it| is_asked(&it.import));
    let importing = BTreeMap::from_iter(importing.map(|it| ((&it.name, it.import.chain()), it)));
    let mut exports = BTreeMap::new();
    for it in groups.iter().filter(|it| is_asked(&it.export)) {
        let rules = || Outbound::usual(config, it);
        exports
            .entry((&it.name, it.export.chain(), it.export.fingerprint()))
            .and_modify(|census: &mut ExportCensus| census.include(rules()))
            .or_insert_with(|| ExportCensus::of_hits(rules()));
    }
    let exports = Vec::from_iter(exports.into_values());
    if let Some(name) = query
        .policy
        .as_ref()
        .filter(|_| importing.is_empty() && exports.is_empty())
    {
        let whose = query.peer.map_or("no peer".to_owned(), |peer| {
            format!("{peer} is in no group that")
        });
        return Err(Failure::not_found(format!(
            "{whose} has a policy named `{name}`"
        )));
    }
    let deadline = Some(Instant::now() + COUNTING_TIME);
    let imports = async {
        if importing.is_empty() {
            return Ok((BTreeMap::new(), 100));
        }
        let count = api.count_received(map, query.peer.map_or(Whose::All, Whose::Peer), deadline);
        count.await.map(|(census, percent)| (census.hits, percent))
    };
    let ((imports, received_percent), (exports, sent_percent)) =
        tokio::try_join!(imports, api.count_sent(map, exports, deadline))?;
    let mut all = Vec::new();
    for ((name, chain), group) in importing {
        let hits = imports.get(name).and_then(|it| it.get(chain));
        all.extend(rows(
            name,
            "import",
            &group.import,
            hits.map_or(&[], Vec::as_slice),
        ));
    }
    for ExportCensus { rules, hits, .. } in &exports {
        all.extend(rows(&rules.group.name, "export", &rules.group.export, hits));
    }
    let terms = summed(all.into_iter().filter(|it| is_wanted(&it.policy)));
    Ok(Json(PolicyHits {
        counted_percent: received_percent.min(sent_percent),
        terms,
    }))
}

/// That of one peer, or those of all.
fn groups_of(
    config: &Config,
    peer: Option<IpAddr>,
) -> Result<Vec<&std::sync::Arc<config::Group>>, Failure> {
    Ok(match peer {
        Some(peer) => vec![super::explain::group_of(config, peer)?],
        None => config.peers().map(|(_, peer)| &peer.group).collect(),
    })
}

/// The peers of one group may have a policy in different chains.
fn summed(rows: impl Iterator<Item = TermHits>) -> Vec<TermHits> {
    let (mut places, mut sums) = (BTreeMap::new(), Vec::<TermHits>::new());
    for row in rows {
        let name = (
            [&row.group, &row.direction, &row.policy].map(String::clone),
            row.term.clone(),
        );
        let place = *places.entry(name).or_insert(sums.len());
        match sums.get_mut(place) {
            Some(sum) => sum.routes += row.routes,
            None => sums.push(row),
        }
    }
    sums
}

fn rows(
    group: &str,
    direction: &str,
    policy: &Policy,
    hits: &[u64],
) -> impl Iterator<Item = TermHits> {
    (0..=policy.term_count()).map(move |term| TermHits {
        group: group.to_owned(),
        direction: direction.to_owned(),
        policy: policy.policy_name(term).unwrap_or_default().to_owned(),
        term: policy.term_name(term),
        routes: hits.get(term).copied().unwrap_or(0),
    })
}
