//! Groups and peers.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use bgp::{Families, Family};

use super::{DEFAULT_MAX_SESSIONS, Parts};
use crate::check::{Checked, as_number, range, require, resolve};
use crate::file::{self, At, File};
use crate::longest::Longest;
use crate::overrides::Overrides;
use crate::policy::{Age, Defects, Filter, Policies, Shutdown, Vars};
use crate::{
    Group, LocalAs, LocationId, NextHop, Peer, Policy, PrivateAs, Role, Router, Verdict,
    default_route, location, memory,
};

const LONGEST_DESCRIPTION_BYTES: usize = 1000;
const DEFAULT_HOLD_TIME_S: u16 = 90;
const DEFAULT_SEND_HOLD_TIME_S: u32 = 8 * 60;

fn check_limits(group: &file::Group) -> Checked<()> {
    if let Some(seconds) = &group.hold_time {
        let problem = "RFC 4271 forbids a hold time of 1 or 2 seconds";
        let remedy = "use 3 or more, or 0 for no hold timer";
        require(!matches!(**seconds, 1 | 2), seconds, problem, remedy)?;
    }
    if let Some(floor) = &group.min_hold_time {
        let fits = **floor <= *group.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S);
        let remedy = "lower it, or raise `hold_time`";
        require(fits, floor, "our own hold time is below this floor", remedy)?;
    }
    if let Some(families) = &group.families {
        let all = Family::ALL.map(|family| format!("\"{family}\""));
        let remedy = format!("list some of {}", all.join(", "));
        require(
            !families.is_empty(),
            families,
            "there is no family",
            &remedy,
        )?;
    }
    if let Some(hops) = &group.ttl_security {
        let remedy = "use 1 for a direct neighbour, or leave it out";
        require(**hops > 0, hops, "no peer is 0 hops away", remedy)?;
    }
    if let Some(mss) = &group.tcp_mss {
        let remedy = "use 536 or more, or leave it out";
        require(**mss >= 536, mss, "every path carries more", remedy)?;
    }
    if let Some(seconds) = &group.max_restart_time {
        let problem = "this group keeps no routes of a peer that restarts";
        let remedy = "set `graceful_restart = true`, or leave this out";
        require(group.graceful_restart, seconds, problem, remedy)?;
    }
    Ok(())
}

/// RFC 9687 sections 4.4 and 6.
fn send_hold_time(group: &file::Group) -> Checked<u32> {
    let hold_time = u32::from(*group.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S));
    let Some(seconds) = &group.send_hold_time else {
        return Ok(DEFAULT_SEND_HOLD_TIME_S.max(2 * hold_time));
    };
    let problem = "the send hold time must be longer than the hold time";
    let remedy = format!("use more than {hold_time}, or leave it out");
    require(**seconds > hold_time, seconds, problem, &remedy)?;
    Ok(**seconds)
}

fn check_local_role(group: &file::Group) -> Checked<()> {
    if let Some(role) = &group.local_role {
        let remedy = "remove it, or give the group the role \"ebgp\"";
        let problem = "only eBGP has providers, customers and peers";
        require(group.role == Role::Ebgp, role, problem, remedy)?;
    }
    if let Some(strict) = &group.require_role {
        let fits = !**strict || group.local_role.is_some();
        let problem = "there is no role of ours to compare the peer's with";
        require(fits, strict, problem, "set `local_role` too")?;
    }
    Ok(())
}

