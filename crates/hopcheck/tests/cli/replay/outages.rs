//! Commands that wait through an outage.

use std::fs;
use std::process::Stdio;

use crate::harness::*;

#[test]
fn a_command_goes_on_when_nobody_reads_its_standard_error() {
    let dir = fabric();
    let run = |args: &[&str]| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = hopcheck();
        command.current_dir(dir.path()).args(args).stdout(Stdio::null()).stderr(writer);
        command.status().unwrap().code()
    };
    assert_eq!(run(&["check", "--network", "missing.json", "-"]), Some(2));
    // It says that it is waiting for the cluster, and later why it has failed.
    fs::write(dir.path().join("change"), change("tor1", 1, &[])).unwrap();
    let (port, _claim) = free_ports();
    let server = format!("127.0.0.1:{port}");
    assert_eq!(run(&["submit", "--server", &server, "--deadline-ms", "3000", "change"]), Some(3));
}
