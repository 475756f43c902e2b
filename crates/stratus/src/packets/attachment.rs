//! Moves a node's packet sockets to an interface that has been deleted and created again.
//!
//! A member of a fanout group cannot be bound twice, so the queues are opened anew. Each takes the
//! file descriptor of the one that it replaces, and so no thread has to stop for it.

use std::{
    io,
    os::fd::AsRawFd,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use socket2::Socket;
use tracing::{info, warn};

use crate::{filter::Queue, queues, spawn, sys};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// All of a node's sockets on the peer-facing interface.
pub(super) struct Attachment {
    name: String,
    /// In the order of [`queues::open`]. None may be cloned, as the clone would keep the old socket.
    queues: Vec<Arc<Socket>>,
    sender: Arc<Socket>,
    readers: Mutex<Vec<Reader>>,
    is_moving: AtomicBool,
}

/// A thread's queues, which have one token each from the first on.
struct Reader {
    registry: Registry,
    first: Token,
    queues: Vec<Arc<Socket>>,
}

impl Attachment {
    pub(super) fn new(name: &str, queues: Vec<Arc<Socket>>, sender: Arc<Socket>) -> Self {
        Attachment {
            name: name.to_owned(),
            queues,
            sender,
            readers: Mutex::default(),
            is_moving: AtomicBool::new(false),
        }
    }

    /// Registers these queues, and those that will replace them.
    pub(super) fn register(
        &self,
        registry: &Registry,
        first: Token,
        queues: Vec<Arc<Socket>>,
    ) -> io::Result<()> {
        let registry = registry.try_clone()?;
        let reader = Reader {
            registry,
            first,
            queues,
        };
        reader.register()?;
        self.readers.lock().unwrap().push(reader);
        Ok(())
    }

    /// Whether the sockets are on the interface with this index. If not, they begin to move there.
    pub(super) fn follow(self: &Arc<Self>, index: i32) -> io::Result<bool> {
        if self.is_moving.load(Ordering::Acquire) {
            return Ok(false);
        }
        // The kernel is asked, because a new interface can have the index of the old.
        if sys::bound_interface(&*self.queues[0])? == index {
            return Ok(true);
        }
        self.is_moving.store(true, Ordering::Release);
        let this = self.clone();
        // The kernel takes many milliseconds for each socket, which no worker can spare.
        spawn("interface", move || {
            let old = loop {
                match this.reopen() {
                    Ok(old) => break old,
                    Err(error) => warn!("{error:#}"),
                }
                std::thread::sleep(RETRY_AFTER);
            };
            info!(
                "interface {} was replaced, and the new one is in use",
                this.name
            );
            this.is_moving.store(false, Ordering::Release);
            drop(old);
            Ok(())
        })?;
        Ok(false)
    }

    /// Returns the old queues, which are slow to close.
    fn reopen(&self) -> anyhow::Result<Vec<Socket>> {
        let (interface, inlets) = queues::open(&self.name, self.queues.len() - Queue::ALL.len())?;
        let mut old = Vec::new();
        for (queue, new) in self.queues.iter().zip(&inlets) {
            old.push(queue.try_clone()?);
            sys::replace_socket(queue, &new.socket)?;
        }
        sys::bind_to_interface(&*self.sender, interface.index, 0)?;
        // It would report the old interface's end in place of sending its next frame.
        self.sender.take_error()?;
        (self.readers.lock().unwrap().iter()).try_for_each(Reader::register)?;
        Ok(old)
    }
}

impl Reader {
    fn register(&self) -> io::Result<()> {
        for (queue, token) in self.queues.iter().zip(self.first.0..) {
            let mut source = SourceFd(&queue.as_raw_fd());
            (self.registry).register(&mut source, Token(token), Interest::READABLE)?;
        }
        Ok(())
    }
}
