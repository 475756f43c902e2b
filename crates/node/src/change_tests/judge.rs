//! What a client may be sent, as docs/architecture.md has it under "Configuration changes".
//!
//! The judge knows what the sources sent, the operator's commands, and what the clients read. It knows
//! nothing of versions, shards or barriers. Every message is acknowledged as it is sent, so all are in one order.

use std::collections::BTreeMap;

use super::rules::{CLIENTS, Import, PREFIXES, Rules, SOURCES};

/// How many events of each source have taken effect.
type Positions = [usize; SOURCES];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Event {
    Begin,
    /// A prefix, and the length of its AS path.
    Route(usize, Option<usize>),
    /// A marker that ends all its routes, as they are stale.
    Marker,
    End,
    /// The change that brought the configuration of this number has ended the session.
    ShutOut(usize),
}

/// What a client holds of a prefix.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Route {
    pub(super) source: usize,
    /// Which of its source's events announced it.
    pub(super) event: usize,
    pub(super) is_preferred: bool,
    pub(super) has_our_next_hop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Failure {
    /// No configuration sends this route, or none that may follow what the client has read.
    WrongRoute,
    /// There was no moment at which one reflector had no route for the client.
    FalseWithdrawal,
    WrongTable,
    NeverThrough,
}

struct Command {
    rules: Rules,
    began: Positions,
    /// Where the sources were when the operator was told that it had reached every prefix.
    returned: Option<Positions>,
}

/// A route's source, event and length, with the configuration under which its session began.
type Path = (usize, usize, usize, usize);

pub(super) struct Judge {
    /// Each with the number of the configuration in force.
    events: [Vec<(Event, usize)>; SOURCES],
    /// All the positions that the sources have really been at together.
    moments: Vec<Positions>,
    commands: Vec<Command>,
    /// By path id.
    holds: [[BTreeMap<u32, Route>; PREFIXES]; CLIENTS],
    /// The least configurations and positions that explain all that a client has read of a prefix.
    explained: [[Vec<(usize, Positions)>; PREFIXES]; CLIENTS],
}

impl Judge {
    pub(super) fn new(rules: Rules) -> Judge {
        let began = Positions::default();
        Judge {
            events: Default::default(),
            moments: vec![began],
            commands: vec![Command {
                rules,
                began,
                returned: Some(began),
            }],
            holds: Default::default(),
            explained: Default::default(),
        }
    }

    pub(super) fn newest(&self) -> usize {
        self.commands.len() - 1
    }

    pub(super) fn rules(&self) -> Rules {
        self.commands[self.newest()].rules
    }

    pub(super) fn now(&self) -> Positions {
        self.events.each_ref().map(Vec::len)
    }

    pub(super) fn event(&self, source: usize, number: usize) -> Event {
        self.events[source][number].0
    }

    pub(super) fn note(&mut self, source: usize, event: Event) {
        let newest = self.newest();
        self.events[source].push((event, newest));
        self.moments.push(self.now());
    }

    pub(super) fn note_command(&mut self, rules: Rules) {
        let (began, returned) = (self.now(), None);
        self.commands.push(Command {
            rules,
            began,
            returned,
        });
    }

    pub(super) fn note_return(&mut self, number: usize) {
        let now = self.now();
        self.commands[number].returned.get_or_insert(now);
    }

    /// A first table is never from before the last change.
    pub(super) fn note_session(&mut self, client: usize) {
        let first = self.newest();
        self.holds[client] = Default::default();
        self.explained[client] = std::array::from_fn(|_| vec![(first, Positions::default())]);
    }

    /// The paths of one source under a configuration. A session that a later change ended is still up.
    fn paths(&self, config: usize, source: usize, to: usize, prefix: usize) -> [Option<Path>; 2] {
        let (mut kept, mut path, mut began) = (None, None, 0);
        for (number, &(event, under)) in self.events[source][..to].iter().enumerate() {
            match event {
                Event::Begin => began = under,
                Event::Route(of, hops) if of == prefix => {
                    path = hops.map(|hops| (source, number, hops, began));
                }
                Event::Route(..) => {}
                Event::ShutOut(by) if by > config => kept = kept.or(path.take()),
                Event::Marker | Event::End | Event::ShutOut(_) => path = None,
            }
        }
        [kept, path]
    }

