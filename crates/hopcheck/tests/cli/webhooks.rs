//! How alerts reach their webhooks: in groups, through failures, and across a restore.

use crate::alerts::waive_black_hole;
use crate::faults::{delete, null};
use crate::harness::webhook::{Pager, webhook, webhook_on, webhook_that_answers};
use crate::harness::{Cluster, Run, base, change, eventually, fabric, free_ports, route};
use hopcheck_needs::needs;
use hopcheck_net::Config;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

pub fn get(address: &str, path: &str) -> Option<String> {
    let (mut socket, mut answer) = (TcpStream::connect(address).ok()?, String::new());
    write!(socket, "GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").ok()?;
    socket.read_to_string(&mut answer).ok()?;
    Some(answer.split_once("\r\n\r\n")?.1.to_owned())
}

fn until_metric(cluster: &Cluster, name: &str, value: f64) {
    let (gateway, name) = (cluster.server.split(',').next().unwrap(), format!("hopcheck_{name} "));
    eventually(&format!("{name}is {value}"), || {
        let metrics = get(gateway, "/metrics")?;
        (metrics.lines().find_map(|it| it.strip_prefix(&name))?.parse() == Ok(value)).then_some(())
    });
}

pub fn alert_to(cluster: &Cluster, urls: &[&str]) -> Run {
    let flags = urls.iter().flat_map(|url| ["--webhook", url]).chain(["--after", "0s"]);
    cluster.run("alerts", &Vec::from_iter(flags), "")
}

pub fn back_up(cluster: &Cluster) {
    Run::new(cluster.dir.path(), &["log", "backup", "--config=cluster/cluster.toml", "backup"], "")
        .exits(0);
}

/// Restores the backup on log1, with the disks of these log nodes lost.
pub fn restore(cluster: &mut Cluster, lost: &[&str]) {
    restore_with(cluster, lost, &[]);
}

fn restore_with(cluster: &mut Cluster, lost: &[&str], purpose: &[&str]) {
    cluster.stop();
    lost.iter().for_each(|name| std::fs::remove_dir_all(cluster.folder().join(name)).unwrap());
    let flags = ["--config=cluster/cluster.toml", "backup", "--name=log1", "--give-up=log2,log3"];
    Run::new(cluster.dir.path(), &[&["log", "restore"], &flags[..], purpose].concat(), "").exits(0);
    cluster.resume();
}

/// A switch sends its tables again: those of the base, and what it has among these lines.
pub fn resync(cluster: &Cluster, switch: &str, more: &str) -> Run {
    let lines = base() + more;
    let lines = lines.lines().map(|it| it.parse::<Value>().unwrap());
    let own = lines.filter(|it| it["switch"] == switch).map(|it| it["ops"][0].clone());
    let ops = Vec::from_iter([json!({"op": "clear"})].into_iter().chain(own));
    let time_us = crate::time::now_us();
    let resync =
        json!({"switch": switch, "seq": 100, "resync": true, "time_us": time_us, "ops": ops});
    cluster.submit(&resync.to_string())
}

/// spine1 is the last.
fn resync_all(cluster: &Cluster, more: &str) -> Run {
    ["tor1", "tor2", "spine2"].iter().for_each(|it| _ = resync(cluster, it, more).exits(0));
    resync(cluster, "spine1", more)
}

/// Restores the cluster's backup as a second one, at other addresses and perhaps under another name.
pub fn restore_elsewhere(cluster: &Cluster, name: Option<&str>, purpose: &str) -> Cluster {
    let mut copy = Cluster::start_in(fabric(), &[]);
    let [own, file] = [cluster, &copy].map(|it| it.folder().join("cluster.toml"));
    let mut config = Config::load(&file).unwrap();
    config.cluster = name.map_or(Config::load(&own).unwrap().cluster, Into::into);
    copy.stop();
    config.save(&file).unwrap();
    std::os::unix::fs::symlink(cluster.dir.path().join("backup"), copy.dir.path().join("backup"))
        .unwrap();
    restore_with(&mut copy, &["log1", "log2", "log3"], &[purpose]);
    copy
}

pub fn until_failing(cluster: &Cluster, why: &str) {
    eventually(why, || cluster.status()["webhooks"].to_string().contains(why).then_some(()));
}

