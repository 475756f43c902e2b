//! Accepting HTTP connections, so that slow or idle ones cost little and cannot shut others out.
//!
//! A new connection is on probation, and further ones push it out. Once it has made an authorised
//! request, it cannot be pushed out. It ends with the answer, so that an idle one takes no room.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use axum::extract::DefaultBodyLimit;
use axum::middleware::from_fn_with_state;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::{debug, warn};

use super::access::{Access, NamedTokens, Revocation, guard};
use super::bodies::{self, Allowance, LARGEST_REQUEST_BYTES};
use super::queues::{self, Queues};
use super::socket;
use super::unread::{self, Unread};
use crate::api::audit::Caller;
use crate::api::model::SocketPath;
use crate::links;

/// Each listener has so many on probation, and so many more that have passed it. This leaves file
/// descriptors for the links.
const MOST_CONNECTIONS: usize = 128;
/// For the TLS handshake, and for the request's header.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);

/// The API's sockets and credentials.
pub(crate) struct Server {
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    access: Access,
    local: Option<(PathBuf, std::os::unix::net::UnixListener)>,
}

/// What keeps one connection from being pushed out.
#[derive(Clone)]
pub(crate) struct Standing {
    room: Arc<Semaphore>,
    held: Arc<OnceLock<OwnedSemaphorePermit>>,
}

impl Standing {
    /// Ends the probation, if there is room.
    pub(crate) fn confirm(&self) {
        if let Ok(permit) = self.room.clone().try_acquire_owned() {
            _ = self.held.set(permit);
        }
    }
}

fn credentials(
    address: SocketAddr,
    certificates: &Path,
    node: &str,
) -> anyhow::Result<(Option<TlsAcceptor>, Access)> {
    Ok(match address.ip().is_loopback() {
        true => (None, Access::Loopback),
        false => (
            Some(tls(certificates, node)?),
            Access::tokens(certificates)?,
        ),
    })
}

impl Server {
    /// Whether [`Server::bind`] would find its certificate and tokens.
    pub(crate) fn check_files(
        address: SocketAddr,
        certificates: &Path,
        node: &str,
    ) -> anyhow::Result<()> {
        credentials(address, certificates, node).map(drop)
    }

    /// It listens on the first of `sockets` that can be made.
    /// Off loopback this takes the node's certificate and the tokens from `certificates`.
    pub(crate) fn bind(
        address: SocketAddr,
        sockets: &[PathBuf],
        certificates: &Path,
        node: &str,
    ) -> anyhow::Result<Self> {
        let (tls, access) = credentials(address, certificates, node)?;
        let listener = std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address}, this node's `api`"))?;
        let listen = |path| Ok((std::path::absolute(path)?, socket::listen(path)?));
        let mut local = Err(std::io::ErrorKind::NotFound.into());
        for path in sockets {
            local = local.or_else(|_: std::io::Error| listen(path));
        }
        // A full disk must not keep the node from routing.
        if let Err(error) = &local {
            warn!(%error, "cannot listen on any of {sockets:?}; make changes on another node");
        }
        Ok(Server {
            listener,
            tls,
            access,
            local: local.ok(),
        })
    }

    pub(crate) async fn serve(
        self,
        routes: Router,
        named: Arc<dyn NamedTokens>,
    ) -> anyhow::Result<()> {
        let (path, local) = self.local.unzip();
        let process = format!("{:016x}", rand::random::<u64>());
        let routes = routes
            .layer(Extension(SocketPath { path, process }))
            .layer(DefaultBodyLimit::max(LARGEST_REQUEST_BYTES))
            .layer(from_fn_with_state(
                Allowance::new(crate::heap::budget_bytes),
                bodies::bound,
            ));
        let guarded = |access| {
            let unread = Unread::new(crate::heap::budget_bytes);
            (routes
                .clone()
                .layer(from_fn_with_state(unread, unread::bound)))
            .layer(from_fn_with_state(Queues::new(), queues::wait_for_turn))
            .layer(from_fn_with_state((Arc::new(access), named.clone()), guard))
        };
        if let Some(listener) = local {
            listener.set_nonblocking(true)?;
            let (listener, routes) = (UnixListener::from_std(listener)?, guarded(Access::Socket));
            tokio::spawn(async move {
                let mut open = Connections::new();
                loop {
                    let serve = |(stream, _), standing| {
                        let (caller, routes) = (Caller::of_socket(&stream), routes.clone());
                        http(stream, routes, (standing, caller))
                    };
                    open.add(listener.accept().await, serve).await;
                }
            });
        }
        self.listener.set_nonblocking(true)?;
        let (listener, routes) = (TcpListener::from_std(self.listener)?, guarded(self.access));
        let mut open = Connections::new();
        loop {
            let (tls, routes) = (self.tls.clone(), routes.clone());
            let serve = |(socket, _), standing| connection(socket, tls, routes, standing);
            open.add(listener.accept().await, serve).await;
        }
    }
}

/// Those of one listener.
struct Connections {
    on_probation: VecDeque<(JoinHandle<()>, Standing)>,
    room: Arc<Semaphore>,
}

impl Connections {
    fn new() -> Connections {
        Connections {
            on_probation: VecDeque::new(),
            room: Arc::new(Semaphore::new(MOST_CONNECTIONS)),
        }
    }

