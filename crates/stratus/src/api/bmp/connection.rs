//! The TCP connection to a collector. No kernel owns the service address, so this runs our own TCP.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use cluster::NodeId;
use tcp::{Event, Transmit};
use tokio::sync::mpsc;

use super::{Ask, questions};
use crate::api::Api;
use crate::api::model::CollectorState;
use crate::api::questions::Question;

/// Every path carries this, so no "too big" has to find its way to the speaker.
const MTU: u16 = 1280;
const TTL: u8 = 255;
/// With so much unacknowledged, no more is read of the tables.
const MOST_QUEUED_BYTES: u64 = 512 << 10;
/// A collector has nothing to say (RFC 7854 section 3.2). So much is ignored, and then its window stays shut.
const IGNORED_BYTES: u64 = 1024;
const DEAD_AFTER: Duration = Duration::from_secs(30);
/// An idle connection is probed so often, as the collector may have lost it without a word.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
const STALLED_AFTER: Duration = Duration::from_secs(3);
/// What has gone unanswered for so long is sent again through the next node.
const PATH_TIMEOUT: Duration = Duration::from_millis(500);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

/// What the follower hands over.
pub(super) enum Output {
    Bytes(Bytes),
    /// The bytes so far have all that the tables had at this time.
    CurrentAt(Instant),
}

pub(super) struct Connection<'a> {
    api: &'a Api,
    frames: &'a mut mpsc::Receiver<Vec<Bytes>>,
    tcp: tcp::Connection,
    /// It only reads and writes frames. Steering's port addresses them.
    port: wire::Port,
    is_open: bool,
    written: u64,
    heard_at: Instant,
    /// The node through which its frames leave.
    egress: &'a mut NodeId,
    /// Since when the collector owes an answer to what has left there.
    unanswered_since: Option<Instant>,
}

impl<'a> Connection<'a> {
    pub(super) fn new(
        api: &'a Api,
        local: SocketAddr,
        remote: SocketAddr,
        frames: &'a mut mpsc::Receiver<Vec<Bytes>>,
        egress: &'a mut NodeId,
    ) -> Self {
        let (settings, now) = (
            tcp::Settings {
                mtu: MTU,
                signed: false,
            },
            Instant::now(),
        );
        Connection {
            api,
            frames,
            tcp: tcp::Connection::connect(local, remote, rand::random(), settings, now),
            port: wire::Port::new(wire::Layout {
                mac: wire::Mac::default(),
                addresses: vec![local.ip()],
                gateways: Vec::new(),
                on_link: Vec::new(),
            }),
            is_open: false,
            written: 0,
            heard_at: now,
            egress,
            unanswered_since: None,
        }
    }

    pub(super) async fn open(&mut self) -> anyhow::Result<()> {
        while !self.is_open {
            self.flush().await?;
            let frames = self.wait().await;
            self.receive(frames).await?;
        }
        Ok(())
    }

    /// Sends `output`, and a FIN after its end, until the connection fails.
    pub(super) async fn carry(
        &mut self,
        output: &mut mpsc::Receiver<Output>,
    ) -> anyhow::Result<Infallible> {
        let began = Instant::now();
        let (mut acked, mut progress_at, mut has_ended) = (self.tcp.acked(), began, false);
        // The collector last owed no answer at `idle_at`.
        let (mut idle_at, mut probed_at) = (began, began);
        // The collector is current as of the first, and will be as of the second once it has so many bytes.
        let (mut current_at, mut next) = (None, None::<(Instant, u64)>);
        loop {
            self.flush().await?;
            let (now, newly_acked) = (Instant::now(), self.tcp.acked() - acked);
            acked += newly_acked;
            if newly_acked > 0 || acked == self.written {
                progress_at = now;
            }
            if acked == self.written && now < self.heard_at + PROBE_INTERVAL {
                idle_at = now;
            } else if acked == self.written && now >= probed_at + PROBE_INTERVAL {
                probed_at = now;
                self.tcp.nudge(now);
            }
            ensure!(
                now < self.heard_at.max(idle_at) + DEAD_AFTER,
                "it has stopped answering"
            );
            current_at = next
                .take_if(|it| it.1 <= acked)
                .map(|it| it.0)
                .or(current_at);
            self.api.note_of_collector(self.tcp.remote(), |it| {
                it.sent_bytes += newly_acked;
                it.lag_s = (now - current_at.unwrap_or(began)).as_secs_f64();
                it.state = match current_at {
                    _ if now > progress_at + STALLED_AFTER => CollectorState::Stalled,
                    None => CollectorState::Dumping,
                    Some(_) => CollectorState::Up,
                };
            });
            let has_room = !has_ended && self.written - acked < MOST_QUEUED_BYTES;
            tokio::select! {
                frames = self.wait() => self.receive(frames).await?,
                more = output.recv(), if has_room => match more {
                    Some(Output::Bytes(bytes)) => {
                        self.written += bytes.len() as u64;
                        self.tcp.send(bytes);
                    }
                    Some(Output::CurrentAt(at)) => next = next.or(Some((at, self.written))),
                    None => {
                        has_ended = true;
                        self.tcp.close();
                    }
                },
            }
        }
    }

