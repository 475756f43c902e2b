//! Who changed which settings, so that a file does not undo a change that it never had.
//!
//! A version number says only that a program has run `diff`, not that anybody has read the result. So each
//! change leaves marks by which its undoing is recognised, and a file answers for the changes since it
//! last equalled the running configuration. The marks outlast the few texts that the history keeps.

use std::collections::{BTreeSet, VecDeque};

use config::Change;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const KEPT_EDITS: usize = 2000;
/// Some 650 KB of JSON. A new peer takes two or three.
const KEPT_MARKS: usize = 32_768;
const LONGEST_NAME: usize = 300;
/// So many changes are named to the operator, and so many settings of each.
const NAMED: usize = 5;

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
    /// A program. No file has this change unless somebody copies it there.
    Api,
    /// A rollback, or a command that edits the configuration. Whoever gave it knows that their file lacks it.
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
struct Edit {
    revision: String,
    by: Option<String>,
    origin: Origin,
    /// None if it stands for all edits up to itself, whose marks were dropped. Any change may undo those.
    marks: Option<BTreeSet<u64>>,
}

/// The changes of settings, the newest first. Their order is all that counts, as a restore or a
/// hand-over uses version numbers again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Edits(VecDeque<Edit>);

impl Edits {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(
        &mut self,
        revision: String,
        by: Option<String>,
        origin: Origin,
        changes: &[Change],
    ) {
        if changes.is_empty() {
            return;
        }
        let marks = Some(changes.iter().flat_map(Change::marks).collect());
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

    fn unknown_to<'a>(
        &'a self,
        file: &'a File,
        by: Option<&'a str>,
    ) -> impl Iterator<Item = &'a Edit> {
        let own = Origin::of_text(Some(file));
        let lacks =
            move |it: &&Edit| it.origin != own && file.has_edit.as_ref() != Some(&it.revision);
        let is_own_command = move |it: &Edit| {
            it.origin == Origin::Command && it.by.as_deref() == by && it.marks.is_some()
        };
        (self.0.iter().take_while(lacks)).filter(move |it| !is_own_command(it))
    }

    /// Whether others have changed settings since `file`, which `by` applies, last had them all.
    pub fn has_news_for(&self, file: &File, by: Option<&str>) -> bool {
        self.unknown_to(file, by).next().is_some()
    }

    /// The newest few of those edits that the `changes` of `file` would undo.
    pub fn undone_by(&self, file: &File, by: Option<&str>, changes: &[Change]) -> Vec<Undone> {
        let each = changes.iter().map(|it| (&it.key, it.undone_marks()));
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
    use config::Config;

    use super::*;

    fn changes(old: &str, new: &str) -> Vec<Change> {
        let [old, new] = [old, new].map(|it| Config::parse(&(crate::file(1) + it)).unwrap());
        Config::diff(&old, &new).changes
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
        edits.add("2-a".into(), None, Origin::Api, &changes(before, theirs));
        let undone = edits.undone_by(&file("mine", None), None, &changes(theirs, mine));
        !undone.is_empty()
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
    fn a_file_answers_only_for_what_others_did_since_it_had_all_settings() {
        let cost = "[igp]\ndefault_cost = 2";
        let is_refused = |origin, by: &str, has_edit| {
            let mut edits = Edits::default();
            edits.add("2-a".into(), Some(by.into()), origin, &changes("", cost));
            let undone = edits.undone_by(&file("mine", has_edit), Some("me"), &changes(cost, ""));
            !undone.is_empty()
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
            (0..count).for_each(|it| edits.add(it.to_string(), None, Origin::Api, &many));
            assert!(serde_json::to_string(&edits).unwrap().len() < 1 << 20);
            let undone = |has_edit: Option<String>| {
                edits.undone_by(
                    &file("mine", has_edit.as_deref()),
                    None,
                    &[added(usize::MAX)],
                )
            };
            assert!(undone(None)[0].is_summary);
            assert!(undone(edits.last()).is_empty());
        }
    }
}
