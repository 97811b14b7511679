//! A VRF that a switch lacks, and a bridge with no container, are no faults. Their look-alikes are.

use hopcheck_feeds::{Format, import};
use hopcheck_model::{Action, Op, VrfId};

use crate::by_hand::via;
use crate::{Model, folder};

/// A router's further interfaces and routes, and the words after its ports' flags and after its routes.
type Router<'a> = [&'a str; 4];

const PLAIN: Router = [""; 4];
const IN_RED: Router = ["3: red: <UP,LOWER_UP>\n vrf table 7", "", "master red", "table 7"];
const BUSY: Router = [
    "3: docker0: <UP,LOWER_UP>\n bridge\n inet 172.17.0.1/16",
    "172.17.0.0/16 dev docker0",
    "",
    "",
];
const IDLE: Router = ["3: docker0: <UP>\n bridge\n inet 172.17.0.1/16", BUSY[1], "", ""];

/// Two routers that each reach the other's hosts, on the last of these days.
fn pair(days: &[[Router; 2]]) -> Model {
    let dumps = Vec::from_iter(days.iter().map(|routers| {
        let mut files = Vec::new();
        for (own, [interfaces, routes, master, table]) in (1..).zip(routers) {
            let other = 3 - own;
            let interfaces = format!(
                "1: up: <UP,LOWER_UP> {master}\n inet 10.9.0.{own}/30
2: lan: <UP,LOWER_UP> {master}\n inet 10.{own}.0.1/24\n{interfaces}"
            );
            let routes = format!(
                "10.9.0.0/30 dev up {table}\n10.{own}.0.0/24 dev lan {table}
10.{other}.0.0/24 via 10.9.0.{other} dev up {table}\n{routes}"
            );
            files.push((format!("r{own}/interfaces.txt"), interfaces));
            files.push((format!("r{own}/routes.txt"), routes));
        }
        folder(&files)
    }));
    let mut import =
        import(Format::Linux, &Vec::from_iter(dumps.iter().map(|it| it.path()))).unwrap();
    for change in &import.changes {
        change.ops.iter().for_each(|op| import.base.get_mut(&change.switch).unwrap().apply(op));
    }
    Model::of(import)
}

fn faults(days: &[[Router; 2]]) -> usize {
    pair(days).oracle.audit().len()
}

#[test]
fn a_switch_is_no_source_in_a_vrf_that_it_lacks() {
    assert_eq!(faults(&[[PLAIN; 2]]), 0);
    assert_eq!(faults(&[[IN_RED, PLAIN]]), 0);
    assert_eq!(pair(&[[IN_RED, PLAIN]]).oracle.unmodelled_switches(), 0);
}

#[test]
fn that_hides_no_dead_end_no_lost_vrf_and_no_route_by_hand() {
    let astray = pair(&[[IN_RED, PLAIN]]).after_on("r2", &[via("10.1.0.0/24", &["up"])]);
    astray.expect(&[("r2:lan 10.1.0.7", "no_route r1")]);
    pair(&[[IN_RED, PLAIN], [PLAIN; 2]]).expect(&[
        ("r1:lan 10.2.0.7 vrf=red", "no_route r1"),
        ("r1:lan 10.2.0.7", "delivered r2:lan"),
    ]);
    let route = Op::SetRoute {
        vrf: VrfId(1),
        dst: "10.7.0.0/16".parse().unwrap(),
        action: Action::Discard,
    };
    pair(&[[IN_RED, PLAIN]]).after_on("r2", &[route]).expect(&[("r2 10.7.0.1 vrf=red", "unknown")]);
}

#[test]
fn an_idle_bridge_for_containers_is_no_fault() {
    assert_eq!(faults(&[[BUSY, BUSY]]), 0);
    assert_eq!(faults(&[[IDLE, BUSY]]), 0);
    assert_eq!(faults(&[[PLAIN, BUSY], [BUSY, BUSY], [IDLE, BUSY]]), 0);
}

#[test]
fn it_is_one_if_a_switch_has_routed_to_it_or_its_name_may_be_a_lans() {
    let routing = ["", "172.17.0.0/16 via 10.9.0.1 dev up", "", ""];
    assert_ne!(faults(&[[IDLE, routing]]), 0);
    assert_ne!(faults(&[[BUSY, routing], [BUSY, PLAIN]]), 0);
    let lans = [IDLE, BUSY].map(|it| it.map(|it| it.replace("docker0", "br0")));
    assert_ne!(faults(&[lans.each_ref().map(|it| it.each_ref().map(String::as_str))]), 0);
}
