//! Reads the IGP's routes from each node's kernel, for the [learner](inputs::igp::KernelLearner).

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use bgp::Prefix;
use futures_util::future::join_all;
use inputs::igp::{self, BETWEEN_READS, KernelAnswers, KernelLearner, KernelMetric, KernelRoutes};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Log;
use super::costs::cluster_of;
use super::questions::Ask;
use crate::clock::unix_time;
use crate::netlink::{self, attributes};
use crate::runtime::aside;

/// A table that is too large is read up to the limit each time, for nothing.
const AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// A node that takes longer is left out of this round.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// The writer holds a prefix twice for each node.
const BYTES_PER_PREFIX: usize = 256;

/// The length of `rtmsg`.
const ROUTE: usize = 12;
/// Who has installed a route: BIRD, and FRR's IS-IS and OSPF.
const IGP_PROTOCOLS: [u8; 3] = [12, 187, 188];

/// RTA_GATEWAY, RTA_MULTIPATH, RTA_VIA and RTA_NH_ID.
const NEXT_HOP_ATTRIBUTES: [u16; 4] = [5, 9, 18, 30];

const RTAX_RTT: u16 = 4;

/// What the writer asks of a node.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct KernelQuery {
    table: u32,
    most_prefixes: usize,
}

pub(super) async fn run(log: Log<'_>, table: u32, budget_bytes: usize) {
    let query = KernelQuery {
        table,
        most_prefixes: igp::most_bytes(budget_bytes) / BYTES_PER_PREFIX,
    };
    let mut learner = KernelLearner::default();
    let mut errors = BTreeMap::new();
    loop {
        let answers = ask_all(log, query).await;
        for (node, answer) in &answers {
            match answer {
                None => {}
                Some(Ok(_)) => _ = errors.remove(node),
                Some(Err(error)) if errors.get(node) == Some(error) => {}
                Some(Err(error)) => {
                    warn!("cannot use `igp.kernel_table` of {node}: {error}");
                    errors.insert(node.clone(), error.clone());
                }
            }
        }
        let is_refused = answers
            .values()
            .all(|answer| matches!(answer, Some(Err(_))));
        let writer = log.writer().await;
        // A change of the table ends this task only some time later, and these are not the new roots' costs.
        if writer.config.kernel_table() == Some(table) {
            let cluster = cluster_of(&writer);
            let update = learner.update(answers, &cluster, &writer.roas_and_costs, unix_time());
            if let Some(update) = update {
                log.commit(|wanted| update.apply(wanted)).await;
            }
        }
        drop(writer);
        sleep(if is_refused {
            AFTER_REFUSAL
        } else {
            BETWEEN_READS
        })
        .await;
    }
}

async fn ask_all(log: Log<'_>, query: KernelQuery) -> KernelAnswers {
    let own = log.nodes.handle.name.to_string();
    let ask = async |node: String| {
        let answer = async {
            match node == own {
                true => read(query).await,
                false => log.nodes.ask(&node, Ask::KernelRoutes(query)).await,
            }
        };
        let answer = timeout(ANSWER_TIME, answer).await.ok().flatten();
        (node, answer)
    };
    let nodes = log.nodes.others().await.into_iter().chain([own.clone()]);
    KernelAnswers::from_iter(join_all(nodes.map(ask)).await)
}

/// This node's. The kernel may wait for a lock that any program on the machine can hold.
pub(super) async fn read(query: KernelQuery) -> Option<Result<KernelRoutes, String>> {
    aside(move || dump(query).map_err(|error| error.to_string())).await
}

