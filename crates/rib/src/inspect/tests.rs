//! A preview against what real shards and real export make of the same routes under both configurations.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use bgp::{AsPath, Attributes, Dialect, Families, Key, NO_EXPORT, Prefix};
use config::{Config, Role};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::{
    AdjIn, LocRib, LogIndex, RouteWriter, SessionId, ShardId, Shards, Source, UpdateGroups,
    shard_of,
};

const TERMS: [&str; 9] = [
    "{ match.any = [{ prefix_length = 22 }, { origin_as = [6] }], then.med = '+${step}' }",
    "{ match.not = { prefix_length = 'le 23', as_path_length = 1 }, then.local_pref = '-5' }",
    "{ name = 'long', match.prefix = ['0.0.0.0/0 ge 24'], then.action = 'reject' }",
    "{ match.community = ['1:1'], then.local_pref = 200 }",
    "{ match.community = ['1:2'], then.action = 'reject' }",
    "{ match.as_path = '_7$', then.med = 9 }",
    "{ match.prefix = ['10.3.0.0/16 le 32'], then.prepend = 2 }",
    "{ match.peer = ['10.0.2.1'], then.add_community = ['no-export'] }",
    "{ match.family = ['ipv6'], then.action = 'reject' }",
];

fn random_config(rng: &mut StdRng) -> Arc<Config> {
    let mut policy = || {
        let terms = Vec::from_iter(TERMS.into_iter().filter(|_| rng.random_bool(0.2)));
        format!("{{ default = 'accept', term = [{}] }}", terms.join(", "))
    };
    let (import, export, outside) = (policy(), policy(), policy());
    let (cost, send, disabled) = (
        rng.random_range(0..3),
        rng.random_range(1..4),
        rng.random_range(1..9),
    );
    let families = ["'ipv4', 'ipv6'", "'ipv4', 'ipv6'", "'ipv6'", "'vpnv4'"]
        .choose(rng)
        .unwrap();
    let own_default = ["", "", "'10.0.0.3'", "'10.8.8.2', '2001:db8::8'"]
        .choose(rng)
        .unwrap();
    let text = format!(
        "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'], disabled_peers = ['10.0.0.{disabled}'] }}
        igp = {{ default_cost = 1, location.west = {{ default_cost = 1, costs = {{ '10.9.9.1' = {cost} }} }} }}
        policy = {{ in = {import}, out = {export}, outside = {outside}, first.term = [{}] }}
        group.clients = {{ role = 'client', import = 'in', export = 'out', location = 'west', add_path.send = {send}, vars.step = 1, default_originate.next_hops = [{own_default}] }}
        group.core = {{ role = 'non-client' }}
        group.watchers = {{ role = 'client', families = [{families}] }}
        group.outside = {{ role = 'ebgp', import = 'outside', export = 'out', enforce_first_as = false, vars.step = 2 }}
        peer = [{{ address = '10.0.0.0/24', group = 'clients' }}, {{ address = '10.0.1.0/24', group = 'core' }},
            {{ address = '10.0.2.0/24', group = 'outside' }}, {{ address = '10.0.3.1', group = 'watchers' }},
            {{ address = '10.0.0.2', group = 'clients', vars.step = 3, import = ['first', 'in'], export = ['first', 'out'] }}]", TERMS.choose(rng).unwrap()
    );
    Arc::new(Config::parse(&text).unwrap())
}