#[test]
fn a_group_is_resolved_only_with_its_last_alert() {
    let cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    for (seq, dst) in [(1, "10.1.2.1"), (2, "10.1.2.2")] {
        cluster.submit(&null("spine1", seq, dst)).exits(1);
        pager.until("firing", dst);
    }
    pager.alerts.clear();
    cluster.submit(&delete("spine1", 3, "10.1.2.1")).exits(0);
    pager.until("resolved", "10.1.2.1");
    assert_eq!(pager.last["status"], "firing");
    let other = pager.until("firing", "10.1.2.2");
    assert!(pager.last["alerts"].as_array().unwrap().contains(&other));
    cluster.submit(&delete("spine1", 4, "10.1.2.2")).exits(0);
    pager.until("resolved", "10.1.2.2");
    assert_eq!(pager.last["status"], "resolved");
}

#[test]
fn a_webhook_that_is_replaced_or_turned_off_hears_that_its_alerts_are_over() {
    let cluster = Cluster::fabric(&[]);
    let mut first = Pager::of(&cluster, "0s");
    cluster.submit(&(null("spine1", 1, "10.1.2.1") + &null("spine1", 2, "10.1.2.2"))).exits(1);
    let fired = first.until("firing", "10.1.2.1");
    let mut second = Pager::of(&cluster, "0s");
    assert_eq!(first.until("resolved", "10.1.2.1")["labels"], fired["labels"]);
    assert_eq!(first.last["status"], "resolved");
    second.until("firing", "10.1.2.1");
    second.until("firing", "10.1.2.2");

    let off = cluster.run("alerts", &["--off"], "").exits(0).json().remove(0);
    assert_eq!(off["webhooks"], json!([]));
    for dst in ["10.1.2.1", "10.1.2.2"] {
        let closed = &second.until("resolved", dst)["annotations"]["closed"];
        assert_eq!(closed, "hopcheck's alerts were turned off");
    }

    // What was mended meanwhile doesn't fire when they are turned on again.
    cluster.submit(&delete("spine1", 3, "10.1.2.1")).exits(0);
    let mut third = Pager::of(&cluster, "0s");
    third.until("firing", "10.1.2.2");
    assert_eq!(third.fired(), ["spine1 has a null route for 10.1.2.2/32 in default"]);
}

#[test]
fn a_dead_webhook_shows_before_any_alert_and_holds_up_no_other() {
    let (mut cluster, (port, _reserved)) = (Cluster::fabric(&[]), free_ports());
    let (dead, (live, posts)) = (format!("http://127.0.0.1:{port}/secret"), webhook());
    for refused in [[&*live, &live], [&live, ""], [&live, &format!("{dead},{live}")]] {
        alert_to(&cluster, &refused).exits(2);
    }
    alert_to(&cluster, &[&dead, &live]).exits(0);
    until_metric(&cluster, "cluster_failing_webhooks", 1.0);
    let status = Run::new(cluster.dir.path(), &["status", "--server", &cluster.server], "").stdout;
    assert!(status.contains("webhook 1 has 0 alerts waiting, and has failed for"), "{status}");
    assert!(!cluster.status().to_string().contains("secret"));

    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    Pager::new(posts).until("firing", "10.1.2.1");
    cluster.kill(&cluster.leader());
    until_metric(&cluster, "cluster_failing_webhooks", 1.0);
    until_metric(&cluster, "cluster_unsent_alerts", 1.0);
    let (_, posts) = webhook_on(TcpListener::bind(("127.0.0.1", port)).unwrap());
    Pager::new(posts).until("firing", "10.1.2.1");
    until_metric(&cluster, "cluster_failing_webhooks", 0.0);
    until_metric(&cluster, "cluster_unsent_alerts", 0.0);
}

