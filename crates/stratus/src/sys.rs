//! The system calls that no safe wrapper offers. All of the program's `unsafe` is here.
#![allow(unsafe_code)]

use std::{
    io::{self, IoSlice},
    mem,
    net::IpAddr,
    num::NonZeroU32,
    os::fd::{AsRawFd, RawFd},
    ptr,
    time::Duration,
};

/// The most frames that one system call moves.
pub(crate) const BATCH: usize = 64;

fn check(result: libc::c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// Kills all processes of a process group.
pub(crate) fn kill_group(leader: u32) -> io::Result<()> {
    // SAFETY: it takes no pointer.
    check(unsafe { libc::killpg(leader as libc::pid_t, libc::SIGKILL) }).map(drop)
}

/// Waits until `fd` is readable, or for `timeout`, which is not rounded to milliseconds.
pub(crate) fn wait_readable(fd: &impl AsRawFd, timeout: Duration) -> io::Result<bool> {
    Ok(wait_for_any([fd.as_raw_fd()], timeout)?[0])
}

/// Likewise for any of several, and tells which are readable.
pub(crate) fn wait_for_any<const N: usize>(
    fds: [RawFd; N],
    timeout: Duration,
) -> io::Result<[bool; N]> {
    let mut entries = fds.map(|fd| libc::pollfd {
        fd,
        events: libc::POLLIN,
        revents: 0,
    });
    let timeout = libc::timespec {
        tv_sec: timeout.as_secs() as _,
        tv_nsec: timeout.subsec_nanos() as _,
    };
    // SAFETY: both pointers are to locals that outlive the call, and there are `N` entries.
    check(unsafe { libc::ppoll(entries.as_mut_ptr(), N as _, &timeout, ptr::null()) })?;
    Ok(entries.map(|it| it.revents != 0))
}

/// Sets the calling thread's niceness. On Linux that is a property of the thread.
pub(crate) fn set_thread_niceness(niceness: i32) -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    check(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, niceness) }).map(drop)
}

/// Makes SIGTERM and SIGINT end the process at once. Their default would not end a container's first process.
pub(crate) fn exit_on_stop_signals() {
    extern "C" fn exit(_: libc::c_int) {
        // SAFETY: this call is allowed in a handler.
        unsafe { libc::_exit(0) }
    }
    let handler: extern "C" fn(libc::c_int) = exit;
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: the handler has the type that the kernel calls, and touches no memory.
        unsafe { libc::signal(signal, handler as usize) };
    }
}

/// How much memory the machine has.
pub(crate) fn memory_bytes() -> io::Result<usize> {
    // SAFETY: the structure is plain numbers, for which zero is valid.
    let mut info: libc::sysinfo = unsafe { mem::zeroed() };
    // SAFETY: the pointer is to a local that outlives the call.
    check(unsafe { libc::sysinfo(&mut info) })?;
    Ok((info.totalram as usize).saturating_mul(info.mem_unit as usize))
}

/// Sets a socket option whose value is plain data.
pub(crate) fn set_option<T: Copy>(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: T,
) -> io::Result<()> {
    let (pointer, len) = ((&raw const value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel reads at most `len` bytes, which is the size of `value`.
    check(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, len) }).map(drop)
}

/// Makes a TCP socket sign what it sends to `peer`, and demand the same (RFC 2385).
pub(crate) fn sign_with_md5(socket: &impl AsRawFd, peer: IpAddr, key: &[u8]) -> io::Result<()> {
    /// The kernel's `tcp_md5sig`.
    #[derive(Clone, Copy)]
    #[repr(C)]
    struct Key {
        family: u16,
        /// The rest of a `sockaddr_storage`.
        address: [u8; 126],
        flags: u16,
        len: u16,
        interface: i32,
        key: [u8; 80],
    }
    let (family, at, octets) = match peer {
        IpAddr::V4(peer) => (libc::AF_INET, 2, peer.octets().to_vec()),
        IpAddr::V6(peer) => (libc::AF_INET6, 6, peer.octets().to_vec()),
    };
    let value = Key {
        family: family as u16,
        address: std::array::from_fn(|i| *octets.get(i.wrapping_sub(at)).unwrap_or(&0)),
        flags: 0,
        len: key.len() as u16,
        interface: 0,
        key: std::array::from_fn(|i| *key.get(i).unwrap_or(&0)),
    };
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG, value)
}

