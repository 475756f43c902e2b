//! Who changed which settings, so that a file does not undo a change that it never had.
//!
//! A version number says only that a program has run `diff`, not that anybody has read the result. So each
//! change leaves marks by which its undoing is recognised, and a file answers for the changes since it
//! last equalled the running configuration. The marks outlast the few texts that the history keeps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use config::{Change, Config, Order, mark, peer_name};
use ipnet::IpNet;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const KEPT_EDITS: usize = 2000;
/// Some 650 KB of JSON. A new peer takes two or three.
const KEPT_MARKS: usize = 32_768;
const LONGEST_NAME: usize = 300;
/// So many changes are named to the operator, and so many settings of each.
const NAMED: usize = 5;

// What an edit records about [orders](crate::orders) is among its marks, where every release keeps it.
/// The edit gave this entry, or took it back.
const IS_NAMED: &str = "named";
/// A command held this entry before the edit.
const WAS_HELD: &str = "was held";
/// The edit gave an order for a route that expires.
const IS_TIMED: &str = "timed";
/// The edit has a mark for each entry that it named. Those of 0.3.0 have none.
const IS_EXACT: &str = "exact";

/// The file that a text was read from.
#[derive(Clone, Serialize, Deserialize)]
pub struct File {
    /// Tells it from every other file that is applied to this cluster.
    pub name: String,
    /// The `last_edit` of the last outcome that had this file's settings.
    pub has_edit: Option<String>,
    /// Its author has named the version, and so means all that it undoes.
    #[serde(default)]
    pub may_undo: bool,
}

/// Where a change comes from.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A file, by its [name](File::name).
    File(String),
    /// A program, or a command about a peer or an order. No file has this change unless somebody copies it there.
    Api,
    /// A rollback, or any other command. Whoever gave it knows that their file lacks it.
    Command,
}

impl Origin {
    /// That of a text, which may have been read from a file.
    pub fn of_text(file: Option<&File>) -> Origin {
        file.map_or(Origin::Api, |it| {
            // Paths differ at their ends.
            Origin::File(match it.name.char_indices().nth_back(LONGEST_NAME) {
                Some((at, _)) => it.name[at..].to_owned(),
                None => it.name.clone(),
            })
        })
    }
}

/// Who makes a change, and by which means.
#[derive(Clone)]
pub struct Authorship {
    /// None for the cluster itself.
    pub by: Option<String>,
    /// A file, a program or a command.
    pub origin: Origin,
    /// The orders that it gives or takes back, each with whether it is held if it is in force afterwards.
    pub orders: BTreeMap<Order, bool>,
    /// The entries that `peer add` names.
    pub added_peers: Vec<IpNet>,
}

impl Authorship {
    /// A change that names no order or peer.
    pub fn new(by: Option<String>, origin: Origin) -> Authorship {
        Authorship {
            by,
            origin,
            orders: BTreeMap::new(),
            added_peers: Vec::new(),
        }
    }

    /// The same, with these `orders`. Not even a file of the same account may undo that unseen.
    pub fn with_orders(mut self, orders: impl IntoIterator<Item = (Order, bool)>) -> Authorship {
        self.orders.extend(orders);
        if !self.orders.is_empty() {
            self.origin = Origin::Api;
        }
        self
    }
}

/// The first part of "token NAME at ADDRESS". A local account has none.
fn token_of(by: Option<&str>) -> Option<&str> {
    Some(by?.split_once(" at ")?.0)
}

fn name_of_peer(range: IpNet) -> String {
    format!("peer add {}", peer_name(range))
}

/// Somebody else's change that a file would undo.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Undone {
    /// The revision that made it.
    pub revision: String,
    /// Who made it, and from which file.
    pub author: String,
    /// The first few keys that would go back.
    pub keys: Vec<String>,
    /// It stands for all changes up to that revision, which are too many to be told apart.
    pub is_summary: bool,
}

