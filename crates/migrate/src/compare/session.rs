//! A BGP session with the other reflector, in which we are a client that announces nothing.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bgp::{
    Capabilities, Decoder, Dialect, ExpectedAs, Families, KEEPALIVE, Message, Notification, Open,
    Update, WireRoutes, message_len, with_format,
};

use super::{Stored, Table};

/// In seconds.
const HOLD_TIME: u16 = 600;

/// Who we are in the session.
pub struct Client {
    /// The AS of both ends.
    pub asn: u32,
    /// Our BGP identifier.
    pub router_id: Ipv4Addr,
    /// Whether we take several paths to a prefix.
    pub add_path: bool,
    /// A reflector that sends no End-of-RIB has sent its table once it has been silent for so long.
    pub patience: Duration,
}

/// A session, and what the reflector has sent in it.
pub struct Session {
    stream: TcpStream,
    ours: Open,
    patience: Duration,
    /// None until it has sent its OPEN.
    dialect: Option<Dialect>,
    /// The families whose End-of-RIB has come.
    complete: Families,
    decoder: Decoder,
    unread: Vec<u8>,
    table: Table,
    /// The KEEPALIVEs end when this is dropped.
    keepalives: Option<mpsc::Sender<()>>,
}

impl Session {
    /// Takes a new connection, and returns once the reflector has sent its table.
    pub fn open(mut stream: TcpStream, client: &Client) -> anyhow::Result<Session> {
        // With RT-constrain, we would be sent only the routes that we had asked for.
        let families = Families::ALL
            .iter()
            .filter(|&it| it != bgp::Family::RtConstrain)
            .collect();
        let ours = Open {
            asn: client.asn,
            hold_time: HOLD_TIME,
            router_id: client.router_id,
            capabilities: Capabilities {
                // Many routers send End-of-RIB only to a peer that offers this.
                graceful_restart: Some(Default::default()),
                add_path_receive: if client.add_path {
                    families
                } else {
                    Families::NONE
                },
                ..Capabilities::usual(families)
            },
        };
        stream.write_all(&ours.encode())?;
        stream.set_read_timeout(Some(client.patience / 10))?;
        let mut session = Session {
            stream,
            ours,
            patience: client.patience,
            dialect: None,
            complete: Families::NONE,
            decoder: Decoder::default(),
            unread: Vec::new(),
            table: Table::default(),
            keepalives: None,
        };
        let mut heard = Instant::now();
        while session
            .dialect
            .is_none_or(|it| it.families != session.complete)
            && heard.elapsed() < client.patience
        {
            if session.receive()? {
                heard = Instant::now();
            }
        }
        ensure!(session.dialect.is_some(), "it sends no OPEN");
        Ok(session)
    }

    /// What it has sent so far.
    pub fn table(&self) -> Table {
        self.table.clone()
    }

    /// Goes on listening for a while, so that what was on its way arrives.
    pub fn catch_up(&mut self) -> anyhow::Result<()> {
        let end = Instant::now() + self.patience / 5;
        while Instant::now() < end {
            self.receive()?;
        }
        Ok(())
    }

