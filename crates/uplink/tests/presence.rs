//! A log node hears the time from whichever node leads.

use std::sync::Arc;
use std::time::Duration;

use hopcheck_net::{Config, Node, Role, Transport};
use hopcheck_uplink::{BEAT, Presence, ToldTime};

#[tokio::test]
async fn even_from_a_leader_that_its_file_lacks() {
    let [(old, theirs, leader), (_, ours, new)] = ["log1", "log4"].map(|name| {
        let node = Node::new(name, Role::Log, "127.0.0.1:0");
        let config = Config::new("one", "network.json", vec![node.clone()]);
        let (transport, presence) =
            (Transport::new(&config, name).unwrap(), Presence::new(&config, &node));
        transport.revocations().mark_complete();
        (node, transport, Arc::new(presence))
    });
    let mut listener = theirs.listen(&old).await.unwrap();
    let old = Node { address: listener.local_address().to_string(), ..old };
    let keeper = leader.keep_time().await;
    keeper.tell(ToldTime { ahead_us: 0, note: vec![7] });
    let hears = async {
        while new.told_now().is_none() {
            tokio::time::sleep(BEAT).await;
        }
    };
    let pings = async {
        loop {
            _ = leader.ping(listener.accept().await, theirs.releases()).await;
        }
    };
    tokio::select! {
        () = pings => {}
        never = new.answer_peers(&ours, || Some(old.clone())) => match never {},
        heard = tokio::time::timeout(Duration::from_secs(120), hears) => heard.unwrap(),
    }
    assert_eq!(new.told_now().unwrap().1, [7]);
}
