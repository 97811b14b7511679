#!/usr/bin/env bash
# Builds the image's last stage around a program that is already built, with no registry and no container engine.
# Then it runs a cluster and an agent from it. It needs root, buildah and mmdebstrap.
#
#     scripts/try-image.sh target/release/hopcheck
set -euo pipefail
cd "$(dirname "$0")/.."
program=$(realpath "$1")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export BUILDAH_ISOLATION=chroot STORAGE_DRIVER=vfs work
buildah() { command buildah --root "$work/store" --runroot "$work/run" "$@"; }

# A minimal bookworm from Debian's packages stands in for debian:bookworm-slim.
mmdebstrap --quiet --variant=minbase bookworm "$work/base.tar" http://deb.debian.org/debian
base=$(buildah from scratch)
buildah add --quiet "$base" "$work/base.tar" /
buildah commit --quiet --rm "$base" docker.io/library/debian:bookworm-slim
install -D "$program" "$work/build/src/target/release/hopcheck"
buildah build --quiet --pull-never --format docker --build-context "build=$work/build" \
  -f deploy/container/Dockerfile -t hopcheck deploy/container

mkdir "$work/etc"
echo '{"switches": [{"name": "r1", "edge_ports": ["eth1"]}]}' >"$work/etc/network.json"
cat >"$work/etc/cluster.toml" <<END
cluster = "image"
network = "network.json"
nodes = [
  { name = "log1", role = "log", address = "127.0.0.1:7001", data_dir = "/var/lib/hopcheck/log1" },
  { name = "verifier1", role = "verifier", address = "127.0.0.1:7002" },
  { name = "gateway1", role = "gateway", address = "127.0.0.1:7000" },
]
END
"$program" certs --config "$work/etc/cluster.toml" >/dev/null
chown -R 7000 "$work/etc"

inside() {
  set -euo pipefail
  ip link set lo up
  ip link add eth1 up type veth peer host1
  ip link set host1 up
  ip address add 10.1.0.1/24 dev eth1
  box=$(buildah from --pull-never hopcheck)
  run() {
    buildah run -v "$work/etc:/etc/hopcheck:ro" \
      -e HOPCHECK_SERVER=127.0.0.1:7000 -e HOPCHECK_CREDENTIAL=/etc/hopcheck/tls/admin.pem "$@"
  }
  # `buildah run` takes the image's user and variables, but not its entry point.
  for node in log1 verifier1 gateway1; do
    run -e HOPCHECK_NODE=$node "$box" hopcheck node 2>"$work/$node.log" &
  done
  until run "$box" hopcheck load - </dev/null; do sleep 1; done
  run --user root --cap-add CAP_NET_ADMIN --cap-add CAP_SYS_ADMIN "$box" hopcheck agent --switch r1 &
  until run "$box" hopcheck show r1 | grep 10.1.0.0/24; do sleep 1; done
  run "$box" hopcheck status
  test "$(run "$box" stat -c %u /var/lib/hopcheck/log1)" = 7000
}
export -f buildah inside
# Every process ends with the first of these namespaces.
timeout -s KILL 120 unshare --net --pid --mount-proc --kill-child bash -c inside
echo "The image runs."
