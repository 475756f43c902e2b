//! Encoding under guard, and the search for the path that makes it fail (I13).
//!
//! Such a path is in the Loc-RIB already, and may have displaced a sound one. Withdrawing the route
//! would leave a gap (I8). So the path is quarantined, which has the shard's owner choose another.
//! Until it has, or the path is released, that page of the table waits for the groups that take the
//! path. Nothing is skipped, so no End-of-RIB can overtake the route.
//!
//! If the plainest of routes fails too, the cause is the update group's policy or capabilities. To
//! blame the routes would then let one client have every other peer quarantined. Most policies reject
//! that route, so it is also tried with only their edits.

use std::{collections::BTreeSet, net::Ipv4Addr, ops::Range, sync::Arc};

use bgp::{AsPath, Attributes, Family};
use config::Role;
use guard::{Bug, Cost, Incident, Quarantine, Stage, Suspects};

use super::{
    encoder::{Encoder, Terms},
    rows::{Level, Row, Rows},
    update_group::UpdateGroup,
};
use crate::{DecisionWriter, Path, family::TableFormat, loc_rib::Bucket, selection::Choice};

/// If so many different ways through a policy all fail, the rest are taken to. Each may cost a hang.
const WAYS_TRIED: usize = 4;

/// Why some rows were not encoded.
pub(super) enum Failure {
    /// A path has been quarantined. That took time, so the next attempt is left to another step.
    Path,
    /// It fails whatever the route.
    Group(Bug),
}

/// What `encode` makes of all rows for these groups. A row that fails, and has no path to blame, is taken out.
pub(super) fn encode<F: TableFormat, T>(
    groups: &[Arc<UpdateGroup>],
    rows: &mut Rows<'_, F>,
    suspects: &mut Suspects,
    encode: impl Fn(&Quarantine, &Rows<'_, F>, Range<usize>) -> T,
) -> Result<T, Failure> {
    loop {
        let all = 0..rows.rows.len();
        let bug = match guard::confirm(|| guard::run(|| encode(suspects, rows, all.clone()))) {
            Ok(encoded) => return Ok(encoded),
            Err(bug) => bug,
        };
        let mut search = Search {
            attempt: &|quarantine, rows, some| guard::run(|| encode(quarantine, rows, some)).err(),
            suspects,
            has_quarantined: false,
        };
        if all.is_empty()
            || with_plain_route::<F>(groups[0].family(), |key, path| {
                search.fails_alone(key, path)
            })
            || groups.iter().any(|it| fails_in_every_way::<F>(it))
        {
            return Err(Failure::Group(bug));
        }
        search.run(bug, rows);
        if search.has_quarantined {
            return Err(Failure::Path);
        }
    }
}

type Attempt<'f, F> = &'f dyn Fn(&Quarantine, &Rows<'_, F>, Range<usize>) -> Option<Bug>;

struct Search<'a, F: TableFormat> {
    attempt: Attempt<'a, F>,
    suspects: &'a mut Suspects,
    has_quarantined: bool,
}

impl<F: TableFormat> Search<'_, F> {
    /// Quarantines at least one path, or takes out a row that has no path to blame.
    #[cold]
    fn run(&mut self, bug: Bug, rows: &mut Rows<'_, F>) {
        let mut blameless = Vec::new();
        for number in 0..rows.rows.len() {
            let Some(bug) = (self.attempt)(self.suspects, rows, number..number + 1) else {
                continue;
            };
            // Interruptions take time, so the next is left to another step.
            let is_last = bug.is_interruption();
            blameless.extend((!self.blame(bug, rows, number)).then_some(number));
            if is_last {
                break;
            }
        }
        if blameless.is_empty() && !self.has_quarantined {
            let fails = |some: &[_]| (self.attempt)(self.suspects, rows, 0..some.len()).is_some();
            let culprit = guard::first_to_fail(&rows.rows, fails);
            blameless.extend((!self.blame(bug, rows, culprit)).then_some(culprit));
        }
        for number in blameless.into_iter().rev() {
            rows.rows.remove(number);
        }
    }

    /// Quarantines a path of a row that fails. Returns false if none is left to blame.
    fn blame(&mut self, bug: Bug, rows: &Rows<'_, F>, number: usize) -> bool {
        let row = &rows.rows[number];
        let mut paths: Vec<Path<'_>> = Vec::new();
        for path in (rows.all_levels(row)).flat_map(|level| level.choice.decision.paths()) {
            if !paths.contains(&path) && !self.suspects.holds_route(path.source, path.attrs) {
                paths.push(path);
            }
        }
        // The first path is the likeliest cause, and testing it would cost another hang.
        let fails = |path: &&Path<'_>| self.fails_alone(&row.key, **path);
        let culprit = paths.iter().skip(1).find(fails).or(paths.first());
        self.suspects.note(Incident {
            peer: culprit.map_or(Ipv4Addr::UNSPECIFIED.into(), |path| path.source),
            prefix: Some(row.key.to_string()),
            stage: Stage::Encode,
            bug,
            cost: culprit.map_or(Cost::Routes, |path| Cost::quarantine_of(path.attrs)),
        });
        self.has_quarantined |= culprit.is_some();
        culprit.is_some()
    }

    fn fails_alone(&self, key: &F::Key, path: Path<'_>) -> bool {
        with_only(key, path, |rows| {
            (self.attempt)(self.suspects, rows, 0..1).is_some()
        })
    }
}

/// Whether a plain route fails however the group's policy could accept it. One sound way is enough
/// to blame the route, or a peer that finds a faulty term would end the group's sessions.
#[cold]
fn fails_in_every_way<F: TableFormat>(group: &UpdateGroup) -> bool {
    let fails = |after: UpdateGroup| {
        let (terms, quarantine) = (Terms::of_first_table(&after), Quarantine::default());
        with_plain_route::<F>(group.family(), |key, path| {
            with_only::<F>(key, path, |rows| {
                guard::run(|| Encoder::encode(terms, &quarantine, rows, 0..1)).is_err()
            })
        })
    };
    let mut tried = BTreeSet::new();
    let ways = (group.unfiltered()).filter(|way| tried.insert(way.fingerprint()));
    let mut ways = ways.take(WAYS_TRIED).peekable();
    ways.peek().is_some() && ways.all(fails)
}

fn with_plain_route<F: TableFormat>(
    family: Family,
    fails: impl FnOnce(&F::Key, Path<'_>) -> bool,
) -> bool {
    let (key, address) = F::example(family);
    let plain = Attributes {
        as_path: AsPath::sequence([64496, 64497, 64498]),
        local_pref: Some(100),
        ..Attributes::new(address)
    };
    let path = Path {
        source: address,
        role: Role::Ebgp,
        attrs: &plain.to_bytes(),
    };
    fails(&key, path)
}

/// Gives `fails` a new route that has nothing but one path.
fn with_only<F: TableFormat>(
    key: &F::Key,
    path: Path<'_>,
    fails: impl FnOnce(&Rows<'_, F>) -> bool,
) -> bool {
    let mut writer = DecisionWriter::new(0);
    let choice = Choice::of(writer.single(path));
    let row = Row {
        key: key.clone(),
        bucket: Bucket::URGENT,
        period: 0,
        old: Some(0..0),
        new: 0..1,
    };
    fails(&Rows {
        rows: vec![row],
        periods: Vec::new(),
        levels: vec![Level { id: 0, choice }],
    })
}
