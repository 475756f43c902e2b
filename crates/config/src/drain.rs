//! Drained peers (RFC 8326). Each has a copy of its group, whose policies end in a graceful shutdown.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use bgp::{Attributes, Family};
use toml_edit::{Array, DocumentMut, value};

use crate::longest::Longest;
use crate::policy::Shutdown;
use crate::{Config, Error, Group, Peer};

/// What is configured for those of the `drained` addresses that some entry admits.
pub(crate) fn peers(drained: &BTreeSet<IpAddr>, all: &Longest<Peer>) -> BTreeMap<IpAddr, Peer> {
    let of = |&address: &IpAddr| {
        let mut peer = all.get(address)?.clone();
        peer.group = Arc::new(drained_group(&peer.group));
        Some((address, peer))
    };
    drained.iter().filter_map(of).collect()
}

fn drained_group(group: &Group) -> Group {
    let tagged = |(family, bytes): &(Family, Arc<[u8]>)| {
        let mut attrs = Attributes::parse(bytes).expect("we have written them");
        let is_internal = attrs.local_pref.is_some();
        Shutdown::apply(&mut attrs);
        attrs.local_pref.take_if(|_| !is_internal);
        (*family, attrs.to_bytes().into())
    };
    Group {
        import: group.import.clone().before(Some(Shutdown::All)),
        export: group.export.clone().before(Some(Shutdown::All)),
        default_routes: group.default_routes.iter().map(tagged).collect(),
        ..group.clone()
    }
}

impl Group {
    /// Whether it has lowered a limit on prefixes that backup paths count against.
    pub fn limits_prefixes(&self) -> bool {
        self.max_prefixes < crate::memory::DEFAULT_MAX_PREFIXES
            || (self.max_prefixes_in.iter()).any(|it| it.0 != Family::RtConstrain)
    }
}

impl Config {
    /// Whether some peer's group [does](Group::limits_prefixes).
    pub fn limits_prefixes(&self) -> bool {
        Config::groups_across(self, self).any(|(group, _)| group.limits_prefixes())
    }

    /// This configuration with `peer` drained, or no longer.
    pub fn with_peer_drained(&self, peer: IpAddr, is_drained: bool) -> Result<Config, Error> {
        let mut peers = self.router.drained_peers.clone();
        if !peers.contains(&peer) && self.peers.get(peer).is_none() {
            let problem = format!("{peer} is not a configured peer");
            return Err(Error::new(problem, "see `stratus show summary`"));
        }
        let has_changed = match is_drained {
            true => peers.insert(peer),
            false => peers.remove(&peer),
        };
        match has_changed {
            true => self.edit(|document| write(document, &peers)),
            false => Ok(self.clone()),
        }
    }
}

/// An empty list is left out, as earlier releases refuse the key.
pub(crate) fn write(document: &mut DocumentMut, peers: &BTreeSet<IpAddr>) -> Option<()> {
    let router = document.get_mut("router")?.as_table_like_mut()?;
    router.remove("drained_peers");
    if !peers.is_empty() {
        let list = Array::from_iter(peers.iter().map(IpAddr::to_string));
        router.insert("drained_peers", value(list));
    }
    Some(())
}
