//! A file as people type and paste it is refused in their words.

use stratus_config::Config;

const SOUND: &str = r#"[router]
asn = 65000
router_id = "192.0.2.1"
addresses = ["192.0.2.1"]
[group.a]
role = "client"
hold_time = 9
[[node]]
name = "a"
address = "192.0.2.9:7179"
interface = "eth0"
"#;

#[test]
fn a_refusal_names_the_cause_and_no_type_of_ours() {
    const HOLD: &str = "hold_time = 9";
    for (from, to, says) in [
        (HOLD, "hold_time = '9'", "from 0 to 65535, without quotes"),
        (HOLD, "hold_time = 90000", "out of range"),
        (HOLD, "hold_time = 9s", "without a unit"),
        (HOLD, "hold_time = [9]", "is a list"),
        (HOLD, "max_prefixes = 1,000", "without commas"),
        (HOLD, "passive = 'yes'", "true or false"),
        ("interface", "link_mbit = 0\ninterface", "from 1 to"),
        (HOLD, "families = 'ipv4'", "a list in [brackets]"),
        (HOLD, "families = ['ip4']", "not one of the choices"),
        (HOLD, "import = 7", "text in \"quotes\""),
        (HOLD, "add_path = 2", "{ key = value }"),
        (HOLD, "role = 'client'", "there twice"),
        (HOLD, "```", "not a setting"),
        (HOLD, "hold_time\u{a0}= 9", "non-breaking space (U+00A0)"),
        (HOLD, "hold_time =\u{a0}9", "non-breaking space"),
        (HOLD, "\u{a0}\u{a0}hold_time = 9", "non-breaking space"),
        (HOLD, "hold_time = 9\u{200b}", "invisible space"),
        (HOLD, "hold_time = '9' # \u{a0}", "this value is text"),
        ("\"client\"", "\u{201c}client\u{201d}", "curly quote"),
        ("\"client\"", "\"Client\"", "`client`, `non-client`"),
        ("\"client\"", "client", "in \"quotes\""),
        ("\"client\"", "3", "not one of the choices"),
        ("65000", "1.10", "has a point"),
        ("id = \"192.0.2.1\"", "id = 1", "an address in"),
        (
            "id = \"192.0.2.1\"",
            "id = '192.0.2'",
            "not an IPv4 address",
        ),
        ("1\"]", "1/32\"]", "without a length"),
        (":7179", "", "with a port"),
        ("[[node]]", "[node]", "brackets"),
        ("\n", "\r", "line ends"),
        (SOUND, "", "no [router] section"),
    ] {
        let refusal = Config::parse_new(&SOUND.replace(from, to))
            .unwrap_err()
            .to_string();
        assert!(refusal.contains(says), "{to}: {refusal}");
        for jargon in [
            "u16", "u32", "variant", "struct", "sequence", "literal", "invalid",
        ] {
            assert!(!refusal.contains(jargon), "{refusal}");
        }
    }
}

#[test]
fn a_file_in_another_encoding_is_called_that() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let wide = format!("\u{feff}{SOUND}");
    std::fs::write(
        &file,
        Vec::from_iter(wide.encode_utf16().flat_map(u16::to_le_bytes)),
    )
    .unwrap();
    let refusal = Config::load(&file).unwrap_err().to_string();
    assert!(refusal.contains("save it as UTF-8"), "{refusal}");
}
