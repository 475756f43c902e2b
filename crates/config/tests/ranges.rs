//! What `diff` says when the entries of peers are split, merged and moved.

use std::net::IpAddr;

use stratus_config::Config;

fn with(entries: &[(&str, &str)]) -> Config {
    let peer =
        |(range, group): &(&str, &str)| format!("{{ address = '{range}', group = '{group}' }}");
    let peers = Vec::from_iter(entries.iter().map(peer)).join(", ");
    Config::parse(&format!(
        "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1', '2001:db8::1'] }}
         group = {{ a.role = 'client', b.role = 'non-client' }}
         peer = [{peers}]"
    ))
    .unwrap()
}

#[test]
fn a_range_that_is_split_in_two_resets_nobody() {
    for [whole, low, high] in [
        ["10.0.0.0/24", "10.0.0.0/25", "10.0.0.128/25"],
        ["::/0", "::/1", "8000::/1"],
    ] {
        let (old, new) = (with(&[(whole, "a")]), with(&[(low, "a"), (high, "a")]));
        for diff in [Config::diff(&old, &new), Config::diff(&new, &old)] {
            assert!(
                diff.to_string().ends_with("No session is reset.\n"),
                "{diff}"
            );
        }
    }
}

#[test]
fn a_line_for_a_range_says_that_narrower_entries_are_not_meant() {
    let (old, new) = (with(&[("10.0.0.0/24", "a")]), with(&[("10.0.0.7", "a")]));
    assert!(Config::diff(&old, &new).to_string().ends_with(
        "Resets each session from 10.0.0.0/24, narrower entries aside: it is no longer configured.\n"
    ));
}

#[test]
fn every_line_stands_for_some_session_that_ends_and_every_such_session_has_a_line() {
    const RANGES: [&str; 5] = [
        "10.0.0.0/30",
        "10.0.0.0/31",
        "10.0.0.2/31",
        "10.0.0.2/32",
        "10.0.0.3/32",
    ];
    let numbered = |number: usize| {
        let group = |at| [None, Some("a"), Some("b")][number / 3usize.pow(at) % 3];
        let entries = RANGES.into_iter().zip(0..);
        with(&Vec::from_iter(
            entries.filter_map(|(range, at)| Some((range, group(at)?))),
        ))
    };
    let all = Vec::from_iter((0..243).map(numbered));
    for (old, new) in (0..243 * 243)
        .step_by(23)
        .map(|at| (&all[at / 243], &all[at % 243]))
    {
        let narrowest = |address: IpAddr| {
            let entries = [old, new].into_iter().filter_map(|it| it.peer(address));
            entries.map(|it| it.range).max_by_key(|it| it.prefix_len())
        };
        let ends = |&address: &IpAddr| {
            let was = old.session_fingerprint(address);
            was.is_some() && was != new.session_fingerprint(address)
        };
        let ended = (0..4)
            .map(|host| IpAddr::from([10, 0, 0, host]))
            .filter(ends);
        let expected = std::collections::BTreeSet::from_iter(ended.filter_map(narrowest));
        let listed = Config::diff(old, new).resets.into_iter().map(|it| it.peers);
        assert!(listed.eq(expected), "{}\n{}", old.text(), new.text());
    }
}

/// Bug 3127.
#[test]
fn a_long_description_is_refused_and_a_saved_one_is_kept_from_the_sessions() {
    let text = |letters| {
        format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            group.g.role = 'client'
            peer = [{{ address = '10.0.0.0/8', group = 'g', description = '{}' }}]",
            "€".repeat(letters)
        )
    };
    Config::parse_new(&text(333)).unwrap();
    let error = Config::parse_new(&text(334)).unwrap_err();
    assert!(error.to_string().contains("at most 1000 bytes"));
    let saved = Config::parse(&text(500_000)).unwrap();
    let peer = saved.peer([10, 0, 0, 1].into()).unwrap();
    assert_eq!(peer.description, Some("€".repeat(333)));
    assert_eq!(saved.text(), text(500_000));
}