fn dump(query: KernelQuery) -> io::Result<KernelRoutes> {
    let (socket, mut routes) = (netlink::open()?, KernelRoutes::new());
    // The kernel then sends only what is asked for, and not a full table of the Internet.
    crate::sys::set_option(&socket, libc::SOL_NETLINK, libc::NETLINK_GET_STRICT_CHK, 1)?;
    for (family, protocol) in [libc::AF_INET, libc::AF_INET6]
        .into_iter()
        .flat_map(|family| IGP_PROTOCOLS.map(|protocol| (family as u8, protocol)))
    {
        let mut request = vec![0; ROUTE];
        (request[0], request[5], request[7]) = (family, protocol, libc::RTN_UNICAST);
        netlink::put_attribute(&mut request, libc::RTA_TABLE, &query.table.to_ne_bytes());
        let take = |body: &[u8]| {
            if let Some((prefix, metric)) = route_in(body, family) {
                let lowest = routes.entry(prefix).or_insert(metric);
                *lowest = metric.min(*lowest);
            }
            let most = query.most_prefixes;
            if routes.len() > most {
                let text = format!("it has over {most} prefixes; raise `memory.budget_mib`");
                return Err(io::Error::other(text));
            }
            Ok(())
        };
        match netlink::ask_each(
            &socket,
            libc::RTM_GETROUTE,
            libc::NLM_F_DUMP,
            &request,
            take,
        ) {
            // A table exists only from its first route.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => outcome?,
        }
    }
    Ok(routes)
}

/// None for a default route, which has no destination, and for the node's own subnets, which outlast its adjacencies.
fn route_in(body: &[u8], family: u8) -> Option<(Prefix, KernelMetric)> {
    let (head, rest) = body.split_first_chunk::<ROUTE>()?;
    let value = |wanted| Some(attributes(rest).find(|(kind, _)| *kind == wanted)?.1);
    NEXT_HOP_ATTRIBUTES.into_iter().find_map(value)?;
    let destination = value(libc::RTA_DST).filter(|_| head[0] == family)?;
    let address = match destination.try_into() {
        Ok::<[u8; 4], _>(octets) => IpAddr::from(octets),
        Err(_) => IpAddr::from(<[u8; 16]>::try_from(destination).ok()?),
    };
    // The kernel's metric is part of a route's key, and BIRD leaves the old route behind when that changes.
    let mut metrics = value(libc::RTA_METRICS).into_iter().flat_map(attributes);
    let rtt = metrics.find_map(|(kind, bytes)| (kind == RTAX_RTT).then_some(bytes));
    let number = |bytes: &[u8]| bytes.try_into().map_or(0, u32::from_ne_bytes);
    let metric = match rtt {
        Some(rtt) => KernelMetric::Rtt(number(rtt)),
        None => KernelMetric::Priority(value(libc::RTA_PRIORITY).map_or(0, number)),
    };
    Some((Prefix::new(address, head[1])?, metric))
}

#[test]
fn only_an_igps_unicast_routes_in_the_table_count_each_by_its_lowest_metric() {
    use crate::packets::tests::{ip, run_in_namespace, veth};
    if run_in_namespace("count_each_by_its_lowest_metric") {
        return;
    }
    let _sockets = veth();
    ip("address add 10.9.0.2/24 dev vb");
    for route in [
        "10.0.0.1/32 via 10.9.0.1 proto 187 metric 30 table 1000",
        "10.0.0.1/32 via 10.9.0.1 proto 188 metric 20 table 1000",
        "10.0.1.0/24 via 10.9.0.1 proto 12 table 1000",
        "default via 10.9.0.1 proto 187 table 1000",
        "10.0.0.2/32 via 10.9.0.1 proto static table 1000",
        "10.0.2.0/24 dev vb proto 12 table 1000",
        "10.0.3.0/24 via 10.9.0.1 proto 12 metric 32 rtt 77 table 1000",
        "unreachable 10.0.0.3/32 proto 12 table 1000",
        "10.0.0.4/32 via 10.9.0.1 proto 187",
    ] {
        ip(&format!("route add {route}"));
    }
    let read = |table, most_prefixes| {
        let routes = dump(KernelQuery {
            table,
            most_prefixes,
        });
        routes
            .map(|all| Vec::from_iter(all.iter().map(|route| format!("{} {:?}", route.0, route.1))))
    };
    assert_eq!(
        read(1000, 3).unwrap(),
        [
            "10.0.0.1/32 Priority(20)",
            "10.0.1.0/24 Priority(0)",
            "10.0.3.0/24 Rtt(77)"
        ]
    );
    assert!(read(7, 2).unwrap().is_empty());
    assert!(read(1000, 1).unwrap_err().to_string().contains("over 1"));
}
