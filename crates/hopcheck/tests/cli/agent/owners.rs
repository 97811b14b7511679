//! A switch has one agent, on its own router.

use super::pair::{H2, Pair};
use crate::harness::{eventually, hopcheck};
use hopcheck_needs::needs;
use nix::sys::signal::Signal;

/// Starts an agent for r1 on this router.
fn start(pair: &mut Pair, router: &str, name: &str, flags: &[&str]) {
    let mut agent = pair.command(router, hopcheck().get_program().to_str().unwrap());
    agent.args(["agent", "--switch", "r1", "--server", &pair.cluster.server]).args(flags);
    pair.spawn(router, name, agent);
}

/// Waits until one of these agents has failed. Returns its name, and what it said.
fn until_failed(pair: &mut Pair, router: &str, names: &[&'static str]) -> (&'static str, String) {
    let (name, code) = eventually("an agent ends", || {
        names.iter().find_map(|&name| Some((name, pair.exit_code(router, name)?)))
    });
    assert_eq!(code, 2);
    (name, std::fs::read_to_string(pair.path(router, &format!("{name}.err"))).unwrap())
}

/// The one that is left must follow the router, and be believed.
fn assert_followed(pair: &Pair) {
    pair.until_traced(H2, "delivered");
    pair.sh("r1", "ip route replace blackhole 10.1.2.0/24");
    pair.until_traced(H2, "discard");
}

#[needs("root", "nft", "ping")]
#[test]
fn an_agent_on_another_router_is_turned_away_although_the_true_one_is_stopped() {
    let mut pair = Pair::imported("");
    start(&mut pair, "r2", "wrong", &[]);
    let (_, said) = until_failed(&mut pair, "r2", &["wrong"]);
    assert!(said.contains(r#"has the addresses of "r2", not those of "r1""#), "{said}");
    assert_eq!(pair.seq(), 0);
    pair.start_agent(&[]);
    assert_followed(&pair);
}

#[needs("root", "nft", "ping")]
#[test]
fn a_router_that_was_renumbered_unseen_starts_when_it_is_said_to_be() {
    let mut pair = Pair::imported("");
    pair.sh("r1", "for it in host up1 up2; do ip addr flush dev $it scope global; done; ip addr add 10.7.0.1/24 dev host");
    start(&mut pair, "r1", "doubtful", &[]);
    let (_, said) = until_failed(&mut pair, "r1", &["doubtful"]);
    assert!(said.contains("none of the addresses") && said.contains("--renumbered"), "{said}");
    pair.start_agent(&["--renumbered"]);
    pair.until_traced(H2, "no_route");
}

#[needs("root", "nft", "ping")]
#[test]
fn of_two_agents_that_start_together_one_stays() {
    let mut pair = Pair::imported("");
    let names = ["first", "second"];
    names.iter().for_each(|name| start(&mut pair, "r1", name, &["--compare-every-s", "1"]));
    let (loser, said) = until_failed(&mut pair, "r1", &names);
    assert!(said.contains(r#"another agent is reporting for "r1""#), "{said}");
    assert_followed(&pair);
    assert!(names.iter().all(|&it| it == loser || pair.exit_code("r1", it).is_none()));
}

fn replaced_while_paused() -> Pair {
    let mut pair = Pair::imported("");
    pair.start_agent(&[]);
    pair.signal("r1", "agent", Signal::SIGSTOP);
    start(&mut pair, "r1", "successor", &[]);
    eventually("the successor has reported", || {
        let said = std::fs::read_to_string(pair.path("r1", "successor.out")).unwrap();
        (said.lines().count() >= 3).then_some(())
    });
    pair
}

#[needs("root", "nft", "ping")]
#[test]
fn an_agent_that_was_replaced_while_it_was_paused_ends_and_speaks_for_nobody() {
    let mut pair = replaced_while_paused();
    pair.kill("r1", "successor");
    eventually("r1 has been stale for a while", || {
        pair.cluster.status()["stale"][0]["behind_us"].as_i64().filter(|&it| it > 2_000_000)
    });
    pair.signal("r1", "agent", Signal::SIGCONT);
    eventually("the first agent ends", || {
        assert!(pair.is_blind(), "its progress reports were believed");
        pair.exit_code("r1", "agent")
    });
    let (_, said) = until_failed(&mut pair, "r1", &["agent"]);
    assert!(said.contains("took it over"), "{said}");
    pair.start_agent(&[]);
    assert_followed(&pair);
}

#[needs("root", "nft", "ping")]
#[test]
fn a_replaced_agent_ends_although_its_successors_changes_are_too_many_to_read() {
    let mut pair = replaced_while_paused();
    let before = pair.seq();
    while pair.seq() - before <= 10_000 {
        pair.batch(&"route add blackhole 10.9.0.0/16\nroute del 10.9.0.0/16\n".repeat(510));
        pair.until_all_is_reported();
    }
    pair.signal("r1", "agent", Signal::SIGCONT);
    let (loser, said) = until_failed(&mut pair, "r1", &["agent", "successor"]);
    assert_eq!(loser, "agent");
    assert!(said.contains("the agent on ") && said.contains("took it over"), "{said}");
    assert_followed(&pair);
    assert_eq!(pair.exit_code("r1", "successor"), None);
}

/// An owner that is kept off the processor for a second is rightly replaced. Its successor is then
/// the one that must keep the switch.
#[needs("root", "nft", "ping")]
#[test]
fn a_second_agent_on_the_same_router_is_turned_away_while_the_first_reports() {
    let mut pair = Pair::imported("");
    pair.start_agent(&[]);
    let mut owner = "agent";
    for newcomer in ["second", "third", "fourth", "fifth", "sixth", "seventh", "eighth"] {
        start(&mut pair, "r1", newcomer, &[]);
        let (loser, said) = until_failed(&mut pair, "r1", &[owner, newcomer]);
        if loser == newcomer {
            assert!(said.contains(r#"another agent is reporting for "r1"; check"#), "{said}");
            assert_followed(&pair);
            return assert_eq!(pair.exit_code("r1", owner), None);
        }
        owner = newcomer;
    }
    panic!("every newcomer took the switch from an agent that was reporting");
}