fn random_session(net: u8, host: u8, rng: &mut StdRng) -> (Source, Dialect, AdjIn) {
    let role = [Role::Client, Role::NonClient, Role::Ebgp][usize::from(net)];
    let source = Source {
        session: SessionId(u64::from(net) << 8 | u64::from(host)),
        address: [10, 0, net, host].into(),
        router_id: [1, 1, net, host].into(),
        asn: if role == Role::Ebgp { 64500 } else { 65000 },
        role,
    };
    let dialect = Dialect {
        families: Families::UNICAST,
        four_byte_as: true,
        add_path_out: [Families::NONE, Families::UNICAST][usize::from(host % 2)],
        external: role == Role::Ebgp,
        ..Dialect::default()
    };
    let mut routes = AdjIn::default();
    for _ in 0..30 {
        let (block, len) = (rng.random_range(0..12), rng.random_range(22..26));
        let mut attrs = Attributes::new([10, 9, 9, rng.random_range(1..3)].into());
        let mut prefix = format!("10.{block}.0.0/{len}");
        if rng.random_bool(0.005) {
            prefix = "0.0.0.0/0".to_owned();
        } else if rng.random_bool(0.2) {
            (prefix, attrs.next_hop) = (
                format!("2001:db8:{block}::/48"),
                "2001:db8::1".parse().unwrap(),
            );
        }
        attrs.as_path =
            AsPath::sequence((0..rng.random_range(1..3)).map(|_| rng.random_range(6..8)));
        attrs.communities = vec![
            *[1 << 16 | 1, 1 << 16 | 2, 3, 4, NO_EXPORT]
                .choose(rng)
                .unwrap(),
        ];
        let (prefix, mut run): (Prefix, _) = (prefix.parse().unwrap(), RouteWriter::default());
        run.announce(
            &attrs.to_bytes(),
            bgp::Nlri::from(prefix).to_wire(&mut Vec::new()),
        );
        let run = run.take();
        let copy = crate::test_names::copy_of(&run);
        routes.add_copy(shard_of(prefix), &copy).unwrap();
    }
    (source, dialect, routes)
}

pub(super) fn decide(config: &Arc<Config>, sessions: &[(Source, Dialect, AdjIn)]) -> LocRib {
    let (mut shards, mut table) = (Shards::new(Arc::clone(config), 1), LocRib::default());
    for shard in ShardId::all() {
        shards.acquire(shard);
        shards.activate(shard, &table);
    }
    for (source, _, routes) in sessions
        .iter()
        .filter(|it| config.peer(it.0.address).is_some())
    {
        let mut all = RouteWriter::default();
        ShardId::all().for_each(|shard| routes.write_shard(shard, &mut all));
        shards.add_source(source.clone());
        shards.apply(source.session, &all.take(), |_| true).unwrap();
    }
    while shards.has_work() {
        if let Some(batch) = shards.decide(1000) {
            (table.apply(LogIndex(table.applied().0 + 1), &batch, |_| true)).unwrap();
        }
    }
    table
}

pub(super) fn everything(after: Option<Key>, most_routes: usize) -> Window {
    Window {
        keys: Keys::After(0..crate::SHARDS as u16, after),
        most_routes,
        most_bytes: 1 << 20,
        most_bytes_of_a_key: 1 << 20,
    }
}

/// What export sends to a peer. For each path that it does not send, there must be a reason.
fn sent(
    config: &Config,
    table: &LocRib,
    (peer, dialect): (IpAddr, Dialect),
) -> BTreeMap<Key, BTreeSet<Vec<u8>>> {
    let group = &config.peer(peer).unwrap().group;
    let families = dialect.families.intersection(group.families);
    let dialect = Dialect {
        families,
        ..dialect
    };
    let (groups, rules) = (
        UpdateGroups::new(config, group, &dialect),
        Outbound::new(config, group, &dialect),
    );
    let (excerpt, mut all) = (table.excerpt(everything(None, 1000)), BTreeMap::new());
    for decided in excerpt.rows.iter().map(|row| excerpt.decided(row)) {
        let paths = BTreeSet::from_iter(
            groups
                .preview(peer, &decided)
                .into_iter()
                .map(|it| it.attrs),
        );
        let ranking = decided.ranking(rules.takes(decided.key.family()));
        let others = ranking.iter().filter(|(path, _)| path.source != peer);
        let judged =
            Vec::from_iter(others.map(|(path, nlri)| rules.judge(&decided.key, nlri, path)));
        assert!(!judged.contains(&Err(Withheld::Other)));
        assert_eq!(BTreeSet::from_iter(judged.into_iter().flatten()), paths);
        all.extend((!paths.is_empty()).then_some((decided.key, paths)));
    }
    for key in families.iter().filter_map(Key::default_route) {
        all.extend(
            rules
                .own_default_for(peer, &key)
                .map(|it| (key, BTreeSet::from([it.to_vec()]))),
        );
    }
    all
}

