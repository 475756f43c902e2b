//! Drains and own routes are *orders*: a command can give one, and it then outlasts files that lack it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{Config, Error, drain, originated};

fn of_drain(peer: &std::net::IpAddr) -> String {
    format!("peer drain {peer}")
}

fn of_route(key: &bgp::Key) -> String {
    format!("route add {key}")
}

impl Config {
    /// Each order by the command that gives it, with whether `old` has it just so. Those names are saved.
    pub fn orders(&self, old: &Config) -> impl Iterator<Item = (String, bool)> {
        let drains = (self.router.drained_peers.iter())
            .map(|peer| (of_drain(peer), old.router.drained_peers.contains(peer)));
        let routes = (self.routes.iter())
            .map(|(key, route)| (of_route(key), old.routes.get(key) == Some(route)));
        drains.chain(routes)
    }

    /// This configuration with the `held` orders of `in_force` that it lacks, and without the routes that have
    /// expired by `now`. Also the names of those orders. None if that changes nothing.
    pub fn with_orders_of(
        &self,
        in_force: &Config,
        held: &BTreeSet<String>,
        now: Duration,
    ) -> Result<Option<(Config, Vec<String>)>, Error> {
        let mut drains = &in_force.router.drained_peers - &self.router.drained_peers;
        drains.retain(|peer| held.contains(&of_drain(peer)));
        let mut names = Vec::from_iter(drains.iter().map(of_drain));
        let mut routes =
            BTreeMap::from_iter(self.expired_routes(now).map(|key| (key.clone(), None)));
        for (key, route) in &in_force.routes {
            let is_lacking = !self.routes.contains_key(key) || routes.contains_key(key);
            if is_lacking && held.contains(&of_route(key)) {
                names.push(of_route(key));
                routes.insert(key.clone(), Some(route.keys.clone()));
            }
        }
        if drains.is_empty() && routes.is_empty() {
            return Ok(None);
        }
        let config = self.edit(|document| {
            if !drains.is_empty() {
                drain::write(document, &(&drains | &self.router.drained_peers))?;
            }
            originated::write(document, &routes)
        });
        Ok(Some((config?, names)))
    }
}
