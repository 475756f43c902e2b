//! The command line's way to a node's API.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::args::Connection;
use super::seen::Seen;
use crate::api;
use crate::api::http::socket;
use crate::api::model::{File, Outcome, Problem, SocketPath};
use crate::api::{ADMIN_TOKEN, NAMED_TOKEN, READER_TOKEN};
use crate::terminal::harmless;

type Sender = SendRequest<Full<Bytes>>;

/// A request that has yet to be sent.
pub(super) struct Call<'a> {
    to: &'a Connection,
    method: Method,
    path: String,
    body: Vec<u8>,
    file_header: Option<String>,
    /// The answer is a stream, which takes long enough to be worth keeping from other users.
    is_long: bool,
}

impl Connection {
    pub(super) fn call(&self, method: Method, path: impl Into<String>) -> Call<'_> {
        Call {
            to: self,
            method,
            path: path.into(),
            body: Vec::new(),
            file_header: None,
            is_long: false,
        }
    }

    pub(super) fn get(&self, path: impl Into<String>) -> Call<'_> {
        self.call(Method::GET, path)
    }

    pub(super) fn post(&self, path: impl Into<String>) -> Call<'_> {
        self.call(Method::POST, path)
    }

    /// Prints `value` as text, or as JSON if that was asked for.
    pub(super) fn print<T: Serialize>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let text = match self.json {
            true => serde_json::to_string_pretty(value)? + "\n",
            false => harmless(&text(value)),
        };
        Ok(std::io::stdout().write_all(text.as_bytes())?)
    }

    async fn open(&self, changes: bool, is_long: bool) -> anyhow::Result<(Sender, Option<String>)> {
        if let Some(path) = &self.socket {
            if self.names_both {
                let named = self.ask_for_socket().await.context(
                    "both an API and a socket are named, and cannot be compared; to use the \
                     socket alone, give --socket without --api",
                )?;
                self.require_same(&named, path).await?;
            }
            return Ok((speak_http(open_socket(path)?).await?, None));
        }
        // On loopback all users share the places for connections, and any can take them all.
        if self.is_local() && (changes || is_long) {
            match self.find_socket().await {
                Err(_) if !changes => {}
                sender => return Ok((sender?, None)),
            }
        }
        self.open_port().await
    }

    fn is_local(&self) -> bool {
        self.api.ip().is_loopback() && self.credentials.is_none()
    }

    async fn open_port(&self) -> anyhow::Result<(Sender, Option<String>)> {
        let api = self.api;
        let socket = TcpStream::connect(api).await.with_context(|| {
            format!("cannot reach a node at {api}; start one, or name another with --api")
        })?;
        if self.is_local() {
            return Ok((speak_http(socket).await?, None));
        }
        let missing = "an API that is not on loopback needs --credentials";
        let (tls, token) = credentials(self.credentials.as_deref().context(missing)?)?;
        let stream = tls.connect(api.ip().into(), socket).await;
        let stream = stream.with_context(|| format!("cannot set up TLS with {api}"))?;
        Ok((speak_http(stream).await?, Some(token)))
    }

    /// Any user can listen on a loopback port that is free, so what answers there is not believed
    /// without a look at who is behind the socket. A configuration holds passwords.
    async fn find_socket(&self) -> anyhow::Result<Sender> {
        let named = self.ask_for_socket().await?;
        let path =
            (named.path.as_deref()).context("this node has no socket for changes; use another")?;
        let stream = open_socket(path)?;
        let ourselves = UnixStream::pair()?.0.peer_cred()?.uid();
        anyhow::ensure!(
            [0, ourselves].contains(&stream.peer_cred()?.uid())
                || path == Path::new(socket::PACKAGED_SOCKET),
            "another user runs this node; if you trust it, add --socket {}",
            path.display()
        );
        self.require_same(&named, path).await?;
        Ok(speak_http(stream).await?)
    }

    async fn ask_for_socket(&self) -> anyhow::Result<SocketPath> {
        let (sender, token) = self.open_port().await?;
        read_json(self.get("/v1/socket").send_by(sender, token).await?).await
    }

    /// A port may be forwarded to another machine, whose node has its socket at the same path as ours.
    async fn require_same(&self, named: &SocketPath, path: &Path) -> anyhow::Result<()> {
        let sender = speak_http(open_socket(path)?).await?;
        let found: SocketPath =
            read_json(self.get("/v1/socket").send_by(sender, None).await?).await?;
        anyhow::ensure!(
            found.process == named.process,
            "the node at {} is not the one behind {}, so nothing was done; give the command on that \
             node's own machine, or use an API with --credentials",
            self.api,
            path.display()
        );
        Ok(())
    }
}

