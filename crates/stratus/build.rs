//! Finds the commit that the program is built from.

use std::process::Command;

/// `git archive` writes the commit in here, as `.gitattributes` asks.
const ARCHIVED: &str = include_str!("COMMIT");

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    (output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-changed=COMMIT");
    let commit = if ARCHIVED.starts_with('$') {
        // The reflog grows with every commit and checkout.
        let log = git(&["rev-parse", "--git-path", "logs/HEAD"]);
        if let Some(log) = log.filter(|it| std::path::Path::new(it).exists()) {
            println!("cargo::rerun-if-changed={log}");
        }
        git(&["rev-parse", "HEAD"])
    } else {
        Some(ARCHIVED.to_owned())
    };
    let commit = commit.as_deref().and_then(|it| it.get(..8));
    println!(
        "cargo::rustc-env=STRATUS_COMMIT={}",
        commit.unwrap_or("unknown")
    );
}