#[test]
fn a_preview_counts_what_the_shards_and_export_then_do() {
    let mut totals = Counts::default();
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let configs = [random_config(rng), random_config(rng)];
        let all = (0..3).flat_map(|net| (1..4).map(move |host| (net, host)));
        let mut sessions = Vec::from_iter(all.map(|(net, host)| random_session(net, host, rng)));
        sessions.retain(|it| configs[0].peer(it.0.address).is_some());
        let mut peers = Vec::from_iter(sessions.iter().map(|it| (it.0.address, it.1)));
        peers.push(([10, 0, 3, 1].into(), peers[0].1));
        // A session that is reset may come back with ADD-PATH, or without.
        let peers = Vec::from_iter(peers.iter().map(|&(peer, before)| {
            let add_path_out = peers.choose(rng).unwrap().1.add_path_out;
            (
                peer,
                [
                    before,
                    Dialect {
                        add_path_out,
                        ..before
                    },
                ],
            )
        }));
        let mut preview = Preview::new(
            configs.each_ref(),
            (&Arc::default(), &Arc::default()),
            &peers,
            Default::default(),
            BTreeSet::new(),
        );
        let mut after = None;
        loop {
            let excerpts = Vec::from_iter(sessions.chunks(4).map(|some| {
                let mut picker = Picker::new(everything(after.clone(), 25));
                some.iter()
                    .for_each(|it| it.2.pick(it.0.clone(), &mut picker));
                picker.finish()
            }));
            after = excerpts.iter().filter_map(|it| it.cut_at.clone()).min();
            let mut batch = preview.batch(excerpts, after.as_ref());
            while !preview.step(&mut batch, || rng.random()) {}
            if after.is_none() {
                break;
            }
        }
        let found = BTreeMap::from_iter(preview.finish().peers());
        let tables = configs.each_ref().map(|it| decide(it, &sessions));
        for &peer in peers.iter().filter(|it| configs[1].peer(it.0).is_some()) {
            let [old, new] =
                [0, 1].map(|side| sent(&configs[side], &tables[side], (peer.0, peer.1[side])));
            let lost = old.keys().filter(|it| !new.contains_key(it)).count();
            let gained = new.keys().filter(|it| !old.contains_key(it)).count();
            let changed = old
                .iter()
                .filter(|(key, was)| new.get(key).is_some_and(|is| is != *was));
            let real = [old.len(), lost, gained, changed.count()].map(|it| it as i64);
            let Some(counts) = found.get(&peer.0) else {
                assert_eq!(real[1..], [0; 3], "seed {seed}, {}", peer.0);
                continue;
            };
            let told = [counts.before, counts.lost, counts.gained, counts.changed];
            assert_eq!(told, real, "seed {seed}, {}", peer.0);
            totals.lost += counts.lost;
            totals.gained += counts.gained;
            totals.changed += counts.changed;
        }
    }
    assert!(
        totals.lost.min(totals.gained).min(totals.changed) > 500,
        "{totals:?}"
    );
}

