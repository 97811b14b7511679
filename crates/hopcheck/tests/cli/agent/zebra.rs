//! Routes from zebra count only once it has sent them all. The test plays zebra, so that it sets the pace.

use super::pair::{H2, Pair};
use crate::harness::eventually;
use hopcheck_needs::needs;
use nix::sys::signal::Signal;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const ADDRESS: &str = "127.0.0.1:2620";

fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat()
}

fn frame(kind: u16, payload: &[u8]) -> Vec<u8> {
    let length = 16 + payload.len() as u16;
    let header = [&u32::from(length).to_ne_bytes()[..], &kind.to_ne_bytes(), &[0; 10]].concat();
    [&[1, 1], &(4 + length).to_be_bytes(), &header[..], payload].concat()
}

/// For a /24 in the main table.
fn route(dst: Ipv4Addr, next_hop: u32) -> Vec<u8> {
    let header = vec![2, 24, 0, 0, 254, 186, 0, 1, 0, 0, 0, 0];
    frame(
        24,
        &[header, attribute(1, &dst.octets()), attribute(30, &next_hop.to_ne_bytes())].concat(),
    )
}

fn next_hop(id: u32, attributes: &[Vec<u8>]) -> Vec<u8> {
    frame(
        104,
        &[vec![2, 0, 0, 0, 0, 0, 0, 0], attribute(1, &id.to_ne_bytes()), attributes.concat()]
            .concat(),
    )
}

fn to_r2(pair: &Pair, id: u32) -> Vec<u8> {
    let index: u32 = pair.sh("r1", "cat /sys/class/net/up1/ifindex").trim().parse().unwrap();
    next_hop(id, &[attribute(5, &index.to_ne_bytes()), attribute(6, &[10, 2, 1, 2])])
}

fn to_h2(next_hop: u32) -> Vec<u8> {
    route(Ipv4Addr::new(10, 1, 2, 0), next_hop)
}

/// What the test answers on zebra's socket for commands.
#[derive(Default)]
struct Console {
    is_stalled: AtomicBool,
    /// Each answer then counts another full buffer.
    is_resting: AtomicBool,
    questions: AtomicU64,
}

impl Console {
    fn serve(&self, stream: &UnixStream, hits: &mut u64) -> std::io::Result<()> {
        for command in BufReader::new(stream).split(0) {
            let is_question = command? == b"show fpm counters json";
            self.questions.fetch_add(is_question.into(), Relaxed);
            *hits += u64::from(is_question && self.is_resting.load(Relaxed));
            let output =
                if is_question { format!(r#"{{"buffer-full-hits": {hits}}}"#) } else { "".into() };
            if !(is_question && self.is_stalled.load(Relaxed)) {
                { stream }.write_all(&[output.as_bytes(), &[0; 4]].concat())?;
            }
        }
        Ok(())
    }
}

fn started() -> Pair {
    started_beside(Arc::default())
}

fn started_beside(console: Arc<Console>) -> Pair {
    let mut pair = Pair::imported("");
    let path = pair.path("r1", "zebra.vty");
    let (listener, mut hits) = (UnixListener::bind(&path).unwrap(), 0);
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| _ = console.serve(&it, &mut hits))
    });
    start_agent(&mut pair, &path);
    pair
}

fn start_agent(pair: &mut Pair, vty: &str) {
    let mut agent = pair.agent("r1", &pair.cluster);
    agent.args(["--fpm", ADDRESS, "--fpm-vty", vty]);
    pair.spawn("r1", "agent", agent);
}

fn connect(pair: &Pair) -> TcpStream {
    eventually("the agent listens", || pair.within("r1", || TcpStream::connect(ADDRESS).ok()))
}

fn until_resynced(pair: &Pair) {
    let all = || pair.cluster.run("history", &["--switch", "r1"], "").json();
    eventually("it has resynced", || all().into_iter().find(|it| it["ops"][0]["op"] == "clear"));
}

