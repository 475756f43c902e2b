//! Routes as the API shows them, and the pages of accepted paths that a dump is made of.

pub(super) mod ages;
pub(super) mod counts;
pub(super) mod explain;
pub(super) mod listing;
pub(super) mod lookup;
pub(super) mod mrt;
pub(crate) mod rpki_igp;
pub(super) mod tables;
pub(super) mod walk;
pub(super) mod why;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bgp::{Attributes, Key};
use bytes::Bytes;
use cluster::{Map, NodeId};
use futures_util::{Stream, stream};
use node::observe::{Page, RankedPath, RawRoute, Selection};
use rib::ShardId;
use serde::{Serialize, de::DeserializeOwned};

use super::model::{DroppedAttribute, Match, OtherAttribute, Route};
use super::peers::quarantine::show_guarded;
use super::questions::Question;
use super::{Api, Failure};

/// After each full page, the worker that gave it is left alone for this long.
pub(super) const PAUSE_PER_PAGE: Duration = Duration::from_millis(1);

impl Api {
    /// Accepted paths, in order of prefix and then the best first, with the map under which they were read.
    pub(super) async fn paths(
        &self,
        selection: Selection,
    ) -> Result<(Arc<Map>, Page<RankedPath>), Failure> {
        let (map, shard) = (self.view_again().await?.map, selection.shard);
        let (_, page) = (self.ask_decider(&map, shard, Question::Paths(selection))).await?;
        Ok((map, page))
    }

    /// Every page of every shard.
    pub(super) fn pages<T, F>(
        self,
        read: impl Fn(Api, Selection) -> F + Copy,
    ) -> impl Stream<Item = Result<Vec<T>, Failure>>
    where
        F: Future<Output = Result<Page<T>, Failure>>,
    {
        stream::try_unfold((ShardId(0), None), move |(shard, after)| {
            let api = self.clone();
            async move {
                if usize::from(shard.0) == rib::SHARDS {
                    return Ok(None);
                }
                let _turn = api.listing.lock().await;
                let page = read(api.clone(), Selection { shard, after }).await?;
                tokio::time::sleep(PAUSE_PER_PAGE).await;
                let next = ShardId(shard.0 + u16::from(page.last.is_none()));
                Ok(Some((page.items, (next, page.last))))
            }
        })
    }

    /// Returns the owner of `shard`, and its answer.
    pub(super) async fn ask_decider<T: DeserializeOwned>(
        &self,
        map: &Map,
        shard: ShardId,
        question: Question,
    ) -> Result<(NodeId, T), Failure> {
        let moving = || Failure::unavailable("this prefix's shard is moving; try again");
        let owner = map.shards.get(shard.index()).ok_or_else(moving)?.owner;
        let answer: Option<Result<T, String>> = self.ask(map, owner, question).await?;
        Ok((owner, answer.ok_or_else(moving)?.map_err(Failure::bug)?))
    }
}

/// An address asks for its longest match, and a prefix for itself.
pub(super) fn parse(text: &str) -> Result<(Key, Match), Failure> {
    let host = |len| format!("{text}/{len}").parse().ok();
    let address = host(128)
        .or_else(|| host(32))
        .map(|key| (key, Match::Longest));
    // A membership is a whole key without a length, and another with one.
    let either =
        (text.parse().map(|key| (key, Match::Exact))).or_else(|error| address.ok_or(error));
    either.map_err(|error: bgp::BadKey| Failure::invalid(error.to_string()))
}

/// The paths of one key are shown whole or not at all, and as text they take up to sixteen times as much.
pub(super) fn require_room_for<'a>(
    routes: impl IntoIterator<Item = &'a RawRoute>,
    budget_bytes: usize,
) -> Result<(), Failure> {
    let (mut bytes, mut routes) = (0, routes.into_iter());
    let is_too_much = |route: &&RawRoute| {
        bytes += route.attrs.len();
        route.attrs.is_empty() || bytes > budget_bytes / 128
    };
    (routes.find(is_too_much)).map_or(Ok(()), |route| Err(too_long(&route.key)))
}

pub(super) fn too_long(key: &Key) -> Failure {
    Failure::unavailable(format!(
        "the paths to {key} are too many and too long to show within this node's memory; raise \
         `memory.budget_mib`"
    ))
}

