//! ONLY_TO_CUSTOMER (RFC 9234 section 5).
//!
//! A route that has gone down to a customer, or across to a peer, is marked with the AS that sent
//! it that way. From then on it may only go down; anything else is a leak.

use super::{
    Attributes,
    wire::{self, OPTIONAL, Raw, TRANSITIVE, code},
};
use crate::Family;
use crate::Relation::{self, Customer, Peer, Provider, RouteServer, RouteServerClient};

impl Attributes {
    /// The AS that marked the route as one for customers only.
    fn only_to_customer(&self) -> Option<u32> {
        let raw = wire::each(&self.others).find(|raw| raw.code == code::ONLY_TO_CUSTOMER)?;
        wire::words(raw.value).next()
    }

    /// Marks the route, unless it is marked.
    fn mark_only_to_customer(&mut self, asn: u32) {
        if self.only_to_customer().is_none() {
            let (before, after) = wire::split_before(&self.others, code::ONLY_TO_CUSTOMER);
            let mut others = before.to_vec();
            let raw = Raw {
                flags: OPTIONAL | TRANSITIVE,
                code: code::ONLY_TO_CUSTOMER,
                value: &asn.to_be_bytes(),
            };
            raw.write(&mut others);
            others.extend_from_slice(after);
            self.others = others;
        }
    }
}

impl Relation {
    /// Whether the routes of a family are checked and marked. Only unicast ones are.
    pub fn applies_to(family: Family) -> bool {
        Family::UNICAST.contains(&family)
    }

    /// Checks and marks a route from a neighbour towards which our role is `self`. Returns false for a leak.
    pub fn admit(self, attrs: &mut Attributes, peer_asn: u32) -> bool {
        match (self, attrs.only_to_customer()) {
            (Provider | RouteServer, Some(_)) => return false,
            (Peer, Some(marker)) => return marker == peer_asn,
            (Customer | Peer | RouteServerClient, None) => attrs.mark_only_to_customer(peer_asn),
            _ => {}
        }
        true
    }

    /// Marks a route for a neighbour towards which our role is `self`. Returns false if it would leak.
    pub fn release(self, attrs: &mut Attributes, own_asn: u32) -> bool {
        match (self, attrs.only_to_customer()) {
            (Customer | Peer | RouteServerClient, Some(_)) => return false,
            (Provider | Peer | RouteServer, None) => attrs.mark_only_to_customer(own_asn),
            _ => {}
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: u32 = 1;
    const THEIRS: u32 = 2;
    const OTHER: u32 = 3;

    /// The mark that a route ends with, 0 for none, or nothing if it is a leak.
    fn outcome(mark: u32, rule: impl Fn(&mut Attributes) -> bool) -> Option<u32> {
        let mut attrs = Attributes::new([192, 0, 2, 1].into());
        attrs.others = vec![0xc0, 20, 0, 0xc0, 99, 0];
        if mark != 0 {
            attrs.mark_only_to_customer(mark);
        }
        let passed = rule(&mut attrs);
        let attrs = Attributes::parse(&attrs.to_bytes()).unwrap();
        assert!(wire::each(&attrs.others).is_sorted_by_key(|raw| raw.code));
        passed.then(|| attrs.only_to_customer().unwrap_or(0))
    }

    #[test]
    fn rfc9234_section_5() {
        let (leak, clean) = (None, Some(0));
        let (ours, theirs, other) = (Some(OURS), Some(THEIRS), Some(OTHER));
        for (role, admitted, released) in [
            (Provider, [clean, leak, leak], [ours, other]),
            (RouteServer, [clean, leak, leak], [ours, other]),
            (Peer, [theirs, theirs, leak], [ours, leak]),
            (Customer, [theirs, theirs, other], [clean, leak]),
            (RouteServerClient, [theirs, theirs, other], [clean, leak]),
        ] {
            let admit = |mark| outcome(mark, |attrs| role.admit(attrs, THEIRS));
            assert_eq!([0, THEIRS, OTHER].map(admit), admitted, "{role}");
            let release = |mark| outcome(mark, |attrs| role.release(attrs, OURS));
            assert_eq!([0, OTHER].map(release), released, "{role}");
        }
    }
}