    /// The next frames, or none when a timer is due.
    async fn wait(&mut self) -> Vec<Bytes> {
        let latest = Instant::now() + STATUS_INTERVAL;
        let deadline = self.tcp.deadline().map_or(latest, |it| it.min(latest));
        let frames = tokio::time::timeout_at(deadline.into(), self.frames.recv()).await;
        frames.ok().flatten().unwrap_or_default()
    }

    async fn receive(&mut self, frames: Vec<Bytes>) -> anyhow::Result<()> {
        let (now, mut reset) = (Instant::now(), None);
        for packet in frames
            .iter()
            .filter_map(|it| self.port.segment_in(it, true))
        {
            let segment = &packet.segment;
            if (segment.src, segment.dst) != (self.tcp.remote(), self.tcp.local())
                || !packet.verify(None)
            {
                continue;
            }
            // The collector still has the last speaker's connection, and with it that speaker's routes.
            if self.tcp.disowns(segment) {
                reset = segment.reset_reply();
            }
            (self.heard_at, self.unanswered_since) = (now, None);
            self.tcp.handle_segment(segment, now);
        }
        self.send(Vec::from_iter(reset)).await;
        self.handle_events("it refuses the connection")
    }

    fn handle_events(&mut self, why_not_opened: &'static str) -> anyhow::Result<()> {
        while let Some(event) = self.tcp.poll_event() {
            match event {
                Event::Opened(_) => {
                    self.is_open = true;
                    self.tcp.commit_open();
                    self.tcp.set_receive_limit(IGNORED_BYTES);
                }
                Event::Data(it) => self
                    .tcp
                    .commit_input(self.tcp.committed_input() + it.len() as u64),
                Event::Finished => {}
                Event::PeerFin => bail!("it closed the connection"),
                Event::Reset if self.is_open => bail!("it reset the connection"),
                Event::Reset => bail!(why_not_opened),
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> anyhow::Result<()> {
        let now = Instant::now();
        let due = Vec::from_iter(std::iter::from_fn(|| self.tcp.poll_transmit(now)));
        if !due.is_empty() {
            if self
                .unanswered_since
                .take_if(|it| now >= *it + PATH_TIMEOUT)
                .is_some()
            {
                self.change_egress().await;
            }
            // Nothing answers a bare ACK.
            let is_probing = now >= self.heard_at + PROBE_INTERVAL;
            if !self.is_open || is_probing || self.tcp.acked() < self.written {
                self.unanswered_since.get_or_insert(now);
            }
        }
        self.send(due).await;
        self.handle_events(
            "it does not answer; check that it and the service address can reach each other",
        )
    }

    /// Moving the whole connection instead would cost a dump.
    async fn change_egress(&mut self) {
        if let Some(view) = self.api.glance().await {
            let next = (view.map.in_service()).min_by_key(|&it| (it <= *self.egress, it));
            *self.egress = next.unwrap_or(*self.egress);
        }
    }

    pub(super) async fn reset(self) {
        self.send(Vec::from_iter(self.is_open.then(|| self.tcp.abort())))
            .await;
    }

    /// To TCP, a thread or a node that does not answer is ordinary loss.
    async fn send(&self, all: Vec<Transmit>) {
        let frames = Vec::from_iter(
            all.into_iter()
                .flat_map(|it| self.port.frames_to_relay(it, TTL, None)),
        );
        if frames.is_empty() {
            return;
        }
        if *self.egress == NodeId::of(&self.api.handle.name) {
            _ = questions::send(&self.api.handle, frames).await;
        } else {
            let question = Question::Bmp(Ask::Send(frames));
            self.api.try_to_ask::<bool>(*self.egress, question).await;
        }
    }
}
