//! Lookups that name only a part of a route's key, and so must go through the whole table.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bgp::{Family, Key, Prefix, RouteDistinguisher};

use crate::api::model::Match;

/// Each of these has its own longest match.
type Table = (Family, Option<RouteDistinguisher>);

/// A prefix is sought in any family, and under any route distinguisher.
pub(crate) enum Lookup {
    /// This key, and those that differ only by a longer prefix.
    Inside(Key),
    Exact(Prefix),
    Within(Prefix),
    /// With the length of the longest that each table is known to have.
    Longest(Prefix, BTreeMap<Table, u8>),
    Mac([u8; 6]),
}

impl Lookup {
    /// As `02:00:5e:00:53:01`, `02-00-5E-00-53-01` or `0200.5e00.5301`.
    pub(crate) fn of_mac(text: &str) -> Option<Lookup> {
        let (separator, width) = [(':', 2), ('-', 2), ('.', 4)]
            .into_iter()
            .find(|it| text.contains(it.0))?;
        let is_group = |it: &str| it.len() == width && it.bytes().all(|it| it.is_ascii_hexdigit());
        let digits = text.replace(separator, "");
        (digits.len() == 12 && text.split(separator).all(is_group)).then_some(())?;
        let [_, _, mac @ ..] = u64::from_str_radix(&digits, 16).ok()?.to_be_bytes();
        Some(Lookup::Mac(mac))
    }

    pub(crate) fn finds(&self, key: &Key) -> bool {
        match *self {
            Lookup::Inside(ref outer) => outer.contains(key),
            Lookup::Mac(mac) => host(key).is_some_and(|it| it.0 == mac),
            Lookup::Exact(asked) => prefix(key) == Some(asked),
            Lookup::Within(asked) => prefix(key).is_some_and(|own| asked.contains(own)),
            Lookup::Longest(asked, ref longest) => prefix(key).is_some_and(|own| {
                own.contains(asked) && longest.get(&table(key)) <= Some(&own.len())
            }),
        }
    }

    pub(crate) fn of_prefix(asked: Prefix, matching: Match) -> Lookup {
        match matching {
            Match::Exact => Lookup::Exact(asked),
            Match::Within => Lookup::Within(asked),
            Match::Longest => Lookup::Longest(asked, BTreeMap::new()),
        }
    }

    /// A longest match no longer finds what is shorter than this key, which it has found.
    pub(crate) fn narrow_to(&mut self, key: &Key) {
        if let (Lookup::Longest(_, longest), Some(own)) = (self, prefix(key)) {
            let len = longest.entry(table(key)).or_default();
            *len = own.len().max(*len);
        }
    }
}

fn host(key: &Key) -> Option<([u8; 6], Option<IpAddr>)> {
    match key {
        Key::Opaque(key) => key.host(),
        _ => None,
    }
}

fn prefix(key: &Key) -> Option<Prefix> {
    key.prefix().or_else(|| host(key)?.1.map(Prefix::from))
}

fn table(key: &Key) -> Table {
    (key.family(), rib::inspect::destination(key).rd())
}

#[test]
fn a_prefix_or_a_mac_alone_is_found_under_any_route_distinguisher() {
    let keys = [
        "10.0.0.0/24",
        "65000:1:10.0.0.0/24",
        "evpn:prefix,rd=1:2,tag=0,prefix=10.0.0.0/16",
        "evpn:mac-ip,rd=1:3,tag=0,mac=02:00:5e:00:53:01,ip=10.0.0.7",
        "evpn:mac-ip,rd=1:4,tag=0,mac=02:00:5e:00:53:01",
        "::/0",
        "10.0.0.0/8",
        "65000:1:0.0.0.0/0",
    ];
    let found = |mut lookup: Lookup| {
        for key in keys.map(|it| it.parse().unwrap()) {
            if lookup.finds(&key) {
                lookup.narrow_to(&key);
            }
        }
        Vec::from_iter((0..keys.len()).filter(|&at| lookup.finds(&keys[at].parse().unwrap())))
    };
    let prefix = |text: &str, matching| found(Lookup::of_prefix(text.parse().unwrap(), matching));
    assert_eq!(prefix("10.0.0.0/24", Match::Exact), [0, 1]);
    assert_eq!(prefix("10.0.0.0/24", Match::Within), [0, 1, 3]);
    assert_eq!(prefix("10.0.0.7/32", Match::Longest), [0, 1, 2, 3]);
    for mac in ["02:00:5e:00:53:01", "02-00-5E-00-53-01", "0200.5e00.5301"] {
        assert_eq!(found(Lookup::of_mac(mac).unwrap()), [3, 4]);
    }
    assert!(Lookup::of_mac("10:20:30:40:50:60::").is_none());
}
