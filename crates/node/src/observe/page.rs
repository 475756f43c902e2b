//! Routes are shown a page at a time (I10).
//!
//! A hundred thousand routes can share one long attribute set, and each is shown with a copy of it.
//! So no number of routes bounds a listing's memory, and a page is bounded in bytes.

use bgp::Key;
use rib::ShardId;
use serde::{Deserialize, Serialize};

/// A page ends with the key that takes it past this.
pub const PAGE_BYTES: usize = 256 << 10;
/// What a route takes besides its attributes.
pub const ROUTE_BYTES: usize = 128;
const PAGE_KEYS: usize = PAGE_BYTES / ROUTE_BYTES;

/// The lowest keys of a shard that lie above some key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// The shard.
    pub shard: ShardId,
    /// That key, unless this is the shard's first page.
    pub after: Option<Key>,
}

impl Selection {
    /// Its page. `keys` shows all of the shard's, in any order, and `read` is as for [`Page::fill`].
    pub(crate) fn page<T>(
        &self,
        keys: impl FnOnce(&mut dyn FnMut(Key)),
        mut read: impl FnMut(&Key, &mut Page<T>),
    ) -> Page<T> {
        let mut lowest = Vec::new();
        let keep_lowest = |keys: &mut Vec<Key>| {
            keys.sort();
            keys.dedup();
            keys.truncate(PAGE_KEYS + 1);
            keys.get(PAGE_KEYS).cloned()
        };
        let mut ceiling = None;
        keys(&mut |key| {
            if Some(&key) > self.after.as_ref() && ceiling.as_ref().is_none_or(|it| key < *it) {
                lowest.push(key);
                if lowest.len() > 4 * PAGE_KEYS {
                    ceiling = keep_lowest(&mut lowest);
                }
            }
        });
        keep_lowest(&mut lowest);
        Page::fill(lowest.iter().map(|key| (key, key)), |key, page| {
            read(key, page)
        })
    }
}

/// What is left of the room for the paths of one key, of which thousands can share one long attribute set.
#[derive(Clone, Copy)]
pub struct KeyRoom(Option<usize>);

impl KeyRoom {
    /// They are copied several times, and as text they take up to sixteen times as much.
    pub fn within(budget_bytes: usize) -> KeyRoom {
        KeyRoom(Some(budget_bytes / 128))
    }

    /// The attributes to show for the next path. The first that does not fit has none, which tells
    /// the reader that the list was cut there.
    pub fn take<'a>(&mut self, attrs: &'a [u8]) -> Option<&'a [u8]> {
        self.0 = self.0?.checked_sub(ROUTE_BYTES + attrs.len());
        Some(self.0.map_or(&[], |_| attrs))
    }
}

/// What there is of some keys, in their order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page<T> {
    /// Those of one key are never on two pages.
    pub items: Vec<T>,
    /// Its last key, if the shard has more.
    pub last: Option<Key>,
    bytes: usize,
}

impl<T> Page<T> {
    /// The same page, with more about each item.
    pub fn map<U>(self, add: impl FnMut(T) -> U) -> Page<U> {
        Page {
            items: self.items.into_iter().map(add).collect(),
            last: self.last,
            bytes: self.bytes,
        }
    }

    /// Has `read` [add](Page::add) the items of one key after another, until the page is full.
    pub fn fill<'a, S>(
        sources: impl Iterator<Item = (&'a Key, S)>,
        mut read: impl FnMut(S, &mut Page<T>),
    ) -> Page<T> {
        let (items, mut last) = (Vec::new(), None::<&Key>);
        let mut page = Page {
            items,
            last: None,
            bytes: 0,
        };
        for (count, (key, source)) in sources.enumerate() {
            if page.bytes >= PAGE_BYTES || count == PAGE_KEYS {
                page.last = last.cloned();
                break;
            }
            read(source, &mut page);
            last = Some(key);
        }
        page
    }

    /// Adds an item whose attributes take so many bytes.
    pub fn add(&mut self, attrs_bytes: usize, item: T) {
        self.bytes += ROUTE_BYTES + attrs_bytes;
        self.items.push(item);
    }
}

#[test]
fn pages_are_bounded_in_bytes_and_have_every_key_once_and_in_order() {
    let key = |n: u32| Key::from(bgp::Prefix::from(std::net::IpAddr::from(n.to_be_bytes())));
    let from = |after| Selection {
        shard: ShardId(0),
        after,
    };
    for attrs_bytes in [0, 3600] {
        let (mut all, mut selection) = (Vec::new(), Some(from(None)));
        while let Some(asked) = selection {
            let page = asked.page(
                |each| (0..20_000).for_each(|n| each(key(n * 7919 % 10_000))),
                |key, page| page.add(attrs_bytes, key.clone()),
            );
            assert!((page.items.len() - 1) * (ROUTE_BYTES + attrs_bytes) < PAGE_BYTES);
            all.extend(page.items);
            selection = page.last.map(|last| from(Some(last)));
        }
        assert_eq!(all, Vec::from_iter((0..10_000).map(key)));
    }
}
