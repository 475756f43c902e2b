//! Asking the nodes about the cluster, over HTTP inside their own namespaces.

use std::io::{Read, Write};
use std::net::{IpAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use serde::Deserialize;

use crate::{API_ADDRESS, Namespace, Rig};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Every node parses and saves a new configuration, which may be tens of megabytes long.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(70);

/// The part of `GET /v1/cluster` that the rig needs.
#[derive(Debug, Deserialize)]
pub(crate) struct ClusterView {
    pub(crate) leader: Option<String>,
    pub(crate) settled: bool,
    pub(crate) nodes: Vec<NodeView>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct NodeView {
    pub(crate) name: String,
    pub(crate) state: String,
    #[serde(default)]
    pub(crate) doors: usize,
}

/// The part of `GET /v1/peers/ADDRESS` that the rig needs.
#[derive(Debug, Deserialize)]
pub(crate) struct PeerView {
    pub(crate) owner: Option<String>,
}

#[derive(Debug, Deserialize)]
struct ConfigView {
    text: String,
}

#[derive(Debug, Deserialize)]
struct SocketView {
    path: PathBuf,
}

impl Rig {
    /// The configuration in force, as the running nodes each have it.
    pub fn configurations(&self) -> Result<Vec<String>> {
        let read = |node| {
            let body = request(self.namespace_of(node), "GET", "/v1/config")?;
            Ok(serde_json::from_str::<ConfigView>(&body)?.text)
        };
        self.running().into_iter().map(read).collect()
    }

    /// The peers whose sessions `config diff` says that this configuration would reset.
    pub fn resets_of(&self, text: &str) -> Result<Vec<IpAddr>> {
        let node = *self.running().first().context("no node is running")?;
        let proposal = serde_json::json!({ "source": { "text": text }, "dry_run": true, "allow_loss_percent": 100 });
        let body = send(
            self.namespace_of(node),
            "POST",
            "/v1/config",
            &proposal.to_string(),
        )?;
        let outcome: serde_json::Value = serde_json::from_str(&body)?;
        let resets = outcome["diff"]["resets"].as_array().context("no resets")?;
        let address = |reset: &serde_json::Value| {
            let peers: IpNet = reset["peers"].as_str().unwrap_or_default().parse()?;
            Ok(peers.addr())
        };
        resets.iter().map(address).collect()
    }

    /// Replaces the configuration, and returns once the cluster has confirmed that.
    pub fn apply_configuration(&self, text: &str) -> Result<()> {
        let node = *self.running().first().context("no node is running")?;
        let proposal = serde_json::json!({ "source": { "text": text }, "force": true, "allow_loss_percent": 100 }).to_string();
        // A scenario's next step may be meant to strike while the change is under way.
        let path = "/v1/config?no_wait=true";
        send(self.namespace_of(node), "POST", path, &proposal).map(drop)
    }
}

pub(crate) fn request(node: &Namespace, method: &str, path: &str) -> Result<String> {
    send(node, method, path, "")
}

/// Returns the body of a successful answer.
fn send(node: &Namespace, method: &str, path: &str, json: &str) -> Result<String> {
    let over_tcp = |timeout| {
        let stream = node.run(|| TcpStream::connect_timeout(&API_ADDRESS, TIMEOUT))??;
        stream.set_read_timeout(Some(timeout))?;
        exchange(stream, method, path, json)
    };
    if method == "GET" {
        return over_tcp(TIMEOUT);
    }
    let socket: SocketView = match request(node, "GET", "/v1/socket") {
        // The earlier versions that take turns in the benchmarks have no socket for changes.
        Err(error) if error.to_string().contains(": 404 ") => return over_tcp(CHANGE_TIMEOUT),
        answer => serde_json::from_str(&answer?)?,
    };
    let stream = UnixStream::connect(socket.path)?;
    stream.set_read_timeout(Some(CHANGE_TIMEOUT))?;
    exchange(stream, method, path, json)
}

fn exchange(mut stream: impl Read + Write, method: &str, path: &str, json: &str) -> Result<String> {
    let head = format!(
        "{method} {path} HTTP/1.1\r\nHost: {API_ADDRESS}\r\nConnection: close\r\n\
             Content-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n",
        json.len()
    );
    stream.write_all((head + json).as_bytes())?;
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer)?;
    let (head, body) = split_at(&answer, b"\r\n\r\n").context("no HTTP answer")?;
    let body = String::from_utf8(match head.contains("transfer-encoding: chunked") {
        true => join_chunks(body).context("the answer broke off")?,
        false => body.to_vec(),
    })?;
    let status = head.split(' ').nth(1).unwrap_or_default();
    ensure!(status.starts_with('2'), "{method} {path}: {status} {body}");
    Ok(body)
}

fn split_at<'a>(bytes: &'a [u8], end: &[u8]) -> Option<(&'a str, &'a [u8])> {
    let at = bytes.windows(end.len()).position(|it| it == end)?;
    Some((str::from_utf8(&bytes[..at]).ok()?, &bytes[at + end.len()..]))
}

fn join_chunks(mut left: &[u8]) -> Option<Vec<u8>> {
    let mut whole = Vec::new();
    loop {
        let (size, rest) = split_at(left, b"\r\n")?;
        match usize::from_str_radix(size, 16).ok()? {
            0 => return Some(whole),
            size => {
                whole.extend(rest.get(..size)?);
                left = rest.get(size + 2..)?;
            }
        }
    }
}