fn open_socket(path: &Path) -> anyhow::Result<UnixStream> {
    socket::connect(path).with_context(|| {
        let path = path.display();
        format!("cannot open {path}; the node must be running, and only root and its own user and group may connect")
    })
}

fn credentials(folder: &Path) -> anyhow::Result<(TlsConnector, String)> {
    let roots = crate::links::authorities(folder)?;
    let tls = ClientConfig::builder_with_provider(crate::links::provider());
    let tls = tls
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let read = |name| std::fs::read_to_string(folder.join(name));
    let token = (read(NAMED_TOKEN).or_else(|_| read(ADMIN_TOKEN))).or_else(|_| read(READER_TOKEN));
    let token = token.with_context(|| {
        let folder = folder.display();
        format!("cannot read {NAMED_TOKEN}, {ADMIN_TOKEN} or {READER_TOKEN} in {folder}")
    })?;
    Ok((
        Arc::new(tls.with_no_client_auth()).into(),
        token.trim().into(),
    ))
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> hyper::Result<Sender> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn read_json<T: DeserializeOwned>(body: Incoming) -> anyhow::Result<T> {
    let body = body.collect().await?.to_bytes();
    serde_json::from_slice(&body).context("cannot read the node's answer")
}

/// What is not known if the answer to this request is lost.
fn doubt(method: &Method) -> &'static str {
    match method.is_safe() {
        true => "",
        false => ", and the command may or may not have been carried out; ask another node",
    }
}

#[test]
fn a_lost_answer_says_what_may_have_happened() {
    assert!(doubt(&Method::POST).contains("may or may not"));
    assert_eq!(doubt(&Method::GET), "");
}

#[test]
fn a_node_that_cannot_wait_for_a_change_is_not_told_to() {
    let asked = api::model::Disabling {
        message: String::new(),
        no_wait: false,
    };
    assert!(
        !serde_urlencoded::to_string(asked)
            .unwrap()
            .contains("no_wait")
    );
}

