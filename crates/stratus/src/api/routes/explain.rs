//! Why a path won, and why a peer lacks a route.
//!
//! The answer is put together from three places: the sessions that have announced the prefix, the
//! owner of its shard, which weighs the paths, and this node's Loc-RIB, which export reads.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Query, State};
use bgp::Key;
use cluster::Map;
use config::{Config, LocationId};
use node::Threads;
use node::observe::{PathName, RankedPath, RawRoute};
use rib::inspect::Importer;
use rib::{Source, shard_of};

use super::tables::COPYING;
use super::{ages, parse, readable, require_room_for};
use crate::api::model::{
    Candidate, Cause, ExplainQuery, Explanation, Fate, Match, Route, WhyQuery,
};
use crate::api::peers::quarantine::show_guarded;
use crate::api::questions::{Offer, Question, owns};
use crate::api::{Api, Failure, Reply, View, name_of};
use crate::heap;

const PERHAPS_REFUSED: &str = "refused on import, or still on its way to the node that decides";
const PERHAPS_QUARANTINED: &str = "passes import, but is quarantined or still on its way";
const ON_ITS_WAY: &str = "passes import, but is still on its way to the node that decides";
/// A long policy can take seconds over a long AS path. The paths that are left after this get no verdict.
const IMPORT_TIME: Duration = Duration::from_secs(1);

/// All that has been received for one prefix.
pub(crate) struct Paths {
    pub(crate) key: Key,
    /// The best first.
    pub(crate) accepted: Vec<RankedPath>,
    /// Those that the shard's owner does not hold.
    pub(crate) others: Vec<(RawRoute, Fate)>,
    /// Those of `accepted`, and then those of `others`.
    names: Vec<PathName>,
    pub(crate) silent_nodes: BTreeSet<String>,
}

/// Which of the prefixes that cover an address is explained.
#[derive(Clone, Copy, PartialEq)]
enum Longest {
    /// The longest with a best path, if there is one.
    Chosen,
    Announced,
}

pub(crate) async fn explain(
    State(api): State<Api>,
    Query(query): Query<ExplainQuery>,
) -> Reply<Explanation> {
    (api.explain(&query.prefix, query.to, Longest::Chosen)).await
}

pub(crate) async fn why(
    State(api): State<Api>,
    Query(query): Query<WhyQuery>,
) -> Reply<Explanation> {
    (api.explain(&query.prefix, Some(query.to), Longest::Announced)).await
}

impl Api {
    async fn explain(
        &self,
        text: &str,
        to: Option<IpAddr>,
        longest: Longest,
    ) -> Reply<Explanation> {
        let (view, (asked, matching)) = (self.view().await?, parse(text)?);
        let (map, config) = (&view.map, self.running(&view.map)?.config.clone());
        let group = to.map(|peer| group_of(&config, peer)).transpose()?;
        let (mut key, mut silent_nodes, mut covering) =
            (asked.clone(), BTreeSet::new(), Vec::new());
        if matching == Match::Longest {
            let chosen = self.longest_match(&view, &asked).await?;
            covering = self.announced(map, &asked, &mut silent_nodes).await;
            let announced = covering.first().cloned();
            key = match longest {
                Longest::Chosen => chosen.or(announced),
                Longest::Announced => announced.or(chosen),
            }
            .unwrap_or(key);
        }
        let location = group.map_or(LocationId::OWN, |it| it.location);
        let (decided_by, mut paths) = self.paths_to(map, key, location).await?;
        if matching == Match::Exact && paths.accepted.is_empty() {
            covering = self.announced(map, &asked, &mut silent_nodes).await;
        }
        covering.retain(|it| *it != paths.key);
        paths.silent_nodes.extend(silent_nodes);
        let (verdict, fates) = match to.zip(group) {
            Some((peer, group)) => {
                let (verdict, fates) = self.fates(&view, (peer, group), &paths).await?;
                (Some(verdict), fates)
            }
            None => (None, Vec::new()),
        };

        let roas_and_costs =
            Some(self.outside_roas_and_costs().await?).filter(|_| config.rpki.is_some());
        let destination = rib::inspect::destination(&paths.key);
        let roas = roas_and_costs.as_ref().zip(destination.unicast_prefix());

        let (ages, names) = (ages::Ages::default(), std::mem::take(&mut paths.names));
        let mut times = ages.of(self, map, names).await.into_iter();

        // There is room for the text of one answer, so no other request may run from here on.
        let mut fates = fates.into_iter();
        let accepted = paths.accepted.iter().map(|ranked| {
            let lost_at = ranked.lost_at.map(|step| step.to_string());
            (&ranked.route, lost_at, Some(ranked.igp_cost), fates.next())
        });
        let others = (paths.others.iter()).map(|(route, fate)| {
            (
                route,
                Some(fate.reason.clone()),
                None,
                to.map(|_| fate.clone()),
            )
        });
        let candidates = accepted
            .chain(others)
            .filter_map(|(route, lost_at, igp_cost, fate)| {
                let since_s = times.next().flatten();
                Some(Candidate {
                    lost_at,
                    igp_cost,
                    fate,
                    rpki: (roas_and_costs.as_ref())
                        .and_then(|it| it.validity(destination, &route.attrs, config.router.asn)),
                    route: Route {
                        since_s,
                        ..readable(route)?
                    },
                })
            });
        Ok(Json(Explanation {
            prefix: paths.key.to_string(),
            to,
            verdict,
            decided_by,
            paths: candidates.collect(),
            roas: roas
                .map(|(roas_and_costs, prefix)| super::rpki_igp::covering(roas_and_costs, prefix)),
            other_matches: covering.iter().map(Key::to_string).collect(),
            silent_nodes: Vec::from_iter(paths.silent_nodes),
        }))
    }

