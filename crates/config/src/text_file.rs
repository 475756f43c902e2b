//! Reading a file that a person has saved.

use std::io::{Error, ErrorKind, Result};
use std::path::Path;

/// Its text, without the byte order mark that Windows editors put in front.
pub fn read_text(path: &Path) -> Result<String> {
    let refusal = "it is not UTF-8 text; save it as UTF-8";
    let text = String::from_utf8(std::fs::read(path)?);
    let mut text = text.map_err(|_| Error::new(ErrorKind::InvalidData, refusal))?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}
