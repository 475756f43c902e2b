//! One connection to an RPKI cache (RFC 8210). A cache is trusted for its ROAs and for nothing else, so
//! each exchange is bounded in time and memory, and runs under guard (P6).

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::task::Poll;
use std::time::Duration;

use rib::roas_and_costs::{Roa, RoaError, RoaTable};
use rpki::rtr::client::{Client, PayloadError, PayloadTarget, PayloadUpdate};
use rpki::rtr::payload::{Action, Payload, Timing};
use rpki::rtr::{pdu, state::State};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::notify::{Next, WithoutNotify};

/// Version 2 adds only ASPA, whose PDU has changed between its drafts.
const VERSION: u8 = 1;
/// A million ROAs take this long at 6 Mbit/s.
const EXCHANGE_TIME: Duration = Duration::from_secs(30);

pub(super) struct Connection<S> {
    socket: WithoutNotify<S>,
    most_roas: usize,
    /// A cache may answer the first query in a lower one, which then holds for the connection (RFC 8210 section 7).
    version: u8,
    state: Option<State>,
    /// As of the last End of Data.
    pub(super) table: RoaTable,
    pub(super) timing: Timing,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    pub(super) fn new(socket: S, most_roas: usize) -> Self {
        Connection {
            socket: WithoutNotify::new(socket),
            most_roas,
            version: VERSION,
            state: None,
            table: RoaTable::default(),
            timing: Timing::default(),
        }
    }

    pub(super) fn serial(&self) -> u32 {
        self.state.map_or(0, |it| it.serial().into())
    }

    /// Waits for a Serial Notify, or for `longest`.
    pub(super) async fn await_news(&mut self, longest: Duration) -> io::Result<()> {
        if self.socket.notified.is_some_and(|it| it != self.serial()) {
            return Ok(());
        }
        let next = std::future::poll_fn(|context| self.socket.poll_next(context));
        match timeout(longest, next).await.ok().transpose()? {
            None | Some(Next::SerialNotify) => Ok(()),
            Some(Next::Other) => Err(io::Error::new(
                ErrorKind::ConnectionAborted,
                "it sent a PDU that answers no query",
            )),
        }
    }

    /// Brings `table` up to date: the first time by a Reset Query, and then by Serial Queries.
    pub(super) async fn query(&mut self) -> io::Result<()> {
        self.socket.notified = None;
        let refusal = std::cell::OnceCell::new();
        let target = Draft {
            table: self.table.clone(),
            timing: self.timing,
            is_whole: false,
            most_roas: self.most_roas,
            refusal: &refusal,
        };
        let mut client =
            Client::with_initial_version(self.version, &mut self.socket, target, self.state);
        let outcome = within(EXCHANGE_TIME, client.step()).await;
        outcome.map_err(|error| refusal.get().cloned().map_or(error, io::Error::other))?;
        let (state, draft) = (client.state(), client.into_target());
        if !draft.is_whole && state.map(|it| it.session()) != self.state.map(|it| it.session()) {
            return Err(io::Error::other("it sent the changes of another session"));
        }
        self.version = self.version.min(self.socket.version());
        (self.state, self.table, self.timing) = (state, draft.table, draft.timing);
        Ok(())
    }
}

/// A cache's whole response with these ROAs.
pub(super) fn response(roas: impl Iterator<Item = Roa>, serial: u32, expire: u32) -> Vec<u8> {
    let (state, flags) = (
        State::from_parts(0, serial.into()),
        Action::Announce.into_flags(),
    );
    let mut out = pdu::CacheResponse::new(VERSION, state).as_ref().to_vec();
    for roa in roas {
        let (length, most, asn) = (roa.prefix.len(), roa.max_length, roa.asn.into());
        match roa.prefix.address() {
            IpAddr::V4(it) => {
                out.extend(pdu::Ipv4Prefix::new(VERSION, flags, length, most, it, asn).as_ref())
            }
            IpAddr::V6(it) => {
                out.extend(pdu::Ipv6Prefix::new(VERSION, flags, length, most, it, asn).as_ref())
            }
        }
    }
    let timing = Timing {
        expire,
        ..Timing::default()
    };
    out.extend(pdu::EndOfDataV1::new(VERSION, state, timing).as_ref());
    out
}

