//! Readers of the disk formats of earlier releases. `tests/disks` has a real disk of each.
//!
//! Postcard records no field names, so each type here is a frozen copy of what was written then, and must
//! not follow the type that is in use today. What served only the old way of bootstrapping is passed over.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ids::{LogIndex, NodeId};
use postcard::take_from_bytes;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::releases::Releases;
use crate::settings::{NodeSettings, Settings};
use crate::timing::Timing;

/// All that an operator could store in formats 1 to 4.
#[derive(Debug)]
pub(crate) struct OldRecord {
    /// Orders the records of one cluster: the generation of the last edit, the edits, and the writer's generation.
    pub(crate) rank: (u64, u64, u64),
    pub(crate) version: u64,
    pub(crate) settings: Settings,
    /// Formats 1 and 2 did not save drains.
    pub(crate) drained: BTreeSet<NodeId>,
    pub(crate) releases: Releases,
}

/// Each with its name and zone.
type Nodes = Vec<(String, Option<String>)>;

/// The settings of format 1, whose timers were fixed.
#[derive(Deserialize)]
struct Settings1 {
    text: String,
    nodes: Nodes,
    vips: usize,
    import_fingerprint: u64,
    history: String,
}

/// Those of formats 2 to 4.
#[derive(Deserialize)]
struct Settings2 {
    text: String,
    nodes: Nodes,
    vips: usize,
    timing: (u16, u16),
    import_fingerprint: u64,
    history: String,
}

type Rank = (u64, u64, u64);
type Secrets = (Vec<(Rank, [u8; 16])>, bool, bool);
type NodesInFile = Option<BTreeSet<NodeId>>;
type Lineage = Vec<(u64, u64)>;

impl From<Settings1> for Settings2 {
    fn from(old: Settings1) -> Settings2 {
        Settings2 {
            text: old.text,
            nodes: old.nodes,
            vips: old.vips,
            timing: (20, 160),
            import_fingerprint: old.import_fingerprint,
            history: old.history,
        }
    }
}

impl OldRecord {
    fn new(rank: Rank, version: u64, old: Settings2) -> OldRecord {
        let node = |(name, zone)| NodeSettings { name, zone };
        OldRecord {
            rank,
            version,
            settings: Settings {
                text: old.text,
                nodes: old.nodes.into_iter().map(node).collect(),
                vips: old.vips,
                timing: Timing::from(old.timing),
                import_fingerprint: old.import_fingerprint,
                history: old.history,
            },
            drained: BTreeSet::new(),
            releases: Releases::default(),
        }
    }
}

/// None unless `bytes` are an intact file of format 1 to 4. The format's number seeds the checksum at its end.
pub(crate) fn read(bytes: &[u8]) -> Option<OldRecord> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let is_in = |&format: &u64| xxh3_64_with_seed(body, format) == u64::from_le_bytes(*checksum);
    parse((1..=4).find(is_in)?, body).ok()
}

fn parse(format: u64, body: &[u8]) -> postcard::Result<OldRecord> {
    if format <= 2 {
        let ((generation, edits, version), rest) = take_from_bytes(body)?;
        let settings = match format {
            1 => postcard::from_bytes::<Settings1>(rest)?.into(),
            _ => postcard::from_bytes(rest)?,
        };
        let rank = (generation, edits, generation);
        return Ok(OldRecord::new(rank, version, settings));
    }
    let ((rank, version, settings, drained), rest) = take_from_bytes(body)?;
    let mut record = OldRecord::new(rank, version, settings);
    record.drained = drained;
    if format == 3 {
        return Ok(record);
    }
    // Format 4 grew at its end, and may stop before the lineage or before the releases.
    let (_, mut rest) = take_from_bytes::<(bool, Secrets, NodesInFile)>(rest)?;
    if !rest.is_empty() {
        (_, rest) = take_from_bytes::<Lineage>(rest)?;
    }
    if !rest.is_empty() {
        for (peer, generation, index) in postcard::from_bytes::<Vec<(IpAddr, u64, u64)>>(rest)? {
            record.releases.note(peer, generation, LogIndex(index));
        }
    }
    Ok(record)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(name: &str) -> Vec<u8> {
        let folder = env!("CARGO_MANIFEST_DIR");
        std::fs::read(format!("{folder}/tests/disks/format-{name}.state")).unwrap()
    }

    /// `tests/disks/write.sh` says what was stored. The texts and the history are checked by the crate that reads them.
    #[test]
    fn a_real_disk_of_each_format_is_read_whole() {
        for name in ["1", "2", "3", "4", "4b"] {
            let record = read(&sample(name)).expect(name);
            let settings = &record.settings;
            assert!(record.version == 8 && record.rank >= (1, 7, 1), "{name}");
            let nodes = (settings.nodes.iter()).map(|it| (&*it.name, it.zone.as_deref().unwrap()));
            assert!(nodes.eq([("n0", "z0"), ("n1", "z1"), ("n2", "z2")]));
            assert_eq!((settings.vips, settings.timing), (1, Timing::default()));
            assert!(settings.text.contains("1003") && settings.history.contains("a mistake"));
            let drained = BTreeSet::from_iter((name >= "3").then(|| NodeId::of("n2")));
            assert_eq!(record.drained, drained, "{name}");
            let releases = format!("{:?}", record.releases);
            assert_eq!(releases.contains("198.19.0.1"), name == "4b", "{name}");
        }
    }

    #[test]
    fn a_damaged_one_is_not_read() {
        let mut bytes = sample("1");
        assert!(read(&bytes[1..]).is_none() && read(&[]).is_none());
        bytes[100] ^= 1;
        assert!(read(&bytes).is_none());
    }
}