impl std::fmt::Display for Undone {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (revision, author, keys) = (&self.revision, &self.author, self.keys.join(", "));
        match self.is_summary {
            true => write!(
                f,
                "perhaps some of the many changes up to revision {revision}: {keys}"
            ),
            false => write!(f, "revision {revision} by {author}: {keys}"),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Edit {
    revision: String,
    pub(crate) by: Option<String>,
    origin: Origin,
    /// None if it stands for all edits up to itself, whose marks were dropped. Any change may undo those.
    marks: Option<BTreeSet<u64>>,
}

impl Edit {
    fn has(&self, fact: &str, name: &str) -> bool {
        (self.marks.as_ref()).is_some_and(|it| it.contains(&mark(fact, name)))
    }

    /// Whether it is a command of 0.3.0, which may have named any order.
    fn is_inexact(&self) -> bool {
        self.origin == Origin::Command && !self.has(IS_EXACT, "")
    }

    /// Whether it is known to have named this order.
    pub(crate) fn names(&self, order: &str) -> bool {
        self.has(IS_NAMED, order)
    }

    /// Whether it, or an edit that it stands for, may have named this order.
    pub(crate) fn may_name(&self, order: &str) -> bool {
        self.names(order) || self.is_inexact() || self.marks.is_none()
    }

    /// If this very edit named the order, whether that was held before. Without a record, it named those
    /// that it `has_changed`, and they count as held.
    pub(crate) fn holder_before(&self, order: &str, has_changed: bool) -> Option<bool> {
        match self.is_inexact() && self.marks.is_some() {
            true => has_changed.then_some(true),
            false => (self.has(IS_NAMED, order)).then(|| self.has(WAS_HELD, order)),
        }
    }
}

/// The changes of settings, the newest first. Their order is all that counts, as a restore or a
/// hand-over uses version numbers again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Edits(VecDeque<Edit>);

impl Edits {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records a change that leads to `new`, and before which commands `held` these orders.
    pub(crate) fn add(
        &mut self,
        revision: String,
        authorship: Authorship,
        changes: &[Change],
        (held, new): (&BTreeSet<Order>, &Config),
    ) {
        let mut marks = BTreeSet::from_iter(changes.iter().flat_map(Change::marks));
        for order in authorship.orders.keys() {
            let name = order.to_string();
            marks.insert(mark(IS_NAMED, &name));
            marks.extend(held.contains(order).then(|| mark(WAS_HELD, &name)));
            if let Order::Route(key) = order {
                let end = new.routes.get(key).and_then(|it| it.expires);
                marks.extend(end.map(|_| mark(IS_TIMED, "")));
            }
        }
        let peers = authorship.added_peers.iter();
        marks.extend(peers.map(|&it| mark(IS_NAMED, &name_of_peer(it))));
        if marks.is_empty() {
            return;
        }
        let Authorship { by, origin, .. } = authorship;
        marks.extend((origin == Origin::Command).then(|| mark(IS_EXACT, "")));
        let marks = Some(marks);
        self.0.push_front(Edit {
            revision,
            by,
            origin,
            marks,
        });
        let mut count = 0;
        let is_over = |edit: &Edit| {
            count += edit.marks.as_ref().map_or(0, BTreeSet::len);
            count > KEPT_MARKS
        };
        let oldest = (self.0.iter().take(KEPT_EDITS).position(is_over)).unwrap_or(KEPT_EDITS);
        self.0.truncate(oldest + 1);
        if let Some(summary) = self.0.get_mut(oldest) {
            summary.marks = None;
        }
    }

    /// The revision of the newest. A file with the running settings has them all.
    pub fn last(&self) -> Option<String> {
        self.0.front().map(|it| it.revision.clone())
    }

    /// The edit that made this revision, if that changed anything.
    pub(crate) fn of(&self, revision: &str) -> Option<&Edit> {
        self.0.iter().find(|it| it.revision == revision)
    }

    /// Those since an earlier version of this history, whose numbers only grow. The expiries of 0.3.0 are left out.
    pub(crate) fn after(&self, version: u64) -> impl Iterator<Item = &Edit> {
        let number = |it: &Edit| it.revision.split('-').next()?.parse().ok();
        let since = (self.0.iter()).take_while(move |it| number(it) > Some(version));
        since.filter(|it| it.by.is_some() || !it.is_inexact() || it.marks.is_none())
    }

    pub(crate) fn adds_a_timed_route(&self, revision: &str) -> bool {
        self.of(revision).is_some_and(|it| it.has(IS_TIMED, ""))
    }

    /// Whether `peer add` has named this entry since it came, so that no file removes it without having seen that.
    pub(crate) fn guard_peer(&self, range: IpNet) -> bool {
        let arrival = Change {
            key: format!("peer[{}].address", peer_name(range)),
            before: None,
            after: Some(String::new()),
        };
        let (named, came) = (mark(IS_NAMED, &name_of_peer(range)), arrival.marks()[0]);
        let verdict = |edit: &Edit| match &edit.marks {
            Some(marks) if !marks.contains(&named) => marks.contains(&came).then_some(false),
            _ => Some(true),
        };
        self.0.iter().find_map(verdict) == Some(true)
    }

    fn unknown_to<'a>(
        &'a self,
        file: &'a File,
        by: Option<&'a str>,
    ) -> impl Iterator<Item = &'a Edit> {
        let own = Origin::of_text(Some(file));
        // A bare path comes from afar, where two jobs may have one path. Their tokens then tell them apart.
        let is_shared = file.name.starts_with('/');
        let is_own = move |it: &Edit| {
            it.origin == own && (!is_shared || token_of(it.by.as_deref()) == token_of(by))
        };
        let lacks = move |it: &&Edit| !is_own(it) && file.has_edit.as_ref() != Some(&it.revision);
        let is_own_command = move |it: &Edit| {
            it.origin == Origin::Command && it.by.as_deref() == by && it.marks.is_some()
        };
        (self.0.iter().take_while(lacks)).filter(move |it| !is_own_command(it))
    }

