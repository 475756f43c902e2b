//! Lookups that name only a part of a route's key, and so must go through the whole table.

use bgp::{Key, Prefix};

use crate::api::model::Match;

pub(crate) enum Lookup {
    /// This key, and those that differ only by a longer prefix.
    Inside(Key),
    /// In any family, and under any route distinguisher. Each VPN has its own longest match, so all that cover it are found.
    Prefix(Prefix, Match),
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
        let host = || match key {
            Key::Opaque(key) => key.host(),
            _ => None,
        };
        match *self {
            Lookup::Inside(ref outer) => outer.contains(key),
            Lookup::Mac(mac) => host().is_some_and(|it| it.0 == mac),
            Lookup::Prefix(asked, matching) => {
                let own = key.prefix().or_else(|| host()?.1.map(Prefix::from));
                own.is_some_and(|own| match matching {
                    Match::Exact => own == asked,
                    Match::Longest => own.contains(asked),
                    Match::Within => asked.contains(own),
                })
            }
        }
    }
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
    ];
    let found = |lookup: Lookup| {
        Vec::from_iter((0..keys.len()).filter(|&at| lookup.finds(&keys[at].parse().unwrap())))
    };
    let prefix = |text: &str, matching| found(Lookup::Prefix(text.parse().unwrap(), matching));
    assert_eq!(prefix("10.0.0.0/24", Match::Exact), [0, 1]);
    assert_eq!(prefix("10.0.0.0/24", Match::Within), [0, 1, 3]);
    assert_eq!(prefix("10.0.0.7/32", Match::Longest), [0, 1, 2, 3]);
    for mac in ["02:00:5e:00:53:01", "02-00-5E-00-53-01", "0200.5e00.5301"] {
        assert_eq!(found(Lookup::of_mac(mac).unwrap()), [3, 4]);
    }
    assert!(Lookup::of_mac("10:20:30:40:50:60::").is_none());
}
