//! The audit trail: who asked for which change or action, and what came of it.
//!
//! Every request that may change something passes through here, so none can be forgotten. It is
//! noted before it is carried out, and again with its outcome. Every node is told, and keeps the
//! trail on its disk. Nothing waits for that: an operator must be able to act with a full disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::IpAddr;
use std::sync::Mutex;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use cluster::NodeId;
use futures_util::future::join_all;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tracing::info;

use super::http::access::Holder;
use super::questions::{DEAD_NODE_TIMEOUT, Question};
use super::{Api, lock, unix_time};

/// The header in which a caller may name the person that it acts for.
pub(crate) const AUTHOR: &str = "stratus-author";
const KEPT_ACTIONS: usize = 2000;
const LONGEST_TEXT: usize = 200;

tokio::task_local! {
    static IN_HAND: RefCell<InHand>;
}

/// Something that somebody asked the cluster to do.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub(crate) struct Action {
    /// Milliseconds since 1970, by the clock of the node that was asked.
    pub(crate) time_ms: u64,
    /// Tells actions of one millisecond apart.
    pub(crate) id: u32,
    /// The account on the node's machine, or a token or key, as in "token alice at ADDRESS". A name after "for" is the caller's own claim.
    pub(crate) by: String,
    /// The node that was asked.
    pub(crate) node: String,
    pub(crate) action: String,
    /// "done", perhaps with details, or "failed" and why. Missing until it has ended, and for good if
    /// the node died meanwhile.
    pub(crate) outcome: Option<String>,
}

/// The other end of a connection.
#[derive(Clone, Copy)]
pub(super) enum Caller {
    /// On the Unix socket, with the user id that the kernel names.
    Local(Option<u32>),
    Remote(IpAddr),
}

impl Caller {
    pub(super) fn of_socket(stream: &tokio::net::UnixStream) -> Caller {
        Caller::Local(stream.peer_cred().ok().map(|it| it.uid()))
    }

    fn name(self, holder: Option<&Holder>) -> String {
        match self {
            Caller::Remote(address) => {
                format!("{} at {address}", holder.map_or("nobody", |it| &it.name))
            }
            Caller::Local(None) => "a local user".to_owned(),
            Caller::Local(Some(uid)) => {
                // A directory service is not asked, as it may be out of reach just when routing is.
                let accounts = fs::read_to_string("/etc/passwd").unwrap_or_default();
                let mut accounts = accounts.lines().map(|it| Vec::from_iter(it.split(':')));
                let found = accounts.find(|it| it.get(2) == Some(&&*uid.to_string()));
                found.map_or(format!("uid {uid}"), |it| it[0].to_owned())
            }
        }
    }
}

/// Why a request has failed, as a part of its response.
#[derive(Clone)]
pub(super) struct Cause(pub(super) String);

/// The request that is being served.
struct InHand {
    api: Api,
    entry: Action,
    /// The token or local account alone, which a caller cannot choose.
    account: String,
    token_sha256: Option<String>,
    is_begun: bool,
    /// What the handler has to add to "done".
    result: Option<String>,
}

impl InHand {
    /// Tells every configured node, as that needs no majority.
    fn publish(&self) {
        let (api, entry) = (self.api.clone(), self.entry.clone());
        let outcome = entry.outcome.as_deref().unwrap_or("begun");
        info!(by = entry.by, "audit: {}: {outcome}", entry.action);
        api.trail.add(vec![entry.clone()]);
        tokio::spawn(async move {
            let tell = |node| api.try_to_ask::<bool>(node, Question::Acted(vec![entry.clone()]));
            let nodes = all_nodes(&api).await;
            let answers = join_all(nodes.clone().into_iter().map(tell)).await;
            for (node, _) in nodes.iter().zip(answers).filter(|it| it.1.is_none()) {
                lock(&api.trail.informed).remove(node);
            }
        });
    }
}

/// A request is dropped where it stands if its caller hangs up.
impl Drop for InHand {
    fn drop(&mut self) {
        if self.is_begun {
            let done = self.result.as_ref().map(|it| format!("done: {it}"));
            let otherwise = done.unwrap_or("unknown, as the caller hung up".to_owned());
            self.entry.outcome.get_or_insert(otherwise);
            self.publish();
        }
    }
}

/// Who has asked for the request that is being served. None for what the cluster does by itself.
pub(super) fn caller() -> Option<String> {
    IN_HAND.try_with(|it| it.borrow().entry.by.clone()).ok()
}

/// Its token or local account.
pub(super) fn account() -> Option<String> {
    IN_HAND.try_with(|it| it.borrow().account.clone()).ok()
}

