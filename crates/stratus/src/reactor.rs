//! How a thread sleeps: on its sockets, on its mailbox, and until a deadline.
//!
//! Other threads leave letters in the mailbox. That costs them a system call only if the reader is
//! asleep, so two busy threads talk through memory alone.

use std::{
    io, mem,
    os::fd::AsRawFd,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use mio::{Events, Poll, Registry, Token, Waker};
use socket2::Socket;

use crate::sys;

const MAILBOX: Token = Token(usize::MAX);

/// A reader with this many letters unread is not slow but stuck.
const MAX_LETTERS: usize = 1 << 18;

/// `epoll_wait` rounds up to milliseconds, which matters only for waits shorter than this.
const SHORT_WAIT: Duration = Duration::from_millis(5);

struct Letters<T> {
    queue: Vec<T>,
    /// What those hold that were [weighed](Mailbox::weigh).
    bytes: usize,
    reader_asleep: bool,
}

struct Shared<T> {
    letters: Mutex<Letters<T>>,
    waker: Waker,
    reader: &'static str,
}

impl<T> Shared<T> {
    fn letters(&self) -> MutexGuard<'_, Letters<T>> {
        self.letters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The writing end of a thread's mailbox.
pub(crate) struct Mailbox<T>(Arc<Shared<T>>);

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Mailbox<T> {
    /// Leaves a letter. None may be lost, so a full mailbox ends the process, which the cluster survives.
    pub(crate) fn send(&self, letter: T) {
        self.deliver(letter, true);
    }

    /// Like [`Mailbox::send`], for a letter that can wait until the reader wakes for something else.
    pub(crate) fn send_quietly(&self, letter: T) {
        self.deliver(letter, false);
    }

    /// Counts `bytes` for a letter that is about to be sent. Returns how many then wait for the reader.
    pub(crate) fn weigh(&self, bytes: usize) -> usize {
        let mut letters = self.0.letters();
        letters.bytes += bytes;
        letters.bytes
    }

    fn deliver(&self, letter: T, wake: bool) {
        let mut letters = self.0.letters();
        if letters.queue.len() >= MAX_LETTERS {
            crate::die(format_args!("the {} thread is stuck", self.0.reader));
        }
        letters.queue.push(letter);
        let asleep = wake && mem::take(&mut letters.reader_asleep);
        drop(letters);
        if asleep && let Err(error) = self.0.waker.wake() {
            crate::die(format_args!("cannot wake {}: {error}", self.0.reader));
        }
    }
}

/// One thread's epoll set and the reading end of its mailbox.
pub(crate) struct Reactor<T> {
    poll: Poll,
    events: Events,
    shared: Arc<Shared<T>>,
}

impl<T> Reactor<T> {
    pub(crate) fn new(reader: &'static str) -> io::Result<Self> {
        let poll = Poll::new()?;
        let shared = Arc::new(Shared {
            letters: Mutex::new(Letters {
                queue: Vec::new(),
                bytes: 0,
                reader_asleep: false,
            }),
            waker: Waker::new(poll.registry(), MAILBOX)?,
            reader,
        });
        let events = Events::with_capacity(256);
        Ok(Self {
            poll,
            events,
            shared,
        })
    }

    pub(crate) fn mailbox(&self) -> Mailbox<T> {
        Mailbox(self.shared.clone())
    }

    pub(crate) fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until there is input or `deadline` comes, if there is one. Moves the messages into the empty `inbox`.
    pub(crate) fn wait(
        &mut self,
        deadline: impl Into<Option<Instant>>,
        inbox: &mut Vec<T>,
    ) -> io::Result<()> {
        self.sleep(deadline.into(), None, inbox)
    }

    /// Like [`Self::wait`], but a socket that is not registered may end the sleep too.
    pub(crate) fn wait_with(
        &mut self,
        socket: Option<&Socket>,
        deadline: Instant,
        inbox: &mut Vec<T>,
    ) -> io::Result<()> {
        self.sleep(Some(deadline), socket, inbox)
    }

    fn sleep(
        &mut self,
        deadline: Option<Instant>,
        socket: Option<&Socket>,
        inbox: &mut Vec<T>,
    ) -> io::Result<()> {
        let mut timeout = deadline.map(|at| at.saturating_duration_since(Instant::now()));
        if timeout != Some(Duration::ZERO) {
            let mut letters = self.shared.letters();
            letters.reader_asleep = letters.queue.is_empty();
            if !letters.reader_asleep {
                timeout = Some(Duration::ZERO);
            }
        }
        self.events.clear();
        let mut polled = match timeout {
            Some(timeout) => self.poll_for(timeout, socket),
            None => self.poll.poll(&mut self.events, None),
        };
        // Waking from a pause interrupts the wait. Input must still be seen before timers run.
        while matches!(&polled, Err(error) if error.kind() == io::ErrorKind::Interrupted) {
            polled = self.poll_for(Duration::ZERO, None);
        }
        let mut letters = self.shared.letters();
        (letters.reader_asleep, letters.bytes) = (false, 0);
        mem::swap(&mut letters.queue, inbox);
        polled
    }

    fn poll_for(&mut self, timeout: Duration, socket: Option<&Socket>) -> io::Result<()> {
        let has_events = match socket {
            Some(socket) => {
                sys::wait_for_any([self.poll.as_raw_fd(), socket.as_raw_fd()], timeout)?[0]
            }
            None if timeout.is_zero() || timeout >= SHORT_WAIT => {
                return self.poll.poll(&mut self.events, Some(timeout));
            }
            None => sys::wait_readable(&self.poll, timeout)?,
        };
        match has_events {
            true => self.poll.poll(&mut self.events, Some(Duration::ZERO)),
            false => Ok(()),
        }
    }

    /// The sockets that the last wait found ready.
    pub(crate) fn events(&self) -> impl Iterator<Item = &mio::event::Event> {
        self.events.iter().filter(|event| event.token() != MAILBOX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_letter_is_slept_through() {
        let (mut here, mut there) = (Reactor::new("a").unwrap(), Reactor::new("b").unwrap());
        let (to_here, to_there) = (here.mailbox(), there.mailbox());
        let deadline = Instant::now() + Duration::from_secs(60);
        let rally = move |reactor: &mut Reactor<u32>, other: Mailbox<u32>| {
            for round in 0..5000 {
                other.send(round);
                let mut inbox = Vec::new();
                while inbox.last().is_none_or(|&seen| seen < round) {
                    reactor.wait(deadline, &mut inbox).unwrap();
                    assert!(Instant::now() < deadline);
                    if inbox.last() == Some(&(round + 1)) {
                        reactor.mailbox().send(round + 1);
                    }
                }
            }
        };
        let other = std::thread::spawn(move || rally(&mut there, to_here));
        rally(&mut here, to_there);
        other.join().unwrap();
    }
}
