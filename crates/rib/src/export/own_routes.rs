//! The routes that we originate, in a hand-over.
//!
//! No table has them, so the clusters do not compare them. The format defines instead what a peer
//! holds of them, which is what release 0.2.0 sends.

use std::net::IpAddr;

use bgp::{AttrView, Attributes, Dialect, Families, Family, Key, Route, with_format};
use config::Config;

use super::update_group::UpdateGroup;
use crate::family::typed;

const ONLY_TO_CUSTOMER: u8 = 35;

/// The next hop of a route that we originate is not sent it (RFC 4271 section 5.1.3).
pub(crate) fn source_of_own(attrs: &[u8]) -> IpAddr {
    AttrView::new(attrs).expect("we wrote them").next_hop()
}

/// The UPDATEs between what we originate for one peer and what the format says that it holds.
#[derive(Default)]
pub struct OwnRouteUpdates {
    /// For a peer that holds ours.
    pub to_portable: Vec<u8>,
    /// For one that holds the format's.
    pub from_portable: Vec<u8>,
}

impl OwnRouteUpdates {
    /// The peer is `owed` End-of-RIB in some families.
    pub fn new(config: &Config, peer: IpAddr, dialect: &Dialect, owed: Families) -> Self {
        let mut updates = OwnRouteUpdates::default();
        let Some(configured) = config.peer(peer) else {
            return updates;
        };
        let portable = Dialect {
            is_over_ipv6: false,
            ..*dialect
        };
        let group = |family| UpdateGroup::new(config, &configured.group, &portable, family);
        for family in dialect.families.iter() {
            if let Some(attrs) = configured.group.default_route(family) {
                updates.add_default_route(peer, &group(family), attrs);
            }
            // The default target goes out with End-of-RIB.
            if family == Family::RtConstrain && dialect.is_over_ipv6 && !owed.contains(family) {
                updates
                    .to_portable
                    .extend(group(family).default_target_update().unwrap_or_default());
            }
        }
        updates
    }

    fn add_default_route(&mut self, peer: IpAddr, group: &UpdateGroup, ours: &[u8]) {
        let key = Key::default_route(group.family()).expect("a unicast family");
        let mut portable = Attributes::parse(ours).expect("we wrote them");
        portable.remove(&[ONLY_TO_CUSTOMER]);
        let portable = portable.to_bytes();
        with_format!(key.family(), F => {
            let route = [Route::<F>::named(typed::<F>(&key), group.has_path_ids().into())];
            let announce = |out: &mut Vec<u8>, attrs: &[u8]| {
                Route::announce(out, attrs, &route, group.dialect()).expect("the configuration bounds it");
            };
            if source_of_own(ours) == peer {
                announce(&mut self.to_portable, &portable);
                Route::withdraw(&mut self.from_portable, &route, group.dialect());
            } else if portable != ours {
                announce(&mut self.to_portable, &portable);
                announce(&mut self.from_portable, ours);
            }
        });
    }
}

#[test]
fn a_hand_over_corrects_only_the_own_routes_that_differ() {
    let updates = |keys: &str, peer: [u8; 4]| {
        let config = Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            group.g = {{ role = 'ebgp', default_originate.next_hops = ['10.0.0.1']{keys} }}
            peer = [{{ address = '10.0.0.0/24', group = 'g' }}]"
        ));
        let it = OwnRouteUpdates::new(
            &config.unwrap(),
            peer.into(),
            &Dialect::default(),
            Families::NONE,
        );
        [it.to_portable, it.from_portable]
    };
    assert_eq!(updates("", [10, 0, 0, 2]), [[0; 0]; 2]);
    let [announcement, withdrawal] = updates("", [10, 0, 0, 1]);
    assert!(announcement.ends_with(&[3, 4, 10, 0, 0, 1, 0]));
    assert_eq!(withdrawal[bgp::HEADER_LEN..], [0, 1, 0, 0, 0]);
    let marked = updates(", local_role = 'provider'", [10, 0, 0, 2]);
    assert_eq!(marked[0], announcement);
    assert!(marked[1].ends_with(&[ONLY_TO_CUSTOMER, 4, 0, 0, 0, 1, 0]));
}
