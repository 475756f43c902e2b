#!/usr/bin/env python3
"""Bug 1891. The packaged unit has `ProcSubset=pid`, which hides /proc/sys. With such a /proc, `doctor` must still
find each of the settings by which a kernel forwards the peers' packets."""

from access import *

HIDING = ["unshare", "--mount", "--pid", "--fork", "sh", "-c", 'mount -t proc -o subset=pid proc /proc && exec "$0" "$@"']


def check():
    subprocess.run(["ip", "address", "add", "2001:db8::fe/64", "dev", "router", "nodad"], check=True)
    both = text().replace('["198.18.0.1"]', '["198.18.0.1", "2001:db8::1"]').replace('254"]', '254", "2001:db8::fe"]')
    command = [*HIDING, STRATUS, "doctor", "--config", write(Cluster().master, both), "--node", "n0"]

    def doctor():
        return subprocess.run(command, capture_output=True, text=True)

    assert wait_for(lambda: not doctor().returncode, 10) and "forward" not in doctor().stdout, "a sound machine does not pass"
    found = []
    for setting in "ipv4/conf/eth0/forwarding", "ipv6/conf/eth0/force_forwarding", "ipv6/conf/all/forwarding":
        # Only Linux 6.17 and later have the second.
        if os.path.exists(f"/proc/sys/net/{setting}"):
            subprocess.run(["sysctl", "-w", f"net/{setting}=1"], check=True)
            print(said := doctor().stdout)
            found += [f"`doctor` does not see {setting}"] * (f"sysctl net/{setting}=0" not in said)
    return found


main(check)