    /// Whether others have changed settings since `file`, which `by` applies, last had them all.
    pub fn has_news_for(&self, file: &File, by: Option<&str>) -> bool {
        self.unknown_to(file, by).next().is_some()
    }

    /// The newest few of those edits that `file` would undo, by its `changes` from `old` to `new`.
    pub fn undone_by(
        &self,
        file: &File,
        by: Option<&str>,
        [old, new]: [&Config; 2],
        changes: &[Change],
    ) -> Vec<Undone> {
        let (before, after) = (old.orders(), new.orders());
        let orders = (Order::differing(&before, &after).into_iter()).map(Order::to_string);
        let peers = (Config::removed_peers(old, new).into_iter()).map(name_of_peer);
        let names = Vec::from_iter(orders.chain(peers));
        let each = changes.iter().map(|it| (&it.key, it.undone_marks()));
        let each = each.chain(names.iter().map(|it| (it, vec![mark(IS_NAMED, it)])));
        let undone_marks = Vec::from_iter(each);
        let all = BTreeSet::from_iter(undone_marks.iter().flat_map(|it| &it.1).copied());
        let is_undone = |edit: &&Edit| match &edit.marks {
            Some(marks) => !marks.is_disjoint(&all),
            None => !all.is_empty(),
        };
        let describe = |edit: &Edit| {
            let has = |mark| edit.marks.as_ref().is_none_or(|it| it.contains(mark));
            let undoing = undone_marks.iter().filter(|it| it.1.iter().any(has));
            let mut keys = Vec::from_iter(undoing.map(|it| it.0));
            keys.dedup();
            let by = edit.by.as_deref().unwrap_or("an unknown caller");
            Undone {
                revision: edit.revision.clone(),
                author: match &edit.origin {
                    Origin::File(name) => format!("{by} from {name}"),
                    Origin::Api | Origin::Command => by.to_owned(),
                },
                keys: keys.into_iter().take(NAMED).cloned().collect(),
                is_summary: edit.marks.is_none(),
            }
        };
        let undone = self.unknown_to(file, by).filter(is_undone);
        undone.take(NAMED).map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Config {
        Config::parse(&(crate::file(1) + text)).unwrap()
    }

    fn changes(old: &str, new: &str) -> Vec<Change> {
        Config::diff(&parse(old), &parse(new)).changes
    }

    fn add(edits: &mut Edits, revision: &str, by: &str, origin: Origin, changes: &[Change]) {
        let authorship = Authorship::new(Some(by.into()), origin);
        let any = Config::shared(&crate::file(1)).unwrap();
        edits.add(
            revision.into(),
            authorship,
            changes,
            (&BTreeSet::new(), &any),
        );
    }

    fn undone(edits: &Edits, has_edit: Option<&str>, changes: &[Change]) -> Vec<Undone> {
        let any = parse("");
        edits.undone_by(&file("mine", has_edit), Some("me"), [&any; 2], changes)
    }

    fn file(name: &str, has_edit: Option<&str>) -> File {
        File {
            name: name.to_owned(),
            has_edit: has_edit.map(str::to_owned),
            may_undo: false,
        }
    }

    /// Whether a file with `mine` undoes another's change from `before` to `theirs`.
    fn undoes(before: &str, theirs: &str, mine: &str) -> bool {
        let mut edits = Edits::default();
        add(&mut edits, "2-a", "", Origin::Api, &changes(before, theirs));
        !undone(&edits, None, &changes(theirs, mine)).is_empty()
    }

    #[test]
    fn a_setting_is_undone_by_its_earlier_value_and_not_by_a_third() {
        let cost = |cost: u8| format!("[igp]\ndefault_cost = {cost}");
        assert!(undoes("", &cost(2), ""));
        assert!(undoes(&cost(1), &cost(2), &cost(1)));
        assert!(undoes(&cost(1), "", &cost(1)));
        assert!(!undoes(&cost(1), &cost(2), &cost(3)));
        assert!(!undoes(
            "",
            &cost(2),
            &(cost(2) + "\n[policy.p]\ndefault = 'accept'")
        ));
    }

    #[test]
    fn each_entry_of_a_list_counts_by_itself_also_beyond_those_that_are_shown() {
        let set = |thirds: &[u8]| {
            let each = thirds.iter().map(|it| format!("'10.0.{it}.0/24',"));
            format!("[prefix_set.s]\nprefixes = [{}]", String::from_iter(each))
        };
        assert!(undoes(&set(&[1]), &set(&[1, 2]), &set(&[1, 3])));
        assert!(undoes(&set(&[1, 2]), &set(&[1]), &set(&[1, 2, 3])));
        assert!(!undoes(&set(&[1]), &set(&[1, 2]), &set(&[2, 3])));
        let up_to = |end| set(&Vec::from_iter(0..end));
        assert!(undoes(&up_to(1), &up_to(100), &up_to(99)));
        assert!(undoes(&up_to(99), &up_to(100), &up_to(1)));
    }

    #[test]
    fn bug_3100_so_does_each_entry_of_a_short_array() {
        let with = |families: &str| format!("[group.g]\nrole = 'client'\nfamilies = [{families}]");
        let (before, theirs) = (with("'ipv4'"), with("'ipv4', 'ipv6'"));
        assert!(undoes(&before, &theirs, &with("'ipv4', 'evpn'")));
        assert!(!undoes(&before, &theirs, &with("'ipv6', 'evpn'")));
    }

    #[test]
    fn a_file_answers_only_for_what_others_did_since_it_had_all_settings() {
        let cost = "[igp]\ndefault_cost = 2";
        let is_refused = |origin, by: &str, has_edit| {
            let mut edits = Edits::default();
            add(&mut edits, "2-a", by, origin, &changes("", cost));
            !undone(&edits, has_edit, &changes(cost, "")).is_empty()
        };
        assert!(!is_refused(Origin::File("mine".into()), "colleague", None));
        assert!(is_refused(Origin::File("other".into()), "me", None));
        assert!(is_refused(Origin::Api, "me", None));
        assert!(!is_refused(Origin::Api, "me", Some("2-a")));
        assert!(is_refused(Origin::Api, "me", Some("2-lost-in-a-restore")));
        assert!(!is_refused(Origin::Command, "me", None));
        assert!(is_refused(Origin::Command, "colleague", None));
    }

    #[test]
    fn bug_1820_files_at_one_path_are_the_same_only_with_the_same_token() {
        let (mut edits, job) = (Edits::default(), file("/job/stratus.toml", None));
        let (origin, set) = (
            Origin::of_text(Some(&job)),
            changes("", "[igp]\ndefault_cost = 2"),
        );
        add(&mut edits, "2-a", "token a at 192.0.2.1", origin, &set);
        assert!(!edits.has_news_for(&job, Some("token a at 192.0.2.2 for alice")));
        assert!(edits.has_news_for(&job, Some("token b at 192.0.2.1")));
    }

    #[test]
    fn what_is_dropped_for_room_is_undone_by_any_change_of_a_file_that_lacks_it() {
        let added = |key: usize| Change {
            key: key.to_string(),
            before: None,
            after: Some(String::new()),
        };
        for (count, size) in [
            (2 * KEPT_EDITS, 1),
            (9, KEPT_MARKS / 4),
            (1, 2 * KEPT_MARKS),
        ] {
            let (mut edits, many) = (Edits::default(), Vec::from_iter((0..size).map(added)));
            (0..count).for_each(|it| add(&mut edits, &it.to_string(), "", Origin::Api, &many));
            assert!(serde_json::to_string(&edits).unwrap().len() < 1 << 20);
            let undone = |has: Option<String>| undone(&edits, has.as_deref(), &[added(usize::MAX)]);
            assert!(undone(None)[0].is_summary);
            assert!(undone(edits.last()).is_empty());
        }
    }
}
