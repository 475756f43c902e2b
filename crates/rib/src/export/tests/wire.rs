//! Writing decisions into batches, and reading what a peer is sent.

use std::net::IpAddr;

use bgp::{
    Attributes, Decoder, Dialect, Family, Message, Nlri, Prefix, RefreshKind, message_len,
    with_format,
};
use config::{LocationId, Role};

use crate::{
    BatchWriter, Decision, DecisionWriter, Path, PolicyVersion, Slice,
    selection::{Pick, Ranking},
    test_names as names,
};

/// One path of a decision.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct TestPath {
    pub(super) source: IpAddr,
    pub(super) role: Role,
    pub(super) id: u8,
    pub(super) attrs: Attributes,
    /// Only a VPN route keeps it.
    pub(super) label: u32,
}

/// Announces the paths in their order, and for each of some other locations in the order of these offsets.
pub(super) fn announce(
    batch: &mut BatchWriter,
    (name, version): (Prefix, PolicyVersion),
    paths: &[TestPath],
    elsewhere: &[(LocationId, &[usize])],
) {
    let own = Vec::from_iter(0..paths.len());
    let orders = [(LocationId::OWN, &own[..])].into_iter();
    let rankings = orders
        .chain(elsewhere.iter().copied())
        .map(|(location, order)| {
            let pick = |&path: &usize| Pick {
                id: paths[path].id,
                path,
            };
            let picks = order.iter().map(pick).collect();
            Ranking::of(location, picks)
        });
    let (rankings, mut writer) = (Vec::from_iter(rankings), DecisionWriter::new(1));
    let attrs = Vec::from_iter(paths.iter().map(|it| it.attrs.to_bytes()));
    let decision = with_format!(names::family(name), F => {
        let path = |n: usize| {
            let TestPath { source, role, label, .. } = paths[n];
            let route = names::with_wire(name.into(), label, |it| it.parse::<F>().unwrap());
            (Path { source, role, attrs: &attrs[n] }, route.payload)
        };
        writer.ranked(&rankings, path).decision
    });
    let [before, after] = decision.around_version();
    let bytes = [before, &version.0.to_be_bytes(), after].concat();
    names::with_wire(name.into(), paths[0].label, |route| {
        (batch.announce_route(route, Decision::from_bytes(&bytes).unwrap())).unwrap();
    });
}

/// A path as a peer holds it: its attributes, and its label.
pub(super) type Held = (Attributes, Option<u32>);

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Event {
    Announce(Nlri, Box<Held>),
    Withdraw(Nlri),
    BeginRefresh(Family),
    EndRefresh(Family),
    EndOfRib(Family),
}

/// What some slices say, message by message.
pub(super) fn read(slices: &[Slice], ours: &Dialect) -> Vec<Vec<Event>> {
    let dialect = Dialect {
        add_path_in: ours.add_path_out,
        ..*ours
    };
    let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
    for bytes in slices.iter().map(Slice::bytes) {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let len = message_len(rest, ours.max_message).unwrap().unwrap();
            let message = decoder.decode(rest.split_off(..len).unwrap(), &dialect);
            messages.push(events(message.unwrap()));
        }
    }
    messages
}

fn events(message: Message<'_>) -> Vec<Event> {
    let update = match message {
        Message::RouteRefresh(it) if it.kind == RefreshKind::Begin => {
            return vec![Event::BeginRefresh(it.family.unwrap())];
        }
        Message::RouteRefresh(it) => return vec![Event::EndRefresh(it.family.unwrap())],
        Message::Update(update) => update,
        other => panic!("{other:?}"),
    };
    assert!(update.faults.is_empty(), "a faulty UPDATE");
    let withdrawn = update.withdrawn().flat_map(names::read_all);
    let mut events = Vec::from_iter(withdrawn.map(|(nlri, _)| Event::Withdraw(nlri)));
    for (attrs, routes) in update.announced() {
        let attrs = Attributes::parse(attrs).unwrap();
        let announce = |(nlri, label)| Event::Announce(nlri, Box::new((attrs.clone(), label)));
        events.extend(names::read_all(routes).into_iter().map(announce));
    }
    events.extend(update.end_of_rib.map(Event::EndOfRib));
    events
}