/// The hash of its named token, if it has one and is no mere reading.
pub(super) fn token_sha256() -> Option<String> {
    (IN_HAND.try_with(|it| it.borrow().token_sha256.clone())).ok()?
}

/// Records that the request is about to be carried out.
pub(super) fn begin(action: &str) {
    _ = IN_HAND.try_with(|it| {
        let it = &mut *it.borrow_mut();
        (it.entry.action, it.is_begun) = (tidy(action), true);
        it.publish();
    });
}

/// Adds to the outcome of the request.
pub(super) fn note_result(result: String) {
    _ = IN_HAND.try_with(|it| it.borrow_mut().result = Some(result));
}

pub(super) async fn record(State(api): State<Api>, request: Request, next: Next) -> Response {
    let caller = request.extensions().get::<Caller>().copied();
    let Some(caller) = caller.filter(|_| !request.method().is_safe()) else {
        return next.run(request).await;
    };
    let (mut by, author) = (
        caller.name(request.extensions().get()),
        request.headers().get(AUTHOR),
    );
    let holder = request.extensions().get::<Holder>();
    let account = holder.map_or(&by, |it| &it.name).clone();
    let token_sha256 = holder.and_then(|it| it.sha256.clone());
    let author = author.map(|it| String::from_utf8_lossy(it.as_bytes()).into_owned());
    by.extend(
        author
            .filter(|it| !it.is_empty() && *it != by)
            .map(|it| format!(" for {it}")),
    );
    let entry = Action {
        time_ms: unix_time().as_millis() as u64,
        id: rand::random(),
        by: tidy(&by),
        node: api.handle.name.to_string(),
        action: String::new(),
        outcome: None,
    };
    let work = async {
        // Only their handlers can tell whether these are dry runs, or what they name.
        let path = request.uri().path();
        let drains_peer = path.starts_with("/v1/peers") && path.ends_with("/drain");
        let edits_peers = path.starts_with("/v1/peers") && request.method() != Method::POST;
        if !["/v1/config", "/v1/own-routes", "/v1/tokens"].contains(&path)
            && !edits_peers
            && !drains_peer
        {
            begin(&in_words(request.method().as_str(), request.uri()));
        }
        let response = next.run(request).await;
        let cause = response.extensions().get::<Cause>().map(|it| it.0.clone());
        IN_HAND.with(|it| {
            let it = &mut *it.borrow_mut();
            it.entry.outcome = Some(tidy(&match (response.status(), &it.result) {
                (status, _) if !status.is_success() => {
                    format!("failed: {}", cause.unwrap_or(status.to_string()))
                }
                (_, Some(result)) => format!("done: {result}"),
                (_, None) => "done".to_owned(),
            }));
        });
        response
    };
    let in_hand = InHand {
        api,
        entry,
        account,
        token_sha256,
        is_begun: false,
        result: None,
    };
    IN_HAND.scope(in_hand.into(), work).await
}

/// The command that makes this request, as near as the path says.
fn in_words(method: &str, uri: &axum::http::Uri) -> String {
    let parts = Vec::from_iter(uri.path().split('/').skip(2));
    let words = match (method, &parts[..]) {
        ("POST", ["quarantine", peer, "release"]) => format!("peer release {peer}"),
        ("POST", [kind @ ("peers" | "nodes"), name, verb]) => {
            format!("{} {verb} {name}", singular(kind))
        }
        ("POST", ["nodes"]) => "node add".to_owned(),
        ("POST", _) => parts.join(" "),
        ("DELETE", [kind, name]) => format!("{} remove {name}", singular(kind)),
        _ => format!("{method} {}", uri.path()),
    };
    let options =
        serde_urlencoded::from_str::<Vec<(String, String)>>(uri.query().unwrap_or_default());
    let options = options
        .into_iter()
        .flatten()
        .map(|(name, value)| match &*value {
            "" | "false" => String::new(),
            "true" => format!(" --{name}"),
            _ => format!(" --{name} {value:?}"),
        });
    words + &options.collect::<String>()
}

fn singular(kind: &str) -> &str {
    kind.strip_suffix('s').unwrap_or(kind)
}

/// One short line, whatever the caller has sent.
fn tidy(text: &str) -> String {
    let first_line = text.lines().next().unwrap_or_default();
    (first_line
        .chars()
        .filter(|c| !c.is_control())
        .take(LONGEST_TEXT))
    .collect()
}

/// The newest actions, by time.
#[derive(Default)]
pub(crate) struct Trail {
    actions: Mutex<BTreeMap<(u64, u32), Action>>,
    pub(super) has_changed: Notify,
    /// The nodes that have been told all which this one has noted, or read from its disk.
    informed: Mutex<BTreeSet<NodeId>>,
}

