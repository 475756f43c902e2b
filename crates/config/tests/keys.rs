//! Key chains.

use std::net::IpAddr;

use stratus_config::{Config, Error};

const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));

fn text(group: &str, peer: &str, chain: &str) -> String {
    format!(
        "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
         [group.g]\nrole = 'client'\n{group}\n[[peer]]\naddress = '10.0.0.0/24'\ngroup = 'g'\n{peer}\n\
         [key_chain.c]\n{chain}\n"
    )
}

fn with_chain(chain: &str) -> Result<Config, Error> {
    Config::parse_new(&text("key_chain = 'c'", "", chain))
}

/// One word is a `password`, and `ID=WORD` are the keys of a chain.
fn signed_with(keys: &str) -> Config {
    let each = keys.split(' ').filter_map(|it| it.split_once('='));
    match String::from_iter(each.map(|(id, it)| format!("key.{id}.password = 'hunter-{it}'\n"))) {
        chain if !chain.is_empty() => with_chain(&chain),
        _ if keys.is_empty() => Config::parse(&text("", "", "key.1.password = 'x'")),
        _ => Config::parse(&text(
            &format!("password = 'hunter-{keys}'"),
            "",
            "key.1.password = 'x'",
        )),
    }
    .unwrap()
}

fn secrets(config: &Config) -> Vec<String> {
    let keys = config
        .peer(PEER)
        .unwrap()
        .group
        .keys
        .as_ref()
        .unwrap()
        .keys();
    Vec::from_iter(keys.map(|it| String::from_utf8_lossy(it.as_ref()).into()))
}

#[test]
fn only_the_loss_of_its_key_resets_a_session() {
    for (before, after, resets_all, dropped) in [
        ("a", "1=a 2=b", false, None),
        ("1=a 2=b", "1=a 2=b 3=c", false, None),
        ("1=a 2=b", "7=b 8=a", false, None),
        ("1=a 2=b", "2=b", false, Some(1)),
        ("1=a 2=b", "1=a 2=c", false, Some(2)),
        ("1=a 2=b", "b", false, Some(1)),
        ("1=a", "1=b", true, Some(1)),
        ("a", "b", true, None),
        ("a", "1=b", true, None),
        ("", "1=a", true, None),
        ("1=a", "", true, Some(1)),
    ] {
        let (old, new, step) = (
            signed_with(before),
            signed_with(after),
            format!("{before} to {after}"),
        );
        let diff = Config::diff(&old, &new);
        assert_eq!(diff.resets.len(), usize::from(resets_all), "{step}");
        assert_eq!(
            Config::changes_terms(&old, &new, PEER),
            resets_all,
            "{step}"
        );
        assert_eq!(
            (1..4).find(|&id| Config::drops_key(&old, &new, PEER, id)),
            dropped,
            "{step}"
        );
        assert_eq!(
            Config::may_end_any(&old, &new),
            resets_all || dropped.is_some(),
            "{step}"
        );
        let shown = format!("{diff} {diff:?} {new:?} {}", new.public_text());
        assert!(!shown.contains("hunter"), "{shown}");
    }
}

#[test]
fn the_highest_id_is_preferred_unless_another_is_named() {
    let keys = "key.2.password = 'b'\nkey.10.password = 'c'\nkey.1.password = 'a'\n";
    assert_eq!(secrets(&with_chain(keys).unwrap()), ["c", "b", "a"]);
    assert_eq!(
        secrets(&with_chain(&format!("{keys}preferred = 1")).unwrap()),
        ["a", "c", "b"]
    );
}

#[test]
fn a_peers_own_password_or_chain_replaces_that_of_its_group() {
    let (chain, password) = ("key_chain = 'c'", "password = 'plain'");
    for (group, peer, secret) in [(chain, password, "plain"), (password, chain, "chained")] {
        let config = Config::parse(&text(group, peer, "key.1.password = 'chained'")).unwrap();
        assert_eq!(secrets(&config), [secret]);
    }
}

#[test]
fn a_wrong_chain_is_refused_without_its_secrets() {
    let four = String::from_iter((1..5).map(|it| format!("key.{it}.password = 'hunter{it}'\n")));
    let good = "key.1.password = 'hunter'";
    for (group, chain, cause) in [
        ("key_chain = 'd'", good, "no key_chain named `d`"),
        (
            "key_chain = 'c'\npassword = 'hunter'",
            good,
            "a `password` too",
        ),
        ("", "", "1 to 3 keys"),
        ("", &four, "1 to 3 keys"),
        ("", "key.256.password = 'hunter'", "from 0 to 255"),
        ("", "key.01.password = 'hunter'", "from 0 to 255"),
        ("", "key.1 = {}", "no password"),
        ("", "key.1.password = ''", "1 to 80 bytes"),
        ("", "key.1.password = '<hidden>'", "stand-in"),
        (
            "",
            "key.1.password = 'hunter'\npreferred = 2",
            "no such key",
        ),
        ("", "key.1 = 'hunter'", "line 10"),
        ("", "key = 'hunter'", "line 10"),
        ("", "key = ['hunter', 'hunter']", "line 10"),
        ("", "key = [\n'hunter',\n]", "line 10"),
        ("", "keys = { 1 = 'hunter' }", "keys"),
        ("", "key = { 1 = 'hunter' }", "line 10"),
        ("", "[key_chain.c.key]\n1 = 'hunter'", "line 11"),
        ("", "key.1.secret = 'hunter'", "secret"),
        ("", "key.1 = hunter", "line 10"),
    ] {
        let error = Config::parse(&text(group, "", chain))
            .unwrap_err()
            .to_string();
        assert!(
            error.contains(cause) && !error.contains("hunter"),
            "{chain}: {error}"
        );
    }
}

