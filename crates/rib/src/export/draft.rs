//! A chunk before it is written: lists of routes, each with its attributes and its readers.
//!
//! The routes of one list share UPDATEs. A draft keeps count of the bytes that it will make, so that
//! a step which is too long is found out early.

use std::{hash::BuildHasher, net::IpAddr, ops::Range};

use bgp::{Dialect, Family, Route, UpdateSizer};
use foldhash::fast::FixedState;
use guard::planted::{self, Site};
use hashbrown::{HashMap, HashTable};
use smallvec::SmallVec;

use super::{
    audience::{Readers, Source},
    chunk::Chunk,
    parcel::Part,
    update_group::len_with_id,
};
use crate::{
    family::{TableFormat, spread},
    limits::CHUNK_BYTES,
    secret::SecretHash,
};

/// Numbers the attribute sets in a chunk. Two may have equal bytes, as most are of old values and need no hash.
pub(super) type FormNumber = u32;
/// What a withdrawal has instead.
pub(super) const NO_FORM: FormNumber = FormNumber::MAX;

const USUAL_FORM_BYTES: usize = 96;
/// What follows the last line of a list.
const END: u32 = u32::MAX;

/// A path's attributes as a group is sent them.
struct Form<'a> {
    attrs: Place<'a>,
    /// The bytes of NLRI that fit one UPDATE with these attributes.
    room: u16,
    /// The first list that has these bytes, once it has been announced. Few forms have another.
    list: Option<u32>,
}

enum Place<'a> {
    Table(&'a [u8]),
    /// In [`Draft::rewritten`].
    Own(Range<u32>),
}

struct List {
    readers: Readers,
    form: FormNumber,
    /// Its first line and its last.
    lines: [u32; 2],
    sizer: UpdateSizer,
}

/// How far a draft had come before some row.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    lines: usize,
    unsendable: usize,
    needless: usize,
    lacks_block: bool,
}

pub(super) struct Draft<'a, F: TableFormat> {
    family: Family,
    dialect: &'a Dialect,
    forms: Vec<Form<'a>>,
    rewritten: Vec<u8>,
    /// The first list of each announced form, with a hash of its bytes.
    first_lists: HashTable<(u32, u32)>,
    sources: Vec<IpAddr>,
    source_numbers: HashMap<IpAddr, Source, FixedState>,
    lists: Vec<List>,
    /// The lists that are not the first of a form.
    other_lists: HashMap<(Readers, FormNumber), u32, FixedState>,
    /// Each route, and the next line of its list.
    lines: Vec<(Route<F>, u32)>,
    /// Those of the list that is being written.
    routes: Vec<Route<F>>,
    /// About how long the chunk will be. Routes of different lengths may pack better or worse.
    pub(super) bytes: usize,
    pub(super) unsendable: usize,
    pub(super) needless: usize,
    pub(super) lacks_block: bool,
}

