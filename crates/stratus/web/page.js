// The page polls the same API as the command line. Whatever a peer could have written reaches the
// document only as text, never as markup.

const POINTS = 120;
const LISTED_PEERS = 200;
// The API lists only so many of the sessions' events.
const LISTED_EVENTS = 100;
const NEWS_MS = 15000;
// Each node times at most 50 packets a second, and a percentile needs some hundreds.
const PERCENTILE_MS = 5000;
// The buckets of `propagation_time`, as the API describes them.
const BUCKETS_MS = [0.5, 1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 1000, 2000, 5000, Infinity];

const byId = (id) => document.getElementById(id);
const number = (value) => value?.toLocaleString("en") ?? "–";
// A hash that was typed may have a stray percent sign.
const unescaped = (text) => new URLSearchParams(`=${text.replaceAll("&", "%26").replaceAll("+", "%2B")}`).get("");
const sum = (values) => values.reduce((total, value) => total + value, 0);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children.map((child) => child ?? "–"));
  return made;
}

function fill(id, headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  const head = rows.length && headings.length ? [row("th", headings)] : [];
  byId(id).replaceChildren(...head, ...rows.map((cells) => row("td", cells)));
}

async function ask(path, patience_ms = 5000) {
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(patience_ms) }).catch(() => {
    throw new Error("This node does not answer. Every other node serves the same page.");
  });
  if (response.ok) return response;
  const isJson = response.headers.get("content-type") === "application/json";
  throw new Error(isJson ? (await response.json()).error : await response.text());
}

function bytesPerSecond(rate) {
  const power = Math.max(0, Math.min(3, Math.floor(Math.log10(rate || 1) / 3)));
  return `${(rate / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB"][power]}/s`;
}

function duration(seconds) {
  if (seconds == null) return null;
  const clock = new Date(seconds * 1000).toISOString().slice(11, 19);
  return seconds < 86400 ? clock : `${Math.floor(seconds / 86400)}d ${clock}`;
}

// Totals and rates

const samples = [];

/** How much a counter rose on each node that answered both times. */
function rises(before, after, pick) {
  return after.nodes.flatMap((node) => {
    const earlier = before.nodes.find((other) => other.name === node.name)?.stats;
    return earlier && node.stats ? [Math.max(0, pick(node.stats.counters) - pick(earlier.counters))] : [];
  });
}

function percentile(share, before, after) {
  const counts = BUCKETS_MS.map((_, at) => sum(rises(before, after, (c) => c.propagation_time.counts[at])));
  let left = sum(counts) * share;
  return left ? BUCKETS_MS[counts.findIndex((count) => (left -= count) <= 0)] : 0;
}

function sample(summary) {
  const now = { ...summary, nodes: summary.cluster.nodes, time: performance.now() };
  const before = samples.at(-2) ?? now;
  const rate = (pick) => (sum(rises(before, now, pick)) * 1000) / (now.time - before.time || 1);
  now.received = rate((counters) => counters.received_bytes);
  now.sent = rate((counters) => counters.sent_bytes);
  // A node that does not answer has not lost its sessions; we only cannot count them.
  if (now.silent_nodes.length) Object.assign(now, { sessions: before.sessions, paths: before.paths });
  const lately = samples.find((each) => now.time - each.time < PERCENTILE_MS) ?? before;
  now.median = percentile(0.5, lately, now);
  now.p99 = percentile(0.99, lately, now);
  now.lag = Math.max(0, ...now.nodes.map((node) => node.stats?.longest_lag_s ?? 0));
  if (samples.push(now) > POINTS) samples.shift();
}

