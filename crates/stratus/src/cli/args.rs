//! The command line's grammar. Its comments are the help text and the manual.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use clap::{ArgMatches, Args, FromArgMatches, Parser, Subcommand};

use crate::api::model::Match;

/// One BGP route reflector, spread across a cluster, with non-stop routing (NSR).
///
/// `run` starts a node. Most other commands ask a running node, and any node will do.
#[derive(Parser)]
#[command(name = "stratus", version = crate::VERSION)]
pub(super) struct Arguments {
    #[command(subcommand)]
    pub(super) command: Command,
    #[command(flatten)]
    pub(super) connection: Connection,
}

#[derive(Args)]
#[command(next_help_heading = "Asking a node")]
pub(super) struct Connection {
    /// The API of the node to ask
    #[arg(long, global = true, env = "STRATUS_API", value_name = "ADDRESS:PORT")]
    #[arg(default_value = "127.0.0.1:7180")]
    pub(super) api: SocketAddr,
    /// For an API that is not on loopback: the folder with ca.pem, and the file token, admin.token or reader.token
    #[arg(long, global = true, env = "STRATUS_CREDENTIALS", value_name = "DIR")]
    pub(super) credentials: Option<PathBuf>,
    /// The node's Unix socket, through which local changes go. By default a node has it beside its
    /// data folder, and commands ask the node where it is
    #[arg(long, global = true, env = "STRATUS_SOCKET", value_name = "PATH")]
    pub(super) socket: Option<PathBuf>,
    /// Print the API's JSON instead of text
    #[arg(long, global = true)]
    pub(super) json: bool,
    /// The API was named as expressly as the socket, so the two must be one node's.
    #[arg(skip)]
    pub(super) names_both: bool,
}

impl Arguments {
    /// An option outranks a variable, also if one names the API and the other the socket.
    pub(super) fn read(matches: &ArgMatches) -> Arguments {
        let mut this = Arguments::from_arg_matches(matches).unwrap_or_else(|it| it.exit());
        let [api, socket] = ["api", "socket"].map(|it| matches.value_source(it));
        if api > socket && !matches!(this.command, Command::Run { .. }) {
            this.connection.socket = None;
        }
        this.connection.names_both = api == socket;
        this
    }
}

