//! TCP-AO against the test vectors of RFC 9235.

use ao::{Algorithm, MasterKey, Stream, Streams};
use stratus_wire::Packet;

/// Its NIC has vouched for the checksum, so only the MAC can show damage.
fn frame(packet: &[u8]) -> Vec<u8> {
    let ether_type = if packet[0] >> 4 == 4 {
        [8, 0]
    } else {
        [0x86, 0xdd]
    };
    [&[2][..], &[0; 21], &ether_type, packet].concat()
}

#[test]
fn the_vectors_verify_and_nothing_that_differs_from_them_does() {
    let lines = include_str!("rfc9235.txt").lines();
    for line in lines.filter(|it| !it.starts_with('#')) {
        let [algorithm, covers, theirs, ours, hex] = Vec::from_iter(line.split(' '))[..] else {
            panic!("{line}");
        };
        let number = |hex| u32::from_str_radix(hex, 16).unwrap();
        let bytes = Vec::from_iter((0..hex.len() / 2).map(|at| number(&hex[2 * at..][..2]) as u8));
        let [theirs, ours] = [theirs, ours].map(|it| Stream::new(number(it)));
        let tcp_at = if bytes[0] >> 4 == 4 { 20 } else { 40 };
        let option_at = tcp_at + usize::from(bytes[tcp_at + 12] >> 4) * 4 - 16;
        let key = MasterKey {
            algorithm: (Algorithm::ALL.into_iter().find(|it| it.name() == algorithm)).unwrap(),
            send_id: bytes[option_at + 3],
            receive_id: bytes[option_at + 2],
            covers_options: covers.parse().unwrap(),
            secret: b"testvector".into(),
        };
        let verifies = |bytes: &[u8], key: &MasterKey, theirs| {
            Packet::in_frame(&frame(bytes))
                .is_some_and(|it| it.verify_ao(key, Streams { ours, theirs }))
        };
        assert!(verifies(&bytes, &key, theirs), "{line}");

        // The timestamps end where TCP-AO begins.
        let (checksum, timestamps) = (tcp_at + 16..tcp_at + 18, option_at - 8..option_at);
        let other_options = tcp_at + 20..timestamps.start;
        for at in (tcp_at..bytes.len()).filter(|it| !other_options.contains(it)) {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            let is_free = checksum.contains(&at) || timestamps.contains(&at) && !key.covers_options;
            assert_eq!(
                verifies(&damaged, &key, theirs),
                is_free,
                "byte {at} of {line}"
            );
        }
        let mut other = key.clone();
        other.covers_options ^= true;
        assert!(!verifies(&bytes, &other, theirs));
        let (is_syn, offset) = (bytes[tcp_at + 13] & 2 != 0, 1 << 32);
        assert_eq!(verifies(&bytes, &key, Stream { offset, ..theirs }), is_syn);
    }
}