#[test]
fn a_key_can_be_read_from_a_file_or_stay_hidden() {
    let folder = tempfile::tempdir().unwrap();
    let key = tempfile::NamedTempFile::new_in(&folder).unwrap();
    std::fs::write(&key, "new\n").unwrap();
    let old = with_chain("key.1.password = 'old'").unwrap();
    let name = key.path().file_name().unwrap().display();
    let file = folder.path().join("stratus.toml");
    std::fs::write(
        &file,
        format!("{}key.2.password_file = '{name}'", old.public_text()),
    )
    .unwrap();
    let sent = Config::load_for_change(&file).unwrap();
    let new = Config::parse_new(&old.fill_in_secrets(sent.text()).unwrap()).unwrap();
    assert_eq!(secrets(&new), ["new", "old"]);
    let renumbered = sent.text().replace("key.1", "key.3");
    let error = old.fill_in_secrets(&renumbered).unwrap_err().to_string();
    assert!(error.contains("key 3 of [key_chain.c] has none"), "{error}");
}

const AO: &str = "key.1 = { password = 'hunter-a', algorithm = 'hmac-sha-1-96'";

#[test]
fn a_tcp_ao_key_is_another_if_any_of_its_parts_is() {
    let old = with_chain(&format!("{AO} }}")).unwrap();
    for (new, resets) in [
        (
            format!("{AO}, send_id = 1, receive_id = 1, include_options = true }}"),
            false,
        ),
        (format!("{AO} }}\nkey.2.password = 'hunter-a'"), false),
        (format!("{AO}, send_id = 2 }}"), true),
        (format!("{AO}, receive_id = 2 }}"), true),
        (format!("{AO}, include_options = false }}"), true),
        (AO.replace("hmac-sha-1", "aes-128-cmac") + " }", true),
        ("key.1.password = 'hunter-a'".to_owned(), true),
    ] {
        let config = with_chain(&new).unwrap();
        assert_eq!(Config::changes_terms(&old, &config, PEER), resets, "{new}");
        assert!(!format!("{:?}", config.peer(PEER)).contains("104, 117"));
    }
}

#[test]
fn a_mistake_in_a_tcp_ao_key_is_named() {
    let second = "key.2 = { password = 'hunter-b', algorithm = 'hmac-sha-1-96'";
    for (chain, words) in [
        (
            format!("{AO} }}\n{second}, send_id = 1 }}"),
            "the same `send_id`",
        ),
        (
            format!("{AO}, receive_id = 2 }}\n{second} }}"),
            "the same `send_id`",
        ),
        (AO.replace("-96", "") + " }", "hmac-sha-1-96"),
        (
            "key.1 = { password = 'hunter-a', send_id = 3 }".to_owned(),
            "add its `algorithm`",
        ),
    ] {
        let error = with_chain(&chain).err().unwrap().to_string();
        assert!(
            error.contains(words) && !error.contains("hunter"),
            "{error}"
        );
    }
}

#[test]
fn bug_3146_an_earlier_chain_takes_a_key_that_is_in_use_without_preferring_it() {
    let layouts = [
        "key.N.password = 'hunter-N'\n",
        "key.N = { password = 'hunter-N' }\n",
        "[key_chain.c.key.N]\npassword = 'hunter-N'\n",
    ];
    for (was, is) in layouts.iter().flat_map(|a| layouts.map(|b| (a, b))) {
        let chain = |layout: &str, ids: &[&str]| {
            with_chain(&String::from_iter(
                ids.iter().map(|it| layout.replace('N', it)),
            ))
            .unwrap()
        };
        let (present, used) = (chain(is, &["1", "2", "3"]), [(PEER, 2)].into());
        let kept = chain(was, &["1"]).with_keys_of(&present, &used).unwrap();
        assert_eq!(secrets(&kept), secrets(&signed_with("2=1 1=2")));
        let full = chain(was, &["1", "4", "5"]);
        assert!(full.with_keys_of(&present, &used).is_none());
    }
}