#[derive(Subcommand)]
pub(super) enum Command {
    /// Run one node. After SIGTERM it serves on until the others can do without it, and then exits
    Run {
        /// Gives the cluster's id, this node's entry, and the nodes to connect to. The saved configuration is the one in force
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Which of the configuration's nodes this is
        #[arg(long, value_name = "NAME")]
        node: String,
        /// Where the node keeps the confirmed configuration
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// How many threads work on routes [default: the node's `threads`, or about one for each core]
        #[arg(long, value_name = "N", env = "STRATUS_THREADS", value_parser = clap::value_parser!(u8).range(1..=config::MOST_THREADS as i64))]
        threads: Option<u8>,
    },
    /// Write a first configuration if there is none, or else the certificates and tokens that it lacks
    Init {
        /// The cluster's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Show the router, a peer, routes or the nodes
    #[command(subcommand)]
    Show(Show),
    /// Show every path to a prefix, and the step at which each lost
    Explain {
        /// A prefix, or an address for its longest match. A VPN route is 65000:1:10.0.0.0/24
        prefix: String,
        /// Weigh the paths with the IGP costs of this peer's location, and say what it is sent
        #[arg(long, value_name = "PEER")]
        to: Option<IpAddr>,
    },
    /// Say whether a peer is sent a route, and if not, name the cause, down to the policy and term
    Why {
        /// A prefix, or an address for the longest match that any peer announces
        prefix: String,
        /// The peer that should have it
        peer: IpAddr,
    },
    /// List each change of a route's best path, with its time, peer and cause
    History(super::history::History),
    /// Show what has happened lately to nodes and sessions
    Events {
        /// Go on showing events as they happen
        #[arg(short, long)]
        follow: bool,
        /// Only those of this peer
        #[arg(long, value_name = "ADDRESS")]
        peer: Option<IpAddr>,
    },
    /// Check, compare and change the configuration
    #[command(subcommand)]
    Config(Configure),
    /// Add, remove and drain peers, reset a session, or keep a peer down
    #[command(subcommand)]
    Peer(Peer),
    /// Originate blackholes and flowspec rules
    #[command(subcommand)]
    Route(super::own_routes::Route),
    /// Drain, add and remove nodes
    #[command(subcommand)]
    Node(Node),
    /// Create, restore or stop the whole cluster, or go on without nodes that are gone for good
    #[command(subcommand)]
    Cluster(Cluster),
    /// Move the live sessions to a second cluster, of any release
    #[command(subcommand)]
    Upgrade(super::upgrade::Upgrade),
    /// Wait until the node that is asked has joined the cluster, and is a standby for its share of the sessions
    Wait {
        /// Wait instead until every client has acknowledged the change that returned this log index
        #[arg(long, value_name = "NUMBER", conflicts_with = "redundant")]
        index: Option<u64>,
        /// Also wait until the cluster is settled, and not degraded
        #[arg(long)]
        redundant: bool,
        /// Fail after this time, such as 90s or 5m
        #[arg(long, value_name = "TIME", value_parser = seconds, default_value = "10m")]
        timeout: u64,
    },
    /// Show who has asked for which change or action, and what came of it
    Audit,
    /// Make, revoke and list the API's named tokens
    #[command(subcommand)]
    Token(super::tokens::Token),
    /// Check what failover depends on: the kernel, the gateways, the switch, and that the VIP can move
    Doctor(super::doctor::Doctor),
    /// Translate the configuration of an FRR, BIRD or Junos reflector, and list what it cannot take. No node is asked
    Import(super::migrate::Import),
    /// Find and explain the routes on which the cluster and another reflector differ
    Compare(super::migrate::Compare),
    /// Write routes to a file
    #[command(subcommand)]
    Dump(Dump),
    /// Print the completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write the manual pages
    Manual {
        /// Where to put them
        folder: PathBuf,
    },
}

#[derive(Subcommand)]
pub(super) enum Show {
    /// The router and all its peers
    Summary {
        /// Only peers whose address, AS, group, description, state or owner has these words
        search: Vec<String>,
        /// The order of the peers [default: address]
        #[arg(long, value_enum)]
        sort: Option<crate::api::model::PeerOrder>,
    },
    /// One peer: its state, flaps, last error, what was negotiated, and its routes by family
    Peer {
        /// The peer's address
        address: IpAddr,
        /// Count its routes also for --json. That takes about a second on a full table
        #[arg(long)]
        count: bool,
    },
    /// How many of the routes that are held now match each term of the policies
    Policy {
        /// Only this policy
        name: Option<String>,
        /// Only this peer's policies, and on import only its routes
        #[arg(long, value_name = "ADDRESS")]
        peer: Option<IpAddr>,
    },
    /// The Loc-RIB, or one peer's Adj-RIB-In or Adj-RIB-Out
    Route {
        /// A prefix, an address for its longest match, or a MAC address for its EVPN routes. Default: every route
        prefix: Option<String>,
        /// Which routes count as matching it
        #[arg(long = "match", value_name = "HOW", requires = "prefix")]
        matching: Option<Match>,
        /// This peer's Adj-RIB-In: what it has sent, before import policy
        #[arg(long, value_name = "PEER", conflicts_with = "to")]
        from: Option<IpAddr>,
        /// This peer's Adj-RIB-Out: what it is sent, after export policy
        #[arg(long, value_name = "PEER")]
        to: Option<IpAddr>,
        /// Every path that import accepts, and not only the best; with --from, those of that peer
        #[arg(long, conflicts_with_all = ["to", "refused"])]
        all: bool,
        /// What import refuses, and why; with --to, what export keeps from that peer
        #[arg(long)]
        refused: bool,
        #[command(flatten)]
        search: Box<Search>,
    },
    /// The prefixes and peers with the most changes of best path
    Churn(super::history::Churn),
    /// The nodes, and each one's sessions, standby copies, shards, and ingress addresses (VIPs or ECMP next hops)
    Cluster,
    /// The RPKI caches, and the number of ROAs in use
    Rpki {
        /// Also list the ROAs that cover this prefix or address
        prefix: Option<String>,
    },
    /// What has been learned of the IGP from BGP-LS
    Igp {
        /// Also say whether this next hop is reached, and its cost from each location
        next_hop: Option<IpAddr>,
    },
    /// The peers and routes that are kept out because they have triggered a bug
    Quarantine,
    /// The BMP collectors: the state and lag of each, and the node that speaks to it
    Bmp,
}

#[derive(Args)]
#[command(next_help_heading = "Searching")]
pub(super) struct Search {
    /// Only routes with this community, as in a policy: 65000:80, 65000:*, no-export, 65000:1:2 or rt:65000:2. Several must all be there
    #[arg(long, value_name = "COMMUNITY")]
    pub(super) community: Vec<String>,
    /// Only those whose AS path matches this expression, such as '_64500$'
    #[arg(long, value_name = "EXPRESSION")]
    pub(super) as_path: Option<String>,
    /// Only those whose next hop is this address, or inside this prefix
    #[arg(long, value_name = "ADDRESS")]
    pub(super) next_hop: Option<String>,
    /// Only those that came from this peer, or from peers inside this prefix
    #[arg(long, value_name = "ADDRESS")]
    pub(super) peer: Option<String>,
    /// Only those of these families, such as vpnv4,evpn, or `all`. With this or any of the next three, a plain prefix is looked for under every route distinguisher
    #[arg(long, value_name = "FAMILY")]
    pub(super) family: Option<String>,
    /// Only those with this route distinguisher, such as 65000:1 or '192.0.2.1:*'
    #[arg(long, value_name = "RD")]
    pub(super) rd: Option<String>,
    /// Only those with this route target, such as 65000:100
    #[arg(long, visible_alias = "rt", value_name = "TARGET")]
    pub(super) route_target: Option<String>,
    /// Only EVPN, MVPN or BGP-LS routes of this type, such as mac-ip or 2
    #[arg(long, value_name = "TYPE")]
    pub(super) route_type: Option<String>,
    /// Only IPv4 and IPv6 unicast routes in this state of origin validation
    #[arg(long, value_name = "STATE", value_parser = validity())]
    pub(super) rpki: Option<config::Validity>,
}

fn validity() -> impl clap::builder::TypedValueParser<Value = config::Validity> {
    let words = clap::builder::PossibleValuesParser::new(["valid", "invalid", "not-found"]);
    clap::builder::TypedValueParser::try_map(words, |word| serde_json::from_value(word.into()))
}

#[derive(Subcommand)]
pub(super) enum Configure {
    /// Check a file. No node is asked
    Check {
        /// The configuration
        file: PathBuf,
    },
    /// Say what applying a file would change: the sessions that it resets, and the routes that peers gain and lose
    Diff {
        #[command(flatten)]
        file: ConfigFile,
    },
    /// Put a file in force on all nodes at once, unless that would overwrite a change that you have not seen
    Apply {
        #[command(flatten)]
        file: ConfigFile,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Keep a change that was made with --confirm-within
    Confirm {
        /// Refuse unless this is the version that awaits confirmation. Default: the last that this account made or listed
        #[arg(long, value_name = "NUMBER")]
        if_version: Option<u64>,
        /// The same for a revision from `config history`, which no restore uses again
        #[arg(long, value_name = "REVISION", conflicts_with = "if_version")]
        if_revision: Option<String>,
    },
    /// Go back to an earlier version
    Rollback {
        /// A number from `config history`. Default: the version before the last change
        version: Option<u64>,
        /// Only say what it would change, and which sessions it would reset
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// List the versions that you can roll back to
    History,
    /// Print the configuration, without its passwords
    Show {
        /// A number from `config history`. Default: the version in force
        version: Option<u64>,
    },
    /// Print the file's JSON Schema
    Schema,
}

#[derive(clap::Args)]
pub(super) struct ConfigFile {
    /// The configuration
    #[arg(value_name = "FILE")]
    pub(super) path: PathBuf,
    /// What tells this file from others that are applied to the cluster. Default: its path
    #[arg(long, env = "STRATUS_FILE_NAME", value_name = "NAME")]
    pub(super) file_name: Option<String>,
}

#[derive(Args, Default)]
pub(super) struct ChangeOptions {
    /// Roll back unless `config confirm` follows within this time, such as 90s or 5m
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    pub(super) confirm_within: Option<u64>,
    /// Refuse if the configuration has changed since this version. Default for a file: the version
    /// that its last diff or apply noted in FILE.version, or else 1. For a rollback: what this account has seen.
    /// With this option a file may undo changes that were made elsewhere
    #[arg(long, value_name = "NUMBER")]
    pub(super) if_version: Option<u64>,
    /// The same for a revision from `config history`, which no restore uses again
    #[arg(long, value_name = "REVISION", conflicts_with = "if_version")]
    pub(super) if_revision: Option<String>,
    /// Overwrite whatever has changed since, and remove keys that are in use. A peer that `peer disable` has shut down stays so
    #[arg(long, conflicts_with_all = ["if_version", "if_revision"])]
    pub(super) force: bool,
    /// Apply a file even if the table or a peer loses over 10% of its prefixes, and more than ten. Without a number any loss is allowed, and the file is not tried first
    #[arg(long, value_name = "PERCENT", env = "STRATUS_ALLOW_LOSS", value_parser = percent)]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "100")]
    pub(super) allow_loss: Option<u8>,
    /// Allow the change to take nodes out of the cluster
    #[arg(long)]
    pub(super) remove_nodes: bool,
    /// All nodes that do not run will be started at the same moment, so none needs the memory to be the first of its zone
    #[arg(long)]
    pub(super) start_together: bool,
    #[command(flatten)]
    pub(super) waiting: Waiting,
    /// A note for the history
    #[arg(short = 'm', long, value_name = "TEXT")]
    pub(super) comment: Option<String>,
}

#[derive(Args, Default)]
pub(super) struct Waiting {
    /// Return once the change is in force and saved, and not only when it has reached every prefix
    #[arg(long, env = "STRATUS_NO_WAIT", value_parser = clap::builder::FalseyValueParser::new())]
    pub(super) no_wait: bool,
}

#[derive(Subcommand)]
pub(super) enum Peer {
    /// Add peers or ranges, or replace their entries. It is safe to repeat, and to run beside other edits
    Add(super::peer_edits::Add),
    /// Remove peers or ranges, which ends their sessions. It is safe to repeat
    Remove(super::peer_edits::Remove),
    /// End its session, or lift its hold-down. The peer may connect again at once
    Clear {
        /// The peer's address
        address: IpAddr,
        /// Tell the peer why, in up to 255 bytes
        #[arg(long, short, default_value = "", hide_default_value = true)]
        message: String,
    },
    /// End its session and refuse new ones. This is a change of configuration
    Disable {
        /// The peer's address
        address: IpAddr,
        /// Tell the peer why, in up to 255 bytes
        #[arg(long, short, default_value = "", hide_default_value = true)]
        message: String,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Make its routes, and those that it is sent, a last resort (RFC 8326). Then wait until the clients hold the alternatives
    Drain(super::drain::Drain),
    /// Undo `drain`
    Undrain {
        /// The peer's address
        address: IpAddr,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Take it and its routes out of the quarantine, so that they are tried again
    Release {
        /// The peer's address
        address: IpAddr,
    },
    /// Undo `disable`
    Enable {
        /// The peer's address
        address: IpAddr,
        #[command(flatten)]
        waiting: Waiting,
    },
}

#[derive(Subcommand)]
pub(super) enum Node {
    /// Move all work off a node, and wait until that is done. Refused if the others cannot do without it
    Drain {
        /// The node's name
        name: String,
        /// Drain it even so. SIGTERM will still wait until stopping is safe
        #[arg(long)]
        force: bool,
    },
    /// Let a drained node work again. Refused if a node would then lack the memory
    Undrain {
        /// The node's name
        name: String,
        /// Undrain it anyway, although peers may be closed
        #[arg(long)]
        force: bool,
    },
    /// Add a node to the configuration in force
    Add {
        /// The node's name
        name: String,
        /// Where other nodes reach it: an IP address or a DNS name, and a port
        #[arg(value_name = "ADDRESS:PORT")]
        address: config::NodeAddress,
        /// An IP address and port on a second network, for while the first has failed
        #[arg(long, value_name = "ADDRESS:PORT")]
        second_address: Option<SocketAddr>,
        /// Its failure zone
        #[arg(long)]
        zone: Option<String>,
        /// Its interface towards peers, if not that of [steering]
        #[arg(long)]
        interface: Option<String>,
        /// Its next hop towards peers, once for each family, if not that of [steering]
        #[arg(long = "gateway", value_name = "ADDRESS")]
        gateways: Vec<IpAddr>,
        /// Where its own API listens, if not on 127.0.0.1:7180
        #[arg(long, value_name = "ADDRESS:PORT")]
        node_api: Option<SocketAddr>,
        /// Add it even if moving the work may take a node past its memory, and have peers closed
        #[arg(long)]
        force: bool,
    },
    /// Take a node, alive or dead, out of the configuration, and wait until it has left. Refused if the rest would lack a majority
    Remove {
        /// The node's name
        name: String,
        /// Remove it even so, provided that most of the rest are in service
        #[arg(long)]
        force: bool,
    },
}

#[derive(Subcommand)]
pub(super) enum Cluster {
    /// Create a cluster, from a file or from a saved state. Run it on one node, before that starts
    ///
    /// It generates a new id, and writes it into this node's file and data folder. Give the other nodes
    /// the same id in their files, and start them all.
    Create {
        #[command(flatten)]
        place: Place,
        /// Take the configuration, its history and the drains from this `state`: a backup, or an
        /// earlier release's. Stop all nodes first
        #[arg(long, value_name = "STATE")]
        from: Option<PathBuf>,
        /// Leave these nodes of that state out
        #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',', requires = "from")]
        without: Vec<String>,
        /// These nodes are back at an address that they had left when the backup was taken
        #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',', requires = "from")]
        moved_back: Vec<String>,
        /// Send nothing to peers until `stratus upgrade run` hands over another cluster's sessions
        #[arg(long)]
        shadow: bool,
    },
    /// Stop every node, with or without a majority. Every session ends
    Stop {
        /// Without this, it only says what it would do
        #[arg(long)]
        force: bool,
    },
    /// Go on without nodes that are gone for good, when the others are too few for a cluster
    ///
    /// Stop the survivors, and run this on one. It creates a new cluster from that node's saved state,
    /// without the named nodes. Give the other survivors its id, and start them all.
    ///
    /// Make sure that they are switched off. If they still run, or start again with their old disks,
    /// two clusters may answer for one address, which breaks every guarantee. A change of
    /// configuration that only they had saved is lost.
    Recover {
        #[command(flatten)]
        place: Place,
        /// The nodes that are gone
        #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',', required = true)]
        without: Vec<String>,
        /// All the nodes that are left, which is required if most are gone. It refuses if this node's disk is too old to know one of them
        #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',')]
        with: Vec<String>,
        /// Without this, it only says what it risks
        #[arg(long)]
        force: bool,
    },
}

/// The stopped node on which a cluster is created, as `run` names it.
#[derive(Args)]
pub(super) struct Place {
    /// This node's configuration file, into which the id is written
    #[arg(long, value_name = "FILE")]
    pub(super) config: PathBuf,
    /// Which node this is
    #[arg(long, value_name = "NAME")]
    pub(super) node: String,
    /// Its data folder
    #[arg(long, value_name = "DIR")]
    pub(super) data_dir: PathBuf,
    /// Go ahead although some node has saved changes that the new cluster lacks
    #[arg(long)]
    pub(super) discard_newer: bool,
}

#[derive(Subcommand)]
pub(super) enum Dump {
    /// Every path that passed import, as an MRT table dump. The best of each prefix is first
    Mrt {
        /// The file to write
        file: PathBuf,
    },
}

pub(super) fn seconds(text: &str) -> Result<u64, &'static str> {
    let mut units = [("s", 1), ("m", 60), ("h", 3600)].into_iter();
    let seconds = units.find_map(|(unit, factor)| {
        let number: u32 = text.strip_suffix(unit)?.parse().ok()?;
        (number > 0).then(|| u64::from(number) * factor)
    });
    seconds.ok_or("write a number and a unit, such as 90s, 5m or 1h")
}

pub(super) fn percent(text: &str) -> Result<u8, &'static str> {
    let number = text.strip_suffix('%').unwrap_or(text).parse().ok();
    (number.filter(|&it| it <= 100)).ok_or("write a whole number of percent, from 0 to 100")
}
