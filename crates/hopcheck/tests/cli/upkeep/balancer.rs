//! A cluster with TLS whose clients know only one address, which passes connections to the gateways in turn.

use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::thread::spawn;

use hopcheck_needs::needs;
use hopcheck_net::Config;

use super::upkeep;
use crate::faults::null;
use crate::harness::webhook::{Pager, webhook};
use crate::harness::{Cluster, eventually, fabric};
use crate::webhooks::get;

fn is_ready(gateway: &str) -> bool {
    get(gateway, "/readyz?exclude=base").is_some_and(|it| it == "ready\n")
}

fn balance(
    listener: &TcpListener,
    gateways: &mut [String],
    is_ready: fn(&str) -> bool,
) -> io::Result<()> {
    loop {
        let (near, _) = listener.accept()?;
        gateways.rotate_left(1);
        let Some(gateway) = gateways.iter().find(|it| is_ready(it)) else { continue };
        let far = TcpStream::connect(gateway)?;
        for (mut from, mut to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
            to.set_nodelay(true)?;
            spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        }
    }
}

#[test]
fn a_client_gets_through_a_round_robin_that_still_uses_a_hung_gateway() {
    let (mut cluster, listener) = (Cluster::fabric(&[]), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut gateways = Vec::from_iter(cluster.server.split(',').map(String::from));
    cluster.server = listener.local_addr().unwrap().to_string();
    spawn(move || balance(&listener, &mut gateways, |_| true));
    cluster.signal("gateway1", nix::sys::signal::Signal::SIGSTOP);
    let line = crate::harness::change("tor1", 1, &[]);
    cluster.run("submit", &["--deadline-ms", "60000", "-"], &line).exits(0);
}

#[needs("curl")]
#[test]
fn a_new_cluster_is_loaded_through_a_balancer_and_its_pages_name_the_sender_and_link_there() {
    let (mut cluster, listener) =
        (Cluster::start_in(fabric(), &[]), TcpListener::bind("127.0.0.1:0").unwrap());
    let service = format!("localhost:{}", listener.local_addr().unwrap().port());
    cluster.stop();
    let file = cluster.folder().join("cluster.toml");
    Config { service: Some(service.clone()), ..Config::load(&file).unwrap() }.save(&file).unwrap();
    upkeep(&cluster, "certs").exits(0);
    upkeep(&cluster, "certs --client deployer --switches spine*").exits(0);
    cluster.resume();
    let mut gateways = Vec::from_iter(cluster.server.split(',').map(String::from));
    eventually("the balancer would use both", || {
        gateways.iter().all(|it| is_ready(it)).then_some(())
    });
    spawn(move || balance(&listener, &mut gateways, is_ready));
    cluster.server = service.clone();

    let (url, posts) = webhook();
    let [admin, deployer] =
        ["admin", "deployer"].map(|it| format!("--credential=cluster/tls/{it}.pem"));
    cluster.run("load", &[&admin, "base.jsonl"], "").exits(0);
    cluster.run("alerts", &[&admin, "--webhook", &url, "--after=0s"], "").exits(0);
    cluster.run("submit", &[&deployer, "-"], &null("spine1", 1, "10.1.2.1")).exits(1);
    let alert = Pager::new(posts).until("firing", "10.1.2.1");
    assert_eq!(alert["annotations"]["sender"], "deployer");
    let link = alert["generatorURL"].as_str().unwrap();
    assert!(link.starts_with(&format!("https://{service}/#show=verdict&position=1&")), "{link}");

    // Unlike hopcheck's own clients, it wants the name that it has dialled in the certificate.
    let mut curl = Command::new("curl");
    curl.args([
        "-sS",
        "--fail",
        "--noproxy",
        "*",
        "--cacert",
        "authority.crt",
        "--cert",
        "admin.pem",
        link,
    ]);
    let page = curl.current_dir(cluster.folder().join("tls")).output().unwrap();
    assert!(page.status.success(), "{}", String::from_utf8_lossy(&page.stderr));
}