#[test]
fn after_a_restore_what_fired_since_the_backup_is_resolved_only_if_the_resyncs_lack_it() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine2", 1, "10.1.1.9")).exits(1);
    pager.until("firing", "10.1.1.9");
    back_up(&cluster);
    cluster.submit(&(null("spine1", 1, "10.1.2.1") + &null("spine1", 2, "10.1.2.2"))).exits(1);
    let lost = ["10.1.2.1", "10.1.2.2"].map(|dst| (dst, pager.until("firing", dst)));
    restore(&mut cluster, &["log1"]);
    // Switches are blind for some seconds before they page.
    pager.until("firing", "the tables of spine1 aren't known");
    let is_over = |it: &Value| it["status"] == "resolved" && it["labels"]["fault"].is_string();
    assert!(!pager.alerts.iter().any(is_over), "{:#?}", pager.alerts);
    resync_all(&cluster, &(null("spine2", 0, "10.1.1.9") + &null("spine1", 0, "10.1.2.2")))
        .exits(1);
    assert_eq!(pager.until("firing", "by spine1 #100")["fingerprint"], lost[1].1["fingerprint"]);
    assert_eq!(pager.until("resolved", "10.1.2.1")["fingerprint"], lost[0].1["fingerprint"]);
    assert_eq!(pager.last["status"], "firing");
    assert_eq!(pager.alerts.iter().filter(|it| is_over(it)).count(), 1, "{:#?}", pager.alerts);
}

/// Adds these hosts behind tor2 after a backup, and loses each everywhere.
fn lose_newer_hosts(cluster: &Cluster, hosts: &[&str], mut until_paged: impl FnMut(&str)) {
    let aggregate = |switch| null(switch, 1, "10.9.0.0/16");
    cluster.submit(&["tor1", "tor2", "spine1", "spine2"].map(aggregate).concat()).exits(0);
    back_up(cluster);
    for (seq, host) in (2..).step_by(2).zip(hosts) {
        let add = change("tor2", seq, &[route(host, &["h"])]);
        cluster.submit(&(add + &delete("tor2", seq + 1, host))).exits(1);
        until_paged(host);
    }
}

/// Every switch sends its tables again, with a way to this one of those hosts.
fn resync_with(cluster: &Cluster, host: &str) {
    for (switch, port) in [("tor2", "h"), ("spine1", "t2"), ("spine2", "t2"), ("tor1", "up1")] {
        let more = null(switch, 0, "10.9.0.0/16") + &change(switch, 0, &[route(host, &[port])]);
        resync(cluster, switch, &more).exits(0);
    }
}

#[test]
fn a_lost_prefix_that_the_backup_lacks_pages_through_a_restore_until_it_is_back() {
    let (mut cluster, hosts) = (Cluster::fabric(&[]), ["10.9.0.1", "10.9.0.2"]);
    let mut pager = Pager::of(&cluster, "0s");
    lose_newer_hosts(&cluster, &hosts, |host| _ = pager.until("firing", host));
    // A later post shows that the other log nodes have had time for their copies.
    cluster.submit(&null("spine1", 2, "10.1.2.1")).exits(1);
    pager.until("firing", "10.1.2.1");
    restore(&mut cluster, &["log1"]);
    pager.until("firing", "the tables of spine1 aren't known");
    resync_with(&cluster, hosts[1]);
    pager.until("resolved", &format!("tor2 deleted route {}", hosts[1]));
    let status_of_the_first = |pager: &Pager| {
        let own = pager.alerts.iter().rfind(|it| it.to_string().contains(hosts[0]));
        own.unwrap()["status"].clone()
    };
    assert_eq!(status_of_the_first(&pager), "firing");
    cluster.kill(&cluster.leader());
    cluster.submit(&null("spine1", 101, "10.1.2.2")).exits(1);
    pager.until("firing", "10.1.2.2");
    assert_eq!(status_of_the_first(&pager), "firing");
    for (switch, port) in [("tor2", "h"), ("spine2", "t2"), ("tor1", "up2")] {
        cluster.submit(&change(switch, 101, &[route(hosts[0], &[port])])).exits(0);
    }
    assert!(pager.until("resolved", hosts[0])["annotations"]["closed"].is_null());
}

