#!/bin/bash
# Runs trial.c in two namespaces of its own. Needs root, gcc, iptables and libnetfilter-queue-dev.
set -eu
[ "${1:-}" = inside ] || exec unshare -n "$0" inside
trial=$(mktemp)
gcc -O2 -o "$trial" "$(dirname "$0")/trial.c" -lnetfilter_queue -lnfnetlink -lpthread
unshare -n sleep 300 &
far=$!
trap 'kill $far; rm "$trial"' EXIT
sleep 0.2
ip link add near up type veth peer name far netns $far
ip address add 192.0.2.1/24 dev near
nsenter -t $far -n sh -c 'ip link set far up; ip address add 192.0.2.2/24 dev far'
# Timestamps would have to move with the connection, and Stratus does without them too.
sysctl -qw net.ipv4.tcp_timestamps=0

measure() {
    echo -n "$1, $2: "
    timeout 60 "$trial" "$2" &
    sleep 0.2
    nsenter -t $far -n timeout 60 "$trial" peers "$2"
    wait $!
}
measure plain bulk
measure plain small
iptables-legacy -A OUTPUT -p tcp -j NFQUEUE --queue-num 0
measure gated bulk
measure gated small
measure gated move
