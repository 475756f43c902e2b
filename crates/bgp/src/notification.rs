//! NOTIFICATION (RFC 4271 section 4.5): the last message of a session, and our error type.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    HEADER_LEN, MAX_MESSAGE,
    message::{Kind, frame},
};

const HEADER_ERROR: u8 = 1;
const OPEN_ERROR: u8 = 2;
const UPDATE_ERROR: u8 = 3;
const HOLD_TIMER_EXPIRED: u8 = 4;
const FSM_ERROR: u8 = 5;
const CEASE: u8 = 6;
const REFRESH_ERROR: u8 = 7;
const SEND_HOLD_TIMER_EXPIRED: u8 = 8;

/// As much data as fits a message that any peer accepts.
const MAX_DATA: usize = MAX_MESSAGE - HEADER_LEN - 2;

/// Why a session ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notification {
    /// The kind of error.
    pub code: u8,
    /// The error, or zero.
    pub subcode: u8,
    /// Depends on the error; often the bytes at fault.
    pub data: Vec<u8>,
}

/// Reasons to end a session that are not errors (RFC 4486).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cease {
    /// The peer announced more than it may.
    MaxPrefixes = 1,
    /// The operator shut the session down.
    Shutdown = 2,
    /// The peer is no longer in the configuration.
    Deconfigured = 3,
    /// The operator reset the session.
    Reset = 4,
    /// The peer may not connect at present.
    Rejected = 5,
    /// The session's configuration changed.
    ConfigurationChange = 6,
    /// Another connection with the same peer is kept.
    Collision = 7,
    /// The session costs more than we can spare.
    OutOfResources = 8,
    /// Neither side is to keep the other's routes. The data is the reason's NOTIFICATION (RFC 8538).
    HardReset = 9,
    /// BFD has found the path dead (RFC 9384).
    BfdDown = 10,
}

#[derive(Clone, Copy)]
pub(crate) enum HeaderError {
    NotSynchronised = 1,
    BadLength = 2,
    BadType = 3,
}

/// Reasons to refuse an OPEN (RFC 4271 section 6.2).
#[derive(Clone, Copy, Debug)]
pub enum OpenError {
    /// It cannot be read.
    Malformed = 0,
    /// It is not BGP-4.
    Version = 1,
    /// Its AS is not the one expected.
    PeerAs = 2,
    /// Its router id is zero, or ours.
    Identifier = 3,
    /// It has a parameter other than capabilities.
    Parameter = 4,
    /// Its hold time is 1 or 2 seconds.
    HoldTime = 6,
    /// It lacks a capability that we need (RFC 5492).
    Capability = 7,
    /// Its role does not fit ours (RFC 9234).
    RoleMismatch = 11,
}

#[derive(Clone, Copy)]
pub(crate) enum UpdateError {
    AttributeList = 1,
    UnknownWellKnown = 2,
    Flags = 4,
    Length = 5,
    Origin = 6,
    OptionalAttribute = 9,
    Network = 10,
    AsPath = 11,
}

impl HeaderError {
    pub(crate) fn with(self, data: &[u8]) -> Notification {
        Notification::new(HEADER_ERROR, self as u8, data)
    }
}

impl OpenError {
    /// The NOTIFICATION for it.
    pub fn with(self, data: &[u8]) -> Notification {
        Notification::new(OPEN_ERROR, self as u8, data)
    }
}

impl UpdateError {
    pub(crate) fn with(self, data: &[u8]) -> Notification {
        Notification::new(UPDATE_ERROR, self as u8, data)
    }
}

impl Notification {
    #[cold]
    fn new(code: u8, subcode: u8, data: &[u8]) -> Notification {
        Notification {
            code,
            subcode,
            data: data[..data.len().min(MAX_DATA)].to_vec(),
        }
    }

    /// The peer has been silent for the hold time.
    pub fn hold_timer_expired() -> Notification {
        Notification::new(HOLD_TIMER_EXPIRED, 0, &[])
    }

    /// The peer has read nothing for the send hold time (RFC 9687).
    pub fn send_hold_timer_expired() -> Notification {
        Notification::new(SEND_HOLD_TIMER_EXPIRED, 0, &[])
    }

    /// A message came at the wrong time: 1 in OpenSent, 2 in OpenConfirm, 3 in Established (RFC 6608).
    pub fn fsm_error(subcode: u8, unexpected: &crate::Message<'_>) -> Notification {
        Notification::new(FSM_ERROR, subcode, &[unexpected.kind() as u8])
    }

    /// We end the session for a reason of our own.
    pub fn cease(reason: Cease) -> Notification {
        Notification::new(CEASE, reason as u8, &[])
    }

    /// The same reason, for a peer that would otherwise keep our routes (RFC 8538 section 3).
    pub fn as_hard_reset(&self) -> Notification {
        let data = [&[self.code, self.subcode], &self.data[..]].concat();
        Notification::new(CEASE, Cease::HardReset as u8, &data)
    }

    /// Whether it ends graceful restart too.
    pub fn is_hard_reset(&self) -> bool {
        (self.code, self.subcode) == (CEASE, Cease::HardReset as u8)
    }

    /// Whether it refuses an OPEN for this reason.
    pub fn is(&self, error: OpenError) -> bool {
        (self.code, self.subcode) == (OPEN_ERROR, error as u8)
    }

