#!/bin/bash
# Uses `up`, `exec`, `fault` and `down` as a stranger would: one BIRD announces a route over eBGP,
# another hears it as a client, and the example's policy changes it after their owner is killed.
set -eu
PATH=$PATH:/usr/sbin:$PWD/target/release
export STRATUS_LAB=try-$$
dir=$(mktemp -d)
trap 'stratus-lab down; rm -rf "$dir"' EXIT

# Arguments: name, address, AS, community.
configure() {
    cat >"$dir/$1.conf" <<END
router id $2;
protocol device {}
protocol static { ipv4; route 203.0.113.0/24 blackhole; }
protocol bgp {
    local $2 as $3; neighbor 198.18.0.1 as 65000; strict bind on; connect delay time 1;
    ipv4 { import all; export filter { if $3 = 65000 then reject; bgp_community.add(($4)); accept; }; };
}
END
}

expect_local_pref() {
    for _ in $(seq 300); do
        birdc -s "$dir/client.ctl" show route all | grep "BGP.local_pref: $1" && return
        sleep 0.1
    done
    echo "the client never got the route with LOCAL_PREF $1"
    return 1
}

connections() {
    stratus-lab exec -- ss -Htn state established | awk '{ print $3 }' | sort
}

stratus-lab up --nodes 3 --config examples/open-lab.toml
stratus-lab exec -- ip address add 198.18.1.7/24 dev eth0
configure outside 198.18.1.7 64500 65000,80
configure client 198.19.0.7 65000 0,0
for name in outside client; do
    stratus-lab exec -- bird -c "$dir/$name.conf" -s "$dir/$name.ctl"
done
expect_local_pref 80
before=$(connections)
[ "$(wc -w <<<"$before")" = 2 ]
commit=$(stratus --version | sed 's/.*(\(.*\))/\1/')
[ "$(stratus-lab exec --node 0 -- stratus show cluster | grep -c " $commit\$")" = 3 ]

stratus-lab exec -- stratus-lab fault kill owner-of:198.18.1.7
configure outside 198.18.1.7 64500 65000,120
birdc -s "$dir/outside.ctl" configure
expect_local_pref 120
diff <(echo "$before") <(connections)

stratus-lab down
if birdc -s "$dir/client.ctl" show status; then
    echo "a peer outlived the lab"
    exit 1
fi
