//! Fresh starts, restored backups and spares: disks of more than one history.
//!
//! Whatever went before, the cluster that runs now is the one that counts. Any disk that there has been may be put
//! in a drawer. To the cluster that follows a fresh start, that is an old backup or a spare from a bench. Each
//! story ends with a loss of power, after which that disk is in one machine.

use rand::Rng;

use super::*;

const MOST_STEPS: u8 = 4;
const COMES_BACK: &str = "the cluster comes back with its last confirmed change";
const LISTS: [Set; 6] = [0b11, 0b111, 0b1110, 0b1111, 0b11111, 0b111111];

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Site {
    world: World,
    drawer: Option<Bytes>,
    /// A backup of every disk, and the list of that time.
    backups: Option<(Set, [Option<Bytes>; NAMES.len()])>,
    is_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Reboot,
    Change,
    /// The last node leaves.
    Remove,
    BackUp,
    Restore,
    /// One disk is put aside, and all machines begin again from a file with this list.
    StartAfresh(Set),
    /// The same, but they are restored.
    StashAndRestore,
    /// A change that these disks miss as the power fails. Those that are `early` boot first, and those `off` never.
    Fail {
        missing: Set,
        bad: usize,
        early: Set,
        off: Set,
    },
}

struct Histories(Lists);

/// The last so many machines of a set.
fn last_of(set: Set, count: usize) -> Set {
    let skipped = (set.count_ones() as usize).saturating_sub(count);
    each(set).skip(skipped).map(|n| 1 << n).sum()
}

impl Histories {
    /// Boots these machines, and takes what comes of it for the cluster.
    fn begin_anew(&self, world: &mut World, set: Set) -> Option<()> {
        world.restart(ALL, false);
        world.restart(set, true);
        self.0.settle(world);
        let known = world.read(each(world.members()).next()?).known().clone();
        (world.list, world.confirmed) = (list(&known), changes(&known.settings));
        (world.members() == world.list).then_some(())
    }

    fn fail(&self, site: &mut Site, missing: Set, bad: usize, early: Set, off: Set) -> Option<()> {
        let world = &mut site.world;
        let (listed, first) = (world.list, each(world.list).next()?);
        let record = self.0.change(world, first, listed)?;
        self.0.save(world, listed & !missing, &record);
        world.restart(ALL, false);
        world.put_disk(bad, Some(site.drawer.clone()?));
        let foreign = list(world.read(bad).known());
        let is_older = world.read(bad).known().stamp < record.stamp;
        for set in [early & listed & !off, listed & !off & !early] {
            world.restart(set, true);
            self.0.settle(world);
            // Two disks that differ, and no third: either may be the bad one.
            let running = world.those(|it| it.is_running);
            if running.count_ones() == 2 && (running == foreign || running == listed) {
                let must_form = foreign == listed || foreign & listed == listed && is_older;
                let is_down = running == listed && world.members() == 0;
                world.broken = (is_down && must_form).then_some(FORMS);
                return Some(());
            }
        }
        // A node that links with no other is no part of a majority.
        let linked = listed & !off & !(u8::from(foreign & listed != listed) << bad);
        let is_right = |n: usize| world.read(n).known().settings == record.settings;
        world.broken = match world.members() {
            0 if linked.count_ones() * 2 <= listed.count_ones() => None,
            0 => Some(FORMS),
            members => (!each(members).all(is_right)).then_some(COMES_BACK),
        };
        Some(())
    }
}

impl Model for Histories {
    type State = Site;
    type Action = Step;

    fn init_states(&self) -> Vec<Site> {
        let begin = |list| {
            let mut site = Site::default();
            site.world.has_strayed = true;
            site.world.install(list, list);
            self.begin_anew(&mut site.world, list).unwrap();
            site
        };
        LISTS.map(begin).into()
    }