function sparkline(values) {
  const svg = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const [chart, line] = [svg("svg"), svg("polyline")];
  const capped = values.map((value) => (Number.isFinite(value) ? value : 5000));
  const top = Math.max(...capped) || 1;
  chart.setAttribute("viewBox", `0 0 ${Math.max(1, values.length - 1)} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", capped.map((value, at) => `${at},${1 - (0.9 * value) / top}`).join(" "));
  chart.append(line);
  return chart;
}

const bucket = (ms) => (!ms ? "idle" : ms > 5000 ? "> 5 s" : `≤ ${ms} ms`);

const FIGURES = [
  ["Sessions", "sessions", number],
  ["Loc-RIB prefixes", "prefixes", number],
  ["Paths", "paths", number],
  ["From peers", "received", bytesPerSecond],
  ["To peers", "sent", bytesPerSecond],
  ["Propagation p50", "median", bucket],
  ["Propagation p99", "p99", bucket],
  ["Longest lag", "lag", (seconds) => `${seconds.toFixed(1)} s`],
];

function showFigures() {
  const figure = ([label, key, format]) =>
    element("div", "figure", element("span", "quiet", label), element("b", "", format(samples.at(-1)[key])),
      sparkline(samples.map((each) => each[key])));
  byId("figures").replaceChildren(...FIGURES.map(figure));
}

// Nodes

function showNodes() {
  const now = samples.at(-1);
  const lately = samples.find((each) => now.time - each.time < NEWS_MS);
  const share = (label, node, pick) => {
    const bar = element("div", "");
    const most = Math.max(1, ...now.nodes.map((other) => pick(other) ?? 0));
    bar.style.width = `${(100 * (pick(node) ?? 0)) / most}%`;
    return element("div", "share", element("span", "quiet", label), element("div", "track", bar),
      element("span", "", number(pick(node))));
  };
  const card = (node) => {
    const gained = sum(rises(lately, { nodes: [node] }, (counters) => counters.sessions_taken_over));
    const notes = [node.name === now.cluster.leader && "leader", node.zone].filter(Boolean).join(" · ");
    return element("div", gained ? "node gaining" : "node",
      element("h3", "", node.name, element("span", "quiet", notes), element("span", `badge ${node.state}`, node.state)),
      share("sessions", node, (each) => each.stats?.sessions),
      share("standby", node, (each) => each.stats?.copied_sessions),
      share("shards", node, (each) => each.shards),
      share("paths", node, (each) => each.stats?.paths),
      element("p", "news", gained ? `took over ${number(gained)} session${gained > 1 ? "s" : ""}` : ""));
  };
  byId("nodes").replaceChildren(...now.nodes.map(card));
}

function showHealth(state, label, notice) {
  Object.assign(byId("health"), { className: `badge ${state}`, textContent: label });
  Object.assign(byId("notice"), { hidden: !notice, textContent: notice });
  document.body.classList.toggle("stale", state === "down");
}

async function refreshSummary() {
  try {
    const summary = await (await ask("v1/summary")).json();
    const { cluster, silent_nodes: silent, rollback_in_s: rollback } = summary;
    byId("identity").textContent =
      `AS ${summary.asn} · router ${summary.router_id} · configuration ${cluster.config_version} · seen from ${summary.node}`;
    const spare = cluster.failures_tolerated;
    const notices = [
      cluster.degraded && `The cluster is degraded, and can take ${spare || "no"} more failure${spare === 1 ? "" : "s"}.`,
      ...cluster.nodes.map((node) => node.fault && `${node.name} is faulty: ${node.fault}${node.remedy ? `; ${node.remedy}` : ""}.`),
      ...cluster.nodes.map((node) => node.suspicion && `${node.name} is suspected: ${node.suspicion}.`),
      ...cluster.doubts.map((doubt) => `Unknown: ${doubt}.`),
      ...cluster.nodes.flatMap((node) => node.stats?.broken_ways ?? []).map((way) =>
        `IPv${way.ip_version} from ${way.from} ${way.through_router ? "through the router " : ""}to ${way.to} has been broken for ${duration(way.for_s)}.`),
      ...cluster.nodes.map((node) => node.stats?.detoured_sessions &&
        `${node.stats.detoured_sessions} of the sessions of ${node.name} stalled, and go by a standby.`),
      ...cluster.nodes.map((node) => node.stats?.has_unpinned_gateways &&
        `${node.name} cannot pin its gateways in the kernel, so forged ARP can end its uplinks. It needs CAP_NET_ADMIN.`),
      ...cluster.nodes.map((node) => node.leaving && node.needed && `${node.name} has been told to stop, but ${node.needed}.`),
      silent.length && `Some sessions or paths of ${silent.join(", ")} are not accounted for.`,
      rollback != null && `The configuration is rolled back in ${rollback} s unless it is confirmed.`,
    ];
    const state = cluster.degraded ? "degraded" : cluster.settled ? "settled" : "moving";
    showHealth(state, state === "moving" ? "not settled" : state, notices.filter(Boolean).join(" "));
    sample(summary);
    showFigures();
    showNodes();
  } catch (error) {
    showHealth("down", "no answer", error.message);
  }
}

async function refreshFacts() {
  const [rpki, igp] = await Promise.all(["v1/rpki", "v1/igp"].map(async (path) => (await ask(path)).json()));
  byId("facts").textContent = [
    rpki.state !== "off" && `RPKI: ${rpki.state}, ${number(rpki.ipv4_roas + rpki.ipv6_roas)} ROAs.`,
    ...rpki.caches.map((cache) => cache.error && `${cache.name} cannot be used: ${cache.error}.`),
    igp.state !== "off" && `IGP costs: ${igp.state}, ${number(igp.routers)} routers${igp.reason ? `; ${igp.reason}` : ""}.`,
  ].filter(Boolean).join(" ");
}

// Events, peers and the looking glass

async function refreshEvents() {
  const events = (await askForLines("v1/events")).reverse();
  const more = events.filter((event) => event.peer).length < LISTED_EVENTS ? "" : " or more";
  const rows = [];
  // A takeover moves many sessions at once, and is one line for each new owner.
  for (const event of events) {
    const alike = (row) => event.peer && row.text === event.text && row.node === event.node && row.time_ms - event.time_ms < 2000;
    const row = rows.find(alike);
    if (row) row.peers.push(event.peer);
    else rows.push({ ...event, peers: [event.peer] });
  }
  const who = (peers) => {
    const distinct = new Set(peers).size;
    if (distinct > 1) return `${distinct}${more} peers`;
    return peers.length > 1 ? `${peers[0]} (${peers.length}${more} times)` : peers[0];
  };
  fill("events", [], rows.map(({ time_ms, node, peer, text, peers }) => [
    element("span", "quiet", new Date(time_ms).toLocaleTimeString("en-GB")),
    peer ? `${who(peers)} on ${node}: ${text}` : text,
  ]));
}

const linkTo = (address) => Object.assign(element("a", "", address), { href: `#peer=${address}` });
const shownPeer = () => location.hash.match(/^#peer=([0-9a-fA-F.:]+)$/)?.[1];
const when = (time_ms) => new Date(time_ms).toLocaleString("en-GB");
const askForLines = async (path) =>
  (await (await ask(path)).text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));

function counterRows({ received, sent }) {
  const row = (label, pick) => [label, number(pick(received) ?? 0), number(pick(sent) ?? 0)];
  const families = new Set([...received.families, ...sent.families].map(({ family }) => family));
  return [
    row("Messages", (counts) => counts.messages),
    ...[...families].flatMap((name) => ["updates", "announcements", "withdrawals"].map((key) =>
      row(`${name} ${key}`, (counts) => counts.families.find(({ family }) => family === name)?.[key]))),
  ];
}

async function refreshPeer() {
  const address = shownPeer();
  byId("peer").hidden = !address;
  if (!address) return;
  const [{ session, ...peer }, events] =
    await Promise.all([(await ask(`v1/peers/${address}`)).json(), askForLines(`v1/events?peer=${address}`)]);
  if (address !== shownPeer()) return;
  const unagreed = session && [
    ...session.families_only_we_offer.map((family) => `${family} (only we offer it)`),
    ...session.families_only_it_offers.map((family) => `${family} (only the peer offers it)`),
  ];
  const facts = [
    ["State", element("span", peer.state, peer.state)], ["Description", peer.description], ["Group", peer.group],
    ["Flaps", number(peer.flaps)], ["Last error", peer.last_error && `${peer.last_error} (${when(peer.last_error_time_ms)})`],
    ["Refused SYN", peer.refused_connection], ["Held down", peer.hold_down?.reason],
    ["Up", duration(session?.uptime_s)], ["AS", session?.asn], ["Router id", session?.router_id],
    ["Hold time", session?.hold_time_s], ["Families", session?.families.join(", ")], ["Not agreed", unagreed?.join(", ")],
    ["Capabilities", session?.capabilities.join(", ")], ["Signed with", session?.key], ["Owner", peer.owner],
    ["Churn", session && `${number(session.counters.churn_per_minute)} routes in the last minute`],
    ["Counters", session?.counters.begin_at_hand_over ? "begin at the hand-over, as the release before did not count" : null],
  ];
  fill("peer-counters", ["Counted", "In", "Out"], session ? counterRows(session.counters) : []);
  byId("peer-address").textContent = address;
  fill("peer-facts", [], facts.filter(([, value]) => value != null && value !== "")
    .map(([name, value]) => [element("span", "quiet", name), value]));
  fill("peer-events", [], events.reverse().map(({ time_ms, node, text }) =>
    [element("span", "quiet", when(time_ms)), `${node}: ${text}`]));
}

/** This takes a node about a second on a full table, so it is done only when the reader asks. */
async function countRoutes() {
  const address = shownPeer();
  if (!address) return;
  fill("peer-counts", [], [["Counting its routes…"]]);
  const rows = await ask(`v1/peers/${address}/counts`, 20000).then((answer) => answer.json()).then(
    ({ families, counted_percent: share }) => [
      ...families.map((it) => [it.family, number(it.received), number(it.accepted), number(it.sent)]),
      ...(share < 100 ? [[`Only ${share}% of the table was counted.`]] : []),
    ],
    (error) => [[error.message]]);
  if (address === shownPeer()) fill("peer-counts", rows[0]?.length > 1 ? ["Family", "Received", "Accepted", "Sent"] : [], rows);
}

async function showPeer() {
  ["peer-facts", "peer-counters", "peer-events"].forEach((id) => fill(id, [], []));
  countRoutes();
  await refreshPeer();
  if (shownPeer()) byId("peer").scrollIntoView({ block: "nearest" });
}

async function refreshPeers() {
  const search = byId("search").value;
  const sort = byId("by-churn").checked ? "churn" : "address";
  const query = new URLSearchParams({ search, sort, limit: LISTED_PEERS });
  const { total, peers } = await (await ask(`v1/peers?${query}`)).json();
  if (search !== byId("search").value) return;
  byId("peer-count").textContent = total > peers.length ? `the first ${peers.length} of ${number(total)}` : number(total);
  const headings = ["Address", "AS", "Group", "State", "Up", "Routes", "Messages in", "out", "Churn/min", "Lag", "Owner",
    "Standbys", "Moves", "Flaps", "Note"];
  fill("peers", headings, peers.map(({ session, ...peer }) => [
    linkTo(peer.address), session?.asn, peer.group, element("span", peer.state, peer.state), duration(session?.uptime_s),
    number(session?.routes), number(session?.counters.received.messages), number(session?.counters.sent.messages),
    number(session?.counters.churn_per_minute), session && `${session.lag_s.toFixed(1)} s`, peer.owner, peer.standbys.join(", "),
    session?.moves, number(peer.flaps),
    (peer.state !== "established" && (peer.refused_connection ?? peer.last_error)) || peer.description || "",
  ]));
}

async function refreshCollectors() {
  const all = await (await ask("v1/bmp")).json();
  byId("bmp").hidden = !all.length;
  fill("collectors", ["Address", "State", "Speaker", "Peers", "Routes", "Lag", "Last error"], all.map((it) =>
    [it.address, it.state, it.speaker, number(it.peers), number(it.routes), `${it.lag_s.toFixed(1)} s`, it.last_error]));
}

// The past of routes

function coverage({ since_ms, begins, forgotten }) {
  const beginning = {
    cluster: "with this cluster", node: "when this node joined", budget: "where its budget ends",
  };
  const lost = forgotten.length &&
    `There was no room for ${number(sum(forgotten.map((it) => it.changes)))} changes between ${when(forgotten[0].from_ms)} and ` +
    `${when(forgotten.at(-1).until_ms)}, so prefixes may have had more.`;
  return [`The history begins ${beginning[begins]}${since_ms ? `, at ${when(since_ms)}` : ""}.`, lost].filter(Boolean).join(" ");
}

async function refreshChurn() {
  const last_s = byId("churn-period").value;
  const churn = await (await ask(`v1/churn?last_s=${last_s}`)).json();
  if (last_s !== byId("churn-period").value) return;
  const peak = (series) => number(Math.round((Math.max(...series) * 60000) / churn.step_ms));
  const figures = ({ changes, series }) => [number(changes), peak(series), sparkline(series)];
  const lookUp = (prefix) => Object.assign(element("a", "", prefix), {
    href: `#${encodeURI(prefix).replaceAll("@", "%40")}`,
    onclick: () => ([byId("prefix").value, byId("viewer").value] = [prefix, ""], explain(), byId("glass").scrollIntoView({ block: "nearest" })),
  });
  byId("churn-total").textContent = `${number(churn.changes)} changes of best path, at most ${peak(churn.series)} a minute`;
  byId("churn-all").replaceChildren(sparkline(churn.series));
  const headings = ["Changes", "Peak/min", "Rate"];
  fill("churn-prefixes", ["Prefix", ...headings], churn.prefixes.map((it) => [lookUp(it.prefix), ...figures(it)]));
  fill("churn-peers", ["Peer", ...headings], churn.peers.map((it) => [linkTo(it.peer), ...figures(it)]));
  byId("churn-note").textContent = coverage(churn.coverage);
}

async function showHistory(prefix) {
  const past = await (await ask(`v1/history?${new URLSearchParams({ prefix })}`)).json();
  if (prefix !== byId("prefix").value.trim()) return;
  fill("history", ["Changed", "Prefix", "Cause", "Was from", "Now from", "Path"], past.changes.reverse().map(({ best, ...it }) => [
    element("span", "quiet", when(it.time_ms)), it.prefix, it.causes.join(", ").replaceAll("-", " "), it.was_from, best?.from,
    (best?.as_path ?? "withdrawn") + (it.merged ? ` (the last of ${number(it.merged + 1)} merged changes)` : ""),
  ]));
  byId("history-note").textContent = (past.earlier ? `${number(past.earlier)} earlier changes are not listed. ` : "") + coverage(past.coverage);
}

function verdict({ prefix, to, verdict: { cause, reason } }) {
  const answer = {
    sent: `${prefix} is sent to ${to}`,
    "not-yet-sent": `${prefix} may not have reached ${to} yet`,
    unknown: `Whether ${prefix} is sent to ${to} is not known`,
  };
  return `${answer[cause] ?? `${prefix} is not sent to ${to}`}: ${reason}.`;
}

/** Only a path that the peer is sent is called the best for it. */
function result({ lost_at, igp_cost, fate }) {
  const cause = igp_cost == null ? null : fate?.cause;
  if (!cause || cause === "lost") return lost_at ?? element("b", "best", "best");
  if (cause === "sent") return lost_at ? `${lost_at}, but sent` : element("b", "best", "best");
  return { "not-yet-sent": "perhaps not sent yet", unknown: "not known" }[cause] ?? `not sent: ${fate.reason}`;
}

async function explain() {
  const prefix = byId("prefix").value.trim();
  const to = byId("viewer").value.trim();
  // A flowspec rule can have an `@` of its own.
  const parts = (to ? [prefix, to] : [prefix]).map((part) => encodeURI(part).replaceAll("@", "%40"));
  history.replaceState(null, "", `#${parts.join("@")}`);
  fill("history", [], []);
  byId("history-note").textContent = "";
  showHistory(prefix).catch(() => {});
  try {
    const path = to ? `v1/why?${new URLSearchParams({ prefix, to })}` : `v1/explain?${new URLSearchParams({ prefix })}`;
    const answer = await (await ask(path)).json();
    const silent = answer.silent_nodes.join(", ");
    byId("verdict").textContent = answer.verdict ? verdict(answer)
      : answer.paths.length ? `${answer.prefix}, decided by ${answer.decided_by}.`
      : silent ? `No path to ${answer.prefix} was found.` : `No peer has announced ${answer.prefix}.`;
    const others = answer.other_matches.join(", ");
    if (others) byId("verdict").textContent += ` Other announced prefixes that cover it: ${others}.`;
    if (silent) byId("verdict").textContent += ` (Some sessions of ${silent} are not accounted for.)`;
    const headings = ["Result", "From", "Next hop", "Pref", "MED", "IGP", "Age", "Path and communities"];
    const roas = answer.roas?.map((roa) => `${roa.prefix} up to /${roa.max_length} for AS ${roa.asn}`);
    if (roas) {
      byId("verdict").textContent += ` ROAs: ${roas.join(", ") || "none"}.`;
      headings.push("RPKI");
    }
    fill("paths", headings, answer.paths.map(({ route, ...path }) => [
      result(path), route.from, route.next_hop, route.local_pref, route.med, path.igp_cost,
      route.since_s && duration(Math.max(0, Math.floor(Date.now() / 1000) - route.since_s)),
      element("span", "", route.as_path, " ", element("span", "quiet", [route.origin, ...route.communities].join(" "))),
      ...(roas ? [path.rpki] : []),
    ]));
  } catch (error) {
    byId("verdict").textContent = error.message;
    fill("paths", [], []);
  }
}

// The summary reports a failure for all of them.
const quietly = (refresh) => () => refresh().catch(() => {});

async function every(milliseconds, refresh) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resume) => setTimeout(resume, milliseconds));
  }
}

byId("search").addEventListener("input", quietly(refreshPeers));
byId("by-churn").addEventListener("change", quietly(refreshPeers));
byId("glass").addEventListener("submit", (event) => {
  event.preventDefault();
  explain();
});
byId("churn-period").addEventListener("change", quietly(refreshChurn));
byId("recount").addEventListener("click", countRoutes);
addEventListener("hashchange", quietly(showPeer));
if (shownPeer()) {
  quietly(showPeer)();
} else if (location.hash) {
  [byId("prefix").value, byId("viewer").value = ""] = location.hash.slice(1).split("@").map(unescaped);
  explain();
}
every(500, refreshSummary);
every(1000, quietly(refreshEvents));
every(2000, quietly(refreshPeers));
every(3000, quietly(refreshChurn));
every(2000, quietly(refreshFacts));
every(2000, quietly(refreshPeer));
every(2000, quietly(refreshCollectors));
