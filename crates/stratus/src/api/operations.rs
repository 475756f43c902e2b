//! Everything that is served. One table gives both the router and the OpenAPI description, so
//! that neither can have an operation that the other lacks.

use axum::extract::Request;
use axum::handler::Handler;
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Version};
use axum::middleware::map_request;
use axum::routing::{MethodFilter, MethodRouter, get, on};
use axum::{Extension, Json, Router};
use config::{NewNode, PeerEntry};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use super::configuration::{convergence, peer_edits, show};
use super::model::*;
use super::nodes::stop;
use super::peers::quarantine;
use super::routes::{counts, explain, listing, mrt, rpki_igp};
use super::{Api, Failure, configuration, events, metrics, nodes, peers};

const JSON: &str = "application/json";
const DESCRIPTION: &str = "/v1/openapi.json";

/// The web page needs nothing but these.
const PAGE: [(&str, &str, &str); 4] = [
    ("/", "text/html", include_str!("../../web/index.html")),
    ("/page.css", "text/css", include_str!("../../web/page.css")),
    (
        "/page.js",
        "text/javascript",
        include_str!("../../web/page.js"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../../web/icon.svg"),
    ),
];

type Describe = fn(&mut SchemaGenerator) -> Schema;

struct Operation {
    method: &'static str,
    path: &'static str,
    summary: &'static str,
    handler: MethodRouter<Api>,
    query: Option<Describe>,
    body: Option<Describe>,
    reply: (&'static str, Describe),
}

#[rustfmt::skip]
fn operations() -> Vec<Operation> {
    vec![
        op("get /live", "Whether the node's threads answer", nodes::live),
        op("get /ready", "Whether the node has joined, and is a standby for its share of the sessions", nodes::ready),
        op("get /metrics", "This node's metrics, for Prometheus", metrics::metrics),
        op("get /v1/socket", "The Unix socket that takes local changes", socket)
            .gives::<SocketPath>(),
        op("get /v1/cluster", "Who is in service, and who holds what", nodes::cluster)
            .gives::<Cluster>(),
        op("get /v1/summary", "The cluster with every node's figures", nodes::summary)
            .gives::<Summary>(),
        op("get /v1/events", "Recent events, one to a line", events::list)
            .query::<EventQuery>().streams::<Event>(),
        op("get /v1/peers", "The peers", peers::list).query::<PeerQuery>().gives::<Peers>(),
        op("get /v1/peers/{address}", "Any address, with or without a session", peers::one)
            .gives::<Peer>(),
        op("put /v1/peers", "Add or replace these peers, all or none, and leave the others", peer_edits::put_many)
            .query::<PeerChange>().takes::<Vec<PeerEntry>>().gives::<Outcome>(),
        op("delete /v1/peers", "Remove the peers with these addresses, all or none", peer_edits::remove_many)
            .query::<PeerChange>().takes::<Vec<String>>().gives::<Outcome>(),
        op("put /v1/peers/{address}", "Add or replace a peer", peer_edits::put_one)
            .query::<PeerChange>().takes::<PeerEntry>().gives::<Outcome>(),
        op("delete /v1/peers/{address}", "Remove a peer", peer_edits::remove_one)
            .query::<PeerChange>().gives::<Outcome>(),
        op("put /v1/peers/{address}/{length}", "Add or replace a range", peer_edits::put_one)
            .query::<PeerChange>().takes::<PeerEntry>().gives::<Outcome>(),
        op("delete /v1/peers/{address}/{length}", "Remove a range", peer_edits::remove_one)
            .query::<PeerChange>().gives::<Outcome>(),
        op("get /v1/peers/{address}/counts", "Its routes received, accepted and sent, by family", counts::of_peer)
            .gives::<RouteCounts>(),
        op("post /v1/peers/{address}/clear", "End a session, or lift a hold-down", peers::clear)
            .query::<ShutdownMessage>().gives::<Cleared>(),
        op("post /v1/peers/{address}/disable", "Keep a peer down", convergence::disable)
            .query::<Disabling>().gives::<Outcome>(),
        op("post /v1/peers/{address}/enable", "Let a peer up again", convergence::enable)
            .query::<NoWait>().gives::<Outcome>(),
        op("get /v1/bmp", "The BMP collectors", super::bmp::list)
            .gives::<Vec<Collector>>(),
        op("get /v1/quarantine", "The peers and routes that have triggered bugs", quarantine::list)
            .gives::<Vec<Quarantined>>(),
        op("post /v1/quarantine/{address}/release", "Try a peer and its routes again", quarantine::release)
            .gives::<Quarantined>(),
        op("get /v1/routes", "Routes, one to a line, shard by shard", listing::list)
            .query::<RouteQuery>().streams::<Route>().in_chunks(),
        op("get /v1/explain", "Every path, and the step at which it lost", explain::explain)
            .query::<ExplainQuery>().gives::<Explanation>(),
        op("get /v1/why", "Whether a peer is sent a route, and why not", explain::why)
            .query::<WhyQuery>().gives::<Explanation>(),
        op("get /v1/history", "Each change of a route's best path, with its time, peer and cause", super::history::list)
            .query::<HistoryQuery>().gives::<History>(),
        op("get /v1/churn", "The prefixes and peers with the most changes of best path", super::history::churn)
            .query::<ChurnQuery>().gives::<Churn>(),
        op("get /v1/policies", "How many routes match each term", counts::hits)
            .query::<HitsQuery>().gives::<PolicyHits>(),
        op("get /v1/rpki", "The RPKI caches, and the ROAs that cover a prefix", rpki_igp::rpki)
            .query::<rpki_igp::RpkiQuery>().gives::<rpki_igp::Rpki>(),
        op("get /v1/igp", "What has been learned from BGP-LS, and the costs of a next hop", rpki_igp::igp)
            .query::<rpki_igp::IgpQuery>().gives::<rpki_igp::Igp>(),
        op("get /v1/mrt", "All paths as MRT TABLE_DUMP_V2", mrt::dump)
            .reply::<String>("application/octet-stream").in_chunks(),
        op("get /v1/config", "The configuration, without passwords", show::show)
            .query::<ConfigQuery>().gives::<ConfigText>(),
        op("post /v1/config", "Compare, apply or roll back", convergence::propose)
            .query::<NoWait>().takes::<Proposal>().gives::<Outcome>(),
        op("post /v1/config/confirm", "Call off a pending rollback", configuration::confirm)
            .query::<Confirmation>().gives::<Outcome>(),
        op("get /v1/config/history", "Versions, the newest first", configuration::history)
            .gives::<Vec<Revision>>(),
        op("get /v1/audit", "Who has done what, the oldest first", super::audit::list)
            .gives::<Vec<super::Action>>(),
        op("get /v1/tokens", "The named tokens", super::tokens::list)
            .gives::<Vec<super::tokens::ListedToken>>(),
        op("post /v1/tokens", "Make a named token", super::tokens::add)
            .takes::<super::tokens::TokenRequest>().gives::<super::tokens::NewToken>(),
        op("delete /v1/tokens/{name}", "Revoke a named token", super::tokens::remove)
            .gives::<Outcome>(),
        op("post /v1/doctor", "Try what failover depends on", super::nodes::doctor::diagnose)
            .gives::<super::Diagnosis>(),
        op("post /v1/nodes", "Add a node", configuration::edits::add_node)
            .query::<Force>().takes::<NewNode>().gives::<Outcome>(),
        op("delete /v1/nodes/{name}", "Drain a node, and take it out", configuration::edits::remove_node)
            .query::<Force>().gives::<Outcome>(),
        op("post /v1/nodes/{name}/drain", "Begin to move everything off a node", nodes::drain)
            .query::<Force>().gives::<Cluster>(),
        op("post /v1/nodes/{name}/undrain", "Let a node work again", nodes::undrain)
            .query::<Force>().gives::<Cluster>(),
        op("post /v1/cluster/stop", "Stop every node, and end every session", stop::stop)
            .query::<Force>().gives::<Stopped>(),
    ]
}

async fn socket(Extension(path): Extension<SocketPath>) -> Json<SocketPath> {
    Json(path)
}

/// The method and the path of each.
#[cfg(test)]
pub(super) fn requests() -> impl Iterator<Item = (&'static str, &'static str)> {
    operations().into_iter().map(|it| (it.method, it.path))
}

/// The same for what the description leaves out.
#[cfg(test)]
pub(super) fn files() -> impl Iterator<Item = (&'static str, &'static str)> {
    (PAGE.iter().map(|it| it.0).chain([DESCRIPTION])).map(|path| ("get", path))
}

pub(super) fn router() -> Router<Api> {
    let mut router = Router::new().route(DESCRIPTION, get(async || Json(openapi())));
    for operation in operations() {
        router = router.route(operation.path, operation.handler);
    }
    for (path, kind, text) in PAGE {
        router = router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)));
    }
    router
}