impl<'a, F: TableFormat> Draft<'a, F> {
    pub(super) fn new(
        family: Family,
        dialect: &'a Dialect,
        [rows, runs]: [usize; 2],
    ) -> Draft<'a, F> {
        Draft {
            family,
            dialect,
            forms: Vec::with_capacity(2 * runs),
            rewritten: Vec::new(),
            first_lists: HashTable::with_capacity(runs),
            sources: Vec::new(),
            source_numbers: HashMap::default(),
            lists: Vec::with_capacity(runs),
            other_lists: HashMap::default(),
            lines: Vec::with_capacity(rows),
            routes: Vec::new(),
            bytes: 0,
            unsendable: 0,
            needless: 0,
            lacks_block: false,
        }
    }

    #[inline]
    pub(super) fn stored_form(&mut self, attrs: &'a [u8]) -> FormNumber {
        self.add_form(Place::Table(attrs))
    }

    /// The form with the attributes that `write` appends.
    #[inline]
    pub(super) fn own_form(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> FormNumber {
        let start = self.rewritten.len() as u32;
        if start == 0 {
            (self.rewritten).reserve((self.forms.capacity() * USUAL_FORM_BYTES).min(CHUNK_BYTES));
        }
        write(&mut self.rewritten);
        self.add_form(Place::Own(start..self.rewritten.len() as u32))
    }

    #[inline]
    fn add_form(&mut self, attrs: Place<'a>) -> FormNumber {
        let room = Route::<F>::room(self.family, self.bytes_at(&attrs), self.dialect) as u16;
        self.forms.push(Form {
            attrs,
            room,
            list: None,
        });
        self.forms.len() as FormNumber - 1
    }

    #[inline]
    fn bytes_at(&self, place: &Place<'a>) -> &[u8] {
        match place {
            Place::Table(attrs) => attrs,
            Place::Own(it) => &self.rewritten[it.start as usize..it.end as usize],
        }
    }

    /// None for [`NO_FORM`].
    #[inline]
    pub(super) fn attrs(&self, form: FormNumber) -> Option<&[u8]> {
        Some(self.bytes_at(&self.forms.get(form as usize)?.attrs))
    }

    /// The first list with the bytes of a form, which may be the `next` that is made.
    #[inline]
    fn first_list(&mut self, form: FormNumber, next: u32) -> Option<u32> {
        if let known @ Some(_) = self.forms.get(form as usize)?.list {
            return known;
        }
        let attrs = self.attrs(form);
        let hash = SecretHash.hash_one(attrs) as u32;
        let is_same =
            |it: &(u32, u32)| it.1 == hash && self.attrs(self.lists[it.0 as usize].form) == attrs;
        let found = self.first_lists.find(spread(hash.into()), is_same);
        let list = found.map_or(next, |it| it.0);
        if list == next {
            (self.first_lists)
                .insert_unique(spread(hash.into()), (next, hash), |it| spread(it.1.into()));
        }
        Some(*self.forms[form as usize].list.insert(list))
    }

    #[inline]
    pub(super) fn source(&mut self, address: IpAddr) -> Source {
        *self.source_numbers.entry(address).or_insert_with(|| {
            self.sources.push(address);
            self.sources.len() as Source
        })
    }

    /// How many announcements and withdrawals it has.
    pub(super) fn len(&self) -> usize {
        self.lines.len()
    }

    pub(super) fn address_of(&self, source: Source) -> IpAddr {
        self.sources[source as usize - 1]
    }

    /// The bytes of NLRI that fit one UPDATE in this form.
    #[inline]
    pub(super) fn room(&self, form: FormNumber) -> usize {
        self.forms[form as usize].room.into()
    }

    /// Whether an UPDATE can carry a route in this form. A short one may fit where a long one does not.
    #[inline]
    pub(super) fn fits(&self, form: FormNumber, route: &Route<F>) -> bool {
        len_with_id(route) <= self.room(form) && route.suits(self.dialect)
    }

    /// Adds a withdrawal, or an announcement that fits. Returns the number of its list.
    #[inline]
    pub(super) fn note(&mut self, readers: Readers, form: FormNumber, route: Route<F>) -> u32 {
        let (line, next) = (self.lines.len() as u32, self.lists.len() as u32);
        let first = self.first_list(form, next);
        let form = (first.and_then(|it| self.lists.get(it as usize))).map_or(form, |it| it.form);
        let sizer = match self.forms.get(form as usize) {
            Some(form) => UpdateSizer::of_announcements(form.room.into(), self.dialect),
            None => UpdateSizer::of_withdrawals(),
        };
        let is_it = |&it: &u32| it == next || self.lists[it as usize].readers == readers;
        let number = (first.filter(is_it))
            .unwrap_or_else(|| *self.other_lists.entry((readers, form)).or_insert(next));
        if number == next {
            self.lists.push(List {
                readers,
                form,
                lines: [line; 2],
                sizer,
            });
        }
        self.append(number, route);
        number
    }

    /// The same for a list that is known.
    #[inline]
    pub(super) fn append(&mut self, number: u32, route: Route<F>) {
        let line = self.lines.len() as u32;
        let list = &mut self.lists[number as usize];
        self.bytes += list.sizer.add(&route, self.dialect).0;
        if let Some(last) = self.lines.get_mut(list.lines[1] as usize) {
            last.1 = line;
        }
        list.lines[1] = line;
        self.lines.push((route, END));
    }

    pub(super) fn mark(&self) -> Mark {
        Mark {
            lines: self.lines.len(),
            unsendable: self.unsendable,
            needless: self.needless,
            lacks_block: self.lacks_block,
        }
    }

    /// Writes only what it had at a mark. A list ends at the first of its lines that is gone.
    pub(super) fn write_until(mut self, mark: Mark) -> Part {
        self.lines.truncate(mark.lines);
        (self.lists).retain(|list| (list.lines[0] as usize) < mark.lines);
        (self.unsendable, self.needless) = (mark.unsendable, mark.needless);
        self.lacks_block = mark.lacks_block;
        self.write()
    }

    /// Lays the lists out as `parcel` describes.
    pub(super) fn write(mut self) -> Part {
        let mut out = Vec::with_capacity(self.bytes + self.bytes / 64);
        self.write_to(&mut out, |out| {
            Chunk::new(std::mem::take(out).into_boxed_slice().into())
        })
    }

    /// The same at the end of `out`. The draft is then empty, and keeps its memory for the next part.
    pub(super) fn write_to(
        &mut self,
        out: &mut Vec<u8>,
        chunk_of: impl FnOnce(&mut Vec<u8>) -> Chunk,
    ) -> Part {
        let stretch = |list: &List| match (list.form == NO_FORM, list.readers.is_usual) {
            (false, false) => 0,
            (false, true) => 1,
            (true, true) => 2,
            (true, false) => 3,
        };
        let mut lists = std::mem::take(&mut self.lists);
        lists.sort_unstable_by_key(|list| (stretch(list), list.readers, list.lines[0]));
        let (mut ends, mut routes) = ([out.len() as u32; 4], std::mem::take(&mut self.routes));
        let mut exceptions = SmallVec::<[(IpAddr, Range<u32>); 4]>::new();
        for section in lists.chunk_by(|a, b| (stretch(a), a.readers) == (stretch(b), b.readers)) {
            let start = out.len() as u32;
            for list in section {
                self.write_list(list, &mut routes, out);
            }
            let (end, peers) = (out.len() as u32, section[0].readers.exceptions());
            exceptions.extend(peers.map(|it| (self.address_of(it), start..end)));
            ends[stretch(&section[0])..].fill(end);
        }
        exceptions.retain(|it| !it.1.is_empty());
        exceptions.sort_unstable_by_key(|(address, section)| (*address, section.start));
        (self.lists, self.routes) = (lists, routes);
        self.clear();
        Part {
            chunk: chunk_of(out),
            usual: ends[0]..ends[2],
            withdrawals_at: ends[1],
            exceptions: exceptions[..].into(),
            unsendable: std::mem::take(&mut self.unsendable),
            needless: std::mem::take(&mut self.needless),
            lacks_block: std::mem::take(&mut self.lacks_block),
        }
    }

    fn clear(&mut self) {
        self.forms.clear();
        self.rewritten.clear();
        self.first_lists.clear();
        self.sources.clear();
        self.source_numbers.clear();
        self.lists.clear();
        self.other_lists.clear();
        self.lines.clear();
        self.bytes = 0;
    }

    #[inline]
    fn write_list(&self, list: &List, routes: &mut Vec<Route<F>>, out: &mut Vec<u8>) {
        guard::progress();
        routes.clear();
        let mut line = list.lines[0];
        while let Some((route, next)) = self.lines.get(line as usize) {
            routes.push(route.clone());
            line = *next;
        }
        let Some(attrs) = self.attrs(list.form) else {
            return Route::withdraw(out, routes, self.dialect);
        };
        planted::spring(Site::Writer, attrs);
        let written = Route::announce(out, attrs, routes, self.dialect);
        assert!(written.is_ok(), "only routes that fit are noted");
    }
}
