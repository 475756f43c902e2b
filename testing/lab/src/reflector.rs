//! The route reflector that the lab expects: the reference speaker, under the lab's one policy.
//!
//! [`speaker`] describes the same behaviour for the program under test.

use reference::{Attributes, Audience, Barred, Form, Rank, Reflector};
use rig::{Action, Group, Policy, Role, Speaker, Term};

use crate::peers::PeerId;
use crate::world::{ExportPolicy, Feed, Peer};

pub(crate) const ASN: u32 = 65000;
/// The reflector's router id and cluster id.
pub(crate) const ROUTER_ID: u32 = rig::SERVICE_V4.to_bits();
pub(crate) const REFLECTOR: Reflector = Reflector {
    asn: ASN,
    router_id: ROUTER_ID,
};

/// From eBGP, the community `ASN:n` sets LOCAL_PREF to `n`.
pub(crate) const PREFERENCES: [u16; 2] = [80, 120];
/// `ASN:CUSTOMER` marks the routes that filtered eBGP peers take.
pub(crate) const CUSTOMER: u16 = 500;
/// No route has a community from `ASN:UNUSED` up, so a policy that rejects one changes nothing.
const UNUSED: u16 = 1000;

pub(crate) fn community(value: u16) -> u32 {
    ASN << 16 | u32::from(value)
}

/// The configuration under which the program under test must behave as this module does.
pub(crate) fn speaker(peers: &[Peer], hold_time: u16) -> Speaker {
    let term = |value, local_pref| Term {
        communities: vec![(ASN as u16, value)],
        local_pref,
        action: Some(Action::Accept),
        ..Term::default()
    };
    let terms = PREFERENCES
        .map(|value| term(value, Some(value.into())))
        .into();
    let import = Policy {
        terms,
        default: Action::Accept,
    };
    let customers = Policy {
        terms: vec![term(CUSTOMER, None)],
        default: Action::Reject,
    };
    let group = |name, role| Group {
        hold_time,
        ..Group::new(name, role)
    };
    let external = |name, export| Group {
        import: Some(import.clone()),
        export: Some(export),
        ..group(name, Role::Ebgp)
    };
    let costs = |location| {
        let has_cost = |peer: &&Peer| peer.feed != Feed::Silent && (location == 0 || !peer.timed);
        let sources = peers.iter().filter(has_cost).filter(|it| !it.is_host);
        let cost =
            |peer: &Peer| [false, true].map(|v6| (peer.next_hop(v6), peer.cost_from(location)));
        sources.flat_map(cost).collect()
    };
    let mut groups = vec![
        Group {
            range: (peers.iter().any(|it| it.is_host)).then_some("198.19.0.0/16"),
            ..group("clients", Role::Client)
        },
        group("mesh", Role::NonClient),
        external("filtered", customers),
        external("full", Policy::accept_all()),
    ];
    let mut policies = Vec::new();
    let member = |peer: &Peer| {
        let usual = &groups[match peer.role {
            Role::Client => 0,
            Role::NonClient => 1,
            Role::Ebgp if peer.customers_only => 2,
            Role::Ebgp => 3,
        }];
        let mut name = match (peer.location, peer.update_group, peer.reflector_is) {
            (.., Some(role)) => format!("{}-as-{}", usual.name, role.word()),
            (0, 0, None) => usual.name.clone(),
            (location, update_group, None) => format!("{}-{location}-{update_group}", usual.name),
        };
        if let Some(policy) = peer.policy {
            policies.extend((!policies.contains(&policy)).then_some(policy));
            let number = policies.iter().take_while(|it| **it != policy).count();
            name += &format!("-policy-{number}");
        }
        if peer.add_path {
            name += "-add-path";
        }
        if groups.iter().all(|group| group.name != name) {
            groups.push(Group {
                name: name.clone(),
                local_role: peer.reflector_is,
                igp_costs: (peer.location > 0).then(|| costs(peer.location)),
                export: match (peer.policy, peer.update_group) {
                    (Some(policy), _) => Some(policy.written()),
                    (None, 0) => usual.export.clone(),
                    (None, n) => Some(policy_apart(n)),
                },
                add_path: peer.add_path.then_some(2),
                ..usual.clone()
            });
        }
        rig::Peer {
            address: peer.address.into(),
            asn: peer.asn,
            group: name,
        }
    };
    Speaker {
        asn: ASN,
        peers: peers.iter().map(member).collect(),
        groups,
        igp_costs: costs(0),
    }
}

/// Accepts every route, but is written differently for each `n`, so that it makes an update group of its own.
fn policy_apart(n: usize) -> Policy {
    let never = Term {
        communities: vec![(ASN as u16, UNUSED.saturating_add(n as u16))],
        action: Some(Action::Reject),
        ..Term::default()
    };
    Policy {
        terms: vec![never],
        default: Action::Accept,
    }
}

fn local_pref(sent: &Attributes, from: &Peer) -> u32 {
    let is_asked_for = |&n: &u16| sent.communities.contains(&community(n));
    let by_policy = PREFERENCES.into_iter().find(is_asked_for).map(u32::from);
    reference::local_pref(sent, &from.neighbour(), by_policy)
}

/// A route's standing, with the reflector's own IGP costs.
pub(crate) fn rank(sent: &Attributes, from: &Peer) -> Rank {
    Rank::of(
        sent,
        &from.neighbour(),
        local_pref(sent, from),
        from.igp_cost,
    )
}

/// The attributes with which a route reaches a peer.
pub(crate) fn export(sent: &Attributes, from: &Peer, form: Form) -> Attributes {
    REFLECTOR.export(sent, &from.neighbour(), local_pref(sent, from), form)
}

/// The kinds of peer that a route may not reach.
pub(crate) fn barred(sent: &Attributes, from: &Peer) -> Barred {
    let barred = Barred::of(sent, &from.neighbour());
    match sent.communities.contains(&community(CUSTOMER)) {
        true => barred,
        false => barred.by_policy(),
    }
}

/// What one peer gets to see. Peers with equal views get equal tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct View {
    audience: Audience,
    own: Option<PeerId>,
    pub(crate) policy: ExportPolicy,
}

impl View {
    /// The view of a client that sends nothing.
    pub(crate) const LISTENER: Self = Self {
        audience: Audience::CLIENT,
        own: None,
        policy: ExportPolicy::NONE,
    };

    pub(crate) fn of(peer: &Peer) -> Self {
        let audience = Audience::of(&peer.neighbour());
        Self {
            audience: match peer.role == Role::Ebgp && peer.customers_only {
                true => audience.filtered(),
                false => audience,
            },
            own: (peer.feed != Feed::Silent).then_some(peer.id),
            policy: peer.policy.unwrap_or(ExportPolicy::NONE),
        }
    }

    pub(crate) fn form(self) -> Form {
        self.audience.form()
    }

    pub(crate) fn shows(self, source: PeerId, barred: Barred) -> bool {
        self.audience.takes(barred) && self.own != Some(source)
    }
}
