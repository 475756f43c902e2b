#!/bin/sh
# manual.sh DIR: puts the manual into DIR, with the files that its procedures use.
set -eu
mkdir -p "$1"
manual=$(realpath "$1")
cd "$(dirname "$0")/../.."
cp -r README.md CHANGELOG.md docs examples packaging/kubernetes packaging/monitoring packaging/sysctl.conf "$manual"

# A link to anything else in the source becomes that file's name.
source='crates|experiments|journal|packaging|scenarios|scripts|testing|CONTRIBUTING|LICENSE|Makefile'
sed -E -i \
    -e 's,\]\((\.\./)?packaging/(kubernetes|monitoring|sysctl),](\1\2,g' \
    -e "s,\[([^][]*)\]\((\.\./)?(($source)[^)#]*)[^)]*\),\1 (\`\3\` in the source),g" \
    "$manual"/*.md "$manual"/docs/*.md
