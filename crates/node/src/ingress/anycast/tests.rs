use std::sync::Arc;

use bgp::{AsPath, Attributes, Capabilities, Decoder, Dialect, Families, Message, Open};
use cluster::{MapVersion, Tenure};

use super::*;

const CONFIG: &str = "
router = { asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }
steering = { mode = 'routed', asn = 65100, interface = 'eth0', gateways = ['192.0.2.1'] }
node = [{ name = 'a', address = '192.0.2.10:7179' }, { name = 'b', address = '192.0.2.11:7179' }]";
const ROUTER: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const OWN: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 10));

/// Node `a`, and what its router has been told.
struct Rack {
    announcer: Announcer,
    config: Config,
    map: Map,
    now: Instant,
    leased: bool,
    connected: bool,
    password: Option<config::Secret>,
    route: Option<Attributes>,
    notifications: Vec<(u8, u8)>,
}

impl Rack {
    fn hears_router(&self) -> bool {
        (self.announcer).hears_router(self.config.router.addresses[0], self.now)
    }

    fn new() -> Rack {
        let config = Config::parse(CONFIG).unwrap();
        let node = |name: &str| cluster::Node {
            name: name.into(),
            mac: [2; 6],
            tenure: Some(Tenure(1)),
            draining: false,
            incarnation: None,
            joining: false,
            fault: None,
        };
        let map = Map {
            generation: 1,
            version: MapVersion(1),
            nodes: ["a", "b"].map(|name| (NodeId::of(name), node(name))).into(),
            slots: Vec::new(),
            slot_table: Default::default(),
            shards: Vec::new(),
            vips: Vec::new(),
            preferred_nodes: Default::default(),
            departures: 0,
            suspensions: 0,
            peer_probes: 0,
            vips_stay: false,
            hook_target: None,
            cluster_mode: Default::default(),
            last_offer: 1,
            bfd_key: 1,
            restart: Default::default(),
            quarantine: Arc::default(),
            settings: Arc::new(crate::settings(&config)),
            settings_version: 1,
            policy_version: 0,
            policy_indexes: Vec::new(),
        };
        let mut rack = Rack {
            announcer: Announcer::default(),
            config,
            map,
            now: Instant::now(),
            leased: true,
            connected: false,
            password: None,
            route: None,
            notifications: Vec::new(),
        };
        rack.pass(0);
        rack
    }

    /// Accepts the node's connection, and opens a session one byte at a time.
    fn open(&mut self, asn: u32, hold_time: u16) -> &mut Rack {
        assert!(self.connected);
        let open = Open {
            asn,
            hold_time,
            router_id: Ipv4Addr::new(192, 0, 2, 1),
            capabilities: Capabilities::usual(Families::from_iter(bgp::Family::ALL)),
        };
        self.hear(UplinkNews::Connected(OWN));
        for byte in [&open.encode(), bgp::KEEPALIVE].concat() {
            self.hear(UplinkNews::Received(&[byte]));
        }
        self.pass(0)
    }

    fn hear(&mut self, news: UplinkNews<'_>) {
        self.announcer.handle(ROUTER, news, self.now);
    }

    fn node(&mut self, name: &str) -> &mut cluster::Node {
        self.map.nodes.get_mut(&NodeId::of(name)).unwrap()
    }

    fn pass(&mut self, ms: u64) -> &mut Rack {
        self.now += Duration::from_millis(ms);
        self.announcer
            .follow("a", &self.map, &self.config, self.now);
        self.announcer.step(self.leased, self.now);
        while let Some((_, order)) = self.announcer.poll_order() {
            match order {
                UplinkOrder::Connect(password) => {
                    (self.connected, self.password) = (true, password)
                }
                UplinkOrder::Bfd(_) => {}
                UplinkOrder::Send(message) => self.read(&message),
                UplinkOrder::Close => (self.connected, self.route) = (false, None),
            }
        }
        self
    }

    fn read(&mut self, message: &[u8]) {
        let dialect = Dialect {
            families: Families::from_iter(bgp::Family::ALL),
            four_byte_as: true,
            ..Dialect::default()
        };
        match Decoder::default().decode(message, &dialect).unwrap() {
            Message::Update(update) => {
                self.route = update.announced().next().map(|(set, routes)| {
                    let first = routes.unicast().next().unwrap();
                    assert_eq!(first.prefix.to_string(), "198.18.0.1/32");
                    Attributes::parse(set).unwrap()
                });
            }
            Message::Notification(why) => self.notifications.push((why.code, why.subcode)),
            _ => {}
        }
    }
}