    /// The longest prefix that covers `key`, and has a best path.
    async fn longest_match(&self, view: &View, key: &Key) -> Result<Option<Key>, Failure> {
        self.await_table(view).await?;
        let key = key.clone();
        let longest = (self.handle).on_worker(Threads::LOG, move |it, _| it.longest_match(&key));
        (longest.await?).ok_or_else(|| Failure::unavailable(COPYING))
    }

    /// The prefixes that cover `key` and that some peer announces, the longest first.
    async fn announced(&self, map: &Map, key: &Key, silent: &mut BTreeSet<String>) -> Vec<Key> {
        let poll = self.ask_all::<(Vec<Key>, _)>(map, Question::Announced(key.clone()));
        let (poll, mut covering) = (poll.await, key.covering());
        silent.extend(poll.lacking(map));
        covering.retain(|key| (poll.answers.iter()).any(|(_, (keys, _))| keys.contains(key)));
        covering
    }

    /// With the name of the shard's owner.
    async fn paths_to(
        &self,
        map: &Map,
        key: Key,
        location: LocationId,
    ) -> Result<(String, Paths), Failure> {
        let question = Question::Explain(key.clone(), location);
        let (owner, accepted): (_, Vec<RankedPath>) =
            (self.ask_decider(map, shard_of(key.clone()), question)).await?;
        let poll = self.ask_all::<(Vec<Offer>, _)>(map, Question::Offers(key.clone()));
        let (poll, mut offers) = (poll.await, Vec::new());
        let silent_nodes = BTreeSet::from_iter(poll.lacking(map));
        for (node, (all, _)) in poll.answers {
            let is_own = |(.., it): &Offer| owns(map, node, map.slot_of(it.from));
            offers.extend(all.into_iter().filter(is_own));
        }
        let all = accepted.iter().map(|it| &it.route);
        require_room_for(
            all.chain(offers.iter().map(|it| &it.2)),
            heap::budget_bytes(),
        )?;

        let passed = BTreeSet::from_iter(accepted.iter().map(|it| (it.route.from, it.path_id)));
        offers.retain(|(_, id, route)| !passed.contains(&(route.from, *id)));
        offers.sort_by_key(|(source, id, _)| (source.address, *id));
        let (config, deadline) = (&self.running(map)?.config, Instant::now() + IMPORT_TIME);
        let (roas_and_costs, mut others) = (self.outside_roas_and_costs().await?, Vec::new());
        let mut names =
            Vec::from_iter((accepted.iter()).map(|it| ages::name(&it.route, Some(it.path_id))));
        for (source, path_id, route) in offers {
            names.push(ages::name(&route, Some(path_id)));
            let fate =
                why_absent(map, (config, &roas_and_costs), (&source, &route), deadline).await;
            others.push((route, fate));
        }
        let paths = Paths {
            key,
            accepted,
            others,
            names,
            silent_nodes,
        };
        Ok((name_of(map, owner), paths))
    }
}

/// A shard's owner keeps no reason for refusing a path, so import is run again.
async fn why_absent(
    map: &Map,
    (config, roas_and_costs): (&Arc<Config>, &Arc<rib::RoasAndCosts>),
    (source, route): (&Source, &RawRoute),
    deadline: Instant,
) -> Fate {
    let mut importer = Importer::new(config, &map.quarantine, roas_and_costs);
    while Instant::now() < deadline {
        tokio::task::yield_now().await;
        let import = || importer.run((source, &route.key, &route.attrs), |_| {});
        match show_guarded((&route.key, route.from, &route.attrs), import) {
            Ok(Poll::Pending) => {}
            Ok(Poll::Ready(Err(refusal))) => {
                return Fate::new(Cause::RefusedOnImport, importer.describe(source, refusal));
            }
            // A bug in a later stage quarantines the attributes as they are after import.
            Ok(Poll::Ready(Ok(_))) if map.quarantine.case(route.from).is_some() => {
                return Fate::new(Cause::Unknown, PERHAPS_QUARANTINED);
            }
            Ok(Poll::Ready(Ok(_))) => return Fate::new(Cause::NotYetSent, ON_ITS_WAY),
            Err(_) => {
                // It may have been interrupted anywhere.
                std::mem::forget(importer);
                break;
            }
        }
    }
    Fate::new(Cause::Unknown, PERHAPS_REFUSED)
}

/// That of a disabled peer too.
pub(crate) fn group_of(config: &Config, peer: IpAddr) -> Result<&Arc<config::Group>, Failure> {
    let unknown = || Failure::not_found(format!("{peer} is not a configured peer"));
    Ok(&config.entry_for(peer.into()).ok_or_else(unknown)?.group)
}