#[test]
fn a_stack_of_labels_is_withheld_from_a_peer_that_takes_only_one() {
    let text = "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
        group.all = { role = 'client', families = ['vpnv4'] }
        peer = [{ address = '10.0.0.1', group = 'all' }]";
    let (config, source) = (Config::parse(text).unwrap(), [10, 0, 0, 1].into());
    let rules = Outbound::usual(&config, &config.peer(source).unwrap().group);
    let key: Key = "65000:1:10.0.0.0/24".parse().unwrap();
    let (role, attrs) = (Role::Client, &Attributes::new(source).to_bytes());
    let refusal = |labels: &[u32]| {
        let payload = bgp::OpaquePayload::of_labels(labels);
        let nlri = Nlri::new::<bgp::Opaque>(&key.of::<bgp::Opaque>().unwrap(), payload);
        rules
            .judge(
                &key,
                &nlri,
                &crate::Path {
                    source,
                    role,
                    attrs,
                },
            )
            .err()
    };
    assert_eq!(
        [refusal(&[16]), refusal(&[16, 17])],
        [None, Some(Withheld::Labels)]
    );
}

#[test]
fn a_preview_adds_the_new_igp_costs_to_aigp() {
    let configs = [0, 9].map(|cost| {
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }}
            igp = {{ default_cost = 0, costs = {{ '10.0.0.1' = {cost} }} }}
            group.all = {{ role = 'client', families = ['ipv4-labelled'] }}
            peer = [{{ address = '10.0.0.0/24', group = 'all' }}]"
        );
        Arc::new(Config::parse(&text).unwrap())
    });
    let key: Key = "ipv4-labelled:192.0.2.9/32".parse().unwrap();
    let route = bgp::Route::<bgp::Opaque> {
        key: key.of::<bgp::Opaque>().unwrap(),
        path_id: 0,
        payload: bgp::OpaquePayload::of_labels(&[16]),
    };
    let excerpts = [1, 2].map(|host| {
        let (source, ..) = random_session(0, host, &mut StdRng::seed_from_u64(0));
        let (mut attrs, mut run) = (Attributes::new(source.address), RouteWriter::default());
        // An AIGP of 1 or 2.
        attrs.others = vec![0x80, 26, 11, 1, 0, 11, 0, 0, 0, 0, 0, 0, 0, host];
        run.announce(&attrs.to_bytes(), route.to_wire(&mut Vec::new()));
        let (run, mut routes) = (run.take(), AdjIn::default());
        let copy = crate::test_names::copy_of(&run);
        routes.add_copy(shard_of(key.clone()), &copy).unwrap();
        let mut picker = Picker::new(everything(None, 10));
        routes.pick(source, &mut picker);
        picker.finish()
    });
    let dialect = Dialect {
        families: configs[0]
            .peer([10, 0, 0, 3].into())
            .unwrap()
            .group
            .families,
        ..Dialect::default()
    };
    let peers = [([10, 0, 0, 3].into(), [dialect; 2])];
    let mut preview = Preview::new(
        configs.each_ref(),
        (&Arc::default(), &Arc::default()),
        &peers,
        Default::default(),
        BTreeSet::new(),
    );
    let mut batch = preview.batch(excerpts.into(), None);
    assert!(preview.step(&mut batch, || false));
    let findings = preview.finish();
    let counts = Vec::from_iter(findings.peers().map(|(_, it)| (it.before, it.changed)));
    assert_eq!(counts, [(1, 1)]);
}

