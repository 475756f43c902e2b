//! The record on each node's disk, the only thing that outlives a generation.
//!
//! The file is one [`Record`] and a checksum. A cluster's first record is [created](DiskFile::create) by an
//! operator's command. A node writes any other only after its log has committed it, and each carries a
//! [`Stamp`] by which the next generation tells the newest.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use ids::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ClusterMode;
use crate::releases::Releases;
use crate::settings::{Position, Settings, Stamp};
use crate::storage::old_formats::{self, OldRecord};
use crate::storage::secrets::{Secret, Secrets};
use crate::storage::voters::Voters;

/// Seeds the checksum. A later release may add to the end of this format, and keep the number.
const FORMAT: u64 = 5;
/// The same with a [`ClusterMode`] before the secrets. It is only for a silent cluster, from which no earlier release may start.
const SILENT_FORMAT: u64 = 6;
/// Up to here, a number is known to be that of a later format.
const LAST_FORMAT: u64 = 32;
/// The version of a configuration that came from the file and was never changed.
pub(super) const FROM_FILE: u64 = 1;

/// Which cluster a record is of, and what that was created from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) cluster: Option<ClusterId>,
    source: Option<Position>,
    /// The operator has given up whatever the nodes' disks have beyond the source.
    discards_newer: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) identity: Identity,
    pub(crate) stamp: Stamp,
    pub(crate) voters: Voters,
    pub(crate) version: u64,
    pub(crate) settings: Arc<Settings>,
    /// The nodes that an operator has drained.
    pub(crate) drained: BTreeSet<NodeId>,
    /// Its generation has removed a node, which may still hold a lease.
    pub(crate) has_removed: bool,
    pub(crate) releases: Releases,
    pub(crate) cluster_mode: ClusterMode,
    pub(crate) secrets: Secrets,
    /// Those of `drained` that are no last resort. The file has this only if there are any.
    pub(crate) forced_drains: BTreeSet<NodeId>,
}

impl Record {
    /// Stands in for a record, and says whom to call. It ranks below any, and is never saved.
    pub(crate) fn from_file(settings: Settings) -> Record {
        Record {
            identity: Identity::default(),
            stamp: Stamp::default(),
            voters: Voters::of(&settings),
            version: FROM_FILE,
            settings: Arc::new(settings),
            drained: BTreeSet::new(),
            has_removed: false,
            releases: Releases::default(),
            cluster_mode: ClusterMode::Speaking,
            secrets: Secrets::default(),
            forced_drains: BTreeSet::new(),
        }
    }

    fn read(body: &[u8], format: u64) -> postcard::Result<(Record, &[u8])> {
        let (
            (identity, stamp, voters, version, settings, drained, has_removed, mut releases),
            rest,
        ) = postcard::take_from_bytes(body)?;
        let (cluster_mode, rest) = match format {
            FORMAT => (ClusterMode::Speaking, rest),
            _ => postcard::take_from_bytes(rest)?,
        };
        let copies = Secrets::take_from(&mut releases, stamp);
        let (secrets, rest) = postcard::take_from_bytes(rest).unwrap_or((copies, rest));
        let (forced_drains, rest) =
            postcard::take_from_bytes(rest).unwrap_or((BTreeSet::new(), rest));
        Ok((
            Record {
                identity,
                stamp,
                voters,
                version,
                settings,
                drained,
                has_removed,
                releases,
                cluster_mode,
                secrets,
                forced_drains,
            },
            rest,
        ))
    }

    /// The configured nodes and the voters, most of them twice.
    pub(crate) fn node_ids(&self) -> impl Iterator<Item = NodeId> {
        (self.settings.node_ids()).chain(self.voters.all().map(|it| it.0))
    }

    /// The record whose confirmed changes this one has. A cluster has none of its own until it is established.
    pub(super) fn position(&self) -> Option<Position> {
        match self.identity.cluster.is_some() && self.stamp.is_first() {
            true => self.identity.source,
            false => Some((self.identity.cluster, self.stamp)),
        }
    }

    /// Whether this is a new cluster's record, which may lack a confirmed change of the `old` one.
    pub(crate) fn would_lose(&self, old: &Record) -> bool {
        let covers = |(cluster, stamp): Position| {
            (self.position()).is_some_and(|own| own.0 == cluster && !stamp.outranks(own.1))
        };
        self.stamp.is_first() && !self.identity.discards_newer && !old.position().is_none_or(covers)
    }

    /// Whether its cluster was created from an earlier record than that one, and was not meant to be.
    pub(crate) fn has_missed(&self, (cluster, stamp): Position) -> bool {
        let is_earlier = |source: Position| source.0 == cluster && stamp.outranks(source.1);
        !self.identity.discards_newer && self.identity.source.is_some_and(is_earlier)
    }

    /// Whether the two carry on different clusters, so that neither is the newer.
    pub(crate) fn is_unrelated_to(&self, old: &Record) -> bool {
        (self.position().zip(old.position())).is_some_and(|(own, other)| own.0 != other.0)
    }

    /// Whether it can take the place of `old` with no copy of that kept.
    pub(crate) fn follows(&self, old: &Record) -> bool {
        self.identity.cluster == old.identity.cluster
            && !old.stamp.outranks(self.stamp)
            && (self.version > old.version || self.settings == old.settings)
    }
}

/// No node starts from such a record, as it has no id. `stratus cluster create --from` carries it on.
impl From<OldRecord> for Record {
    fn from(old: OldRecord) -> Record {
        let (generations, edits, bootstrapped) = old.rank;
        Record {
            stamp: Stamp {
                lists: 0,
                generations,
                edits,
                bootstrapped,
            },
            version: old.version,
            drained: old.drained,
            releases: old.releases,
            ..Record::from_file(old.settings)
        }
    }
}

