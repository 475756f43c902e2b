#!/bin/sh
# Packs target/release/stratus, with its unit, manual and documents, into target/stratus_*.deb.
set -eu
umask 022
cd "$(dirname "$0")/../.."
program=target/release/stratus
version=$($program --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
libc=$(getconf GNU_LIBC_VERSION | cut -d' ' -f2)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

install -Ds $program "$root/usr/bin/stratus"
install -Dm644 packaging/stratus.service "$root/lib/systemd/system/stratus.service"
install -Dm644 packaging/sysctl.conf "$root/usr/lib/sysctl.d/30-stratus.conf"
install -Dm644 packaging/default "$root/etc/default/stratus"

share=$root/usr/share
install -Dm644 LICENSE "$share/doc/stratus/copyright"
packaging/debian/manual.sh "$share/doc/stratus"
mkdir -p "$share/man/man1"
$program manual "$share/man/man1"
gzip -9n "$share"/man/man1/*
for place in bash:bash-completion/completions/stratus zsh:zsh/vendor-completions/_stratus \
    fish:fish/vendor_completions.d/stratus.fish; do
    $program completions "${place%%:*}" | install -Dm644 /dev/stdin "$share/${place#*:}"
done

install -Dt "$root/DEBIAN" packaging/debian/postinst packaging/debian/prerm packaging/debian/postrm
echo /etc/default/stratus >"$root/DEBIAN/conffiles"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@LIBC@/$libc/" \
    packaging/debian/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group --build "$root" "target/stratus_${version}_$architecture.deb"
