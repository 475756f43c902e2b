//! TCP-AO.

use super::*;

/// The algorithm, both ids, whether options are covered, and the secret of each key, the preferred first.
fn keys(text: &str) -> Vec<String> {
    let group = exact(text, PEER);
    let each = group.keys().map(|it| it.ao().unwrap());
    Vec::from_iter(each.map(|it| {
        let (name, secret) = (it.algorithm.name(), String::from_utf8_lossy(&it.secret));
        format!(
            "{name} {} {} {} {secret}",
            it.send_id, it.receive_id, it.covers_options
        )
    }))
}

#[test]
fn birds_keys_become_a_chain() {
    let with = |keys: &str| {
        bird(
            "define OLD = \"a\";",
            &format!("ipv4; authentication ao; keys {{ {keys} }};"),
        )
    };
    let first = "key { id 1; secret OLD; algorithm hmac sha256; preferred; };";
    let second = "key { send id 7; recv id 8; secret \"b\"; algorithm cmac aes128; };";
    assert_eq!(
        keys(&with(&format!("{first} {second}"))),
        ["hmac-sha-256-96 1 1 true a", "aes-128-cmac-96 7 8 true b"]
    );
    for text in [
        with(&first.replace("sha256", "sha512")),
        with(&first.replace("OLD", "01:02:03")),
        with(&String::from_iter(
            (1..=4).map(|id| first.replace("id 1", &format!("id {id}"))),
        )),
        with(first).replace("authentication ao;", ""),
        with(""),
    ] {
        assert!(is_refused(&text), "{text}");
    }
}

#[test]
fn a_chain_of_junos_is_imported_if_it_is_for_tcp_ao() {
    let text = junos(
        "GROUP authentication-algorithm ao\nGROUP authentication-key-chain c
KEY secret plain\nKEY start-time \"2020-6-16.01:00:00 +0530\"\nKEY algorithm ao
KEY ao-attribute send-id 9 recv-id 2\nKEY ao-attribute tcp-ao-option enabled
KEY ao-attribute cryptographic-algorithm aes-128-cmac-96",
    );
    let text = text.replace(
        "KEY",
        "set security authentication-key-chains key-chain c key 0",
    );
    assert_eq!(keys(&text), ["aes-128-cmac-96 9 2 true plain"]);
    assert_eq!(
        keys(&text.replace("enabled", "disabled")),
        ["aes-128-cmac-96 9 2 false plain"]
    );
    assert!(is_refused(&text.replace(
        "authentication-algorithm ao",
        "authentication-algorithm md5"
    )));
    let encrypted = text.replace("plain", "\"$9$hunter2\"");
    assert_listed(&encrypted, "its secrets are encrypted");
    let shown = format!("{:?}", result(&encrypted));
    assert!(shown.contains("c-9.key") && !shown.contains("hunter2"));
}
