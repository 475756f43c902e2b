#!/bin/bash
# Runs the lab across six "machines": namespaces on one bridge, whose clocks are hours apart.
set -eu
PATH=$PATH:/usr/sbin:$PWD/target/release
if [ "${1-}" != inside ]; then
    # All that the test starts ends with it, as it has process ids of its own.
    exec timeout --foreground 300 unshare --map-root-user --net --mount-proc --pid --kill-child "$0" inside
fi
mount -t tmpfs tmpfs /run
ip link add wire up type bridge
labs=()
for n in 1 2 3 4 5 6; do
    ip netns add m$n
    ip link add port$n up master wire type veth peer name eth0 netns m$n
    ip -n m$n -batch - <<<"link set lo up
        link set eth0 up
        address add 203.0.113.$n/24 dev eth0"
    ip netns exec m$n unshare --time --fork --monotonic $((n % 3 * 3600 + n)) \
        stratus-lab run scenarios/apart.toml --json /run/report.json \
        --node-hosts 203.0.113.1,203.0.113.2,203.0.113.3 \
        --peer-hosts 203.0.113.4,203.0.113.5,203.0.113.6 &>/run/m$n.log &
    labs+=($!)
done
failed=0
for lab in "${labs[@]}"; do wait "$lab" || failed=1; done
tail -n 40 /run/m?.log

# The timed clients are all on other machines than the judge. Their samples must be there, and on
# the judge's clock. And the faults must have reached the nodes, which stalls some session
# until its node is suspended, 48 ms after its last heartbeat.
awk '/"samples"/ && $2 + 0 > 0 { timed++ }
    /"p50_ms"/ && $2 + 0 > 5000 { wrong = 1 }
    /"takeover_s"/ && $2 + 0 > 0.03 { stalled++ }
    END { exit wrong || timed != 3 || stalled != 2 }' /run/report.json
exit $failed