/// What 10.0.0.1 makes of a change of its own keys. It and 10.0.0.2 announce one VPN route, and
/// the one with the `preferred` host number wins. Its filter passes nothing.
fn vpn_counts(keys: [&str; 2], preferred: [u8; 2]) -> Counts {
    let configs = [0, 1].map(|side| {
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }}
            igp = {{ default_cost = 9, costs = {{ '10.0.0.{}' = 1 }} }}
            policy.none.default = 'reject'
            policy.not-its-own = {{ default = 'accept', term = [{{ match.peer = ['10.0.0.1'], then.action = 'reject' }}] }}
            group.all = {{ role = 'client', families = ['vpnv4'] }}
            peer = [{{ address = '10.0.0.0/24', group = 'all' }}, {{ address = '10.0.0.1', group = 'all', {} }}]",
            preferred[side], keys[side]
        );
        Arc::new(Config::parse(&text).unwrap())
    });
    let key: Key = "65000:1:10.0.0.0/24".parse().unwrap();
    let route = bgp::Route::<bgp::Opaque> {
        key: key.of::<bgp::Opaque>().unwrap(),
        path_id: 0,
        payload: bgp::OpaquePayload::of_labels(&[16]),
    };
    let excerpts = [1, 2].map(|host| {
        let (source, ..) = random_session(0, host, &mut StdRng::seed_from_u64(0));
        let (attrs, mut routes) = (Attributes::new(source.address), AdjIn::default());
        routes.announce(
            &attrs.to_bytes(),
            bgp::RouteBuffer::of(std::slice::from_ref(&route))
                .routes()
                .unwrap(),
            |_, _| {},
        );
        let mut picker = Picker::new(everything(None, 10));
        routes.pick(source, &mut picker);
        picker.finish()
    });
    let peer = [10, 0, 0, 1].into();
    let dialects = configs.each_ref().map(|config| {
        let group = &config.peer(peer).unwrap().group;
        Dialect {
            families: group.families,
            add_path_out: group
                .add_path
                .send
                .map_or(Families::NONE, |_| group.families),
            ..Dialect::default()
        }
    });
    let is_filtered = dialects[0].families.contains(bgp::Family::RtConstrain);
    let mut preview = Preview::new(
        configs.each_ref(),
        (&Arc::default(), &Arc::default()),
        &[(peer, dialects)],
        BTreeMap::from_iter(is_filtered.then(|| (peer, crate::TargetFilter::nothing()))),
        BTreeSet::new(),
    );
    let mut batch = preview.batch(excerpts.into(), None);
    assert!(preview.step(&mut batch, || false));
    preview.finish().peers().next().unwrap().1
}

#[test]
fn a_loss_is_excused_only_if_the_peers_own_path_wins_and_leaves_no_other_to_send() {
    let (one, two) = ("passive = true", "add_path.send = 2");
    let shut = "add_path.send = 2, export = 'none'";
    for (keys, preferred, excused) in [
        ([one, one], [2, 1], 1),
        ([two, shut], [1, 1], 0),
        ([two, shut], [2, 1], 0),
        ([two, one], [1, 1], 0),
    ] {
        let counts = vpn_counts(keys, preferred);
        assert_eq!((counts.lost, counts.lost_to_own), (1, excused), "{keys:?}");
    }
}

#[test]
fn bug_3151_a_peers_own_path_wins_even_if_export_would_withhold_it() {
    let counts = vpn_counts(["export = 'not-its-own'"; 2], [2, 1]);
    assert_eq!((counts.lost, counts.lost_to_own), (1, 1));
}

#[test]
fn a_filter_ends_with_rt_constrain() {
    let keys = ["families = ['vpnv4', 'rt-constrain']", "passive = true"];
    let counts = vpn_counts(keys, [2, 2]);
    // It held only our default membership.
    assert_eq!((counts.before, counts.lost, counts.gained), (1, 1, 1));
}

#[test]
fn a_usual_router_has_add_path_only_in_the_families_that_its_group_offers() {
    let text = "router = { asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
        group.all = { role = 'client', add_path = { send = 2, families = ['ipv6'] } }
        peer = [{ address = '10.0.0.1', group = 'all' }]";
    let config = Config::parse(text).unwrap();
    let rules = Outbound::usual(&config, &config.peer([10, 0, 0, 1].into()).unwrap().group);
    assert_eq!(bgp::Family::UNICAST.map(|it| rules.takes(it).1), [1, 2]);
}