/// Reads a socket option whose value is so many words.
pub(crate) fn get_option<const WORDS: usize>(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
) -> io::Result<[u32; WORDS]> {
    let mut value = [0; WORDS];
    let (pointer, mut len) = (
        (&raw mut value).cast(),
        size_of_val(&value) as libc::socklen_t,
    );
    // SAFETY: the kernel writes at most `len` bytes, which is the size of `value`.
    check(unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, pointer, &mut len) })?;
    Ok(value)
}

/// Replaces the program of the fanout group that `socket` is in. This waits until no processor
/// runs the old one.
pub(crate) fn set_fanout_program(
    socket: &impl AsRawFd,
    program: &[libc::sock_filter],
) -> io::Result<()> {
    let program = libc::sock_fprog {
        len: u16::try_from(program.len()).map_err(io::Error::other)?,
        // The kernel only reads it, and only during the call.
        filter: program.as_ptr().cast_mut(),
    };
    set_option(socket, libc::SOL_PACKET, libc::PACKET_FANOUT_DATA, program)
}

/// Makes a packet socket send on one interface, and receive that `protocol` there. Zero is none.
pub(crate) fn bind_to_interface(
    socket: &impl AsRawFd,
    index: i32,
    protocol: i32,
) -> io::Result<()> {
    let address = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: (protocol as u16).to_be(),
        sll_ifindex: index,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    };
    let len = size_of_val(&address) as libc::socklen_t;
    // SAFETY: the kernel reads `len` bytes, which is the size of `address`.
    check(unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), len) }).map(drop)
}

/// The index of a packet socket's interface, or -1 once that has been deleted.
pub(crate) fn bound_interface(socket: &impl AsRawFd) -> io::Result<i32> {
    // SAFETY: `sockaddr_ll` is plain data, for which zeros are valid.
    let mut address: libc::sockaddr_ll = unsafe { mem::zeroed() };
    let mut len = size_of_val(&address) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes, which is the size of `address`.
    check(unsafe { libc::getsockname(socket.as_raw_fd(), (&raw mut address).cast(), &mut len) })?;
    Ok(address.sll_ifindex)
}

/// Makes the file descriptor of `old` one for `new`, in one step for all threads that use it.
pub(crate) fn replace_socket(old: &socket2::Socket, new: &socket2::Socket) -> io::Result<()> {
    // SAFETY: both descriptors are open, and stay sockets that their owners close.
    check(unsafe { libc::dup3(new.as_raw_fd(), old.as_raw_fd(), libc::O_CLOEXEC) }).map(drop)
}

/// What the kernel says about a network interface.
#[derive(Clone, Copy)]
pub(crate) struct Interface {
    pub(crate) index: i32,
    pub(crate) mac: [u8; 6],
    pub(crate) mtu: i32,
    /// Up, and with a carrier.
    pub(crate) running: bool,
}

fn request_about(interface: &str) -> io::Result<libc::ifreq> {
    if interface.len() >= libc::IFNAMSIZ {
        return Err(io::Error::other("the name is too long"));
    }
    // SAFETY: `ifreq` is plain data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { mem::zeroed() };
    for (to, from) in request.ifr_name.iter_mut().zip(interface.bytes()) {
        *to = from as libc::c_char;
    }
    Ok(request)
}