fn op<T: 'static>(
    request: &'static str,
    summary: &'static str,
    handler: impl Handler<T, Api>,
) -> Operation {
    let (method, path) = request.split_once(' ').expect("a method and a path");
    let filter = match method {
        "post" => MethodFilter::POST,
        "put" => MethodFilter::PUT,
        "delete" => MethodFilter::DELETE,
        _ => MethodFilter::GET,
    };
    Operation {
        method,
        path,
        summary,
        handler: on(filter, handler),
        query: None,
        body: None,
        reply: ("text/plain", String::json_schema),
    }
}

impl Operation {
    fn query<T: JsonSchema>(mut self) -> Self {
        self.query = Some(T::json_schema);
        self
    }

    fn takes<T: JsonSchema>(mut self) -> Self {
        self.body = Some(SchemaGenerator::subschema_for::<T>);
        self
    }

    fn reply<T: JsonSchema>(mut self, kind: &'static str) -> Self {
        self.reply = (kind, SchemaGenerator::subschema_for::<T>);
        self
    }

    /// An answer that can fail half-way says so by breaking off, which is how HTTP/1.0 ends a whole one.
    fn in_chunks(mut self) -> Self {
        let check = async |request: Request| {
            match request.version() < Version::HTTP_11 {
            false => Ok(request),
            true => Err(Failure(
                StatusCode::HTTP_VERSION_NOT_SUPPORTED,
                "over HTTP/1.0 an answer that fails half-way would look whole; use HTTP/1.1, which \
                 in nginx takes `proxy_http_version 1.1`"
                    .to_owned(),
            )),
        }
        };
        self.handler = self.handler.layer(map_request(check));
        self
    }