#[test]
fn bug_909_a_preview_offers_the_next_path_of_a_membership_whose_best_is_hidden() {
    let configs = [9, 1].map(|hidden| {
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }}
            policy.up = {{ default = 'accept', term = [{{ match.peer = ['10.0.0.{hidden}'], then.action = 'reject' }}] }}
            group.edges = {{ role = 'client', families = ['vpnv4', 'rt-constrain'] }}
            group.core = {{ role = 'non-client', families = ['vpnv4', 'rt-constrain'], rt_constrain.send = 'memberships', export = 'up' }}
            peer = [{{ address = '10.0.0.0/24', group = 'edges' }}, {{ address = '10.0.1.1', group = 'core' }}]"
        );
        Arc::new(Config::parse(&text).unwrap())
    });
    let route = bgp::Route::<bgp::Opaque>::named(bgp::Membership::DEFAULT.key(), 0);
    let excerpts = [1, 2].map(|host| {
        let (source, ..) = random_session(0, host, &mut StdRng::seed_from_u64(0));
        let (mut routes, mut picker) = (AdjIn::default(), Picker::new(everything(None, 10)));
        let list = bgp::RouteBuffer::of(std::slice::from_ref(&route));
        let attrs = Attributes::new(source.address).to_bytes();
        routes.announce(&attrs, list.routes().unwrap(), |_, _| {});
        routes.pick(source, &mut picker);
        picker.finish()
    });
    let dialect = Dialect {
        families: Families::only(bgp::Family::RtConstrain),
        ..Dialect::default()
    };
    let mut preview = Preview::new(
        configs.each_ref(),
        (&Arc::default(), &Arc::default()),
        &[([10, 0, 1, 1].into(), [dialect; 2])],
        Default::default(),
        BTreeSet::new(),
    );
    let mut batch = preview.batch(excerpts.into(), None);
    assert!(preview.step(&mut batch, || false));
    let findings = preview.finish();
    let counts = Vec::from_iter(findings.peers().map(|(_, it)| (it.before, it.changed)));
    assert_eq!(counts, [(1, 1)]);
}

#[test]
fn bug_1221_a_further_cache_can_be_previewed_only_behind_one_that_works() {
    use crate::roas_and_costs::{CacheState, RoaState, RoaSummary};
    let configs = ["", ", 'b:323'"].map(|more| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            rpki.caches = ['a:323'{more}]
            policy.in = {{ default = 'accept', term = [{{ match.rpki = ['invalid'], then.action = 'reject' }}] }}
            group.g = {{ role = 'client', import = 'in' }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap()
    });
    let lacks_input = |cache| {
        let mut roas_and_costs = crate::RoasAndCosts::default();
        roas_and_costs.set_roa_summary(RoaSummary {
            state: RoaState::Loaded,
            caches: vec![("a:323".to_owned(), cache)],
            ..RoaSummary::default()
        });
        Preview::missing_input(configs.each_ref(), &roas_and_costs).is_some()
    };
    assert!(!lacks_input(CacheState::InUse(1)));
    assert!(lacks_input(CacheState::Failed(String::new())));
}

#[test]
fn bug_1402_newly_tracked_next_hops_cannot_be_previewed_without_costs() {
    let config = |(track, edit): (&str, &str)| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            igp = {{ routers = ['10.0.0.1'], track = [{track}] }}
            policy.in = {{ default = 'accept', term = [{{ then.{edit} }}] }}
            group.g = {{ role = 'client', import = 'in' }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap()
    };
    let lacks_input = |old, new| {
        Preview::missing_input([&config(old), &config(new)], &Default::default()).is_some()
    };
    let (untracked, tracked) = (("", "med = 1"), ("'10.0.0.0/8'", "med = 1"));
    assert!(lacks_input(untracked, tracked) && !lacks_input(tracked, untracked));
    assert!(lacks_input(tracked, (tracked.0, "next_hop = '10.0.0.9'")));
    assert!(!lacks_input(tracked, (tracked.0, "next_hop = '11.0.0.9'")));
    assert!(!lacks_input(tracked, (tracked.0, "med = 2")));
    // Bug 1507.
    assert!(lacks_input((tracked.0, "next_hop = '11.0.0.9'"), tracked));
}