#[test]
fn a_drill_posts_nothing_even_under_the_real_name_and_a_take_over_does() {
    let mut cluster = Cluster::fabric(&[]);
    let mut real = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine2", 1, "10.1.1.9")).exits(1);
    real.until("firing", "10.1.1.9");
    back_up(&cluster);
    cluster.stop();

    for name in [Some("drill"), None] {
        let drill = restore_elsewhere(&cluster, name, "--drill");
        resync_all(&drill, &null("spine1", 0, "10.1.2.1")).exits(1);
        let pages = || {
            drill
                .run("faults", &[], "")
                .json()
                .iter()
                .any(|it| it["pages"] == true && it["opened"]["switch"] == "spine1")
        };
        eventually("its outage would page", || pages().then_some(()));
        until_failing(&drill, "is a drill");
        assert!(drill.run("alerts", &["--test"], "").exits(2).stderr.contains("is a drill"));
    }

    let moved = restore_elsewhere(&cluster, None, "--take-over");
    resync(&moved, "tor1", "").exits(0);
    resync(&moved, "spine1", &null("spine1", 0, "10.1.2.2")).exits(1);
    real.until("firing", "10.1.2.2");
    let is_the_drills =
        |it: &Value| it["status"] == "resolved" || it.to_string().contains("10.1.2.1");
    assert!(!real.alerts.iter().any(is_the_drills), "{:#?}", real.alerts);
}

#[test]
fn a_drill_leaves_no_copies_for_a_take_over_and_real_alerts_name_their_cluster() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    cluster.submit(&null("spine2", 1, "10.1.1.9")).exits(1);
    let name = Config::load(&cluster.folder().join("cluster.toml")).unwrap().cluster;
    let labels = pager.until("firing", "10.1.1.9")["labels"].clone();
    back_up(&cluster);
    let has_copies = |cluster: &mut Cluster| {
        cluster.run("faults", &[], "");
        cluster.stop();
        let folders = ["log1", "log2", "log3"].map(|it| cluster.folder().join(it));
        let mut files = folders.iter().flat_map(|it| it.read_dir().unwrap());
        files.any(|it| it.unwrap().file_name().to_string_lossy().starts_with("pages-"))
    };
    assert!(has_copies(&mut cluster));
    assert!(!has_copies(&mut restore_elsewhere(&cluster, None, "--drill")));
    assert_eq!(labels["cluster"], name);
}

#[test]
fn a_webhook_with_a_wrong_token_or_an_alertmanager_with_a_wrong_path_shows_before_any_alert() {
    let cluster = Cluster::fabric(&[]);
    for (path, status) in [("hook", "401 Unauthorized"), ("typo/api/v2/alerts", "404 Not Found")] {
        let url = webhook_that_answers(TcpListener::bind("127.0.0.1:0").unwrap(), Some(status)).0;
        alert_to(&cluster, &[&format!("{url}/{path}")]).exits(0);
        until_failing(&cluster, status);
    }
}

#[test]
fn after_a_restore_with_every_disk_lost_each_group_is_posted_whole() {
    let mut cluster = Cluster::fabric(&[]);
    let mut pager = Pager::of(&cluster, "0s");
    back_up(&cluster);
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    pager.until("firing", "10.1.2.1");
    let group = pager.last["groupKey"].clone();
    restore(&mut cluster, &["log1", "log2", "log3"]);
    resync_all(&cluster, "").exits(0);
    pager.until("resolved", "HopcheckFault");
    assert_eq!((&pager.last["groupKey"], &pager.last["status"]), (&group, &json!("resolved")));
}

struct Alertmanager {
    address: String,
    process: Child,
    _dir: tempfile::TempDir,
}

impl Alertmanager {
    fn start(port: u16) -> Self {
        let (dir, address) = (tempfile::tempdir().unwrap(), format!("127.0.0.1:{port}"));
        let config = "route: {receiver: nobody}\nreceivers: [{name: nobody}]\n";
        std::fs::write(dir.path().join("config.yml"), config).unwrap();
        let process = Command::new("prometheus-alertmanager")
            .args(["--config.file=config.yml", "--storage.path=data", "--cluster.listen-address="])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(dir.path())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        Self { address, process, _dir: dir }
    }

    fn url(&self) -> String {
        format!("http://{}/api/v2/alerts", self.address)
    }

    /// Waits until just these destinations' faults fire.
    #[track_caller]
    fn until_firing(&self, expected: &[&str]) {
        eventually(&format!("just {expected:?} fire"), || {
            self.firing().filter(|it| it == expected)
        });
    }

