//! Checks that many sections of the file share. Each error names the place where the value was written.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;

use crate::error::Mistake;
use crate::file::At;

/// RFC 6793 keeps this number as a stand-in for AS numbers that do not fit two bytes.
const AS_TRANS: u32 = 23456;

pub(crate) type Checked<T> = Result<T, Mistake>;

/// Refuses `value` unless `holds`.
pub(crate) fn require<T>(holds: bool, value: &At<T>, problem: &str, remedy: &str) -> Checked<()> {
    if holds {
        Ok(())
    } else {
        Err(value.mistake(problem, remedy))
    }
}

/// Finds what `name` refers to among the sections of one `kind`.
pub(crate) fn resolve<T: Clone>(
    kind: &str,
    name: &At<String>,
    known: &BTreeMap<&str, T>,
) -> Checked<T> {
    known.get(name.as_str()).cloned().ok_or_else(|| {
        let mut remedy = format!("add a [{kind}.{}] section", **name);
        if !known.is_empty() {
            let names: Vec<&str> = known.keys().copied().take(20).collect();
            remedy += &format!(", or use one of: {}", names.join(", "));
        }
        name.mistake(format!("there is no {kind} named `{}`", **name), remedy)
    })
}

/// Reads an address or a prefix, `word`, which stands in the value `at`.
pub(crate) fn range(word: &str, at: &At<String>) -> Checked<IpNet> {
    parse_range(word).map_err(|(problem, remedy)| at.mistake(problem, remedy))
}

/// The same for a word that has no place in a text. The error is the problem and its remedy.
pub(crate) fn parse_range(word: &str) -> Result<IpNet, (String, String)> {
    let range = word
        .parse::<IpNet>()
        .or_else(|_| word.parse::<IpAddr>().map(IpNet::from))
        .map_err(|_| {
            let remedy = "write it like 192.0.2.1, 192.0.2.0/24 or 2001:db8::/32";
            (
                format!("`{word}` is not an address or a prefix"),
                remedy.into(),
            )
        })?;
    if range != range.trunc() {
        let problem = format!("`{word}` has bits set beyond its length");
        return Err((problem, format!("write {}", range.trunc())));
    }
    Ok(range)
}

/// The same for a range of next hops or peers, in which `::ffff:a.b.c.d` is `a.b.c.d` (RFC 4291 section 2.5.5.2).
pub(crate) fn host_range(text: &At<String>) -> Checked<IpNet> {
    let written = range(text, text)?;
    let address = written.addr().to_canonical();
    let host_bits = written.max_prefix_len() - written.prefix_len();
    let length = IpNet::from(address).prefix_len() - host_bits;
    Ok(IpNet::new_assert(address, length))
}

pub(crate) fn as_number(asn: &At<u32>) -> Checked<u32> {
    let usable = ![0, AS_TRANS].contains(asn);
    require(usable, asn, "this AS number is reserved", "use a real one")?;
    Ok(**asn)
}

pub(crate) fn one_of_each_family(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    let ipv4 = addresses.iter().filter(|address| address.is_ipv4()).count();
    require(
        ipv4 <= 1 && addresses.len() - ipv4 <= 1,
        addresses,
        "two of these addresses are of one family",
        "keep at most one IPv4 and one IPv6 address",
    )?;
    hosts(addresses)
}

pub(crate) fn two_of_each_family(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    let ipv4 = addresses.iter().filter(|address| address.is_ipv4()).count();
    let are_distinct = (1..addresses.len()).all(|at| !addresses[..at].contains(&addresses[at]));
    require(
        ipv4 <= 2 && addresses.len() - ipv4 <= 2 && are_distinct,
        addresses,
        "a node can have two routers in each family",
        "keep at most two IPv4 and two IPv6 addresses, all different",
    )?;
    hosts(addresses)
}

fn hosts(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    require(
        !addresses
            .iter()
            .any(|a| a.is_unspecified() || a.is_multicast()),
        addresses,
        "one of these is not the address of a host",
        "use unicast addresses",
    )?;
    Ok(addresses.to_vec())
}
