//! The filter thread keeps the kernel's program in step with the peers and their connections.
//!
//! The kernel takes tens of milliseconds to retire a program, which no other thread can spare.
//! Until the new one is in force, frames reach the other reader, who deals with them all the same.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use node::FilterSpec;
use socket2::Socket;

use crate::{
    filter::Rules,
    pulse,
    reactor::{Mailbox, Reactor},
    spawn, sys,
};

const OVERFLOW_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// `trusted` are the sockets of the queues for trusted connections. Returns where to send each spec.
pub(crate) fn start(trusted: Vec<Arc<Socket>>, groups: usize) -> io::Result<Mailbox<FilterSpec>> {
    let mut reactor = Reactor::<FilterSpec>::new("filter")?;
    let mailbox = reactor.mailbox();
    spawn("filter", move || {
        let (mut inbox, mut rules) = (Vec::new(), Rules::default());
        let mut renewal = Renewal::default();
        loop {
            let deadline = pulse::FILTER.beat(Instant::now() + OVERFLOW_CHECK_INTERVAL);
            reactor.wait(deadline, &mut inbox)?;
            // A flood may pass the Bloom filter by chance. With another seed it will not.
            let mut is_due = false;
            for socket in &trusted {
                let [_, dropped] =
                    sys::get_option(socket, libc::SOL_PACKET, libc::PACKET_STATISTICS)?;
                is_due |= dropped > 0;
            }
            if let Some(spec) = inbox.drain(..).next_back() {
                (rules, is_due) = (Rules::of(&spec, groups), true);
            }
            renewal.run(is_due, || {
                sys::set_fanout_program(&trusted[0], &rules.program(rand::random()))
            });
        }
    })?;
    Ok(mailbox)
}

/// The kernel may lack memory for a moment, and the next spec may be days away.
#[derive(Default)]
struct Renewal {
    has_failed: bool,
}

impl Renewal {
    fn run(&mut self, is_due: bool, install: impl FnOnce() -> io::Result<()>) {
        if !is_due && !self.has_failed {
            return;
        }
        let failure = install().err();
        self.has_failed = failure.is_some();
        if let Some(error) = failure.filter(|_| is_due) {
            tracing::warn!(%error, "cannot renew the packet filter, so new peers may not get through");
        }
    }
}

#[test]
fn a_program_that_the_kernel_refused_is_offered_until_it_is_taken() {
    let (mut renewal, mut offers) = (Renewal::default(), 0);
    for turn in 0..9 {
        renewal.run(turn == 1, || {
            offers += 1;
            match offers {
                ..3 => Err(io::ErrorKind::OutOfMemory.into()),
                _ => Ok(()),
            }
        });
    }
    assert_eq!(offers, 3);
}