#[needs("root", "nft", "ping")]
#[test]
fn the_recorded_routes_stay_under_a_rule_until_zebra_has_sent_all_of_its_own() {
    let pair = started();
    eventually("the rule is set", || pair.shown().contains("set_unmodelled").then_some(()));
    assert!(pair.shown().contains("10.1.2.0/24"));
    let mut zebra = connect(&pair);
    zebra.write_all(&to_r2(&pair, 1)).unwrap();
    let filler = |it: u32| route(Ipv4Addr::from(100 << 24 | it << 8), 1);
    zebra.write_all(&Vec::from_iter((0..1000).flat_map(filler))).unwrap();
    // As long as zebra rests when its buffer is full.
    std::thread::sleep(Duration::from_secs(1));
    zebra.write_all(&to_h2(1)).unwrap();
    // From then on it is never quiet.
    let (_churning, ended) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        while ended
            .recv_timeout(Duration::from_millis(5))
            .is_err_and(|it| it == std::sync::mpsc::RecvTimeoutError::Timeout)
        {
            _ = zebra.write_all(&filler(0));
        }
    });
    pair.until_traced(H2, "delivered");
    let lost = pair.cluster.run("history", &["--prefix", "10.1.2.0/24", "--exact"], "").exits(0);
    assert_eq!(lost.json().len(), 1, "only the resync writes it");
    assert!(lost.stdout.contains(r#""clear""#));
}

#[needs("root", "nft", "ping")]
#[test]
fn a_zebra_that_stalls_has_not_sent_all_while_the_kernel_has_more_of_its_routes() {
    let pair = started();
    pair.batch("route replace 10.1.2.0/24 via 10.2.1.2 proto bgp");
    let mut zebra = connect(&pair);
    zebra.write_all(&to_r2(&pair, 1)).unwrap();
    // The stall. A slow machine can only make this test ask less.
    std::thread::sleep(Duration::from_secs(5));
    zebra.write_all(&to_h2(1)).unwrap();
    until_resynced(&pair);
    pair.until_traced(H2, "delivered");
    let lost = pair.cluster.run("history", &["--prefix", "10.1.2.0/24", "--exact"], "").exits(0);
    assert!(
        lost.json().len() == 1 && lost.stdout.contains(r#""clear""#),
        "only the resync writes it"
    );
}

#[needs("root", "nft", "ping", "python3")]
#[test]
fn a_zebra_that_is_stopped_has_not_sent_all_although_it_has_no_route_in_the_kernel() {
    const ZEBRA: &str = "import os, signal, socket, sys
stream = socket.create_connection(('127.0.0.1', 2620))
stream.sendall(open(sys.argv[1], 'rb').read())
os.kill(os.getpid(), signal.SIGSTOP)
stream.sendall(open(sys.argv[2], 'rb').read())
signal.pause()";
    let mut pair = started();
    eventually("the rule is set", || pair.shown().contains("set_unmodelled").then_some(()));
    let mut zebra = pair.command("r1", "python3");
    zebra.args(["-c", ZEBRA]);
    for (name, bytes) in [("first", to_r2(&pair, 1)), ("rest", to_h2(1))] {
        std::fs::write(pair.path("r1", name), bytes).unwrap();
        zebra.arg(pair.path("r1", name));
    }
    pair.spawn("r1", "zebra", zebra);
    eventually("it has stopped", || pair.is_stopped("r1", "zebra").then_some(()));
    // The stall. A slow machine can only make this test ask less.
    std::thread::sleep(Duration::from_secs(7));
    pair.signal("r1", "zebra", Signal::SIGCONT);
    pair.until_traced(H2, "delivered");
    let lost = pair.cluster.run("history", &["--prefix", "10.1.2.0/24", "--exact"], "").exits(0);
    assert!(
        lost.json().len() == 1 && lost.stdout.contains(r#""clear""#),
        "only the resync writes it"
    );
}

#[needs("root", "nft", "ping")]
#[test]
fn a_stall_or_a_rest_is_noticed_although_zebra_sleeps_and_has_no_route_in_the_kernel() {
    for is_stalled in [true, false] {
        let console = Arc::new(Console::default());
        let trouble = if is_stalled { &console.is_stalled } else { &console.is_resting };
        trouble.store(true, Relaxed);
        let pair = started_beside(console.clone());
        let mut zebra = connect(&pair);
        zebra.write_all(&to_r2(&pair, 1)).unwrap();
        // More than it takes to end the doubt.
        eventually("it has asked five times", || {
            assert!(pair.shown().contains("10.1.2.0/24"), "the route counts as lost");
            (console.questions.load(Relaxed) >= 5).then_some(())
        });
        zebra.write_all(&to_h2(1)).unwrap();
        trouble.store(false, Relaxed);
        until_resynced(&pair);
        pair.until_traced(H2, "delivered");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn an_agent_that_cannot_ask_zebra_says_so_and_can_be_told_not_to() {
    let mut pair = Pair::imported("");
    for vty in [&pair.path("r1", "absent"), "none"] {
        start_agent(&mut pair, vty);
        let mut zebra = connect(&pair);
        zebra.write_all(&[to_r2(&pair, 1), to_h2(1)].concat()).unwrap();
        if vty == "none" {
            until_resynced(&pair);
            return pair.until_traced(H2, "delivered");
        }
        eventually("it says what to do", || {
            let log = std::fs::read_to_string(pair.path("r1", "agent.err")).unwrap();
            log.contains("--fpm-vty").then_some(())
        });
        eventually("it doubts them", || pair.shown().contains("zebra's routes").then_some(()));
        pair.stop("r1", "agent");
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_stays_as_it_was_until_its_next_hop_has_come() {
    let pair = started();
    let mut zebra = connect(&pair);
    zebra.write_all(&[to_r2(&pair, 1), to_h2(1)].concat()).unwrap();
    until_resynced(&pair);
    pair.until_traced(H2, "delivered");
    let aggregate = route(Ipv4Addr::new(10, 8, 0, 0), 2);
    zebra.write_all(&[aggregate, to_h2(2)].concat()).unwrap();
    eventually("both wait", || pair.shown().contains("route default 10.1.2.0/24").then_some(()));
    let shown = pair.shown();
    assert!(shown.contains(r#""dst":"10.1.2.0/24","action":{"ports":["up1"]}"#), "{shown}");
    assert!(!shown.contains(r#""dst":"10.8.0.0/24","action""#), "{shown}");
    zebra.write_all(&next_hop(2, &[attribute(4, &[])])).unwrap();
    for dst in [H2, "10.8.0.1"] {
        eventually("it follows", || (pair.traced(dst) == "discard").then_some(()));
    }
}

#[needs("root", "nft", "ping")]
#[test]
fn a_route_is_unmodelled_until_its_next_hops_have_come_and_then_follows_them() {
    let pair = started();
    let mut zebra = connect(&pair);
    let mut send = |bytes: Vec<u8>, end: &str| {
        zebra.write_all(&bytes).unwrap();
        eventually(end, || (pair.traced(H2) == end).then_some(()));
    };
    send(to_h2(1), "unmodelled");
    send(next_hop(1, &[attribute(4, &[])]), "discard");
    send(to_r2(&pair, 1), "delivered");
    let members = [1u32, 0, 2, 0].map(u32::to_ne_bytes).concat();
    send([next_hop(3, &[attribute(2, &members)]), to_h2(3)].concat(), "unmodelled");
    send(to_r2(&pair, 2), "delivered");
}

#[needs("root", "nft", "ping")]
#[test]
fn a_table_that_zebra_does_not_send_on_connecting_is_read_from_the_kernel() {
    let pair = started();
    pair.batch("route add prohibit 10.1.2.0/24 table 100\nrule add from 10.1.1.0/24 lookup 100");
    let mut zebra = connect(&pair);
    zebra.write_all(&[to_r2(&pair, 1), to_h2(1)].concat()).unwrap();
    pair.until_traced(H2, "denied");
    pair.batch("route replace blackhole 10.1.2.0/24 table 100");
    pair.until_traced(H2, "discard");
    pair.batch("route del 10.1.2.0/24 table 100");
    pair.until_traced(H2, "delivered");
}
