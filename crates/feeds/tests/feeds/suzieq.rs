//! SuzieQ's store: its own labs, and rows added to them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use hopcheck_feeds::Format;
use hopcheck_needs::needs;
use parquet::data_type::{BoolType, ByteArrayType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::Model;

const LATER_MS: i64 = 4_000_000_000_000;

fn lab(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/vendors/suzieq").join(name)
}

/// The EOS lab, with room for more files.
fn store() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    for table in ["device", "interfaces", "lldp", "routes"] {
        let own = lab("eos").join("parquet").join(table);
        std::os::unix::fs::symlink(own, dir.path().join(table)).unwrap();
    }
    dir
}

/// As the coalescer writes it, with the host in a column.
fn add_row(
    store: &Path,
    table: &str,
    texts: &[(&str, &str)],
    at_ms: i64,
    is_active: bool,
) -> PathBuf {
    let folder = store.join(format!("coalesced/{table}/sqvers=1.0/namespace=eos"));
    fs::create_dir_all(&folder).unwrap();
    let path = folder.join(format!("{at_ms}.parquet"));
    let columns =
        String::from_iter(texts.iter().map(|it| format!("required binary {} (STRING);", it.0)));
    let schema =
        format!("message m {{ {columns} required int64 timestamp; required boolean active; }}");
    let (file, schema) = (File::create(&path).unwrap(), parse_message_type(&schema).unwrap());
    let mut writer = SerializedFileWriter::new(file, schema.into(), Default::default()).unwrap();
    let mut rows = writer.next_row_group().unwrap();
    let mut index = 0;
    while let Some(mut column) = rows.next_column().unwrap() {
        let written = match texts.get(index) {
            Some(it) => column.typed::<ByteArrayType>().write_batch(&[it.1.into()], None, None),
            None if index == texts.len() => {
                column.typed::<Int64Type>().write_batch(&[at_ms], None, None)
            }
            None => column.typed::<BoolType>().write_batch(&[is_active], None, None),
        };
        written.and_then(|_| column.close()).unwrap();
        index += 1;
    }
    rows.close().and_then(|_| writer.close()).unwrap();
    path
}

fn model(dir: &Path) -> Model {
    Model::of_folder(Format::Suzieq, dir).unwrap()
}

#[needs("../shared/vendors")]
#[test]
fn each_platforms_packets_cross_the_underlay_and_its_tunnels() {
    let hosts = "delivered leaf03:Vlan20, delivered leaf04:Vlan20";
    for name in ["eos", "nxos"] {
        model(&lab(name)).expect(&[
            ("leaf04 10.0.0.11", "delivered leaf01"),
            ("leaf01 172.16.2.201 vrf=evpn-vrf", hosts),
        ]);
    }
    model(&lab("junos")).expect(&[
        ("leaf02 10.0.0.11", "delivered leaf01"),
        ("leaf01 172.16.2.201 vrf=evpn-vrf", "delivered leaf02:irb.20"),
    ]);
}

#[needs("../shared/vendors")]
#[test]
fn a_tunnel_that_suzieq_gave_to_the_wrong_route_is_not_followed() {
    model(&lab("junos")).expect(&[
        ("leaf01 172.16.3.77 vrf=evpn-vrf", "delivered leaf01:irb.30"),
        ("exit01 172.16.1.101 vrf=internet-vrf", "unknown"),
    ]);
}

#[needs("../shared/vendors")]
#[test]
fn only_a_keys_latest_row_counts() {
    let dir = store();
    let dead = [("hostname", "leaf01"), ("os", "eos"), ("status", "dead")];
    add_row(dir.path(), "device", &dead, 1, true);
    model(dir.path()).expect(&[("leaf04 10.0.0.11", "delivered leaf01")]);
    add_row(dir.path(), "device", &dead, LATER_MS, true);
    model(dir.path()).expect(&[("leaf04 10.0.0.11", "unknown")]);
}

#[needs("../shared/vendors")]
#[test]
fn a_row_that_is_no_longer_active_is_gone() {
    let dir = store();
    let before = model(dir.path()).import.network.links().count();
    for (at, (own, other)) in [("leaf01", "spine01"), ("spine01", "leaf01")].into_iter().enumerate()
    {
        let port = "Ethernet1";
        let row =
            [("hostname", own), ("ifname", port), ("peerHostname", other), ("peerIfname", port)];
        add_row(dir.path(), "lldp", &row, LATER_MS + at as i64, false);
    }
    assert_eq!(model(dir.path()).import.network.links().count(), before - 1);
}

#[needs("../shared/vendors")]
#[test]
fn a_file_that_is_cut_off_is_named() {
    let dir = store();
    let path = add_row(dir.path(), "device", &[("hostname", "leaf01"), ("os", "eos")], 1, true);
    File::options().write(true).open(&path).unwrap().set_len(40).unwrap();
    let error = Model::of_folder(Format::Suzieq, dir.path()).err().unwrap();
    assert!(error.to_string().contains(path.to_str().unwrap()), "{error:#}");
}
