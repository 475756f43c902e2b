//! The BMP collectors (RFC 7854).

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use crate::check::{Checked, require};
use crate::file::CollectorKeys;
use crate::{Monitored, Router};

/// Each costs a reading of all tables, and a record of what it holds.
const MOST_COLLECTORS: usize = 4;
const DEFAULT_STATISTICS_S: u16 = 60;

/// A BMP collector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collector {
    /// Where it listens.
    pub address: SocketAddr,
    /// What it is sent, besides the peers' states.
    pub tables: BTreeSet<Monitored>,
    /// How often it is sent statistics, if at all.
    pub statistics_interval: Option<Duration>,
}

pub(crate) fn collectors(written: &[CollectorKeys], router: &Router) -> Checked<Vec<Collector>> {
    let mut all = Vec::<Collector>::new();
    for keys in written {
        let at = &keys.address;
        let is_usable = |it: &SocketAddr| it.port() != 0 && bgp::is_host(it.ip());
        let address = at.parse().ok().filter(is_usable).ok_or_else(|| {
            at.mistake(
                "this is not an address and port that the service address can reach",
                "write one such as \"192.0.2.9:1790\" or \"[2001:db8::9]:1790\", and no loopback address",
            )
        })?;
        require(
            router.address_for(address.ip()).is_some(),
            at,
            "the router has no service address of this IP version",
            "add one to `router.addresses`, or use the collector's other address",
        )?;
        let is_new = all.iter().all(|it| it.address != address);
        require(is_new, at, "this collector is listed twice", "remove one")?;
        let remedy = format!("keep {MOST_COLLECTORS} at most");
        let has_room = all.len() < MOST_COLLECTORS;
        require(has_room, at, "these are too many collectors", &remedy)?;
        let every_table = [
            Monitored::PrePolicy,
            Monitored::PostPolicy,
            Monitored::LocRib,
        ];
        let seconds = keys.statistics_interval.unwrap_or(DEFAULT_STATISTICS_S);
        all.push(Collector {
            address,
            tables: keys.tables.clone().unwrap_or(every_table.into()),
            statistics_interval: (seconds > 0).then(|| Duration::from_secs(seconds.into())),
        });
    }
    Ok(all)
}
