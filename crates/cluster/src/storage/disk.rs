//! The newest [`Record`] that a process knows, and how far that is on its disk.
//!
//! A file that is corrupt, or of another cluster, reads as an empty disk. Whoever writes is told to
//! [keep](DiskFile::displaces) it before the first save.

use std::time::Duration;

use ids::ClusterId;

use crate::bootstrapping::OnDisk;
use crate::settings::{Position, Settings, Stamp};
use crate::storage::record::{DiskFile, FROM_FILE, Record, Unreadable};
use crate::timing::RETRY_AFTER;
use crate::timing::clock::Moment;

/// A change waits this long for a slow disk, which is then reported as a fault.
const LONGEST_SAVE: Duration = Duration::from_secs(2);

pub(crate) struct Disk {
    cluster: ClusterId,
    known: Record,
    /// What the disk holds, if anything.
    on_disk: Option<Result<DiskFile, Unreadable>>,
    /// It was offered the record of a new cluster that lacks changes which are on this disk.
    has_refused: bool,
    /// That cluster was created from another than this disk's.
    is_unrelated: bool,
    /// It was offered a newer record that lacks the secret of the known one.
    has_seen_forgery: bool,
    /// The age of its configuration, and this process's uptime at that age.
    age: Option<(Duration, Duration)>,
    /// `known` comes from this member's own log, and is not on disk yet.
    dirty: bool,
    /// What this process has itself written and synced.
    saved: Option<Stamp>,
    writing: Option<(u64, DiskFile)>,
    /// From when the disk counts as faulty, unless it has caught up with the log by then.
    overdue_at: Option<Moment>,
    next_ticket: u64,
    retry_at: Moment,
}

impl Disk {
    pub(crate) fn new(cluster: ClusterId, from_file: Settings, contents: Option<&[u8]>) -> Disk {
        let mut disk = Disk {
            cluster,
            known: Record::from_file(from_file),
            on_disk: contents.map(DiskFile::decode),
            has_refused: false,
            is_unrelated: false,
            has_seen_forgery: false,
            age: None,
            dirty: false,
            saved: None,
            writing: None,
            overdue_at: None,
            next_ticket: 1,
            retry_at: Moment::default(),
        };
        if let Some(record) = disk.own().cloned() {
            if record.version == FROM_FILE && record.settings.text != disk.known.settings.text {
                tracing::warn!(
                    "the file has changed since the cluster was created, but the saved \
                     configuration counts; `stratus config apply` changes it"
                );
            }
            disk.known = record;
        } else if let Some(Err(why)) = disk.on_disk {
            tracing::warn!("the saved configuration is ignored, as {why}");
        } else if disk.foreign().is_some() {
            tracing::warn!("the saved configuration is ignored, as it is not cluster {cluster}'s");
        }
        disk
    }

    pub(crate) fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub(crate) fn known(&self) -> &Record {
        &self.known
    }

    fn sound(&self) -> Option<&Record> {
        Some(&self.on_disk.as_ref()?.as_ref().ok()?.record)
    }

    fn own(&self) -> Option<&Record> {
        (self.sound()).filter(|it| it.identity.cluster == Some(self.cluster))
    }

    fn foreign(&self) -> Option<&Record> {
        self.sound().filter(|_| self.own().is_none())
    }

    /// The other cluster whose record it holds.
    pub(crate) fn other_cluster(&self) -> Option<ClusterId> {
        self.foreign()?.identity.cluster
    }

    pub(crate) fn holds(&self) -> OnDisk {
        OnDisk::of(self.own().map(|it| it.stamp))
    }

    /// Whether it holds another cluster's record, and has yet to see that this cluster may replace that.
    pub(crate) fn awaits_a_record(&self) -> bool {
        self.foreign().is_some() && self.known.stamp == Stamp::default()
    }

    pub(crate) fn foreign_position(&self) -> Option<Position> {
        self.foreign()
            .filter(|_| self.awaits_a_record())?
            .position()
    }

    /// Notes that the cluster, which does not list this node, lacks changes that are on this disk.
    pub(crate) fn refuse(&mut self) {
        (self.has_refused, self.is_unrelated) = (true, false);
    }

    pub(crate) fn has_refused(&self) -> bool {
        self.has_refused && self.awaits_a_record()
    }