/// Without a `peer`, it is the group as its plain peers have it.
fn group(
    name: &str,
    written: &file::Group,
    peer: Option<&file::Peer>,
    parts: &mut Parts,
) -> Checked<Arc<Group>> {
    check_limits(written)?;
    check_local_role(written)?;
    // RFC 8212: eBGP exchanges nothing until a policy says so.
    let unfiltered = match written.role {
        Role::Ebgp => Verdict::Reject,
        Role::Client | Role::NonClient => Verdict::Accept,
    };
    let (locations, vars) = (&parts.locations, peer.map(|it| Vars::new(written, it)));
    let mut policy = |chain: Option<&At<file::Names>>, otherwise| match chain {
        Some(chain) => parts.policies.chain(chain, vars.as_ref()),
        None => Ok(Arc::new(Policy::always(otherwise))),
    };
    let of_default = (written.default_originate.as_ref()).and_then(|it| it.policy.as_ref());
    for chain in written.export.iter().chain(of_default) {
        require(
            !policy(Some(chain), unfiltered)?.validates(),
            chain,
            "only an import policy can match on `rpki`",
            "add a community on import, and match on that here",
        )?;
    }
    let of_default = policy(of_default, Verdict::Accept)?;
    if let Some(accepts) = &written.accept_own {
        let fits = written.role != Role::Ebgp || !**accepts;
        require(
            fits,
            accepts,
            "routes are reflected only to iBGP peers",
            "remove it",
        )?;
    }
    let is_meshed = written.client_to_client.as_ref().filter(|it| !***it);
    if let Some(flag) = is_meshed {
        require(
            written.role == Role::Client,
            flag,
            "these peers are not clients",
            "remove it",
        )?;
    }
    let local_as = LocalAs::of(written, parts.router.asn)?;
    let listed_families = written.families.as_deref().cloned();
    let listed = listed_families.map_or(Families::UNICAST, Families::from);
    let software = written.software.as_deref().copied().unwrap_or_default();
    let (families, withheld) = (software.families(listed), crate::policy::withheld(written));
    if let Some(name) = &written.software {
        let problem = "this software is offered none of the group's families";
        require(
            !families.is_empty(),
            name,
            problem,
            "add another to `families`",
        )?;
    }
    let group = Arc::new(Group {
        name: name.to_owned(),
        role: written.role,
        hold_time: *written.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S),
        min_hold_time: *written.min_hold_time.as_deref().unwrap_or(&0),
        families,
        passive: written.passive,
        import: policy(written.import.as_ref(), unfiltered)?
            .behind(Filter::of(written, parts.router.asn, parts.strictness)?)
            .before(written.accept_graceful_shutdown.then_some(Shutdown::Tagged)),
        export: policy(written.export.as_ref(), unfiltered)?
            .sparing(Defects::of(software, families, &withheld)),
        addresses: parts.addresses.of_group(written)?,
        local_as,
        meshed_cluster: is_meshed.map(|_| cluster_id(written, parts.router)),
        private_as: PrivateAs::of(written, peer)?,
        default_routes: default_route::of(written, &of_default, parts.router, local_as)?,
        accept_own: written.accept_own.as_deref() == Some(&true),
        software,
        spared_families: listed.iter().filter(|&it| !families.contains(it)).collect(),
        vpls_block_in_key: (written.vpls_block_in_key).unwrap_or(software.has_block_in_key()),
        ambiguous_labels: written.ambiguous_labels,
        withheld,
        // We forward nothing, so not even eBGP peers get our address (RFC 7947 section 2.2.1).
        next_hop: written.next_hop.unwrap_or(NextHop::Keep),
        max_prefixes: memory::max_prefixes(written)?,
        max_prefixes_in: memory::max_prefixes_in(written, listed)?,
        warn_at_prefixes: memory::warn_at_prefixes(written)?,
        hold_down: written.hold_down.unwrap_or(memory::DEFAULT_HOLD_DOWN_S),
        keys: crate::keys::of_group(written, &parts.key_chains)?,
        ttl_security: written.ttl_security.as_deref().copied(),
        tcp_mss: written.tcp_mss.as_deref().copied(),
        tcp_sack_prompt: written.tcp_sack_prompt.unwrap_or(false),
        send_hold_time: send_hold_time(written)?,
        extended_messages: written.extended_messages.unwrap_or(true),
        graceful_restart: crate::restart::offer(written, listed, families)?,
        bfd: crate::bfd::bfd(&written.bfd)?,
        max_restart_time: *written.max_restart_time.as_deref().unwrap_or(&u16::MAX),
        local_role: written.local_role.as_deref().copied(),
        accept_flowspec: (written.accept_flowspec).unwrap_or(written.role != Role::Ebgp),
        require_role: written.require_role.as_deref() == Some(&true),
        rt_constrain: crate::RtConstrain::of(written, listed, families)?,
        add_path: location::add_path(&written.add_path, listed, software)?,
        location: match &written.location {
            Some(name) => resolve("igp.location", name, locations)?,
            None => LocationId::OWN,
        },
    });
    parts.groups.push(Arc::clone(&group));
    Ok(group)
}

fn cluster_id(group: &file::Group, router: &Router) -> Ipv4Addr {
    *group.cluster_id.as_deref().unwrap_or(&router.cluster_id)
}

/// A plain client's, in all families. No peer is in it, so it is not among the `groups`.
pub(super) fn of_own_source(parts: &mut Parts) -> Checked<Arc<Group>> {
    let written = toml::from_str("role = 'client'").expect("a valid group");
    let mut own = group("", &written, None, parts)?;
    parts.groups.pop();
    Arc::make_mut(&mut own).families = Families::from_iter(Family::ALL);
    Ok(own)
}

