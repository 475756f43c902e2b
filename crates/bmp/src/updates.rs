//! Packing routes into the UPDATEs of Route Monitoring messages, a bounded amount at a time (I10).

use std::collections::BTreeMap;

use bgp::{
    Attributes, ByFamily, Dialect, Families, Family, Format, Key, Payload, Reader, Route,
    UpdateSizer, with_format,
};

use crate::message::About;
use crate::mirror::{ACCEPTED, Held};

const FULL_BYTES: usize = 256 << 10;
/// The common header and the per-peer header, which come before each UPDATE.
const HEADERS_BYTES: usize = 48;

/// A key, its path id and its payload.
type Named = (Key, u32, Vec<u8>);

/// An attribute set as it is stored, and its hash.
pub(crate) type Hashed<'a> = (&'a [u8], u64);

/// An attribute set without our private list of the attributes that were dropped from it.
struct WireAttrs(Vec<u8>);

impl WireAttrs {
    fn of(stored: &[u8]) -> WireAttrs {
        WireAttrs(Attributes::split_dropped(stored).0.to_vec())
    }
}

/// Routes that can share UPDATEs.
struct Alike {
    /// Withdrawals have none.
    attrs: Option<WireAttrs>,
    routes: Vec<Named>,
    sizer: UpdateSizer,
}

/// The routes that wait to be written.
#[derive(Default)]
pub(crate) struct Updates {
    /// By version, family and the hash of the attribute set.
    all: BTreeMap<(usize, Family, Option<u64>), Alike>,
    /// About what they take on the wire, where each UPDATE repeats the attributes.
    bytes: usize,
}

impl Updates {
    pub(crate) fn add(&mut self, version: usize, route: &Held<'_>, attrs: Option<Hashed<'_>>) {
        let ((attrs, hash), family) = (attrs.unzip(), route.key.family());
        let dialect = dialect(Families::ALL);
        let alike = self.all.entry((version, family, hash)).or_insert_with(|| {
            let attrs = attrs.map(WireAttrs::of);
            let sent = attrs.as_ref().map(|it| &it.0[..]);
            Alike {
                sizer: with_format!(family, F => UpdateSizer::of::<F>(family, sent, &dialect)),
                attrs,
                routes: Vec::new(),
            }
        });
        let named = (route.key.clone(), route.path_id, route.payload.to_vec());
        let (bytes, begins_update) =
            with_format!(family, F => alike.sizer.add(&typed::<F>(&named), &dialect));
        self.bytes += bytes + HEADERS_BYTES * usize::from(begins_update);
        alike.routes.push(named);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// Writes them, and forgets them.
    pub(crate) fn write(&mut self, about: &About<'_>, out: &mut Vec<u8>) {
        let dialect = dialect(about.up.add_path);
        let mut updates = Vec::new();
        for ((version, family, _), alike) in std::mem::take(self).all {
            guard::progress();
            updates.clear();
            with_format!(family, F => encode::<F>(&mut updates, &alike, &dialect));
            about.routes(out, version == ACCEPTED, &updates);
        }
    }
}

fn typed<F: Format>((key, path_id, payload): &Named) -> Route<F> {
    Route {
        key: key.of::<F>().expect("they were sorted by family"),
        payload: F::Payload::read(&mut Reader::new(payload)).expect("a table wrote it"),
        path_id: *path_id,
    }
}

/// It can carry whatever any peer may have sent.
fn dialect(add_path_out: Families) -> Dialect {
    Dialect {
        families: Families::ALL,
        four_byte_as: true,
        max_message: bgp::MAX_EXTENDED_MESSAGE,
        add_path_out,
        extended_next_hop: Families::ALL,
        most_labels: ByFamily::all(bgp::MOST_LABELS),
        ..Dialect::default()
    }
}

fn encode<F: Format>(out: &mut Vec<u8>, alike: &Alike, dialect: &Dialect) {
    let routes = Vec::from_iter(alike.routes.iter().map(typed::<F>));
    let Some(WireAttrs(attrs)) = &alike.attrs else {
        return Route::withdraw(out, &routes, dialect);
    };
    if Route::announce(out, attrs, &routes, dialect).is_err() {
        // A route that fits no UPDATE must not leave its predecessor behind.
        for route in routes.chunks(1) {
            if Route::announce(out, attrs, route, dialect).is_err() {
                Route::withdraw(out, route, dialect);
            }
        }
    }
}
