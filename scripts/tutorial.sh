#!/bin/bash
# Follows docs/tutorial.md as a new user would: its `sh` blocks and its `<!-- test: -->` checks, in
# order, in one shell. Then it tries the rest of the operator's tools on the cluster that is left.
set -eu
repository=$(cd "$(dirname "$0")/.." && pwd)

if [ "${1:-}" != --inside ]; then
    folder=$(mktemp -d)
    trap 'rm -rf "$folder"' EXIT
    cd "$folder"
    PATH=$repository/target/release:$PATH timeout -s KILL 240 \
        unshare --user --map-root-user --net --pid --fork --kill-child \
        "$repository/scripts/tutorial.sh" --inside 2>&1 | tee steps.txt
    # The cause comes last, where it is seen.
    [ "${PIPESTATUS[0]}" = 0 ] || { tail -n 20 ./*.log steps.txt; exit 1; }
    exit
fi

# Repeats a command until what it prints matches a pattern.
await() {
    local pattern=$1 deadline=$((SECONDS + 30)) output
    shift
    until output=$("$@" 2>&1); grep -Eq -- "$pattern" <<<"$output"; do
        [ $SECONDS -lt $deadline ] || { echo "no '$pattern' from $*:"$'\n'"$output"; exit 1; }
        sleep 0.1
    done
}

# The command must fail, and say this.
refused() {
    local pattern=$1 output
    shift
    if output=$("$@" 2>&1) || ! grep -Eq -- "$pattern" <<<"$output"; then
        echo "no refusal with '$pattern' from $*:"$'\n'"$output"
        exit 1
    fi
}

# BIRD's own log is the evidence: each came up once, and has not left that state.
sessions_never_fell() {
    local log
    for log in bird1.log bird2.log; do
        [ "$(grep 'stratus: State changed' $log | sed -n '/to up/,$p' | wc -l)" = 1 ] ||
            { echo "the session in $log did not stay up"; exit 1; }
    done
}

# Like the systemd unit, it leaves the node no capability but one.
start() {
    setpriv --bounding-set -all,+net_raw \
        stratus run --config stratus.toml --node "$1" --data-dir "$1" 2>>"$1.log" &
    echo $! >"$1.pid"
}

follow_the_tutorial() {
    awk '/^```/ { inside = $0 == "```sh"; next }
         inside || sub(/^<!-- test: /, "") && sub(/ -->$/, "")' "$repository/docs/tutorial.md" >steps.sh
    # shellcheck source=/dev/null
    source steps.sh
}

look_at_routes_and_metrics() {
    await '^203.0.113.0/24 .* 200 ' stratus show route 203.0.113.9
    await '^203.0.113.0/24 .* 100 ' stratus show route --from 198.19.0.2
    await '^No route' stratus show route --to 198.19.0.2
    await '"local_pref":200' stratus show route 203.0.0.0/8 --match within --json
    stratus dump mrt all.mrt
    refused 'cannot reach' stratus --api 127.0.0.1:1 dump mrt all.mrt
    bgpdump -m all.mrt >all.txt
    await '198.19.0.2\|65000\|203.0.113.0/24\|\|.*\|200\|.*65000:2' sed -n 1p all.txt
    await '198.19.0.1\|65000\|203.0.113.0/24\|\|.*\|100\|.*65000:1' sed -n 2p all.txt
    curl -sf 127.0.0.1:7180/metrics >metrics
    promtool check metrics <metrics
    promtool test rules "$repository/packaging/monitoring/alerts.test.yml"
    local metric
    for metric in $(grep -rho 'stratus_[a-z_]*' "$repository/packaging/monitoring" | sort -u); do
        await "$metric\\b" cat metrics
    done
    await '"/v1/explain"' curl -sf 127.0.0.1:7180/v1/openapi.json
}

load_the_page() {
    timeout 60 chromium --headless --no-sandbox --user-data-dir=browser --virtual-time-budget=3000 \
        --dump-dom "http://127.0.0.1:7180/#${1:-203.0.113.9}" >page.html 2>chromium.txt
}

the_page_works_in_a_browser() {
    load_the_page
    await '>n1<.*"badge down"' cat page.html
    await '"badge degraded"' cat page.html
    await 'can take no more failures' cat page.html
    await '198.19.0.1</a></td>.*>established<' cat page.html
    await 'lower LOCAL_PREF</td><td[^>]*>198.19.0.1' cat page.html
    await 'RPKI: current, 1 ROAs' cat page.html
    await '>valid</td>' cat page.html
    await '>00:[0-9:]{5}</td><td[^>]*><span[^>]*>[^<]*<span class="quiet">i' cat page.html
    await '>203.0.113.0/24</td><td[^>]*>announcement</td>' cat page.html
    await 'id="churn-prefixes".*>203.0.113.0/24</a>.*<polyline.*id="churn-peers"' cat page.html
    load_the_page 203.0.113.9@198.19.0.2
    await '203.0.113.0/24 is not sent to 198.19.0.2: .*not sent its own path' cat page.html
    refused '^$' grep '>best<' page.html
    load_the_page peer=198.19.0.1
    await 'Not agreed</span></td><td[^>]*>ipv6 .only we offer it' cat page.html
    await '>ipv4</td><td[^>]*>1</td><td[^>]*>1</td><td[^>]*>1</td>' cat page.html
    await '>ipv4 announcements</td><td[^>]*>[1-9][0-9]*</td><td[^>]*>[1-9]' cat page.html
    await '>Churn/min</th>' cat page.html
}

the_page_names_a_peer_that_flaps() {
    ip address add 198.19.0.9/32 dev lo
    python3 -c 'import socket, time
hello = bytes.fromhex("ff" * 16 + "001d0104fde8005ac613000900" + "ff" * 16 + "001304")
for _ in range(5):
    with socket.create_connection(("198.18.0.1", 179), 5, ("198.19.0.9", 0)) as peer:
        peer.sendall(hello)
        time.sleep(0.2)'
    await '198.19.0.9 .* idle' stratus show summary
    await '198.19.0.9' stratus events
    load_the_page
    await '198.19.0.9 \([2-5]( or more)? times\) on ' cat page.html
    await '^Flaps +5$' stratus show peer 198.19.0.9
    load_the_page peer=198.19.0.9
    await '>idle</span>.*Flaps</span></td><td[^>]*>5<.*Last error' cat page.html
}

a_degraded_cluster_keeps_the_nodes_that_it_needs() {
    await '^stratus_degraded 1' curl -s 127.0.0.1:7180/metrics
    await '^stratus_failures_tolerated 0' curl -s 127.0.0.1:7180/metrics
    await 'degraded, and can take no more' stratus events
    refused 'no majority.*n1 is down' stratus node drain n3
    refused 'can be counted on.*n1 is down' stratus node remove n3
    refused 'degraded' stratus wait --redundant --timeout 1s
    refused 'ends every session' stratus cluster stop
}

# Two of the three disks lead to a device that is always full.
a_change_is_refused_or_can_be_rolled_back() {
    sed 's/127.0.0.13:7179/127.0.0.14:7179/' stratus.toml >moved.toml
    refused 'cannot be made with --confirm-within' stratus config apply moved.toml --force --confirm-within 1m
    stratus config apply risky.toml --force --confirm-within 4s
    local undone=$(($(version) + 1))
    # The last node to save it must have finished.
    sleep 1
    ln -s /dev/full n0/state.new
    ln -s /dev/full n3/state.new
    await "^$undone .*not confirmed in time" stratus config history
    await '^best +198.19.0.2' stratus explain 203.0.113.0/24
    refused 'nothing was changed' stratus config apply risky.toml --force --confirm-within 1m
    [ "$(version)" = $undone ]
    rm n0/state.new n3/state.new
}

bad_changes_are_refused() {
    sed 's/hold_time/holdtime/' stratus.toml >wrong.toml
    refused 'wrong.toml:[0-9]+: unknown key' stratus config apply wrong.toml
    sed 's/local_pref = 200/local_pref = 50/' stratus.toml >risky.toml
    refused 'now at version' stratus config apply risky.toml
    refused 'nothing awaits' stratus config confirm
}

version() {
    stratus config history | awk 'NR == 2 { print $1 }'
}

# Each pair is compared with one version, and applied on two nodes.
of_two_changes_at_once_one_is_refused() {
    local round node before asking
    for round in 1 2 3 4 5; do
        before=$(version) asking=()
        for node in 1 13; do
            { cat stratus.toml; echo "# round $round, node $node"; } >rival$node.toml
            stratus config diff rival$node.toml
        done
        for node in 1 13; do
            stratus --api 127.0.0.$node:7180 config apply rival$node.toml >rival$node.txt 2>&1 &
            asking+=($!)
        done
        wait "${asking[@]}" || true
        await 'is in force' cat rival1.txt rival13.txt
        await "now at version $((before + 1))" cat rival1.txt rival13.txt
    done
    echo "# made before all those" >>stratus.toml
    refused 'now at version' stratus config apply stratus.toml
    stratus config diff stratus.toml >unseen
    await "may lack version $(version)" cat unseen
    stratus config apply stratus.toml
}

updates_received() {
    birdc -s bird1.ctl show protocols all stratus | awk '/Import (updates|withdraws)/ { printf "%s ", $3 }'
}

a_change_of_policy_sends_only_what_differs() {
    local updates withdrawals
    read -r updates withdrawals <<<"$(updates_received)"
    sed 's/^import = .*/&\nexport = "out"/; s/"65000:2"/&, "65000:3"/' stratus.toml >export.toml
    cat >>export.toml <<'END'
[policy.out]
default = "accept"
term = [{ match = { prefix = ["192.0.2.0/24"] }, then = { med = 7 } }]
END
    stratus config apply export.toml --force
    sleep 1
    sed -i 's/192.0.2.0/203.0.113.0/' export.toml
    stratus config apply export.toml
    await 'BGP.med: 7' birdc -s bird1.ctl show route protocol stratus all
    await '^203.0.113.0/24 .* 200 +7 ' stratus show route --to 198.19.0.1
    await "^$((updates + 1)) $withdrawals \$" updates_received
    stratus config apply stratus.toml --force
}

