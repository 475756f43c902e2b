//! Reaching a cache through another node, which holds the TCP connection and passes its bytes on.
//!
//! The writer stays the only RTR client, so the log fences it as ever (I3), and each cache has a path of its own.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use super::questions::{Ask, CONNECT_TIME, Nodes};

/// A connection that takes longer has all other nodes try theirs.
const HEAD_START: Duration = Duration::from_secs(1);
const ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// How long a relay waits for the cache's bytes, and so how long a query may wait for its turn.
const POLL_TIME: Duration = Duration::from_millis(100);
/// A relay closes a connection for which the writer no longer asks.
const IDLE_TIME: Duration = Duration::from_secs(5);
const WINDOW_BYTES: usize = 256 << 10;

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// A connection to a cache, and the name of the node that holds it. That is this one if it can be,
/// and the `suspect` only if no other can.
pub(super) async fn connect(
    nodes: &Nodes,
    cache: &str,
    suspect: Option<&str>,
) -> io::Result<(Box<dyn Stream>, String)> {
    let (me, mut order) = (&*nodes.handle.name, nodes.others().await);
    order.shuffle(&mut rand::rng());
    order.insert(0, me.to_owned());
    order.sort_by_key(|it| Some(&**it) == suspect);
    let from = async |node: String| {
        let stream: Box<dyn Stream> = match node == me {
            true => Box::new(connect_directly(cache).await.map_err(Some)?),
            false => Box::new(connect_through(nodes, &node, cache).await.ok_or(None)?),
        };
        Ok::<_, Option<io::Error>>((stream, node))
    };
    let (mut left, mut own_error) = (order.into_iter().map(from), None);
    let mut attempts = FuturesUnordered::from_iter(left.next());
    loop {
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(connected))) => return Ok(connected),
            Ok(Some(Err(error))) => own_error = own_error.or(error),
            Ok(None) => return Err(own_error.expect("this node has tried")),
            Err(_) => {}
        }
        attempts.extend(&mut left);
    }
}

async fn connect_directly(cache: &str) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIME, connect_to_any(cache)).await??;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// A silent address does not hide the others of a name (RFC 8305).
async fn connect_to_any(name: &str) -> io::Result<TcpStream> {
    let attempts =
        (0_u32..)
            .zip(tokio::net::lookup_host(name).await?)
            .map(|(turn, address)| async move {
                tokio::time::sleep(turn * ADDRESS_DELAY).await;
                TcpStream::connect(address).await
            });
    let mut attempts = FuturesUnordered::from_iter(attempts);
    let mut outcome = Err(io::Error::other("the name has no address"));
    while outcome.is_err()
        && let Some(next) = attempts.next().await
    {
        outcome = next;
    }
    outcome
}

async fn connect_through(nodes: &Nodes, node: &str, cache: &str) -> Option<DuplexStream> {
    let number = nodes.ask(node, Ask::Connect(cache.to_owned())).await?;
    Some(attach(nodes, node, number))
}

/// Our end of a connection that another node holds.
pub(super) fn attach(nodes: &Nodes, node: &str, number: u64) -> DuplexStream {
    let (nodes, node) = (nodes.clone(), node.to_owned());
    let (stream, far_end) = tokio::io::duplex(WINDOW_BYTES);
    tokio::spawn(async move {
        pass_on(far_end, |bytes| {
            nodes.ask(&node, Ask::Exchange(number, bytes))
        })
        .await
    });
    stream
}

/// An exchange that fails may have lost bytes, so it ends the stream.
async fn pass_on<F: Future<Output = Option<Bytes>>>(
    mut stream: DuplexStream,
    exchange: impl Fn(Bytes) -> F,
) -> io::Result<()> {
    loop {
        let mut query = BytesMut::new();
        if stream.read_buf(&mut query).now_or_never().transpose()? == Some(0) {
            return Ok(());
        }
        let response = exchange(query.freeze()).await;
        (stream.write_all(&response.ok_or(ErrorKind::BrokenPipe)?)).await?;
    }
}

type Exchange = (Bytes, oneshot::Sender<Bytes>);

/// The connections that this node holds for the writer.
#[derive(Clone, Default)]
pub(crate) struct Relay(Arc<Mutex<BTreeMap<u64, mpsc::Sender<Exchange>>>>);

impl Relay {
    pub(super) async fn connect(&self, cache: &str) -> Option<u64> {
        Some(self.hold(connect_directly(cache).await.ok()?).await)
    }

    pub(super) async fn hold(&self, socket: impl Stream + Send + 'static) -> u64 {
        let (number, (inlet, exchanges)) = (rand::random(), mpsc::channel(1));
        tokio::spawn(serve(socket, exchanges));
        let mut all = self.0.lock().await;
        all.retain(|_, it| !it.is_closed());
        all.insert(number, inlet);
        number
    }

    pub(super) async fn exchange(&self, number: u64, query: Bytes) -> Option<Bytes> {
        let (reply, response) = oneshot::channel();
        (self.0.lock().await.get(&number)?.try_send((query, reply))).ok()?;
        response.await.ok()
    }
}

async fn serve(mut socket: impl Stream, mut exchanges: mpsc::Receiver<Exchange>) -> io::Result<()> {
    while let Some((query, reply)) = timeout(IDLE_TIME, exchanges.recv()).await? {
        timeout(IDLE_TIME, socket.write_all(&query)).await??;
        let mut response = BytesMut::with_capacity(WINDOW_BYTES);
        if let Ok(Ok(0) | Err(_)) = timeout(POLL_TIME, socket.read_buf(&mut response)).await {
            break;
        }
        _ = reply.send(response.freeze());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_relay_passes_all_bytes_and_the_end_both_ways() {
    for cache_closes in [true, false] {
        let ((socket, mut cache), relay) = (tokio::io::duplex(1000), Relay::default());
        let (number, (mut writer, far_end)) = (relay.hold(socket).await, tokio::io::duplex(1000));
        tokio::spawn(async move { pass_on(far_end, |it| relay.exchange(number, it)).await });
        let sent = Vec::from_iter((0..5000_u32).flat_map(u32::to_be_bytes));
        let (from, to) = match cache_closes {
            true => (&mut cache, &mut writer),
            false => (&mut writer, &mut cache),
        };
        let send = async {
            tokio::time::sleep(3 * IDLE_TIME).await;
            from.write_all(&sent).await?;
            from.shutdown().await
        };
        let mut received = Vec::new();
        tokio::try_join!(send, to.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
    }
}
