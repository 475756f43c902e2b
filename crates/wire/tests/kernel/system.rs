//! A private network, and the few system calls that the standard library lacks.
#![allow(unsafe_code)]

use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::time::Duration;

use socket2::{Domain, SockAddr, Socket, Type};

const INSIDE: &str = "STRATUS_TEST_NAMESPACE";
const INTERFACE_INDEX: i32 = 77;

/// The kernel's end of the veth pair has addresses. Ours is deaf and dumb but for the packet socket.
const NETWORK: &str = "
    echo 0 > /proc/sys/net/ipv4/ip_forward
    ip link set lo up
    ip link add ours index 77 address 02:00:00:00:00:01 type veth peer name kernel
    echo 1 > /proc/sys/net/ipv6/conf/ours/disable_ipv6
    echo 0 > /proc/sys/net/ipv6/conf/kernel/accept_dad
    ip link set ours arp off up
    ip link set kernel up
    ip address add 198.18.0.254/24 dev kernel
    ip address add 2001:db8::fe/64 dev kernel nodad
";

/// Runs the calling test again in a network namespace of its own, which ends with it.
pub(crate) fn in_private_network(test: impl FnOnce()) {
    if std::env::var_os(INSIDE).is_some() {
        assert!(
            Command::new("sh")
                .args(["-ec", NETWORK])
                .status()
                .unwrap()
                .success()
        );
        return test();
    }
    let output = Command::new("timeout")
        .args(["120", "unshare", "--map-root-user", "--net"])
        .arg(std::env::current_exe().unwrap())
        .args([
            std::thread::current().name().unwrap(),
            "--exact",
            "--include-ignored",
            "--nocapture",
        ])
        .env(INSIDE, "1")
        .output()
        .unwrap();
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"));
}

fn set_option(socket: &Socket, level: i32, name: i32, value: &[u8]) {
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            level,
            name,
            value.as_ptr().cast(),
            value.len() as u32,
        )
    };
    assert_eq!(result, 0, "{}", io::Error::last_os_error());
}

pub(crate) fn packet_socket() -> Socket {
    let socket = Socket::new(Domain::PACKET, Type::RAW, None).unwrap();
    set_option(
        &socket,
        libc::SOL_PACKET,
        libc::PACKET_VNET_HDR,
        &1i32.to_ne_bytes(),
    );
    socket.set_recv_buffer_size(8 << 20).unwrap();
    socket.set_nonblocking(true).unwrap();
    let address = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: (libc::ETH_P_ALL as u16).to_be(),
        sll_ifindex: INTERFACE_INDEX,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    };
    // SAFETY: the pointer and the length describe `address`, which outlives the call.
    let result = unsafe {
        libc::bind(
            socket.as_raw_fd(),
            (&raw const address).cast(),
            size_of_val(&address) as u32,
        )
    };
    assert_eq!(result, 0, "{}", io::Error::last_os_error());
    socket
}

pub(crate) fn wait_for_input(socket: &Socket, longest: Duration) {
    let mut watched = libc::pollfd {
        fd: socket.as_raw_fd(),
        events: libc::POLLIN,
        revents: 0,
    };
    // SAFETY: the pointer names one `pollfd`, which outlives the call.
    unsafe { libc::poll(&raw mut watched, 1, longest.as_millis() as i32) };
}

/// Makes the kernel sign what it sends to `peer`, and demand the same (`struct tcp_md5sig`).
pub(crate) fn set_md5_key(socket: &Socket, peer: IpAddr, key: &[u8]) {
    let address = SockAddr::from(std::net::SocketAddr::new(peer, 0));
    // SAFETY: a `SockAddr` holds `len` initialised bytes at its pointer.
    let address =
        unsafe { std::slice::from_raw_parts(address.as_ptr().cast(), address.len() as usize) };
    let mut value = [0; 216];
    value[..address.len()].copy_from_slice(address);
    value[130..132].copy_from_slice(&(key.len() as u16).to_ne_bytes());
    value[136..][..key.len()].copy_from_slice(key);
    set_option(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG, &value);
}
