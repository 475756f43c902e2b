//! Listing and searching routes.
//!
//! A listing is read a page at a time, and the next page only when the client has taken the last,
//! so a million routes cost no more memory than two thousand. It is therefore not a snapshot, and
//! sorted only within each shard.

use std::collections::{HashMap, HashSet, hash_map::Entry};
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;

use axum::extract::{Query, State};
use axum::response::Response;
use bgp::{Attributes, Dialect, Family, Key};
use bytes::Bytes;
use config::{Config, Policy, Search};
use futures_util::stream;
use node::Threads;
use node::observe::{PAGE_BYTES, PeerInfo, ROUTE_BYTES, RawRoute};
use rib::inspect::{Excerpt, Importer, Keys, Nlri, Outbound, Row, Window, class_of, destination};
use rib::{Decision, UpdateGroups};

use super::lookup::Lookup;
use super::tables::{self, Piece, Whose, in_slices};
use super::walk::{Walk, following};
use super::{PAUSE_PER_PAGE, ages, json_lines, parse, readable, streamed, too_long};
use crate::api::model::{Match, Route, RouteQuery};
use crate::api::peers::quarantine::show_guarded;
use crate::api::questions::Question;
use crate::api::{Api, Failure, peers};
use crate::heap;

const NO_RULES: &str = "this node is still copying the Loc-RIB, or this peer's routes wait for a change of policy; try again";
const CHANGING: &str = "a change of the configuration has not reached every prefix yet; try again";

/// Which table is listed.
enum Table {
    Best,
    /// What one peer has sent, or all.
    Received(Option<IpAddr>, Import),
    Sent(IpAddr, Dialect, Option<rib::TargetFilter>),
    Withheld(IpAddr, Dialect, Option<rib::TargetFilter>),
}

/// What import must have made of a route for it to be listed.
#[derive(Clone, Copy, PartialEq)]
enum Import {
    Anything,
    Accepted,
    Refused,
}

struct Listing {
    table: Table,
    search: Search,
    within: Option<Lookup>,
    validity: Option<config::Validity>,
    ages: ages::Ages,
}

/// The rules that make the routes of a listing from a piece of its table.
enum Rules {
    Best,
    Received,
    Import(Box<Importer>, Arc<Config>, Import),
    /// With the export policy, unless the table has decisions of several versions.
    Sent(
        IpAddr,
        Option<rib::TargetFilter>,
        Arc<UpdateGroups>,
        Option<Arc<Policy>>,
    ),
    Withheld(IpAddr, Outbound),
}

/// A route's attributes as they are listed, and the reason for its refusal.
type Shown = (Vec<u8>, Option<String>);

type Listed = Vec<Line>;

struct Line {
    route: RawRoute,
    /// The id that its peer gave it, if the table has that.
    path_id: Option<u32>,
    nlri_fields: Option<String>,
    reason: Option<String>,
    since_s: Option<u32>,
}

