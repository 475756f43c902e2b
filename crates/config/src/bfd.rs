//! The settings of BFD with peers.
//!
//! The two directions have timers of their own (RFC 5880 section 6.8.4). So we can find a dead peer
//! within a fraction of a second, while it gives us seconds for a takeover.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::check::{Checked, require};
use crate::file::{At, BfdKeys};

const DEFAULT_RECEIVE_MS: u16 = 100;
const DEFAULT_TRANSMIT_MS: u16 = 500;
const DEFAULT_MULTIPLIER: u8 = 10;
/// A node's timers run no more often.
const LEAST_RECEIVE_MS: u16 = 50;
const LEAST_TRANSMIT_MS: u16 = 300;
/// Every second packet leaves by a standby, which may be the node that has failed.
const LEAST_MULTIPLIER: u8 = 3;
/// A node whose worker is stuck sends nothing for this long before another has taken over.
const LONGEST_TAKEOVER_MS: u32 = 2000;

/// BFD with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bfd {
    /// The shortest interval between the peer's packets.
    pub receive: Duration,
    /// The shortest between ours.
    pub transmit: Duration,
    /// For how many of ours the peer is to wait.
    pub multiplier: u8,
    /// A failure may be a graceful restart, unless the peer's BFD is independent of its control plane.
    pub graceful: bool,
}

pub(crate) fn bfd(keys: &BfdKeys) -> Checked<Option<Bfd>> {
    let receive_ms = at_least(&keys.receive_ms, LEAST_RECEIVE_MS)?;
    let transmit_ms = at_least(&keys.transmit_ms, LEAST_TRANSMIT_MS)?;
    let multiplier = at_least(&keys.multiplier, LEAST_MULTIPLIER)?;
    let has_keys =
        receive_ms.or(transmit_ms).is_some() || multiplier.is_some() || keys.graceful.is_some();
    let transmit_ms = u32::from(transmit_ms.unwrap_or(DEFAULT_TRANSMIT_MS));
    let multiplier = multiplier.unwrap_or(DEFAULT_MULTIPLIER);
    // A fault can begin just before a packet is due.
    let least = 1 + LONGEST_TAKEOVER_MS.div_ceil(transmit_ms);
    if let Some(at) = &keys.multiplier {
        let problem = "peers would give us up in the middle of a takeover";
        let remedy = format!(
            "use {least} or more, or raise `transmit_ms`; neither delays our finding of a dead peer"
        );
        require(u32::from(multiplier) >= least, at, problem, &remedy)?;
    }
    Ok(keys.enabled.unwrap_or(has_keys).then_some(Bfd {
        receive: Duration::from_millis(receive_ms.unwrap_or(DEFAULT_RECEIVE_MS).into()),
        transmit: Duration::from_millis(transmit_ms.into()),
        multiplier,
        graceful: keys.graceful.unwrap_or(true),
    }))
}

const _: () =
    assert!(LEAST_TRANSMIT_MS as u32 * (DEFAULT_MULTIPLIER as u32 - 1) >= LONGEST_TAKEOVER_MS);

fn at_least<T: Copy + Ord + std::fmt::Display>(
    key: &Option<At<T>>,
    least: T,
) -> Checked<Option<T>> {
    if let Some(at) = key {
        let problem = "a cluster cannot keep to so short a time while a node fails";
        require(
            **at >= least,
            at,
            problem,
            &format!("use {least} or more, or leave it out"),
        )?;
    }
    Ok(key.as_deref().copied())
}

#[test]
fn only_timers_that_outlast_a_takeover_are_taken() {
    let parse = |keys: &str| {
        let config = crate::Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]
            group.g = {{ role = 'client', bfd = {keys} }}"
        ));
        let has_bfd = |it: crate::Config| it.peers().all(|(_, peer)| peer.group.bfd.is_some());
        config.map(has_bfd).map_err(|error| error.to_string())
    };
    assert_eq!(parse("{ enabled = true }"), Ok(true));
    assert_eq!(parse("{ transmit_ms = 1000, multiplier = 3 }"), Ok(true));
    assert_eq!(parse("{ enabled = false, receive_ms = 50 }"), Ok(false));
    for (keys, why) in [
        ("{ transmit_ms = 300, multiplier = 3 }", "use 8 or more"),
        ("{ multiplier = 4 }", "use 5 or more"),
        ("{ transmit_ms = 100 }", "use 300 or more"),
        ("{ receive_ms = 0 }", "use 50 or more"),
        ("true", "bfd.enabled = true"),
    ] {
        let error = parse(keys).unwrap_err();
        assert!(error.contains(why), "{error}");
    }
}
