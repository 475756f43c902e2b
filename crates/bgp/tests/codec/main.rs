//! The codec, from outside. Messages are spelled out in hex, so that no test leans on the encoder
//! to say what the decoder should see.

mod corpus;
mod counts;
mod encoding;
mod flowspec;
mod messages;
mod reuse;
mod rfc6793;
mod rfc7606;
mod round_trips;
mod services;
mod vpn;

use stratus_bgp::*;

/// A peer in our AS with both families and four-byte AS numbers.
const INTERNAL: Dialect = Dialect {
    families: Families::UNICAST,
    four_byte_as: true,
    max_message: MAX_MESSAGE,
    accepts_extended: false,
    add_path_in: Families::NONE,
    add_path_out: Families::NONE,
    extended_next_hop: Families::NONE,
    most_labels: ByFamily::all(0),
    enhanced_refresh: false,
    takes_stale: false,
    is_over_ipv6: false,
    has_block_in_key: false,
    ambiguous_labels: AmbiguousLabels::Refuse,
    external: false,
};
const TWO_BYTE: Dialect = Dialect {
    four_byte_as: false,
    ..INTERNAL
};

const ORIGIN: &str = "400101 00";
const AS_PATH: &str = "400206 0201 0000fbf4";
const NEXT_HOP: &str = "400304 c0000201";
/// 10.1.2.0/24.
const NLRI: &str = "18 0a0102";
const IPV6_NEXT_HOP: &str = "20010db8 00000000 00000000 00000001";

fn hex(text: &str) -> Vec<u8> {
    let digits = text.split_whitespace().collect::<String>();
    (0..digits.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap())
        .collect()
}

fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [
        &[0xff; 16][..],
        &(19 + body.len() as u16).to_be_bytes(),
        &[kind],
        body,
    ]
    .concat()
}

fn update(withdrawn: &str, attributes: &[&str], nlri: &str) -> Vec<u8> {
    let counted = |field: Vec<u8>| [&(field.len() as u16).to_be_bytes()[..], &field].concat();
    message(
        2,
        &[
            counted(hex(withdrawn)),
            counted(hex(&attributes.join(" "))),
            hex(nlri),
        ]
        .concat(),
    )
}

fn route(text: &str) -> Nlri {
    text.parse::<Prefix>().unwrap().into()
}

/// What a stream of UPDATEs said.
#[derive(Debug, Default, PartialEq)]
struct Heard {
    withdrawn: Vec<Nlri>,
    announced: Vec<(Nlri, Vec<u8>)>,
    faults: Vec<Fault>,
    end_of_rib: Option<Family>,
}

impl Heard {
    fn attributes(&self) -> Attributes {
        Attributes::parse(&self.announced[0].1).unwrap()
    }
}

/// The error is the NOTIFICATION's code and subcode.
fn hear(mut stream: &[u8], dialect: &Dialect) -> Result<Heard, (u8, u8)> {
    let codes = |error: Notification| (error.code, error.subcode);
    let (mut decoder, mut heard) = (Decoder::default(), Heard::default());
    while let Some(len) = message_len(stream, dialect.max_received()).map_err(codes)? {
        if let Message::Update(update) = decoder.decode(&stream[..len], dialect).map_err(codes)? {
            heard
                .withdrawn
                .extend(update.withdrawn().flat_map(WireRoutes::unicast));
            heard.faults.extend(&update.faults);
            heard.end_of_rib = update.end_of_rib;
            for (attrs, routes) in update.announced() {
                heard
                    .announced
                    .extend(routes.unicast().map(|route| (route, attrs.to_vec())));
            }
        }
        stream = &stream[len..];
    }
    assert!(stream.is_empty());
    Ok(heard)
}

fn announce(attrs: &[u8], routes: &[Nlri], dialect: &Dialect) -> Result<Vec<u8>, Unsendable> {
    let mut out = Vec::new();
    write_announcements(&mut out, attrs, routes, dialect).map(|()| out)
}
