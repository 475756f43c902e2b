//! `stratus token`.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use control::tokens::{Role, Tokens};
use hyper::Method;

use super::args::Connection;
use super::seen::Seen;
use super::text::{date, heading, or_dash, row, table};
use crate::api::tokens::{ListedToken, NewToken, TokenRequest};

#[derive(clap::Subcommand)]
pub(super) enum Token {
    /// Make a token, and print it this once. The cluster keeps only its hash
    Add {
        /// The audit trail names its holder by this
        #[arg(value_parser = name)]
        name: String,
        /// What it allows: to read; also to add, remove, clear, disable and drain peers; or everything
        #[arg(long, value_parser = role())]
        role: Role,
    },
    /// Revoke a token on all nodes at once
    Remove {
        /// Its name
        #[arg(value_parser = name)]
        name: String,
    },
    /// List the tokens, and who made each
    List,
}

fn name(text: &str) -> Result<String, String> {
    Tokens::check_name(text).map(|()| text.to_owned())
}

fn role() -> impl TypedValueParser<Value = Role> {
    let words = PossibleValuesParser::new(["read", "peers", "admin"]);
    words.try_map(|word| serde_json::from_value(word.into()))
}

pub(super) async fn token(api: &Connection, what: Token) -> anyhow::Result<()> {
    match what {
        Token::Add { name, role } => {
            let call = api.post("/v1/tokens").body(TokenRequest { name, role })?;
            let made: NewToken = call.fetch().await?;
            Seen::of_this_account().note_change(&made.outcome);
            api.print(&made, |it| format!("{}\n", it.secret))
        }
        Token::Remove { name } => {
            let call = api.call(Method::DELETE, format!("/v1/tokens/{name}"));
            api.print(&call.change().await?, |_| format!("Revoked {name}.\n"))
        }
        Token::List => {
            api.get("/v1/tokens")
                .show(|all: &Vec<_>| listing(all))
                .await
        }
    }
}

fn listing(all: &[ListedToken]) -> String {
    let rows = all.iter().map(|it| {
        let time = date(it.time_s * 1000).replace(".000", "");
        row![it.name, it.role, time, or_dash(it.by.as_ref())]
    });
    table([heading("NAME, ROLE, MADE, BY")].into_iter().chain(rows))
}