#[test]
fn the_route_suits_an_external_and_an_internal_router() {
    let route = Rack::new().open(65200, 90).route.take().unwrap();
    assert_eq!((route.next_hop, route.local_pref), (OWN, None));
    assert_eq!(route.as_path, AsPath::sequence([65100]));
    let route = Rack::new().open(65100, 90).route.take().unwrap();
    assert_eq!(route.local_pref, Some(100));
    assert_eq!(route.as_path, AsPath::default());
}

#[test]
fn only_a_node_in_service_with_a_lease_announces() {
    let mut rack = Rack::new();
    rack.open(65200, 3).leased = false;
    assert!(rack.pass(10).route.is_none());
    rack.leased = true;
    assert!(rack.pass(10).route.is_some());
    rack.node("a").tenure = None;
    assert!(rack.pass(10).route.is_none() && rack.connected);
}

#[test]
fn a_draining_node_withdraws_and_lingers_unless_it_is_the_last() {
    let mut rack = Rack::new();
    rack.open(65200, 3).node("a").draining = true;
    assert!(rack.pass(10).route.is_none());
    let until = rack.now + CONVERGENCE;
    assert_eq!(rack.pass(100).announcer.draws_until(until), Some(until));
    rack.node("b").draining = true;
    assert!(rack.pass(10).route.is_some());
    assert_eq!(rack.announcer.draws_until(rack.now), None);
}

#[test]
fn a_departure_changes_no_route_and_peers_are_nudged_until_its_own_must_be_gone() {
    let mut rack = Rack::new();
    rack.open(65200, 3).route.take().unwrap();
    assert!(rack.announcer.poll_nudge(rack.now), "its own route is new");
    rack.pass(1000);
    assert!(rack.announcer.poll_nudge(rack.now));
    rack.pass(500);
    assert!(!rack.announcer.poll_nudge(rack.now));
    rack.map.departures += 1;
    assert!(rack.pass(10).route.is_none(), "it was sent again");
    let at = |step| rack.now + Duration::from_millis(25) * step;
    let nudges: Vec<_> = (0..400)
        .map(at)
        .filter(|&at| rack.announcer.poll_nudge(at))
        .collect();
    assert_eq!((nudges[0], nudges.len()), (rack.now, 21));
    assert!(nudges[20] > rack.now + HOLD_TIME);
}

#[test]
fn a_limited_node_withdraws_only_in_the_family_that_is_broken_and_until_it_is_restored() {
    use PeerPath::{Down, Up};
    let mut rack = Rack::new();
    rack.open(65200, 3).announcer.tick([Up, Down], Vec::new());
    rack.node("a").fault = Some(cluster::Fault::PeersUnreachable);
    assert!(rack.pass(10).route.is_some());
    rack.announcer.tick([Down, Up], Vec::new());
    assert!(rack.pass(10).route.is_none());
    rack.announcer.tick([Up, Up], Vec::new());
    assert!(rack.pass(10).route.is_none());
    rack.node("a").fault = None;
    assert!(rack.pass(10).route.is_some());
    // Nothing says that another node is better off.
    rack.announcer.tick([Down, Down], Vec::new());
    assert!(rack.pass(10).route.is_some());
}

#[test]
fn behind_two_routers_a_node_that_loses_ipv6_probes_withdraws_in_ipv4_too() {
    use PeerPath::{Down, NoIngress, Up};
    let two = CONFIG.replace("['192.0.2.1']", "['192.0.2.1', '192.0.2.2']");
    for (config, path, stays) in [
        (CONFIG, NoIngress, true),
        (&two, Down, true),
        (&two, NoIngress, false),
    ] {
        let mut rack = Rack::new();
        rack.open(65200, 3).config = Config::parse(config).unwrap();
        rack.pass(10).announcer.tick([Up, path], Vec::new());
        rack.node("a").fault = Some(cluster::Fault::NoIngress);
        assert_eq!(rack.pass(10).route.is_some(), stays);
    }
}

#[test]
fn a_new_password_waits_for_the_next_connection() {
    let mut rack = Rack::new();
    let signed = CONFIG.replace("asn = 65100,", "asn = 65100, password = 'new',");
    rack.open(65200, 3).config = Config::parse(&signed).unwrap();
    assert!(rack.pass(10).route.is_some() && rack.password.is_none());
    rack.hear(UplinkNews::Closed("reset"));
    assert_eq!(rack.pass(250).password.take().unwrap().as_bytes(), b"new");
}

