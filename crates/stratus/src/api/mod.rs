//! The HTTP API. Any node answers for the whole cluster, and one without a majority says so.

use std::{net::IpAddr, sync::Arc};

use axum::{
    Json, Router,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use cluster::{Change, Holder, Map, NodeId, Refusal, Status};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use crate::{
    handle::{Handle, NoAnswer},
    threads::admin::Question,
};

/// Serves HTTP, and answers the questions of other nodes.
pub(crate) async fn serve(
    listener: std::net::TcpListener,
    handle: Handle,
    mut questions: mpsc::Receiver<Question>,
) -> anyhow::Result<()> {
    let routes = Router::new()
        .route("/ready", get(ready))
        .route("/v1/cluster", get(cluster))
        .route("/v1/peers/{address}", get(peer))
        .route("/v1/nodes/{name}/drain", post(drain))
        .route("/v1/nodes/{name}/undrain", post(undrain))
        .with_state(handle.clone());
    tokio::spawn(async move {
        while let Some(question) = questions.recv().await {
            let body = answer(&handle, question.body.clone()).await;
            question.answer(&body);
        }
    });
    listener.set_nonblocking(true)?;
    Ok(axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).await?)
}

/// Answers [`Handle::ask`]. The only question so far is whether the node is there, and it is echoed.
pub(crate) async fn answer(_handle: &Handle, question: Bytes) -> Bytes {
    question
}

struct Failure(StatusCode, String);

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "error": self.1 }))).into_response()
    }
}

impl From<NoAnswer> for Failure {
    fn from(error: NoAnswer) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::NoMajority => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::UnknownNode => StatusCode::NOT_FOUND,
            Refusal::Conflict { .. } | Refusal::Unsafe(_) => StatusCode::CONFLICT,
        };
        Self(status, refusal.to_string())
    }
}

async fn with_majority(handle: &Handle) -> Result<(Status, Arc<Map>), Failure> {
    let status = handle.status().await?;
    match status.map.clone() {
        Some(map) if status.has_majority => Ok((status, map)),
        _ => Err(Failure(
            StatusCode::SERVICE_UNAVAILABLE,
            "this node is not in touch with a majority of the nodes".into(),
        )),
    }
}

fn name(map: &Map, node: NodeId) -> Option<&str> {
    map.nodes.get(&node).map(|node| node.name.as_str())
}

async fn ready(State(handle): State<Handle>) -> Result<(StatusCode, &'static str), Failure> {
    Ok(match handle.status().await?.ready {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    })
}

async fn cluster(State(handle): State<Handle>) -> Result<Json<Value>, Failure> {
    let (status, map) = with_majority(&handle).await?;
    let mut nodes: Vec<_> = map.nodes.iter().collect();
    nodes.sort_by_key(|(_, node)| (node.name.len(), &node.name));
    let nodes = nodes.into_iter();
    let nodes = nodes.map(|(&id, node)| json!({ "name": node.name, "state": map.state(id) }));
    Ok(Json(json!({
        "leader": status.leader.and_then(|leader| name(&map, leader)),
        "settled": status.settled,
        "nodes": nodes.collect::<Vec<_>>(),
    })))
}

async fn peer(
    State(handle): State<Handle>,
    Path(address): Path<IpAddr>,
) -> Result<Json<Value>, Failure> {
    let (_, map) = with_majority(&handle).await?;
    let slot = map.slot(cluster::slot_of(address)).ok_or(NoAnswer)?;
    let standby = |holder: &Holder| name(&map, holder.node);
    Ok(Json(json!({
        "owner": name(&map, slot.owner),
        "standbys": slot.standbys.iter().filter_map(standby).collect::<Vec<_>>(),
    })))
}

async fn drain(State(handle): State<Handle>, Path(name): Path<String>) -> Result<(), Failure> {
    with_majority(&handle).await?;
    Ok(handle.submit(Change::Drain(NodeId::of(&name))).await??)
}

async fn undrain(State(handle): State<Handle>, Path(name): Path<String>) -> Result<(), Failure> {
    with_majority(&handle).await?;
    Ok(handle.submit(Change::Undrain(NodeId::of(&name))).await??)
}
