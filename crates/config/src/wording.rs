//! What the TOML parser and serde say, in an operator's words.

use toml_parser::Source;
use toml_parser::lexer::TokenKind;

/// By how the library's message begins: the problem, and the remedy unless the message has a better one.
#[rustfmt::skip]
const MESSAGES: [(&str, &str, Option<&str>); 23] = [
    ("invalid type: string", "this value is text", None),
    ("invalid type: integer", "this value is a number", None),
    ("invalid type: floating point", "this number has a point in it", None),
    ("invalid type: boolean", "this value is true or false", None),
    ("invalid type: sequence", "this value is a list", None),
    ("invalid type: map", "this section or table does not belong here", Some("check its name; each peer, node and term begins with [[double brackets]], and all else with single ones")),
    ("invalid value: integer", "this number is out of range", None),
    ("unknown key `not_imported", "a statement that may change routes, peers or authentication was not imported", Some("make up for it, or decide to do without it, and then delete this line")),
    ("unknown variant", "this is not one of the choices", None),
    ("wanted ", "this is not one of the choices", Some("write one of the words that docs/configuration.md lists for it, in quotes")),
    ("invalid IPv4 address", "this is not an IPv4 address", Some("write it like \"192.0.2.1\"")),
    ("invalid IP address", "this is not an IP address", Some("write it like \"192.0.2.1\" or \"2001:db8::1\", without a length")),
    ("invalid node address", "this is not an address with a port", Some("write it like \"192.0.2.1:7179\", \"[2001:db8::1]:7179\" or \"n0.example.net:7179\"")),
    ("invalid socket address", "this is not an address with a port", Some("write it like \"192.0.2.1:7179\" or \"[2001:db8::1]:7179\"")),
    ("string values must be quoted", "this value is neither a number nor in quotes", Some("put text in \"quotes\", and write numbers without a unit")),
    ("unexpected key or value", "something follows the value on this line", Some("give each key a line, write numbers without commas, and begin a comment with #")),
    ("key with no value", "this line is not a setting", Some("write `key = value`, or begin a comment with #")),
    ("carriage return", "a line ends in a carriage return alone", Some("save the file with Unix or Windows line ends")),
    ("this is neither a name", "", Some("write text in \"quotes\", or a list of such in [brackets]")),
    ("this is neither a whole number", "", Some("write a whole number, or text in \"quotes\"")),
    ("missing key `router`", "there is no [router] section", Some("add one, or begin with the file that `stratus init` writes")),
    ("missing key", "", Some("add it here")),
    ("duplicate", "this key or section is there twice", Some("keep one of them; each peer, node and term begins with [[double brackets]]")),
];

/// The problem and the remedy. The libraries' messages have the form "what was found, expected what".
pub(crate) fn reword(message: &str) -> (String, String) {
    let message = message.trim().replace(" field `", " key `");
    let (found, wanted) = match message.rsplit_once(", expected ") {
        Some((found, wanted)) => (without_value(found), Some(wanted)),
        None => (message.as_str(), None),
    };
    let known = MESSAGES.iter().find(|known| found.starts_with(known.0));
    let problem = known.map(|it| it.1).filter(|it| !it.is_empty());
    let remedy = match (known.and_then(|it| it.2), wanted) {
        (Some(remedy), _) => remedy.to_owned(),
        (None, Some(wanted)) if wanted.contains("`max_sessions`") => {
            format!("write {wanted}, or a key of a group")
        }
        (None, Some(wanted)) => format!("write {}", in_words(wanted)),
        (None, None) => "see docs/configuration.md for the form".to_owned(),
    };
    (problem.unwrap_or(found).to_owned(), remedy)
}

fn in_words(wanted: &str) -> &str {
    match wanted {
        "u8" => "a whole number from 0 to 255, without quotes",
        "u16" => "a whole number from 0 to 65535, without quotes",
        "u32" => "a whole number from 0 to 4294967295, without quotes",
        "a nonzero u32" => "a whole number from 1 to 4294967295, without quotes",
        "u64" | "usize" => "a whole number from 0 up, without quotes",
        "a boolean" => "true or false, without quotes",
        "a string" => "text in \"quotes\"",
        "a sequence" => "a list in [brackets], even of one item",
        "IP address" | "IPv4 address" => "an address in \"quotes\"",
        "socket address" => "an address and a port in \"quotes\"",
        _ if wanted == "a map" || wanted.starts_with("struct ") => {
            "a section with a name and keys of its own, or { key = value }"
        }
        _ => wanted,
    }
}

/// A value that does not fit may be a password in the wrong place. The excerpt shows any other.
fn without_value(found: &str) -> &str {
    let quoted = found.find(['"', '`']);
    let value = quoted.filter(|&at| !found[..at].contains("key"));
    found[..value.unwrap_or(found.len())].trim_end()
}

/// The problem and the remedy, if `line` has what a word processor or a web page puts for a plain
/// character, outside its strings and comments.
pub(crate) fn look_alike(line: &str) -> Option<(String, String)> {
    let words = Source::new(line)
        .lex()
        .filter(|it| it.kind() == TokenKind::Atom);
    let mut characters = words.flat_map(|it| line[it.span().start()..it.span().end()].chars());
    characters.find_map(|character| {
        let (name, remedy) = match character {
            '\u{a0}' | '\u{202f}' => ("a non-breaking space", "type a plain space in its place"),
            '\u{2000}'..='\u{200d}' | '\u{2060}' | '\u{3000}' | '\u{feff}' => {
                ("an unusual or invisible space", "type the line again")
            }
            '\u{2018}'..='\u{201f}' => ("a curly quote", "type a straight \" in its place"),
            '\u{2010}'..='\u{2015}' | '\u{2212}' => ("a long dash", "type a plain - in its place"),
            _ => return None,
        };
        let problem = format!("this line has {name} (U+{:04X})", u32::from(character));
        Some((problem, remedy.to_owned()))
    })
}
