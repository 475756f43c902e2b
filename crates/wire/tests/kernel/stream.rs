//! The bytes that every test stream carries, and the kernel's side of sending and checking them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;

use bytes::Bytes;

/// A prime, so that no misplacement by a round number goes unseen.
const PERIOD: u64 = 262_139;

static PATTERN: LazyLock<Bytes> = LazyLock::new(|| {
    (0..PERIOD)
        .map(|at| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
});

/// The stream from `start` to `end`, in pieces.
pub(crate) fn pieces(mut start: u64, end: u64) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let (at, len) = (start % PERIOD, (end - start).min(PERIOD - start % PERIOD));
        start += len;
        (len > 0).then(|| PATTERN.slice(at as usize..(at + len) as usize))
    })
}

pub(crate) fn check(start: u64, mut data: &[u8]) {
    for piece in pieces(start, start + data.len() as u64) {
        data = data
            .strip_prefix(&piece[..])
            .expect("wrong bytes in the stream");
    }
}

pub(crate) fn write(mut socket: &TcpStream, len: u64) {
    pieces(0, len).for_each(|piece| socket.write_all(&piece).unwrap());
    socket.shutdown(Shutdown::Write).unwrap();
}

pub(crate) fn read(mut socket: &TcpStream, len: u64) {
    let (mut buffer, mut received) = (vec![0; 256 << 10], 0);
    while let count @ 1.. = socket.read(&mut buffer).unwrap() {
        check(received, &buffer[..count]);
        received += count as u64;
    }
    assert_eq!(received, len);
}
