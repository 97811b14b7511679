#!/usr/bin/env bash
# Builds an archive to unpack under /usr/local, and prints its path.
#
#   scripts/package.sh [PROGRAM]
#
# With no PROGRAM, it makes a release build.
set -euo pipefail
umask 022

root=$(cd "$(dirname "$0")/.." && pwd)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

program=${1:-$root/target/release/hopcheck}
if (($# == 0)); then
  (cd "$root" && cargo build --release --locked --target-dir target -p hopcheck)
fi
program=$(realpath "$program")
version=$("$program" --version)
name=hopcheck-${version##* }-$(uname -m)

cd "$stage"
install -D "$program" "$name/bin/hopcheck"
install -D -m 644 -t "$name/lib/systemd/system" "$root"/deploy/systemd/*.service
install -D -m 644 -t "$name/share/doc/hopcheck" "$root/LICENSE" "$root/deploy/cluster.toml"
completions() { "$program" completions "$1" | install -D -m 644 /dev/stdin "$name/share/$2"; }
completions bash bash-completion/completions/hopcheck
completions zsh zsh/site-functions/_hopcheck
completions fish fish/vendor_completions.d/hopcheck.fish

mkdir -p "$root/target/package"
tar --owner=0 --group=0 --sort=name -czf "$root/target/package/$name.tar.gz" "$name"
echo "$root/target/package/$name.tar.gz"
