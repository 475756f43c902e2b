//! Routes of any family as bytes, for the code that only passes them on.

use super::{Format, Key, Nlri, Opaque, Payload, Route};
use crate::{
    Dialect, Family, OpaqueKey, OpaquePayload, Prefix, Reader, Respelling,
    family::{Field, Flaw},
    with_format,
};

/// One route, as [`Format::write`] writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WireRoute<'a> {
    /// The family that it is to be read as.
    pub family: Family,
    /// Zero without ADD-PATH.
    pub path_id: u32,
    /// Its key and payload.
    pub nlri: &'a [u8],
}

impl<'a> WireRoute<'a> {
    /// Reads one NLRI, in both forms.
    #[inline]
    pub fn read<F: Format>(
        reader: &mut Reader<'a>,
        path_id: u32,
    ) -> Option<(Route<F>, WireRoute<'a>)> {
        let start = reader.rest();
        let (key, payload) = F::read(reader)?;
        let wire = WireRoute {
            family: F::family(&key),
            path_id,
            nlri: &start[..start.len() - reader.rest().len()],
        };
        Some((
            Route {
                key,
                payload,
                path_id,
            },
            wire,
        ))
    }

    /// The route, unless it is of another format or malformed.
    #[inline]
    pub fn parse<F: Format>(self) -> Option<Route<F>> {
        F::carries(self.family).then_some(())?;
        Some(WireRoute::read(&mut Reader::new(self.nlri), self.path_id)?.0)
    }

    /// Its key and its labels, to show to an operator.
    pub fn describe(self) -> Option<(Key, Vec<u32>)> {
        with_format!(self.family, F => {
            let Route { key, payload, .. } = self.parse::<F>()?;
            let labels = F::labels(&key, payload);
            Some((key.into(), labels))
        })
    }
}

/// One of an UPDATE's lists of routes. The decoder has checked that all of it parses.
#[derive(Clone, Copy, Debug)]
pub struct WireRoutes<'a> {
    family: Family,
    has_path_ids: bool,
    count: usize,
    bytes: &'a [u8],
}

impl<'a> WireRoutes<'a> {
    /// The family of all its routes.
    #[inline]
    pub fn family(self) -> Family {
        self.family
    }

    /// How many routes it has.
    #[inline]
    pub fn len(self) -> usize {
        self.count
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.count == 0
    }

    /// Each route in both forms, or none if the list is of another format.
    #[inline]
    pub fn read<F: Format>(self) -> impl Iterator<Item = (Route<F>, WireRoute<'a>)> {
        let mut reader = Reader::new(if F::carries(self.family) {
            self.bytes
        } else {
            &[]
        });
        std::iter::from_fn(move || read_one(&mut reader, self.has_path_ids))
    }

    /// Its routes if they are IPv4 or IPv6 unicast, and otherwise none.
    pub fn unicast(self) -> impl Iterator<Item = Nlri> {
        let mut reader = Reader::new(self.bytes);
        std::iter::from_fn(move || {
            let path_id = if self.has_path_ids { reader.u32()? } else { 0 };
            let prefix = Prefix::read(self.family, &mut reader)?;
            Some(Nlri { prefix, path_id })
        })
    }
}

#[inline]
fn read_one<'a, F: Format>(
    reader: &mut Reader<'a>,
    has_path_ids: bool,
) -> Option<(Route<F>, WireRoute<'a>)> {
    (!reader.is_empty()).then_some(())?;
    let path_id = if has_path_ids { reader.u32()? } else { 0 };
    WireRoute::read(reader, path_id)
}

/// Holds a list of routes of one family.
#[derive(Debug, Default)]
pub struct RouteBuffer {
    /// The family and whether there are path ids. None while it is empty.
    form: Option<(Family, bool)>,
    count: usize,
    bytes: Vec<u8>,
    /// Some of its prefixes are not [unicast](Prefix::is_unicast).
    has_non_unicast: bool,
    most_respelt: Option<(Respelling, OpaqueKey)>,
    /// Where a codec builds each key.
    key: Vec<u8>,
}

impl RouteBuffer {
    /// A list of these routes.
    pub fn of<F: Format>(routes: &[Route<F>]) -> RouteBuffer {
        let mut bytes = Vec::new();
        for route in routes {
            bytes.extend(route.path_id.to_be_bytes());
            F::write(&route.key, route.payload, &mut bytes);
        }
        RouteBuffer {
            form: routes.first().map(|it| (F::family(&it.key), true)),
            count: routes.len(),
            bytes,
            ..RouteBuffer::default()
        }
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        (self.form, self.has_non_unicast) = (None, false);
        self.most_respelt = None;
    }

    pub(crate) fn most_respelt(&self) -> Option<&(Respelling, OpaqueKey)> {
        self.most_respelt.as_ref()
    }

