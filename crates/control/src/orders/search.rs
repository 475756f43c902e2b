//! Several authors mix files, commands, trials, rollbacks, expiries, restores and hand-overs at random.
//! A model keeps what each was told, without texts or marks. The history is stored and read back at each step.

use std::time::Instant;

use cluster::Settings;
use config::{Content, RouteKeys};
use rand::prelude::*;
use serde_json::{Value, from_value, json};

use super::*;
use crate::authorship::{File, Origin};
use crate::history::{Entry, taken_over};
use crate::revisions::{Terms, USUAL};

const START_S: u64 = 1_800_000_000;
const AUTHORS: [&str; 2] = ["alice", "bob"];

/// A version, as the model has it.
#[derive(Clone, Default)]
struct Told {
    number: u64,
    orders: Orders,
    held: BTreeSet<Order>,
    /// What a command, or the rollback of one, has named.
    named: BTreeSet<Order>,
    /// What has changed.
    touched: BTreeSet<Order>,
    by: Option<&'static str>,
}

#[derive(Default)]
struct Master {
    orders: Orders,
    has_edit: Option<String>,
    /// So many versions had been made when it last equalled the running configuration.
    has_versions: usize,
}

struct World {
    random: StdRng,
    running: Running,
    now: Duration,
    told: Vec<Told>,
    files: [Master; 2],
    /// Makes each file that is applied differ from the last in a setting.
    cost: u32,
    /// So many versions had been made after the last restore.
    restored_at: Option<usize>,
}

fn any_order(random: &mut StdRng) -> Order {
    let n = random.random_range(1..3);
    match random.random_range(0..3) {
        0 => Order::Disable([10, 1, 0, n].into()),
        1 => Order::Drain([10, 1, 0, n].into()),
        _ => Order::Route(config::route_key(&format!("203.0.113.{n}")).unwrap()),
    }
}

fn set(orders: &mut Orders, order: &Order, content: Option<&Content>) {
    orders.remove(order);
    orders.extend(content.map(|it| (order.clone(), it.clone())));
}

fn with(config: &Config, orders: &Orders) -> Config {
    (config.with_orders(orders).unwrap()).unwrap_or_else(|| config.clone())
}

impl World {
    fn new(seed: u64) -> World {
        let first = node::settings(&Config::parse(&crate::file(3)).unwrap());
        World {
            random: StdRng::seed_from_u64(seed),
            running: Running::new(1, first.into(), Instant::now()).unwrap(),
            now: Duration::from_secs(START_S),
            told: vec![Told {
                number: 1,
                ..Told::default()
            }],
            files: Default::default(),
            cost: 0,
            restored_at: None,
        }
    }

    fn last(&self) -> &Told {
        self.told.last().unwrap()
    }