impl Trail {
    /// Records what this `node` has done for a caller that does not use the API.
    pub(crate) fn note(&self, node: &str, [by, action, outcome]: [&str; 3]) {
        info!(by, "audit: {action}: {outcome}");
        self.add_own(vec![Action {
            time_ms: unix_time().as_millis() as u64,
            id: rand::random(),
            by: tidy(by),
            node: node.to_owned(),
            action: tidy(action),
            outcome: Some(tidy(outcome)),
        }]);
    }

    /// Adds actions that the other nodes may lack.
    pub(super) fn add_own(&self, more: Vec<Action>) {
        self.add(more);
        lock(&self.informed).clear();
    }

    /// Returns whether any of them was news.
    pub(super) fn add(&self, more: Vec<Action>) -> bool {
        let (mut actions, mut is_news) = (lock(&self.actions), false);
        for action in more {
            let known = actions.get(&(action.time_ms, action.id));
            if known.is_none_or(|it| it.outcome.is_none() && action.outcome.is_some()) {
                actions.insert((action.time_ms, action.id), action);
                is_news = true;
                self.has_changed.notify_one();
            }
        }
        while actions.len() > KEPT_ACTIONS {
            actions.pop_first();
        }
        is_news
    }

    /// The oldest first.
    pub(super) fn all(&self) -> Vec<Action> {
        lock(&self.actions).values().cloned().collect()
    }
}

/// It needs no majority, as it may be wanted most when there is none.
pub(super) async fn list(State(api): State<Api>) -> Json<Vec<Action>> {
    catch_up(&api).await;
    Json(api.trail.all())
}

/// Takes what the other nodes have noted while this one was away.
async fn catch_up(api: &Api) {
    let ask = async |node| {
        api.trail.add(
            api.try_to_ask(node, Question::Actions)
                .await
                .unwrap_or_default(),
        )
    };
    let mut asked = Vec::new();
    for node in all_nodes(api).await {
        asked.push(ask(node));
    }
    join_all(asked).await;
}

async fn all_nodes(api: &Api) -> Vec<NodeId> {
    let status = api.handle.status().await;
    let nodes = status.iter().flat_map(|it| &it.settings.nodes);
    nodes.map(|it| NodeId::of(&it.name)).collect()
}

/// Tells each node that has missed something, once it is in service again.
pub(super) async fn spread(api: Api) {
    let (mut has_caught_up, trail) = (false, &api.trail);
    loop {
        tokio::time::sleep(DEAD_NODE_TIMEOUT).await;
        let Some(view) = api.glance().await.filter(|it| it.status.ready) else {
            continue;
        };
        if !std::mem::replace(&mut has_caught_up, true) {
            catch_up(&api).await;
        }
        for node in view.map.in_service() {
            if lock(&trail.informed).insert(node)
                && (api
                    .try_to_ask::<bool>(node, Question::Acted(trail.all()))
                    .await)
                    .is_none()
            {
                lock(&trail.informed).remove(&node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_recorded_as_the_command_that_makes_it() {
        for (method, uri, words) in [
            (
                "POST",
                "/v1/peers/192.0.2.1/clear?message=a+b",
                "peer clear 192.0.2.1 --message \"a b\"",
            ),
            ("POST", "/v1/nodes/n1/drain?force=false", "node drain n1"),
            (
                "DELETE",
                "/v1/nodes/n1?force=true",
                "node remove n1 --force",
            ),
            (
                "POST",
                "/v1/cluster/stop?force=true",
                "cluster stop --force",
            ),
        ] {
            assert_eq!(in_words(method, &uri.parse().unwrap()), words);
        }
    }

    #[test]
    fn an_outcome_is_kept_in_whichever_order_the_news_comes() {
        let action = |time_ms, outcome: Option<&str>| Action {
            time_ms,
            id: 7,
            by: "user root".into(),
            node: "n0".into(),
            action: "node drain n1".into(),
            outcome: outcome.map(str::to_owned),
        };
        let trail = Trail::default();
        assert!(trail.add(vec![action(2, None), action(2, Some("done"))]));
        assert!(trail.add(vec![action(1, Some("done"))]));
        assert!(!trail.add(vec![action(1, None)]));
        let all = Vec::from_iter(
            trail
                .all()
                .into_iter()
                .map(|it| (it.time_ms, it.outcome.unwrap())),
        );
        assert_eq!(all, [(1, "done".into()), (2, "done".into())]);
        trail.add((3..5000).map(|time_ms| action(time_ms, None)).collect());
        assert_eq!(trail.all().len(), KEPT_ACTIONS);
    }
}