a_path_is_explained_from_a_peers_location() {
    sed 's/^import = .*/location = "west"/' stratus.toml >west.toml
    printf '[igp.location.west]\ndefault_cost = 1\ncosts = { "198.19.0.1" = 9 }\n' >>west.toml
    stratus config apply west.toml --force
    await '^best +198.19.0.1' stratus explain 203.0.113.0/24
    await 'IGP cost +198.19.0.1 .* 9 ' stratus explain 203.0.113.0/24 --to 198.19.0.1
    stratus config rollback
}

a_saved_configuration_that_may_not_be_read_is_not_overwritten() {
    chmod 000 n1/state
    start n1
    await 'cannot read n1/state.*give it to the user' cat n1.log
    chmod 600 n1/state
}

a_rollback_outlives_the_node_that_promised_it() {
    start n1
    await '3 of 3 nodes up, .*, settled' stratus show cluster
    stratus --api 127.0.0.11:7180 config apply risky.toml --force --confirm-within 4s
    kill -KILL "$(cat n1.pid)"
    await '^best +198.19.0.1' stratus explain 203.0.113.0/24
    await 'not confirmed in time' stratus config history
    await '^best +198.19.0.2' stratus explain 203.0.113.0/24
}

a_confirmed_change_is_rolled_back() {
    stratus config apply risky.toml --force --confirm-within 1m
    stratus config confirm
    await '^best +198.19.0.1' stratus explain 203.0.113.0/24
    stratus config rollback
    await '^best +198.19.0.2' stratus explain 203.0.113.0/24
}

