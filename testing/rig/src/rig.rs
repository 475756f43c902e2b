//! The rig itself: builds the network, starts the target, and finds out how the cluster is doing.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::address::{MAX_NODES, node_name};
use crate::api::{self, ClusterView, PeerView};
use crate::cleanup::Cleanup;
use crate::network::{Drops, Network, Steering, mesh_port, segment_port};
use crate::node::{Disk, Node};
use crate::port::Port;
use crate::racks::{self, FabricOption, Racks};
use crate::target::Program;
use crate::wires::Hooks;
use crate::{Fault, Namespace, NodeRef, Site, Speaker, Target};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for an election, during which no node can answer.
const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What to build.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The program under test.
    pub target: Target,
    /// The size of the cluster. Every target but Stratus runs on one node.
    pub nodes: usize,
    /// Over how many doors the router spreads its packets, or 0 for the service address alone.
    pub doors: usize,
    /// Over how many racks the nodes are spread for `routed` steering, or 0 for `link`.
    pub racks: usize,
    /// Where the nodes are, and what lies between them and the peers.
    pub layout: Layout,
}

/// By default, everything is in one room.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// How many zones the nodes are dealt to in turn, or 0. Racks are zones already.
    pub zones: usize,
    /// Impairments that hold from the start, and that `heal` does not end.
    pub links: Vec<Fault>,
    /// What is special about the routers, under `routed` steering.
    pub fabric: Vec<FabricOption>,
    /// What every node declares as its `link_mbit`, or 0.
    pub link_mbit: u32,
    /// There is room for a second cluster, for [`Rig::upgrade`].
    pub has_second_cluster: bool,
}

impl Plan {
    pub(crate) fn clusters(&self) -> usize {
        let is_stratus = matches!(self.target, Target::Stratus(_) | Target::StratusFile(_));
        1 + usize::from(
            is_stratus && (self.layout.has_second_cluster || crate::upgrade::is_asked_for()),
        )
    }

    pub(crate) fn zones(&self) -> usize {
        self.racks.max(self.layout.zones)
    }
}

/// A running target in its own network. Dropping it removes everything.
#[derive(Debug)]
pub struct Rig {
    // Dropped in this order: the processes are gone before their folder is.
    nodes: Vec<Mutex<Node>>,
    pub(crate) second: Mutex<Option<crate::upgrade::SecondCluster>>,
    pub(crate) racks: Option<Racks>,
    _cleanup: Cleanup,
    pub(crate) network: Network,
    pub(crate) drops: Mutex<Drops>,
    pub(crate) hooks: Mutex<Hooks>,
    pub(crate) bytes_between_nodes: AtomicU64,
    zones: usize,
    pub(crate) program: Program,
    site: Option<Site>,
    dir: PathBuf,
}

impl Rig {
    /// Builds the network, starts the target, and returns when it is ready and settled.
    ///
    /// The nodes' logs are kept in the folder that `STRATUS_LAB_LOGS` names, if it is set.
    pub fn start(plan: Plan) -> Result<Self> {
        let rig = Self::build(plan, None)?;
        if rig.program.is_vacant() {
            return Ok(rig);
        }
        (0..rig.nodes()).try_for_each(|node| rig.start_node(node))?;
        rig.wait_settled(START_TIMEOUT)?;
        (0..rig.nodes()).try_for_each(|node| rig.node(node).disk.remember())?;
        Ok(rig)
    }

    /// Builds one machine's share of a rig. Its node waits for [`Rig::start_with`].
    pub fn share(plan: Plan, site: &Site) -> Result<Self> {
        Self::build(plan, Some(site))
    }