/// Whether a group's settings come out differently for this peer, though it overrides none.
fn depends_on_peer(group: &file::Group, peer: &file::Peer, policies: &Policies) -> Checked<bool> {
    let of_default = group.default_originate.iter().flat_map(|it| &it.policy);
    let mut chains = group.import.iter().chain(&group.export).chain(of_default);
    Ok(chains.any(|it| policies.have_variables(it))
        || PrivateAs::of(group, Some(peer))? != PrivateAs::of(group, None)?)
}

pub(super) fn peers(
    file: &File,
    overrides: &Overrides,
    parts: &mut Parts,
) -> Checked<Longest<Peer>> {
    let (router, mut groups) = (parts.router, BTreeMap::new());
    for (name, written) in &file.group {
        groups.insert(name.as_str(), (written, group(name, written, None, parts)?));
    }
    let (mut peers, mut clusters) = (Longest::default(), BTreeMap::new());
    for (number, written) in file.peer.iter().enumerate() {
        let address = &written.address;
        let range = range(address, address)?;
        router.address_for(range.addr()).ok_or_else(|| {
            let problem = "there is no service address of this peer's family";
            address.mistake(problem, "add one to `addresses` in [router]")
        })?;
        let (name, (inherited, shared)) =
            (&written.group, resolve("group", &written.group, &groups)?);
        let own = overrides.merged(number, name)?;
        let group = match own.is_some() || depends_on_peer(inherited, written, &parts.policies)? {
            true => group(
                name,
                own.as_ref().unwrap_or(inherited),
                Some(written),
                parts,
            )
            .map_err(|mistake| mistake.for_peer(address))?,
            false => shared,
        };
        // A route says only which cluster it came from.
        if group.role == Role::Client {
            let id = cluster_id(own.as_ref().unwrap_or(inherited), router);
            let (first, meshed) = *clusters
                .entry(id)
                .or_insert((address, group.meshed_cluster));
            if meshed != group.meshed_cluster {
                let problem = format!(
                    "this client has the cluster id of {}, but another `client_to_client`",
                    **first
                );
                let remedy = "give the clients that are fully meshed a `cluster_id` of their own";
                return Err(address.mistake(problem, remedy));
            }
        }
        if let Some(limit) = &written.max_sessions {
            let remedy = "raise it, or leave it out";
            require(**limit > 0, limit, "this allows no session at all", remedy)?;
        }
        let peer = Peer {
            range,
            max_sessions: *(written.max_sessions.as_deref()).unwrap_or(&DEFAULT_MAX_SESSIONS),
            asn: expected_as(written, &group)?,
            group,
            description: description(written, parts.strictness.age)?,
        };
        let new = peers.insert(range, peer);
        require(new, address, "this peer is listed twice", "keep one entry")?;
    }
    for written in &file.peer {
        let (address, problem) = (&written.address, "this is our own service address");
        let range = range(address, address)?;
        let is_ours = parts.addresses.all.iter().any(|&it| range == it.into());
        require(!is_ours, address, problem, "give the peer's")?;
    }
    Ok(peers)
}

/// Every session of a range has a copy, and so has its row in each listing.
fn description(peer: &file::Peer, age: Age) -> Checked<Option<String>> {
    let Some(text) = &peer.description else {
        return Ok(None);
    };
    require(
        text.len() <= LONGEST_DESCRIPTION_BYTES || age == Age::Saved,
        &peer.address,
        &format!("a description has at most {LONGEST_DESCRIPTION_BYTES} bytes"),
        "shorten it, or make it a comment",
    )?;
    let start = &text[..text.floor_char_boundary(LONGEST_DESCRIPTION_BYTES)];
    Ok(Some(start.to_owned()))
}

fn expected_as(peer: &file::Peer, group: &Group) -> Checked<Option<u32>> {
    let (role, ours) = (group.role, group.local_as.in_open[1]);
    let Some(asn) = &peer.asn else {
        return Ok(None);
    };
    match (
        role == Role::Ebgp,
        group.local_as.answers_to(as_number(asn)?),
    ) {
        (true, false) => Ok(Some(**asn)),
        (false, true) => Ok(None),
        (true, true) => Err(asn.mistake(
            "an eBGP peer cannot be in our own AS",
            "correct the number, or use a group whose role is \"client\" or \"non-client\"",
        )),
        (false, false) => Err(asn.mistake(
            format!("a {role} must be in our own AS, {ours}"),
            "leave `asn` out, set `local_as`, or use a group whose role is \"ebgp\"",
        )),
    }
}