    fn actions(&self, site: &Site, steps: &mut Vec<Step>) {
        let (listed, count) = (site.world.list, site.world.list.count_ones() as usize);
        if site.is_over {
            return;
        }
        if site.world.steps < MOST_STEPS {
            steps.extend([Step::Reboot, Step::Change, Step::Remove, Step::BackUp]);
            steps.extend([Step::Restore, Step::StashAndRestore]);
            steps.extend(LISTS.map(Step::StartAfresh));
        }
        let may_be_off = count - formation::founders_needed(count);
        let ends = [each(listed).next(), each(listed).last()];
        for bad in ends.into_iter().flatten().filter(|_| site.drawer.is_some()) {
            let sound = listed & !(1 << bad);
            let first_sound = sound & !last_of(sound, count - 1 - may_be_off);
            for (missing, off) in [(0, 0), (last_of(sound, (count - 1) / 2), first_sound)] {
                steps.extend([0, 0b11, 0b111].map(|early| Step::Fail {
                    missing,
                    bad,
                    early,
                    off,
                }));
            }
        }
    }

    fn next_state(&self, last: &Site, step: Step) -> Option<Site> {
        let mut site = last.clone();
        let world = &mut site.world;
        let (listed, first) = (world.list, each(world.list).next()?);
        world.steps += 1;
        if matches!(step, Step::StartAfresh(_) | Step::StashAndRestore) {
            site.drawer = world.machines[first].disk.clone();
        }
        match step {
            Step::Reboot => self.begin_anew(world, listed)?,
            Step::Change => self.0.configure(world, first, listed, false)?,
            Step::Remove => self
                .0
                .configure(world, first, listed & !last_of(listed, 1), false)?,
            Step::BackUp => {
                site.backups = Some((listed, world.machines.each_ref().map(|it| it.disk.clone())))
            }
            Step::Restore | Step::StashAndRestore => {
                let (listed, disks) = site.backups.clone()?;
                world.install(listed, listed);
                each(listed).for_each(|n| world.put_disk(n, disks[n].clone()));
                self.begin_anew(world, listed)?;
            }
            Step::StartAfresh(list) => {
                world.install(list, list);
                self.begin_anew(world, list)?;
            }
            Step::Fail {
                missing,
                bad,
                early,
                off,
            } => {
                self.fail(&mut site, missing, bad, early, off)?;
                let broken = site.world.broken;
                let world = World {
                    broken,
                    ..World::default()
                };
                return Some(Site {
                    world,
                    is_over: true,
                    ..Site::default()
                });
            }
        }
        Some(site)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let holds = |model: &Self, site: &Site| {
            let sought = model.0.sought;
            (site.world.broken).is_none_or(|it| sought.is_some_and(|sought| sought != it))
        };
        vec![Property::always(SAFETY, holds)]
    }
}

#[test]
fn no_one_disk_decides_which_cluster_this_is() {
    let checker = Histories(Lists::default()).checker().threads(4);
    let checker = checker.spawn_bfs().join();
    println!("{} states", checker.state_count());
    if let Some(path) = checker.discovery(SAFETY) {
        let states = path.clone().into_states();
        let (first, broken) = (states[0].world.list, path.last_state().world.broken);
        panic!("{broken:?}, from {first:b}: {:?}", path.into_actions());
    }
}

#[test]
fn by_stamps_alone_one_disk_outranks_all_or_keeps_them_down() {
    for promise in [COMES_BACK, FORMS] {
        let model = Histories(Lists {
            rule: Some(Broken::RanksStrangers),
            sought: Some(promise),
        });
        let checker = model.checker().spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions());
    }
}

/// Five nodes are restored, and one stays off. Its disk is then of both histories.
#[test]
fn a_common_ancestor_decides_nothing_in_any_order_of_booting() {
    let (model, listed) = (Histories(Lists::default()), 0b11111);
    let begin = |it: &Site| it.world.list == listed;
    let mut site = model.init_states().into_iter().find(begin).unwrap();
    for step in [Step::BackUp, Step::Reboot, Step::Change, Step::Reboot] {
        site = model.next_state(&site, step).unwrap();
    }
    let (mut world, backups) = (site.world, site.backups.unwrap().1);
    let foreign = world.machines[0].disk.clone();
    each(listed).for_each(|n| world.put_disk(n, backups[n].clone()));
    model.begin_anew(&mut world, 0b01111);
    model.0.configure(&mut world, 0, listed, false).unwrap();
    let confirmed = world.read(0).known().settings.clone();
    world.restart(ALL, false);
    world.put_disk(0, foreign);
    for (early, off) in (0..=listed).flat_map(|it| [0, 2, 4, 16].map(|off| (it, off))) {
        let mut world = world.clone();
        for set in [early & !off, listed & !off & !early] {
            world.restart(set, true);
            model.0.settle(&mut world);
        }
        assert_eq!(world.members(), listed & !off, "{FORMS}");
        assert!(world.read(0).known().settings == confirmed, "{COMES_BACK}");
    }
}

