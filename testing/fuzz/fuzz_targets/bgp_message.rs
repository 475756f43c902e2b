//! Any message in any dialect. Whatever is accepted must also survive being sent on.
//!
//! The first byte picks the dialect and the second the type. The header is made here, so that the
//! fuzzer spends its time on the body.

#![no_main]

use bgp::{
    Attributes, Decoder, Dialect, ExpectedAs, Families, Family, Format, Message, Route, WireRoutes,
    with_format,
};
use libfuzzer_sys::fuzz_target;

fuzz_target!(|input: &[u8]| {
    let [choices, kind, body @ ..] = input else {
        return;
    };
    let dialect = dialect(*choices);
    let _ = bgp::message_len(body, dialect.max_message);
    let len = (bgp::HEADER_LEN + body.len()) as u16;
    let message = [&[0xff; 16][..], &len.to_be_bytes(), &[kind % 6], body].concat();
    match Decoder::default().decode(&message, &dialect) {
        Ok(Message::Update(update)) => {
            update
                .faults
                .iter()
                .for_each(|fault| drop(fault.to_string()));
            update
                .announced()
                .for_each(|(attrs, routes)| with_format!(routes.family(), F => send_on::<F>(attrs, routes, &dialect)));
        }
        Ok(Message::Open(open)) => {
            let ours = bgp::Open {
                asn: 1,
                ..open.clone()
            };
            let _ = (
                open.encode(),
                bgp::negotiate(&ours, &open, ExpectedAs::External(None)),
            );
        }
        Ok(Message::Notification(notification)) | Err(notification) => {
            assert!(
                notification.encode().len() <= bgp::MAX_MESSAGE,
                "{notification}"
            );
        }
        Ok(Message::Keepalive | Message::RouteRefresh(_)) => {}
    }
});

fn dialect(choices: u8) -> Dialect {
    let chosen = |bit: u8| choices >> bit & 1 == 1;
    let add_path = if chosen(0) {
        Families::ALL
    } else {
        Families::NONE
    };
    Dialect {
        families: if chosen(1) {
            Families::ALL
        } else {
            Families::only(Family::Ipv4)
        },
        four_byte_as: chosen(2),
        max_message: bgp::MAX_EXTENDED_MESSAGE,
        accepts_extended: true,
        add_path_in: add_path,
        add_path_out: add_path,
        extended_next_hop: if chosen(3) {
            Families::ALL
        } else {
            Families::NONE
        },
        most_labels: bgp::ByFamily::all(bgp::MOST_LABELS * u8::from(chosen(6))),
        enhanced_refresh: chosen(4),
        takes_stale: false,
        external: chosen(5),
        is_over_ipv6: false,
        has_block_in_key: false,
        ambiguous_labels: bgp::AmbiguousLabels::Refuse,
    }
}

fn send_on<F: Format>(attrs: &[u8], routes: WireRoutes<'_>, dialect: &Dialect) {
    let read = |routes: WireRoutes<'_>| Vec::from_iter(routes.read::<F>().map(|(route, _)| route));
    let all = read(routes);
    assert_eq!(all.len(), routes.len());
    assert_eq!(Attributes::parse(attrs).unwrap().to_bytes(), attrs);
    for four_byte_as in [true, false] {
        let dialect = Dialect {
            four_byte_as,
            ..*dialect
        };
        let (mut sent, mut decoder) = (Vec::new(), Decoder::default());
        if Route::announce(&mut sent, attrs, &all[..1], &dialect).is_err() {
            continue;
        }
        let Ok(Message::Update(heard)) = decoder.decode(&sent, &dialect) else {
            panic!("we sent what we would not accept");
        };
        let heard = heard
            .announced()
            .map(|(attrs, routes)| (attrs, read(routes)));
        assert_eq!(Vec::from_iter(heard), [(attrs, all[..1].to_vec())]);
    }
}
