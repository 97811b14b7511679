#!/usr/bin/env bash
# Builds `hopcheck-next` beside `hopcheck`: a stand-in for the next release, to try upgrades with.
#
#   scripts/build-next-release.sh [CARGO FLAGS]
#
# It is these sources with one more format, in which log entries, the leader's beats and requests all
# differ. This build can read none of them. The edits also show how a format is added.
set -euo pipefail
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")

# The copies keep their times, so that cargo builds only what depends on an edited crate.
rm -rf target/next-release
mkdir -p target/next-release
cp -a Cargo.toml Cargo.lock crates target/next-release
cd target/next-release/crates

edit() {
  local text
  text=$(<"$1")
  [[ $text == *"$2"* ]] || { echo "$0: crates/$1 no longer has: $2" >&2; exit 1; }
  printf '%s\n' "${text/"$2"/"$3"}" >"$1"
}

# Every edited crate depends on this one, so none takes the place of the real one's build.
version=$(grep -m1 '^version = ' ../Cargo.toml)
edit net/Cargo.toml 'version.workspace = true' "${version%.*}.999\""
printf '\n[[bin]]\nname = "hopcheck-next"\npath = "src/main.rs"\n' >>hopcheck/Cargo.toml
edit net/src/release.rs 'NEWEST: Self = Self(' 'NEWEST: Self = Self(1 + '
is_raised='transport.releases().format() == hopcheck_net::Format::NEWEST'

# What is stored: the leader's entries are compressed.
edit net/src/lib.rs 'mod link;' 'mod link; pub use lz4_flex;'
edit node/src/log_node/term.rs 'Output::Propose(entry) => {' "Output::Propose(entry) => {
  let compressed = || [vec![0xff], hopcheck_net::lz4_flex::compress_prepend_size(&entry)].concat();
  let entry = if self.node.$is_raised { compressed().into() } else { entry };"
edit ledger/src/machine.rs 'match Batch::open_entry(&entry) {' 'let entry = match entry.strip_prefix(&[0xff]) {
    Some(compressed) => lz4_flex::decompress_size_prepended(compressed).unwrap().into(),
    None => entry,
  };
  match Batch::open_entry(&entry) {'

# What the leader sends: a new variant takes the place of the beat.
edit uplink/src/lib.rs 'Halted(String),' 'Halted(String), NextBeat,'
edit uplink/src/lib.rs 'Downward::Beat |' 'Downward::NextBeat | Downward::Beat |'
edit uplink/src/lib.rs 'Downward::Beat =>' 'Downward::NextBeat | Downward::Beat =>'
edit node/src/log_node/links.rs '&Downward::<()>::Beat' "&if node.$is_raised { Downward::<()>::NextBeat } else { Downward::Beat }"

# What gateways send: requests ask for a service of another name.
edit uplink/src/lib.rs 'connect(&leader, service)' "connect(&leader, &(service.to_owned() + if self.$is_raised { \"/next\" } else { \"\" }))"
edit net/src/transport.rs $'peer: greeting.from,\n            service: greeting.service' 'peer: greeting.from, service: greeting.service.replace("/next", "")'

cargo build --offline --target-dir "$target" --workspace --bin hopcheck-next "$@"
