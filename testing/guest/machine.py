"""A guest with a kernel of our own, behind the router of an open lab. It sees this machine's files, and cannot write them."""

import os
import pathlib
import shlex
import shutil
import subprocess
import sys
import tempfile

HOST, NETWORK, NETWORK6 = "198.18.2.254", "198.18.2.", "2001:db8:2::"
INIT = """#!/busybox sh
/busybox mkdir /host
/busybox mount -t 9p -o trans=virtio,ro,msize=262144,cache=loose host /host
for each in proc:proc sysfs:sys devtmpfs:dev tmpfs:run; do /busybox mount -t ${{each%:*}} none /host/${{each#*:}}; done
/busybox chroot /host /bin/sh -c {script}
/busybox echo "exit status $?"
/busybox poweroff -f
"""
SETUP = f"""export PATH=/usr/sbin:/usr/bin TMPDIR=/run PYTHONDONTWRITEBYTECODE=1
ip link set lo up && ip link set eth0 up
for n in $(seq 40); do echo address add {NETWORK}$n/24 dev eth0; echo address add {NETWORK6}$n/64 dev eth0 nodad; done | ip -batch -
ip route add default via {HOST} && ip route add default via {NETWORK6}fe
"""


def attach():
    """Makes the guest's link in this namespace, and routes to it."""
    for command in (
        "ip tuntap add guest mode tap",
        "ip link set guest up",
        f"ip address add {HOST}/24 dev guest",
        f"ip address add {NETWORK6}fe/64 dev guest nodad",
        "sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1",
    ):
        subprocess.run(command.split(), check=True)


def run(kernel, words, seconds):
    """Runs a Python program in the guest, and passes its output on. Returns whether it has succeeded."""
    with tempfile.TemporaryDirectory() as folder:
        script = SETUP + f"cd {shlex.quote(os.getcwd())} && " + shlex.join([sys.executable, "-u", *words])
        shutil.copy(shutil.which("busybox"), folder)
        pathlib.Path(folder, "init").write_text(INIT.format(script=shlex.quote(script)))
        os.chmod(f"{folder}/init", 0o755)
        subprocess.run("printf 'init\\nbusybox\\n' | cpio --quiet -oH newc >initrd", shell=True, cwd=folder, check=True)
        qemu = f"""timeout {seconds} qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 1G -nographic -no-reboot -monitor none
            -nic tap,ifname=guest,script=no,downscript=no,model=virtio-net-pci -global virtio-net-pci.romfile= -kernel {kernel} -initrd {folder}/initrd
            -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap -append""".split()
        guest = subprocess.Popen([*qemu, "console=ttyS0 loglevel=1 panic=-1"], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        lines = []
        for line in guest.stdout:
            lines.append(line.decode(errors="replace").strip())
            if lines[-1].isprintable():
                print(lines[-1], flush=True)
        guest.wait()
    return "exit status 0" in lines