    /// What one reflector would send. None if that configuration must not meet those routes.
    fn view(
        &self,
        (config, positions): (usize, Positions),
        client: usize,
        prefix: usize,
    ) -> Option<Vec<Route>> {
        let (rules, mut ranks) = (&self.commands[config].rules, Vec::new());
        for (source, &to) in positions.iter().enumerate() {
            let path = match self.paths(config, source, to, prefix) {
                [Some(_), Some(_)] => return None,
                [kept, path] => kept.or(path),
            };
            let Some((_, event, hops, began)) = path else {
                continue;
            };
            let treatment = |it: &Rules| (it.import[source], it.export(client));
            let is_alike = |later: &Command| treatment(&later.rules) == treatment(rules);
            if began > config && !self.commands[began..].iter().any(is_alike) {
                return None;
            }
            let rank = (rules.import[source] != Import::Prefer, hops, source, event);
            if rules.import[source] != Import::Reject {
                ranks.push(rank);
            }
        }
        ranks.sort_unstable();
        if rules.takes_all != Some(client) {
            ranks.truncate(1);
        }
        ranks.retain(|&(_, _, source, _)| !rules.export(client).0[source]);
        let route = |(is_plain, _, source, event): (bool, _, _, _)| Route {
            source,
            event,
            is_preferred: !is_plain,
            has_our_next_hop: rules.next_hop_self,
        };
        Some(ranks.into_iter().map(route).collect())
    }

    /// A configuration meets all that came before its command, and nothing from after the next had returned.
    fn bounds(&self, config: usize) -> [Positions; 2] {
        let mut least = self.commands[config].began;
        for (source, least) in least.iter_mut().enumerate() {
            let next = self.events[source].get(*least);
            *least += usize::from(next.is_some_and(|it| it.0 == Event::ShutOut(config)));
        }
        let next = self.commands.get(config + 1);
        [least, next.and_then(|it| it.returned).unwrap_or(self.now())]
    }

    pub(super) fn read(
        &mut self,
        client: usize,
        (prefix, id): (usize, u32),
        route: Option<Route>,
    ) -> Result<(), Failure> {
        let all = &mut self.holds[client][prefix];
        let held = match route {
            Some(route) => all.insert(id, route),
            None => all.remove(&id),
        };
        // A withdrawal that leaves the client some path takes no prefix from it.
        if route.is_none() && (held.is_none() || !all.is_empty()) {
            return Ok(());
        }
        let fits = |due: Vec<Route>| route.map_or(due.is_empty(), |it| due.contains(&it));
        let before = &self.explained[client][prefix];
        let configs = before.iter().map(|it| it.0).min().unwrap_or(0)..=self.newest();
        if let (Some(held), None) = (held, route) {
            let justifies = |config| {
                let [least, most] = self.bounds(config);
                self.moments.iter().any(|&at| {
                    is_within(least, at)
                        && is_within(at, most)
                        && at[held.source] > held.event
                        && self.view((config, at), client, prefix).is_some_and(fits)
                })
            };
            if !configs.clone().any(justifies) {
                return Err(Failure::FalseWithdrawal);
            }
        }
        let mut least = Vec::new();
        for config in configs {
            for at in all_between(self.bounds(config)) {
                let follows = |it: &(usize, Positions)| it.0 <= config && is_within(it.1, at);
                if before.iter().any(follows)
                    && !least.iter().any(follows)
                    && self.view((config, at), client, prefix).is_some_and(fits)
                {
                    least.push((config, at));
                }
            }
        }
        let is_explained = !least.is_empty();
        self.explained[client][prefix] = least;
        is_explained.then_some(()).ok_or(Failure::WrongRoute)
    }

    pub(super) fn has_right_table(&self, client: usize) -> bool {
        let due = |prefix| self.view((self.newest(), self.now()), client, prefix);
        (self.holds[client].iter().enumerate()).all(|(prefix, held)| {
            let is_held = |route: &Route| held.values().any(|it| it == route);
            due(prefix).is_some_and(|due| due.len() == held.len() && due.iter().all(is_held))
        })
    }
}

fn is_within(low: Positions, high: Positions) -> bool {
    (0..SOURCES).all(|it| low[it] <= high[it])
}

/// Each comes after all that are within it.
fn all_between([least, most]: [Positions; 2]) -> impl Iterator<Item = Positions> {
    let first = is_within(least, most).then_some(least);
    std::iter::successors(first, move |&(mut at)| {
        let source = (0..SOURCES).find(|&it| at[it] < most[it])?;
        at[..source].copy_from_slice(&least[..source]);
        at[source] += 1;
        Some(at)
    })
}
