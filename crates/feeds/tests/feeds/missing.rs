//! Dumps that a switch lacks, and what no dump can show.

use hopcheck_feeds::{Format, import};

use crate::kernel::{INTERFACES, ROUTES, router};
use crate::tunnels::overlay;
use crate::{Model, folder_of_just};

/// Two routers with nothing between them, of which `r` has one more dump.
fn pair(more: (&str, &str), for_both: bool) -> Model {
    let mut files = Vec::new();
    for switch in ["r", "s"] {
        let own = [("interfaces.txt", INTERFACES), ("routes.txt", ROUTES)].into_iter();
        let own = own.chain((switch == "r" || for_both).then_some(more));
        let subnets = if switch == "r" { "10." } else { "11." };
        files.extend(own.map(|it| (format!("{switch}/{}", it.0), it.1.replace("10.", subnets))));
    }
    Model::of_folder(Format::Linux, folder_of_just(&files).path()).unwrap()
}

#[test]
fn a_dump_that_only_other_switches_have_casts_doubt_on_what_it_could_hold() {
    let (out, unknown) = ("delivered s:wan", "unknown");
    for (dump, v4) in [
        (("nft.json", r#"{"nftables": []}"#), unknown),
        (("xfrm.txt", ""), unknown),
        (("ipvs.txt", ""), unknown),
        (("iptables-legacy.txt", ""), unknown),
        (("ip6tables-legacy.txt", ""), out),
        (("rules6.txt", "0: from all lookup local\n32766: from all lookup main"), out),
        (("fdb.json", "[]"), out),
        (("ebtables-legacy.txt", ""), out),
    ] {
        println!("{dump:?}");
        pair(dump, false)
            .expect(&[("s:lan 192.0.2.1", v4), ("r:lan 192.0.2.1", "delivered r:wan")]);
        pair(dump, true).expect(&[("s:lan 192.0.2.1", out)]);
    }
}

#[test]
fn so_does_one_that_only_another_folder_has() {
    let files = [("r/interfaces.txt", INTERFACES), ("r/routes.txt", ROUTES), ("r/xfrm.txt", "")];
    let [without, with] = [&files[..2], &files].map(folder_of_just);
    Model::of(import(Format::Linux, &[without.path(), with.path()]).unwrap())
        .expect(&[("r:lan 192.0.2.1", "unknown")]);
}

#[test]
fn a_dump_that_no_switch_has_is_taken_to_list_nothing() {
    let model = router("", &[]);
    model.expect(&[("r:lan 192.0.2.1", "delivered r:wan")]);
    assert!(
        model.import.notes.contains("these switches have no nft.json, so they filter nothing: r")
    );
}

/// Its dumps are those of a subnet that was never announced.
#[test]
fn a_subnet_that_has_been_withdrawn_everywhere_is_taken_to_be_local() {
    let model = overlay(["a/routes.txt", "10.9.2.0/24", "10.9.3.0/24"], &[]);
    let mut local = model.import.base.values().flat_map(|it| it.local.keys());
    assert!(local.any(|it| it == "default 10.9.2.0/24"));
    assert!(
        model.import.notes.iter().any(|it| it.contains("no other") && it.contains("10.9.2.0/24"))
    );
}
