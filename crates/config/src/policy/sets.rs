//! The named sets of a file, and the items that they and the lists in terms are made of.

use std::collections::BTreeMap;
use std::sync::Arc;

use bgp::Prefix;
use serde::{Serialize, Serializer};

use super::community::{CommunitySet, Kind, Pattern};
use super::numbers::{AsSet, Range};
use super::prefix_set::{Entry, PrefixSet};
use crate::check::{Checked, host_range, range, require};
use crate::file::{At, File};

/// Each of these is held against each of a route's communities, by every term that names the set.
const MOST_PATTERNS: usize = 256;

/// A set that many terms may name. It is hashed once, and not for each of their fingerprints.
#[derive(Debug)]
pub(super) struct Shared<T> {
    pub(super) set: Arc<T>,
    digest: u64,
}

impl<T: Serialize> Shared<T> {
    pub(super) fn new(set: T) -> Shared<T> {
        Shared {
            digest: crate::fingerprint(&set),
            set: Arc::new(set),
        }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Shared {
            set: self.set.clone(),
            digest: self.digest,
        }
    }
}

impl<T> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(self.digest)
    }
}

#[derive(Default)]
pub(super) struct Sets<'a> {
    pub(super) prefixes: BTreeMap<&'a str, Arc<PrefixSet>>,
    pub(super) asns: BTreeMap<&'a str, Shared<AsSet>>,
    pub(super) communities: BTreeMap<&'a str, Shared<CommunitySet>>,
}

impl<'a> Sets<'a> {
    pub(super) fn of(file: &'a File) -> Checked<Sets<'a>> {
        let mut sets = Sets::default();
        for (name, set) in &file.prefix_set {
            let items = content(name, "prefixes", &set.prefixes, &set.file)?;
            let entries = items.iter().map(entry).collect::<Checked<_>>()?;
            (sets.prefixes).insert(name, Arc::new(PrefixSet::new(entries)));
        }
        for (name, set) in &file.as_set {
            check_name(name)?;
            let items = content(name, "asns", &set.asns, &set.file)?.iter();
            let ranges = items.map(|it| asns(&it.with(it.to_string())));
            let set = AsSet::new(ranges.collect::<Checked<_>>()?);
            sets.asns.insert(name, Shared::new(set));
        }
        for (name, set) in &file.community_set {
            check_name(name)?;
            let set = communities(&set.communities, &Kind::ALL)?;
            let problem = format!("this set has over {MOST_PATTERNS} wildcards and ranges");
            let remedy = "join some of them; plain communities do not count";
            require(set.ranged_count() <= MOST_PATTERNS, name, &problem, remedy)?;
            sets.communities.insert(name, Shared::new(set));
        }
        Ok(sets)
    }

    pub(super) fn bytes(&self) -> usize {
        (self.prefixes.values().map(|it| it.bytes()))
            .chain(self.asns.values().map(|it| it.set.bytes()))
            .chain(self.communities.values().map(|it| it.set.bytes()))
            .sum()
    }
}

/// Whether an item of a list names a set. Such names stand among numbers and communities.
pub(super) fn is_name(item: &str) -> bool {
    item.starts_with(|c: char| c.is_ascii_alphabetic())
        && !item.contains(':')
        && Pattern::parse(item).is_none()
}

fn check_name(name: &At<String>) -> Checked<()> {
    let problem = "this name could be taken for a number or a community";
    let remedy = "begin it with a letter, and use no colon and no well-known community's name";
    require(is_name(name), name, problem, remedy)
}

fn content<'a, T>(
    name: &At<String>,
    key: &str,
    items: &'a Option<Vec<T>>,
    file: &Option<At<String>>,
) -> Checked<&'a [T]> {
    match (items, file) {
        (Some(items), None) => Ok(items),
        (Some(_), Some(file)) => {
            let problem = format!("this set has both `{key}` and `file`");
            Err(file.mistake(problem, "keep one of them"))
        }
        (None, Some(file)) => Err(file.mistake(
            "a configuration that is given as text cannot name a file",
            "use `stratus config apply FILE`, which reads the list in",
        )),
        (None, None) => {
            Err(name.mistake("this set has no content", format!("add `{key}` or `file`")))
        }
    }
}

/// `PREFIX [ge N] [le N]`, which means what it does in a router's prefix list.
pub(super) fn entry(text: &At<String>) -> Checked<Entry> {
    let mut words = text.split_whitespace();
    let prefix = Prefix::from(range(words.next().unwrap_or_default(), text)?);
    let (own, most) = (prefix.len(), prefix.max_len());
    let (shortest, longest) = match words.collect::<Vec<_>>()[..] {
        [] => (Some(own), Some(own)),
        ["ge", low] => (low.parse().ok(), Some(most)),
        ["le", high] => (Some(own), high.parse().ok()),
        ["ge", low, "le", high] => (low.parse().ok(), high.parse().ok()),
        _ => (None, None),
    };
    match shortest.zip(longest) {
        Some((shortest, longest)) if [own, shortest, longest, most].is_sorted() => Ok(Entry {
            prefix,
            shortest,
            longest,
        }),
        _ => Err(text.mistake(
            format!("`{}` does not give a range of lengths", **text),
            format!(
                "write `{prefix} ge A le B`, or only one bound, with {own} <= A <= B <= {most}"
            ),
        )),
    }
}

/// The hosts inside an address or a prefix.
pub(super) fn hosts(text: &At<String>) -> Checked<Entry> {
    let prefix = Prefix::from(host_range(text)?);
    let length = prefix.max_len();
    Ok(Entry {
        prefix,
        shortest: length,
        longest: length,
    })
}

pub(super) fn asns(text: &At<String>) -> Checked<Range> {
    Range::dashed(text).ok_or_else(|| {
        let problem = format!("`{}` is not an AS number or a range of them", **text);
        text.mistake(problem, "write it like 64500 or \"64496-64511\"")
    })
}

pub(super) fn patterns(text: &At<String>, kinds: &[Kind]) -> Checked<Vec<Pattern>> {
    let fitting = Pattern::parse(text).filter(|all| all.iter().all(|it| kinds.contains(&it.kind)));
    fitting.ok_or_else(|| {
        let examples: Vec<_> = kinds.iter().map(|kind| kind.examples()).collect();
        let problem = format!("`{}` is not a community that can stand here", **text);
        text.mistake(problem, format!("write it like {}", examples.join(", ")))
    })
}

pub(super) fn communities(texts: &[At<String>], kinds: &[Kind]) -> Checked<CommunitySet> {
    let each = texts.iter().map(|text| patterns(text, kinds));
    let all = each.collect::<Checked<Vec<_>>>()?;
    Ok(CommunitySet::new(all.into_iter().flatten()))
}