    fn build(plan: Plan, site: Option<&Site>) -> Result<Self> {
        ensure!(
            (1..=MAX_NODES).contains(&plan.nodes) && plan.doors <= MAX_NODES,
            "the lab takes 1 to {MAX_NODES} nodes, and at most as many doors"
        );
        ensure!(
            plan.racks <= plan.nodes && (plan.racks == 0 || plan.doors == 0),
            "racks need a node each, and no doors"
        );
        ensure!(
            plan.racks == 0 || plan.zones() == plan.racks,
            "there cannot be more zones than racks"
        );
        let folder = tempfile::Builder::new().prefix("stratus-rig-").tempdir()?;
        let program = Program::prepare(&plan, folder.path(), site.is_some())?;
        let network = Network::build(
            program.nodes * plan.clusters(),
            &program.services,
            program.steering,
            site,
        )?;
        crate::page::serve_if_asked(&network.nodes)?;
        let cleanup = Cleanup::start(&network.peers, folder.path())?;
        let dir = folder.keep();
        let logs = env::var_os("STRATUS_LAB_LOGS").map_or(dir.clone(), PathBuf::from);
        fs::create_dir_all(&logs)?;
        let racks = match program.steering {
            Steering::Routed { racks } => Some(Racks::build(
                racks,
                &plan.layout.fabric,
                &network,
                &program.services,
                &dir,
                &logs,
            )?),
            _ => None,
        };
        let nodes = (0..program.nodes).map(|node| {
            let name = node_name(node);
            Ok(Mutex::new(Node::new(
                Disk::new(dir.join(&name))?,
                logs.join(name + ".log"),
                Port::open(&network.switch, &segment_port(node))?,
                Port::open(&network.switch, &mesh_port(node))?,
            )?))
        });
        let rig = Self {
            nodes: nodes.collect::<Result<_>>()?,
            second: Mutex::default(),
            racks,
            _cleanup: cleanup,
            network,
            drops: Mutex::default(),
            hooks: Mutex::default(),
            bytes_between_nodes: AtomicU64::new(0),
            zones: plan.zones(),
            program,
            site: site.cloned(),
            dir,
        };
        (plan.layout.links.iter()).try_for_each(|link| rig.impair_for_good(link))?;
        Ok(rig)
    }

    /// The peers' namespace, where any address of 198.18.1.0/24, 198.19.0.0/16 and
    /// 2001:db8:1::/48 can be bound.
    pub fn peers(&self) -> &Namespace {
        &self.network.peers
    }

    /// Gives the peers' namespace an address in the nodes' own network, for servers that the nodes' kernels call.
    pub fn connect_peers_to_mesh(&self, address: std::net::Ipv4Addr) -> Result<()> {
        self.network.switch.ip(&format!(
            "link add servers up master mesh type veth peer name mesh0 netns {}\n",
            self.peers().path().display()
        ))?;
        (self.peers()).ip(&format!(
            "link set mesh0 up\naddress add {address}/24 dev mesh0\n"
        ))
    }

    /// The namespace of one node, from which its API and the mesh can be reached.
    pub fn namespace_of(&self, node: usize) -> &Namespace {
        &self.network.nodes[node]
    }

    /// The namespaces of the racks' routers, if the steering is `routed`.
    pub fn rack_routers(&self) -> impl Iterator<Item = &Namespace> {
        self.racks.iter().flat_map(Racks::routers)
    }

    /// How many nodes there are.
    pub fn nodes(&self) -> usize {
        self.nodes.len()
    }

    /// A folder for scratch files, removed with the rig. It holds the target's configuration.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The end of a node's log.
    pub fn log_tail(&self, node: usize, lines: usize) -> String {
        self.node(node).log_tail(lines)
    }

    /// One report for each time that a node ended without being told to.
    pub fn unexpected_exits(&self) -> Vec<String> {
        let mut reports = Vec::new();
        for node in 0..self.nodes() {
            let report = |how| format!("node {node} ended by itself, {how}");
            reports.extend(self.node(node).unexpected_exits().iter().map(report));
        }
        for node in lock(&self.second).iter_mut().flat_map(|it| &mut it.nodes) {
            let report = |how| format!("a node of the second cluster ended by itself, {how}");
            reports.extend(node.unexpected_exits().iter().map(report));
        }
        reports
    }

