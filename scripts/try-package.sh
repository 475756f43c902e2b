#!/bin/bash
# Usage, as root: try-package.sh target/stratus_*.deb. Needs systemd-analyze, strace and BIRD.
#
# Installs the package over a throw-away copy of this machine's root, and runs three nodes there as
# the unit would: its user, its one capability, and a read-only root. No systemd takes part, so
# strace notes what the nodes ask of the kernel, and that is compared with the unit's filters.
# Two BIRDs must get each other's routes.
set -euo pipefail
PATH=$PATH:/usr/sbin
unit=/lib/systemd/system/stratus.service

case $1 in
--mount)
    mount -t tmpfs scratch "$2"
    mkdir "$2"/{upper,work,root}
    mount -t overlay root -o "lowerdir=/,upperdir=$2/upper,workdir=$2/work" "$2/root"
    mount --rbind /dev "$2/root/dev"
    mount -t proc -o subset=pid proc "$2/root/proc"
    for folder in run tmp; do mount -t tmpfs scratch "$2/root/$folder"; done
    cp "$0" "$2/root/tmp/try.sh"
    cp "$3" "$2/root/tmp/stratus.deb"
    exec chroot "$2/root" /tmp/try.sh --inside
    ;;
--inside) cd /tmp ;;
*)
    folder=$(mktemp -d)
    trap 'rmdir "$folder"' EXIT
    timeout -s KILL 120 unshare --mount --net --pid --fork --kill-child "$0" --mount "$folder" "$1"
    exit
    ;;
esac

await() {
    local pattern=$1 deadline=$((SECONDS + 30))
    shift
    until grep -Eq -- "$pattern" <<<"$("$@" 2>&1)"; do
        [ $SECONDS -lt $deadline ] || { echo "no '$pattern' from $*"; tail ./*.log; exit 1; }
        sleep 0.1
    done
}

make_network() {
    ip link set lo up
    ip link add router up type bridge
    ip address add 198.18.0.254/24 dev router
    for n in 0 1 2; do
        ip link add port$n up master router type veth peer name eth$n
        ip link set eth$n up
    done
}

configure() {
    stratus init --config stratus.toml
    sed -i -E 's/^address = "192.0.2.1(.):7179"/address = "127.0.0.1\1:7179"\ninterface = "eth\1"/' stratus.toml
    sed -i -E 's/^name = "n([12])"/&\napi = "127.0.0.1\1:7180"/' stratus.toml
    stratus init --config stratus.toml
    install -m 640 -g stratus stratus.toml /etc/stratus/
    install -m 640 -g stratus certs/ca.pem certs/n?.* /etc/stratus/certs/
    install -d -m 700 -o stratus /var/lib/stratus{,/n0} /run/stratus
    stratus cluster create --config /etc/stratus/stratus.toml --node n0 --data-dir /var/lib/stratus/n0
    cp /etc/stratus/stratus.toml .
    mount --bind /var/lib/stratus /var/lib/stratus
}

start() {
    local command
    command=$(sed -n "s/^ExecStart=//p" $unit | sed "s/\${STRATUS_NODE}/$1/; s|/var/lib/stratus|&/$1|")
    # The commands below find n0 at the usual socket.
    [ "$1" = n0 ] || command=${command/api.sock/$1.sock}
    strace -f -qq -o "$1.calls" -e signal=none \
        setpriv --reuid stratus --regid stratus --init-groups --no-new-privs \
        --bounding-set -all,+net_raw --inh-caps -all,+net_raw --ambient-caps +net_raw \
        $command 2>"$1.log" &
}

start_client() {
    ip address add "198.19.0.$1/32" dev lo
    bird -s "bird$1.ctl" -c /dev/stdin <<END
router id 198.19.0.$1;
protocol device {}
protocol static { ipv4; route 203.0.11$1.0/24 unreachable; }
protocol bgp {
    local 198.19.0.$1 as 65000; neighbor 198.18.0.1 as 65000; strict bind on; connect delay time 1;
    ipv4 { export all; };
}
END
}

use_the_cluster() {
    await '3 of 3 nodes up, .*, settled' stratus show cluster
    for n in 2 3; do start_client $n; done
    await 'originator_id: 198.19.0.3' birdc -s bird2.ctl show route all
    await 'originator_id: 198.19.0.2' birdc -s bird3.ctl show route all
    await '^best' stratus explain 203.0.113.0/24
    echo '# changed' >>stratus.toml
    stratus config apply stratus.toml
    stratus dump mrt all.mrt
    pid=$(awk '{ print $1; exit }' n1.calls)
    await 'CapEff:.0*2000$' cat "/proc/$pid/status"
    await "Uid:.$(id -u stratus)" cat "/proc/$pid/status"
    kill "$pid"
    await 'drained' cat n1.log
    await '2 sessions, 2 prefixes' stratus show summary
    birdc -s bird3.ctl disable static1
    await 'Network not found' birdc -s bird2.ctl show route 203.0.113.0/24
}

# The system calls in some of systemd's groups.
expand() {
    local name
    for name in "$@"; do
        case $name in
        @*) expand $(systemd-analyze syscall-filter "$name" | awk 'NR > 1 && !/#/') ;;
        *) echo "$name" ;;
        esac
    done
}

compare_with_the_filters() {
    for n in n0 n1 n2; do sed -n '/execve("\/usr\/bin\/stratus"/,$p' $n.calls; done >calls
    expand $(sed -n 's/^SystemCallFilter=\([^~]\)/\1/p' $unit) | sort -u >allowed
    expand $(sed -n 's/^SystemCallFilter=~//p' $unit) | sort -u >denied
    sed -nE 's/^[0-9]+ +([a-z0-9_]+)\(.*/\1/p' calls | sort -u >used
    grep -o ' socket[a-z]*(AF_[A-Z0-9]*' calls | cut -d'(' -f2 | sort -u >families
    echo "used:" $(cat used families)
    grep -q AF_PACKET families
    {
        comm -23 used allowed
        comm -12 used denied
        sed -n 's/^RestrictAddressFamilies=//p' $unit | tr ' ' '\n' | sort | comm -23 families -
        grep -E 'PROT_WRITE\|PROT_EXEC|mprotect.*PROT_EXEC|EROFS' calls || true
    } >forbidden
    [ ! -s forbidden ] || { echo "the unit forbids:"; cat forbidden; exit 1; }
}

dpkg -i stratus.deb
systemd-analyze verify --man=no $unit 2>&1 | (! grep stratus)
systemd-analyze security --offline=true --threshold=20 $unit | tail -n 1
make_network
configure
mount -o remount,bind,ro /
for n in n0 n1 n2; do start $n; done
use_the_cluster
compare_with_the_filters
grep -h WARN n?.log || true

mount -o remount,bind,rw /
umount -l /var/lib/stratus
dpkg --purge stratus
[ ! -e /var/lib/stratus ]
[ -e /etc/stratus/stratus.toml ]
echo "the package works"
