//! What the simulated peers ask of the kernel and the standard library lacks.

#![allow(unsafe_code)]

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

/// Microseconds on a clock that all processes of this machine share.
pub(crate) fn now_us() -> u64 {
    read_us(libc::CLOCK_MONOTONIC)
}

/// The processor time that this process has used.
pub(crate) fn cpu_us() -> u64 {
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
pub(crate) fn unacknowledged(socket: &impl AsRawFd) -> io::Result<usize> {
    queued(socket, libc::TIOCOUTQ)
}

/// How many bytes a TCP socket holds for its reader.
pub(crate) fn unread(socket: &impl AsRawFd) -> io::Result<usize> {
    queued(socket, libc::FIONREAD)
}

fn queued(socket: &impl AsRawFd, request: libc::Ioctl) -> io::Result<usize> {
    let mut count: libc::c_int = 0;
    // SAFETY: both requests write one `int`, and `count` is one.
    match unsafe { libc::ioctl(socket.as_raw_fd(), request, &mut count) } {
        0 => Ok(count as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has the kernel sign and check all that a TCP socket exchanges with `remote` (RFC 2385).
pub(crate) fn sign(socket: &impl AsRawFd, remote: Ipv4Addr, key: &str) -> io::Result<()> {
    // The kernel's `tcp_md5sig`: a socket address in 128 bytes, the key's length at 130, the key at 136.
    let mut request = [0_u8; 216];
    request[..2].copy_from_slice(&(libc::AF_INET as u16).to_ne_bytes());
    request[4..8].copy_from_slice(&remote.octets());
    request[130..132].copy_from_slice(&(key.len() as u16).to_ne_bytes());
    request[136..][..key.len()].copy_from_slice(key.as_bytes());
    let (socket, bytes, length) = (
        socket.as_raw_fd(),
        request.as_ptr().cast(),
        request.len() as u32,
    );
    // SAFETY: the kernel reads `length` bytes, and `request` has them.
    match unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG, bytes, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Under `routed` steering the route to the service address is a router's own, and names no congestion
/// control. A socket that may not choose has that of its route.
pub(crate) fn use_labs_congestion_control(socket: &socket2::Socket) {
    _ = socket.set_tcp_congestion(rig::congestion_control().as_bytes());
}
