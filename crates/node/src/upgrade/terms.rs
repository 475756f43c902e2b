//! What two OPENs have settled, to and from the hand-over format.
//!
//! Every struct is taken apart by name, so a new field does not compile until it is carried too.

use bgp::{Agreement, ByFamily, Dialect, Families, Family, GracefulRestart, LongLived};
use handover::{Count, Result, narrow, refused};

/// See [`handover::Agreement::extended_next_hop`].
const MEMBERSHIPS_OVER_IPV6: u32 = 2 << 8 | 132;

pub(crate) fn number(family: Family) -> u32 {
    let [high, low, safi] = family.numbers();
    u32::from_be_bytes([0, high, low, safi])
}

pub(crate) fn family(number: u32) -> Result<Family> {
    let (afi, safi) = (narrow(number >> 8)?, number as u8);
    Family::from_numbers(afi, safi)
        .ok_or_else(|| refused(format!("this release cannot carry AFI {afi}, SAFI {safi}")))
}

pub(crate) fn numbers(families: Families) -> Vec<u32> {
    families.iter().map(number).collect()
}

/// Leaves out those that this release does not know. A session that has agreed on one is refused before.
pub(crate) fn known(numbers: &[u32]) -> Families {
    numbers.iter().flat_map(|&it| family(it)).collect()
}

fn counts<T: Copy + Into<u32>>(all: &ByFamily<T>) -> Vec<Count> {
    let each = Family::ALL.map(|it| Count {
        family: number(it),
        count: all[it].into(),
    });
    each.into_iter().filter(|it| it.count > 0).collect()
}

fn count_of(counts: &[Count], family: Family) -> u32 {
    (counts.iter().find(|it| it.family == number(family))).map_or(0, |it| it.count)
}

pub(crate) fn write(agreement: &Agreement) -> handover::Agreement {
    let &Agreement {
        dialect,
        hold_time,
        peer_asn,
        peer_router_id,
        peer_families,
        ref peer_open,
        graceful_restart,
    } = agreement;
    let Dialect {
        families,
        four_byte_as,
        max_message,
        accepts_extended,
        add_path_in,
        add_path_out,
        extended_next_hop,
        most_labels,
        enhanced_refresh,
        takes_stale,
        external,
        is_over_ipv6,
        // The configuration says these.
        has_block_in_key: _,
        ambiguous_labels: _,
    } = dialect;
    handover::Agreement {
        peer_asn,
        peer_router_id: peer_router_id.into(),
        hold_time_s: hold_time.into(),
        families: numbers(families),
        peer_families: numbers(peer_families),
        peer_open: peer_open.to_vec().into(),
        add_path_in: numbers(add_path_in),
        add_path_out: numbers(add_path_out),
        extended_next_hop: numbers(extended_next_hop)
            .into_iter()
            .chain(is_over_ipv6.then_some(MEMBERSHIPS_OVER_IPV6))
            .collect(),
        most_labels: counts(&most_labels),
        four_byte_as,
        sends_extended_messages: max_message > bgp::MAX_MESSAGE,
        accepts_extended_messages: accepts_extended,
        enhanced_refresh,
        takes_stale,
        is_external: external,
        graceful_restart: graceful_restart.map(write_restart),
    }
}

fn write_restart(granted: GracefulRestart) -> handover::GracefulRestart {
    let GracefulRestart {
        restarting,
        notification,
        restart_time,
        families,
        forwarding,
        long_lived,
    } = granted;
    let LongLived {
        stale_time,
        forwarding: long_lived_forwarding,
    } = long_lived.unwrap_or_default();
    handover::GracefulRestart {
        is_restarting: restarting,
        notification,
        restart_time_s: restart_time.into(),
        families: numbers(families),
        forwarding: numbers(forwarding),
        is_long_lived: long_lived.is_some(),
        stale_time_s: counts(&stale_time),
        long_lived_forwarding: numbers(long_lived_forwarding),
    }
}

pub(crate) fn read(it: Option<&handover::Agreement>) -> Result<Agreement> {
    let it = it.ok_or_else(|| refused("a session lacks its terms"))?;
    let dialect = Dialect {
        families: it
            .families
            .iter()
            .map(|&it| family(it))
            .collect::<Result<_>>()?,
        four_byte_as: it.four_byte_as,
        max_message: match it.sends_extended_messages {
            true => bgp::MAX_EXTENDED_MESSAGE,
            false => bgp::MAX_MESSAGE,
        },
        accepts_extended: it.accepts_extended_messages,
        add_path_in: known(&it.add_path_in),
        add_path_out: known(&it.add_path_out),
        extended_next_hop: known(&it.extended_next_hop),
        most_labels: ByFamily::from_fn(|family| count_of(&it.most_labels, family) as u8),
        enhanced_refresh: it.enhanced_refresh,
        takes_stale: it.takes_stale,
        external: it.is_external,
        is_over_ipv6: it.extended_next_hop.contains(&MEMBERSHIPS_OVER_IPV6),
        has_block_in_key: false,
        ambiguous_labels: bgp::AmbiguousLabels::Refuse,
    };
    Ok(Agreement {
        dialect,
        hold_time: narrow(it.hold_time_s)?,
        peer_asn: it.peer_asn,
        peer_router_id: it.peer_router_id.into(),
        peer_families: known(&it.peer_families),
        peer_open: it.peer_open[..].into(),
        graceful_restart: it.graceful_restart.as_ref().map(read_restart).transpose()?,
    })
}

fn read_restart(it: &handover::GracefulRestart) -> Result<GracefulRestart> {
    Ok(GracefulRestart {
        restarting: it.is_restarting,
        notification: it.notification,
        restart_time: narrow(it.restart_time_s)?,
        families: known(&it.families),
        forwarding: known(&it.forwarding),
        long_lived: it.is_long_lived.then(|| LongLived {
            stale_time: ByFamily::from_fn(|family| count_of(&it.stale_time_s, family)),
            forwarding: known(&it.long_lived_forwarding),
        }),
    })
}
