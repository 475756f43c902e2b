//! What the simulated peers ask of the kernel and the standard library lacks.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;

/// Microseconds on a clock that all processes of this machine share.
pub(crate) fn now_us() -> u64 {
    read_us(libc::CLOCK_MONOTONIC)
}

/// The processor time that this process has used.
pub(super) fn cpu_us() -> u64 {
    read_us(libc::CLOCK_PROCESS_CPUTIME_ID)
}

fn read_us(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid place for the result, and both clocks always exist.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// How many of the bytes written to a TCP socket the other end has not acknowledged yet.
pub(super) fn unacknowledged(socket: &impl AsRawFd) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: this request writes one `int`, and `count` is one.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut count) } {
        0 => Ok(count as usize),
        _ => Err(io::Error::last_os_error()),
    }
}