#[test]
fn bfd_outlasts_a_busy_worker_and_not_a_stuck_one() {
    let (mut liveness, start) = (Liveness::new(1), Instant::now());
    let (interval, multiplier) = (Duration::from_millis(100), 3);
    let mut router = bfd::Session::new(bfd::Timers::symmetric(interval, multiplier), 2);
    liveness.handle_order(ROUTER, BfdOrder::Start, start);
    let mut failed = Vec::new();
    for ms in 0..9000 {
        let now = start + Duration::from_millis(ms);
        if ms % 900 == 0 && ms < 5000 {
            liveness.handle_order(ROUTER, BfdOrder::Renew, now);
        }
        while let Some(packet) = router.poll_transmit(now) {
            liveness.handle_datagram(ROUTER, &packet.encode(), now);
        }
        liveness.step(now);
        while let Some((_, output)) = liveness.poll_output() {
            match output {
                BfdOutput::Send(packet) => router.handle_packet(packet, now),
                BfdOutput::Failed(_) => failed.push(("node", ms)),
            }
        }
        failed.extend(router.poll_failure().then_some(("router", ms)));
    }
    assert_eq!(failed, [("node", 5500), ("router", 5500)]);
}

#[test]
fn a_silent_router_is_given_up_reported_and_called_again() {
    let mut rack = Rack::new();
    assert!(rack.open(65200, 90).pass(2999).connected);
    assert!(rack.hears_router());
    assert!(!rack.pass(1).connected);
    assert_eq!(rack.notifications, [(4, 0)]);
    rack.pass(250);
    assert!(!rack.hears_router());
    assert!(rack.open(65200, 90).route.is_some());
    assert!(rack.hears_router());
}

#[test]
fn a_node_that_has_just_started_does_not_count_until_its_router_has_accepted_it() {
    let mut rack = Rack::new();
    assert!(!rack.hears_router());
    rack.open(65200, 3);
    assert!(rack.hears_router());
    rack.config = Config::parse(&CONFIG.replace("65100", "65101")).unwrap();
    assert!(rack.pass(0).pass(2999).route.is_none());
    assert!(rack.hears_router());
}

#[test]
fn a_node_that_has_slept_through_the_hold_time_calls_again() {
    let mut rack = Rack::new();
    rack.open(65200, 3).now += HOLD_TIME;
    rack.hear(UplinkNews::Received(bgp::KEEPALIVE));
    assert!(!rack.pass(0).connected);
    assert!(rack.pass(250).connected && rack.hears_router());
}

#[test]
fn nonsense_and_a_missing_hold_timer_are_refused() {
    assert_eq!(Rack::new().open(65200, 0).notifications, [(2, 6)]);
    let mut rack = Rack::new();
    rack.open(65200, 3).hear(UplinkNews::Received(&[0; 19]));
    assert!(!rack.pass(0).connected);
    assert_eq!(rack.notifications, [(1, 1)]);
}

#[test]
fn a_change_to_link_steering_ends_the_session() {
    let mut rack = Rack::new();
    let link = CONFIG.replace("mode = 'routed', asn = 65100,", "");
    rack.open(65200, 3).config = Config::parse(&link).unwrap();
    assert!(!rack.pass(0).pass(1000).connected);
    assert_eq!(rack.notifications, [(6, 6)]);
}

#[test]
fn a_route_is_new_until_a_packet_follows_it_or_no_router_can_still_hold_it_back() {
    let mut rack = Rack::new();
    let is_new_in = |rack: &mut Rack, seconds| {
        (rack.announcer).is_route_new(0, rack.now + Duration::from_secs(seconds))
    };
    assert!(!is_new_in(rack.open(65200, 3), 0));
    rack.map.slots.push(cluster::Slot {
        born: Default::default(),
        owner: NodeId::of("b"),
        epoch: Default::default(),
        standbys: Vec::new(),
        joiners: Vec::new(),
        lagging: None,
        reserves: Vec::new(),
        content: cluster::Content::Sessions,
        content_since: Default::default(),
    });
    rack.node("a").draining = true;
    rack.pass(10).announcer.confirm([true; 2]);
    assert!(is_new_in(&mut rack, 60));
    rack.node("a").draining = false;
    rack.pass(10).announcer.confirm([false, true]);
    assert!(is_new_in(&mut rack, 30) && !is_new_in(&mut rack, 31));
    rack.announcer.confirm([true, false]);
    assert!(!is_new_in(rack.pass(10), 0));
}

/// Bug 2740.
#[test]
fn the_route_of_an_uplink_that_has_dropped_is_moving_until_the_fabric_has_it_again() {
    let is_moving = |rack: &mut Rack| rack.announcer.is_route_moving(0, rack.now);
    let mut rack = Rack::new();
    assert!(!is_moving(rack.open(65200, 3)));
    rack.leased = false;
    assert!(is_moving(rack.pass(10)));
    rack.leased = true;
    assert!(is_moving(rack.pass(500).pass(999)));
    assert!(!is_moving(rack.pass(1)));
    rack.node("a").draining = true;
    assert!(!is_moving(rack.pass(10)));
}
