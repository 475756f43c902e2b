//! An event as a syslog message (RFC 5424).

use std::net::Ipv4Addr;
use std::time::{Duration, UNIX_EPOCH};

use config::Facility;

use super::Event;

/// With its header, a message then fits one datagram in the least MTU of IPv6.
const LONGEST_TEXT_BYTES: usize = 1024;
/// Section 7.3.1: `sequenceId` starts again after this.
const LAST_SEQUENCE_ID: u64 = i32::MAX as u64;

/// The host is the router, whichever node sends. The number is in the text too, as servers commonly log only that.
pub fn message(event: &Event, number: u64, router_id: Ipv4Addr, facility: Facility) -> String {
    let priority = 8 * facility as u8 + event.severity as u8;
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(event.time_ms));
    let (kind, subject) = match event.peer {
        Some(peer) => ("peer", format!("{peer} on {}: ", event.node)),
        None => ("cluster", String::new()),
    };
    // A peer's shutdown message is part of the text.
    let mut text = (subject + &event.text).replace(char::is_control, " ");
    text.truncate(text.floor_char_boundary(LONGEST_TEXT_BYTES));
    let id = (number - 1) % LAST_SEQUENCE_ID + 1;
    format!(
        "<{priority}>1 {time} {router_id} stratus - {kind} [meta sequenceId=\"{id}\"] #{number} {text}"
    )
}

#[test]
fn a_peers_text_cannot_forge_a_message_or_overfill_one() {
    let event = Event {
        time_ms: 1_800_000_000_123,
        node: "n1".into(),
        peer: Some([192, 0, 2, 7].into()),
        text: "session ended: bye\n<0>1 ".to_owned() + &"é".repeat(2000),
        severity: super::Severity::Warning,
    };
    let text = message(
        &event,
        LAST_SEQUENCE_ID + 1,
        [192, 0, 2, 1].into(),
        Facility::Local7,
    );
    let head = "<188>1 2027-01-15T08:00:00.123Z 192.0.2.1 stratus - peer [meta sequenceId=\"1\"] \
        #2147483648 192.0.2.7 on n1: session ended: bye <0>1 éé";
    assert!(text.starts_with(head) && text.len() <= 1232, "{text}");
}
