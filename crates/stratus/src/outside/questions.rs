//! What the writer asks of other nodes. The API's links carry it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Map, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::handle::{ANSWER_TIMEOUT, Handle};

#[derive(Serialize, Deserialize)]
pub(crate) enum Ask {
    /// Connects to this cache. Answered with the connection's number, if that works.
    Connect(String),
    /// Sends bytes on that connection. Answered with those that have come, unless it has ended.
    Exchange(u64, Bytes),
    /// Answered once the log has the BGP-LS announcements for the node's shards that were acknowledged before.
    Flush,
    /// Answered with when the node's saved ROAs were refreshed, and the number of a connection to them.
    OpenSaved,
    /// Answered with when the node's IGP costs were saved, and if this is true with those too.
    SavedCosts(bool),
    /// Answered with when the node's list of BGP-LS peers was saved, and with that list.
    SavedProducers,
    /// Answered with the IGP's routes in the node's kernel.
    KernelRoutes(super::kernel::KernelQuery),
}

pub(super) const CONNECT_TIME: Duration = Duration::from_secs(5);

/// The nodes of the cluster.
#[derive(Clone)]
pub(super) struct Nodes {
    pub(super) handle: Handle,
    /// Makes a question of the API.
    pub(super) encode: fn(Ask) -> Bytes,
}

impl Nodes {
    pub(super) async fn map(&self) -> Option<Arc<Map>> {
        self.handle.status().await.ok()?.map
    }

    /// The names of the others that are in service.
    pub(super) async fn others(&self) -> Vec<String> {
        let map = self.map().await;
        let names = (map.iter()).flat_map(|map| map.in_service().map(|it| &map.nodes[&it].name));
        Vec::from_iter(names.filter(|it| ***it != *self.handle.name).cloned())
    }

    /// None if that node does not answer, or cannot do it.
    pub(super) async fn ask<T: DeserializeOwned>(&self, node: &str, ask: Ask) -> Option<T> {
        let limit = match ask {
            Ask::Connect(_) => CONNECT_TIME,
            _ => ANSWER_TIMEOUT,
        };
        let answer = self.handle.ask(NodeId::of(node), (self.encode)(ask));
        postcard::from_bytes(&tokio::time::timeout(limit, answer).await.ok()?.ok()?).ok()?
    }
}
