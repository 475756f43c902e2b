//! The router's end of one connection to an RPKI cache (RFC 8210).
//!
//! A cache is trusted for its ROAs and for nothing else, so each exchange is bounded in time and memory (P6).

mod pdu;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use rib::roas_and_costs::{Roa, RoaError, RoaTable};

pub use self::pdu::{EndOfData, response, serial_of};
use self::pdu::{Pdu, VERSION, code};

/// For the first PDU of an answer.
const RESPONSE_TIME: Duration = Duration::from_secs(10);
/// For all of it. A million ROAs take this long at 6 Mbit/s.
const EXCHANGE_TIME: Duration = Duration::from_secs(30);
/// However often a cache notifies us.
const LEAST_QUERY_GAP: Duration = Duration::from_millis(50);
const LEAST_REFRESH: Duration = Duration::from_secs(1);
/// RFC 8210 section 6.
const EXPIRE_S: std::ops::RangeInclusive<u32> = 600..=172_800;

/// Why a connection must end, as the operator is told.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// An answer is overdue.
    #[error("it did not answer in time")]
    Timeout,
    /// A cache that is restarting or shutting down may do this.
    #[error("it sent a PDU that answers no query")]
    Unsolicited,
    /// An Error Report with code 2.
    #[error("it has no data yet")]
    NoData,
    /// Any other Error Report.
    #[error("it sent an Error Report with code {0}")]
    ErrorReport(u16),
    /// A PDU cannot be read, or is out of place.
    #[error("what it sent is not RTR version {VERSION}: {0}")]
    NotRtr(String),
    /// The lengths of a Prefix PDU are impossible.
    #[error("it sent a malformed ROA")]
    MalformedRoa,
    /// A change does not fit the table.
    #[error(transparent)]
    Roa(#[from] RoaError),
    /// It has more ROAs than this.
    #[error("{}", crate::roas::too_many(*.0))]
    TooMany(usize),
    /// The Session ID changed without a Cache Reset.
    #[error("it sent the changes of another session")]
    OtherSession,
    /// The guard has caught a bug of ours (I13).
    #[error("its answer caused {0}")]
    Bug(String),
}

impl Failure {
    /// The code of our Error Report, if one is due.
    fn code(&self) -> Option<u16> {
        match self {
            Self::Timeout | Self::Unsolicited | Self::NoData | Self::ErrorReport(_) => None,
            Self::NotRtr(_) | Self::MalformedRoa | Self::OtherSession => Some(code::CORRUPT_DATA),
            Self::Roa(RoaError::Duplicate(_)) => Some(code::DUPLICATE_ANNOUNCEMENT),
            Self::Roa(RoaError::Unknown(_)) => Some(code::UNKNOWN_WITHDRAWAL),
            Self::Roa(RoaError::Crowded(_)) | Self::TooMany(_) | Self::Bug(_) => {
                Some(code::INTERNAL_ERROR)
            }
        }
    }
}

enum State {
    /// The next query is due at this time.
    Idle(Instant),
    Queried,
    /// The table as the answer leaves it. An answer counts whole or not at all.
    Receiving(RoaTable),
}

/// Keeps a copy of one cache's ROAs.
///
/// Its caller polls, sends the [output](Client::take_output), and waits for [input](Client::receive) or the
/// [timer](Client::next_timer). A failure ends the connection.
pub struct Client {
    most_roas: usize,
    longest_refresh: Duration,
    /// A cache may answer the first query in a lower one than ours, which then holds (RFC 8210 section 7).
    agreed_version: Option<u8>,
    state: State,
    queried_at: Instant,
    /// None until the first, and after a Cache Reset.
    last_end: Option<EndOfData>,
    /// The serial number in the last Serial Notify since the query.
    notified: Option<u32>,
    input: Vec<u8>,
    output: Vec<u8>,
    /// As of the last End of Data.
    pub table: RoaTable,
}

impl Client {
    /// The cache is queried at least every `longest_refresh`, so that one which hangs is noticed.
    pub fn new(most_roas: usize, longest_refresh: Duration, now: Instant) -> Client {
        Client {
            most_roas,
            longest_refresh,
            agreed_version: None,
            state: State::Idle(now),
            queried_at: now,
            last_end: None,
            notified: None,
            input: Vec::new(),
            output: Vec::new(),
            table: RoaTable::default(),
        }
    }

    /// Takes bytes from the cache. They are kept until the next poll.
    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// The bytes for the cache. After a failure, they may be an Error Report.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// When to poll even without input.
    pub fn next_timer(&self) -> Instant {
        match self.state {
            State::Idle(due) => due,
            State::Queried => self.queried_at + RESPONSE_TIME,
            State::Receiving(_) => self.queried_at + EXCHANGE_TIME,
        }
    }

