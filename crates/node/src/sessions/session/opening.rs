//! What we offer in an OPEN, and what we tell the operator when the peer's does not fit.

use std::net::IpAddr;

use bgp::{Agreement, Capabilities, Dialect, ExpectedAs, Message, Notification, Open, OpenError};
use config::{Config, Group, Peer, Role};

pub(super) fn our_open(config: &Config, group: &Group, restarting: bool) -> Open {
    Open {
        asn: group.local_as.in_open[0],
        hold_time: group.hold_time,
        router_id: config.router.router_id,
        capabilities: capabilities(group, restarting),
    }
}

/// Our OPEN if it has yet to be sent. RFC 7705 section 4.2 would try one AS and then the other, each on a
/// connection of its own, but an iBGP peer's OPEN tells which it needs.
pub(super) fn answer(planned: &Open, theirs: &Open, peer: &Peer) -> Open {
    let fits = peer.group.role != Role::Ebgp && peer.group.local_as.answers_to(theirs.asn);
    Open {
        asn: if fits { theirs.asn } else { planned.asn },
        ..planned.clone()
    }
}

/// What a new session would speak, if the peer sent this OPEN again. None if that would be refused.
pub fn dialect_on_return(config: &Config, peer: IpAddr, open: &[u8]) -> Option<Dialect> {
    let (peer, mut decoder) = (config.peer(peer)?, bgp::Decoder::default());
    let Message::Open(theirs) = decoder.decode(open, &Dialect::default()).ok()? else {
        return None;
    };
    let ours = answer(&our_open(config, &peer.group, false), &theirs, peer);
    let agreed = negotiate(&ours, &theirs, peer);
    Some(agreed.ok()?.dialect)
}

fn capabilities(group: &Group, restarting: bool) -> Capabilities {
    let [add_path_receive, add_path_send] = group.add_path.offered();
    Capabilities {
        role: group.local_role,
        enhanced_refresh: true,
        extended_message: group.extended_messages,
        graceful_restart: (group.graceful_restart)
            .map(|it| bgp::GracefulRestart { restarting, ..it }),
        add_path_receive,
        add_path_send,
        ..Capabilities::usual(group.families)
    }
}

/// A refusal comes with what to change.
pub(super) fn negotiate(
    ours: &Open,
    theirs: &Open,
    peer: &Peer,
) -> Result<Agreement, (Notification, String)> {
    let expected = match peer.group.role {
        Role::Ebgp => ExpectedAs::External(peer.asn),
        Role::Client | Role::NonClient => ExpectedAs::Internal,
    };
    let agreed = bgp::negotiate(ours, theirs, expected).and_then(|mut agreed| {
        if let Some(asked) = &mut agreed.graceful_restart {
            asked.restart_time = asked.restart_time.min(peer.group.max_restart_time);
        }
        if peer.group.require_role && theirs.capabilities.role.is_none() {
            Err(OpenError::RoleMismatch.with(&[]))
        } else if theirs.hold_time < peer.group.min_hold_time {
            Err(OpenError::HoldTime.with(&[]))
        } else {
            Ok(agreed)
        }
    });
    agreed.map_err(|refusal| {
        let remedy = remedy(&refusal, ours, theirs, peer);
        (refusal, remedy)
    })
}

fn remedy(refusal: &Notification, ours: &Open, theirs: &Open, peer: &Peer) -> String {
    let group = format!("[group.{}]", peer.group.name);
    let asn = theirs.asn;
    if refusal.is(OpenError::PeerAs) {
        match (peer.group.role, peer.asn) {
            _ if asn == 0 => "its AS is 0; give it a real one".to_owned(),
            (Role::Ebgp, Some(expected)) if asn != ours.asn => {
                format!("its AS is {asn}, not {expected}; change `asn` in its [[peer]]")
            }
            (role, _) => format!(
                "its AS is {asn} and ours is {}, but {group} has role \"{role}\"; \
                 move it to another group, change its AS, or set `local_as`",
                match peer.group.local_as.in_open {
                    [first, second] if first != second => format!("{first} or {second}"),
                    _ => ours.asn.to_string(),
                }
            ),
        }
    } else if refusal.is(OpenError::Identifier) {
        format!("its router id is {}; give it its own", theirs.router_id)
    } else if refusal.is(OpenError::HoldTime) {
        match peer.group.min_hold_time {
            0 => "set its hold time to 3 seconds or more, or to 0".to_owned(),
            least => format!(
                "its hold time is {}; set it to {} seconds or more, or lower `min_hold_time` in {group}",
                theirs.hold_time,
                least.max(3)
            ),
        }
    } else if refusal.is(OpenError::RoleMismatch) {
        match ours.capabilities.role.zip(theirs.capabilities.role) {
            Some((ours, theirs)) => format!(
                "its role is {theirs} and ours is {ours}; change its role, or `local_role` in {group}"
            ),
            None => format!("it names no role; give it one, or remove `require_role` from {group}"),
        }
    } else {
        format!("it offers none of the `families` of {group}; enable one of them on it")
    }
}