    async fn add<S, F>(
        &mut self,
        accepted: std::io::Result<S>,
        serve: impl FnOnce(S, Standing) -> F,
    ) where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let stream = match accepted {
            Ok(stream) => stream,
            Err(error) => {
                warn!(%error, "the API cannot accept a connection");
                return sleep(crate::clock::POLL_INTERVAL).await;
            }
        };
        let open = &mut self.on_probation;
        open.retain(|(task, standing)| !task.is_finished() && standing.held.get().is_none());
        let surplus = open.len().saturating_sub(MOST_CONNECTIONS - 1);
        open.drain(..surplus).for_each(|(oldest, _)| oldest.abort());
        let standing = Standing {
            room: self.room.clone(),
            held: Arc::default(),
        };
        let connection = serve(stream, standing.clone());
        let task = tokio::spawn(async {
            if let Err(error) = connection.await {
                debug!(%error, "an API connection failed");
            }
        });
        open.push_back((task, standing));
        // Lets the oldest close before the next is accepted.
        tokio::task::yield_now().await;
    }
}

fn tls(folder: &Path, node: &str) -> anyhow::Result<TlsAcceptor> {
    let (certificate, key) = links::identity(folder, node)?;
    let config = ServerConfig::builder_with_provider(links::provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate], key)
        .with_context(|| format!("{node}.key does not fit {node}.pem"))?;
    Ok(Arc::new(config).into())
}

async fn connection(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    routes: Router,
    standing: Standing,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let standing = (standing, Caller::Remote(socket.peer_addr()?.ip()));
    let Some(tls) = tls else {
        return http(socket, routes, standing).await;
    };
    let stream = timeout(HEADER_TIMEOUT, tls.accept(socket)).await??;
    http(stream, routes, standing).await
}

async fn http(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    (standing, caller): (Standing, Caller),
) -> anyhow::Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new());
    builder
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(2 * unread::PIECE_BYTES)
        .keep_alive(false);
    let routes = TowerToHyperService::new(routes);
    let (revocation, revoked) = Revocation::new();
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(revocation.clone());
        request.extensions_mut().insert(caller);
        request.extensions_mut().insert(standing.clone());
        routes.call(request)
    });
    tokio::select! {
        served = builder.serve_connection(TokioIo::new(stream), service) => Ok(served?),
        Some(()) = revoked => anyhow::bail!("its token has been revoked"),
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::{get, post};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Notify;

    use super::*;

    fn start(folder: &Path, routes: Router) -> SocketAddr {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let server = Server::bind(any_port, &[folder.join("api.sock")], folder, "n0").unwrap();
        let address = server.listener.local_addr().unwrap();
        tokio::spawn(server.serve(routes, Arc::new(())));
        address
    }

    async fn ask(
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        head: &str,
        body: &[u8],
    ) -> String {
        let request = [head.as_bytes(), b"\r\n\r\n", body].concat();
        stream.write_all(&request).await.unwrap();
        let mut answer = String::new();
        _ = stream.read_to_string(&mut answer).await;
        answer
    }

    #[tokio::test]
    async fn idle_connections_do_not_cut_off_a_running_request() {
        let (folder, gate) = (tempfile::tempdir().unwrap(), Arc::new(Notify::new()));
        let (began, mut has_begun) = tokio::sync::mpsc::channel(1);
        let waits = gate.clone();
        let slow = async move || {
            began.send(()).await.unwrap();
            waits.notified().await;
            "whole"
        };
        let routes = Router::new().route("/", get(slow));
        let address = start(folder.path(), routes.route("/quick", get(async || "")));
        let connect = async || TcpStream::connect(address).await.unwrap();
        let mut idle = Vec::new();
        // These fall idle after one request.
        for _ in 0..MOST_CONNECTIONS {
            let (mut stream, request) = (connect().await, b"GET /quick HTTP/1.1\r\n\r\n");
            stream.write_all(request).await.unwrap();
            assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
            idle.push(stream);
        }
        let running = tokio::spawn(ask(connect().await, "GET / HTTP/1.0", b""));
        has_begun.recv().await;
        for _ in 0..2 * MOST_CONNECTIONS {
            idle.push(connect().await);
            tokio::task::yield_now().await;
        }
        assert_eq!(idle[MOST_CONNECTIONS].read(&mut [0]).await.unwrap(), 0);
        gate.notify_one();
        assert!(running.await.unwrap().ends_with("whole"));
    }

    #[tokio::test]
    async fn a_local_change_must_come_through_the_socket_and_may_be_long() {
        let folder = tempfile::tempdir().unwrap();
        let count = async |body: bytes::Bytes| body.len().to_string();
        let address = start(folder.path(), Router::new().route("/", post(count)));
        let over_tcp = TcpStream::connect(address).await.unwrap();
        assert!(
            ask(over_tcp, "POST / HTTP/1.0", b"")
                .await
                .contains(" 403 ")
        );
        let local = || socket::connect(&folder.path().join("api.sock")).unwrap();
        let head = |bytes| format!("POST / HTTP/1.0\r\nContent-Length: {bytes}");
        let answer = ask(local(), &head(20_000_000), &vec![0; 20_000_000]).await;
        assert!(answer.ends_with("20000000"));
        let answer = ask(local(), &head(LARGEST_REQUEST_BYTES + 1), b"").await;
        assert!(answer.contains("the most is 128"));
    }
}
