//! Which of a switch's interfaces is which port.

use hopcheck_proxy::gnmi::Notification;
use hopcheck_proxy::p4::UpdateKind::Modify;
use serde_json::json;
use tonic::Code;

use super::lab::Lab;
use super::sai::{self, route};
use super::{ENFORCE, RACK2, TOR1};

#[test]
fn a_port_has_its_state_from_the_edit_that_adds_it() {
    let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
    let controller = lab.program(ENFORCE);
    lab.switches.publish(Notification::of_port("new", false));
    for is_up in [false, true] {
        lab.switches.publish(Notification::of_port("up2", is_up));
        lab.agrees_on(TOR1, "the news after that", |it| it.down.contains("up2") != is_up);
    }
    controller.insert(TOR1, sai::port("new"));
    let link = |port| {
        let edit = json!({"edits": [{"op": "add_link", "link": ["tor1", port, "spine1", port]}]});
        lab.cluster.run("edit", &["-"], &edit.to_string()).exits(0);
    };
    link("new");
    assert_eq!(
        controller.codes(TOR1, &[(Modify, route(RACK2, "new"))]),
        [Code::FailedPrecondition]
    );

    link("untold");
    lab.agrees_on(TOR1, "a port in doubt", |it| it.unmodelled.len() == 2);
}

#[test]
fn an_interface_that_came_up_while_no_proxy_ran_is_up() {
    let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
    lab.switches.publish(Notification::of_port("spare", false));
    lab.start_proxy("");
    lab.agrees_on(TOR1, "a port down", |it| !it.down.is_empty());
    (lab.proxy, lab.power) = (None, None);
    lab.switches.publish(Notification::of_port("spare", true));
    lab.start_proxy("");
    lab.agrees_on(TOR1, "all in doubt", |it| it.unmodelled.len() == 3);
    lab.power_on();
    lab.agrees_on(TOR1, "no port down", |it| it.down.is_empty() && it.unmodelled.is_empty());
}

#[test]
fn an_interface_is_not_the_port_of_its_name_if_another_is_listed_as_that() {
    let mut lab = Lab::with_gnmi(&["up1", "up2", "h", "t1", "t2"]);
    lab.own_settings = "ports = { Ethernet1 = 'up1', 2 = 'up2' }";
    lab.switches.publish(Notification::of_port("Ethernet1", false));
    lab.start_proxy("");
    lab.agrees_on(TOR1, "up1 down", |it| it.down.iter().eq(["up1"]) && it.unmodelled.is_empty());
}
