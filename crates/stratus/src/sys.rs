//! The system calls that no safe wrapper offers. All of the program's `unsafe` is here.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    io::{self, IoSlice},
    mem,
    net::IpAddr,
    num::NonZeroU32,
    ops::RangeInclusive,
    os::fd::{AsRawFd, RawFd},
    ptr,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use mimalloc::MiMalloc;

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

/// The allocator, which can be told to give the kernel the pages of each block that is freed.
pub(crate) struct Heap;

static IS_DISCARDING: AtomicBool = AtomicBool::new(false);

/// A smaller block has no page to itself, and the allocator gives back the pages of a larger one.
const DISCARDED_BYTES: RangeInclusive<usize> = 8 << 10..=80 << 10;

impl Heap {
    /// While that is on, such a block costs a system call when it is freed, and page faults when it is used again.
    pub(crate) fn set_discarding(is_on: bool) {
        IS_DISCARDING.store(is_on, Ordering::Relaxed);
    }

    #[inline]
    fn discards(layout: Layout) -> bool {
        DISCARDED_BYTES.contains(&layout.size()) && IS_DISCARDING.load(Ordering::Relaxed)
    }
}

// SAFETY: every block comes from the one allocator, and goes back to it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the ones that are needed.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above, and the block is the caller's until the second call.
        unsafe {
            if Heap::discards(layout) {
                discard(block, layout.size());
            }
            MiMalloc.dealloc(block, layout)
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above, and those promises make the new layout valid.
        unsafe {
            if !Heap::discards(layout) {
                return MiMalloc.realloc(block, layout, size);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                ptr::copy_nonoverlapping(block, new, layout.size().min(size));
                self.dealloc(block, layout);
            }
            new
        }
    }
}

/// Frees the pages that lie wholly inside a block, but for the first, to which the allocator writes.
///
/// # Safety
/// The caller must own the block, and need none of its bytes.
#[cold]
unsafe fn discard(block: *mut u8, bytes: usize) {
    // SAFETY: it takes no pointer.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let start = (block.addr() + 1).next_multiple_of(page_bytes);
    let end = (block.addr() + bytes) / page_bytes * page_bytes;
    if start < end {
        // SAFETY: the range is inside the block, which stays mapped. A failure only leaves it resident.
        unsafe {
            libc::madvise(
                block.with_addr(start).cast(),
                end - start,
                libc::MADV_DONTNEED,
            )
        };
    }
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

/// Bug 2682.
#[test]
fn a_discarded_block_loses_its_whole_pages_and_its_neighbours_lose_nothing() {
    for (start, bytes) in [
        (0, 8 << 10),
        (4095, 8 << 10),
        (4096, 17_424),
        (77, 80 << 10),
    ] {
        let mut all = vec![1u8; 256 << 10];
        // SAFETY: the block is part of the list, for which any bytes are valid.
        unsafe { discard(all.as_mut_ptr().add(start), bytes) };
        let mut outside = all[..=start].iter().chain(&all[start + bytes..]);
        assert!(outside.all(|&byte| byte == 1));
    }
    let mut block = vec![1u8; 256 << 10];
    // SAFETY: as above.
    unsafe { discard(block.as_mut_ptr(), block.len()) };
    assert_eq!(block[128 << 10], 0);
}

#[test]
fn a_freed_block_leaves_memory_and_a_list_keeps_its_items_as_it_moves() {
    // Its neighbours keep the allocator's page in use.
    let stays_resident = |is_discarding| {
        Heap::set_discarding(is_discarding);
        let [before, freed, after] = [1u8; 3].map(|byte| vec![byte; 72 << 10]);
        let inside = std::hint::black_box(&freed).as_ptr().addr() + (4 << 10);
        // SAFETY: it takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let (page, mut state) = (inside.next_multiple_of(page_bytes), 0);
        drop(freed);
        // SAFETY: the kernel only looks the one page up, and writes one byte.
        check(unsafe { libc::mincore(ptr::without_provenance_mut(page), 1, &mut state) }).unwrap();
        std::hint::black_box([before, after]);
        state & 1 == 1
    };
    assert_eq!([false, true].map(stays_resident), [true, false]);
    let mut list = Vec::new();
    (0..50_000u32).for_each(|number| list.push(number));
    for len in [15_000, 5000, 100] {
        list.truncate(len as usize);
        list.shrink_to_fit();
        assert!(list.iter().copied().eq(0..len));
    }
    Heap::set_discarding(false);
}
