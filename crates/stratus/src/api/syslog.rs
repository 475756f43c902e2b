//! The leader sends the cluster's events to the syslog servers. The events' log numbers them, and keeps them meanwhile.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use config::{MOST_SYSLOG_SERVERS, SyslogServer, Transport};
use control::events::syslog::message;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::{Api, lock, now};
use crate::clock::POLL_INTERVAL;

/// For a connection to be made, and for a batch to be written.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After so many datagrams the server has a millisecond to empty its socket.
const DATAGRAMS_AT_ONCE: usize = 32;

enum Connection {
    Tcp(TcpStream),
    Udp(UdpSocket, SocketAddr),
}

impl Connection {
    async fn open(server: SyslogServer) -> io::Result<Connection> {
        if server.transport == Transport::Udp {
            let any = match server.address {
                SocketAddr::V4(_) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
                SocketAddr::V6(_) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)),
            };
            return Ok(Connection::Udp(UdpSocket::bind(any).await?, server.address));
        }
        let stream = timeout(PATIENCE, TcpStream::connect(server.address)).await??;
        stream.set_nodelay(true)?;
        // What is written to a machine that has gone is lost, so that must be noticed while all is quiet.
        let keepalive = TcpKeepalive::new()
            .with_time(PATIENCE)
            .with_interval(PATIENCE);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(3 * PATIENCE))?;
        Ok(Connection::Tcp(stream))
    }

    /// A server sends nothing, so whatever can be read is the connection's end.
    fn has_ended(&self) -> bool {
        let is_quiet = |it: &TcpStream| {
            (it.try_read(&mut [0])).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
        };
        matches!(self, Connection::Tcp(stream) if !is_quiet(stream))
    }

    async fn send(&mut self, messages: Vec<String>) -> io::Result<()> {
        match self {
            Connection::Tcp(stream) => {
                let framed = messages.iter().map(|it| format!("{} {it}", it.len()));
                stream.write_all(String::from_iter(framed).as_bytes()).await
            }
            Connection::Udp(socket, address) => {
                for some in messages.chunks(DATAGRAMS_AT_ONCE) {
                    for message in some {
                        socket.send_to(message.as_bytes(), *address).await?;
                    }
                    sleep(Duration::from_millis(1)).await;
                }
                Ok(())
            }
        }
    }
}

/// Each server has a task, so that one which is down delays no other.
pub(super) fn start(api: &Api) {
    for place in 0..MOST_SYSLOG_SERVERS {
        tokio::spawn(serve(api.clone(), place));
    }
}

/// Serves whichever server has this place in the configuration.
async fn serve(api: Api, place: usize) {
    let (mut open, mut has_failed) = (None::<(SyslogServer, Connection)>, false);
    loop {
        let duty = api.syslog_duty(place).await;
        open.take_if(|(server, it)| duty.map(|it| it.0) != Some(*server) || it.has_ended());
        let Some((server, router_id)) = duty else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        if lock(&api.events).log.has_news_for(server.address) {
            let sent = api.send_to_syslog((server, router_id), &mut open).await;
            match (&sent, std::mem::replace(&mut has_failed, sent.is_err())) {
                (Err(error), false) => {
                    warn!(%error, "cannot send to the syslog server {}; the events wait", server.address)
                }
                (Ok(()), true) => info!("the syslog server {} is reached again", server.address),
                _ => {}
            }
        }
        sleep(if has_failed {
            RETRY_INTERVAL
        } else {
            POLL_INTERVAL
        })
        .await;
    }
}

impl Api {
    /// With the router's id. A cluster that only shadows another is silent here too.
    async fn syslog_duty(&self, place: usize) -> Option<(SyslogServer, Ipv4Addr)> {
        let view = self.glance().await?;
        (view.status.leader == Some(self.me()) && view.map.cluster_mode.speaks()).then_some(())?;
        let config = &self.running(&view.map).ok()?.config;
        Some((*config.syslog_servers.get(place)?, config.router.router_id))
    }

    /// A failure leaves no connection `open`, as a message may have been cut.
    async fn send_to_syslog(
        &self,
        (server, router_id): (SyslogServer, Ipv4Addr),
        open: &mut Option<(SyslogServer, Connection)>,
    ) -> io::Result<()> {
        let mut connection = match open.take() {
            Some((_, connection)) => connection,
            None => Connection::open(server).await?,
        };
        if let Some(batch) = self.number_events(server.address).await {
            let numbered = batch.events.iter().zip(batch.first..);
            let messages =
                numbered.map(|(it, number)| message(it, number, router_id, server.facility));
            if connection.has_ended() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            timeout(PATIENCE, connection.send(messages.collect())).await??;
            lock(&self.events).log.note_sent(&batch, now());
        }
        *open = Some((server, connection));
        Ok(())
    }
}
