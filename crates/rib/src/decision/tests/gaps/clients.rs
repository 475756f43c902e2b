//! The peers that read. One is an eBGP peer, and the other a source, from which its own paths are hidden.
//!
//! Whatever the judge says, neither may be sent what it holds, or the withdrawal of what it does not.

use bgp::{Decoder, Dialect, Families, Message, RefreshKind, message_len};

use super::*;
use crate::{AdjRibOut, ExportRules, Pace, Pins, Pulled, Recipient, UpdateGroups};

pub(super) struct Client {
    address: IpAddr,
    dialect: Dialect,
    groups: Arc<UpdateGroups>,
    views: AdjRibOut,
    /// By prefix and path id, each with whether the next marker ends it.
    pub(super) adj_rib_out: [BTreeMap<u32, (Name, bool)>; 2],
    pub(super) awaits_marker: bool,
    /// The least cuts at which what it has read of each prefix can have ended.
    pub(super) explained: [Vec<Cut>; 2],
}

impl Client {
    pub(super) fn new(address: IpAddr, config: &Config) -> Client {
        let (group, families) = (
            &config.peer(address).unwrap().group,
            Families::only(Family::Ipv4),
        );
        let with_ids = [Families::NONE, families][usize::from(group.add_path.send.is_some())];
        let dialect = Dialect {
            families,
            four_byte_as: true,
            enhanced_refresh: true,
            add_path_in: with_ids,
            add_path_out: with_ids,
            ..Dialect::default()
        };
        Client {
            address,
            dialect,
            groups: UpdateGroups::new(config, group, &dialect),
            views: AdjRibOut::default(),
            adj_rib_out: Default::default(),
            awaits_marker: true,
            explained: [vec![[0; SOURCES]], vec![[0; SOURCES]]],
        }
    }

    /// How many paths to a prefix it is sent.
    pub(super) fn depth(&self) -> usize {
        1 + usize::from(self.dialect.add_path_out != Families::NONE)
    }

    pub(super) fn names(&self, prefix: usize) -> Vec<Name> {
        let mut names = Vec::from_iter(self.adj_rib_out[prefix].values().map(|it| it.0));
        names.sort_unstable();
        names
    }

    pub(super) fn ask_for_refresh(&mut self) {
        self.views.request_refresh(Family::Ipv4);
    }

    /// Begins a new session, and keeps its routes until End-of-RIB (RFC 4724).
    pub(super) fn restart(&mut self) {
        self.views = AdjRibOut::default();
        self.mark_stale();
    }

    fn mark_stale(&mut self) {
        self.awaits_marker = true;
        (self.adj_rib_out.iter_mut().flatten()).for_each(|(_, (_, is_stale))| *is_stale = true);
    }
}

impl World {
    /// Forgets all of the past that no client holds.
    pub(super) fn tidy(&mut self) {
        let mut pins = Pins::new(self.table.changed());
        for pin in self.clients.iter().flat_map(|it| it.views.pins()) {
            pins.add(pin.family, pin.span, pin.index, false);
        }
        self.table.keep(&pins);
        while self.table.tidy() {}
        self.exporter.trim();
    }

    /// Has a client take so many chunks at most.
    pub(super) fn pull(&mut self, number: usize, chunks: usize) -> Result<(), Failure> {
        if self.kind.is_slow || self.now.is_multiple_of(8) {
            self.tidy();
        }
        let (client, mut slices) = (&mut self.clients[number], Vec::new());
        let peer = Recipient {
            address: client.address,
            dialect: &client.dialect,
            groups: &client.groups,
        };
        let pace = Pace {
            room_bytes: chunks,
            ..Pace::AT_ONCE
        };
        for _ in 0..20 {
            self.exporter.begin_step();
            let (rules, views) = (&ExportRules::default(), &mut client.views);
            let pulled = (self.exporter).pull(&self.table, rules, peer, views, pace, &mut slices);
            if pulled == Pulled::UpToDate || slices.len() >= chunks {
                break;
            }
        }
        let (bytes, dialect) = (
            Vec::from_iter(slices.iter().flat_map(|it| it.bytes())),
            client.dialect,
        );
        let (mut rest, mut decoder) = (&bytes[..], Decoder::default());
        while !rest.is_empty() {
            let len = message_len(rest, 4096).unwrap().unwrap();
            match decoder
                .decode(rest.split_off(..len).unwrap(), &dialect)
                .unwrap()
            {
                Message::Update(update) if update.end_of_rib.is_none() => {
                    self.read_update(number, update)?
                }
                Message::RouteRefresh(it) if it.kind == RefreshKind::Begin => {
                    self.clients[number].mark_stale()
                }
                _ => self.read_marker(number)?,
            }
        }
        Ok(())
    }

    fn read_update(&mut self, number: usize, update: &bgp::Update) -> Result<(), Failure> {
        let gone = update.withdrawn().map(|routes| (None, routes));
        for (attrs, routes) in gone.chain(update.announced().map(|(it, to)| (Some(it), to))) {
            for (nlri, _) in names::read_all(routes) {
                let Some(prefix) = self.prefixes.iter().position(|&it| it == nlri.prefix) else {
                    continue;
                };
                let name = attrs.map(|attrs| {
                    let tag = Attributes::parse(attrs).unwrap().as_path.asns().last();
                    let tag = tag.unwrap() as usize - FIRST_TAG;
                    (tag % SOURCES, tag / SOURCES)
                });
                let held = self.clients[number].adj_rib_out[prefix].get(&nlri.path_id);
                if held.copied() == name.map(|it| (it, false)) {
                    return Err(Failure::Needless);
                }
                self.judge(number, (prefix, nlri.path_id), name)?;
            }
        }
        Ok(())
    }

    /// A marker withdraws all that has not been sent again.
    fn read_marker(&mut self, number: usize) -> Result<(), Failure> {
        self.clients[number].awaits_marker = false;
        for prefix in 0..2 {
            for (id, (_, is_stale)) in self.clients[number].adj_rib_out[prefix].clone() {
                if is_stale {
                    let judged = self.judge(number, (prefix, id), None);
                    judged.map_err(|_| Failure::EarlyMarker)?;
                }
            }
        }
        Ok(())
    }
}
