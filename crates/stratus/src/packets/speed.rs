//! The thread that reads the NIC's speed. That may wait for a lock which any program on the machine can hold.

use std::{io, num::NonZeroU32, time::Duration};

use socket2::{Domain, Socket, Type};

use crate::{spawn, sys};

const READ_EVERY: Duration = Duration::from_secs(1);

/// Calls `tell` whenever the speed that `interface` states has changed.
pub(super) fn watch(
    interface: String,
    tell: impl Fn(Option<NonZeroU32>) + Send + 'static,
) -> io::Result<()> {
    let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
    spawn("speed", move || {
        let mut told = None;
        loop {
            let mbit_s = sys::link_speed(&socket, &interface);
            if std::mem::replace(&mut told, mbit_s) != mbit_s {
                tell(mbit_s);
            }
            std::thread::sleep(READ_EVERY);
        }
    })
}