/// The serial number of such a response. Only the three intervals follow it.
pub(super) fn serial_of(response: &[u8]) -> Option<u32> {
    let (_, words) = response.as_rchunks();
    words.iter().copied().nth_back(3).map(u32::from_be_bytes)
}

/// The table while an answer is being read.
#[derive(Clone)]
struct Draft<'a> {
    table: RoaTable,
    timing: Timing,
    /// The answer has all ROAs, and not only changes.
    is_whole: bool,
    most_roas: usize,
    refusal: &'a std::cell::OnceCell<String>,
}

impl PayloadTarget for Draft<'_> {
    type Update = Self;

    fn start(&mut self, is_whole: bool) -> Self {
        let table = Some(std::mem::take(&mut self.table)).filter(|_| !is_whole);
        let table = table.unwrap_or_default();
        Draft {
            table,
            is_whole,
            ..*self
        }
    }

    fn apply(&mut self, update: Self, timing: Timing) -> Result<(), PayloadError> {
        *self = Draft { timing, ..update };
        Ok(())
    }
}

impl PayloadUpdate for Draft<'_> {
    fn push_update(&mut self, action: Action, payload: Payload) -> Result<(), PayloadError> {
        let Payload::Origin(origin) = payload else {
            return Ok(());
        };
        let prefix = bgp::Prefix::new(origin.prefix.addr(), origin.prefix.prefix_len());
        let roa = Roa {
            prefix: prefix.ok_or(PayloadError::Corrupt)?,
            max_length: origin.prefix.resolved_max_len(),
            asn: origin.asn.into_u32(),
        };
        let (reason, code) = match self.table.update(roa, action.is_announce()) {
            Ok(()) if self.table.count() <= self.most_roas => return Ok(()),
            Ok(()) => (
                super::roas::too_many(self.most_roas),
                PayloadError::Internal,
            ),
            Err(it @ RoaError::Duplicate(_)) => (it.to_string(), PayloadError::DuplicateAnnounce),
            Err(it @ RoaError::Unknown(_)) => (it.to_string(), PayloadError::UnknownWithdraw),
            Err(it @ RoaError::Crowded(_)) => (it.to_string(), PayloadError::Internal),
        };
        _ = self.refusal.set(reason);
        Err(code)
    }
}

/// A panic would end this node, and then each that takes its place (I13).
async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    let guarded = std::future::poll_fn(|context| {
        guard::run(|| work.as_mut().poll(context)).unwrap_or_else(|bug| {
            Poll::Ready(Err(io::Error::other(format!("its answer caused {bug}"))))
        })
    });
    timeout(limit, guarded).await?
}

/// Whether a cache that works could fail like this: as it restarts, or on a faulty path.
pub(super) fn may_be_transient(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, Other, QuotaExceeded};
    !matches!(error.kind(), InvalidData | QuotaExceeded | Other)
}

