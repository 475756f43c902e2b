//! Notices when the messages between nodes change and the protocol's version does not.
//!
//! Most messages are encoded from their types, so the types' source stands for them. The formats
//! and hashes that are written by hand are known by samples.

use std::{collections::BTreeSet, fs, path::Path};

use bgp::{Key, Nlri, Opaque, OpaquePayload, Prefix, Route};
use config::{Config, Role};
use rib::{BatchWriter, DecisionWriter, RouteWriter};

use super::PROTOCOL;
use crate::api::model::Event;

/// Below `crates`: all that can define a message.
const SOURCES: [&str; 21] = [
    "bgp/src",
    "bmp/src/followed.rs",
    "bmp/src/peer.rs",
    "stratus/src/api/bmp",
    "stratus/src/api/history/copy.rs",
    "stratus/src/outside",
    "cluster/src",
    "ids/src",
    "node/src",
    "rib/src",
    "tcp/src",
    "wire/src",
    "control/src/events/log",
    "control/src/events/facts.rs",
    "stratus/src/api/nodes/stop.rs",
    "stratus/src/api/questions.rs",
    "stratus/src/api/routes/tables.rs",
    "stratus/src/links/hello.rs",
    "stratus/src/api/audit.rs",
    "stratus/src/api/nodes/doctor.rs",
    "stratus/src/doctor",
];

const CONFIGURATION: &str = r#"
    router = { asn = 65000, router_id = "192.0.2.1", addresses = ["192.0.2.1"] }
    group.clients = { role = "client", import = "in" }
    policy.in = { default = "accept", term = [{ then = { med = 7 } }] }
    peer = [{ address = "192.0.2.7", group = "clients" }]
"#;

/// Adds every type under `path` that derives `Serialize`, each on one line and without comments.
fn collect_types(path: &Path, types: &mut BTreeSet<String>) {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.for_each(|entry| collect_types(&entry.unwrap().path(), types));
    }
    let source = fs::read_to_string(path).unwrap();
    for after in source.split("\n#[derive(").skip(1) {
        let (derived, rest) = after.split_once(")]\n").unwrap();
        let is_last = |line: &str| line == "}" || !line.starts_with(' ') && line.ends_with(';');
        let lines = rest.lines().take_while({
            let mut ended = false;
            move |line| !std::mem::replace(&mut ended, is_last(line))
        });
        let code = lines.filter(|line| !is_prose(line.trim_start()));
        let words = code.flat_map(str::split_whitespace);
        let words = words.filter(|word| *word != "pub" && !word.starts_with("pub("));
        if derived.contains("Serialize") {
            types.insert(words.collect::<Vec<_>>().join(" ").replace(", }", " }"));
        }
    }
}

fn is_prose(line: &str) -> bool {
    ["//", "#[error(", "\""]
        .iter()
        .any(|start| line.starts_with(start))
}

fn samples() -> String {
    let source = "192.0.2.7".parse().unwrap();
    let prefixes: [Prefix; 2] = ["203.0.113.0/24", "2001:db8::/32"].map(|p| p.parse().unwrap());
    let (role, attrs) = (Role::Client, &b"attributes"[..]);
    let (mut routes, mut batch) = (RouteWriter::default(), BatchWriter::default());
    let key: Key = "65000:1:10.0.0.0/24".parse().unwrap();
    let vpn = Route::<Opaque> {
        key: key.of::<Opaque>().unwrap(),
        payload: OpaquePayload::of_labels(&[16]),
        path_id: 0,
    };
    let buffer = &mut Vec::new();
    routes.announce(attrs, Nlri::from(prefixes[0]).to_wire(buffer));
    routes.withdraw(Nlri::from(prefixes[1]).to_wire(buffer));
    routes.set_label(rib::RunLabel {
        epoch: 7,
        is_unfinished: true,
        is_flood: true,
    });
    routes.announce(attrs, vpn.to_wire(buffer));
    routes.end_stale(bgp::Family::Ipv6, 7);
    let path = rib::Path {
        source,
        role,
        attrs,
    };
    batch.announce(prefixes[0], DecisionWriter::default().single(path));
    batch.withdraw(prefixes[1]);
    batch
        .announce_route(vpn.to_wire(buffer), DecisionWriter::default().single(path))
        .unwrap();
    let event = Event {
        time_ms: 1,
        node: "n0".to_owned(),
        peer: Some(source),
        text: "moved".to_owned(),
        severity: Default::default(),
    };
    let config = Config::parse(CONFIGURATION).unwrap();
    format!(
        "routes {:x}\nbatch {:x}\nothers {:?}\n{:?} {:?}\nsession {:?}, import {}\n",
        routes.take(),
        batch.take(),
        postcard::to_stdvec(&(prefixes, key, event)).unwrap(),
        cluster::hashed_slot(source),
        cluster::NodeId::of("n0").0,
        config.session_fingerprint(source),
        config.import_fingerprint(),
    )
}

#[test]
fn the_messages_are_those_of_this_version() {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut types = BTreeSet::new();
    for source in SOURCES {
        collect_types(&package.join("..").join(source), &mut types);
    }
    let now = samples() + &Vec::from_iter(types).join("\n") + "\n";

    let name = format!("src/links/protocol/version-{}.txt", PROTOCOL.version);
    let Ok(recorded) = fs::read_to_string(package.join(&name)) else {
        fs::write(package.join(&name), now).unwrap();
        panic!("there was no {name}; now there is, so commit it in place of the last");
    };
    let only_in = |one: &str, other: &str| {
        let lacking = one
            .lines()
            .filter(|line| !other.lines().any(|l| l == *line));
        lacking.collect::<Vec<_>>().join("\n")
    };
    assert!(
        now == recorded,
        "the messages between nodes differ from {name}; docs/protocol.md says what to do\n\
         before:\n{}\nnow:\n{}",
        only_in(&recorded, &now),
        only_in(&now, &recorded),
    );
}