    fn gives<T: JsonSchema>(self) -> Self {
        self.reply::<T>(JSON)
    }

    fn streams<T: JsonSchema>(self) -> Self {
        self.reply::<T>("application/x-ndjson")
    }

    fn parameters(&self, schemas: &mut SchemaGenerator) -> Vec<Value> {
        let in_path = self.path.split(['{', '}']).skip(1).step_by(2).map(|name| {
            json!({ "name": name, "in": "path", "required": true, "schema": { "type": "string" } })
        });
        let query = self
            .query
            .map_or(Value::Null, |query| query(schemas).into());
        let required = query["required"].as_array();
        let properties = query["properties"].as_object().into_iter().flatten();
        let in_query = properties.map(|(name, schema)| {
            let required = required.is_some_and(|names| names.iter().any(|other| other == name));
            json!({ "name": name, "in": "query", "required": required, "schema": schema })
        });
        in_path.chain(in_query).collect()
    }

    fn describe(&self, schemas: &mut SchemaGenerator) -> Value {
        let (kind, reply) = self.reply;
        let mut description = json!({
            "summary": self.summary,
            "x-role": self.method.to_uppercase().parse().ok().and_then(|it| super::http::roles::needed_for(&it, self.path)),
            "parameters": self.parameters(schemas),
            "responses": {
                "200": { "description": "Done", "content": { kind: { "schema": reply(schemas) } } },
                "default": {
                    "description": "Refused; 503 if the node has no majority",
                    "content": { JSON: { "schema": schemas.subschema_for::<Problem>() } },
                },
            },
        });
        if let Some(body) = self.body {
            description["requestBody"] =
                json!({ "content": { JSON: { "schema": body(schemas) } } });
        }
        description
    }
}

fn openapi() -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    settings.definitions_path = "/components/schemas".into();
    let mut schemas = settings.into_generator();
    let mut paths = json!({});
    for operation in operations() {
        paths[operation.path][operation.method] = operation.describe(&mut schemas);
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": "Stratus", "version": env!("CARGO_PKG_VERSION") },
        "paths": paths,
        "security": [{}, { "token": [] }],
        "components": {
            "schemas": schemas.definitions(),
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
        },
    })
}
