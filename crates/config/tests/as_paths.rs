//! Ranges in AS-path expressions, and expressions and lists that would not do what they seem to.

use bgp::{AsPath, Attributes, Prefix, Segment, SegmentKind};
use proptest::prelude::*;
use stratus_config::{Config, Verdict};

const HEAD: &str = "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
    node = [{ name = 'a', address = '127.0.0.1:7179', interface = 'eth0' }]
    group.g = { role = 'client', import = 'p' }
    peer = [{ address = '10.0.0.1', group = 'g' }]\n";

fn with(expression: &str) -> String {
    format!("{HEAD}policy.p.term = [{{ match.as_path = '{expression}', then.action = 'accept' }}]")
}

fn accepts(config: &Config, as_path: AsPath) -> bool {
    let peer = [10, 0, 0, 1].into();
    let mut attrs = Attributes {
        as_path,
        ..Attributes::new(peer)
    };
    let import = &config.peer(peer).unwrap().group.import;
    import.run(Prefix::from(peer).into(), peer, &mut attrs, 65000) == Verdict::Accept
}

#[test]
fn a_range_is_read_as_it_is_meant() {
    let paths: [&[u32]; 8] = [
        &[64512],
        &[65534, 1],
        &[1, 65000],
        &[1, 65000, 2],
        &[],
        &[64511, 65535],
        &[164512, 645120],
        &[6, 4],
    ];
    for (expression, expected) in [
        (".* 64512-65534 .*", "11110000"),
        (".* [64512-65534] .*", "11110000"),
        ("^.* (64512-65534) .*$", "11110000"),
        ("_64512-65534_", "11110000"),
        ("_[64512-65534]_", "11110000"),
        ("64512-65534 .*", "11000000"),
        ("^64512-65534_", "11000000"),
        (".* 64512-65534", "10100000"),
        ("_64512-65534$", "10100000"),
        ("^64512-65534$", "10000000"),
        ("^[64512-65534]+$", "10000000"),
        (". 64512-65534 .{1,3}", "00010000"),
        (".* [4 64512-64999] .*", "10000001"),
        ("_(4|64512-64999)_", "10000001"),
        // These are classes of characters, as before.
        ("_[4-6]_", "00000001"),
        ("^[13-57]_", "00110000"),
    ] {
        let config = Config::parse_new(&with(expression)).unwrap_or_else(|it| panic!("{it}"));
        let digit = |path: &[u32]| u8::from(accepts(&config, AsPath::sequence(path.to_vec())));
        let found = String::from_iter(paths.map(|path| digit(path).to_string()));
        assert_eq!(found, expected, "{expression}");
    }
}

#[test]
fn a_range_finds_a_member_of_a_set() {
    for expression in [".* 64512-65534 .*", "_64512-65534_"] {
        let config = Config::parse_new(&with(expression)).unwrap();
        for (asns, expected) in [([2, 65000], true), ([65000, 70000], true), ([2, 3], false)] {
            let (mut path, kind) = (AsPath::sequence([1]), SegmentKind::Set);
            path.segments.push(Segment {
                kind,
                asns: asns.into(),
            });
            assert_eq!(accepts(&config, path), expected, "{expression} {asns:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: prop::test_runner::RngSeed::Fixed(0), ..Default::default() })]
    #[test]
    fn a_range_holds_just_its_numbers(ends: [(u32, u8); 2], others: [(u32, u8); 16]) {
        let spread = |(bits, shift): (u32, u8)| bits >> (shift % 32);
        let mut ends = ends.map(spread);
        ends.sort_unstable();
        let [low, high] = ends;
        for expression in [format!("_{low}-{high}_"), format!(".* {low}-{high} .*")] {
            let config = Config::parse_new(&with(&expression)).unwrap();
            let edges = [low.wrapping_sub(1), low, low / 2 + high / 2, high, high.wrapping_add(1)];
            for asn in edges.into_iter().chain(others.map(spread)) {
                let expected = (low..=high).contains(&asn);
                prop_assert_eq!(accepts(&config, AsPath::sequence([asn])), expected, "{}", asn);
            }
        }
    }
}

#[test]
fn an_expression_that_would_mislead_is_refused_unless_it_was_saved() {
    for (expression, cause) in [
        (".* 174 .*", "Junos"),
        ("174 .*", "Junos"),
        ("64512-65534", "Junos"),
        ("^64512-65534", "Junos"),
        ("_65534-64512_", "holds no AS numbers"),
        ("_1-4294967296_", "holds no AS numbers"),
        ("_1-2-3_", "holds no AS numbers"),
        ("_AS174_", "no AS path can match"),
        (r"_1\.10_", "no AS path can match"),
        ("^174\u{a0}3356$", "no AS path can match"),
        ("_64512\u{2013}65534_", "no AS path can match"),
    ] {
        let refusal = Config::parse_new(&with(expression))
            .unwrap_err()
            .to_string();
        assert!(refusal.contains(cause), "{refusal}");
        assert!(Config::parse(&with(expression)).is_ok(), "{expression}");
    }
    for expression in [".*", "^$", "^174 .*", r"^(\(.*\))?$", "^174(_[0-9]+){0,2}$"] {
        assert!(Config::parse_new(&with(expression)).is_ok(), "{expression}");
    }
}

#[test]
fn no_doubtful_bound_widens_a_prefix_list() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("stratus.toml");
    std::fs::write(&file, with("^$") + "\nprefix_set.l.file = 'l.json'").unwrap();
    let load = |keys: &str| {
        let list = format!(r#"{{"l": [{{"prefix": "45.0.0.0/22", {keys}}}]}}"#);
        std::fs::write(folder.path().join("l.json"), list).unwrap();
        Config::load(&file).map_err(|error| error.to_string())
    };
    for keys in [
        r#""exact": false, "less-equal": null"#,
        r#""exact": false, "greater-equal": null, "less-equal": 24"#,
        r#""exact": false, "greater-equal": 23, "less_equal": 24"#,
        r#""exact": false, "less-equal": "24""#,
        r#""exact": false"#,
        r#""exact": true, "less-equal": 24"#,
    ] {
        assert!(load(keys).unwrap_err().contains("less-equal"), "{keys}");
    }
    let sound = load(r#""exact": false, "less-equal": 24"#).unwrap();
    assert!(sound.text().contains("45.0.0.0/22 ge 22 le 24"));
}

#[test]
fn all_lists_of_a_file_count_even_if_they_have_one_name() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    let sets = "\nprefix_set.l.file = 'l.json'\nas_set.a.file = 'a.json'";
    write("stratus.toml", &(with("^$") + sets));
    let list = |prefix| format!(r#""NN": [{{"prefix": "{prefix}", "exact": true}}]"#);
    write(
        "l.json",
        &format!("{{{}, {}}}", list("45.0.0.0/22"), list("2a00::/32")),
    );
    write("a.json", r#"{"NN": [7], "NN": [8]}"#);
    let config = Config::load(folder.path().join("stratus.toml")).unwrap();
    assert!(config.text().contains(r#"["45.0.0.0/22", "2a00::/32"]"#));
    assert!(config.text().contains("[7, 8]"));
}