    fn any_content(&mut self, order: &Order) -> Option<Content> {
        let later = self.now + Duration::from_secs(self.random.random_range(1..20));
        let later = humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + later).to_string();
        let is_plain = self.random.random_bool(0.6);
        self.random.random_bool(0.6).then(|| match order {
            Order::Disable(_) => Content::Message(if is_plain { "" } else { "leaks" }.into()),
            Order::Drain(_) => Content::Drain,
            Order::Route(_) => Content::Route(RouteKeys {
                next_hop: Some([192, 0, 2, 254].into()),
                expires: (!is_plain).then_some(later),
                ..RouteKeys::default()
            }),
        })
    }

    fn unexpired(&self, mut orders: Orders) -> Orders {
        let now = humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + self.now).to_string();
        orders.retain(|_, it| match it {
            Content::Route(keys) => keys.expires.as_ref().is_none_or(|it| *it > now),
            _ => true,
        });
        orders
    }

    /// The nodes stay where a restore has put them.
    fn read(&self, text: &str) -> Config {
        let port = self.running.config.nodes[0].address.port().to_string();
        let (head, rest) = text.split_once("10.0.0.0:").unwrap();
        Config::parse(&format!("{head}10.0.0.0:{port}{}", &rest[4..])).unwrap()
    }

    fn entry(&mut self) -> Entry {
        Entry {
            random: self.random.random(),
            ..Entry::at(self.now.as_secs())
        }
    }

    fn store(&mut self, settings: Settings, version: u64) {
        self.running = Running::new(version, settings.into(), Instant::now()).unwrap();
    }

    fn commit(&mut self, new: &Config, terms: Terms, authorship: Authorship) {
        let (changes, entry) = (
            Config::diff(&self.running.config, new).changes,
            self.entry(),
        );
        let (settings, ..) = (self.running).successor((new, &changes), terms, entry, authorship);
        self.store(settings, self.running.version + 1);
    }

    fn tell(&mut self, mut told: Told) {
        told.number = self.running.version;
        told.held.retain(|it| told.orders.contains_key(it));
        let touched = Order::differing(&self.last().orders, &told.orders);
        told.touched = touched.into_iter().cloned().collect();
        self.told.push(told);
    }

    fn command(&mut self, by: &'static str) {
        let order = any_order(&mut self.random);
        let content = self.any_content(&order);
        self.give(by, order, content);
    }

    fn give(&mut self, by: &'static str, order: Order, content: Option<Content>) {
        let mut told = self.last().clone();
        set(&mut told.orders, &order, content.as_ref());
        let new = with(&self.running.config, &told.orders);
        let authorship = Authorship::new(Some(by.into()), Origin::Command);
        let authorship = authorship.with_orders([(order.clone(), true)]);
        let is_repeat = new.text() == self.running.config.text();
        if is_repeat && !self.running.must_record(&authorship) {
            let could_be_undone = told.named.contains(&order) && told.by != Some(by);
            assert!(content.is_none() || told.held.contains(&order) && !could_be_undone);
            return;
        }
        self.commit(&new, USUAL, authorship);
        told.held.insert(order.clone());
        (told.named, told.by) = ([order].into(), Some(by));
        self.tell(told);
    }

    fn sync(&mut self, which: usize) {
        let file = &mut self.files[which];
        (file.has_edit, file.has_versions) = (self.running.history.edits.last(), self.told.len());
    }

    /// Returns whether it was applied.
    fn apply(&mut self, which: usize, by: &'static str, terms: Terms) -> bool {
        self.cost += 1;
        let text = format!("{}[igp]\ndefault_cost = {}\n", crate::file(3), self.cost);
        let written = with(&self.read(&text), &self.files[which].orders);
        let plan = (self.running).plan_orders(&Wanted::by(&written).at(self.now), None);
        let (new, old) = (with(&written, &plan.orders), self.running.config.clone());
        let file = File {
            name: which.to_string(),
            has_edit: self.files[which].has_edit.clone(),
            may_undo: false,
        };
        let (edits, changes) = (
            &self.running.history.edits,
            Config::diff(&old, &new).changes,
        );
        let undone = edits.undone_by(&file, Some(by), [&old, &new], &changes);
        let is_refused = !undone.is_empty();

        let last = self.last().clone();
        let mut orders = last.orders.clone();
        orders.retain(|it, _| last.held.contains(it));
        orders.extend(self.unexpired(self.files[which].orders.clone()));
        let changed = Order::differing(&last.orders, &orders);
        let unseen = &self.told[self.files[which].has_versions..];
        let meets = |them: &BTreeSet<Order>| changed.iter().any(|it| them.contains(it));
        assert!(is_refused || !unseen.iter().any(|it| meets(&it.named)));
        let has_cause = unseen
            .iter()
            .any(|it| meets(&it.named) || meets(&it.touched));
        assert!(has_cause || !is_refused, "{undone:?} by {changes:?}");
        if is_refused && self.random.random_bool(0.8) {
            return false;
        }
        let authorship = Authorship::new(Some(by.into()), Origin::of_text(Some(&file)));
        self.commit(&new, terms, authorship);
        self.tell(Told {
            orders,
            held: last.held,
            by: Some(by),
            ..Told::default()
        });
        self.sync(which);
        true
    }

    /// What must be so after going back by so many `steps`, to a version that has the `wanted` orders.
    fn after_rollback(&self, steps: usize, wanted: &Orders, by: Option<&'static str>) -> Told {
        let (before, since) = self.told.split_at(self.told.len() - steps);
        let (target, mut told) = (before.last().unwrap(), self.last().clone());
        told.named.retain(|_| steps == 1);
        (told.named).retain(|it| wanted.contains_key(it) || told.orders.contains_key(it));
        for order in wanted.keys().chain(self.last().orders.keys()) {
            let is_named = since.iter().any(|it| it.named.contains(order));
            if told.named.contains(order) {
                told.held.remove(order);
                told.held.extend(target.held.get(order).cloned());
            } else if is_named || told.held.contains(order) && !wanted.contains_key(order) {
                continue;
            }
            set(&mut told.orders, order, wanted.get(order));
        }
        Told { by, ..told }
    }

    fn roll_back(&mut self, steps: usize, by: Option<&'static str>, terms: Terms) {
        let target = self.told[self.told.len() - 1 - steps].clone();
        if self.running.earlier(Some(target.number)).is_err() {
            let is_timed = |it: &Order| matches!(it, Order::Route(_));
            return assert!(
                target.named.iter().any(is_timed),
                "version {} is lost",
                target.number
            );
        }
        let asked = (steps > 1 || self.running.history.has_timed_out).then_some(target.number);
        let (version, text) = self.running.earlier(asked).unwrap();
        let earlier = self.read(text);
        let plan = (self.running).plan_orders(&Wanted::by(&earlier).at(self.now), Some(version));
        let told = self.after_rollback(steps, &self.unexpired(target.orders), by);
        let authorship = Authorship::new(by.map(Into::into), Origin::Command);
        let new = with(&earlier, &plan.orders);
        let changes = Config::diff(&self.running.config, &new).changes;
        let is_change = !plan.undone.is_empty() || !changes.is_empty();
        if is_change || self.running.awaits_confirmation() {
            self.commit(&new, terms, authorship.with_orders(plan.undone));
            self.tell(told);
        } else {
            assert_eq!(told.orders, self.last().orders);
        }
    }

    fn end_trial(&mut self) {
        match self.random.random_range(0..4) {
            0 => {
                let same = self.running.config.clone();
                self.commit(&same, USUAL, Authorship::new(None, Origin::Command));
            }
            1 => self.restore(),
            how => {
                let has_timed_out = how == 2;
                let by = (!has_timed_out).then_some(AUTHORS[0]);
                self.roll_back(1, by, Terms::Rollback { has_timed_out });
            }
        }
    }

    /// With a node on another port, which rolls a trial back first.
    fn restore(&mut self) {
        let told = self.after_rollback(1, &self.told[self.told.len() - 2].orders, None);
        let mut moved = config::addresses_of(self.running.config.text()).unwrap();
        self.cost += 1;
        moved[0].address = format!("10.0.0.0:{}", 8000 + self.cost).parse().unwrap();
        let (saved, first) = (self.running.settings.clone(), self.running.version);
        let entries = std::cell::RefCell::new(vec![self.entry(), self.entry()]);
        let entry = |_| entries.borrow_mut().pop().unwrap();
        let restored =
            crate::recovery::carry_on(&saved, first, &[], &moved, || unreachable!(), entry);
        let (settings, version) = restored.unwrap();
        self.store(settings, version);
        self.tell(told);
        self.told.last_mut().unwrap().number -= 1;
        let named = BTreeSet::new();
        self.tell(Told {
            named,
            ..self.last().clone()
        });
        self.restored_at = Some(self.told.len());
    }

    fn expire(&mut self) {
        let orders = self.unexpired(self.last().orders.clone());
        if orders == self.last().orders {
            return;
        }
        let listed = |it: &Running| {
            let all = it.history.revisions(it.version).into_iter();
            Vec::from_iter(all.map(|it| (it.version, it.revision)))
        };
        let (before, number) = (listed(&self.running), self.running.version);
        let new = with(&self.running.config, &orders);
        self.commit(&new, Terms::Expiry, Authorship::new(None, Origin::Command));
        assert_eq!(listed(&self.running), before);
        for (key, seen) in [
            ("if_version", json!(number)),
            ("if_revision", json!(before[0].1)),
        ] {
            let asked = from_value(json!({"source": {"text": ""}, key: seen})).unwrap();
            self.running.require_seen(&asked).unwrap();
        }
        let told = self.told.last_mut().unwrap();
        told.held.retain(|it| orders.contains_key(it));
        told.orders = orders;
    }

    /// Through 0.3.0, which keeps only the fields that it knows.
    fn hand_over(&mut self) {
        // All versions get the same nodes, so a rollback would look past one that only moved a node.
        if self.restored_at.is_some_and(|it| it + 3 > self.told.len()) {
            return;
        }
        let (running, entry) = (&self.running, self.random.random());
        let mut history: Value = serde_json::from_str(&running.settings.history).unwrap();
        history.as_object_mut().unwrap().remove("expiries");
        let theirs = handover::Configuration {
            text: running.settings.text.clone(),
            history: history.to_string(),
            version: running.version,
            ..Default::default()
        };
        let own = node::settings(&running.config);
        let entry = Entry {
            random: entry,
            ..Entry::at(self.now.as_secs())
        };
        let settings = taken_over(&own, running.version, &theirs, entry, "upgrade".into());
        self.store(settings.unwrap(), theirs.version + 1);
    }

    fn step(&mut self) {
        let (which, by) = (
            self.random.random_range(0..2),
            self.random.random_range(0..2),
        );
        let trial = |is_rollback| Terms::Usual {
            confirm_within_s: Some(60),
            is_rollback,
            start_together: false,
        };
        let steps = self.random.random_range(1..4).min(self.told.len() - 1);
        match self.random.random_range(0..20) {
            _ if self.running.awaits_confirmation() => self.end_trial(),
            0..6 => self.command(AUTHORS[by]),
            6..8 => {
                let order = any_order(&mut self.random);
                let content = self.any_content(&order);
                set(&mut self.files[which].orders, &order, content.as_ref());
            }
            8 => {
                self.files[which].orders = self.last().orders.clone();
                self.sync(which);
            }
            9..13 => _ = self.apply(which, AUTHORS[by], USUAL),
            13 => _ = self.apply(which, AUTHORS[by], trial(false)),
            _ if steps == 0 => {}
            14..16 => {
                let has_timed_out = false;
                self.roll_back(steps, Some(AUTHORS[by]), Terms::Rollback { has_timed_out });
            }
            16 if self.last().named.is_empty() => self.hand_over(),
            16 => self.roll_back(1, Some(AUTHORS[by]), trial(true)),
            17 => self.hand_over(),
            _ => {
                self.now += Duration::from_secs(self.random.random_range(0..10));
                self.expire();
            }
        }
    }
}

