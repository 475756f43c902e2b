//! The syslog servers (RFC 5424).

use std::net::SocketAddr;

use crate::check::{Checked, require};
use crate::file::SyslogKeys;
use crate::{Facility, Transport};

/// The nodes remember how far the stream to each has come.
pub const MOST_SYSLOG_SERVERS: usize = 4;

/// A syslog server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyslogServer {
    /// Where it listens.
    pub address: SocketAddr,
    /// And how.
    pub transport: Transport,
    /// That of all messages.
    pub facility: Facility,
}

pub(crate) fn servers(written: &[SyslogKeys]) -> Checked<Vec<SyslogServer>> {
    let mut all = Vec::<SyslogServer>::new();
    for keys in written {
        let at = &keys.address;
        let is_usable = |it: &SocketAddr| it.port() != 0 && !it.ip().is_unspecified();
        let address = at.parse().ok().filter(is_usable).ok_or_else(|| {
            at.mistake(
                "this is not an IP address and a port",
                "write one such as \"192.0.2.9:514\" or \"[2001:db8::9]:514\"",
            )
        })?;
        let is_new = all.iter().all(|it| it.address != address);
        require(is_new, at, "this server is listed twice", "remove one")?;
        let (has_room, remedy) = (
            all.len() < MOST_SYSLOG_SERVERS,
            format!("keep {MOST_SYSLOG_SERVERS} at most"),
        );
        require(has_room, at, "these are too many syslog servers", &remedy)?;
        all.push(SyslogServer {
            address,
            transport: keys.transport,
            facility: keys.facility,
        });
    }
    Ok(all)
}

#[test]
fn a_server_that_cannot_work_is_refused_with_the_cause() {
    let parse = |addresses: &[&str]| {
        let each = addresses
            .iter()
            .map(|it| format!("[[syslog]]\naddress = '{it}'\n"));
        let router =
            "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }\n";
        let text = router.to_owned() + &String::from_iter(each);
        crate::Config::parse(&text)
            .map(|it| it.syslog_servers)
            .map_err(|it| it.to_string())
    };
    assert_eq!(parse(&["[::1]:514"]).unwrap()[0].transport, Transport::Tcp);
    for (addresses, cause) in [
        (&["192.0.2.9"][..], "not an IP address and a port"),
        (&["0.0.0.0:514"], "not an IP address and a port"),
        (&["192.0.2.9:514", "192.0.2.9:514"], "listed twice"),
        (
            &["[::1]:1", "[::1]:2", "[::1]:3", "[::1]:4", "[::1]:5"],
            "too many",
        ),
    ] {
        assert!(parse(addresses).unwrap_err().contains(cause), "{cause}");
    }
}