/// One page in the making.
struct Page<'a> {
    listing: &'a Listing,
    rules: Rules,
    /// With our own AS.
    roas_and_costs: (Arc<rib::RoasAndCosts>, u32),
    /// The rows that are yet to be looked at, each with the number of its excerpt. Once sorted, the lowest key is last.
    rows: Vec<(usize, &'a Row)>,
    /// Those that have passed the sifting.
    kept: Vec<(usize, &'a Row)>,
    /// The peer of the last row, and its import policy. An excerpt has each peer's rows together.
    peer: Option<(IpAddr, Option<Arc<Policy>>)>,
    /// What is listed of each set of each excerpt, by family and class.
    known: HashMap<(usize, u32, Family, u64), Option<Shown>, foldhash::fast::RandomState>,
    /// The same for decisions of which a peer is sent nothing that is wanted, by the shape of the NLRI too.
    barren: HashSet<(u32, Family, u64, u32), foldhash::fast::RandomState>,
    scratch: Attributes,
    routes: Listed,
    bytes: usize,
    /// The key that was looked at last, and `bytes` before it.
    key: Option<(&'a Key, usize)>,
    failure: Option<Failure>,
}

impl<'a> Page<'a> {
    /// Drops the rows of which nothing is listed, until those that are kept would fill a page. Most
    /// searches find little, and so have little to sort. Returns false if it must go on.
    fn sift(&mut self, piece: &'a Piece, is_time_to_pause: &dyn Fn() -> bool) -> bool {
        while let Some(&next) = self.rows.last() {
            if self.bytes >= PAGE_BYTES || self.failure.is_some() {
                break;
            }
            let listed = self.routes.len();
            let goes_on = self.step(piece, next, is_time_to_pause);
            if self.routes.len() > listed {
                self.kept.push(next);
            }
            if !goes_on {
                return false;
            }
        }
        true
    }

    /// Begins anew, with the rows that are left in order, and these routes before them.
    fn sort(&mut self, first: Listed) {
        self.rows.append(&mut self.kept);
        (self.rows)
            .sort_unstable_by(|(_, a), (_, b)| (&b.key, b.path_id).cmp(&(&a.key, a.path_id)));
        (self.routes, self.bytes) = (first, 0);
    }

    /// Returns false if it must go on.
    fn fill(&mut self, piece: &'a Piece, is_time_to_pause: &dyn Fn() -> bool) -> bool {
        while let Some(&(number, row)) = self.rows.last() {
            if self.key.is_none_or(|(key, _)| *key != row.key) {
                if self.bytes >= PAGE_BYTES {
                    return true;
                }
                self.key = Some((&row.key, self.bytes));
            }
            let goes_on = self.step(piece, (number, row), is_time_to_pause);
            // The paths of one key are shown whole or not at all, and as text they take up to sixteen times as much.
            if self.bytes - self.key.map_or(0, |it| it.1) > heap::budget_bytes() / 128 {
                self.failure = Some(too_long(&row.key));
            }
            if self.failure.is_some() {
                return true;
            }
            if !goes_on {
                return false;
            }
        }
        true
    }

    /// Takes the last of `rows`, unless its import is still pending. Returns false if it must pause.
    fn step(
        &mut self,
        piece: &Piece,
        (number, row): (usize, &Row),
        is_time_to_pause: &dyn Fn() -> bool,
    ) -> bool {
        guard::progress();
        let (likeness, listed, known) = (
            self.export_likeness(row),
            self.routes.len(),
            self.known.len(),
        );
        let mut has_judged = false;
        if !likeness.is_some_and(|it| self.barren.contains(&it)) {
            match self.add(number, &piece.excerpts[number], row) {
                Ok(Poll::Ready(())) => {}
                Ok(Poll::Pending) => return false,
                Err(failure) => self.failure = Some(failure),
            }
            if let Some(likeness) = likeness.filter(|_| self.routes.len() == listed) {
                self.barren.insert(likeness);
            }
            has_judged = self.known.len() > known
                || matches!(self.rules, Rules::Sent(..) | Rules::Withheld(..));
        }
        self.rows.pop();
        // Finding a class and its verdict takes about as long as reading the clock.
        !((has_judged || self.rows.len().is_multiple_of(64)) && is_time_to_pause())
    }

    /// Equal for routes that export treats alike.
    fn export_likeness(&self, row: &Row) -> Option<(u32, Family, u64, u32)> {
        let policy = match &self.rules {
            _ if self.listing.validity.is_some() => return None,
            Rules::Sent(.., policy) => policy.as_ref()?,
            Rules::Withheld(_, rules) => &rules.group.export,
            _ => return None,
        };
        Some((
            row.set,
            row.key.family(),
            class_of(&row.key, policy),
            row.nlri.shape(),
        ))
    }

    fn add(&mut self, number: usize, excerpt: &Excerpt, row: &Row) -> Result<Poll<()>, Failure> {
        let (key, bytes, search) = (&row.key, excerpt.bytes(row), &self.listing.search);
        let mut matches = |from, attrs: &[u8]| search.matches(from, attrs, &mut self.scratch);
        let mut list = |nlri: &Nlri, from, (attrs, reason): &Shown| {
            if !self.listing.has_validity(key, attrs, &self.roas_and_costs) {
                return;
            }
            self.bytes += ROUTE_BYTES + attrs.len();
            let (key, attrs, reason) = (key.clone(), attrs.clone(), reason.clone());
            self.routes.push(Line {
                route: RawRoute {
                    labels: nlri.labels(&key),
                    key,
                    from,
                    attrs,
                },
                path_id: matches!(self.listing.table, Table::Received(..)).then_some(row.path_id),
                nlri_fields: nlri.fields(&row.key),
                reason,
                since_s: None,
            });
        };
        let best = || Decision::from_bytes(bytes).ok().and_then(Decision::best);
        let likeness = |class| (number, row.set, key.family(), class);
        match &mut self.rules {
            Rules::Best => {
                let shown = (self.known.entry(likeness(0))).or_insert_with(|| {
                    let path = best()?;
                    matches(path.source, path.attrs).then(|| (path.attrs.to_vec(), None))
                });
                if let Some(shown) = shown
                    && let Some(path) = best()
                {
                    list(&excerpt.decided(row).nlri(), path.source, shown);
                }
            }
            Rules::Received => {
                let from = excerpt.source(row).address;
                let shown = (self.known.entry(likeness(0)))
                    .or_insert_with(|| matches(from, bytes).then(|| (bytes.to_vec(), None)));
                if let Some(shown) = shown {
                    list(&row.nlri, from, shown);
                }
            }
            Rules::Import(importer, config, wanted) => {
                let (source, from) = (excerpt.source(row), excerpt.source(row).address);
                self.peer.take_if(|it| it.0 != from);
                let of_peer = || (from, config.peer(from).map(|it| it.group.import.clone()));
                let policy = self.peer.get_or_insert_with(of_peer).1.as_ref();
                let class = policy.map_or(0, |it| importer.class_of(key, bytes, it));
                let shown = match self.known.entry(likeness(class)) {
                    Entry::Occupied(place) => place.into_mut(),
                    // A refused route is shown as it came, so import need not run on one that is not sought.
                    Entry::Vacant(place) if *wanted == Import::Refused && !matches(from, bytes) => {
                        place.insert(None)
                    }
                    Entry::Vacant(place) => {
                        let Poll::Ready(outcome) = importer.run((source, key, bytes), |_| {})
                        else {
                            return Ok(Poll::Pending);
                        };
                        let shown = match (outcome, *wanted) {
                            (Ok(it), Import::Accepted) => {
                                matches(from, &it.attrs).then_some((it.attrs, None))
                            }
                            (Err(refusal), Import::Refused) => {
                                Some((bytes.to_vec(), Some(importer.describe(source, refusal))))
                            }
                            _ => None,
                        };
                        place.insert(shown)
                    }
                };
                if let Some(shown) = shown {
                    list(&row.nlri, from, shown);
                }
            }
            // No table is kept of what each peer was sent, so the export rules are run again.
            Rules::Sent(peer, filter, groups, _) => {
                let Some(best) = best() else {
                    return Ok(Poll::Ready(()));
                };
                let preview =
                    || groups.preview_under(filter.as_ref(), *peer, &excerpt.decided(row));
                let sent = show_guarded((key, best.source, best.attrs), preview);
                for path in sent.map_err(Failure::bug)? {
                    if matches(path.source, &path.attrs) {
                        list(&path.nlri, path.source, &(path.attrs, None));
                    }
                }
            }
            Rules::Withheld(peer, rules) => {
                let decided = excerpt.decided(row);
                for (path, nlri) in decided.ranking(rules.takes(key.family())) {
                    if !rules.is_own(*peer, key, &path)
                        && matches(path.source, path.attrs)
                        && let Err(withheld) = rules.judge(key, &nlri, &path)
                    {
                        let reason = rules.describe(key.family(), withheld);
                        list(&nlri, path.source, &(path.attrs.to_vec(), Some(reason)));
                    }
                }
            }
        }
        Ok(Poll::Ready(()))
    }
}

impl Listing {
    fn of(table: Table, query: &RouteQuery) -> Result<Listing, Failure> {
        type Add = fn(&mut Search, &str) -> Result<(), String>;
        let families = query.family.clone().filter(|it| it != "all");
        let conditions: [(_, Add); 8] = [
            (&families, Search::families),
            (&query.rd, Search::rd),
            (&query.route_target, Search::route_target),
            (&query.route_type, Search::route_type),
            (&query.community, Search::communities),
            (&query.as_path, Search::as_path),
            (&query.next_hop, Search::next_hop),
            (&query.peer, Search::peer),
        ];
        let mut search = Search::default();
        for (text, add) in conditions {
            (text.iter().try_for_each(|it| add(&mut search, it))).map_err(Failure::invalid)?;
        }
        Ok(Listing {
            table,
            search,
            within: None,
            validity: query.rpki,
            ages: ages::Ages::default(),
        })
    }

    fn wants(&self, key: &Key) -> bool {
        self.within.as_ref().is_none_or(|it| it.finds(key))
            && self.search.matches_key(|| destination(key))
    }

    fn has_validity(
        &self,
        key: &Key,
        attrs: &[u8],
        (roas_and_costs, own_asn): &(Arc<rib::RoasAndCosts>, u32),
    ) -> bool {
        self.validity.is_none()
            || roas_and_costs.validity(destination(key), attrs, *own_asn) == self.validity
    }

    /// The default routes that we originate for the peer whose routes are listed, if `keys` begin with them.
    fn own_defaults(
        &self,
        config: &Config,
        keys: &Keys,
        roas_and_costs: &(Arc<rib::RoasAndCosts>, u32),
    ) -> Listed {
        let Table::Sent(peer, dialect, _) = self.table else {
            return Vec::new();
        };
        let rules = (config.peer(peer)).map(|it| Outbound::new(config, &it.group, &dialect));
        let of_family = |family| {
            let (key, from) = (
                rib::inspect::own_key(family)?,
                config.address_towards(peer)?,
            );
            let attrs = rules.as_ref()?.own_default_for(peer, &key)?.to_vec();
            let is_due = match keys {
                Keys::One(one) => *one == key,
                Keys::After(shards, after) => shards.start == 0 && after.is_none(),
            };
            let is_listed = is_due
                && self.wants(&key)
                && self.has_validity(&key, &attrs, roas_and_costs)
                && self
                    .search
                    .matches(from, &attrs, &mut Attributes::default());
            is_listed.then_some(Line {
                route: RawRoute {
                    key,
                    labels: Vec::new(),
                    from,
                    attrs,
                },
                path_id: None,
                nlri_fields: None,
                reason: None,
                since_s: None,
            })
        };
        dialect.families.iter().filter_map(of_family).collect()
    }

    fn lists_most(&self) -> bool {
        let is_whole = matches!(
            self.table,
            Table::Best | Table::Received(Some(_), Import::Anything) | Table::Sent(..)
        );
        is_whole && self.search.is_empty() && self.within.is_none() && self.validity.is_none()
    }

    /// One that lists most routes reads no more than a page at a time.
    fn window(&self, keys: Keys, nodes: usize) -> Window {
        let mut window = tables::window(keys, nodes);
        if self.lists_most() {
            window.most_routes = PAGE_BYTES / ROUTE_BYTES;
            window.most_bytes = window.most_bytes.min(PAGE_BYTES);
        }
        window
    }
}

impl Api {
    async fn table(&self, query: &RouteQuery) -> Result<Table, Failure> {
        let import = match (query.all, query.refused) {
            (true, true) => return Err(Failure::invalid("give `all` or `refused`, not both")),
            (true, false) => Import::Accepted,
            (false, true) => Import::Refused,
            (false, false) => Import::Anything,
        };
        if query.to.is_some() && (query.from.is_some() || query.all) {
            return Err(Failure::invalid("`to` goes with neither `from` nor `all`"));
        }
        let view = self.view().await?;
        let Some(peer) = query.from.or(query.to) else {
            return match import {
                Import::Anything => self.await_table(&view).await.map(|()| Table::Best),
                _ => Ok(Table::Received(None, import)),
            };
        };
        if query.to.is_some() {
            self.await_table(&view).await?;
        }
        let owner = peers::owner(&view.map, peer)?;
        let info: PeerInfo = self.ask(&view.map, owner, Question::Peer(peer)).await?;
        let is_restarting = info.session.is_some_and(|it| it.state == "restarting");
        match (query.from, info.dialect) {
            (Some(_), dialect) if dialect.is_some() || is_restarting => {
                Ok(Table::Received(Some(peer), import))
            }
            (None, Some(dialect)) if query.refused => {
                Ok(Table::Withheld(peer, dialect, info.filter))
            }
            (None, Some(dialect)) => Ok(Table::Sent(peer, dialect, info.filter)),
            _ => Err(no_session(peer)),
        }
    }

    async fn read(
        &self,
        listing: &Listing,
        keys: Keys,
        (map, roas_and_costs): (&cluster::Map, &Arc<rib::RoasAndCosts>),
    ) -> Result<(Piece, Rules), Failure> {
        let (config, mut window) = (
            self.running(map)?.config.clone(),
            listing.window(keys.clone(), 1),
        );
        Ok(match listing.table {
            Table::Best => (self.decisions(window).await?, Rules::Best),
            Table::Received(peer, import) => {
                if peer.is_none() {
                    window = listing.window(keys, map.in_service().count());
                }
                let whose = peer.map_or(Whose::All, Whose::Peer);
                if matches!(import, Import::Anything) {
                    return Ok((self.as_received(whose, window).await?, Rules::Received));
                }
                let importer = Box::new(Importer::new(&config, &map.quarantine, roas_and_costs));
                let rules = Rules::Import(importer, config.clone(), import);
                (self.before_import(whose, window).await?, rules)
            }
            Table::Sent(peer, dialect, ref filter) => {
                // During a change of policy, the rules fit only the decisions of the same moment.
                let read = move |worker: &mut node::Worker, _| {
                    (worker.export_rules(peer, &dialect)).zip(worker.decisions(window))
                };
                let read = self.handle.on_worker(Threads::LOG, read).await?;
                let (groups, excerpt) = read.ok_or_else(|| Failure::unavailable(NO_RULES))?;
                let rules =
                    (config.peer(peer)).map(|it| Outbound::new(&config, &it.group, &dialect));
                let rules = rules.filter(|it| it.fingerprint() == groups.fingerprint());
                let policy = rules.map(|it| it.group.export.clone());
                (
                    Piece::of(vec![excerpt])?,
                    Rules::Sent(peer, filter.clone(), groups, policy),
                )
            }
            Table::Withheld(peer, dialect, ref filter) => {
                if !self.has_reached(map.policy_version).await {
                    return Err(Failure::unavailable(CHANGING));
                }
                let group = &config.peer(peer).ok_or_else(|| no_session(peer))?.group;
                let rules = Rules::Withheld(
                    peer,
                    Outbound::new(&config, group, &dialect).under(filter.clone()),
                );
                (self.decisions(window).await?, rules)
            }
        })
    }

    /// What is made of the first page of `keys`, and the keys that follow.
    async fn page<T>(
        &self,
        listing: &Listing,
        keys: Keys,
        make: fn(Listed) -> T,
    ) -> Result<(T, Option<Keys>), Failure> {
        let map = self.view_again().await?.map;
        let needs_roas_and_costs = listing.validity.is_some()
            || matches!(
                listing.table,
                Table::Received(_, Import::Accepted | Import::Refused)
            );
        let roas_and_costs = match needs_roas_and_costs {
            true => self.outside_roas_and_costs().await?,
            false => Arc::default(),
        };
        let (piece, rules) = self
            .read(listing, keys.clone(), (&map, &roas_and_costs))
            .await?;
        let all = piece.excerpts.iter().enumerate();
        let all = all.flat_map(|(number, it)| it.rows.iter().map(move |row| (number, row)));
        let rows =
            Vec::from_iter(all.filter(|(_, it)| piece.covers(&it.key) && listing.wants(&it.key)));
        let sets = rows
            .len()
            .min(piece.excerpts.iter().map(Excerpt::set_count).sum());
        let mut page = Page {
            listing,
            rules,
            rows,
            kept: Vec::new(),
            peer: None,
            roas_and_costs: (roas_and_costs, self.running(&map)?.config.router.asn),
            known: HashMap::with_capacity_and_hasher(sets, Default::default()),
            barren: HashSet::default(),
            scratch: Attributes::default(),
            routes: Vec::new(),
            bytes: 0,
            key: None,
            failure: None,
        };
        if !listing.lists_most() {
            page = in_slices(page, |page, pause| page.sift(&piece, pause)).await?;
            page.failure.take().map_or(Ok(()), Err)?;
        }
        page.sort(listing.own_defaults(&self.running(&map)?.config, &keys, &page.roas_and_costs));
        let page = in_slices(page, |page, pause| page.fill(&piece, pause)).await?;
        page.failure.map_or(Ok(()), Err)?;
        let last = match page.rows.is_empty() {
            true => piece.last.clone(),
            false => page.key.map(|(key, _)| key.clone()),
        };
        if last.is_some() {
            tokio::time::sleep(PAUSE_PER_PAGE).await;
        }
        let mut lines = page.routes;
        let names = lines.iter().map(|it| ages::name(&it.route, it.path_id));
        let times = listing.ages.of(self, &map, names.collect()).await;
        (lines.iter_mut().zip(times)).for_each(|(line, time_s)| line.since_s = time_s);
        Ok((make(lines), following(&keys, piece.routes(), last)))
    }

    async fn next_pages<T>(
        &self,
        listing: &Listing,
        walk: &mut Walk,
        make: fn(Listed) -> T,
    ) -> Result<Vec<T>, Failure> {
        let _turn = self.listing.lock().await;
        let at_once = match listing.table {
            Table::Received(Some(_), _) => tables::windows_at_once(1),
            Table::Received(None, _) => {
                tables::windows_at_once(self.view_again().await?.map.in_service().count())
            }
            _ => 1,
        };
        walk.step(at_once, |keys| self.page(listing, keys, make))
            .await
    }
}

fn as_lines(routes: Listed) -> Bytes {
    json_lines(routes.into_iter().filter_map(|line| {
        Some(Route {
            nlri_fields: line.nlri_fields,
            reason: line.reason,
            since_s: line.since_s,
            ..readable(&line.route)?
        })
    }))
}

fn no_session(peer: IpAddr) -> Failure {
    Failure::not_found(format!("{peer} has no established session"))
}

pub(crate) async fn list(
    State(api): State<Api>,
    Query(query): Query<RouteQuery>,
) -> Result<Response, Failure> {
    let mut listing = Listing::of(api.table(&query).await?, &query)?;
    listing.within = query.prefix.as_deref().and_then(Lookup::of_mac);
    if listing.within.is_some() {
        return Ok(every_shard(api, listing));
    }
    let is_of_services = [
        &query.family,
        &query.rd,
        &query.route_target,
        &query.route_type,
    ]
    .iter()
    .any(|it| it.is_some());
    let asked = query.prefix.as_deref().map(parse).transpose()?;
    let asked = asked.map(|(key, implied)| (key, query.matching.unwrap_or(implied)));
    let candidates = match asked {
        Some((key @ (Key::Ipv4(_) | Key::Ipv6(_)), matching)) if is_of_services => {
            listing.within = key.prefix().map(|it| Lookup::of_prefix(it, matching));
            // A first walk finds the lengths, so that the second can be streamed.
            let mut walk = Walk::new();
            while matches!(matching, Match::Longest) && !walk.is_over() {
                let pages = api.next_pages(&listing, &mut walk, |it| it).await?;
                for Line { route, .. } in pages.iter().flatten() {
                    listing
                        .within
                        .iter_mut()
                        .for_each(|it| it.narrow_to(&route.key));
                }
            }
            return Ok(every_shard(api, listing));
        }
        Some((key, Match::Exact)) => vec![key],
        Some((key, Match::Longest)) => key.covering(),
        _ => {
            listing.within = asked.map(|(key, _)| Lookup::Inside(key));
            return Ok(every_shard(api, listing));
        }
    };
    let mut lines = Bytes::new();
    for key in candidates {
        let _turn = api.listing.lock().await;
        (lines, _) = api.page(&listing, Keys::One(key), as_lines).await?;
        if !lines.is_empty() {
            break;
        }
    }
    Ok(streamed("application/x-ndjson", stream::iter([Ok(lines)])))
}

fn every_shard(api: Api, listing: Listing) -> Response {
    let start = (api, listing, Walk::new());
    let pages = stream::try_unfold(start, async |(api, listing, mut walk)| {
        if walk.is_over() {
            return Ok(None);
        }
        let pages = api.next_pages(&listing, &mut walk, as_lines).await?;
        Ok(Some((pages.concat().into(), (api, listing, walk))))
    });
    streamed("application/x-ndjson", pages)
}
