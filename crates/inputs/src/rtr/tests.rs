use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const REFRESH: Duration = Duration::from_secs(30);

fn pdu(kind: u8, session: u8, body: &[u8]) -> Vec<u8> {
    [&[1, kind, 0, session, 0, 0, 0, 8 + body.len() as u8], body].concat()
}

/// A ROA is its flags, the third byte of its prefix, and its longest length.
fn answer(session: u8, roas: &[[u8; 3]]) -> Vec<u8> {
    answer_with_serial(session, 1, roas)
}

fn answer_with_serial(session: u8, serial: u8, roas: &[[u8; 3]]) -> Vec<u8> {
    let roa =
        |&[flags, net, most]: &[u8; 3]| pdu(4, 0, &[flags, 24, most, 0, 10, 0, net, 0, 0, 0, 0, 1]);
    let all = [pdu(3, session, &[])]
        .into_iter()
        .chain(roas.iter().map(roa));
    let end = pdu(7, session, &[[serial; 4], [1; 4], [1; 4], [1; 4]].concat());
    all.chain([end]).flatten().collect()
}

/// The cache answers the next query with `bytes`, and falls silent.
fn exchange(client: &mut Client, bytes: &[u8]) -> Result<(), String> {
    client.receive(bytes);
    while (client.poll(client.next_timer()))
        .map_err(|failure| failure.to_string())?
        .is_none()
    {}
    Ok(())
}

/// What a second query gives, and how many ROAs are left.
fn after_two_roas(bytes: &[u8]) -> (Result<(), String>, usize) {
    let mut client = Client::new(3, REFRESH, Instant::now());
    exchange(&mut client, &answer(1, &[[1, 1, 24], [1, 2, 24]])).unwrap();
    (exchange(&mut client, bytes), client.table.count())
}

#[test]
fn an_answer_counts_whole_or_not_at_all() {
    let (new, gone) = ([1, 3, 24], [0, 1, 24]);
    assert_eq!(after_two_roas(&answer(1, &[new])), (Ok(()), 3));
    let after_reset = [pdu(8, 0, &[]), answer(2, &[new])].concat();
    assert_eq!(after_two_roas(&after_reset), (Ok(()), 1));
    for (bytes, reason) in [
        (answer(1, &[new, new]), "10.0.3.0/24 twice"),
        (answer(1, &[gone, gone]), "had not announced"),
        (answer(1, &[gone, [1, 4, 23]]), "malformed ROA"),
        (answer(1, &[new, [1, 4, 24]]), "more than 3 ROAs"),
        (answer(2, &[gone]), "another session"),
        (answer(1, &[gone])[..30].to_vec(), "did not answer in time"),
        (answer(1, &[gone])[8..].to_vec(), "out of order"),
        (pdu(8, 0, &[]).repeat(2), "out of order"),
        (pdu(10, 2, &[0; 8]), "no data yet"),
        (b"HTTP/1.1 400 Bad Request\r\n".to_vec(), "is not RTR"),
    ] {
        let (outcome, count) = after_two_roas(&bytes);
        assert!(outcome.clone().unwrap_err().contains(reason), "{outcome:?}");
        assert_eq!(count, 2);
    }
}

#[test]
fn a_refused_roa_is_reported_to_the_cache_and_its_own_report_is_not() {
    let duplicate = answer(1, &[[1, 1, 24]; 2]);
    for (bytes, report) in [
        (duplicate, Some([1, 10, 0, 7])),
        (pdu(10, 1, &[0; 8]), None),
    ] {
        let mut client = Client::new(3, REFRESH, Instant::now());
        exchange(&mut client, &bytes).unwrap_err();
        let after_query = client.take_output().split_off(8);
        assert_eq!(after_query.first_chunk().copied(), report);
    }
}

#[test]
fn a_serial_notify_may_come_before_any_pdu_and_is_not_lost() {
    let whole = answer(1, &[[1, 1, 24]]);
    for (at, serial, is_news) in [
        (0, 1, false),
        (0, 2, true),
        (8, 2, true),
        (28, 2, true),
        (52, 2, true),
    ] {
        let now = Instant::now();
        let mut client = Client::new(3, REFRESH, now);
        for byte in [&whole[..at], &pdu(0, 1, &[serial; 4]), &whole[at..]].concat() {
            client.receive(&[byte]);
            client.poll(now).unwrap();
        }
        let wait = if is_news { LEAST_QUERY_GAP } else { REFRESH };
        assert_eq!((client.table.count(), client.next_timer()), (1, now + wait));
    }
}

