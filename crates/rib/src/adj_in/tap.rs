//! An Adj-RIB-In as UPDATEs, for the cluster that is to take its session over.

use bgp::{Attributes, Dialect, Families, Family, Route, Update, UpdateSizer, with_format};
use handover::{Result, Run, refused};

use super::{AdjIn, RefreshEpoch};
use crate::{RouteList, SHARDS, ShardId};

/// Gives out all routes, and then those that change, each as it is by then.
#[derive(Default)]
pub struct Tap {
    listed_shards: usize,
    names: RouteList,
    /// Those that have changed since `names` was made.
    changed: RouteList,
    has_earlier_updates: bool,
}

/// Routes that can share UPDATEs. Withdrawals have no attributes.
struct Alike {
    family: Family,
    dated: Option<(Vec<u8>, RefreshEpoch)>,
    time_s: Option<u32>,
    routes: RouteList,
    sizer: UpdateSizer,
}

impl Tap {
    /// How the UPDATEs of a session with this dialect are written, and read again.
    pub fn dialect(session: &Dialect) -> Dialect {
        Dialect {
            four_byte_as: true,
            max_message: bgp::MAX_EXTENDED_MESSAGE,
            add_path_out: session.add_path_in,
            // Some routers send stacks of labels without the capability, and the decoder takes them.
            most_labels: bgp::ByFamily::all(bgp::MOST_LABELS),
            ..*session
        }
    }

    /// The same for stale routes, whose connection may have had other capabilities.
    pub fn earlier_dialect(session: &Dialect) -> Dialect {
        Tap::dialect(&Dialect {
            add_path_in: Families::ALL,
            extended_next_hop: Families::ALL,
            ..*session
        })
    }

    /// Whether it has given out any [`Run::earlier_updates`].
    pub fn has_earlier_updates(&self) -> bool {
        self.has_earlier_updates
    }

    /// Notes the routes that an UPDATE changes.
    pub fn note(&mut self, update: &Update) {
        self.changed.push_all(update);
    }

    /// How many changes wait.
    pub fn backlog(&self) -> usize {
        self.changed.len()
    }

    /// The size of the changes that wait.
    pub fn backlog_bytes(&self) -> usize {
        self.changed.size_bytes()
    }

    /// Whether it has given out all that there is.
    pub fn is_empty(&self) -> bool {
        self.listed_shards == SHARDS && self.names.is_empty() && self.changed.is_empty()
    }

    /// Adds about `most_bytes` to `out`. Returns what that has cost, in bytes.
    pub fn read(
        &mut self,
        (routes, dialect): (&AdjIn, &Dialect),
        most_bytes: usize,
        out: &mut Vec<Run>,
    ) -> Result<usize> {
        const ROUTE_BYTES: usize = 16;
        let (widest, mut buffer) = (Tap::earlier_dialect(dialect), Vec::new());
        let (mut all, mut bytes) = (Vec::<Alike>::new(), 0);
        while bytes < most_bytes && !self.is_empty() {
            let Some(name) = self.names.pop() else {
                self.list_more(routes);
                continue;
            };
            let (_, route, dated) = (routes.look_up(name, routes.stale_below, &mut buffer))
                .expect("only parsed routes are listed");
            let dated = dated.as_ref().map(|(attrs, epoch)| (&attrs[..], *epoch));
            let time_s = dated.and_then(|_| routes.time_of_route(route));
            let fits = |it: &Alike| {
                it.time_s == time_s
                    && it.family == route.family
                    && it.dated.as_ref().map(|it| (&it.0[..], it.1)) == dated
            };
            if !all.last().is_some_and(fits) {
                let attrs = dated.map(|it| Attributes::split_dropped(it.0).0);
                all.push(Alike {
                    family: route.family,
                    dated: dated.map(|(attrs, epoch)| (attrs.to_vec(), epoch)),
                    time_s,
                    routes: RouteList::default(),
                    sizer: with_format!(route.family, F => UpdateSizer::of::<F>(route.family, attrs, &widest)),
                });
            }
            let alike = all.last_mut().expect("one was just added");
            alike.routes.push(route);
            let (added, _) = with_format!(route.family, F => {
                let route = route.parse::<F>().expect("only parsed routes are listed");
                alike.sizer.add(&route, &widest)
            });
            bytes += ROUTE_BYTES + added;
        }
        for alike in all {
            let run = alike.encode(dialect)?;
            self.has_earlier_updates |= !run.earlier_updates.is_empty();
            out.push(run);
        }
        Ok(bytes)
    }

    fn list_more(&mut self, routes: &AdjIn) {
        if routes.is_empty() || self.listed_shards == SHARDS {
            (self.listed_shards, self.names) = (SHARDS, std::mem::take(&mut self.changed));
        } else {
            self.names = routes.list_by_age(ShardId(self.listed_shards as u16));
            self.listed_shards += 1;
        }
    }
}