    /// Returns whether any route came.
    fn receive(&mut self) -> anyhow::Result<bool> {
        let mut piece = [0; 1 << 16];
        match self.stream.read(&mut piece) {
            Ok(0) => {
                bail!("it has closed the connection; is this machine's address one of its clients?")
            }
            Ok(len) => self.unread.extend_from_slice(&piece[..len]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => {
                return Err(error).context(
                    "the connection has broken; is this machine's address one of its clients?",
                );
            }
        }
        let (unread, mut at, mut has_routes) = (std::mem::take(&mut self.unread), 0, false);
        loop {
            let dialect = self.dialect.unwrap_or_default();
            let len = message_len(&unread[at..], dialect.max_message).map_err(malformed)?;
            let Some(message) = len.and_then(|len| unread.get(at..at + len)) else {
                break;
            };
            at += message.len();
            match self.decoder.decode(message, &dialect).map_err(malformed)? {
                Message::Open(theirs) => {
                    let agreed = bgp::negotiate(&self.ours, &theirs, ExpectedAs::Internal);
                    let refusal = |why| {
                        anyhow::anyhow!(
                            "its OPEN, with AS {} and router id {}, does not fit: {why}",
                            theirs.asn,
                            theirs.router_id
                        )
                    };
                    let agreed = agreed.map_err(refusal)?;
                    self.dialect = Some(Dialect {
                        // The reflectors that we import from all set the bottom-of-stack bit.
                        ambiguous_labels: bgp::AmbiguousLabels::Stack,
                        ..agreed.dialect
                    });
                    self.table.families = agreed.dialect.families;
                    self.stream.write_all(KEEPALIVE)?;
                    if agreed.hold_time > 0 {
                        self.keepalives =
                            Some(keep_alive(self.stream.try_clone()?, agreed.hold_time));
                    }
                }
                Message::Update(update) => {
                    update
                        .end_of_rib
                        .into_iter()
                        .for_each(|family| self.complete.insert(family));
                    apply(update, &mut self.table);
                    has_routes = true;
                }
                Message::Notification(why) => bail!("it has ended the session: {why}"),
                Message::Keepalive | Message::RouteRefresh(_) => {}
            }
        }
        self.unread = unread[at..].to_vec();
        Ok(has_routes)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // The connection closes in any case.
        let _ =
            (self.stream).write_all(&Notification::shutdown("stratus compare is done").encode());
    }
}

/// A comparison of full tables can outlast the hold time, so a thread sends the KEEPALIVEs.
fn keep_alive(mut stream: TcpStream, hold_time: u16) -> mpsc::Sender<()> {
    let (sender, end) = mpsc::channel();
    let interval = Duration::from_secs(hold_time.into()) / 3;
    std::thread::spawn(move || {
        while end.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)
            && stream.write_all(KEEPALIVE).is_ok()
        {}
    });
    sender
}

fn malformed(why: Notification) -> anyhow::Error {
    anyhow::anyhow!("it has sent a malformed message: {why}")
}

pub(super) fn apply(update: &Update, table: &mut Table) {
    let withdrawn = update.withdrawn().map(|routes| (None, routes));
    let announced = update
        .received()
        .map(|(attrs, routes)| (Some(Arc::<[u8]>::from(attrs)), routes));
    for (attrs, routes) in withdrawn.chain(announced) {
        for (path_id, key, labels, nlri_fields) in each(routes) {
            table.refused.remove(&(key.clone(), path_id));
            let paths = table.paths.entry(key.clone()).or_default();
            // A withdrawal that has labels is only of the route with those.
            let is_meant = |it: &Stored| attrs.is_some() || it.labels.starts_with(&labels);
            paths.retain(|it| it.path_id != path_id || !is_meant(it));
            paths.extend(attrs.clone().map(|attrs| Stored {
                path_id,
                from: None,
                attrs,
                labels,
                nlri_fields,
                may_be_clients: false,
            }));
            if paths.is_empty() {
                table.paths.remove(&key);
            }
        }
    }
    for (path_id, key, ..) in update.treated_as_withdrawn().flat_map(each) {
        let faults = Vec::from_iter(update.faults.iter().map(ToString::to_string));
        table.refused.insert((key, path_id), faults.join("; "));
    }
}

/// Each route's path id, key, labels and other fields.
fn each(routes: WireRoutes) -> Vec<(u32, bgp::Key, Vec<u32>, Option<String>)> {
    fn fields<F: bgp::Format>(route: &bgp::Route<F>) -> Option<String> {
        F::fields(&route.key, route.payload)
    }
    with_format!(routes.family(), F => {
        let describe = |(route, wire): (bgp::Route<F>, bgp::WireRoute)| {
            let (key, labels) = wire.describe()?;
            Some((wire.path_id, key, labels, fields(&route)))
        };
        routes.read::<F>().filter_map(describe).collect()
    })
}
