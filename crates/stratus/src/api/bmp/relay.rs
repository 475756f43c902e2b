//! Passing the collectors' segments to their speaker.
//!
//! They have a packet socket of their own, which is read at a bounded rate, and the node's other sockets
//! drop them in the kernel. So a flood costs only BMP itself (P6).

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use cluster::NodeId;
use config::Config;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Ask;
use crate::api::Api;
use crate::api::questions::Question;

const FRAME_BYTES: usize = 2048;
const BATCH_BYTES: usize = 16 << 10;
/// The rest after each KiB, which keeps a flood below 4 MB/s.
const REST: Duration = Duration::from_micros(250);
const REOPEN_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq)]
pub(super) struct Order {
    interface: String,
    collectors: Vec<IpAddr>,
    speaker: NodeId,
}

impl Order {
    /// None if there is nothing to pass on.
    pub(super) fn new(me: &str, config: &Config, speaker: NodeId) -> Option<Order> {
        config.collectors.first()?;
        Some(Order {
            interface: config
                .nodes
                .iter()
                .find(|it| it.name == me)?
                .interface
                .clone(),
            collectors: config.collectors.iter().map(|it| it.address.ip()).collect(),
            speaker,
        })
    }
}

pub(super) async fn run(api: Api, mut orders: watch::Receiver<Option<Order>>) {
    while let Ok(Some(order)) = orders.wait_for(Option::is_some).await.map(|it| it.clone()) {
        tokio::select! {
            _ = orders.changed() => {}
            Err(error) = pass_on(&api, &order) => {
                tracing::warn!("cannot hear BMP collectors on {}: {error}", order.interface);
                sleep(REOPEN_AFTER).await;
            }
        }
    }
}

async fn pass_on(api: &Api, order: &Order) -> io::Result<Infallible> {
    let program = crate::filter::of_collectors(&order.collectors);
    let socket = crate::queues::open_filtered(&order.interface, &program)?;
    // To tokio it is a source of datagrams like any other.
    let (socket, mut frame) = (UdpSocket::from_std(socket.into())?, [0; FRAME_BYTES]);
    loop {
        while timeout(REOPEN_AFTER, socket.readable()).await.is_err() {
            if crate::sys::bound_interface(&socket)? < 0 {
                return Err(io::Error::other("the interface was deleted"));
            }
        }
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES {
            match socket.try_recv(&mut frame) {
                Ok(len) => {
                    frames.push(Bytes::copy_from_slice(&frame[..len]));
                    bytes += len;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        api.try_to_ask::<bool>(order.speaker, Question::Bmp(Ask::Frames(frames)))
            .await;
        if bytes >= 1024 {
            sleep(REST * (bytes / 1024) as u32).await;
        }
    }
}