    pub(crate) fn is_unrelated(&self) -> bool {
        self.is_unrelated
    }

    pub(crate) fn saved(&self) -> Option<Stamp> {
        self.saved
    }

    /// Whether it lacks the record in force, as a save has failed or takes too long.
    pub(crate) fn is_faulty(&self, now: Moment) -> bool {
        self.overdue_at.is_some_and(|it| it <= now)
    }

    /// No change waits for a node that is out of service, so one that its disk lacks may be confirmed already.
    pub(crate) fn note_out_of_service(&mut self, now: Moment) {
        let known = &self.known;
        let is_alike = |it: &Record| {
            (it.version, &it.drained) == (known.version, &known.drained)
                && it.forced_drains == known.forced_drains
                && it.settings == known.settings
        };
        if (self.dirty || self.writing.is_some())
            && !self.is_faulty(now)
            && !self.own().is_some_and(is_alike)
        {
            self.overdue_at = Some(now);
        }
    }

    pub(crate) fn has_seen_forgery(&self) -> bool {
        self.has_seen_forgery
    }

    /// Takes a record that another node has sent, if it is newer. It is not saved: only what the log has committed is.
    pub(crate) fn learn(&mut self, mut record: Record) {
        if record.stamp <= self.known.stamp || record.identity.cluster != Some(self.cluster) {
            return;
        }
        self.has_seen_forgery = !record.secrets.descend_from(&self.known.secrets);
        if self.has_seen_forgery {
            return;
        }
        self.has_refused = self.foreign().is_some_and(|own| record.would_lose(own));
        self.is_unrelated = self
            .foreign()
            .is_some_and(|own| record.is_unrelated_to(own));
        if !self.has_refused {
            record.stamp.bootstrapped =
                record.stamp.bootstrapped.max(self.known.stamp.bootstrapped);
            self.replace(record);
            self.dirty = false;
        }
    }

    /// Takes the record that the log has committed, to be saved.
    pub(crate) fn keep(&mut self, record: Record) {
        self.replace(record);
        (self.dirty, self.has_seen_forgery) = (true, false);
    }

    fn replace(&mut self, record: Record) {
        if (record.version, &record.settings) != (self.known.version, &self.known.settings) {
            self.age = None;
        }
        self.known = record;
    }

    /// How long the known configuration has been in force, if a process that saw it begin has said.
    pub(crate) fn age(&self, uptime: Duration) -> Option<Duration> {
        (self.age).map(|(age, at)| age + uptime.saturating_sub(at))
    }

    /// Notes that it has been in force for at least `age`.
    pub(crate) fn note_age(&mut self, age: Duration, uptime: Duration) {
        if self.age(uptime) < Some(age) {
            self.age = Some((age, uptime));
        }
    }

    pub(crate) fn poll_save(&mut self, now: Moment) -> Option<(u64, DiskFile)> {
        if !self.dirty || self.writing.is_some() || now < self.retry_at {
            return None;
        }
        let ticket = self.next_ticket;
        self.next_ticket += 1;
        self.dirty = false;
        self.overdue_at.get_or_insert(now + LONGEST_SAVE);
        let follows = |old: &DiskFile| !old.has_more && self.known.follows(&old.record);
        let file = DiskFile {
            displaces: (self.on_disk.as_ref()).is_some_and(|old| !old.as_ref().is_ok_and(follows)),
            ..DiskFile::of(self.known.clone())
        };
        self.writing = Some((ticket, file.clone()));
        Some((ticket, file))
    }

