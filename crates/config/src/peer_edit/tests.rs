use std::collections::BTreeMap;

use proptest::prelude::*;
use serde_json::json;

use super::*;

const ROUTER: &str = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n";
const GROUP: &str = "[group.g]\nrole = 'client'\n";

fn put(entries: serde_json::Value) -> PeerEdit {
    PeerEdit::put(serde_json::from_value(entries).unwrap()).unwrap()
}

fn remove(address: &str) -> PeerEdit {
    PeerEdit::remove(&[address.to_owned()]).unwrap()
}

fn edited(text: &str, edit: &PeerEdit) -> String {
    let old = Config::parse(text).unwrap_or_else(|error| panic!("{error}\n{text}"));
    edit.text_after(&old).unwrap()
}

fn require_edit(before: &str, edit: PeerEdit, after: &str) {
    for line_end in ["\n", "\r\n"] {
        let whole = |peers: &str| format!("\u{feff}{ROUTER}{peers}{GROUP}").replace('\n', line_end);
        assert_eq!(edited(&whole(before), &edit), whole(after));
        assert_eq!(edited(&whole(after), &edit), whole(after));
    }
}

const HEADING: &str = "\n# ---- Paris ----\n";
const FIRST: &str = "\n# The old PE.\n[[peer]] # one\naddress = '10.0.0.1/32'\n# Ticket 7.\ngroup = 'g'\n\
    hold_time = 1_0 # short\n\n# Its variables.\n[peer.vars]\nx = 1\n";
const SECOND: &str =
    "\n[[peer]]\naddress = '10.0.0.2'\ngroup = 'g'\nadd_path.send = 2\n# passive = true\n";

#[test]
fn a_new_entry_follows_the_last() {
    let entry = json!([{"add_path": {"send": 2}, "group": "g", "address": "10.0.0.3"}]);
    let new = "\n[[peer]]\naddress = \"10.0.0.3\"\ngroup = \"g\"\nadd_path = { send = 2 }\n";
    let before = [HEADING, FIRST, SECOND].concat();
    require_edit(
        &format!("{before}\n"),
        put(entry),
        &format!("{before}{new}\n"),
    );
}

#[test]
fn a_removed_entry_takes_its_own_comments_and_leaves_the_heading() {
    let before = [HEADING, FIRST, SECOND].concat();
    require_edit(&before, remove("10.0.0.1"), &[HEADING, SECOND].concat());
}

#[test]
fn a_replaced_entry_keeps_its_comments_and_spelling() {
    let entry = |hold_time| json!([{"address": "10.0.0.1", "group": "g", "hold_time": hold_time, "vars": {"x": 1}}]);
    let before = [HEADING, FIRST, SECOND].concat();
    require_edit(&before, put(entry(10)), &before);
    require_edit(&before, put(entry(30)), &before.replace("1_0", "30"));
}

#[test]
fn a_list_of_inline_entries_stays_one() {
    let first = "  { address = '10.0.0.1', group = 'g' }, # one\n";
    let list = |first: &str, comma: &str, third: &str| {
        format!(
            "peer = [\n  # Paris\n{first}  {{ address = '10.0.0.2', group = 'g' }}{comma} # two\n{third}]\n"
        )
    };
    let before = list(first, "", "");
    require_edit(&before, remove("10.0.0.1"), &list("", "", ""));
    let third = "  { address = \"10.0.0.3\", group = \"g\" },\n";
    let entry = json!([{"address": "10.0.0.3", "group": "g"}]);
    require_edit(&before, put(entry), &list(first, ",", third));
}

#[test]
fn an_error_names_the_peer_and_no_secret() {
    let old = Config::parse(&format!("{ROUTER}{GROUP}")).unwrap();
    for (keys, cause) in [
        (json!({"group": "h"}), "no group named `h`"),
        (json!({}), "group"),
        (json!({"group": "g", "hold_time": 2}), "hold time of 1 or 2"),
        (json!({"group": "g", "pasword": "hunter2"}), "pasword"),
        (
            json!({"group": "g", "password": ["hunter2"]}),
            "must be a string",
        ),
        (
            json!({"group": "g", "password": "hunter2\n".repeat(20)}),
            "1 to 80 bytes",
        ),
        (
            json!({"group": "g", "password_file": "/etc/passwd"}),
            "cannot name a file",
        ),
    ] {
        let entry = serde_json::from_value::<PeerEntry>(keys).unwrap();
        let good = serde_json::from_value(json!({"address": "10.0.0.2", "group": "g"})).unwrap();
        let edit = PeerEdit::put(vec![entry.at("10.0.0.1").unwrap(), good]).unwrap();
        let text = edit.text_after(&old).unwrap();
        let error = edit
            .blame(Config::parse_new(&text).unwrap_err(), &text)
            .to_string();
        assert!(
            error.starts_with("peer 10.0.0.1: ") && error.contains(cause),
            "{error}"
        );
        assert!(!error.contains("hunter2"), "{error}");
    }
}