    /// The destinations of each alert that fires, in order.
    fn firing(&self) -> Option<Vec<String>> {
        let all: Vec<Value> = serde_json::from_str(&get(&self.address, "/api/v2/alerts")?).ok()?;
        let firing = all.iter().filter_map(|it| it["annotations"]["destinations"].as_str());
        let mut firing = Vec::from_iter(firing.map(String::from));
        firing.sort();
        Some(firing)
    }
}

impl Drop for Alertmanager {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[needs("prometheus-alertmanager")]
#[test]
fn every_alertmanager_has_what_fires_through_a_restore_until_alerts_are_off() {
    let (port, _reserved) = free_ports();
    let managers = [port, port + 1].map(Alertmanager::start);
    let all_have = |dsts: &[&str]| managers.iter().for_each(|it| it.until_firing(dsts));
    let [mut cluster, other] = [(); 2].map(|()| Cluster::fabric(&[]));
    for each in [&cluster, &other] {
        alert_to(each, &[&managers[0].url(), &managers[1].url()]).exits(0);
    }
    other.submit(&null("spine2", 1, "10.1.1.9")).exits(1);
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    all_have(&["10.1.1.9/32", "10.1.2.1/32"]);
    back_up(&cluster);
    cluster.submit(&(delete("spine1", 2, "10.1.2.1") + &null("spine1", 3, "10.1.2.2"))).exits(1);
    cluster.submit(&null("spine1", 4, "10.1.2.3")).exits(1);
    all_have(&["10.1.1.9/32", "10.1.2.2/32", "10.1.2.3/32"]);
    // Stopped, the other cluster can't repeat an alert that is wrongly resolved.
    drop(other);

    restore(&mut cluster, &["log1", "log2", "log3"]);
    // The switches take long enough to page as blind, but the backup's mended fault doesn't.
    let listed = || get(&managers[0].address, "/api/v2/alerts");
    eventually("a blind spot pages", || listed().filter(|it| it.contains("HopcheckBlindSpot")));
    all_have(&["10.1.1.9/32", "10.1.2.2/32", "10.1.2.3/32"]);
    resync_all(&cluster, &null("spine1", 0, "10.1.2.2")).exits(1);
    all_have(&["10.1.1.9/32", "10.1.2.2/32"]);
    cluster.run("alerts", &["--off"], "").exits(0);
    all_have(&["10.1.1.9/32"]);
}

#[needs("prometheus-alertmanager")]
#[test]
fn so_it_has_a_lost_prefix_that_no_disk_knows_of() {
    lose_two_hosts_and_every_disk("0s");
}

#[needs("prometheus-alertmanager")]
#[test]
fn and_an_alert_for_two_then_names_only_the_one_that_stays_lost() {
    lose_two_hosts_and_every_disk("3s");
}

fn lose_two_hosts_and_every_disk(after: &str) {
    let (port, _reserved) = free_ports();
    let (manager, mut cluster) = (Alertmanager::start(port), Cluster::fabric(&[]));
    cluster.run("alerts", &["--webhook", &manager.url(), "--after", after], "").exits(0);
    let mut lost = Vec::new();
    lose_newer_hosts(&cluster, &["10.9.0.1", "10.9.0.2"], |host| {
        lost.push(format!("{host}/32"));
        if after == "0s" {
            manager.until_firing(&Vec::from_iter(lost.iter().map(String::as_str)));
        }
    });
    // They share an alert if the second is lost before the first has paged.
    let are_both = |firing: &Vec<String>| firing.join(", ") == "10.9.0.1/32, 10.9.0.2/32";
    eventually("just those two fire", || manager.firing().filter(are_both));
    restore(&mut cluster, &["log1", "log2", "log3"]);
    resync_with(&cluster, "10.9.0.2");
    manager.until_firing(&["10.9.0.1/32"]);
}

/// What a proxy in front of an Alertmanager does wrong.
#[derive(Default)]
struct Outages {
    is_down: AtomicBool,
    refuses_a_listing: AtomicBool,
}

/// Returns its URL.
fn proxy_to(manager: &Alertmanager, outages: Arc<Outages>) -> String {
    let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), manager.address.clone());
    let url = format!("http://{}/api/v2/alerts", listener.local_addr().unwrap());
    let relay = move |mut client: TcpStream| -> std::io::Result<()> {
        let (mut request, mut head) = (BufReader::new(client.try_clone()?), String::new());
        while request.read_line(&mut head)? > "\r\n".len() {}
        if outages.is_down.load(Ordering::SeqCst) {
            return Ok(());
        }
        if head.starts_with("GET") && outages.refuses_a_listing.swap(false, Ordering::SeqCst) {
            return client.write_all(b"HTTP/1.1 429 Busy\r\ncontent-length: 0\r\n\r\n");
        }
        let mut server = TcpStream::connect(&address)?;
        server.write_all(head.as_bytes())?;
        let mut answer = server.try_clone()?;
        std::thread::spawn(move || std::io::copy(&mut answer, &mut client));
        std::io::copy(&mut request, &mut server)?;
        server.shutdown(Shutdown::Both)
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = relay(it)));
    url
}