    pub(crate) fn handle_saved(&mut self, ticket: u64, ok: bool, now: Moment) {
        let Some((_, file)) = self.writing.take_if(|(writing, _)| *writing == ticket) else {
            return;
        };
        let stamp = file.record.stamp;
        if ok {
            (self.saved, self.on_disk) = (Some(stamp), Some(Ok(file)));
            self.overdue_at.take_if(|_| !self.dirty);
        } else {
            self.overdue_at = Some(now);
            self.dirty |= stamp == self.known.stamp;
            self.retry_at = now + RETRY_AFTER;
        }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    const OURS: ClusterId = ClusterId(1);

    fn settings(text: &str) -> Settings {
        let node = |name: &str| crate::NodeSettings {
            name: name.into(),
            zone: None,
        };
        Settings {
            text: text.into(),
            nodes: vec![node("a"), node("b")],
            vips: 1,
            timing: Default::default(),
            import_fingerprint: 0,
            history: String::new(),
        }
    }

    /// The record of an established cluster after so many changes.
    fn changed(cluster: ClusterId, changes: u64) -> DiskFile {
        let mut record = DiskFile::create(cluster, settings(&changes.to_string())).record;
        record.stamp = (0..=changes).fold(record.stamp.inherited(0), |it, _| it.edited());
        record.version += changes;
        DiskFile::of(record)
    }

    fn displaces(new: &DiskFile, old: &[u8]) -> bool {
        let mut disk = Disk::new(OURS, settings("file"), Some(old));
        disk.keep(new.record.clone());
        disk.poll_save(Moment::default()).unwrap().1.displaces()
    }

    fn sealed(body: &[u8], format: u64) -> Vec<u8> {
        [body, &xxh3_64_with_seed(body, format).to_le_bytes()].concat()
    }

    #[test]
    fn only_an_earlier_record_of_the_same_cluster_is_overwritten() {
        let new = changed(OURS, 2);
        let kept = |cluster, changes| displaces(&new, &changed(cluster, changes).to_bytes());
        assert!(!kept(OURS, 1) && !kept(OURS, 2));
        assert!(kept(OURS, 3) && kept(ClusterId(2), 1));
    }

    #[test]
    fn what_is_damaged_or_of_a_later_release_is_kept() {
        let old = changed(OURS, 1).to_bytes();
        let body = &old[..old.len() - 8];
        let (later, longer) = (sealed(body, 7), sealed(&[body, &[1]].concat(), 5));
        assert_eq!(DiskFile::decode(&later), Err(Unreadable::LaterFormat));
        assert_eq!(DiskFile::decode(&old[1..]), Err(Unreadable::Corrupt));
        assert!(DiskFile::decode(&longer).is_ok());
        for found in [&later, &longer, &old[1..], &[]] {
            assert!(displaces(&changed(OURS, 2), found));
        }
    }

    #[test]
    fn a_new_cluster_is_refused_by_a_disk_that_its_source_does_not_cover() {
        let (before, source) = (ClusterId(2), changed(ClusterId(2), 2));
        let refuses = |new: &DiskFile, old: &DiskFile| {
            let mut disk = Disk::new(OURS, settings("file"), Some(&old.to_bytes()));
            disk.learn(new.record.clone());
            assert_eq!(disk.has_refused(), disk.awaits_a_record());
            disk.has_refused()
        };
        // The command was run twice, the second time on what the first had written.
        let unused = source.successor(ClusterId(3), settings("2"), 3);
        let mut new = unused.successor(OURS, settings("2"), 3);
        let covered = [changed(before, 1), source, unused];
        assert!(covered.iter().all(|old| !refuses(&new, old)));
        let others = [changed(before, 3), changed(ClusterId(4), 0)];
        assert!(others.iter().all(|old| refuses(&new, old)));
        assert!(refuses(&DiskFile::create(OURS, settings("")), &covered[0]));
        assert!(!refuses(&changed(OURS, 0), &others[0]));
        new.discard_newer();
        assert!(others.iter().all(|old| !refuses(&new, old)));
    }

    /// Bug 1205.
    #[test]
    fn the_secrets_outlast_a_release_that_saves_only_the_fields_before_them() {
        let mut file = changed(OURS, 1);
        let Record {
            secrets,
            stamp,
            releases,
            ..
        } = &mut file.record;
        releases.note([1; 16].into(), 1, ids::LogIndex(9));
        for entropy in 0..3 {
            secrets.note_saved();
            secrets.pending = Some(crate::storage::secrets::Secret::draw([entropy; 16], *stamp));
        }
        let mut with_copies = file.clone();
        (file.record.secrets).copy_into(&mut with_copies.record.releases);
        let (bytes, end) = (
            with_copies.to_bytes(),
            postcard::to_stdvec(&file.record.secrets),
        );
        let resaved = sealed(&bytes[..bytes.len() - 8 - end.unwrap().len()], 5);
        for found in [&bytes[..], &resaved] {
            assert_eq!(DiskFile::decode(found).as_ref(), Ok(&file));
        }
    }
}