impl Alike {
    fn encode(mut self, session: &Dialect) -> Result<Run> {
        let mut run = Run {
            unix_s: self.time_s,
            ..Run::default()
        };
        let attrs = self.dated.as_ref().map(|(received, epoch)| {
            let (attrs, discarded) = Attributes::split_dropped(received);
            (run.epoch, run.discarded) = (*epoch, discarded.to_vec().into());
            attrs
        });
        with_format!(self.family, F => {
            let routes = Vec::from_iter(std::iter::from_fn(|| self.routes.pop()?.parse::<F>()));
            let write = |dialect: Dialect| {
                let mut updates = Vec::new();
                match attrs {
                    Some(attrs) => Route::announce(&mut updates, attrs, &routes, &dialect)
                        .map_err(|why| refused(format!("{} cannot be carried: {why}", routes[0].key)))?,
                    None => Route::withdraw(&mut updates, &routes, &dialect),
                }
                Result::Ok(updates.into())
            };
            let keeps_ids =
                session.add_path_in.contains(self.family) || routes.iter().all(|it| it.path_id == 0);
            match keeps_ids.then(|| write(Tap::dialect(session))) {
                Some(Ok(updates)) => run.updates = updates,
                _ => run.earlier_updates = write(Tap::earlier_dialect(session))?,
            }
        });
        Ok(run)
    }
}

#[test]
fn import_policy_still_sees_what_was_discarded_from_a_route() {
    // An ATOMIC_AGGREGATE must be empty, so this one is discarded. The AS path has two-byte numbers.
    let attrs = [
        0x40, 1, 1, 0, 0x40, 2, 4, 2, 1, 0, 7, 0x40, 3, 4, 10, 0, 0, 1, 0x40, 6, 1, 0,
    ];
    let message = [&[0xff; 16][..], &[0, 47, 2, 0, 0, 0, 22], &attrs, &[8, 10]].concat();
    let (dialect, mut decoder, mut routes) = (
        Dialect::default(),
        bgp::Decoder::default(),
        AdjIn::default(),
    );
    let Ok(bgp::Message::Update(update)) = decoder.decode(&message, &dialect) else {
        panic!()
    };
    let (received, announced) = update.received().next().unwrap();
    routes.announce(received, announced, |_, _| {});
    let (received, mut runs) = (received.to_vec(), Vec::new());
    Tap::default()
        .read((&routes, &dialect), usize::MAX, &mut runs)
        .unwrap();
    let Ok(bgp::Message::Update(copy)) = decoder.decode(&runs[0].updates, &Tap::dialect(&dialect))
    else {
        panic!()
    };
    assert_eq!(runs[0].discarded[..], [6, 0, 1]);
    assert_eq!(
        Attributes::join_dropped(copy.announced().next().unwrap().0, &runs[0].discarded),
        received
    );
}

#[test]
fn bug_1880_routes_that_each_fill_an_update_are_read_a_few_at_a_time() {
    let mut attrs = Attributes::new([10, 0, 0, 1].into());
    attrs.others = [&[0xd0, 200][..], &4050_u16.to_be_bytes(), &[0; 4050]].concat();
    let prefix = |n: u32| bgp::Prefix::from(std::net::IpAddr::from((10 << 24 | n).to_be_bytes()));
    let route =
        |n| Route::<bgp::Ipv4>::named(bgp::Key::from(prefix(n)).of::<bgp::Ipv4>().unwrap(), 0);
    let (all, mut routes) = (Vec::from_iter((0..5000).map(route)), AdjIn::default());
    let all = bgp::RouteBuffer::of(&all);
    routes.announce(&attrs.to_bytes(), all.routes().unwrap(), |_, _| {});
    let mut runs = Vec::new();
    (Tap::default().read((&routes, &Dialect::default()), 64 << 10, &mut runs)).unwrap();
    let written: usize = runs.iter().map(|it| it.updates.len()).sum();
    assert!((32 << 10..96 << 10).contains(&written), "{written}");
}

#[test]
fn bug_1800_stale_routes_keep_what_the_present_connection_cannot_carry() {
    let (session, mut decoder) = (Dialect::default(), bgp::Decoder::default());
    let earlier = Tap::earlier_dialect(&session);
    for (path_id, next_hop) in [(2, "10.0.0.1"), (0, "2001:db8::1")] {
        let attrs = Attributes::new(next_hop.parse().unwrap()).to_bytes();
        let path = bgp::Nlri {
            prefix: "10.0.0.0/8".parse().unwrap(),
            path_id,
        };
        let (mut message, mut routes, mut runs) = (Vec::new(), AdjIn::default(), Vec::new());
        bgp::write_announcements(&mut message, &attrs, &[path], &earlier).unwrap();
        let Ok(bgp::Message::Update(update)) = decoder.decode(&message, &earlier) else {
            panic!()
        };
        let (received, announced) = update.received().next().unwrap();
        routes.announce(received, announced, |_, _| {});
        let mut tap = Tap::default();
        (tap.read((&routes, &session), usize::MAX, &mut runs)).unwrap();
        assert!(runs[0].updates.is_empty() && tap.has_earlier_updates());
        assert_eq!(runs[0].earlier_updates, message);
    }
}
