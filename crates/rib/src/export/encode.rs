//! Turning some entries of a pass into one chunk for a whole update group.
//!
//! Each entry is compared with what the group holds, and becomes an announcement, a withdrawal or
//! nothing. A peer must not get its own path back, so the messages are laid out by source:
//!
//! ```text
//! | for all | all but A | all but B | ... | only A | only B | ... |
//! ```
//!
//! Most peers take everything before "only A" as one slice. A source skips its own section, and
//! takes its private one, which withdraws what its paths replaced.

use std::{borrow::Cow, net::IpAddr, ops::Range};

use bgp::{Nlri, Prefix, write_announcements, write_withdrawals};
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::{
    Chunk, Slice, Treatment,
    cursor::{Knowledge, Pass},
    plan::{Position, Share},
};
use crate::{
    Index, Table,
    table::{DecisionId, Entry},
};

/// A chunk of a pass, and how to cut it for each peer.
pub(super) struct Parcel {
    chunk: Chunk,
    /// Where the private sections begin.
    shared_len: u32,
    /// In order of address.
    sources: Vec<Source>,
    /// Where in the pass the next one begins.
    pub(super) end: Position,
    /// The newest index of an entry that was left to the next pass, or zero.
    pub(super) left_out: Index,
    /// Routes that were withdrawn because no UPDATE can carry them.
    pub(super) unsendable: usize,
}

struct Source {
    address: IpAddr,
    own: Range<u32>,
    private: Range<u32>,
}

impl Parcel {
    /// Appends what `peer` is to be sent.
    pub(super) fn cut_for(&self, peer: IpAddr, out: &mut Vec<Slice>) {
        let ranges = match self.sources.binary_search_by_key(&peer, |s| s.address) {
            Ok(found) => {
                let Source { own, private, .. } = &self.sources[found];
                [0..own.start, own.end..self.shared_len, private.clone()]
            }
            Err(_) => [0..self.shared_len, 0..0, 0..0],
        };
        for Range { start, end } in ranges.into_iter().filter(|range| !range.is_empty()) {
            let chunk = self.chunk.clone();
            out.push(Slice { chunk, start, end });
        }
    }

    /// About how much memory it takes in the cache.
    pub(super) fn bytes(&self) -> usize {
        self.chunk.bytes().len() + size_of_val(&self.sources[..]) + 4 * size_of::<Parcel>()
    }
}

/// Numbers the sources in a chunk from one. Zero stands for those that cannot be in the group.
type SourceNumber = u32;
/// Numbers the routes in a chunk from one. Zero stands for a withdrawal.
type RouteNumber = u32;

/// A decision as a group is sent it.
struct Route<'a> {
    source: SourceNumber,
    attrs: Cow<'a, [u8]>,
}

/// What a group has of a prefix.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    Nothing,
    Route(RouteNumber),
    Unknown,
}

#[derive(Clone, Copy, PartialEq)]
enum Audience {
    AllBut(SourceNumber),
    Only(SourceNumber),
}

/// One prefix to be written. Sorting by `order` lays out the chunk, and packs its UPDATEs.
struct Line {
    /// From the top: whether it is private, the source, the route and the family.
    order: u64,
    prefix: u32,
}

impl Line {
    fn new(audience: Audience, route: RouteNumber, prefix: Prefix, place: usize) -> Line {
        let section = match audience {
            Audience::AllBut(source) => source,
            Audience::Only(source) => 1 << 31 | source,
        };
        Line {
            order: u64::from(section) << 32 | u64::from(route) << 1 | prefix.family() as u64,
            prefix: place as u32,
        }
    }

    fn audience(&self) -> Audience {
        match (self.order >> 32) as u32 {
            source if source >> 31 == 0 => Audience::AllBut(source),
            section => Audience::Only(section ^ 1 << 31),
        }
    }

    fn route(&self) -> RouteNumber {
        self.order as u32 >> 1
    }
}