#[test]
fn every_author_keeps_what_they_were_told() {
    let seeds = std::env::var("SEEDS").map_or(150, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut world = World::new(seed);
        for step in 0..60 {
            world.step();
            let (running, told) = (&world.running, world.last());
            assert_eq!(
                running.config.orders(),
                told.orders,
                "seed {seed}, step {step}"
            );
            let held = running.history.held(&running.config);
            assert_eq!(held, told.held, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn bug_3117_timed_routes_push_no_change_out_of_the_history_and_outlast_its_rollback() {
    let mut world = World::new(0);
    let add = |world: &mut World, n: usize, year: u32| {
        let order = Order::Route(config::route_key(&format!("203.0.113.{n}")).unwrap());
        let keys = json!({"next_hop": "192.0.2.254", "expires": format!("{year}-01-01T00:00:00Z")});
        world.give(
            "bob",
            order,
            Some(Content::Route(from_value(keys).unwrap())),
        );
    };
    add(&mut world, 0, 2030);
    assert!(world.apply(0, "alice", USUAL) && world.apply(0, "alice", USUAL));
    (0..40).for_each(|n| add(&mut world, n, 2031));
    assert_eq!(
        world.running.history.revisions(world.running.version).len(),
        21
    );
    let has_timed_out = false;
    world.roll_back(41, Some("alice"), Terms::Rollback { has_timed_out });
    assert!(world.running.config.text().contains("default_cost = 1\n"));
    assert_eq!(world.running.config.orders(), world.last().orders);
}

#[test]
fn bug_3105_a_peer_that_an_earlier_release_had_disabled_is_held_unless_nothing_was_ever_changed() {
    let text = crate::file(3).replace("asn =", "disabled_peers = ['10.1.0.1'], asn =");
    let config = Config::parse(&text).unwrap();
    for (history, is_held) in [("", false), (r#"{"time_s":5,"comment":"a file"}"#, true)] {
        let theirs = handover::Configuration {
            text: text.clone(),
            history: history.to_owned(),
            version: 1 + u64::from(is_held),
            ..Default::default()
        };
        let own = node::settings(&config);
        let saved = taken_over(&own, 2, &theirs, Entry::at(9), String::new()).unwrap();
        assert_eq!(
            saved.history.contains(r#""held_peers":["10.1.0.1"]"#),
            is_held
        );
        for history in [History::decode(history), History::decode(&saved.history)] {
            let plan = history.plan(&config, &Orders::new(), None);
            assert_eq!(plan.orders.len(), usize::from(is_held));
        }
    }
}