#[needs("prometheus-alertmanager")]
#[test]
fn an_end_that_the_backup_owes_leaves_a_newer_alert_with_its_labels_firing() {
    restore_a_backup_that_owes_an_end(false);
}

#[needs("prometheus-alertmanager")]
#[test]
fn and_so_it_does_if_the_first_listing_is_refused() {
    restore_a_backup_that_owes_an_end(true);
}

fn restore_a_backup_that_owes_an_end(is_refused: bool) {
    let ((port, _reserved), outages) = (free_ports(), Arc::new(Outages::default()));
    let (manager, mut cluster) = (Alertmanager::start(port), Cluster::fabric(&[]));
    alert_to(&cluster, &[&proxy_to(&manager, outages.clone())]).exits(0);
    let aggregates =
        |seq| ["tor1", "tor2", "spine1", "spine2"].map(|it| null(it, seq, "10.9.0.0/16"));
    cluster.submit(&aggregates(1).concat()).exits(0);
    let lose = |seq, host: &str| {
        let add = change("tor2", seq, &[route(host, &["h"])]);
        cluster.submit(&(add + &delete("tor2", seq + 1, host))).exits(1);
        manager.until_firing(&[&format!("{host}/32")]);
    };
    lose(2, "10.9.0.1");
    until_metric(&cluster, "cluster_unsent_alerts", 0.0);
    outages.is_down.store(true, Ordering::SeqCst);
    waive_black_hole(&cluster, "10.9.0.1");
    until_metric(&cluster, "cluster_unsent_alerts", 1.0);
    back_up(&cluster);
    outages.is_down.store(false, Ordering::SeqCst);
    manager.until_firing(&[]);
    lose(4, "10.9.0.2");
    // This one ends once the restored cluster has judged all that it was told of.
    cluster.submit(&null("spine1", 2, "10.1.2.1")).exits(1);
    manager.until_firing(&["10.1.2.1/32", "10.9.0.2/32"]);

    outages.refuses_a_listing.store(is_refused, Ordering::SeqCst);
    restore(&mut cluster, &["log1", "log2", "log3"]);
    resync_all(&cluster, &aggregates(0).concat()).exits(0);
    manager.until_firing(&["10.9.0.2/32"]);
    assert!(!outages.refuses_a_listing.load(Ordering::SeqCst));
}

#[needs("prometheus-alertmanager")]
#[test]
fn an_alert_that_a_late_post_revives_is_ended_again() {
    let (port, _reserved) = free_ports();
    let (manager, cluster) = (Alertmanager::start(port), Cluster::fabric(&[]));
    alert_to(&cluster, &[&manager.url()]).exits(0);
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    manager.until_firing(&["10.1.2.1/32"]);
    let late = get(&manager.address, "/api/v2/alerts").unwrap();
    cluster.submit(&delete("spine1", 2, "10.1.2.1")).exits(0);
    manager.until_firing(&[]);
    // A webhook that is set anew is told of no earlier end, as after a quarter of an hour.
    cluster.run("alerts", &["--off"], "").exits(0);
    alert_to(&cluster, &[&manager.url()]).exits(0);
    let (mut socket, length) = (TcpStream::connect(&manager.address).unwrap(), late.len());
    let head = format!("Content-Type: application/json\r\nContent-Length: {length}");
    write!(socket, "POST /api/v2/alerts HTTP/1.0\r\n{head}\r\n\r\n{late}").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(" 200 "), "{answer}");
    cluster.submit(&null("spine1", 3, "10.1.2.2")).exits(1);
    manager.until_firing(&["10.1.2.2/32"]);
}

