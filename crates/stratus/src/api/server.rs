//! Accepting HTTP connections, so that slow or idle ones cost little and cannot shut others out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::DefaultBodyLimit;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::{debug, warn};

use super::access::{Access, guard};
use crate::links;

/// A further connection pushes the oldest out. This leaves file descriptors for the links.
const MOST_CONNECTIONS: usize = 128;
/// For the TLS handshake, and for each request's header.
const GREETING_TIME: Duration = Duration::from_secs(5);
const LARGEST_REQUEST_BYTES: usize = 16 << 20;

/// The API's socket and credentials.
pub(crate) struct Server {
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    access: Access,
}

impl Server {
    /// Off loopback this takes the node's certificate and the tokens from `certificates`.
    pub(crate) fn bind(
        address: SocketAddr,
        certificates: &Path,
        node: &str,
    ) -> anyhow::Result<Self> {
        let (tls, access) = match address.ip().is_loopback() {
            true => (None, Access::Loopback),
            false => (
                Some(tls(certificates, node)?),
                Access::tokens(certificates)?,
            ),
        };
        let listener = std::net::TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address}, this node's `api`"))?;
        Ok(Server {
            listener,
            tls,
            access,
        })
    }

    pub(super) async fn serve(self, routes: Router) -> anyhow::Result<()> {
        let guard = axum::middleware::from_fn_with_state(Arc::new(self.access), guard);
        let routes = routes.layer(DefaultBodyLimit::max(LARGEST_REQUEST_BYTES));
        let routes = routes.layer(guard);
        self.listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(self.listener)?;
        let mut open = VecDeque::<JoinHandle<()>>::new();
        loop {
            let socket = match listener.accept().await {
                Ok((socket, _)) => socket,
                Err(error) => {
                    warn!(%error, "the API cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                    continue;
                }
            };
            open.retain(|task| !task.is_finished());
            let surplus = open.len().saturating_sub(MOST_CONNECTIONS - 1);
            open.drain(..surplus).for_each(|oldest| oldest.abort());
            let connection = connection(socket, self.tls.clone(), routes.clone());
            open.push_back(tokio::spawn(async {
                if let Err(error) = connection.await {
                    debug!(%error, "an API connection failed");
                }
            }));
            // Lets the oldest close before the next is accepted.
            tokio::task::yield_now().await;
        }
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
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => http(timeout(GREETING_TIME, tls.accept(socket)).await??, routes).await,
        None => http(socket, routes).await,
    }
}

async fn http(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Router) -> anyhow::Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new());
    builder.header_read_timeout(GREETING_TIME);
    let service = TowerToHyperService::new(routes);
    Ok(builder
        .serve_connection(TokioIo::new(stream), service)
        .await?)
}
