//! One ordinary BGP session with the rack's router, which carries one route and takes none.
//!
//! It runs on the kernel's TCP from the node's own address, because it is the one session that
//! must *not* outlive the node. Only we connect, so there are no collisions.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use bgp::{
    AsPath, Attributes, Capabilities, Cease, Decoder, Dialect, ExpectedAs, Family, Message, Nlri,
    Notification, Open, Origin, Prefix,
};
use config::Secret;
use ipnet::IpNet;
use tracing::{debug, info, warn};

use super::liveness::BfdOrder;

/// The least that RFC 4271 allows.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(3);
/// More than the usual three, since some routers shorten their hold timer at random.
const KEEPALIVES_PER_HOLD_TIME: u32 = 6;
/// A node whose uplink is down for a hold time loses its sessions, so it tries often.
const TRIES_PER_HOLD_TIME: u32 = 12;
const LOCAL_PREF: u32 = 100;

/// What a worker wants done with its connection to a router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UplinkOrder {
    /// Connect to the router's BGP port, with this TCP-MD5 key (RFC 2385).
    Connect(Option<Secret>),
    /// Write these bytes.
    Send(Vec<u8>),
    /// Close the connection, and report nothing more of it.
    Close,
    /// Pass this on to the node's [`Liveness`](super::Liveness).
    Bfd(BfdOrder),
}

/// What happened on the connection to a router.
#[derive(Clone, Copy, Debug)]
pub enum UplinkNews<'a> {
    /// It is open, from this address of ours.
    Connected(IpAddr),
    /// That address is of IPv4, and in this subnet.
    Subnet(IpNet),
    /// These bytes arrived.
    Received(&'a [u8]),
    /// It could not be opened, or has ended, for this reason.
    Closed(&'a str),
}

type Orders = VecDeque<(IpAddr, UplinkOrder)>;

/// What is configured. A change of any of it takes a new session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Terms {
    pub(super) router: IpAddr,
    pub(super) service: IpAddr,
    pub(super) asn: u32,
    pub(super) id: Ipv4Addr,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    Connect,
    OpenSent,
    OpenConfirm,
    Established(Route),
}

/// Whether the router has our route. Nothing else about that route ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    Withdrawn,
    Announced,
}

pub(super) struct Uplink {
    pub(super) terms: Terms,
    /// For the next connection. An open one keeps its key, so the routers can change theirs in turn.
    pub(super) password: Option<Secret>,
    /// The addresses that are announced beside that of the terms. They change without a new session.
    pub(super) further: Vec<IpAddr>,
    /// Those of them that the last UPDATE named.
    told: Vec<IpAddr>,
    phase: Phase,
    /// When to connect if idle, and otherwise when to give up.
    timer: Instant,
    keepalive_at: Instant,
    /// The last message of an established session, or else the change that made the uplink, if any did.
    heard: Option<Instant>,
    /// That of the last connection, which is the route's next hop.
    pub(super) own_address: Option<IpAddr>,
    pub(super) subnet: Option<IpNet>,
    dialect: Dialect,
    /// Less than one message.
    input: Vec<u8>,
    /// So that the same failure is not logged at every retry.
    last_failure: String,
}

impl Uplink {
    pub(super) fn new(terms: Terms, heard: Option<Instant>, now: Instant) -> Uplink {
        Uplink {
            terms,
            password: None,
            further: Vec::new(),
            told: Vec::new(),
            phase: Phase::Idle,
            timer: now,
            keepalive_at: now,
            heard,
            own_address: None,
            subnet: None,
            dialect: Dialect::default(),
            input: Vec::new(),
            last_failure: String::new(),
        }
    }

    pub(super) fn is_announcing(&self) -> bool {
        self.phase == Phase::Established(Route::Announced)
    }

