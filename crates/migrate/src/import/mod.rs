//! From an FRR, BIRD or Junos configuration to ours.
//!
//! Each reader works out what every neighbour really has, after inheritance and with that router's
//! defaults, and puts it into a `draft`. The draft then finds again what the peers of a group share.
//! Nothing is guessed: a statement is translated exactly, is known to need no translation, or is listed.
//! One that is listed bars the file, unless it is known not to change its meaning.
//! That goes for the parts outside BGP too: only those that a reader knows by name count as unrelated.

mod bird;
mod condition;
mod draft;
mod frr;
mod junos;
mod key_chain;
mod note;
mod policy;
mod tokens;
mod unknown;
mod write;

use std::net::{IpAddr, Ipv4Addr};

pub use note::Note;

/// The kind of router that a configuration is from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vendor {
    /// `frr.conf`, or what `show running-config` prints.
    Frr,
    /// `bird.conf` of BIRD 2 or 3.
    Bird,
    /// What `show configuration` prints, with braces or with `| display set`.
    Junos,
}

impl Vendor {
    /// Tells by how the text begins its BGP part.
    pub fn of(text: &str) -> Option<Vendor> {
        let of_line = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["router", "bgp", ..] => Some(Vendor::Frr),
            ["protocol" | "template", "bgp", ..] => Some(Vendor::Bird),
            ["protocols", "{", ..]
            | [
                "set",
                "protocols" | "logical-systems" | "routing-instances",
                ..,
            ] => Some(Vendor::Junos),
            _ => None,
        };
        without_mark(text).lines().find_map(of_line)
    }
}

/// Who Stratus is to be, where that differs from the old reflector, as it must while both run.
#[derive(Clone, Debug, Default)]
pub struct Identity {
    /// Its service addresses. Default: those from which the old reflector peers.
    pub addresses: Vec<IpAddr>,
    /// Its router id. Default: the IPv4 address above if one is given, or else the old reflector's.
    pub router_id: Option<Ipv4Addr>,
}

/// A configuration that lacks only its `[steering]` and its nodes.
#[derive(Debug)]
pub struct Imported {
    /// The file. It has the old reflector's passwords.
    pub text: String,
    /// How many peers and ranges it has.
    pub peers: usize,
    /// What could not be translated. The file begins with the same list.
    pub notes: Vec<Note>,
    /// The numbers of the lines that have nothing to do with BGP, such as "3, 5-7". They are left out too.
    pub unrelated: String,
    /// Why `stratus config check` refuses it as it is, if it does.
    pub refusal: Option<config::Error>,
}

/// Translates the text of a configuration.
pub fn import(text: &str, vendor: Vendor, identity: &Identity) -> anyhow::Result<Imported> {
    let text = without_mark(text);
    let mut draft = match vendor {
        Vendor::Frr => frr::read(text)?,
        Vendor::Bird => bird::read(text)?,
        Vendor::Junos => junos::read(text)?,
    };
    let (text, peers) = write::file(&mut draft, identity)?;
    Ok(Imported {
        refusal: config::Config::parse_new(&text).err(),
        unrelated: draft.unrelated_lines(),
        text,
        peers,
        notes: draft.notes.into_iter().collect(),
    })
}

/// Windows editors put a byte order mark in front.
fn without_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}
