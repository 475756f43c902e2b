//! The configurations that the search goes through, and the peers and prefixes that they are about.

use std::net::IpAddr;

use bgp::Prefix;
use config::Config;

pub(super) const SOURCES: usize = 3;
pub(super) const CLIENTS: usize = 3;
/// The first two share a shard.
pub(super) const PREFIXES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Import {
    #[default]
    Accept,
    Reject,
    Prefer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Rules {
    pub(super) import: [Import; SOURCES],
    pub(super) disabled: [bool; SOURCES],
    /// For each client, the sources whose routes its export policy rejects.
    pub(super) hidden: [[bool; SOURCES]; CLIENTS],
    /// These clients' policy rejects everything.
    pub(super) closed: [bool; CLIENTS],
    /// The clients are sent our own address as the next hop.
    pub(super) next_hop_self: bool,
    /// A lower one may end any session, and here ends none.
    pub(super) lowered_limits: u32,
    /// This client is sent all paths (RFC 7911), and the others have a location (RFC 9107). It never changes.
    pub(super) takes_all: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Edit {
    Import(usize, Import),
    Disable(usize),
    Enable(usize),
    /// A client, and a source.
    Hide(usize, usize),
    Show(usize, usize),
    Open(usize),
    Close(usize),
    ToggleNextHop,
    LowerLimits,
    SendAll(usize),
}

pub(super) fn source_address(source: usize) -> IpAddr {
    [10, 0, 0, 1 + source as u8].into()
}

pub(super) fn client_address(client: usize) -> IpAddr {
    [10, 0, 1, 1 + client as u8].into()
}

/// All of them, in an order that is always the same.
pub(super) fn all_prefixes() -> impl Iterator<Item = Prefix> {
    (0..=u16::MAX).map(|it| Prefix::new([20, (it >> 8) as u8, it as u8, 0].into(), 24).unwrap())
}

impl Rules {
    pub(super) fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Import(source, import) => self.import[source] = import,
            Edit::Disable(source) => self.disabled[source] = true,
            Edit::Enable(source) => self.disabled[source] = false,
            Edit::Hide(client, source) => self.hidden[client][source] = true,
            Edit::Show(client, source) => self.hidden[client][source] = false,
            Edit::Open(client) => self.closed[client] = false,
            Edit::Close(client) => self.closed[client] = true,
            Edit::ToggleNextHop => self.next_hop_self ^= true,
            Edit::LowerLimits => self.lowered_limits += 1,
            Edit::SendAll(client) => self.takes_all = Some(client),
        }
    }

    /// All that decides what a client is sent of a decision.
    pub(super) fn export(&self, client: usize) -> ([bool; SOURCES], bool) {
        (
            self.hidden[client].map(|it| it || self.closed[client]),
            self.next_hop_self,
        )
    }

    pub(super) fn config(&self) -> Config {
        let list = |flags: [bool; SOURCES]| {
            let chosen = (0..SOURCES).filter(|&it| flags[it]);
            Vec::from_iter(chosen.map(|it| source_address(it).to_string()))
        };
        let mut text = format!(
            "router = {{ asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'], \
             disabled_peers = {:?} }}
             policy.Accept.default = 'accept'
             policy.Reject.default = 'reject'
             policy.Prefer = {{ default = 'accept', term = [{{ then.local_pref = 200 }}] }}\n",
            list(self.disabled)
        );
        let mut peers = String::new();
        for (source, import) in self.import.iter().enumerate() {
            let (address, most) = (source_address(source), 1000 - self.lowered_limits);
            peers += &format!("{{ address = '{address}', group = 's{source}' }}, ");
            text += &format!(
                "group.s{source} = {{ role = 'client', import = '{import:?}', max_prefixes = {most} }}\n"
            );
        }
        let next_hop = if self.next_hop_self { "self" } else { "keep" };
        for (client, &hidden) in self.hidden.iter().enumerate() {
            let (address, hidden) = (client_address(client), list(hidden));
            peers += &format!("{{ address = '{address}', group = 'c{client}' }}, ");
            let term = format!("{{ match.peer = {hidden:?}, then.action = 'reject' }}");
            let default = if self.closed[client] {
                "reject"
            } else {
                "accept"
            };
            let terms = if hidden.is_empty() { "" } else { &term };
            let more = match self.takes_all {
                None => "",
                Some(it) if it == client => ", add_path.send = 8",
                Some(_) => ", location = 'east'",
            };
            text += &format!(
                "group.c{client} = {{ role = 'client', export = 'c{client}', next_hop = '{next_hop}'{more} }}
                 policy.c{client} = {{ default = '{default}', term = [{terms}] }}\n"
            );
        }
        if self.takes_all.is_some() {
            text += "igp.location.east = {}\n";
        }
        Config::parse(&format!("{text}peer = [{peers}]")).unwrap()
    }
}