impl Call<'_> {
    pub(super) fn query(mut self, query: impl Serialize) -> anyhow::Result<Self> {
        self.path += &format!("?{}", serde_urlencoded::to_string(query)?);
        Ok(self)
    }

    pub(super) fn body(mut self, body: impl Serialize) -> anyhow::Result<Self> {
        self.body = serde_json::to_vec(&body)?;
        let bytes = self.body.len();
        anyhow::ensure!(bytes <= api::LARGEST_REQUEST_BYTES, api::too_long(bytes));
        Ok(self)
    }

    pub(super) fn read_from(mut self, file: Option<&File>) -> anyhow::Result<Self> {
        self.file_header = file.map(serde_urlencoded::to_string).transpose()?;
        Ok(self)
    }

    async fn send(self) -> anyhow::Result<Incoming> {
        let api = self.to.api;
        let doubt = doubt(&self.method);
        let may_preview = matches!(self.method, Method::PUT | Method::DELETE)
            || self.method == Method::POST && self.path.split('?').next() == Some("/v1/config");
        let exchange = async {
            let (sender, token) = self.to.open(!self.method.is_safe(), self.is_long).await?;
            self.send_by(sender, token).await
        };
        // The node gives up on a change first, and can say why.
        let longest = crate::handle::CHANGE_TIMEOUT * 7 / 6 + api::LONGEST_CHANGE;
        let longest = longest + api::LONGEST_PREVIEW * u32::from(may_preview);
        let response = timeout(longest, exchange).await;
        response.with_context(|| format!("{api} does not answer{doubt}"))?
    }

    async fn send_by(self, mut sender: Sender, token: Option<String>) -> anyhow::Result<Incoming> {
        let (api, doubt) = (self.to.api, doubt(&self.method));
        let mut request = Request::builder().method(self.method).uri(self.path);
        request = request.header(header::HOST, api.to_string());
        request = request.header(header::CONTENT_TYPE, "application/json");
        let author = ["STRATUS_AUTHOR", "SUDO_USER", "USER"]
            .iter()
            .find_map(|it| std::env::var(it).ok());
        if let Some(author) = author {
            request = request.header(
                api::AUTHOR,
                author.replace(char::is_control, " ").as_bytes(),
            );
        }
        if let Some(file) = self.file_header {
            request = request.header(api::FILE_HEADER, file);
        }
        if let Some(token) = token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = match sender.send_request(request.body(self.body.into())?).await {
            Err(error) if error.is_parse() => anyhow::bail!("{api} may need --credentials"),
            response => response.with_context(|| format!("the connection broke{doubt}"))?,
        };
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let body = response.collect().await?.to_bytes();
        match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) => anyhow::bail!(problem.error),
            Err(_) => anyhow::bail!("{status}: {}", String::from_utf8_lossy(&body)),
        }
    }

    pub(super) async fn fetch<T: DeserializeOwned>(self) -> anyhow::Result<T> {
        read_json(self.send().await?).await
    }

    /// Asks for a change of the configuration, which its author has then seen.
    pub(super) async fn change(self) -> anyhow::Result<Outcome> {
        let outcome = self.fetch().await?;
        Seen::of_this_account().note_change(&outcome);
        Ok(outcome)
    }

    /// Fetches the answer and prints it.
    pub(super) async fn show<T: Serialize + DeserializeOwned>(
        self,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        self.to.print(&self.fetch().await?, text)
    }

    /// Hands on the answer's bytes as they come.
    pub(super) async fn stream(
        mut self,
        mut take: impl FnMut(&[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.is_long = true;
        let mut body = self.send().await?;
        while let Some(frame) = body.frame().await {
            let frame = frame.context("the answer was cut short; try again, or another node")?;
            frame.data_ref().map_or(Ok(()), |bytes| take(bytes))?;
        }
        Ok(())
    }

    /// Hands on the items of an answer that has one to a line.
    pub(super) async fn each<T: DeserializeOwned>(
        self,
        mut take: impl FnMut(T),
    ) -> anyhow::Result<()> {
        let mut pending = Vec::new();
        let read = |bytes: &[u8]| {
            pending.extend_from_slice(bytes);
            let lines = whole_lines(&mut pending);
            let mut items = serde_json::Deserializer::from_slice(&lines).into_iter();
            Ok(items.try_for_each(|item| item.map(&mut take))?)
        };
        self.stream(read).await
    }

    /// Prints an answer that has one item to a line, as it comes.
    pub(super) async fn show_each<T: DeserializeOwned>(
        self,
        mut text: impl FnMut(&T) -> String,
    ) -> anyhow::Result<()> {
        let (json, mut pending) = (self.to.json, Vec::new());
        let take = |bytes: &[u8]| {
            pending.extend_from_slice(bytes);
            let mut out = whole_lines(&mut pending);
            if !json {
                let items = serde_json::Deserializer::from_slice(&out).into_iter();
                let lines = items.map(|item| item.map(|item| text(&item)));
                out = harmless(&lines.collect::<Result<String, _>>()?).into_bytes();
            }
            Ok(std::io::stdout().write_all(&out)?)
        };
        self.stream(take).await
    }
}

/// Takes them out of `pending`.
fn whole_lines(pending: &mut Vec<u8>) -> Vec<u8> {
    let last = pending.iter().rposition(|&byte| byte == b'\n');
    pending.drain(..last.map_or(0, |it| it + 1)).collect()
}

#[cfg(test)]
mod tests {
    use axum::{Json, Router, routing::get};
    use clap::CommandFactory;

    use super::super::args::Arguments;
    use super::*;

    fn node(path: &Path, process: &str) -> Router {
        let named = SocketPath {
            path: Some(path.into()),
            process: process.into(),
        };
        Router::new().route("/v1/socket", get(Json(named)))
    }

    #[tokio::test]
    async fn no_change_goes_to_the_socket_of_another_node_than_was_named() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("api.sock");
        let local = tokio::net::UnixListener::bind(&path).unwrap();
        tokio::spawn(axum::serve(local, node(&path, "near")).into_future());
        for (process, is_same) in [("near", true), ("far", false)] {
            let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let api = port.local_addr().unwrap().to_string();
            tokio::spawn(axum::serve(port, node(&path, process)).into_future());
            for socket in [&[][..], &["--socket", path.to_str().unwrap()]] {
                let words = [&["stratus", "cluster", "stop", "--api", &api], socket].concat();
                let given = Arguments::read(&Arguments::command().get_matches_from(words));
                assert_eq!(given.connection.open(true, false).await.is_ok(), is_same);
            }
        }
    }
}
