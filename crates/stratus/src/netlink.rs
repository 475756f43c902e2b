//! Requests to the kernel's routing socket (rtnetlink).

use std::io::{self, Read};

use socket2::{Domain, Socket, Type};

/// The length of `nlmsghdr`.
const HEADER: usize = 16;

/// The length of `ifinfomsg`.
const LINK_HEAD: usize = 16;

/// What the kernel says of one interface.
pub(crate) struct Link(Vec<u8>);

impl Link {
    /// This waits for a lock that any program on the machine can hold.
    pub(crate) fn read(socket: &Socket, index: i32) -> io::Result<Link> {
        let mut request = [0; LINK_HEAD];
        request[4..8].copy_from_slice(&index.to_ne_bytes());
        let answer = ask(socket, libc::RTM_GETLINK, libc::NLM_F_ACK, &request)?.concat();
        Ok(Link::new(answer).ok_or(io::ErrorKind::InvalidData)?)
    }

    /// From the body of an RTM_NEWLINK.
    pub(crate) fn new(body: Vec<u8>) -> Option<Link> {
        (body.len() >= LINK_HEAD).then_some(Link(body))
    }

    /// The value of an attribute, by its type and those of the attributes around it.
    pub(crate) fn get(&self, path: &[u16]) -> Option<&[u8]> {
        path.iter().copied().try_fold(&self.0[LINK_HEAD..], find)
    }

    /// The driver sets this at once, unlike IFF_RUNNING.
    pub(crate) fn has_carrier(&self) -> bool {
        self.get(&[libc::IFLA_CARRIER]) != Some(&[0])
    }
}

/// The value of the first attribute of this type.
pub(crate) fn find(all: &[u8], kind: u16) -> Option<&[u8]> {
    attributes(all).find(|it| it.0 == kind).map(|it| it.1)
}

pub(crate) fn open() -> io::Result<Socket> {
    let route = Some(libc::NETLINK_ROUTE.into());
    Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, route)
}

/// Appends an attribute to the body of a request.
pub(crate) fn put_attribute(body: &mut Vec<u8>, kind: u16, value: &[u8]) {
    let head = [4 + value.len() as u16, kind].map(u16::to_ne_bytes);
    body.extend(head.as_flattened());
    body.extend(value);
    body.resize(body.len().next_multiple_of(4), 0);
}

/// The type and the value of each.
pub(crate) fn attributes(mut rest: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let &[a, b, c, d] = rest.first_chunk()?;
        let len = usize::from(u16::from_ne_bytes([a, b]));
        let value = rest.get(4..len)?;
        rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
        Some((
            u16::from_ne_bytes([c, d]) & libc::NLA_TYPE_MASK as u16,
            value,
        ))
    })
}

/// Makes one request of the kernel, and returns the bodies of its answers.
pub(crate) fn ask(socket: &Socket, kind: u16, flags: i32, body: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    let mut answers = Vec::new();
    ask_each(socket, kind, flags, body, |answer| {
        answers.push(answer.to_vec());
        Ok(())
    })?;
    Ok(answers)
}

/// The same, for answers of any number. After an error of `take`, the socket is of no further use.
pub(crate) fn ask_each(
    mut socket: &Socket,
    kind: u16,
    flags: i32,
    body: &[u8],
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let len = ((HEADER + body.len()) as u32).to_ne_bytes();
    let words = [kind, (flags | libc::NLM_F_REQUEST) as u16].map(u16::to_ne_bytes);
    socket.send(&[&len, words.as_flattened(), &[0; 8], body].concat())?;
    let mut buffer = vec![0; 32 << 10];
    loop {
        let received = socket.read(&mut buffer)?;
        let mut rest = &buffer[..received];
        while let [a, b, c, d, e, f, ..] = *rest {
            let len = u32::from_ne_bytes([a, b, c, d]) as usize;
            let body = rest.get(HEADER..len).ok_or(io::ErrorKind::InvalidData)?;
            if let libc::NLMSG_DONE | libc::NLMSG_ERROR = u16::from_ne_bytes([e, f]).into() {
                return match body.first_chunk().map_or(0, |&it| i32::from_ne_bytes(it)) {
                    0 => Ok(()),
                    error => Err(io::Error::from_raw_os_error(-error)),
                };
            }
            take(body)?;
            rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}
