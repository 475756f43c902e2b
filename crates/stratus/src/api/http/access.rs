//! Who may read, and who may make changes.
//!
//! Whoever can open the Unix socket may do both. On loopback everybody on the machine may read,
//! but not a web page that uses a local browser as its proxy. Elsewhere a request needs a token, as a
//! bearer token or, for browsers, as the password of basic authentication.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use subtle::ConstantTimeEq;

use super::server::Standing;
use crate::api::Failure;

/// The file, beside the certificates, whose token allows everything.
pub(crate) const ADMIN_TOKEN: &str = "admin.token";
/// The file whose token allows only reading.
pub(crate) const READER_TOKEN: &str = "reader.token";
const SHORTEST_TOKEN: usize = 16;

pub(crate) enum Access {
    Socket,
    Loopback,
    Tokens { admin: String, reader: String },
}

impl Access {
    pub(crate) fn tokens(folder: &Path) -> anyhow::Result<Access> {
        let read = |name| {
            let path = folder.join(name);
            let text = std::fs::read_to_string(&path).with_context(|| {
                let path = path.display();
                format!("an API that is not on loopback needs {path}; `stratus init` makes it")
            })?;
            let long = text.trim().len() >= SHORTEST_TOKEN;
            anyhow::ensure!(long, "{name} needs {SHORTEST_TOKEN} characters or more");
            Ok(text.trim().to_owned())
        };
        Ok(Access::Tokens {
            admin: read(ADMIN_TOKEN)?,
            reader: read(READER_TOKEN)?,
        })
    }

    fn check(&self, request: &Request) -> Result<(), Failure> {
        let forbidden = |why: &str| Err(Failure(StatusCode::FORBIDDEN, why.to_owned()));
        let (headers, reads) = (request.headers(), request.method().is_safe());
        if !reads && headers.contains_key(header::ORIGIN) {
            return forbidden("a web page may not change anything");
        }
        let (admin, reader) = match self {
            Access::Tokens { admin, reader } => (admin, reader),
            Access::Loopback if !reads => {
                return forbidden("changes go through the Unix socket that GET /v1/socket names");
            }
            Access::Loopback if !names_this_machine(headers) => {
                return forbidden("ask for this machine by its address, or as localhost");
            }
            Access::Loopback | Access::Socket => return Ok(()),
        };
        let given = token(headers).unwrap_or_default();
        let is = |token: &String| bool::from(token.as_bytes().ct_eq(given.as_bytes()));
        match (is(admin), is(reader)) {
            _ if reads && is_probe(request) => Ok(()),
            (true, _) => Ok(()),
            (_, true) if reads => Ok(()),
            (_, true) => forbidden("this token may only read; use the one in admin.token"),
            _ => {
                let error = "this needs the token in admin.token or reader.token".to_owned();
                Err(Failure(StatusCode::UNAUTHORIZED, error))
            }
        }
    }
}

/// These need no token, so they prove nothing about who asks.
pub(crate) fn is_probe(request: &Request) -> bool {
    ["/live", "/ready"].contains(&request.uri().path())
}

/// Any other name could be an attacker's, made to resolve to 127.0.0.1.
fn names_this_machine(headers: &HeaderMap) -> bool {
    headers.get(header::HOST).is_none_or(|host| {
        Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host == "localhost" || host.parse::<IpAddr>().is_ok()
        })
    })
}

fn token(headers: &HeaderMap) -> Option<String> {
    let value = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    let (scheme, credentials) = value.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.to_owned());
    }
    let pair = String::from_utf8(BASE64_STANDARD.decode(credentials).ok()?).ok()?;
    Some(pair.split_once(':')?.1.to_owned())
}

pub(crate) async fn guard(access: State<Arc<Access>>, request: Request, next: Next) -> Response {
    let mut response = match access.check(&request) {
        Ok(()) => {
            let standing = request.extensions().get::<Standing>();
            (standing.filter(|_| !is_probe(&request)).into_iter()).for_each(Standing::confirm);
            next.run(request).await
        }
        Err(refusal) => refusal.into_response(),
    };
    let (name, value) = match response.status() {
        StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Basic realm=\"Stratus\""),
        _ => (header::CONTENT_SECURITY_POLICY, "default-src 'self'"),
    };
    let value = HeaderValue::from_static(value);
    response.headers_mut().insert(name, value);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status(access: &Access, method: &str, path: &str, header: (&str, &str)) -> u16 {
        let request = Request::builder().method(method).uri(path);
        let request = request.header(header.0, header.1).body(().into()).unwrap();
        access
            .check(&request)
            .map_or_else(|no| no.0.as_u16(), |()| 200)
    }

    #[test]
    fn a_token_gives_only_its_own_rights() {
        let access = Access::Tokens {
            admin: "aaaa".into(),
            reader: "rrrr".into(),
        };
        for (method, path, authorization, expected) in [
            ("GET", "/ready", "", 200),
            ("GET", "/metrics", "", 401),
            ("GET", "/metrics", "Bearer ", 401),
            ("GET", "/metrics", "Bearer rrr", 401),
            ("GET", "/metrics", "Bearer rrrr", 200),
            ("GET", "/", "Basic bWU6cnJycg==", 200),
            ("POST", "/v1/config", "Bearer rrrr", 403),
            ("DELETE", "/v1/nodes/a", "Bearer rrrr", 403),
            ("POST", "/v1/config", "Bearer aaaa", 200),
        ] {
            let got = status(&access, method, path, ("authorization", authorization));
            assert_eq!(got, expected, "{method} {path} {authorization}");
        }
    }

    #[test]
    fn a_foreign_page_cannot_use_the_loopback_api() {
        for (method, header, expected) in [
            ("GET", ("host", "127.0.0.1:7180"), 200),
            ("POST", ("host", "127.0.0.1:7180"), 403),
            ("GET", ("host", "[::1]:7180"), 200),
            ("GET", ("host", "localhost"), 200),
            ("GET", ("host", "evil.example:7180"), 403),
            ("POST", ("origin", "https://evil.example"), 403),
        ] {
            assert_eq!(status(&Access::Loopback, method, "/", header), expected);
        }
    }

    /// A browser adds a password that it has been given to any page's requests.
    #[test]
    fn a_foreign_page_cannot_change_anything_even_with_the_token() {
        let (admin, reader) = ("aaaa".into(), "rrrr".into());
        let request = Request::post("/v1/config").header("authorization", "Bearer aaaa");
        let request = request.header("origin", "https://evil.example");
        let refusal = Access::Tokens { admin, reader }.check(&request.body(().into()).unwrap());
        assert_eq!(refusal.map_err(|no| no.0), Err(StatusCode::FORBIDDEN));
    }
}