    pub(super) fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established(_))
    }

    pub(super) fn is_heard(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now < heard + HOLD_TIME)
    }

    pub(super) fn handle(&mut self, news: UplinkNews<'_>, out: &mut Orders, now: Instant) {
        match (news, self.phase) {
            (_, Phase::Idle) => {}
            (UplinkNews::Connected(local), _) => {
                (self.phase, self.own_address) = (Phase::OpenSent, Some(local));
                self.timer = now + HOLD_TIME;
                self.send(self.open().encode(), out);
            }
            (UplinkNews::Subnet(subnet), _) => self.subnet = Some(subnet),
            (UplinkNews::Received(bytes), _) => {
                self.input.extend_from_slice(bytes);
                if let Err(notification) = self.read(out, now) {
                    self.fail(&notification, out, now);
                }
            }
            (UplinkNews::Closed(reason), _) => self.close(reason, out, now),
        }
    }

    fn open(&self) -> Open {
        Open {
            asn: self.terms.asn,
            hold_time: HOLD_TIME.as_secs() as u16,
            router_id: self.terms.id,
            // No graceful restart: our route must go when we do.
            capabilities: Capabilities {
                families: [Family::of(self.terms.service)].into_iter().collect(),
                four_byte_as: true,
                ..Capabilities::default()
            },
        }
    }

    fn read(&mut self, out: &mut Orders, now: Instant) -> Result<(), Notification> {
        let mut decoder = Decoder::default();
        while let Some(len) = bgp::message_len(&self.input, bgp::MAX_MESSAGE)?
            && len <= self.input.len()
        {
            let bytes: Vec<u8> = self.input.drain(..len).collect();
            self.timer = now + HOLD_TIME;
            match (decoder.decode(&bytes, &self.dialect)?, self.phase) {
                (Message::Notification(why), _) => self.close(&format!("it says: {why}"), out, now),
                (Message::Open(theirs), Phase::OpenSent) => self.agree(&theirs, out, now)?,
                (Message::Keepalive, Phase::OpenConfirm) => {
                    info!(router = %self.terms.router, "the uplink is established");
                    (self.phase, self.heard) = (Phase::Established(Route::Withdrawn), Some(now));
                    self.order_bfd(BfdOrder::Start, out);
                    self.last_failure.clear();
                }
                // The subcodes are those of RFC 6608.
                (open @ Message::Open(_), Phase::Established(_)) => {
                    Err(Notification::fsm_error(3, &open))?
                }
                (_, Phase::Established(_)) => self.heard = Some(now),
                (other, Phase::OpenConfirm) => Err(Notification::fsm_error(2, &other))?,
                (other, _) => Err(Notification::fsm_error(1, &other))?,
            }
        }
        Ok(())
    }

    fn agree(&mut self, theirs: &Open, out: &mut Orders, now: Instant) -> Result<(), Notification> {
        let expected = match theirs.asn == self.terms.asn {
            true => ExpectedAs::Internal,
            false => ExpectedAs::External(None),
        };
        let agreement = bgp::negotiate(&self.open(), theirs, expected)?;
        // Without a hold timer the router would keep a dead node's route for ever.
        if agreement.hold_time == 0 {
            return Err(bgp::OpenError::HoldTime.with(&[]));
        }
        (self.phase, self.dialect) = (Phase::OpenConfirm, agreement.dialect);
        self.send_keepalive(out, now);
        Ok(())
    }

    /// Runs the timers, and brings the router's view in line with `route`.
    pub(super) fn step(&mut self, route: Route, out: &mut Orders, now: Instant) {
        match (self.phase, now >= self.timer) {
            (Phase::Idle, true) => {
                // The router is next door, and the kernel would wait ever longer to resend a SYN.
                self.phase = Phase::Connect;
                self.timer = now + 2 * HOLD_TIME / TRIES_PER_HOLD_TIME;
                let password = self.password.clone();
                out.push_back((self.terms.router, UplinkOrder::Connect(password)));
            }
            (Phase::Connect, true) => {
                self.close("it does not answer, or has another password", out, now)
            }
            (_, true) => self.fail(&Notification::hold_timer_expired(), out, now),
            // What we have just read from it may be as old as our own silence.
            (Phase::Established(_), _)
                if now + HOLD_TIME / KEEPALIVES_PER_HOLD_TIME >= self.keepalive_at + HOLD_TIME =>
            {
                self.close("this node was silent for the hold time", out, now);
            }
            (Phase::Established(held), _)
                if held != route || route == Route::Announced && self.told != self.further =>
            {
                debug!(router = %self.terms.router, ?route, "updating the service address's route");
                self.phase = Phase::Established(route);
                self.send(self.update(route), out);
                self.told.clone_from(&self.further);
            }
            (Phase::OpenConfirm | Phase::Established(_), _) if now >= self.keepalive_at => {
                self.send_keepalive(out, now);
            }
            _ => {}
        }
    }

    fn update(&self, route: Route) -> Vec<u8> {
        let nlri_of = |further: &[IpAddr]| {
            let all = [&self.terms.service].into_iter().chain(further);
            Vec::from_iter(all.map(|&it| Nlri::from(Prefix::from(it))))
        };
        let (nlri, mut gone) = (nlri_of(&self.further), nlri_of(&self.told));
        gone.retain(|it| route == Route::Withdrawn || !nlri.contains(it));
        let (mut message, mut canonical) = (Vec::new(), Vec::new());
        if !gone.is_empty() {
            bgp::write_withdrawals(&mut message, &gone, &self.dialect);
        }
        if route == Route::Withdrawn {
            return message;
        }
        let mut attributes = Attributes::new(self.own_address.expect("it is connected"));
        attributes.origin = Origin::Igp;
        if self.dialect.external {
            attributes.as_path = AsPath::sequence([self.terms.asn]);
        } else {
            attributes.local_pref = Some(LOCAL_PREF);
        }
        attributes.write(&mut canonical);
        bgp::write_announcements(&mut message, &canonical, &nlri, &self.dialect)
            .expect("the route is small, and of the connection's own family");
        message
    }

    fn send_keepalive(&mut self, out: &mut Orders, now: Instant) {
        self.keepalive_at = now + HOLD_TIME / KEEPALIVES_PER_HOLD_TIME;
        self.send(bgp::KEEPALIVE.to_vec(), out);
    }

    fn send(&self, bytes: Vec<u8>, out: &mut Orders) {
        out.push_back((self.terms.router, UplinkOrder::Send(bytes)));
    }

    /// The BFD session lasts as long as the BGP session is established.
    pub(super) fn order_bfd(&self, order: BfdOrder, out: &mut Orders) {
        if self.is_established() {
            out.push_back((self.terms.router, UplinkOrder::Bfd(order)));
        }
    }

    fn fail(&mut self, notification: &Notification, out: &mut Orders, now: Instant) {
        self.send(notification.encode(), out);
        self.close(&notification.to_string(), out, now);
    }

    fn close(&mut self, reason: &str, out: &mut Orders, now: Instant) {
        if self.last_failure != reason {
            warn!(router = %self.terms.router, "the uplink is down: {reason}");
        }
        self.order_bfd(BfdOrder::Stop, out);
        out.push_back((self.terms.router, UplinkOrder::Close));
        *self = Uplink {
            password: self.password.take(),
            further: std::mem::take(&mut self.further),
            own_address: self.own_address,
            subnet: self.subnet,
            last_failure: reason.to_owned(),
            ..Uplink::new(
                self.terms,
                self.heard,
                now + HOLD_TIME / TRIES_PER_HOLD_TIME,
            )
        };
    }

    /// Ends the session, which is no longer configured.
    pub(super) fn retire(self, out: &mut Orders) {
        if !matches!(self.phase, Phase::Idle | Phase::Connect) {
            self.send(
                Notification::cease(Cease::ConfigurationChange).encode(),
                out,
            );
        }
        self.order_bfd(BfdOrder::Stop, out);
        out.push_back((self.terms.router, UplinkOrder::Close));
    }
}