/// Ways to write an entry as a table, and to write what stands between two.
const TABLES: [&str; 5] = [
    "[[peer]]\naddress = 'A'\ngroup = 'g'\n",
    "  [[ peer ]] # c\n  group = 'g' # c\n  address = 'A'\n  vars.x = 1\n  vars.y = 2 # c\n",
    "[[peer]]\naddress = 'A'\ngroup = 'g'\ndescription = '''\n[[peer]]\n# c'''\n",
    "[[peer]]\naddress = 'A'\ngroup = 'g'\n[policy.'A']\n[peer.vars]\nx = 1\n[peer.bfd]\n",
    "[[peer]]\naddress = 'A'\ngroup = 'g'\nfamilies = [\n'ipv4', # c\n]\nvars = { x = 2 }\n",
];
const BETWEEN_TABLES: [&str; 4] = ["", "\n", "# c\n", "\n# stays\n\n"];
const INLINE: [&str; 3] = [
    "{ address = 'A', group = 'g' }",
    "{address='A',group='g',vars.x=1}",
    "{\n  address = 'A', # c\n  group = 'g',\n}",
];
const BETWEEN_INLINE: [&str; 5] = [",", ", ", ",\n", " # c\n, ", ", # c\n\n# stays\n\n"];

fn entries_of(text: &str) -> (BTreeMap<IpNet, Table>, Table) {
    let mut rest: Table = text
        .parse()
        .unwrap_or_else(|error| panic!("{error}\n{text}"));
    let entries: Vec<PeerEntry> = rest
        .remove("peer")
        .map_or(Vec::new(), |it| it.try_into().unwrap());
    (
        entries
            .into_iter()
            .map(|it| (it.range().unwrap(), it.0))
            .collect(),
        rest,
    )
}

proptest! {
    #[test]
    fn in_any_layout_just_the_named_entries_change(
        is_inline: bool,
        ends_well: bool,
        styles in prop::collection::vec((0..60usize, 0..60usize), 0..5),
        edits in prop::collection::vec((prop::collection::btree_set(0..6u8, 1..4), 0..5usize), 1..6),
    ) {
        let (entries, between) = match is_inline {
            true => (&INLINE[..], &BETWEEN_INLINE[..]),
            false => (&TABLES[..], &BETWEEN_TABLES[..]),
        };
        let mut peers = String::new();
        for (n, (entry, gap)) in styles.iter().enumerate() {
            peers += &entries[entry % entries.len()].replace('A', &format!("10.0.0.{n}"));
            if ends_well || n + 1 < styles.len() {
                peers += between[gap % between.len()];
            }
        }
        let mut text = match is_inline {
            true => format!("{ROUTER}peer = [{peers}]\n{GROUP}"),
            false => format!("{ROUTER}{GROUP}{peers}"),
        };
        text.truncate(text.len() - usize::from(!ends_well));
        let ((mut wanted, rest), headings) = (entries_of(&text), text.matches("# stays").count());
        for (peers, kind) in edits {
            let addresses = Vec::from_iter(peers.iter().map(|n| format!("10.0.0.{n}")));
            let keys = [
                json!({"group": "g"}),
                json!({"group": "g", "vars": {"y": 3}, "description": "a \"b\" # c"}),
                json!({"group": "g", "families": ["ipv6"], "vars": {"x": 1, "z z": "1"}}),
            ];
            let edit = match keys.get(kind) {
                None => PeerEdit::remove(&addresses).unwrap(),
                Some(keys) => {
                    let entry = serde_json::from_value::<PeerEntry>(keys.clone()).unwrap();
                    PeerEdit::put(addresses.iter().map(|it| entry.clone().at(it).unwrap()).collect()).unwrap()
                }
            };
            match &edit {
                PeerEdit::Put(entries) => wanted.extend(entries.iter().map(|it| (it.0, it.1.0.clone()))),
                PeerEdit::Remove(ranges) => wanted.retain(|it, _| !ranges.contains(it)),
            }
            let before = std::mem::take(&mut text);
            text = edited(&before, &edit);
            // With another spelling of the header, no entry is skipped for being the same.
            let changes = |header| {
                let [old, new] = [&before, &text].map(|it| it.replace("[[peer]]\na", header));
                Config::diff(&Config::parse(&old).unwrap(), &Config::parse(&new).unwrap()).changes
            };
            prop_assert_eq!(changes("[[peer]]\na"), changes("[[ peer]]\na"));
            prop_assert_eq!(entries_of(&text), (wanted.clone(), rest.clone()), "{}", text);
            prop_assert_eq!(text.matches("# stays").count(), headings, "{}", text);
            prop_assert_eq!(&edited(&text, &edit), &text);
        }
    }
}

/// Bug 2101.
#[test]
fn space_around_a_setting_is_no_part_of_its_value() {
    let settings = [
        ("password ", " hunter2"),
        ("hold_time ", " 30"),
        ("description", "' a '"),
    ];
    let entry = PeerEntry::from_settings(&settings.map(|(key, value)| (key, value.to_owned())));
    let expected = "password = 'hunter2'\nhold_time = 30\ndescription = ' a '";
    assert_eq!(entry.unwrap().0, expected.parse().unwrap());
}
