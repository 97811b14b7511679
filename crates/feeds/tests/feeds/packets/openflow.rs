//! Two Open vSwitch bridges in userspace, with one link between them, and random flows and groups.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use hopcheck_feeds::Format;
use hopcheck_needs::needs;

use super::namespace::{Hosts, Namespace, edge_port};
use super::probe::{self, Probe, SENTINEL};
use super::{Draw, PATIENCE, Sightings, Tally, seeds};
use crate::{Model, folder};

/// Each with its ports, which are numbered from 1. The fourth is on the link, and the fifth is down.
const SWITCHES: [(&str, [&str; 5]); 2] =
    [("s1", ["a1", "a2", "a3", "a4", "a5"]), ("s2", ["b1", "b2", "b3", "b4", "b5"])];
const PROBES: u32 = 300;
/// A switch reads its ports through a small buffer.
const BURST: u32 = 30;

struct Lab {
    dir: tempfile::TempDir,
    switches: Namespace,
    hosts: Hosts,
    daemons: Vec<Child>,
    _outside: Namespace,
}

impl Lab {
    fn start() -> Lab {
        let (dir, switches, outside) =
            (tempfile::tempdir().unwrap(), Namespace::new(), Namespace::new());
        for namespace in [&switches, &outside] {
            namespace.sh("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
        }
        switches
            .sh("ip link add name a4 type veth peer name b4; ip link set a4 up; ip link set b4 up");
        for (switch, ports) in SWITCHES {
            switches.sh(&edge_port(&outside, switch, ports[4]));
            for port in &ports[..3] {
                switches
                    .sh(&(edge_port(&outside, switch, port) + &format!("ip link set {port} up")));
                outside.sh(&format!("ip link set {switch}-{port} up"));
            }
        }
        switches.await_links(&["a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4"]);
        let mut lab = Lab {
            dir,
            switches,
            hosts: Hosts::new(&outside),
            daemons: Vec::new(),
            _outside: outside,
        };
        lab.sh("ovsdb-tool create");
        lab.spawn("ovsdb-server --remote=punix:$OVS_RUNDIR/db.sock");
        lab.sh("for i in $(seq 3000); do [ -S db.sock ] && break; sleep 0.01; done; ovs-vsctl --no-wait init");
        lab.spawn("ovs-vswitchd --pidfile --disable-system");
        for (switch, ports) in SWITCHES {
            let add = |(port, number)| {
                format!(
                    " -- add-port {switch} {port} -- set interface {port} ofport_request={number}"
                )
            };
            let ports = String::from_iter(ports.iter().zip(1..).map(add));
            lab.sh(&format!("ovs-vsctl --timeout=60 add-br {switch} -- set bridge {switch} datapath_type=netdev fail_mode=secure {ports}"));
        }
        lab
    }

    fn in_its_folder(&self, script: &str) -> String {
        let dir = self.dir.path().display();
        format!(
            "cd {dir}; export OVS_RUNDIR={dir} OVS_DBDIR={dir} OVS_LOGDIR={dir} OVS_SYSCONFDIR={dir}\n{script}"
        )
    }

    fn sh(&self, script: &str) -> String {
        self.switches.sh(&self.in_its_folder(script))
    }

    fn spawn(&mut self, daemon: &str) {
        let script = self.in_its_folder(&format!("exec {daemon}"));
        let start = || {
            Command::new("sh")
                .args(["-c", &script])
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap()
        };
        self.daemons.push(self.switches.within(start));
    }

    /// A frame from each edge port crosses both switches, and so comes after all that were sent before it.
    fn flush(&self, next_id: &mut u32, seen: &mut Sightings) {
        let first = *next_id;
        for (switch, port) in SWITCHES
            .iter()
            .flat_map(|(switch, ports)| ports[..3].iter().map(move |it| (switch, it)))
        {
            self.hosts.send(
                &format!("{switch}:{port}"),
                &probe::frame(SENTINEL, &[&[0; 20][..], &probe::payload(*next_id)].concat()),
            );
            *next_id += 1;
        }
        let deadline = Instant::now() + 6 * PATIENCE;
        while !(first..*next_id).all(|id| seen.contains_key(&id)) {
            assert!(Instant::now() < deadline, "the switches forward nothing");
            std::thread::sleep(Duration::from_millis(1));
            self.hosts.look(seen);
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        for daemon in self.daemons.iter_mut().rev() {
            _ = daemon.kill().and_then(|()| daemon.wait());
        }
    }
}

fn group(draw: &mut Draw, id: usize, selects: bool) -> String {
    let port = "<1|2|3|4|4|5>";
    let kind = draw.fill(if selects { "<select|select|ff|all>" } else { "<ff|all|indirect>" });
    let bucket = |draw: &mut Draw| {
        let port = draw.fill(port);
        let head = match kind.as_str() {
            "select" => format!("<|weight:0,|weight:5,><|watch_port:{port},>"),
            "ff" => format!("watch_port:{port},"),
            _ => String::new(),
        };
        let other = if id > 1 { "group:1" } else { "drop" };
        draw.fill(&format!(",bucket={head}actions=<output:{port}|output:{port}|output:{port}|dec_ttl,output:{port}|{other}>"))
    };
    let buckets = String::from_iter(
        (0..if kind == "indirect" { 1 } else { 1 + draw.below(3) }).map(|_| bucket(draw)),
    );
    format!("group_id={id},type={kind}{buckets}")
}

fn flow(draw: &mut Draw, table: usize) -> String {
    let is_v6 = draw.chance(0.35);
    let ((six, ip, field), address) =
        (if is_v6 { ("6", "ipv6", "ipv6") } else { ("", "ip", "nw") }, draw.address(is_v6));
    let mut words = vec![format!(
        "<{ip}|{ip}|{ip}|<tcp|udp>{six}<|,tp_dst=<22|53|0x50/0xfff0>|,tp_src=0x8000/0x8000>>"
    )];
    for (share, word) in [
        (0.5, format!("{field}_dst={}", draw.prefix(is_v6))),
        (0.2, format!("{field}_src={}", draw.prefix(is_v6))),
        (0.2, "in_port=<1|2|4>".into()),
        (
            if table > 0 { 0.3 } else { 0.0 },
            "<reg0=<0|1>|reg1=2/2|xreg0=0x100000000/0x100000000|metadata=1>".into(),
        ),
        (0.06, "<ip_dscp=46|ct_state=<-trk|+trk>|ip_dscp=0>".into()),
        (0.02, "<dl_src=02:00:00:00:00:02|nw_ttl=16|vlan_tci=0>".into()),
    ] {
        words.extend(draw.chance(share).then_some(word));
    }
    let later = format!("<{}|{}>", table + 1, 3);
    let write = format!(
        "<||||load:1TOreg0[],|set_field:2/2TOreg1,|load:1TONXM_NX_REG1[1],|set_field:1TOmetadata,|move:reg1[1]TOreg0[0],|move:reg0[0..1]TOmetadata[0..1],|set_field:{address}TO{field}_<dst|src>,|mod_nw_tos:184,|dec_ttl,|mod_dl_src:02:00:00:00:00:09,>"
    );
    let last = match draw.below(40) {
        0..14 if table < 3 => format!("<goto_table:{later}|resubmit(,{later})>"),
        14..17 if table < 3 => format!("resubmit(,{later}),<output:3|resubmit(,3)|exit>"),
        17..21 => "group:<1|2|3>".into(),
        21..24 => {
            return format!(
                "table={table},priority={},{},actions=drop",
                1 + draw.below(60),
                draw.fill(&words.join(","))
            );
        }
        24 => "<CONTROLLER:99|in_port|output:1,mod_nw_tos:16,output:4>".into(),
        25..27 => "output:<1|2>,output:<3|4>".into(),
        _ => "output:<1|2|3|4|4|4|5>".into(),
    };
    let priority = 1 + draw.below(60);
    draw.fill(&format!(
        "table={table},priority={priority},{},actions={write}{last}",
        words.join(",")
    ))
    .replace("TO", "->")
}

fn flows(draw: &mut Draw) -> Vec<String> {
    let mut all =
        Vec::from_iter([0, 0, 0, 1, 2].repeat(4).into_iter().map(|table| flow(draw, table)));
    for table in 0..3 {
        let miss = format!(
            "table={table},priority=0,actions=<drop|goto_table:3|goto_table:3|resubmit(,{})|CONTROLLER:99>",
            table + 1
        );
        all.extend(draw.chance(0.7).then(|| draw.fill(&miss)));
    }
    // The last table is a longest-prefix match.
    for is_v6 in [false, true].repeat(6) {
        let prefix = draw.prefix(is_v6);
        let (length, field) =
            (prefix.split('/').nth(1).unwrap(), if is_v6 { "ipv6,ipv6_dst" } else { "ip,nw_dst" });
        all.push(draw.fill(&format!("table=3,priority={length},{field}={prefix},actions=<output:<1|2|3|4|4>|output:<1|2|3|4|5>|group:<1|2|3>>")));
    }
    all.push(format!("priority=65535,dl_type={SENTINEL},in_port=4,actions=output:1"));
    all.push(format!("priority=65534,dl_type={SENTINEL},actions=output:4"));
    all
}

fn try_seed(lab: &Lab, seed: u64, next_id: &mut u32, tally: &mut Tally) {
    let draw = &mut Draw::new(seed);
    let (selects, mut files) = (
        draw.chance(0.5),
        vec![("cabling.json".to_owned(), r#"{"links": [["s1", "a4", "s2", "b4"]]}"#.to_owned())],
    );
    for (switch, _) in SWITCHES {
        let ofctl = |command: &str| format!("ovs-ofctl -O OpenFlow15 {command} {switch}");
        let groups = String::from_iter(
            (1..=3).map(|id| format!("{} '{}'\n", ofctl("add-group"), group(draw, id, selects))),
        );
        std::fs::write(lab.dir.path().join("flows"), flows(draw).join("\n")).unwrap();
        lab.sh(&format!(
            "{}; {}\n{groups}{} flows",
            ofctl("del-flows"),
            ofctl("del-groups"),
            ofctl("add-flows")
        ));
        let options = draw.fill("-O <OpenFlow13|OpenFlow15|OpenFlow13 --names>");
        for (name, command) in
            [("flows", "dump-flows"), ("groups", "dump-groups"), ("ports", "dump-ports-desc")]
        {
            files.push((
                format!("{switch}.{name}.txt"),
                lab.sh(&format!("ovs-ofctl {options} {command} {switch}")),
            ));
        }
    }
    lab.sh("ovs-appctl revalidator/wait; ovs-appctl revalidator/purge");
    let dumps = folder(&files);
    let model = Model::of_folder(Format::Ovs, dumps.path()).unwrap();
    let (mut probes, mut seen) = (Vec::new(), Sightings::new());
    for number in 1..=PROBES {
        let (switch, ports) = draw.one_of(&SWITCHES);
        let port = draw.one_of(&ports[..3]);
        let probe = Probe { id: *next_id, ..Probe::draw(draw, number, switch, port) };
        lab.hosts.send(&format!("{switch}:{port}"), &probe.frame());
        probes.push(probe);
        *next_id += 1;
        if number % BURST == 0 {
            lab.flush(next_id, &mut seen);
        }
    }
    if let Err(disagreement) =
        tally.judge(&model, &probes, !selects, seen, |seen| lab.hosts.look(seen))
    {
        panic!("seed {seed}, dumped in {}: {disagreement}", dumps.keep().display());
    }
}

#[needs("root", "ip", "ovs-vswitchd", "/dev/net/tun")]
#[test]
fn open_vswitch_sends_each_packet_where_the_model_does() {
    let (lab, mut tally, mut next_id) = (Lab::start(), Tally::default(), 0);
    seeds(8).for_each(|seed| try_seed(&lab, seed, &mut next_id, &mut tally));
    tally.report("Open vSwitch");
}