    /// The operator ends the session, with up to 255 bytes of explanation (RFC 9003).
    pub fn shutdown(text: &str) -> Notification {
        Notification::explained(Cease::Shutdown, text)
    }

    /// The same, for a session that may come back at once.
    pub fn reset(text: &str) -> Notification {
        Notification::explained(Cease::Reset, text)
    }

    fn explained(reason: Cease, text: &str) -> Notification {
        let text = &text[..text.floor_char_boundary(u8::MAX.into())];
        let data = [&[text.len() as u8], text.as_bytes()].concat();
        Notification::new(CEASE, reason as u8, &data)
    }

    pub(crate) fn bad_refresh(message: &[u8]) -> Notification {
        Notification::new(REFRESH_ERROR, 1, message)
    }

    /// The operator's explanation, if there is a well-formed one (RFC 9003).
    pub fn text(&self) -> Option<&str> {
        let explained = [Cease::Shutdown as u8, Cease::Reset as u8].contains(&self.subcode);
        let (&len, rest) = self
            .data
            .split_first()
            .filter(|_| self.code == CEASE && explained)?;
        str::from_utf8(rest.get(..len.into())?)
            .ok()
            .filter(|text| !text.is_empty())
    }

    /// The whole message.
    pub fn encode(&self) -> Vec<u8> {
        let data = &self.data[..self.data.len().min(MAX_DATA)];
        frame(
            Kind::Notification,
            &[&[self.code, self.subcode], data].concat(),
        )
    }

    pub(crate) fn decode(body: &[u8]) -> Option<Notification> {
        let (&[code, subcode], data) = body.split_first_chunk()?;
        Some(Notification::new(code, subcode, data))
    }
}

fn code_name(code: u8) -> Option<&'static str> {
    Some(match code {
        HEADER_ERROR => "bad message header",
        OPEN_ERROR => "bad OPEN",
        UPDATE_ERROR => "bad UPDATE",
        HOLD_TIMER_EXPIRED => "hold timer expired",
        FSM_ERROR => "unexpected message",
        CEASE => "cease",
        REFRESH_ERROR => "bad ROUTE-REFRESH",
        SEND_HOLD_TIMER_EXPIRED => "send hold timer expired",
        _ => return None,
    })
}

fn subcode_name(code: u8, subcode: u8) -> Option<&'static str> {
    Some(match (code, subcode) {
        (HEADER_ERROR, 1) => "connection not synchronised",
        (HEADER_ERROR, 2) | (REFRESH_ERROR, 1) => "bad length",
        (HEADER_ERROR, 3) => "unknown type",
        (OPEN_ERROR, 1) => "unsupported version",
        (OPEN_ERROR, 2) => "wrong AS number",
        (OPEN_ERROR, 3) => "bad router id",
        (OPEN_ERROR, 4) => "unsupported optional parameter",
        (OPEN_ERROR, 6) => "unacceptable hold time",
        (OPEN_ERROR, 7) => "unsupported capability",
        (OPEN_ERROR, 11) => "roles do not match",
        (UPDATE_ERROR, 1) => "malformed attribute list",
        (UPDATE_ERROR, 2) => "unknown well-known attribute",
        (UPDATE_ERROR, 3) => "missing well-known attribute",
        (UPDATE_ERROR, 4) => "wrong attribute flags",
        (UPDATE_ERROR, 5) => "wrong attribute length",
        (UPDATE_ERROR, 6) => "invalid ORIGIN",
        (UPDATE_ERROR, 8) => "invalid NEXT_HOP",
        (UPDATE_ERROR, 9) => "malformed optional attribute",
        (UPDATE_ERROR, 10) => "malformed prefix",
        (UPDATE_ERROR, 11) => "malformed AS_PATH",
        (FSM_ERROR, 1) => "in OpenSent",
        (FSM_ERROR, 2) => "in OpenConfirm",
        (FSM_ERROR, 3) => "in Established",
        (CEASE, 1) => "too many prefixes",
        (CEASE, 2) => "administrative shutdown",
        (CEASE, 3) => "peer no longer configured",
        (CEASE, 4) => "administrative reset",
        (CEASE, 5) => "connection rejected",
        (CEASE, 6) => "configuration changed",
        (CEASE, 7) => "connection collision",
        (CEASE, 8) => "out of resources",
        (CEASE, 9) => "hard reset",
        (CEASE, 10) => "BFD is down",
        _ => return None,
    })
}

impl fmt::Display for Notification {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match code_name(self.code) {
            Some(name) => f.write_str(name)?,
            None => write!(f, "error {}", self.code)?,
        }
        match subcode_name(self.code, self.subcode) {
            Some(name) => write!(f, ": {name}")?,
            None if self.subcode != 0 => write!(f, ": subcode {}", self.subcode)?,
            None => {}
        }
        // One inside another is not shown, as a peer could nest thousands.
        if self.is_hard_reset()
            && let Some(reason) = Notification::decode(&self.data).filter(|it| !it.is_hard_reset())
        {
            write!(f, " ({reason})")?;
        }
        // Quoted with escapes, so that a peer cannot forge lines in our log.
        self.text().map_or(Ok(()), |text| write!(f, " {text:?}"))
    }
}

impl std::error::Error for Notification {}
