//! The porter thread hands on the frames that come in at this node's doors for other nodes.
//!
//! Those are nearly all the frames that a door gets: every client acknowledges every pass. The
//! kernel's filter gives them to this thread's socket, so they neither take the worker's time nor
//! wait for the end of its step.

use std::{
    io,
    time::{Duration, Instant},
};

use mio::Token;
use node::Signposts;

use crate::{
    packets::PacketSocket,
    reactor::{Mailbox, Reactor},
    spawn,
};

const IDLE_WAIT: Duration = Duration::from_secs(60);

/// Returns where to send each new map's signposts.
pub(crate) fn start(mut packets: PacketSocket) -> io::Result<Mailbox<Signposts>> {
    let mut reactor = Reactor::<Signposts>::new("porter")?;
    let mailbox = reactor.mailbox();
    packets.register(reactor.registry(), Token(0))?;
    spawn("porter", move || {
        let (mut signposts, mut inbox, mut frames) = (Signposts::default(), Vec::new(), Vec::new());
        loop {
            let deadline = packets.deadline();
            reactor.wait(deadline.unwrap_or(Instant::now() + IDLE_WAIT), &mut inbox)?;
            if let Some(newest) = inbox.drain(..).next_back() {
                signposts = newest;
                packets.sort(|slot| signposts.points_away(slot))?;
            }
            packets.mark_readable();
            packets.receive(|frame| frames.extend(signposts.hand_on(frame)));
            let mut frames = frames.drain(..);
            packets.send(|_| frames.next());
        }
    })?;
    Ok(mailbox)
}
