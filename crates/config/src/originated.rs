//! The routes that the reflector originates: `[route]`.
//!
//! They are the routes of one more source, [`OWN_SOURCE`]. It has a group like a client's, and no session.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bgp::{Attributes, Family, Key};
use toml_edit::{Array, DocumentMut, InlineTable, Item, Table, value};

use crate::check::{Checked, require};
use crate::file::{At, RouteKeys};
use crate::policy::{Age, one_community};
use crate::{Config, Error};

/// The address from which our own routes seem to come. No peer can have it.
pub const OWN_SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// Every node reads the whole configuration for each change.
const MOST_ROUTES: usize = 10_000;
/// So many of any kind fit a plain UPDATE.
const MOST_COMMUNITIES: usize = 100;
/// With those communities, such a rule still fits.
const LONGEST_RULE_BYTES: usize = 2000;
/// The type of the traffic-rate-bytes action (RFC 8955 section 7.1).
const TRAFFIC_RATE: u64 = 0x8006 << 48;

type Problem = (String, &'static str);

/// A route that the reflector originates, checked.
#[derive(Clone, Debug, PartialEq)]
pub struct OwnRoute {
    /// As it is written.
    pub keys: RouteKeys,
    /// Its canonical attribute set.
    pub attrs: Arc<[u8]>,
    /// When it is removed, since 1970.
    pub expires: Option<Duration>,
}

/// Reads the name of a route that is to be originated.
pub fn new_route_key(text: &str) -> Result<Key, Error> {
    new_key(text).map_err(|(problem, remedy)| Error::new(problem, remedy))
}

/// Reads the name of a route that a saved configuration may have.
pub fn route_key(text: &str) -> Result<Key, Error> {
    key(text).map_err(|(problem, remedy)| Error::new(problem, remedy))
}

fn new_key(text: &str) -> Result<Key, Problem> {
    let key = key(text)?;
    let mistake = match &key {
        Key::Opaque(rule) => rule.mistake_in(text),
        _ => None,
    };
    mistake.map_or(Ok(key), |problem| Err((problem, "correct the rule")))
}

fn key(text: &str) -> Result<Key, Problem> {
    let remedy = "write a prefix such as 192.0.2.7/32, or a flowspec rule such as ipv4-flowspec:dst=192.0.2.7/32,proto=17";
    let host = (text.parse().ok()).map(|address: IpAddr| bgp::Prefix::from(address).into());
    let key: Key = (host.or(text.parse().ok())).ok_or((format!("`{text}` is no route"), remedy))?;
    let family = key.family();
    // A mistyped length would discard the traffic of a whole network.
    let is_too_short = |part: &&str| {
        part.parse::<ipnet::IpNet>()
            .is_ok_and(|it| it != it.trunc())
    };
    if let Some(prefix) = text.split([',', '=', '@']).find(is_too_short) {
        Err((format!("`{prefix}` has bits set beyond its length"), remedy))
    } else if matches!(&key, Key::Opaque(rule) if rule.bytes().len() > LONGEST_RULE_BYTES) {
        let problem = format!("a rule takes {LONGEST_RULE_BYTES} bytes at most");
        Err((problem, "split it into several"))
    } else if Family::UNICAST.contains(&family) || family.is_flowspec() {
        Ok(key)
    } else {
        Err((format!("no route of {family} can be originated"), remedy))
    }
}

impl RouteKeys {
    fn check(&self, family: Family, ours: &[IpAddr]) -> Result<OwnRoute, Problem> {
        let refuse = |problem: &str, remedy| Err((problem.to_owned(), remedy));
        let next_hop = match self.next_hop {
            None if family.is_flowspec() => Ipv4Addr::UNSPECIFIED.into(),
            Some(_) if family.is_flowspec() => {
                return refuse("a flowspec rule has no next hop", "leave it out");
            }
            Some(address)
                if Family::of(address) == family
                    && bgp::is_host(address)
                    && !ours.contains(&address.to_canonical()) =>
            {
                address
            }
            _ => {
                let remedy = "for a blackhole, give one that your routers discard, such as 192.0.2.1 or 100::1";
                let problem = "this route needs a unicast next hop of its own IP version, other than our address";
                return refuse(problem, remedy);
            }
        };
        if self.rate_limit.is_some() && !family.is_flowspec() {
            return refuse(
                "only a flowspec rule can discard or limit traffic",
                "leave that out",
            );
        }
        if self.communities.len() > MOST_COMMUNITIES {
            return refuse("a route has 100 communities at most", "use fewer");
        }
        let mut attrs = Attributes::new(next_hop);
        attrs.local_pref = self.local_pref;
        let action = |bytes: u32| TRAFFIC_RATE | u64::from((bytes as f32).to_bits());
        attrs
            .extended_communities
            .extend(self.rate_limit.map(action));
        for text in &self.communities {
            let remedy = "write it like blackhole, 65000:666, 65000:1:2 or rt:65000:2";
            let community =
                one_community(text).ok_or((format!("`{text}` is no community"), remedy));
            community?.add_to(&mut attrs);
        }
        let since_1970 = |text: &str| {
            let time = humantime::parse_rfc3339(text).ok();
            let time = time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            time.ok_or((
                format!("`{text}` is no time"),
                "write it like 2030-01-01T12:00:00Z",
            ))
        };
        Ok(OwnRoute {
            keys: self.clone(),
            attrs: attrs.to_bytes().into(),
            expires: self.expires.as_deref().map(since_1970).transpose()?,
        })
    }

    fn to_toml(&self) -> InlineTable {
        let (mut table, number) = (InlineTable::new(), |it: u32| i64::from(it).into());
        let communities = Some(&self.communities).filter(|all| !all.is_empty());
        let keys = [
            ("next_hop", self.next_hop.map(|it| it.to_string().into())),
            (
                "communities",
                communities.map(|all| Array::from_iter(all).into()),
            ),
            ("local_pref", self.local_pref.map(number)),
            ("rate_limit", self.rate_limit.map(number)),
            ("expires", self.expires.as_ref().map(Into::into)),
        ];
        for (name, written) in keys {
            if let Some(written) = written {
                table.insert(name, written);
            }
        }
        table
    }
}

pub(crate) fn routes(
    written: &BTreeMap<At<String>, RouteKeys>,
    ours: &[IpAddr],
    age: Age,
) -> Checked<BTreeMap<Key, OwnRoute>> {
    let mut routes = BTreeMap::new();
    for (name, keys) in written {
        let located = |(problem, remedy): Problem| name.mistake(problem, remedy);
        let read = if age == Age::New { new_key } else { key };
        let key = read(name).map_err(located)?;
        let route = keys.check(key.family(), ours).map_err(located)?;
        let is_new = routes.insert(key, route).is_none();
        require(is_new, name, "this route is listed twice", "keep one entry")?;
        let problem = "the reflector originates 10,000 routes at most";
        require(
            routes.len() <= MOST_ROUTES,
            name,
            problem,
            "send more from a BGP speaker",
        )?;
    }
    Ok(routes)
}

impl Config {
    /// This configuration with some routes added or replaced, and those without keys removed.
    pub fn with_routes(&self, edits: &BTreeMap<Key, Option<RouteKeys>>) -> Result<Config, Error> {
        let mut edits = edits.clone();
        edits.retain(|key, keys| self.routes.get(key).map(|it| &it.keys) != keys.as_ref());
        for (key, keys) in edits
            .iter()
            .filter_map(|(key, keys)| Some((key, keys.as_ref()?)))
        {
            let checked = keys.check(key.family(), &self.service_addresses);
            checked.map_err(|(problem, remedy)| Error::new(problem, remedy))?;
        }
        match edits.is_empty() {
            true => Ok(self.clone()),
            false => self.edit(|document| write(document, &edits)),
        }
    }

    /// The routes whose time is over at `now`, since 1970.
    pub fn expired_routes(&self, now: Duration) -> impl Iterator<Item = &Key> {
        let is_over = move |route: &OwnRoute| route.expires.is_some_and(|time| time <= now);
        (self.routes.iter()).filter_map(move |(key, route)| is_over(route).then_some(key))
    }
}

/// An empty section is left out, as earlier releases refuse it.
pub(crate) fn write(
    document: &mut DocumentMut,
    edits: &BTreeMap<Key, Option<RouteKeys>>,
) -> Option<()> {
    let section = document.entry("route").or_insert(Item::Table(Table::new()));
    let routes = section.as_table_like_mut()?;
    let is_edited = |name: &&str| key(name).is_ok_and(|key| edits.contains_key(&key));
    let names = routes.iter().map(|(name, _)| name).filter(is_edited);
    for name in Vec::from_iter(names.map(str::to_owned)) {
        routes.remove(&name);
    }
    for (key, keys) in edits
        .iter()
        .filter_map(|(key, keys)| Some((key, keys.as_ref()?)))
    {
        routes.insert(&key.to_string(), value(keys.to_toml()));
    }
    if routes.is_empty() {
        document.remove("route");
    }
    Some(())
}