/// Makes one parcel.
pub(super) struct Encoder<'a> {
    table: &'a Table,
    pass: &'a Pass,
    treatment: &'a Treatment,
    /// The treatment `pass.before`, if this node knows it.
    before: Option<&'a Treatment>,
    routes: Vec<Route<'a>>,
    /// Each decision is rendered once for each class of prefix, family and treatment.
    rendered: HashMap<(u64, u64), Option<RouteNumber>, FixedState>,
    sources: Vec<Source>,
    source_numbers: HashMap<IpAddr, SourceNumber, FixedState>,
    prefixes: Vec<Prefix>,
    lines: Vec<Line>,
}

impl<'a> Encoder<'a> {
    pub(super) fn new(
        table: &'a Table,
        pass: &'a Pass,
        treatment: &'a Treatment,
        before: Option<&'a Treatment>,
    ) -> Encoder<'a> {
        Encoder {
            table,
            pass,
            treatment,
            before,
            routes: Vec::new(),
            rendered: HashMap::default(),
            sources: Vec::new(),
            source_numbers: HashMap::default(),
            prefixes: Vec::new(),
            lines: Vec::new(),
        }
    }

    pub(super) fn encode(mut self, share: &Share) -> Parcel {
        let count = share.items.len();
        self.routes.reserve(count);
        self.rendered.reserve(count);
        self.prefixes.reserve(count);
        self.lines.reserve(count);
        // A loop that does nothing else waits for many cache misses at once.
        let entries: Vec<Entry> = (share.items.iter())
            .map(|item| *self.table.entry(item.entry))
            .collect();
        let olds = share
            .items
            .iter()
            .filter(|_| share.recalled)
            .map(|item| item.old);
        (self.table).warm(
            entries
                .iter()
                .map(|entry| entry.decision)
                .chain(olds)
                .flatten(),
        );
        let mut left_out = share.left_out;
        for (entry, item) in entries.iter().zip(&share.items) {
            if entry.index > self.pass.to {
                left_out = left_out.max(entry.index);
            } else {
                self.compare(entry, share.recalled.then_some(item.old));
            }
        }
        self.write(share.end, left_out)
    }

    /// Notes what brings the group from what it holds of an entry to what it should.
    #[inline]
    fn compare(&mut self, entry: &Entry, recalled: Option<Option<DecisionId>>) {
        let prefix = entry.prefix();
        if !self.treatment.dialect().families.contains(prefix.family()) {
            return;
        }
        let again = self.pass.again.contains(prefix.family());
        if entry.index <= self.pass.from && !again && !self.pass.changes_treatment() {
            return;
        }
        let held = self.held(entry, prefix, recalled);
        let new = self.render(self.treatment, entry.decision, prefix);
        let Some(new) = new else {
            return match held {
                Held::Nothing => (),
                Held::Route(old) => self.note(Audience::AllBut(self.route(old).source), 0, prefix),
                Held::Unknown => self.note(Audience::AllBut(0), 0, prefix),
            };
        };
        let source = self.route(new).source;
        let source_holds = match held {
            Held::Nothing => false,
            Held::Route(old) => self.route(old).source != source,
            Held::Unknown => true,
        };
        if source_holds && source != 0 {
            self.note(Audience::Only(source), 0, prefix);
        }
        match held {
            Held::Route(old) if !again && self.route(old).attrs == self.route(new).attrs => {
                // Only the old source, which was not sent its own path, sees a difference.
                let old_source = self.route(old).source;
                if old_source != source && old_source != 0 {
                    self.note(Audience::Only(old_source), new, prefix);
                }
            }
            _ => self.note(Audience::AllBut(source), new, prefix),
        }
    }

    #[inline]
    fn held(
        &mut self,
        entry: &Entry,
        prefix: Prefix,
        recalled: Option<Option<DecisionId>>,
    ) -> Held {
        if self.pass.is_first() {
            return Held::Nothing;
        }
        let Some(before) = self.before else {
            return Held::Unknown;
        };
        let old = match (self.pass.knowledge, recalled) {
            _ if entry.index <= self.pass.from => entry.decision,
            (Knowledge::Exact, Some(old)) => old,
            (Knowledge::Exact | Knowledge::Blurred, _) if !before.may_send(prefix) => None,
            _ => return Held::Unknown,
        };
        (self.render(before, old, prefix)).map_or(Held::Nothing, Held::Route)
    }

    /// The route that a treatment makes of a decision, if any.
    #[inline]
    fn render(
        &mut self,
        treatment: &Treatment,
        decision: Option<DecisionId>,
        prefix: Prefix,
    ) -> Option<RouteNumber> {
        let decision = decision.filter(|_| treatment.may_send(prefix))?;
        let outdated = treatment.fingerprint() != self.pass.treatment;
        let what = (decision.place() as u64) << 2 | u64::from(outdated) << 1;
        let key = (what | prefix.family() as u64, treatment.class(prefix));
        if let Some(&known) = self.rendered.get(&key) {
            return known;
        }
        let route = self.table.decision(decision).best().and_then(|path| {
            let attrs = treatment.attributes(prefix, &path)?;
            let source = match treatment.may_include_source(&path) {
                true => self.source_number(path.source),
                false => 0,
            };
            self.routes.push(Route { source, attrs });
            Some(self.routes.len() as RouteNumber)
        });
        self.rendered.insert(key, route);
        route
    }

    fn source_number(&mut self, address: IpAddr) -> SourceNumber {
        *self.source_numbers.entry(address).or_insert_with(|| {
            self.sources.push(Source {
                address,
                own: 0..0,
                private: 0..0,
            });
            self.sources.len() as SourceNumber
        })
    }

    #[inline]
    fn route(&self, number: RouteNumber) -> &Route<'a> {
        &self.routes[number as usize - 1]
    }

    #[inline]
    fn note(&mut self, audience: Audience, route: RouteNumber, prefix: Prefix) {
        (self.lines).push(Line::new(audience, route, prefix, self.prefixes.len()));
        self.prefixes.push(prefix);
    }

    fn write(mut self, end: Position, left_out: Index) -> Parcel {
        let mut lines = std::mem::take(&mut self.lines);
        lines.sort_unstable_by_key(|line| line.order);
        let mut out = Vec::with_capacity(32 * lines.len());
        let (mut shared_len, mut unsendable) = (0, 0);
        let mut nlri = Vec::new();
        for section in lines.chunk_by(|a, b| a.audience() == b.audience()) {
            let start = out.len() as u32;
            for run in section.chunk_by(|a, b| a.order == b.order) {
                nlri.clear();
                nlri.extend((run.iter()).map(|l| Nlri::from(self.prefixes[l.prefix as usize])));
                unsendable += self.write_run(&mut out, run[0].route(), &nlri);
            }
            let written = start..out.len() as u32;
            match section[0].audience() {
                Audience::AllBut(source) => {
                    shared_len = written.end;
                    if let Some(source) = source.checked_sub(1) {
                        self.sources[source as usize].own = written;
                    }
                }
                Audience::Only(source) => self.sources[source as usize - 1].private = written,
            }
        }
        (self.sources).retain(|source| !source.own.is_empty() || !source.private.is_empty());
        self.sources.sort_unstable_by_key(|source| source.address);
        Parcel {
            chunk: Chunk::new(out.into_boxed_slice().into()),
            shared_len,
            sources: self.sources,
            end,
            left_out,
            unsendable,
        }
    }

    /// Writes the prefixes of one route, and returns how many could not be announced.
    #[inline]
    fn write_run(&self, out: &mut Vec<u8>, route: RouteNumber, nlri: &[Nlri]) -> usize {
        let dialect = self.treatment.dialect();
        if route == 0 {
            write_withdrawals(out, nlri, dialect);
            return 0;
        }
        let attrs = &self.route(route).attrs;
        if write_announcements(out, attrs, nlri, dialect).is_ok() {
            return 0;
        }
        // A short prefix may fit where a long one does not, and must not share its fate.
        let fails = |&one: &Nlri| write_announcements(out, attrs, &[one], dialect).is_err();
        let failed: Vec<Nlri> = nlri.iter().copied().filter(fails).collect();
        // RFC 8654 section 4: the peer must not keep the route that this one replaces.
        if !self.pass.is_first() {
            write_withdrawals(out, &failed, dialect);
        }
        failed.len()
    }
}
