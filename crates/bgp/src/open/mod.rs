//! OPEN (RFC 4271 section 4.2), and what two of them add up to.
//!
//! Decoding checks only the form of the message. Whether the peer is acceptable is for
//! [`negotiate`] to say.

mod agreement;
mod capabilities;
mod restart;

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use self::capabilities::Offers;
pub use self::{
    agreement::{Agreement, ExpectedAs, negotiate, we_win_collision},
    capabilities::{Capabilities, Relation},
    restart::{GracefulRestart, LongLived},
};
use crate::{
    Notification, Reader,
    dialect::AS_TRANS,
    message::{Kind, frame},
    notification::OpenError,
};

const VERSION: u8 = 4;
const CAPABILITIES_PARAMETER: u8 = 2;
/// In place of the first parameter's type, says that all lengths take two bytes (RFC 9072).
const EXTENDED_PARAMETERS: u8 = 255;

/// An OPEN message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The sender's AS, from the four-byte capability if there is one.
    pub asn: u32,
    /// The hold time that it proposes, in seconds.
    pub hold_time: u16,
    /// Its BGP identifier.
    pub router_id: Ipv4Addr,
    /// What it can do.
    pub capabilities: Capabilities,
}

impl Open {
    /// The whole message.
    pub fn encode(&self) -> Vec<u8> {
        let mut body = vec![VERSION];
        body.extend(u16::try_from(self.asn).unwrap_or(AS_TRANS).to_be_bytes());
        body.extend(self.hold_time.to_be_bytes());
        body.extend(self.router_id.octets());
        let capabilities = self.capabilities.encode(self.asn);
        match capabilities.len() as u16 {
            0 => body.push(0),
            len @ ..=253 => body.extend([len as u8 + 2, CAPABILITIES_PARAMETER, len as u8]),
            len => {
                body.extend([u8::MAX, EXTENDED_PARAMETERS]);
                body.extend((len + 3).to_be_bytes());
                body.push(CAPABILITIES_PARAMETER);
                body.extend(len.to_be_bytes());
            }
        }
        body.extend(capabilities);
        frame(Kind::Open, &body)
    }

    pub(crate) fn decode(body: &[u8]) -> Result<Open, Notification> {
        let mut reader = Reader::new(body);
        if reader.u8() != Some(VERSION) {
            return Err(OpenError::Version.with(&[0, VERSION]));
        }
        let short_asn = reader.u16().ok_or_else(malformed)?;
        let hold_time = reader.u16().ok_or_else(malformed)?;
        let router_id = reader.u32().ok_or_else(malformed)?.into();
        let mut offers = Offers::default();
        for (kind, value) in parameters(reader).ok_or_else(malformed)? {
            if kind != CAPABILITIES_PARAMETER {
                return Err(OpenError::Parameter.with(&[]));
            }
            offers.read(value).ok_or_else(malformed)?;
        }
        let (capabilities, long_asn) = offers.finish();
        Ok(Open {
            asn: long_asn.unwrap_or(short_asn.into()),
            hold_time,
            router_id,
            capabilities,
        })
    }
}

fn malformed() -> Notification {
    OpenError::Malformed.with(&[])
}

/// The type and value of each optional parameter.
fn parameters(mut reader: Reader<'_>) -> Option<Vec<(u8, &[u8])>> {
    let mut total = usize::from(reader.u8()?);
    let extended = total != 0 && reader.rest().first() == Some(&EXTENDED_PARAMETERS);
    if extended {
        reader.u8()?;
        total = reader.u16()?.into();
    }
    if total != reader.rest().len() {
        return None;
    }
    let mut parameters = Vec::new();
    while let Some(kind) = reader.u8() {
        let len = if extended {
            reader.u16()?.into()
        } else {
            reader.u8()?.into()
        };
        parameters.push((kind, reader.bytes(len)?));
    }
    Some(parameters)
}
