#!/bin/sh
# Builds a small Linux with TCP-AO from Debian's source, as Debian's own kernels lack it. That takes 12 processor minutes.
set -eu
image=$1
[ ! -f "$image" ] || exit 0
tree=$(mktemp -d "$(dirname "$image")/linux.XXXXXX")
trap 'rm -rf "$tree"' EXIT
tar -xf /usr/src/linux-source-6.12.tar.xz -C "$tree" --strip-components=1
make -sC "$tree" tinyconfig
for option in 64BIT SMP PRINTK TTY SERIAL_8250 SERIAL_8250_CONSOLE BLK_DEV_INITRD RD_GZIP BINFMT_ELF BINFMT_SCRIPT PROC_FS \
    PROC_SYSCTL SYSFS DEVTMPFS TMPFS SHMEM FUTEX EPOLL EVENTFD SIGNALFD TIMERFD POSIX_TIMERS FILE_LOCKING MULTIUSER \
    ADVISE_SYSCALLS MEMBARRIER RSEQ INOTIFY_USER HIGH_RES_TIMERS NAMESPACES NET_NS PID_NS NET UNIX PACKET INET IPV6 \
    TCP_MD5SIG TCP_AO CRYPTO CRYPTO_HMAC CRYPTO_SHA1 CRYPTO_SHA256 CRYPTO_CMAC CRYPTO_AES NETDEVICES NET_CORE VETH BRIDGE \
    PCI VIRTIO_MENU VIRTIO_PCI VIRTIO_NET NET_9P NET_9P_VIRTIO NETWORK_FILESYSTEMS 9P_FS ACPI; do
    "$tree/scripts/config" --file "$tree/.config" -e $option
done
make -sC "$tree" -j"$(nproc)" olddefconfig bzImage
cp "$tree/arch/x86/boot/bzImage" "$image"
