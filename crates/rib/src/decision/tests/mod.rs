//! The input side of the RIB, from a session's routes to the Loc-RIB.

mod activation;
mod adj_in;
mod barriers;
mod best_path;
mod buckets;
mod bugs;
mod collisions;
mod depths;
mod false_alarms;
mod floods;
mod gaps;
mod import;
mod lanes;
mod misses;
mod mixed;
mod model;
mod moves;
mod policy_versions;
mod postponed;
mod ranking;
mod reference;
mod roas_and_costs;
mod services;

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use crate::test_names::{self as names, shard_of};
use crate::{LocRib, LogIndex, PolicyVersion, RouteWriter, SessionId, ShardId, Shards, Source};
use bgp::{AsPath, Attributes, Nlri, Prefix};
use config::{Config, Role};

const OWN_AS: u32 = 65000;
const ROUTER_ID: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const CLUSTER_ID: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
const FAR_NEXT_HOP: Ipv4Addr = Ipv4Addr::new(10, 9, 9, 9);
const PREFERRED: u32 = 65000 << 16 | 120;

const CONFIG: &str = r#"
[router]
asn = 65000
router_id = "192.0.2.1"
cluster_id = "192.0.2.2"
addresses = ["192.0.2.1"]

[igp]
default_cost = 0
costs = { "10.9.9.9" = 50 }

[group.clients]
role = "client"
[group.core]
role = "non-client"
[group.upstreams]
role = "ebgp"
enforce_first_as = false
import = "in"

[[peer]]
address = "10.0.0.0/24"
group = "clients"
[[peer]]
address = "10.0.1.0/24"
group = "core"
[[peer]]
address = "10.0.2.0/24"
group = "upstreams"

[policy.in]
default = "accept"
[[policy.in.term]]
name = "too-long"
match = { prefix = ["0.0.0.0/0 ge 25"] }
then = { action = "reject" }
[[policy.in.term]]
name = "preferred"
match = { community = ["65000:120"] }
then = { local_pref = 120 }
"#;

/// With `more` at its end.
fn config(more: &str) -> Arc<Config> {
    Arc::new(Config::parse(&format!("{CONFIG}{more}")).unwrap())
}

fn source(role: Role, host: u8) -> Source {
    let (net, asn) = match role {
        Role::Client => (0, OWN_AS),
        Role::NonClient => (1, OWN_AS),
        Role::Ebgp => (2, 64500),
    };
    Source {
        session: SessionId(u64::from(net) << 8 | u64::from(host)),
        address: [10, 0, net, host].into(),
        router_id: [1, 1, 1, host].into(),
        asn,
        role,
    }
}

fn through(path: &[u32]) -> Attributes {
    Attributes {
        as_path: AsPath::sequence(path.iter().copied()),
        ..Attributes::new([10, 1, 1, 1].into())
    }
}

fn prefix(text: &str) -> Prefix {
    text.parse().unwrap()
}

/// A node that owns every shard, and whose proposals commit at once.
struct Owner {
    shards: Shards,
    table: LocRib,
    version: PolicyVersion,
}

impl Owner {
    fn new() -> Owner {
        Owner::with("")
    }

    fn with(more: &str) -> Owner {
        Owner::with_secret(more, 1)
    }

    fn with_secret(more: &str, secret: u64) -> Owner {
        let mut owner = Owner {
            shards: Shards::new(config(more), secret),
            table: LocRib::default(),
            version: PolicyVersion(0),
        };
        for shard in ShardId::all() {
            owner.shards.acquire(shard);
            owner.shards.activate(shard, &owner.table);
        }
        owner.settle();
        owner
    }

    fn renew(&mut self, more: &str) {
        self.version.0 += 1;
        self.shards.renew_config(config(more), self.version);
    }

    fn send(&mut self, from: &Source, nlri: impl Into<Nlri>, attrs: Option<&Attributes>) {
        let mut routes = RouteWriter::default();
        names::write(
            &mut routes,
            attrs.map(Attributes::to_bytes).as_deref(),
            nlri,
            0,
        );
        self.shards.add_source(from.clone());
        self.shards
            .apply(from.session, &routes.take(), |_| true)
            .unwrap();
    }

    /// Returns whether any prefix changed.
    fn decide(&mut self, max_prefixes: usize) -> bool {
        self.shards.load(&self.table);
        let Some(batch) = self.shards.decide(max_prefixes) else {
            return false;
        };
        let index = LogIndex(self.table.applied().0 + 1);
        let changes = self.table.changes();
        self.table.apply(index, &batch, |_| true).unwrap();
        self.table.changes() != changes
    }

    /// Returns how many batches it took.
    fn settle(&mut self) -> usize {
        let mut batches = 0;
        while self.shards.has_work() {
            batches += usize::from(self.decide(100));
        }
        batches
    }

    fn best(&self, prefix: Prefix) -> Option<(IpAddr, Attributes)> {
        let path = self.table.get(names::key(prefix))?.best().unwrap();
        Some((path.source, Attributes::parse(path.attrs).unwrap()))
    }
}
