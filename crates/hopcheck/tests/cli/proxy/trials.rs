//! `proxy --simulate`.

use std::process::Stdio;

use serde_json::json;

use crate::harness::{Background, Cluster, eventually, free_ports, hopcheck, route};

#[test]
fn simulated_switches_replace_no_rules_but_a_simulations() {
    let (cluster, (port, _held)) = (Cluster::fabric(&[]), free_ports());
    let switch = format!("{{ name = 'tor1', device_id = 1, address = '127.0.0.1:{}' }}", port + 1);
    let [path, log] = ["proxy.toml", "proxy.log"].map(|it| cluster.dir.path().join(it));
    std::fs::write(&path, format!("listen = '127.0.0.1:{port}'\nswitches = [{switch}]")).unwrap();
    let has_routes = || cluster.run("show", &["tor1"], "").exits(0).stdout.contains("set_route");
    let is_refused = || {
        let mut command = hopcheck();
        command.args(["proxy", "--simulate", "--server", &cluster.server]).arg(&path);
        command.stdout(Stdio::null()).stderr(std::fs::File::create(&log).unwrap());
        let _proxy = Background::start(&mut command);
        eventually("it has resynced or refused", || {
            let is_refused = std::fs::read_to_string(&log).unwrap().contains("no simulation wrote");
            (is_refused || !has_routes()).then_some(is_refused)
        })
    };
    assert!(is_refused() && has_routes());

    let ops = [route("10.1.1.0/25", &["h"])];
    let left = json!({"switch": "tor1", "seq": 1, "ops": ops, "meta": {"simulated": true}});
    cluster.submit(&left.to_string()).exits(0);
    assert!(!is_refused());
    eventually("its own resync, and what follows that, say that they are simulated", || {
        let all = cluster.run("history", &["--switch", "tor1"], "").json();
        let resync = json!({"proxy": "resync", "simulated": true});
        let later = &all[..all.iter().position(|it| it["meta"] == resync)?];
        later.iter().all(|it| it["meta"]["simulated"] == true).then_some(())
    });
}
