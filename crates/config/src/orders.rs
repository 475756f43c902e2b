//! Shutdowns, drains and own routes are *orders*: entries that a command can give, as well as a file.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use bgp::Key;

use crate::{Config, Error, RouteKeys, drain, edit, originated};

/// What an order is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// An entry of `disabled_peers`.
    Disable(IpAddr),
    /// An entry of `drained_peers`.
    Drain(IpAddr),
    /// An entry of `[route]`.
    Route(Key),
}

/// What it says.
#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    /// A disabled peer's message, which may be empty.
    Message(String),
    /// A drain has nothing more to say.
    Drain,
    /// A route's keys.
    Route(RouteKeys),
}

/// All orders of a configuration.
pub type Orders = BTreeMap<Order, Content>;

/// The command that gives it. These names are saved.
impl std::fmt::Display for Order {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Order::Disable(peer) => write!(f, "peer disable {peer}"),
            Order::Drain(peer) => write!(f, "peer drain {peer}"),
            Order::Route(key) => write!(f, "route add {key}"),
        }
    }
}

impl Order {
    /// The command that takes it back.
    pub fn opposite(&self) -> String {
        match self {
            Order::Disable(peer) => format!("peer enable {peer}"),
            Order::Drain(peer) => format!("peer undrain {peer}"),
            Order::Route(key) => format!("route remove {key}"),
        }
    }

    /// Those that only one side has, or that say something else there.
    pub fn differing<'a>(old: &'a Orders, new: &'a Orders) -> BTreeSet<&'a Order> {
        let all = old.keys().chain(new.keys());
        all.filter(|it| old.get(it) != new.get(it)).collect()
    }
}

impl Config {
    /// Its orders.
    pub fn orders(&self) -> Orders {
        let disabled = (self.router.disabled_peers.iter())
            .map(|(&peer, message)| (Order::Disable(peer), Content::Message(message.clone())));
        let drained =
            (self.router.drained_peers.iter()).map(|&peer| (Order::Drain(peer), Content::Drain));
        let routes = (self.routes.iter())
            .map(|(key, it)| (Order::Route(key.clone()), Content::Route(it.keys.clone())));
        disabled.chain(drained).chain(routes).collect()
    }

    /// This configuration with just these orders, also for peers that it lacks. None if it has them already.
    pub fn with_orders(&self, orders: &Orders) -> Result<Option<Config>, Error> {
        if self.orders() == *orders {
            return Ok(None);
        }
        let (mut disabled, mut drained) = (BTreeMap::new(), BTreeSet::new());
        let mut routes = BTreeMap::from_iter(self.routes.keys().map(|key| (key.clone(), None)));
        for order in orders {
            match order {
                (&Order::Disable(peer), Content::Message(text)) => {
                    _ = disabled.insert(peer, text.clone())
                }
                (&Order::Drain(peer), _) => _ = drained.insert(peer),
                (Order::Route(key), Content::Route(keys)) => {
                    _ = routes.insert(key.clone(), Some(keys.clone()))
                }
                (order, content) => unreachable!("{order} cannot say {content:?}"),
            }
        }
        routes.retain(|key, keys| self.routes.get(key).map(|it| &it.keys) != keys.as_ref());
        let edited = self.edit(|document| {
            if disabled != self.router.disabled_peers {
                edit::write_disabled_peers(document, disabled)?;
            }
            if drained != self.router.drained_peers {
                drain::write(document, &drained)?;
            }
            originated::write(document, &routes)
        });
        edited.map(Some)
    }
}
