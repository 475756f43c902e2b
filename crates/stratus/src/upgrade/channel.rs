//! Requests and replies on a connection to a node's own port.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use handover::{Message, Reply, Request, Result, failed, request::Question};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::links::{Stream, Tls};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

static SERIAL: AtomicU64 = AtomicU64::new(0);

pub(super) async fn send(stream: &mut Stream, message: &impl Message) -> anyhow::Result<()> {
    let mut bytes = u32::try_from(message.encoded_len())?.to_be_bytes().to_vec();
    message.encode(&mut bytes)?;
    stream.write_all(&bytes).await?;
    Ok(stream.flush().await?)
}

pub(super) async fn receive<M: Message + Default>(
    stream: &mut Stream,
    most_bytes: usize,
) -> anyhow::Result<M> {
    let len = stream.read_u32().await? as usize;
    anyhow::ensure!(len <= most_bytes, "a message of {len} bytes is too long");
    let mut bytes = vec![0; len];
    stream.read_exact(&mut bytes).await?;
    Ok(M::decode(bytes::Bytes::from(bytes))?)
}

/// Each node's name with its address, and then with its second address.
pub(super) fn addresses_of(nodes: &[handover::Node]) -> Result<Vec<(String, SocketAddr)>> {
    let each = nodes.iter().flat_map(|node| {
        let both = [&node.address].into_iter().chain(&node.second_address);
        both.map(|it| Ok((node.name.clone(), handover::parse(it)?)))
    });
    each.collect()
}

/// The calling end.
pub(super) struct Client {
    pub(super) name: String,
    /// None once a request has had no reply.
    stream: Option<Stream>,
}

impl Client {
    pub(super) async fn connect(
        tls: &Tls,
        (name, address): &(String, SocketAddr),
    ) -> Result<Client> {
        let stream =
            async { timeout(CONNECT_TIMEOUT, tls.call_for_upgrade(name, *address)).await? };
        let stream = (stream.await)
            .map_err(|error| failed(format!("cannot reach {name} at {address}: {error:#}")))?;
        Ok(Client {
            name: name.clone(),
            stream: Some(stream),
        })
    }

    /// The first of these nodes that can speak for its cluster, and what it says.
    pub(super) async fn any_of(
        tls: &Tls,
        nodes: &[(String, SocketAddr)],
    ) -> Result<(Client, handover::Status)> {
        let ask = async |node| {
            let mut client = Client::connect(tls, node).await?;
            let reply = client
                .ask(0, Question::Status(handover::Empty {}), CONNECT_TIMEOUT)
                .await?;
            Ok((client, reply.status.unwrap_or_default()))
        };
        if nodes.is_empty() {
            return Err(handover::refused("a cluster has no nodes"));
        }
        let first = futures_util::future::select_ok(nodes.iter().map(|it| Box::pin(ask(it))));
        first.await.map(|it| it.0)
    }

    pub(super) fn is_broken(&self) -> bool {
        self.stream.is_none()
    }

    pub(super) async fn ask(
        &mut self,
        attempt: u64,
        question: Question,
        limit: Duration,
    ) -> Result<Reply> {
        let exchange = async {
            let mut stream = self
                .stream
                .take()
                .ok_or_else(|| anyhow::anyhow!("no connection"))?;
            send(
                &mut stream,
                &Request {
                    attempt,
                    question: Some(question),
                    serial: SERIAL.fetch_add(1, Relaxed),
                },
            )
            .await?;
            let reply: Reply = receive(&mut stream, handover::LONGEST_MESSAGE_BYTES).await?;
            self.stream = Some(stream);
            anyhow::Ok(reply)
        };
        let reply = async { timeout(limit, exchange).await? }.await;
        (reply.map_err(|error| failed(format!("{} did not answer: {error:#}", self.name)))?)
            .into_result(&self.name)
    }
}
