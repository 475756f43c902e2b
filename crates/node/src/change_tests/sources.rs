//! The slot of a source: what it has acknowledged, what it has parsed, and what is on its way to the shards.

use std::collections::VecDeque;

use bgp::{AsPath, Attributes, Family, Nlri, Prefix};
use cluster::{MapVersion, SlotId};
use config::Role;
use rib::{RefreshEpoch, RouteWriter, RunLabel, SessionId, Source, shard_of};

use super::judge::{Event, Judge};
use super::rules::{PREFIXES, SOURCES, source_address};
use crate::messages::feed::{Cause, Feed, Read, Wanted};

/// The last AS of a path, less this, says which event of which source announced it.
pub(super) const FIRST_TAG: usize = 100_000;

pub(super) enum Item {
    Feed(MapVersion, Feed),
    Drained,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Drain {
    #[default]
    None,
    /// The question is on its way to the slot.
    Asked,
    /// So many events must have been parsed.
    Until(usize),
}

#[derive(Default)]
pub(super) struct Slot {
    number: usize,
    prefixes: Vec<Prefix>,
    pub(super) seen: MapVersion,
    parsed: usize,
    session: Option<SessionId>,
    epoch: RefreshEpoch,
    floods: bool,
    /// The event that announced each route, and its length.
    routes: [Option<(usize, usize)>; PREFIXES],
    pub(super) reads: Vec<Read>,
    pub(super) drain: Drain,
    pub(super) channel: VecDeque<Item>,
}

impl Slot {
    pub(super) fn new(number: usize, prefixes: &[Prefix]) -> Slot {
        Slot {
            number,
            prefixes: prefixes.to_vec(),
            ..Slot::default()
        }
    }

    fn id(&self) -> SlotId {
        SlotId(self.number as u16)
    }

    fn source(&self) -> Option<Source> {
        Some(Source {
            session: self.session?,
            address: source_address(self.number),
            router_id: [1, 1, 1, 1 + self.number as u8].into(),
            asn: 65000,
            role: Role::Client,
        })
    }

    fn tell(&mut self, message: Feed) {
        self.channel.push_back(Item::Feed(self.seen, message));
    }

    /// The shards learn of it by the withdrawal of a route that nobody has.
    pub(super) fn flood(&mut self, is_flood: bool) {
        let (mut writer, buffer) = (RouteWriter::default(), &mut Vec::new());
        writer.set_label(RunLabel {
            is_flood,
            ..RunLabel::default()
        });
        writer.withdraw(Nlri::from("99.0.0.0/8".parse::<Prefix>().unwrap()).to_wire(buffer));
        self.floods = is_flood;
        self.tell_routes(writer);
    }

    fn tell_route(&mut self, prefix: usize) {
        let (mut writer, mut buffer) = (RouteWriter::default(), Vec::new());
        let route = Nlri::from(self.prefixes[prefix]).to_wire(&mut buffer);
        writer.set_label(RunLabel {
            epoch: self.epoch,
            is_unfinished: false,
            is_flood: self.floods,
        });
        match self.routes[prefix] {
            None => writer.withdraw(route),
            Some((event, hops)) => {
                let tag = (FIRST_TAG + event * SOURCES + self.number) as u32;
                let mut attrs = Attributes::new(source_address(self.number));
                attrs.as_path = AsPath::sequence(vec![tag; hops]);
                writer.announce(&attrs.to_bytes(), route);
            }
        }
        self.tell_routes(writer);
    }

    fn tell_routes(&mut self, mut writer: RouteWriter) {
        let (slot, routes, Some(session)) = (self.id(), writer.take(), self.session) else {
            return;
        };
        self.tell(Feed::Routes {
            slot,
            session,
            routes,
        });
    }

    fn unparsed<'a>(&self, judge: &'a Judge) -> impl Iterator<Item = Event> + use<'a> {
        let number = self.number;
        (self.parsed..judge.now()[number]).map(move |it| judge.event(number, it))
    }

    fn parse_one(&mut self, judge: &Judge) {
        let (slot, number) = (self.id(), self.parsed);
        self.parsed += 1;
        let event = judge.event(self.number, number);
        if let Event::Route(prefix, hops) = event {
            self.routes[prefix] = hops.map(|hops| (number, hops));
            return self.tell_route(prefix);
        }
        self.routes = Default::default();
        if event == Event::Marker {
            let mut writer = RouteWriter::default();
            self.epoch += 1;
            writer.end_stale(Family::Ipv4, self.epoch);
            return self.tell_routes(writer);
        }
        let ended = Vec::from_iter(self.session.take());
        match event {
            Event::Begin => self.session = Some(SessionId((number * SOURCES + self.number) as u64)),
            Event::ShutOut(_) => self.tell_shut_out(ended[0], true),
            Event::Route(..) | Event::Marker | Event::End => {}
        }
        let begun = Vec::from_iter(self.source());
        self.tell(Feed::SourceChanges { slot, begun, ended });
    }

    fn tell_shut_out(&mut self, session: SessionId, is_whole: bool) {
        self.tell(Feed::ShutOut {
            slot: self.id(),
            session,
            is_whole,
        });
    }

    /// Parses so many events at most, and answers a barrier if that was enough.
    pub(super) fn parse(&mut self, most: usize, judge: &Judge) {
        (0..self.unparsed(judge).count().min(most)).for_each(|_| self.parse_one(judge));
        if matches!(self.drain, Drain::Until(awaited) if awaited <= self.parsed) {
            self.drain = Drain::None;
            self.channel.push_back(Item::Drained);
        }
    }

    pub(super) fn answer_reads(&mut self, judge: &Judge) {
        if !(self.unparsed(judge)).any(|it| matches!(it, Event::ShutOut(_))) {
            for Read { shard, wanted, .. } in std::mem::take(&mut self.reads) {
                for prefix in (0..PREFIXES).filter(|_| wanted == Wanted::Routes) {
                    if shard_of(self.prefixes[prefix]) == shard && self.routes[prefix].is_some() {
                        self.tell_route(prefix);
                    }
                }
                let slot = self.id();
                self.tell(Feed::ReadDone { slot, shard });
            }
        }
    }

    /// A change ends the session ahead of the routes that it has yet to parse, if it has nothing else.
    pub(super) fn cut_off(&mut self, judge: &Judge) {
        let left = self.unparsed(judge).count();
        let routes = self
            .unparsed(judge)
            .filter(|it| matches!(it, Event::Route(..)));
        if let Some(session) = self
            .session
            .filter(|_| left > 1 && routes.count() == left - 1)
        {
            self.parsed += left - 1;
            self.tell_shut_out(session, false);
            self.tell(Feed::CutOff(Cause::Order));
            let told = self.channel.len();
            self.parse_one(judge);
            self.channel.remove(told);
        }
    }

    /// What was on its way is lost, and the new owner tells only the present state.
    pub(super) fn take_over(&mut self, judge: &Judge) {
        let had_drained = self.channel.iter().any(|it| matches!(it, Item::Drained));
        (0..self.unparsed(judge).count()).for_each(|_| self.parse_one(judge));
        (self.channel, self.reads) = Default::default();
        let (slot, sources) = (self.id(), Vec::from_iter(self.source()));
        self.tell(Feed::Sources { slot, sources });
        (0..PREFIXES).for_each(|prefix| self.tell_route(prefix));
        self.tell(Feed::Merged);
        self.channel.extend(had_drained.then_some(Item::Drained));
    }
}