pub(super) fn readable(route: &RawRoute) -> Option<Route> {
    let shown = show_guarded((&route.key, route.from, &route.attrs), || describe(route));
    shown.unwrap_or_else(|bug| {
        Some(Route {
            family: route.key.family().to_string(),
            prefix: route.key.to_string(),
            labels: route.labels.clone(),
            nlri_fields: None,
            from: route.from,
            since_s: None,
            next_hop: Ipv4Addr::UNSPECIFIED.into(),
            as_path: String::new(),
            origin: String::new(),
            local_pref: None,
            med: None,
            communities: Vec::new(),
            other_attributes: Vec::new(),
            dropped_attributes: Vec::new(),
            originator_id: None,
            cluster_list: Vec::new(),
            unreadable: Some(bug),
            reason: None,
        })
    })
}

fn describe(route: &RawRoute) -> Option<Route> {
    let attrs = Attributes::parse(&route.attrs).ok()?;
    Some(Route {
        family: route.key.family().to_string(),
        prefix: route.key.to_string(),
        labels: route.labels.clone(),
        nlri_fields: None,
        from: route.from,
        since_s: None,
        next_hop: attrs.next_hop,
        as_path: attrs.as_path.to_string(),
        origin: attrs.origin.to_string(),
        local_pref: attrs.local_pref,
        med: attrs.med,
        communities: attrs.communities_as_text(),
        other_attributes: attrs.other_attributes().map(in_hex).collect(),
        dropped_attributes: Vec::from_iter(
            attrs
                .dropped()
                .map(|(code, bytes)| DroppedAttribute { code, bytes }),
        ),
        originator_id: attrs.originator_id,
        cluster_list: attrs.cluster_list,
        unreadable: None,
        reason: None,
    })
}

fn in_hex(attribute: bgp::OtherAttribute<'_>) -> OtherAttribute {
    OtherAttribute {
        code: attribute.code,
        name: attribute.name.map(str::to_owned),
        flags: attribute.flags,
        value: format!("{:x}", Bytes::copy_from_slice(attribute.value)),
    }
}

pub(super) fn json_lines(items: impl IntoIterator<Item = impl Serialize>) -> Bytes {
    let mut out = Vec::new();
    for item in items {
        serde_json::to_writer(&mut out, &item).expect("plain data always serialises");
        out.push(b'\n');
    }
    out.into()
}

/// A failure on the way breaks the connection, so that a short listing cannot pass for a whole one.
pub(super) fn streamed(
    kind: &'static str,
    pieces: impl Stream<Item = Result<Bytes, Failure>> + Send + 'static,
) -> Response {
    ([(CONTENT_TYPE, kind)], Body::from_stream(pieces)).into_response()
}

#[test]
fn a_whole_key_asks_for_itself_and_an_address_for_its_longest_match() {
    for text in ["rt-constrain:as=65000,target=rt:65000:1", "10.0.0.0/8"] {
        assert!(matches!(parse(text), Ok((key, Match::Exact)) if key.to_string() == text));
    }
    for text in [
        "10.0.0.1",
        "2001:db8::1",
        "65000:1:10.0.0.1",
        "ipv4-labelled:10.0.0.1",
        "evpn:prefix,rd=1:2,tag=0,prefix=10.0.0.1",
    ] {
        assert!(matches!(parse(text), Ok((_, Match::Longest))), "{text}");
    }
}

#[test]
fn paths_that_would_not_fit_as_text_are_refused() {
    let route = RawRoute {
        key: "192.0.2.0/24".parse().unwrap(),
        labels: Vec::new(),
        from: Ipv4Addr::UNSPECIFIED.into(),
        attrs: vec![0; 16 << 10],
    };
    let fits = |paths, budget_bytes| require_room_for(vec![&route; paths], budget_bytes).is_ok();
    assert!(fits(64, 256 << 20) && !fits(1024, 256 << 20) && fits(1024, 2 << 30));

    // A node with a smaller budget has cut the list.
    let mut room = node::observe::KeyRoom::within(256 << 20);
    let copied = std::iter::from_fn(|| room.take(&route.attrs)).map(|attrs| RawRoute {
        attrs: attrs.to_vec(),
        ..route.clone()
    });
    let copied = Vec::from_iter(copied);
    assert!(copied.len() <= 128 && require_room_for(&copied, 2 << 30).is_err());
}