    /// Waits until every node that should be in service is, and no move or copy is pending.
    /// Nodes that are dead, paused or drained are not waited for. Heal all cuts first.
    pub fn wait_settled(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let outcome = self.check_settled();
            if let Some(report) = self.unexpected_exits().pop() {
                bail!(report);
            }
            match outcome {
                Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
                _ => return outcome.with_context(|| format!("not settled after {timeout:?}")),
            }
        }
    }

    fn check_settled(&self) -> Result<()> {
        if !self.program.is_cluster() {
            return self.check_listening();
        }
        let mut serving = Vec::new();
        for node in self.running() {
            let described = |error| anyhow!("node {node}: {error}\n{}", self.log_tail(node, 10));
            if self.check_settled_at(node).map_err(described)? {
                serving.push(node);
            }
        }
        let mut racks = self.racks.iter();
        racks.try_for_each(|racks| racks.check_routes(self.peers(), &serving))
    }

    /// Returns whether the node is up, rather than drained.
    fn check_settled_at(&self, node: usize) -> Result<bool> {
        let body = api::request(self.namespace_of(node), "GET", "/v1/cluster")?;
        let mut view: ClusterView = serde_json::from_str(&body)?;
        ensure!(view.settled && view.leader.is_some(), "{body}");
        // A node whose disk is full serves all the same.
        for seen in view.nodes.iter_mut().filter(|it| it.state == "unsaved") {
            seen.state = "up".into();
        }
        for seen in &view.nodes {
            let other = self.number_of(&seen.name)?;
            let running = self.node(other).is_running();
            match (seen.state.as_str(), running) {
                ("up", true) if other == node => {
                    api::request(self.namespace_of(node), "GET", "/ready")?;
                }
                ("up", true) | ("down", false) | ("drained", _) => {}
                // Its own machine knows which of the two is right.
                ("up" | "down", _) if self.is_elsewhere(other) => {}
                _ => bail!("{body}"),
            }
        }
        let name = node_name(node);
        Ok(view
            .nodes
            .iter()
            .any(|seen| seen.name == name && seen.state == "up"))
    }

    fn check_listening(&self) -> Result<()> {
        let host = self.namespace_of(0);
        let sockets = host.read_proc("tcp")? + &host.read_proc("tcp6")?;
        let listens_for_bgp = |row: &str| {
            let columns: Vec<_> = row.split_whitespace().collect();
            matches!(columns[..], [_, local, _, "0A", ..] if local.ends_with(":00B3"))
        };
        ensure!(
            sockets.lines().any(listens_for_bgp),
            "nothing listens on port 179\n{}",
            self.log_tail(0, 10)
        );
        Ok(())
    }

    /// The number of a node, asking the cluster if need be.
    pub fn resolve(&self, node: NodeRef) -> Result<usize> {
        let named = |name: Option<String>| self.number_of(&name.context("there is none")?);
        let number = match node {
            NodeRef::Number(number) => Ok(number),
            NodeRef::Zone(_) | NodeRef::All => bail!("`{node}` is more than one node"),
            _ if !self.program.is_cluster() => Ok(0),
            NodeRef::Leader => self.ask("GET", "/v1/cluster", |body| {
                named(serde_json::from_str::<ClusterView>(body)?.leader)
            }),
            NodeRef::Door if self.racks.is_some() => Ok(0),
            NodeRef::Door => self.ask("GET", "/v1/cluster", |body| {
                let mut nodes = serde_json::from_str::<ClusterView>(body)?.nodes.into_iter();
                named(nodes.find(|node| node.doors > 0).map(|node| node.name))
            }),
            NodeRef::OwnerOf(peer) => self.ask("GET", &format!("/v1/peers/{peer}"), |body| {
                named(serde_json::from_str::<PeerView>(body)?.owner)
            }),
        };
        let number = number.with_context(|| format!("cannot find {node}"))?;
        let last = self.nodes() - 1;
        ensure!(number <= last, "no node {number}: they are 0 to {last}");
        Ok(number)
    }

    /// The numbers of some nodes, in the order in which they are named.
    pub fn resolve_all(&self, names: &[NodeRef]) -> Result<Vec<usize>> {
        let mut numbers = Vec::new();
        for &name in names {
            match name {
                NodeRef::All => numbers.extend(0..self.nodes()),
                NodeRef::Zone(zone) => {
                    ensure!(zone < self.zones, "there are {} zones, from 0", self.zones);
                    numbers.extend((0..self.nodes()).filter(|&node| self.zone_of(node) == zone));
                }
                _ => numbers.push(self.resolve(name)?),
            }
        }
        Ok(numbers)
    }

    /// The number of a node's zone or rack.
    pub fn zone_of(&self, node: usize) -> usize {
        racks::rack_of(node, self.zones.max(1))
    }

    /// Changes the configuration of a running cluster, as an operator would.
    pub fn configure(&self, speaker: &Speaker) -> Result<()> {
        self.configure_text(&speaker.for_stratus())
    }

    /// The same with a file's text, to which the rig adds its nodes and steering.
    pub fn configure_text(&self, text: &str) -> Result<()> {
        let node = self.running().first().copied();
        let host = self.namespace_of(node.context("no node is running")?);
        host.output(self.program.apply(text)?, "").map(drop)
    }

    /// The body of the cluster's answer to an HTTP request.
    pub fn request(&self, method: &str, path: &str) -> Result<String> {
        self.ask(method, path, |body| Ok(body.to_owned()))
    }

    /// The same from one node, which is asked once.
    pub fn request_at(&self, node: usize, method: &str, path: &str) -> Result<String> {
        api::request(self.namespace_of(node), method, path)
    }

    /// Whether the node's process is there, in whatever state.
    pub fn has_process(&self, node: usize) -> bool {
        self.node(node).has_process()
    }

    /// Puts a request to the running nodes in turn, until one gives a usable answer.
    pub(crate) fn ask<T>(
        &self,
        method: &str,
        path: &str,
        read: impl Fn(&str) -> Result<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + ASK_TIMEOUT;
        let mut failure = anyhow!("no node is running");
        while Instant::now() < deadline {
            for node in self.running() {
                match api::request(self.namespace_of(node), method, path).and_then(|b| read(&b)) {
                    Ok(answer) => return Ok(answer),
                    Err(error) => failure = error,
                }
            }
            thread::sleep(POLL_INTERVAL);
        }
        Err(failure)
    }

    /// The running nodes, those with the fewest cut links first: they know best.
    pub(crate) fn running(&self) -> Vec<usize> {
        let running = |&node: &usize| self.node(node).is_running();
        let mut nodes: Vec<_> = (0..self.nodes()).filter(running).collect();
        let cuts = &lock(&self.drops).cuts;
        nodes.sort_by_key(|&node| cuts.iter().filter(|&&(_, to)| to == node).count());
        nodes
    }

    fn number_of(&self, name: &str) -> Result<usize> {
        (0..self.nodes())
            .find(|&node| node_name(node) == name)
            .with_context(|| format!("the cluster speaks of an unknown node {name}"))
    }

    fn is_elsewhere(&self, node: usize) -> bool {
        self.site
            .as_ref()
            .is_some_and(|site| site.node() != Some(node))
    }

    pub(crate) fn node(&self, node: usize) -> MutexGuard<'_, Node> {
        lock(&self.nodes[node])
    }

    pub(crate) fn start_node(&self, number: usize) -> Result<()> {
        let mut node = self.node(number);
        if node.has_process() || self.is_elsewhere(number) {
            return Ok(());
        }
        self.racks
            .iter()
            .try_for_each(|racks| racks.power_on(number))?;
        let command = self.program.command(number, &node.disk.path)?;
        node.start(self.namespace_of(number), command)
    }
}

/// The rig must still be able to clean up after a panic elsewhere.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
