//! The format in which one cluster hands its live sessions to another, of any release.
//!
//! `handover.proto` is the specification. This crate depends on no other of ours, so that no change
//! of their types can change it.

pub mod facts;

use std::str::FromStr;

#[allow(missing_docs, clippy::large_enum_variant)]
mod messages {
    include!(concat!(env!("OUT_DIR"), "/handover.rs"));
}

pub use messages::*;
pub use prost::Message;

/// The name by which TLS tells these connections from the links between nodes.
pub const ALPN: &[u8] = b"stratus-handover";
/// No request or reply is longer.
pub const LONGEST_MESSAGE_BYTES: usize = 1 << 30;
/// The names in a `requires` list that this release understands. All of the first format needs none.
const FEATURES: &[&str] = &[EARLIER_UPDATES, FLOWSPEC_SPARE_BITS, FLOWSPEC_TERMS, TCP_AO];
/// The feature of [`Run::earlier_updates`].
pub const EARLIER_UPDATES: &str = "earlier-updates";
/// The peer has set bits after a prefix in a flowspec rule, and the rule is held without them.
/// A release that keeps such bits would miss the rule's withdrawal.
pub const FLOWSPEC_SPARE_BITS: &str = "flowspec-spare-bits";
/// The same for reserved bits in a rule's operators or values, and for values wider than their field.
pub const FLOWSPEC_TERMS: &str = "flowspec-terms";
/// The feature of [`Connection::ao_key`].
pub const TCP_AO: &str = "tcp-ao";

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// It may.
    #[error("{0}")]
    Failed(String),
}

/// The outcome of a request.
pub type Result<T> = std::result::Result<T, Error>;

/// An error after which asking again will not help.
pub fn refused(why: impl ToString) -> Error {
    Error::Refused(why.to_string())
}

/// One after which it may.
pub fn failed(why: impl ToString) -> Error {
    Error::Failed(why.to_string())
}

impl From<prost::DecodeError> for Error {
    fn from(error: prost::DecodeError) -> Error {
        refused(error)
    }
}

/// Refuses a `requires` list that names a feature which this release lacks.
pub fn require(features: &[String]) -> Result<()> {
    match features.iter().find(|it| !FEATURES.contains(&it.as_str())) {
        Some(feature) => Err(refused(format!("this release cannot carry {feature:?}"))),
        None => Ok(()),
    }
}

/// Reads an address, or a route's name.
pub fn parse<T: FromStr>(text: &str) -> Result<T> {
    (text.parse()).map_err(|_| refused(format!("this release cannot read {text:?}")))
}

/// Reads a number that the schema has no type short enough for.
pub fn narrow<T: TryFrom<u32>>(number: u32) -> Result<T> {
    T::try_from(number).map_err(|_| refused(format!("{number} is too large for its field")))
}

impl From<Result<Reply>> for Reply {
    fn from(outcome: Result<Reply>) -> Reply {
        let mut reply = Reply::default();
        match outcome {
            Ok(answer) => return answer,
            Err(Error::Refused(why)) => reply.refusal = Some(why),
            Err(Error::Failed(why)) => reply.failure = Some(why),
        }
        reply
    }
}

impl Reply {
    /// The outcome that `node` has put into it.
    pub fn into_result(self, node: &str) -> Result<Reply> {
        match (&self.refusal, &self.failure) {
            (Some(why), _) => Err(refused(format!("{node}: {why}"))),
            (_, Some(why)) => Err(failed(format!("{node}: {why}"))),
            _ => Ok(self),
        }
    }
}

/// The placement under which these replies speak for a whole cluster, if they do.
pub fn placement_of(replies: &[Reply]) -> Result<u64> {
    let shares = || replies.iter().flat_map(|it| &it.shares);
    let is_whole = |first: &&Share| {
        shares().all(|it| it.placement == first.placement)
            && shares().map(|it| it.part).sum::<u32>() == first.whole
    };
    let first = shares().next().filter(is_whole);
    (first.map(|it| it.placement)).ok_or_else(|| failed("work is moving between nodes"))
}

#[test]
fn an_unknown_field_is_skipped_unless_it_is_required() {
    let later = |requires: &[&str]| {
        let requires = requires.iter().map(|it| it.to_string()).collect();
        let mut bytes = Session {
            requires,
            moves: 3,
            ..Session::default()
        }
        .encode_to_vec();
        prost::encoding::string::encode(999, &"a key chain".to_owned(), &mut bytes);
        let session = Session::decode(&bytes[..])?;
        require(&session.requires).map(|()| session.moves)
    };
    assert_eq!(later(&[]), Ok(3));
    assert_eq!(
        later(&["quic"]),
        Err(refused("this release cannot carry \"quic\""))
    );
}