/// Bug 1581.
#[test]
fn a_cache_that_has_answered_in_version_0_is_asked_in_that() {
    let in_version_0 = |pdu: Vec<u8>| [&[0], &pdu[1..]].concat();
    let empty = [pdu(3, 1, &[]), pdu(7, 1, &[1; 4])].map(in_version_0);
    let refusal = in_version_0(pdu(10, 4, &[0; 8]));
    for (first, queries) in [(Vec::new(), &[1][..]), (refusal, &[1, 0])] {
        let mut client = Client::new(3, REFRESH, Instant::now());
        exchange(&mut client, &[first, empty.concat()].concat()).unwrap();
        let output = client.take_output();
        assert!(output.iter().step_by(8).eq(queries), "{output:?}");
        exchange(&mut client, &empty.concat()).unwrap();
        assert_eq!(client.take_output(), [0, 1, 0, 1, 0, 0, 0, 12, 1, 1, 1, 1]);
        let changed = exchange(&mut client, &answer(1, &[])).unwrap_err();
        assert!(changed.contains("has version 1"), "{changed}");
    }
}

#[test]
fn a_damaged_answer_causes_no_bug() {
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..3000 {
        let mut bytes = answer(1, &[[1, 3, 24], [0, 1, 24]]);
        for _ in 0..2 {
            let at = rng.random_range(0..bytes.len());
            bytes[at] = rng.random::<u8>() >> rng.random_range(0..6);
        }
        if let (Err(reason), count) = after_two_roas(&bytes) {
            assert!(count == 2 && !reason.contains("caused"), "{reason}");
        }
    }
}

/// Saved ROAs have this form on disk. The bytes are from RFC 8210 sections 5.5 to 5.8.
#[test]
fn a_response_has_the_bytes_of_the_rfc() {
    let roa = |prefix: &str, max_length, asn| Roa {
        prefix: prefix.parse().unwrap(),
        max_length,
        asn,
    };
    let roas = [roa("192.0.2.0/24", 25, 1), roa("2001:db8::/32", 48, 70_000)];
    let words: [u32; 21] = [
        0x0103_0000,
        8,
        0x0104_0000,
        20,
        0x0118_1900,
        0xc000_0200,
        1,
        0x0106_0000,
        32,
        0x0120_3000,
        0x2001_0db8,
        0,
        0,
        0,
        70_000,
        0x0107_0000,
        24,
        77,
        3600,
        600,
        900,
    ];
    let bytes = response(roas.into_iter(), 77, 900);
    assert_eq!(bytes, words.map(u32::to_be_bytes).as_flattened());
    assert_eq!(serial_of(&bytes), Some(77));
}

/// A cache whose ROAs change at any moment, and which may forget its history. TCP cuts its bytes anywhere.
#[test]
fn the_table_is_always_one_that_the_cache_had_and_soon_its_last() {
    for seed in 0..300 {
        let (rng, mut now) = (&mut StdRng::seed_from_u64(seed), Instant::now());
        let mut client = Client::new(100, REFRESH, now);
        let (mut versions, mut in_flight) = (vec![BTreeSet::<u8>::new()], Vec::new());
        let mut held = None;
        for step in 0..600 {
            now += Duration::from_millis(5);
            if step < 300 && rng.random_bool(0.1) {
                let nets = (0..8).filter(|_| rng.random());
                versions.push(nets.collect());
                in_flight.extend(pdu(0, 1, &[versions.len() as u8 - 1; 4]));
            }
            let delivered = rng.random_range(0..=in_flight.len());
            client.receive(in_flight.drain(..delivered).as_slice());
            while let Some(end) = client.poll(now).unwrap() {
                let mut log = rib::RoasAndCosts::default();
                log.set_roas(&client.table);
                let nets = log.roas().map(|roa| match roa.prefix.address() {
                    std::net::IpAddr::V4(address) => address.octets()[2],
                    other => panic!("{other} was never sent"),
                });
                held = Some(usize::from(end.serial as u8));
                assert_eq!(BTreeSet::from_iter(nets), versions[held.unwrap()]);
            }
            let (serial, empty) = (versions.len() - 1, BTreeSet::new());
            let before = match client.take_output()[..] {
                [] => continue,
                [1, 2, ..] => &empty,
                [1, 1, .., known] if rng.random_bool(0.8) => &versions[usize::from(known)],
                _ => {
                    in_flight.extend(pdu(8, 0, &[]));
                    continue;
                }
            };
            let changes = (before.symmetric_difference(&versions[serial]))
                .map(|&net| [u8::from(!before.contains(&net)), net, 24]);
            in_flight.extend(answer_with_serial(
                1,
                serial as u8,
                &Vec::from_iter(changes),
            ));
        }
        assert_eq!(held, Some(versions.len() - 1), "seed {seed}");
    }
}