/// What the operator is told.
pub(super) fn describe(error: &io::Error) -> String {
    let text = error.to_string();
    match (error.kind(), text.strip_prefix("server reported error ")) {
        (ErrorKind::TimedOut, _) => "it did not answer in time".to_owned(),
        (ErrorKind::ConnectionRefused, _) => "it refuses connections".to_owned(),
        (ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe, _) => {
            "it closed the connection".to_owned()
        }
        (_, Some("2")) => "it has no data yet".to_owned(),
        (_, Some(code)) => format!("it sent an Error Report with code {code}"),
        (ErrorKind::InvalidData | ErrorKind::QuotaExceeded, _) => {
            format!("what it sent is not RTR version {VERSION}: {text}")
        }
        _ if text.is_empty() => "it sent a malformed ROA".to_owned(),
        _ => text,
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn pdu(kind: u8, session: u8, body: &[u8]) -> Vec<u8> {
        [&[1, kind, 0, session, 0, 0, 0, 8 + body.len() as u8], body].concat()
    }

    /// A ROA is its flags, the third byte of its prefix, and its longest length.
    fn answer(session: u8, roas: &[[u8; 3]]) -> Vec<u8> {
        let roa = |&[flags, net, most]: &[u8; 3]| {
            pdu(4, 0, &[flags, 24, most, 0, 10, 0, net, 0, 0, 0, 0, 1])
        };
        let all = [pdu(3, session, &[])]
            .into_iter()
            .chain(roas.iter().map(roa));
        all.chain([pdu(7, session, &[1; 16])]).flatten().collect()
    }

    /// What a second query gives, and how many ROAs are left, if the cache answers it with `bytes` and falls silent.
    async fn after_two_roas(bytes: &[u8]) -> (Result<(), String>, usize) {
        let (ours, mut theirs) = tokio::io::duplex(1 << 20);
        let first = answer(1, &[[1, 1, 24], [1, 2, 24]]);
        theirs.write_all(&[&first, bytes].concat()).await.unwrap();
        let mut connection = Connection::new(ours, 3);
        connection.query().await.unwrap();
        let outcome = connection.query().await.map_err(|it| describe(&it));
        (outcome, connection.table.count())
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_counts_whole_or_not_at_all() {
        let (new, gone) = ([1, 3, 24], [0, 1, 24]);
        assert_eq!(after_two_roas(&answer(1, &[new])).await, (Ok(()), 3));
        let after_reset = [pdu(8, 0, &[]), answer(2, &[new])].concat();
        assert_eq!(after_two_roas(&after_reset).await, (Ok(()), 1));
        for (bytes, reason) in [
            (answer(1, &[new, new]), "10.0.3.0/24 twice"),
            (answer(1, &[gone, gone]), "had not announced"),
            (answer(1, &[gone, [1, 4, 23]]), "malformed ROA"),
            (answer(1, &[new, [1, 4, 24]]), "more than 3 ROAs"),
            (answer(2, &[gone]), "another session"),
            (answer(1, &[gone])[..30].to_vec(), "did not answer in time"),
            (pdu(10, 2, &[0; 8]), "no data yet"),
            (b"HTTP/1.1 400 Bad Request\r\n".to_vec(), "is not RTR"),
        ] {
            let (outcome, count) = after_two_roas(&bytes).await;
            assert!(outcome.clone().unwrap_err().contains(reason), "{outcome:?}");
            assert_eq!(count, 2);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_serial_notify_may_come_before_any_pdu_and_is_not_lost() {
        let (whole, refresh) = (answer(1, &[[1, 1, 24]]), Duration::from_secs(30));
        for (at, serial, is_news) in [
            (0, 1, false),
            (0, 2, true),
            (8, 2, true),
            (28, 2, true),
            (52, 2, true),
        ] {
            let (ours, mut theirs) = tokio::io::duplex(9);
            let bytes = [&whole[..at], &pdu(0, 1, &[serial; 4]), &whole[at..]].concat();
            let (mut connection, began) = (Connection::new(ours, 3), tokio::time::Instant::now());
            let follow = async {
                connection.query().await?;
                connection.await_news(refresh).await
            };
            tokio::try_join!(theirs.write_all(&bytes), follow).unwrap();
            assert_eq!(
                (connection.table.count(), began.elapsed() < refresh),
                (1, is_news)
            );
        }
    }

    /// Bug 1581.
    #[tokio::test(start_paused = true)]
    async fn a_cache_that_has_answered_in_version_0_is_asked_in_that() {
        let (ours, mut theirs) = tokio::io::duplex(1 << 10);
        let empty = [pdu(3, 1, &[]), pdu(7, 1, &[1; 4])].map(|it| [&[0], &it[1..]].concat());
        theirs.write_all(&empty.concat().repeat(2)).await.unwrap();
        let mut connection = Connection::new(ours, 3);
        for (version, query_bytes) in [(1, 8), (0, 12)] {
            connection.query().await.unwrap();
            let mut query = vec![0; query_bytes];
            theirs.read_exact(&mut query).await.unwrap();
            assert_eq!(query[0], version);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_damaged_answer_causes_no_bug() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let mut bytes = answer(1, &[[1, 3, 24], [0, 1, 24]]);
            for _ in 0..2 {
                let at = rng.random_range(0..bytes.len());
                bytes[at] = rng.random::<u8>() >> rng.random_range(0..6);
            }
            if let (Err(reason), count) = after_two_roas(&bytes).await {
                assert!(count == 2 && !reason.contains("caused"), "{reason}");
            }
        }
    }
}
