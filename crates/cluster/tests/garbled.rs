//! Links are authenticated, so a member trusts what it can decode. Still no bytes may crash it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratus_cluster::{
    ClusterId, DiskFile, Event, LogIndex, MapVersion, Member, NodeId, NodeSettings, Output,
    PeerPath, Progress, Request, Settings, Setup,
};

const NAMES: [&str; 3] = ["a", "b", "c"];

fn start(name: &str, seed: u64, now: Instant) -> Member {
    let listed = NAMES
        .map(|name| NodeSettings {
            name: name.into(),
            zone: None,
        })
        .into();
    let settings = Settings {
        text: String::new(),
        nodes: listed,
        vips: 2,
        timing: Default::default(),
        import_fingerprint: 0,
        history: String::new(),
    };
    Member::new(
        Setup {
            name: name.into(),
            mac: [0; 6],
            seed,
            entropy: u128::from(seed).to_le_bytes(),
            cluster: ClusterId(1),
            doubts_id: false,
            first_slots: |_| Default::default(),
            is_standalone: false,
            disk: Some(DiskFile::create(ClusterId(1), settings.clone()).to_bytes()),
            settings,
            called_within: Default::default(),
        },
        now,
    )
}

fn garble(bytes: &[u8], rng: &mut StdRng) -> Bytes {
    let mut bytes = bytes.to_vec();
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes.truncate(at),
        1 => bytes[at] ^= 1 << rng.random_range(0..8),
        2 => bytes[at] = rng.random_range(0..8),
        // The largest number that the encoding has.
        _ => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
    }
    bytes.into()
}

/// Returns how many decisions were applied.
fn run(seed: u64) -> usize {
    let (mut rng, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
    let mut members = NAMES.map(|name| start(name, rng.random(), now));
    let (mut in_flight, mut decisions) = (VecDeque::new(), 0);
    for round in 0..1500 {
        now += Duration::from_millis(5);
        let at = round % NAMES.len();
        if rng.random_bool(0.002) {
            members[at] = start(NAMES[at], rng.random(), now);
        }
        let (me, member) = (NodeId::of(NAMES[at]), &mut members[at]);
        let progress = Progress {
            applied: LogIndex(u64::MAX),
            table_complete: true,
            peer_census: Default::default(),
            path_evidence: Default::default(),
            peer_paths: [PeerPath::Up; 2],
            ..Progress::default()
        };
        member.handle_request(Request::Progress(progress), now);
        if let Some(map) = member.status(now).map
            && let Some(tenure) = map.tenure(me)
        {
            member.handle_request(
                Request::Propose {
                    generation: map.generation,
                    tenure,
                    seen: MapVersion(tenure.0),
                    batch: Bytes::new(),
                },
                now,
            );
        }
        member.step(now);
        while let Some(output) = member.poll_output() {
            match output {
                Output::Send { to, lane, bytes } => in_flight.push_back((to, lane, bytes)),
                Output::Event(Event::Decisions { .. }) => decisions += 1,
                _ => {}
            }
        }
        for (to, lane, bytes) in in_flight.drain(..) {
            let Some(to) = NAMES.iter().position(|name| NodeId::of(name) == to) else {
                continue;
            };
            let bytes = if rng.random_bool(0.05) {
                garble(&bytes, &mut rng)
            } else {
                bytes
            };
            members[to].handle_message(me, lane, bytes, now);
        }
    }
    decisions
}

#[test]
fn garbled_messages_crash_nobody() {
    let decisions: usize = (0..500).map(run).sum();
    assert!(
        decisions > 0,
        "the members never got far enough for this to show anything"
    );
}
