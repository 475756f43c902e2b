//! Simulated peers, in processes of their own on kernel TCP.
//!
//! The peers are kept stupid so that they are cheap: they play ready-made scripts and record what
//! comes back. The lab drives each hosting process with orders over a pipe, and collects the
//! recordings when the network has gone quiet.

mod host;
mod queue;
mod recording;
mod script;
mod session;
mod sys;

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, anyhow};
use rig::Namespace;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use host::serve;
pub(crate) use queue::{Drain, drained_us};
pub(crate) use recording::{Ack, Messages, Recording, Trace};
pub(crate) use script::{Cue, Departure, Script};
pub(crate) use session::Identity;
pub(crate) use sys::{cpu_us, now_us, sign, unacknowledged, use_labs_congestion_control};

/// A peer's index in the list of all peers.
pub(crate) type PeerId = u16;

/// What the lab asks of a hosting process.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    Listen(SocketAddr),
    Open(Vec<Identity>),
    Close(Vec<PeerId>),
    /// The peer ends its session on purpose, and soon opens another.
    HangUp(PeerId),
    /// Scripts, each with the peers that will play it after `Start`.
    Load(Vec<(Vec<PeerId>, Arc<Script>)>),
    Start {
        at_us: u64,
    },
    /// The most bytes that each of these peers reads in a second.
    LimitReading(Vec<(PeerId, Option<usize>)>),
    Report,
    HandOver,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    status: Status,
    recording: Recording,
}

/// Counts of sessions, and what they received since the last hand-over.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) down: usize,
    pub(crate) lost: usize,
    /// Of scripts, not yet acknowledged.
    pub(crate) bytes_left: usize,
    /// Stopped in mid-message with all else acknowledged.
    pub(crate) held: usize,
    pub(crate) update_bytes: u64,
    pub(crate) last_update_us: u64,
    /// The same without the peers that always read slowly.
    pub(crate) last_prompt_update_us: u64,
    /// Processor time of the hosting processes since they started.
    pub(crate) cpu_us: u64,
}

impl Status {
    pub(crate) fn and(mut self, other: Self) -> Self {
        self.down += other.down;
        self.lost += other.lost;
        self.bytes_left += other.bytes_left;
        self.cpu_us += other.cpu_us;
        self.held += other.held;
        self.update_bytes += other.update_bytes;
        self.last_update_us = self.last_update_us.max(other.last_update_us);
        self.last_prompt_update_us = self.last_prompt_update_us.max(other.last_prompt_update_us);
        self
    }
}

/// A set of hosting processes.
pub(crate) struct Hosts(Vec<Child>);

impl Hosts {
    /// Starts `count` copies of this program in a namespace, each to run [`serve`].
    pub(crate) fn start(count: usize, namespace: &Namespace) -> Result<Self> {
        let mut hosts = Self(Vec::new());
        for _ in 0..count {
            // By this path, a rebuild in mid-run cannot swap the program.
            let mut command = Command::new("/proc/self/exe");
            command.arg0("stratus-lab").arg("host-peers");
            command.stdin(Stdio::piped()).stdout(Stdio::piped());
            hosts.0.push(namespace.spawn(command)?);
        }
        Ok(hosts)
    }

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// Gives each host the order made for its index, and sums up their status.
    pub(crate) fn order(&mut self, order: impl Fn(usize) -> Order + Sync) -> Result<Status> {
        let all = self.ask(order)?.into_iter().map(|reply| reply.status);
        Ok(all.fold(Status::default(), Status::and))
    }

    pub(crate) fn collect(&mut self) -> Result<Vec<Recording>> {
        Ok(self
            .ask(|_| Order::HandOver)?
            .into_iter()
            .map(|reply| reply.recording)
            .collect())
    }

    fn ask(&mut self, order: impl Fn(usize) -> Order + Sync) -> Result<Vec<Reply>> {
        let ask = |index, child: &mut Child| -> Result<Reply> {
            write_frame(child.stdin.as_mut().context("no pipe")?, &order(index))?;
            read_frame(child.stdout.as_mut().context("no pipe")?)
        };
        thread::scope(|scope| {
            let hosts = self.0.iter_mut().enumerate();
            let calls: Vec<_> = hosts
                .map(|(i, child)| scope.spawn(move || ask(i, child)))
                .collect();
            let replies = calls
                .into_iter()
                .map(|call| call.join().map_err(|_| anyhow!("a panic"))?);
            replies
                .collect::<Result<_>>()
                .context("a process for simulated peers has ended")
        })
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        // A host ends by itself when its input closes.
        self.0.iter_mut().for_each(|child| drop(child.stdin.take()));
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}

pub(crate) fn write_frame(pipe: &mut impl Write, value: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(value)?;
    pipe.write_all(&(bytes.len() as u64).to_le_bytes())?;
    pipe.write_all(&bytes)?;
    Ok(pipe.flush()?)
}

pub(crate) fn read_frame<T: DeserializeOwned>(pipe: &mut impl Read) -> Result<T> {
    let mut length = [0; 8];
    pipe.read_exact(&mut length)?;
    // Memory is taken as the bytes come, as the length may be another machine's word.
    let mut bytes = Vec::new();
    pipe.take(u64::from_le_bytes(length))
        .read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
