//! Turns the DNS names in nodes' addresses into IP addresses.
//!
//! A name is looked up only to make a connection, so no answer from DNS disturbs a link. The certificate decides who
//! has answered, so a wrong address costs one attempt. The address at which a node was last seen is tried first, and is
//! saved: DNS lags behind a node that moves, and after a loss of power it may be out of reach until this cluster has routes.

use std::{
    collections::BTreeMap,
    fs::{self, Permissions},
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{anyhow, bail};
use config::NodeAddress;
use socket2::{Domain, Socket, Type};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tracing::{info, warn};

use super::Addresses;

const FILE: &str = "names";
/// How often a name is looked up while its node cannot be reached.
pub(super) const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
/// A node that starts waits so long for DNS before it takes the address that it had last.
const OWN_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Without one it waits so long for its name. A pod's record comes after the pod, and resolvers cache its absence.
const OWN_NAME_TIMEOUT: Duration = Duration::from_secs(60);

/// Blocks until DNS has answered.
type Resolver = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

#[derive(Default)]
struct Entry {
    /// Where the node of this name has last proved to be.
    last_seen: Option<IpAddr>,
    answer: Option<Result<Vec<IpAddr>, String>>,
    asked_at: Option<Instant>,
    is_asking: bool,
}

pub(crate) struct Names {
    entries: watch::Sender<BTreeMap<Arc<str>, Entry>>,
    resolver: Arc<Resolver>,
    data_dir: PathBuf,
    is_saving: Arc<std::sync::Mutex<()>>,
}

/// Asks the machine's resolver, and blocks. IPv4 comes first, so that nodes whose names have both versions choose alike.
fn ask_resolver(name: &str) -> io::Result<Vec<IpAddr>> {
    let mut all = Vec::from_iter((name, 0).to_socket_addrs()?.map(|address| address.ip()));
    all.sort();
    all.dedup();
    Ok(all)
}

/// What `address` stands for now, for a command. It blocks.
pub(crate) fn resolve(address: &NodeAddress) -> anyhow::Result<Vec<SocketAddr>> {
    match address {
        NodeAddress::Ip(address) => Ok(vec![*address]),
        NodeAddress::Name(name, port) => {
            let all = ask_resolver(name).map_err(|error| unresolved(name, &error))?;
            Ok(all.into_iter().map(|ip| (ip, *port).into()).collect())
        }
    }
}

fn unresolved(name: &str, cause: &dyn std::fmt::Display) -> anyhow::Error {
    anyhow!("the name {name} does not resolve ({cause})")
}

/// Whether the kernel's route to `ip` has that as its source. Binding would prove nothing under `ip_nonlocal_bind`.
fn is_local(ip: IpAddr) -> bool {
    let to = SocketAddr::new(ip, 1);
    let source = || {
        let socket = Socket::new(Domain::for_address(to), Type::DGRAM, None)?;
        socket.connect(&to.into())?;
        UdpSocket::from(socket).local_addr()
    };
    ip.is_loopback() || source().is_ok_and(|source| source.ip() == ip)
}

impl Names {
    pub(crate) fn load(data_dir: &Path) -> Names {
        Names::with_resolver(data_dir, Arc::new(ask_resolver))
    }

    /// A file that is missing or damaged only costs the addresses in it.
    pub(super) fn with_resolver(data_dir: &Path, resolver: Arc<Resolver>) -> Names {
        let saved = fs::read(data_dir.join(FILE)).unwrap_or_default();
        let saved: BTreeMap<String, IpAddr> = serde_json::from_slice(&saved).unwrap_or_default();
        let entry = |ip| Entry {
            last_seen: Some(ip),
            ..Entry::default()
        };
        let entries = saved.into_iter().map(|(name, ip)| (name.into(), entry(ip)));
        Names {
            entries: watch::Sender::new(entries.collect()),
            resolver,
            data_dir: data_dir.to_owned(),
            is_saving: Arc::default(),
        }
    }

    /// The address itself, or for a name, that at which its node was last seen.
    pub(crate) fn last_seen(&self, address: &NodeAddress) -> Option<SocketAddr> {
        match address {
            NodeAddress::Ip(address) => Some(*address),
            NodeAddress::Name(name, port) => {
                Some((self.entries.borrow().get(name)?.last_seen?, *port).into())
            }
        }
    }

    /// Notes that the node of this `address` has proved to be at `ip`.
    pub(super) fn note(&self, address: &NodeAddress, ip: IpAddr) {
        let NodeAddress::Name(name, _) = address else {
            return;
        };
        let is_news = self.entries.send_if_modified(|entries| {
            let entry = entries.entry(name.clone()).or_default();
            entry.last_seen.replace(ip) != Some(ip)
        });
        if is_news {
            info!("{name} is at {ip}");
            self.save();
        }
    }

    fn save(&self) {
        let (entries, is_saving) = (self.entries.subscribe(), self.is_saving.clone());
        let data_dir = self.data_dir.clone();
        let write = move || {
            let _turn = is_saving.lock();
            let seen =
                |(name, entry): (&Arc<str>, &Entry)| Some((name.to_string(), entry.last_seen?));
            let seen = BTreeMap::from_iter(entries.borrow().iter().filter_map(seen));
            let path = data_dir.join(FILE);
            let paths = [&*path.with_added_extension("new"), &path];
            let (bytes, mode) = (serde_json::to_vec(&seen)?, Permissions::from_mode(0o600));
            crate::disk::replace(paths, &bytes, &data_dir.metadata()?, mode)
        };
        let complain = |error| warn!("cannot save the addresses of the nodes' names: {error}");
        let thread = std::thread::Builder::new().name("names".into());
        _ = (thread.spawn(move || write().map_err(complain))).map_err(complain);
    }

    /// Begins a lookup, unless one is under way or the last began within `interval`.
    fn look_up(&self, name: &Arc<str>, interval: Duration) {
        let is_due = self.entries.send_if_modified(|entries| {
            let entry = entries.entry(name.clone()).or_default();
            let is_due =
                !entry.is_asking && entry.asked_at.is_none_or(|at| at.elapsed() >= interval);
            if is_due {
                (entry.is_asking, entry.asked_at) = (true, Some(Instant::now()));
            }
            is_due
        });
        if !is_due {
            return;
        }
        let (entries, owned_name) = (self.entries.clone(), name.clone());
        let finish = move |answer: io::Result<_>| {
            entries.send_modify(|entries| {
                let entry = entries.entry(owned_name).or_default();
                entry.answer = Some(answer.map_err(|error| error.to_string()));
                entry.is_asking = false;
            })
        };
        let (resolver, name, fail) = (self.resolver.clone(), name.clone(), finish.clone());
        let thread = std::thread::Builder::new().name("names".into());
        if let Err(error) = thread.spawn(move || finish(resolver(&name))) {
            fail(Err(error));
        }
    }

    /// Where a node may be, in the IP version of our `own` address, the likeliest first. The list is never empty.
    /// It waits for DNS only if nothing is known yet, and asks again at every `interval`.
    pub(super) async fn candidates(
        &self,
        address: &NodeAddress,
        own: SocketAddr,
        interval: Duration,
    ) -> anyhow::Result<Vec<SocketAddr>> {
        let (name, port) = match address {
            NodeAddress::Ip(address) => return Ok(vec![*address]),
            NodeAddress::Name(name, port) => (name, *port),
        };
        self.look_up(name, interval);
        let mut entries = self.entries.subscribe();
        let is_known = |entry: &Entry| entry.last_seen.is_some() || entry.answer.is_some();
        let entries = entries.wait_for(|all| is_known(&all[name])).await?;
        let Entry {
            last_seen, answer, ..
        } = &entries[name];
        let others = (answer.iter().flatten().flatten()).filter(|ip| Some(**ip) != *last_seen);
        let usable = (last_seen.iter().chain(others)).filter(|ip| ip.is_ipv4() == own.is_ipv4());
        let all = Vec::from_iter(usable.map(|&ip| SocketAddr::new(ip, port)));
        match answer {
            _ if !all.is_empty() => Ok(all),
            Some(Err(cause)) => Err(unresolved(name, cause)),
            _ => bail!("the name {name} has no address in the IP version of this node's {own}"),
        }
    }

    /// The addresses on which this node is to listen. It waits for a name that is not yet right.
    pub(crate) async fn own(&self, listed: &Addresses<NodeAddress>) -> anyhow::Result<Addresses> {
        let second = listed.second;
        let (name, port) = match &listed.first {
            &NodeAddress::Ip(first) => return Ok(Addresses { first, second }),
            NodeAddress::Name(name, port) => (name, *port),
        };
        // The first network may be down, and its address gone from the machine.
        let has_second = second.is_some_and(|second| is_local(second.ip()));
        let last_seen = self.last_seen(&listed.first).map(|first| first.ip());
        let (began, mut said) = (Instant::now(), String::new());
        let ip = loop {
            let problem = match self.own_by_dns(name).await {
                Ok(ip) => break ip,
                Err(problem) => problem.to_string(),
            };
            let is_still_ours =
                |&ip: &IpAddr| (has_second || is_local(ip)) && !self.has_left(name, ip);
            if let Some(ip) = last_seen.filter(is_still_ours) {
                warn!("{problem}, so this node listens on {ip}, as it did before");
                break ip;
            }
            if began.elapsed() >= OWN_NAME_TIMEOUT {
                bail!("cannot listen on {name}:{port}, this node's `address`: {problem}");
            }
            if said != problem {
                warn!("waiting for this node's `address`: {problem}");
                said = problem;
            }
            sleep(LOOKUP_INTERVAL).await;
        };
        self.note(&listed.first, ip);
        let first = SocketAddr::new(ip, port);
        Ok(Addresses { first, second })
    }

    /// Whether DNS says that the node of this name has moved away from `ip`. The machines that nodes have left
    /// still have their disks, and would form a second cluster.
    fn has_left(&self, name: &Arc<str>, ip: IpAddr) -> bool {
        let entries = self.entries.borrow();
        let answer = entries[name].answer.iter().flatten().flatten();
        let reachable = Vec::from_iter(answer.filter(|it| is_reachable(name, it)));
        !reachable.is_empty() && !reachable.contains(&&ip)
    }

    async fn own_by_dns(&self, name: &Arc<str>) -> anyhow::Result<IpAddr> {
        self.look_up(name, Duration::ZERO);
        let mut entries = self.entries.subscribe();
        _ = timeout(
            OWN_LOOKUP_TIMEOUT,
            entries.wait_for(|all| !all[name].is_asking),
        )
        .await;
        let answer = entries.borrow()[name].answer.clone();
        let answer = answer.unwrap_or_else(|| Err("DNS does not answer".to_owned()));
        choose_own(name, &answer.map_err(|cause| unresolved(name, &cause))?)
    }
}

/// Debian's /etc/hosts gives a machine's own name a loopback address, which only `localhost` can mean (RFC 6761, 6.3).
fn is_reachable(name: &str, ip: &IpAddr) -> bool {
    let is_localhost = name.trim_end_matches('.').rsplit('.').next() == Some("localhost");
    !ip.is_unspecified() && (is_localhost || !ip.is_loopback())
}

fn choose_own(name: &str, answer: &[IpAddr]) -> anyhow::Result<IpAddr> {
    let reachable = Vec::from_iter(answer.iter().copied().filter(|it| is_reachable(name, it)));
    let listed = Vec::from_iter(answer.iter().map(IpAddr::to_string)).join(" and ");
    match reachable.iter().find(|&&ip| is_local(ip)) {
        Some(&ip) => Ok(ip),
        None if reachable.is_empty() => bail!(
            "the name {name} resolves to {listed}, which no other machine can reach; see /etc/hosts"
        ),
        None => bail!("the name {name} resolves to {listed}, which this machine does not have"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_node_waits_for_its_own_name_and_later_starts_without_dns() {
        let folder = tempfile::tempdir().unwrap();
        let listed = Addresses::from("n0.localhost:1".parse::<NodeAddress>().unwrap());
        let answers =
            std::sync::Mutex::new(vec![["203.0.113.77", "127.0.0.7"], ["203.0.113.77"; 2]]);
        let late = move |_: &str| {
            let answer = answers.lock().unwrap().pop().unwrap();
            Ok(answer.map(|ip| ip.parse().unwrap()).to_vec())
        };
        let names = Names::with_resolver(folder.path(), Arc::new(late));
        let own = names.own(&listed).await.unwrap();
        assert_eq!(own.first.to_string(), "127.0.0.7:1");
        let saved = async {
            while !folder.path().join(FILE).exists() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(OWN_NAME_TIMEOUT, saved).await.unwrap();
        let down = |_: &str| Err(io::Error::other("down"));
        let names = Names::with_resolver(folder.path(), Arc::new(down));
        assert_eq!(names.own(&listed).await.unwrap(), own);
        // Bug 3110.
        let moved = |_: &str| Ok(vec!["203.0.113.77".parse().unwrap()]);
        let names = Names::with_resolver(folder.path(), Arc::new(moved));
        tokio::time::pause();
        names.look_up(&"n0.localhost".into(), Duration::ZERO);
        while names.entries.borrow()["n0.localhost"].answer.is_none() {
            std::thread::yield_now();
        }
        let refusal = names.own(&listed).await.unwrap_err().to_string();
        assert!(refusal.contains("this machine does not have"), "{refusal}");
    }

    #[tokio::test]
    async fn a_wrong_name_is_refused_with_its_cause() {
        for (ip, cause) in [
            ("127.0.1.1", "/etc/hosts"),
            ("203.0.113.77", "does not have"),
        ] {
            let refusal = choose_own("n0.example", &[ip.parse().unwrap()]).unwrap_err();
            assert!(refusal.to_string().contains(cause), "{refusal}");
        }
        let resolver = |name: &str| match name {
            "six" => Ok(vec!["2001:db8::1".parse().unwrap()]),
            _ => Err(io::Error::other("unknown")),
        };
        let folder = tempfile::tempdir().unwrap();
        let names = Names::with_resolver(folder.path(), Arc::new(resolver));
        for (address, cause) in [
            ("six:1", "IP version"),
            ("x:1", "x does not resolve (unknown)"),
        ] {
            let (address, own) = (address.parse().unwrap(), "203.0.113.77:1".parse().unwrap());
            let refusal = names.candidates(&address, own, LOOKUP_INTERVAL).await;
            assert!(refusal.unwrap_err().to_string().contains(cause));
        }
    }

    #[test]
    fn the_machines_resolver_knows_localhost() {
        let all = resolve(&"localhost:1".parse().unwrap()).unwrap();
        assert_eq!(all[0].to_string(), "127.0.0.1:1");
    }
}