a_refused_path_is_explained() {
    stratus events --follow >followed &
    local follower=$!
    sed 's/local_pref = 200, action = "accept"/action = "reject"/' stratus.toml >strict.toml
    stratus config apply strict.toml --force --allow-loss
    await 'refused on import.* 198.19.0.2' stratus explain 203.0.113.0/24
    stratus config rollback
    await "version $(version) is in force" cat followed
    kill $follower
}

an_api_off_loopback_needs_a_token() {
    sed -i 's/127.0.0.11:7180/0.0.0.0:7181/' stratus.toml
    start n1
    await '3 of 3 nodes up, .*, settled' stratus --api 127.0.0.11:7181 --credentials certs show cluster
    await 'needs the token' curl -s --cacert certs/ca.pem https://127.0.0.11:7181/metrics
    refused 'need --credentials' stratus --api 127.0.0.11:7181 show cluster
    mkdir reader && cp certs/ca.pem certs/reader.token reader
    refused 'may only read' stratus --api 127.0.0.11:7181 --credentials reader node drain n0
}

# As docs/deployment.md has it: three rounds of restarts. A drain comes before each.
certificates_are_replaced() {
    mkdir fresh && cp stratus.toml fresh
    stratus init --config fresh/stratus.toml
    cp -r certs stale
    cat fresh/certs/ca.pem >>certs/ca.pem
    restart_each true
    restart_each 'cp fresh/certs/$node.* certs'
    cp fresh/certs/* certs
    restart_each true
    refused 'TLS' stratus --api 127.0.0.11:7181 --credentials stale show cluster
    await '198.19.0.1 on n.: session established' stratus events
}

# It runs a command for each node, and then restarts that one.
restart_each() {
    local node
    for node in n0 n1 n3; do
        eval "$1"
        kill "$(cat $node.pid)"
        wait "$(cat $node.pid)"
        start $node
    done
    stratus wait --redundant --timeout 30s
}

# The bridge is both the switch and the router, so frames for the router are its input.
while_the_switch_drops() {
    local hook=$1 rule=$2 finding=$3
    nft "table bridge faults { chain drops { type filter hook $hook priority 0; $rule drop; }; }"
    refused "FAILED .*$finding" stratus doctor
    nft delete table bridge faults
}

the_doctor_finds_what_would_make_a_failover_fail() {
    while_the_switch_drops input 'arp saddr ip 198.18.0.1 arp daddr ip 198.18.0.1' '198.18.0.1 does not move to it'
    while_the_switch_drops forward 'ether type 0x88b5' 'EtherType 0x88b5 do not get from n. to n.'
    # Dropping the routers' KEEPALIVEs too would move the ingress address, which `doctor` reports for 20 s each time.
    while_the_switch_drops forward 'ip saddr 198.19.0.0/16 ip length > 1000' "peer's source address does not get"
    await '^0$' bash -c 'stratus doctor; echo $?'
    cat >astray.toml <<'END'
router = { asn = 65000, router_id = "198.19.0.1", addresses = ["198.19.0.1"] }
steering = { interface = "eth2", gateways = ["198.18.0.253"] }
node = [{ name = "n0", address = "127.0.0.8:7179" }]
END
    refused 'FAILED +n0: gateway 198.18.0.253 does not answer' stratus doctor --config astray.toml --node n0
    refused 'kernel owns 198.19.0.1' stratus doctor --config astray.toml --node n0
}

# Every node has restarted since the tutorial's first change, and n3 was not there yet.
the_audit_trail_names_authors_on_every_node() {
    STRATUS_AUTHOR=$'Zoë\n' refused 'nothing awaits' stratus --api 127.0.0.11:7181 --credentials certs config confirm
    await 'admin.token at 127[0-9.]+ for Zoë +n1 +config confirm.* failed: nothing awaits' stratus audit
    await ' root.* n0 +config apply +done: version 2$' stratus --api 127.0.0.13:7180 audit
    await 'node drain n2' cat n3/audit.json
    await '"by": "root' stratus config history --json
}

grow_to_sixteen_and_back() {
    local n
    for n in $(seq 20 32); do
        ip link add "port$n" up master router type veth peer name "eth$n"
        ip link set "eth$n" up
        stratus node add "m$n" "127.0.0.$n:7179" --interface "eth$n" --node-api "127.0.0.$n:7180"
        stratus config show >stratus.toml
        stratus init --config stratus.toml
        start "m$n"
        await "m$n +up" stratus show cluster
    done
    await '16 of 16 nodes up, .*, settled' stratus show cluster
    for n in $(seq 20 32); do
        stratus node remove "m$n"
        kill "$(cat "m$n.pid")"
    done
    stratus config show >stratus.toml
    await '3 of 3 nodes up, .*, settled' stratus show cluster
    await '2 sessions, 1 prefixes, 2 paths' stratus show summary
}

idle_connections_shut_nobody_out() {
    (
        for _ in $(seq 400); do exec {idle}<>/dev/tcp/127.0.0.1/7180 && printf 'GET /' >&$idle; done
        timeout 2 stratus show summary
    )
}

# They take every place that running requests have on loopback, and then push out all that is newer.
greedy_readers_cut_no_operator_off() {
    (
        follow() {
            for _ in $(seq 200); do
                exec {greedy}<>/dev/tcp/127.0.0.1/7180
                printf 'GET /v1/events?follow=true HTTP/1.0\r\n\r\n' >&$greedy
            done
        }
        follow
        stratus events --follow >followed &
        await . cat followed
        follow
        sleep 0.5
        kill $!
    )
}

only_the_named_peer_is_reset() {
    stratus peer disable 198.19.0.2
    await '^best +198.19.0.1' stratus explain 203.0.113.0/24
    await 'Received: ' birdc -s bird2.ctl show protocols stratus
    stratus config rollback
    birdc -s bird2.ctl restart stratus
    await '2 sessions' stratus show summary
    await 'Resets the session with 198.19.0.2: it is disabled' stratus config rollback --dry-run $(($(version) - 1))
    stratus peer clear 198.19.0.2
    await 'Administrative reset' grep Received bird2.log
    await '198.19.0.1 .* established' stratus show summary
}

each_of_a_peers_several_paths_is_explained() {
    sed 's/^hold_time.*/&\nadd_path.receive = true/' strict.toml >several.toml
    stratus config apply several.toml --force
    sed 's/import all;/& add paths tx;/; s/bgp_community.add((65000, 2));//' bird2.conf >several.conf
    echo 'protocol static { ipv4; route 203.0.113.0/24 unreachable { bgp_community.add((65000, 2)); }; }' >>several.conf
    birdc -s bird2.ctl configure '"several.conf"'
    birdc -s bird2.ctl restart stratus
    await '^(best|lost: higher router id) +198.19.0.2' stratus explain 203.0.113.0/24
    await 'refused on import.* 198.19.0.2 .*65000:2' stratus explain 203.0.113.0/24
}