/// One history, in which any disk misses any save, and one goes back to any of its own records. Changes and
/// generations that were never confirmed then lie on some disks, and must outnumber nothing.
#[test]
fn no_confirmed_change_is_taken_for_a_strangers() {
    tell_stories_of_one_history(|_| 0..0);
}

#[test]
fn nor_if_the_cluster_began_with_a_release_that_kept_no_lineage() {
    tell_stories_of_one_history(|story| 1..2 + story as u64 % 7);
}

#[test]
fn nor_if_it_went_back_to_one() {
    tell_stories_of_one_history(|story| 2 + story as u64 % 5..3 + story as u64 % 7);
}

/// What such a release writes is the shortest that can be read.
fn without_lineage(saved: &[u8]) -> Option<Bytes> {
    let sealed = |length: usize| {
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&saved[..length], 4);
        Bytes::from([&saved[..length], &checksum.to_le_bytes()].concat())
    };
    let mut all = (0..saved.len()).map(sealed);
    all.find(|it| DiskFile::decode(it).is_ok())
}

/// `earlier` gives the generations of each story that such a release runs.
fn tell_stories_of_one_history(earlier: fn(usize) -> std::ops::Range<u64>) {
    let (current, mut rng) = (Lists::default(), StdRng::seed_from_u64(1));
    let by_stamps = Lists {
        rule: Some(Broken::RanksStrangers),
        sought: None,
    };
    for story in 0..4000 {
        let listed = LISTS[story % LISTS.len()];
        let nodes = Vec::from_iter(each(listed));
        let (mut world, mut images) = (World::default(), Vec::new());
        world.install(listed, listed);
        let bad_at = rng.random_range(1..8);
        for generation in 1..8 {
            let is_earlier = earlier(story).contains(&generation);
            let model = if is_earlier { &by_stamps } else { &current };
            if generation == bad_at {
                world.put_disk(nodes[0], images.choose(&mut rng).cloned());
            }
            let count = rng.random_range(formation::founders_needed(nodes.len())..=nodes.len());
            let founders = Vec::from_iter(nodes.choose_multiple(&mut rng, count).copied());
            world.restart(ALL, false);
            world.restart(set_of(|n| founders.contains(&n)), true);
            let all = model.talk(&world);
            let found = |&n: &usize| formation::found(&all[n].survey(n), Moment::default(), None);
            let mut state = (founders.iter().find_map(found))
                .unwrap_or_else(|| panic!("story {story}: {FORMS}"));
            let lost = world.confirmed & !changes(&state.map.settings);
            assert_eq!(lost, 0, "story {story}: {COMES_BACK}");
            Arc::make_mut(&mut state.map).generation = generation;
            let mut record = state.record();
            for step in 0..rng.random_range(1..5) {
                if step == 1 {
                    state.apply(LogIndex(2), Command::Establish);
                    record = state.record();
                } else if step > 1 {
                    let all_changes = changes(&record.settings) | 1 << world.changes;
                    record.settings = settings(listed, all_changes, 0).into();
                    record.lineage.note_change(generation);
                    (record.stamp, world.changes) = (record.stamp.edited(), world.changes + 1);
                }
                let count = rng.random_range(1..=founders.len());
                let savers = Vec::from_iter(founders.choose_multiple(&mut rng, count).copied());
                model.save(&mut world, set_of(|n| savers.contains(&n)), &record);
                for &n in savers.iter().filter(|_| is_earlier) {
                    let disk = &mut world.machines[n].disk;
                    *disk = disk.as_deref().and_then(without_lineage);
                }
                images.extend(world.machines[nodes[0]].disk.clone());
                if count * 2 <= nodes.len() {
                    break;
                }
                world.confirmed |= changes(&record.settings) * Changes::from(step > 0);
            }
        }
    }
}