/// Stands in for an Alertmanager with `--alerts.per-alertname-limit=1`, which Debian's lacks: it drops what
/// has no room, and answers 200. Returns its URL, and the `HopcheckFault` that it has.
fn alertmanager_with_room_for_one() -> (String, Arc<Mutex<Option<Value>>>) {
    let (listener, kept) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(None)));
    let (url, own) =
        (format!("http://{}/api/v2/alerts", listener.local_addr().unwrap()), kept.clone());
    let serve = move |mut client: TcpStream| -> std::io::Result<()> {
        let (mut request, mut head) = (BufReader::new(client.try_clone()?), String::new());
        while request.read_line(&mut head)? > "\r\n".len() {}
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        request.read_exact(&mut body)?;
        let mut kept = own.lock().unwrap();
        let posted: Vec<Value> = serde_json::from_slice(&body).unwrap_or_default();
        for alert in posted.into_iter().filter(|it| it["labels"]["alertname"] == "HopcheckFault") {
            if kept.as_ref().is_none_or(|it: &Value| it["labels"] == alert["labels"]) {
                let ends = humantime::parse_rfc3339(alert["endsAt"].as_str().unwrap()).unwrap();
                *kept = (ends > std::time::SystemTime::now()).then_some(alert);
            }
        }
        let listed = Value::from_iter(kept.clone()).to_string();
        let head = format!("connection: close\r\ncontent-length: {}", listed.len());
        write!(client, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{listed}")
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = serve(it)));
    (url, kept)
}

#[test]
fn at_an_alertmanagers_limit_a_warning_gives_way_and_the_webhook_shows_as_failing() {
    let (cluster, (url, kept)) = (Cluster::fabric(&[]), alertmanager_with_room_for_one());
    let until_it_has = |severity: &str| {
        eventually(&format!("it has a {severity} alert"), || {
            kept.lock().unwrap().clone().filter(|it| it["labels"]["severity"] == severity)
        })
    };
    alert_to(&cluster, &[&url]).exits(0);
    cluster.submit(&change("tor1", 1, &[route("10.7.0.0/24", &["undeclared"])])).exits(1);
    let warning = until_it_has("warning");
    cluster.submit(&null("spine1", 1, "10.1.2.1")).exits(1);
    until_it_has("critical");
    until_failing(&cluster, "per-alertname-limit");
    until_metric(&cluster, "cluster_failing_webhooks", 1.0);
    cluster.submit(&delete("spine1", 2, "10.1.2.1")).exits(0);
    assert_eq!(until_it_has("warning")["labels"], warning["labels"]);
    until_metric(&cluster, "cluster_failing_webhooks", 0.0);
}

/// A healthy receiver may answer a probe with 404 too, so only a post can tell.
#[test]
fn a_receiver_is_unproved_until_it_takes_a_post_and_a_trial_shows_a_wrong_path() {
    let cluster = Cluster::fabric(&[]);
    let listen = || TcpListener::bind("127.0.0.1:0").unwrap();
    let (wrong, _) = webhook_that_answers(listen(), Some("404 Not Found"));
    alert_to(&cluster, &[&wrong]).exits(0);
    assert_eq!(cluster.status()["webhooks"][0]["unproved"], true);
    let trial = cluster.run("alerts", &["--test"], "").exits(2).json();
    assert_eq!(trial[0]["failure"], "it answered 404 Not Found");

    let (right, posts) = webhook_that_answers(listen(), Some("200 OK"));
    alert_to(&cluster, &[&right]).exits(0);
    cluster.run("alerts", &["--test"], "").exits(0);
    Pager::new(posts).until("resolved", "HopcheckTest");
    eventually("it is proved", || {
        (cluster.status()["webhooks"][0]["unproved"] == false).then_some(())
    });
}

#[needs("promtool")]
#[test]
fn the_shipped_rules_page_for_a_dead_cluster_beside_a_live_one() {
    let cases = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus/alerts.test.yml");
    let output = Command::new("promtool").args(["test", "rules", cases]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