/// Why saved contents cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They fail their checksum.
    #[error("it is corrupt")]
    Corrupt,
    /// They are sound, in a format that this release does not know.
    #[error("a later release wrote it")]
    LaterFormat,
}

/// What is saved, or to be. Whoever writes it also encodes it, as that takes long for a long one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskFile {
    pub(crate) record: Record,
    /// A later release has added something at its end.
    pub(super) has_more: bool,
    pub(super) displaces: bool,
}

impl DiskFile {
    pub(crate) fn of(record: Record) -> DiskFile {
        DiskFile {
            record,
            has_more: false,
            displaces: false,
        }
    }

    /// The first record of a new cluster, whose id must never have been used.
    pub fn create(cluster: ClusterId, settings: Settings) -> DiskFile {
        let mut record = Record::from_file(settings);
        (record.identity.cluster, record.stamp) = (Some(cluster), Stamp::CREATED);
        DiskFile {
            displaces: true,
            ..DiskFile::of(record)
        }
    }

    /// The same for a cluster that carries this one on, with its drains and its releases from the quarantine.
    pub fn successor(&self, cluster: ClusterId, settings: Settings, version: u64) -> DiskFile {
        let (old, mut new) = (&self.record, DiskFile::create(cluster, settings));
        let record = &mut new.record;
        (record.version, record.identity.source) = (version, old.position());
        record.drained = &old.drained & &record.settings.node_ids().collect();
        record.forced_drains = &old.forced_drains & &record.drained;
        record.releases = old.releases.clone();
        record.cluster_mode = old.cluster_mode.clone();
        new
    }

    /// Gives a first record its secret. Nobody must be able to guess the `entropy`.
    pub fn draw_secret(&mut self, entropy: [u8; 16]) {
        self.record.secrets.pending = Some(Secret::draw(entropy, self.record.stamp));
        self.record.secrets.note_saved();
    }

    /// Keeps a new cluster silent until another hands its sessions over.
    pub fn make_shadow(&mut self) {
        self.record.cluster_mode = ClusterMode::Shadow;
    }

    /// Lets a new cluster take the place of any record on its nodes' disks.
    pub fn discard_newer(&mut self) {
        self.record.identity.discards_newer = true;
    }

    /// Whether a node that has saved `old` refuses this new cluster, which may lack some of its changes.
    pub fn would_lose(&self, old: &DiskFile) -> bool {
        self.record.would_lose(&old.record)
    }

    /// The contents of the file.
    pub fn to_bytes(&self) -> Bytes {
        let mut record = self.record.clone();
        let forced_drains = std::mem::take(&mut record.forced_drains);
        let mut bytes = postcard::to_stdvec(&record).expect("a record is plain data");
        assert_eq!(bytes.pop(), Some(0), "a record ends with the forced drains");
        // `ClusterMode::Speaking` is one byte, and without it earlier releases can read the rest.
        let format = if self.record.cluster_mode == ClusterMode::Speaking {
            let secrets = postcard::to_stdvec(&self.record.secrets).expect("they are plain data");
            bytes.remove(bytes.len() - secrets.len() - 1);
            FORMAT
        } else {
            SILENT_FORMAT
        };
        if !forced_drains.is_empty() {
            bytes.extend(postcard::to_stdvec(&forced_drains).expect("they are plain data"));
        }
        bytes.extend(xxh3_64_with_seed(&bytes, format).to_le_bytes());
        bytes.into()
    }

    /// Reads what this release saves, or an earlier one.
    pub fn decode(bytes: &[u8]) -> Result<DiskFile, Unreadable> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(Unreadable::Corrupt)?;
        let is_in = |&format: &_| xxh3_64_with_seed(body, format) == u64::from_le_bytes(*checksum);
        match (FORMAT..=LAST_FORMAT).find(is_in) {
            Some(format @ (FORMAT | SILENT_FORMAT)) => {
                let (record, rest) = Record::read(body, format).or(Err(Unreadable::Corrupt))?;
                Ok(DiskFile {
                    has_more: !rest.is_empty(),
                    ..DiskFile::of(record)
                })
            }
            Some(_) => Err(Unreadable::LaterFormat),
            None => Ok(DiskFile::of(
                old_formats::read(bytes).ok_or(Unreadable::Corrupt)?.into(),
            )),
        }
    }

    /// Whether what is on the disk may be the last copy of something, and must be kept before this is saved.
    pub fn displaces(&self) -> bool {
        self.displaces
    }

    /// Its cluster. None if it is from before clusters had ids.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.record.identity.cluster
    }

    /// Whether these nodes are a majority, so that no other need have heard of what they have saved since.
    pub fn could_be_changed_by(&self, names: &[String]) -> bool {
        let is_other = |node| names.iter().all(|it| NodeId::of(it) != node);
        self.record.voters.beyond_half(is_other) < 0
    }

    /// Whether it is as the command has created it, and no generation has built on it.
    pub fn is_unused(&self) -> bool {
        self.record.stamp == Stamp::CREATED
    }

    /// Whether its cluster answers peers, unlike a shadow or one that has handed its sessions over.
    pub fn speaks(&self) -> bool {
        self.record.cluster_mode.speaks()
    }

    /// The configuration.
    pub fn settings(&self) -> &Settings {
        &self.record.settings
    }

    /// Its version.
    pub fn version(&self) -> u64 {
        self.record.version
    }
}
