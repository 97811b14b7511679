//! A request for one log goes to no other, even before the uplink has heard of that.

use hopcheck_net::{Config, LINEAGE_SERVICE, Node, Role, Transport};
use hopcheck_uplink::{Downward, Event, Lead, Lineage, Uplink};

/// What a node gets of a request, if it led generation 0 and has this one now.
async fn received_by(generation: Option<u64>) -> Option<String> {
    let node = Node::new("log1", Role::Log, "127.0.0.1:0");
    let mut config = Config::new("one", "network.json", vec![node]);
    let transport = Transport::new(&config, "log1").unwrap();
    transport.revocations().mark_complete();
    let mut listener = transport.listen(&config.nodes[0]).await.unwrap();
    config.nodes[0].address = listener.local_address().to_string();
    let (old, members) = (Lineage::default(), config.nodes.clone());
    let (tell, mut requests) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        loop {
            let (mut link, members) = (listener.accept().await, members.clone());
            match (link.service.as_str(), generation) {
                ("feed", _) => {
                    let lead =
                        Downward::<()>::Lead(Lead { lineage: old, members, ..Lead::default() });
                    link.sender.send(&lead).await.unwrap();
                    _ = link.receiver.recv_frame().await;
                }
                (LINEAGE_SERVICE, Some(generation)) => {
                    link.sender.send(&Lineage { generation, ..old }).await.unwrap();
                }
                ("request", _) => drop(tell.send(link)),
                _ => {}
            }
        }
    });
    let mut uplink = Uplink::<(), ()>::open(transport, &config, "feed");
    while !matches!(uplink.next().await, Event::Lead(_)) {}
    let directory = uplink.directory();
    tokio::spawn(async move { directory.ask_in(Some(old), "request", &"vouch").await.is_some() });
    requests.recv().await.unwrap().receiver.recv().await.ok()
}

#[tokio::test]
async fn a_request_does_not_go_to_another_log_at_the_last_leaders_address() {
    assert_eq!(received_by(Some(1)).await, None);
    assert_eq!(received_by(Some(0)).await.unwrap(), "vouch");
}

#[tokio::test]
async fn a_leader_too_old_to_name_its_log_still_gets_it() {
    assert_eq!(received_by(None).await.unwrap(), "vouch");
}
