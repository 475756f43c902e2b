//! A node's `address`: an IP address or a DNS name, with a port. Nothing here resolves a name.

use std::borrow::Cow;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Where other nodes reach a node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeAddress {
    /// An IP address and a port.
    Ip(SocketAddr),
    /// A DNS name, in lower case, and a port.
    Name(Arc<str>, u16),
}

impl NodeAddress {
    /// Its IP address, unless it is a name.
    pub fn literal_ip(&self) -> Option<IpAddr> {
        match self {
            NodeAddress::Ip(address) => Some(address.ip()),
            NodeAddress::Name(..) => None,
        }
    }

    /// Its IP address or name, without the port.
    pub fn host(&self) -> String {
        match self {
            NodeAddress::Ip(address) => address.ip().to_string(),
            NodeAddress::Name(name, _) => name.to_string(),
        }
    }

    /// Its port, for both TCP and UDP.
    pub fn port(&self) -> u16 {
        match self {
            NodeAddress::Ip(address) => address.port(),
            NodeAddress::Name(_, port) => *port,
        }
    }
}

/// RFC 1123, 2.1. The last label begins with a letter, so a mistyped IP address is no name.
fn is_host_name(name: &str) -> bool {
    let name = name.strip_suffix('.').unwrap_or(name);
    let is_label = |label: &str| {
        (1..64).contains(&label.len())
            && label.trim_matches('-') == label
            && (label.bytes()).all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let last = name.rsplit('.').next().unwrap_or_default();
    name.len() <= 253
        && name.split('.').all(is_label)
        && last.starts_with(|c: char| c.is_ascii_alphabetic())
}

impl FromStr for NodeAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<NodeAddress, &'static str> {
        let named = || {
            let (name, port) = text
                .rsplit_once(':')
                .filter(|(name, _)| is_host_name(name))?;
            let name = name.to_ascii_lowercase();
            Some(NodeAddress::Name(name.into(), port.parse().ok()?))
        };
        (text.parse().map(NodeAddress::Ip).ok().or_else(named))
            .ok_or("invalid node address: it takes an IP address or a DNS name, and a port")
    }
}

impl From<SocketAddr> for NodeAddress {
    fn from(address: SocketAddr) -> NodeAddress {
        NodeAddress::Ip(address)
    }
}

impl fmt::Display for NodeAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            NodeAddress::Ip(address) => address.fmt(f),
            NodeAddress::Name(name, port) => write!(f, "{name}:{port}"),
        }
    }
}

impl Serialize for NodeAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for NodeAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<NodeAddress, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = NodeAddress;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("socket address")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<NodeAddress, E> {
                text.parse().map_err(E::custom)
            }
        }
        deserializer.deserialize_str(Visitor)
    }
}

impl JsonSchema for NodeAddress {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        String::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        String::json_schema(generator)
    }
}

#[test]
fn an_address_is_an_ip_address_or_a_host_name_with_a_port() {
    let read = |text: &str| text.parse().ok().as_ref().map(NodeAddress::to_string);
    for text in [
        "192.0.2.1:1",
        "[2001:db8::1]:1",
        "n0:1",
        "0.rr-a.example.:1",
    ] {
        assert_eq!(read(text).as_deref(), Some(text));
    }
    assert_eq!(read("N0.Example:1").as_deref(), Some("n0.example:1"));
    let long = format!("{}.example:1", "a".repeat(64));
    for text in [
        "n0.example",
        "n0.example:65536",
        "192.0.2.300:1",
        "192.0.2:1",
        "fd00::a:1",
        "n0..example:1",
        "n0-.example:1",
        "tcp://n0:1",
        ":1",
        &long,
    ] {
        assert_eq!(read(text), None, "{text}");
    }
}
