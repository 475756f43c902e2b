//! Who may read, and who may make changes.
//!
//! Whoever can open the Unix socket may do both. On loopback everybody on the machine may read,
//! but not a web page that uses a local browser as its proxy. Elsewhere a request needs a token, as a
//! bearer token or, for browsers, as the password of basic authentication. That is one of the two
//! in the node's files, or a named one, and its role must be what `roles` asks of the route.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use control::tokens::Role;
use futures_util::future::BoxFuture;
use subtle::ConstantTimeEq;
use tokio::sync::mpsc;

use super::roles;
use super::server::Standing;
use crate::api::Failure;

/// The file, beside the certificates, whose token allows everything.
pub(crate) const ADMIN_TOKEN: &str = "admin.token";
/// The file whose token allows only reading.
pub(crate) const READER_TOKEN: &str = "reader.token";
/// The file in which a client has a named token.
pub(crate) const NAMED_TOKEN: &str = "token";
const SHORTEST_TOKEN: usize = 16;
const PROBES: [&str; 2] = ["/live", "/ready"];
/// How long an answer may go on after its token has been revoked.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Whose token a request has.
#[derive(Clone)]
pub(crate) struct Holder {
    /// As the audit trail has it.
    pub(crate) name: String,
    pub(crate) role: Role,
    /// That of a named token, which may be revoked while its request waits.
    pub(crate) sha256: Option<String>,
}

/// Knows the named tokens.
pub(crate) trait NamedTokens: Send + Sync {
    /// Unless it `must_be_current`, a node that is cut off goes by what it last knew.
    fn holder<'a>(
        &'a self,
        secret: &'a str,
        must_be_current: bool,
    ) -> BoxFuture<'a, Result<Option<Holder>, Failure>>;
}

#[cfg(test)]
impl NamedTokens for () {
    fn holder<'a>(&'a self, _: &'a str, _: bool) -> BoxFuture<'a, Result<Option<Holder>, Failure>> {
        Box::pin(async { Ok(None) })
    }
}

/// Ends a connection once its named token is revoked, as `events --follow` would go on for ever.
#[derive(Clone)]
pub(super) struct Revocation(mpsc::Sender<(String, Arc<dyn NamedTokens>)>);

impl Revocation {
    /// With the future that tells when.
    pub(super) fn new() -> (Revocation, impl Future<Output = Option<()>>) {
        let (sender, mut receiver) = mpsc::channel::<(String, Arc<dyn NamedTokens>)>(1);
        let revoked = async move {
            let (secret, named) = receiver.recv().await?;
            loop {
                tokio::time::sleep(RECHECK_INTERVAL).await;
                if let Ok(None) = named.holder(&secret, false).await {
                    return Some(());
                }
            }
        };
        (Revocation(sender), revoked)
    }

    /// A change that has been allowed is not broken off half-way.
    fn watch(request: &Request, holder: &Holder, named: Arc<dyn NamedTokens>) {
        if request.method().is_safe()
            && ![ADMIN_TOKEN, READER_TOKEN].contains(&&*holder.name)
            && let Some(Revocation(sender)) = request.extensions().get()
        {
            _ = sender.try_send((token(request.headers()).unwrap_or_default(), named));
        }
    }
}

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

    /// Returns whose token the request has, if it needs one.
    async fn check(
        &self,
        request: &Parts,
        named: &dyn NamedTokens,
    ) -> Result<Option<Holder>, Failure> {
        let forbidden = |why: &str| Err(Failure(StatusCode::FORBIDDEN, why.to_owned()));
        let (headers, reads) = (&request.headers, request.method.is_safe());
        if !reads && headers.contains_key(header::ORIGIN) {
            return forbidden("a web page may not change anything");
        }
        let (admin, reader) = match self {
            Access::Tokens { .. } if reads && PROBES.contains(&request.uri.path()) => {
                return Ok(None);
            }
            Access::Tokens { admin, reader } => (admin, reader),
            Access::Loopback if !reads => {
                return forbidden("changes go through the Unix socket that GET /v1/socket names");
            }
            Access::Loopback if !names_this_machine(headers) => {
                return forbidden("ask for this machine by its address, or as localhost");
            }
            Access::Loopback | Access::Socket => return Ok(None),
        };
        let given = token(headers).unwrap_or_default();
        let shared = [
            (admin, ADMIN_TOKEN, Role::Admin),
            (reader, READER_TOKEN, Role::Read),
        ];
        let shared = shared
            .iter()
            .find(|it| it.0.as_bytes().ct_eq(given.as_bytes()).into());
        let holder = match shared {
            Some(&(_, name, role)) => Some(Holder {
                name: name.to_owned(),
                role,
                sha256: None,
            }),
            // A node that has lost its majority must still be watched.
            None => {
                named
                    .holder(&given, request.uri.path() != "/metrics")
                    .await?
            }
        };
        let holder = holder.ok_or_else(|| {
            let error = "this needs the token in admin.token or reader.token, or one from `stratus token add`";
            Failure(StatusCode::UNAUTHORIZED, error.to_owned())
        })?;
        let needed = match request.extensions.get::<MatchedPath>() {
            Some(route) => roles::needed_for(&request.method, route.as_str()),
            // Whoever may read may learn that there is no such path.
            None => reads.then_some(Role::Read),
        };
        match (holder.role, needed.unwrap_or(Role::Admin)) {
            (has, needed) if has >= needed => Ok(Some(holder)),
            (Role::Read, needed) => forbidden(&format!(
                "this token may only read; use one with the role {needed}, or the one in admin.token"
            )),
            _ => forbidden(
                "this token may only read and change peers; use one with the role admin, or the one in admin.token",
            ),
        }
    }
}

/// These need no token, so they prove nothing about who asks.
pub(crate) fn is_probe(request: &Request) -> bool {
    PROBES.contains(&request.uri().path())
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

pub(crate) async fn guard(
    State((access, named)): State<(Arc<Access>, Arc<dyn NamedTokens>)>,
    request: Request,
    next: Next,
) -> Response {
    let (head, body) = request.into_parts();
    let mut response = match access.check(&head, &*named).await {
        Ok(holder) => {
            let mut request = Request::from_parts(head, body);
            let standing = request.extensions().get::<Standing>();
            (standing.filter(|_| !is_probe(&request)).into_iter()).for_each(Standing::confirm);
            if let Some(holder) = holder {
                Revocation::watch(&request, &holder, named);
                request.extensions_mut().insert(holder);
            }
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
        status_of(access, request.header(header.0, header.1))
    }

    fn status_of(access: &Access, request: axum::http::request::Builder) -> u16 {
        let (head, ()) = request.body(()).unwrap().into_parts();
        let verdict = futures_util::FutureExt::now_or_never(access.check(&head, &()));
        verdict.unwrap().map_or_else(|no| no.0.as_u16(), |_| 200)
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
        assert_eq!(status_of(&Access::Tokens { admin, reader }, request), 403);
    }
}