a_peer_over_its_limit_is_cut_off() {
    sed 's/^hold_time.*/&\nmax_prefixes = 1/' stratus.toml >limit.toml
    stratus config apply limit.toml --force --allow-loss
    sed -i 's|route 203.0.113.0/24 unreachable;|& route 192.0.2.0/24 unreachable;|' bird2.conf
    birdc -s bird2.ctl configure '"bird2.conf"'
    birdc -s bird2.ctl restart stratus
    await 'Maximum number of prefixes' grep Received bird2.log
    await 'Last error +sent .*prefixes' stratus show peer 198.19.0.2
}

a_password_is_never_shown() {
    printf '[group.signed]\nrole = "client"\npassword = "hunter2"\n' | cat limit.toml - >secret.toml
    { stratus config apply secret.toml --force && stratus config show && stratus config rollback; } >shown
    await 'password = "<hidden>"' cat shown
    refused '^$' grep hunter2 shown ./*.log
}

a_removed_node_says_why_it_cannot_join() {
    printf '[[node]]\nname = "n2"\naddress = "127.0.0.12:7179"\n' >>stratus.toml
    printf 'api = "127.0.0.12:7180"\ninterface = "eth2"\n' >>stratus.toml
    start n2
    await "n2 is not in the cluster's configuration" stratus --api 127.0.0.12:7180 show cluster
}

a_minority_says_so() {
    kill -KILL "$(cat n0.pid)" "$(cat n1.pid)"
    await 'not in touch with a majority' stratus --api 127.0.0.13:7180 show route
    await '^stratus_has_majority 0' curl -s 127.0.0.13:7180/metrics
}

# Prints what nodes tell systemd, if they are started with NOTIFY_SOCKET=@systemd.
play_systemd() {
    python3 -u -c 'import socket
listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
listener.bind("\0systemd")
print("listening")
while True: print(listener.recv(4096).decode())'
}

the_survivors_go_on_and_are_then_stopped() {
    kill -KILL "$(cat n3.pid)"
    wait "$(cat n3.pid)" || true
    play_systemd >notified &
    await listening cat notified
    NOTIFY_SOCKET=@systemd start n0
    start n3
    await 'n0 waits for n1.*cluster recover' stratus show cluster
    sleep 11
    await 'STATUS=waiting for enough nodes' cat notified
    refused '^$' grep READY notified
    await 'n3 waits for n1' stratus --api 127.0.0.13:7180 show cluster
    local recover=(stratus cluster recover --config stratus.toml --node n0 --data-dir n0)
    refused 'two clusters may answer' "${recover[@]}" --without n1
    refused 'a running node uses' "${recover[@]}" --without n1 --force
    kill "$(cat n0.pid)"
    wait "$(cat n0.pid)"
    refused 'the file lists n2' "${recover[@]}" --without n1 --force
    refused 'n3 is running' "${recover[@]}" --without n3 n2 --force
    kill "$(cat n3.pid)" "$(cat n2.pid)"
    wait "$(cat n3.pid)" "$(cat n2.pid)"
    "${recover[@]}" --with n0 n3 --without n1 n2 --force
    NOTIFY_SOCKET=@systemd start n0
    start n3
    await '2 of 2 nodes up' stratus show cluster
    await READY=1 cat notified
    # A third node falls silent, and the one that owns the session waits for its answer.
    stratus config rollback --dry-run
    stratus config rollback
    rm -r n1
    start n1
    stratus wait --redundant --timeout 30s
    kill -STOP "$(cat n1.pid)"
    await '2 of 3 nodes up' stratus show cluster
    birdc -s bird1.ctl restart stratus
    await '198.19.0.1 .* established' stratus show summary
    local owner=127.0.0.1:7180
    stratus show peer 198.19.0.1 --json | grep -q '"owner": "n0"' || owner=127.0.0.13:7180
    await 'No answer from n1' stratus --api $owner cluster stop --force
    wait "$(cat n0.pid)"
    wait "$(cat n3.pid)"
    await 'Administrative shutdown' grep Received bird1.log
    await 'about to end these sessions.*198.19.0.1' cat n0.log n3.log
}

steps=(
    follow_the_tutorial
    sessions_never_fell
    look_at_routes_and_metrics
    the_page_works_in_a_browser
    a_degraded_cluster_keeps_the_nodes_that_it_needs
    bad_changes_are_refused
    of_two_changes_at_once_one_is_refused
    a_change_of_policy_sends_only_what_differs
    a_path_is_explained_from_a_peers_location
    a_saved_configuration_that_may_not_be_read_is_not_overwritten
    a_rollback_outlives_the_node_that_promised_it
    a_confirmed_change_is_rolled_back
    a_change_is_refused_or_can_be_rolled_back
    a_refused_path_is_explained
    an_api_off_loopback_needs_a_token
    certificates_are_replaced
    the_audit_trail_names_authors_on_every_node
    the_doctor_finds_what_would_make_a_failover_fail
    grow_to_sixteen_and_back
    idle_connections_shut_nobody_out
    greedy_readers_cut_no_operator_off
    sessions_never_fell
    the_page_names_a_peer_that_flaps
    only_the_named_peer_is_reset
    each_of_a_peers_several_paths_is_explained
    a_peer_over_its_limit_is_cut_off
    a_password_is_never_shown
    a_removed_node_says_why_it_cannot_join
    a_minority_says_so
    the_survivors_go_on_and_are_then_stopped
)
for step in "${steps[@]}"; do
    echo "== $step, at $SECONDS s"
    $step
done