/// The speed that an interface states, in Mbit/s, unless its driver makes one up.
pub(crate) fn link_speed(socket: &impl AsRawFd, name: &str) -> Option<NonZeroU32> {
    const GET_SETTINGS: u8 = 1;
    const GET_DRIVER: u8 = 3;
    /// These carry far more than they state.
    const VIRTUAL: [&str; 7] = [
        "veth", "tun", "bridge", "e1000", "8139cp", "pcnet32", "vmxnet3",
    ];
    let ask = |question: u8| {
        let (mut request, mut answer) = (request_about(name).ok()?, [0_u8; 256]);
        answer[..4].copy_from_slice(&u32::from(question).to_ne_bytes());
        request.ifr_ifru.ifru_data = answer.as_mut_ptr().cast();
        // SAFETY: for these two questions the kernel writes 44 and 196 bytes, which `answer` has.
        let result =
            unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
        (result == 0).then_some(answer)
    };
    let settings = ask(GET_SETTINGS)?;
    let half = |at: usize| u32::from(u16::from_ne_bytes([settings[at], settings[at + 1]]));
    let speed = NonZeroU32::new(half(28) << 16 | half(12)).filter(|&it| it != NonZeroU32::MAX)?;
    let driver = ask(GET_DRIVER)?;
    let driver = driver[4..].split(|&it| it == 0).next()?;
    (!VIRTUAL.iter().any(|it| it.as_bytes() == driver)).then_some(speed)
}

/// Looks an interface up by name. Any socket will do to ask through.
pub(crate) fn interface(socket: &impl AsRawFd, name: &str) -> io::Result<Interface> {
    let ask = |question| {
        let mut request = request_about(name)?;
        // SAFETY: each of the questions below reads and writes one `ifreq`.
        check(unsafe { libc::ioctl(socket.as_raw_fd(), question as _, &mut request) })?;
        io::Result::Ok(request.ifr_ifru)
    };
    // SAFETY: each field is read from the answer to the question that fills it.
    unsafe {
        let address = ask(libc::SIOCGIFHWADDR)?.ifru_hwaddr.sa_data;
        Ok(Interface {
            index: ask(libc::SIOCGIFINDEX)?.ifru_ifindex,
            mac: std::array::from_fn(|i| address[i] as u8),
            mtu: ask(libc::SIOCGIFMTU)?.ifru_mtu,
            running: i32::from(ask(libc::SIOCGIFFLAGS)?.ifru_flags) & libc::IFF_RUNNING != 0,
        })
    }
}

fn empty_headers() -> [libc::mmsghdr; BATCH] {
    // SAFETY: `mmsghdr` is plain data, for which zeros are valid.
    unsafe { mem::zeroed() }
}

/// Receives frames into the `slot`-byte parts of `buffer`, and returns how many came.
/// `lengths` gets each frame's whole length, which is above `slot` if it was cut short.
pub(crate) fn receive_many(
    socket: &impl AsRawFd,
    buffer: &mut [u8],
    slot: usize,
    lengths: &mut [usize; BATCH],
) -> io::Result<usize> {
    let mut headers = empty_headers();
    let mut parts = [libc::iovec {
        iov_base: ptr::null_mut(),
        iov_len: slot,
    }; BATCH];
    let mut count = 0;
    let slots = buffer.chunks_exact_mut(slot);
    for ((header, part), bytes) in headers.iter_mut().zip(&mut parts).zip(slots) {
        part.iov_base = bytes.as_mut_ptr().cast();
        header.msg_hdr.msg_iov = part;
        header.msg_hdr.msg_iovlen = 1;
        count += 1;
    }
    let (fd, flags) = (socket.as_raw_fd(), libc::MSG_TRUNC as _);
    // SAFETY: the first `count` headers each name one part of `buffer`, which we hold exclusively.
    let received =
        check(unsafe { libc::recvmmsg(fd, headers.as_mut_ptr(), count, flags, ptr::null_mut()) })?;
    for (length, header) in lengths.iter_mut().zip(&headers[..received]) {
        *length = header.msg_len as usize;
    }
    Ok(received)
}

/// Sends up to [`BATCH`] frames, each gathered from its parts, and returns how many went.
pub(crate) fn send_many<'a>(
    socket: &impl AsRawFd,
    frames: impl Iterator<Item = &'a [IoSlice<'a>]>,
) -> io::Result<usize> {
    let mut headers = empty_headers();
    let mut count = 0;
    for (header, parts) in headers.iter_mut().zip(frames) {
        header.msg_hdr.msg_iov = parts.as_ptr().cast_mut().cast();
        header.msg_hdr.msg_iovlen = parts.len() as _;
        count += 1;
    }
    // SAFETY: `IoSlice` has the layout of `iovec`, the parts outlive the call, and are only read.
    check(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), count, 0) })
}