    /// Returns an End of Data once `table` has been brought up to date, and None if it must wait.
    pub fn poll(&mut self, now: Instant) -> Result<Option<EndOfData>, Failure> {
        // A panic would end this node, and then each that takes its place (I13).
        let outcome = guard::run(|| self.advance(now));
        let outcome = outcome.unwrap_or_else(|bug| Err(Failure::Bug(bug.to_string())));
        if let Err(failure) = &outcome
            && let Some(code) = failure.code()
        {
            let version = self.version();
            pdu::encode_error_report(&mut self.output, version, code, &failure.to_string());
        }
        outcome
    }

    /// For how long the ROAs count if no cache works after this End of Data.
    pub fn lifetime(&self, end: EndOfData) -> Duration {
        let expire_s = end.expire_s.clamp(*EXPIRE_S.start(), *EXPIRE_S.end());
        Duration::from_secs(expire_s.into()).max(2 * self.refresh(end))
    }

    fn refresh(&self, end: EndOfData) -> Duration {
        let theirs = Duration::from_secs(end.refresh_s.into());
        theirs.max(LEAST_REFRESH).min(self.longest_refresh)
    }

    fn version(&self) -> u8 {
        self.agreed_version.unwrap_or(VERSION)
    }

    fn advance(&mut self, now: Instant) -> Result<Option<EndOfData>, Failure> {
        let (mut read, mut end) = (0, None);
        while end.is_none() {
            guard::progress();
            if matches!(self.state, State::Idle(due) if due <= now) {
                (self.queried_at, self.notified) = (now, None);
                self.query();
            }
            let Some((version, pdu, length)) = pdu::decode(&self.input[read..])? else {
                break;
            };
            read += length;
            end = self.handle(version, pdu, now)?;
        }
        self.input.drain(..read);
        if end.is_none() && self.next_timer() <= now {
            return Err(Failure::Timeout);
        }
        Ok(end)
    }

    fn query(&mut self) {
        let version = self.version();
        pdu::encode_query(&mut self.output, version, self.last_end);
        self.state = State::Queried;
    }

    fn handle(
        &mut self,
        version: u8,
        pdu: Pdu,
        now: Instant,
    ) -> Result<Option<EndOfData>, Failure> {
        match (&self.state, pdu) {
            // It may come at any time, and in any version (RFC 8210 sections 5.2 and 7).
            (_, Pdu::SerialNotify(serial)) => {
                self.notified = Some(serial);
                if let State::Idle(due) = &mut self.state {
                    *due = (*due).min(self.queried_at + LEAST_QUERY_GAP);
                }
            }
            (State::Idle(_), _) => return Err(Failure::Unsolicited),
            (State::Queried, Pdu::ErrorReport(code::UNSUPPORTED_VERSION))
                if self.agreed_version.is_none() && version < VERSION =>
            {
                self.agreed_version = Some(version);
                self.query();
            }
            (_, Pdu::ErrorReport(code::NO_DATA)) => return Err(Failure::NoData),
            (_, Pdu::ErrorReport(code)) => return Err(Failure::ErrorReport(code)),
            _ if version != self.agreed_version.unwrap_or(version.min(VERSION)) => {
                return Err(Failure::NotRtr(format!("a PDU has version {version}")));
            }
            (State::Queried, Pdu::CacheReset) if self.last_end.is_some() => {
                self.last_end = None;
                self.query();
            }
            (State::Queried, Pdu::CacheResponse) => {
                self.agreed_version = Some(version);
                let table = self.last_end.map(|_| self.table.clone());
                self.state = State::Receiving(table.unwrap_or_default());
            }
            (_, Pdu::Announce(roa)) => self.update(roa, true)?,
            (_, Pdu::Withdraw(roa)) => self.update(roa, false)?,
            (State::Receiving(_), Pdu::Ignored) => {}
            (_, Pdu::EndOfData(end)) => return self.finish(end, now).map(|()| Some(end)),
            _ => return Err(out_of_place()),
        }
        Ok(None)
    }

    fn update(&mut self, roa: Roa, is_announced: bool) -> Result<(), Failure> {
        let State::Receiving(table) = &mut self.state else {
            return Err(out_of_place());
        };
        table.update(roa, is_announced)?;
        match table.count() <= self.most_roas {
            true => Ok(()),
            false => Err(Failure::TooMany(self.most_roas)),
        }
    }

    fn finish(&mut self, end: EndOfData, now: Instant) -> Result<(), Failure> {
        let due = match self.notified.is_some_and(|serial| serial != end.serial) {
            true => self.queried_at + LEAST_QUERY_GAP,
            false => now + self.refresh(end),
        };
        let State::Receiving(table) = std::mem::replace(&mut self.state, State::Idle(due)) else {
            return Err(out_of_place());
        };
        if self
            .last_end
            .is_some_and(|last| last.session != end.session)
        {
            return Err(Failure::OtherSession);
        }
        (self.table, self.last_end) = (table, Some(end));
        Ok(())
    }
}

fn out_of_place() -> Failure {
    Failure::NotRtr("its PDUs are out of order".to_owned())
}