    /// Takes a field of NLRI from a peer. `None` if the end of one cannot be found. Any other flaw is
    /// told to `flawed`, with the path id and as much of the key as was read.
    #[inline]
    pub(crate) fn fill(
        &mut self,
        (family, field): (Family, &[u8]),
        place: Field<'_>,
        dialect: &Dialect,
        mut flawed: impl FnMut(Flaw, u32, &[u8]),
    ) -> Option<()> {
        let has_path_ids = dialect.add_path_in.contains(family);
        let Some(codec) = family.spec().codec else {
            return with_format!(family, F => self.fill_unicast::<F>(family, field, has_path_ids));
        };
        let (mut reader, mut key) = (Reader::new(field), std::mem::take(&mut self.key));
        while !reader.is_empty() {
            let path_id = if has_path_ids { reader.u32()? } else { 0 };
            key.clear();
            let (form, start) = ((family, has_path_ids), reader.rest());
            let read = codec.read(&mut reader, place, &mut key);
            let nlri = &start[..start.len() - reader.rest().len()];
            match read {
                Ok(payload) if !place.is_withdrawal => {
                    let respelling = codec.respelling(nlri, &key);
                    if respelling > self.most_respelt.as_ref().map(|it| it.0) {
                        self.most_respelt = respelling.zip(OpaqueKey::new(family, &key));
                    }
                    self.push(form, path_id, &key, payload);
                    continue;
                }
                Ok(condition) => self.push(form, path_id, &key, condition),
                Err(Flaw::BadPayload) if place.is_withdrawal => {
                    self.push(form, path_id, &key, OpaquePayload::WITHDRAWN);
                }
                Err(Flaw::Unbounded) => return None,
                Err(flaw) => flawed(flaw, path_id, &key),
            }
            key.clear();
            match codec.read_otherwise(nlri, place, &mut key) {
                Some(condition) if place.is_withdrawal => self.push(form, path_id, &key, condition),
                Some(_) => flawed(Flaw::AmbiguousLabels, path_id, &key),
                None => {}
            }
        }
        self.key = key;
        Some(())
    }

    /// Adds a route of a family that has a codec. `form` must be the same for all.
    #[inline]
    pub(crate) fn push(
        &mut self,
        form @ (family, has_path_ids): (Family, bool),
        path_id: u32,
        key: &[u8],
        payload: OpaquePayload,
    ) {
        if self.form.replace(form).is_none() {
            self.count = 0;
            self.bytes.clear();
        }
        if has_path_ids {
            self.bytes.extend_from_slice(&path_id.to_be_bytes());
        }
        Opaque::write_parts(family, key, payload, &mut self.bytes);
        self.count += 1;
    }

    /// Makes announcements fit to be withdrawals, in which a payload would be a condition.
    #[cold]
    pub(crate) fn drop_payloads(&mut self) {
        let routes = self
            .routes()
            .into_iter()
            .flat_map(WireRoutes::read::<Opaque>);
        let names =
            Vec::from_iter(routes.map(|(it, _)| Route::<Opaque>::named(it.key, it.path_id)));
        if !names.is_empty() {
            *self = RouteBuffer::of(&names);
        }
    }

    /// Takes a field of unicast NLRI. `None` if any of it is malformed.
    #[inline]
    pub(crate) fn fill_unicast<F: Format>(
        &mut self,
        family: Family,
        field: &[u8],
        has_path_ids: bool,
    ) -> Option<()> {
        if field.is_empty() {
            return Some(());
        }
        let (mut reader, mut count) = (Reader::new(field), 0);
        while !reader.is_empty() {
            let (route, _) = read_one::<F>(&mut reader, has_path_ids)?;
            self.has_non_unicast |= F::prefix(&route.key).is_some_and(|it| !it.is_unicast());
            count += 1;
        }
        (self.form, self.count) = (Some((family, has_path_ids)), count);
        self.bytes.clear();
        self.bytes.extend_from_slice(field);
        Some(())
    }

    /// RFC 4271 section 6.3: moves the prefixes that make no sense in a unicast family to `ignored`.
    #[inline]
    pub(crate) fn keep_unicast(&mut self, ignored: &mut Vec<Prefix>) {
        let is_suspect =
            |it: &WireRoutes| self.has_non_unicast && Family::UNICAST.contains(&it.family);
        let Some(routes) = self.routes().filter(is_suspect) else {
            return;
        };
        let (mut bytes, mut count) = (Vec::new(), 0);
        for Nlri { prefix, path_id } in routes.unicast() {
            if prefix.is_unicast() {
                bytes.extend(path_id.to_be_bytes());
                prefix.write(&mut bytes);
                count += 1;
            } else {
                ignored.push(prefix);
            }
        }
        self.form = (count > 0).then_some((routes.family, true));
        (self.bytes, self.count) = (bytes, count);
    }

    /// Its routes, unless it has none.
    #[inline]
    pub fn routes(&self) -> Option<WireRoutes<'_>> {
        self.form.map(|(family, has_path_ids)| WireRoutes {
            family,
            has_path_ids,
            count: self.count,
            bytes: &self.bytes,
        })
    }
}
