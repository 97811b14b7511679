//! A flood from the leader is decoded no faster than it is taken, and leaves the thread to others.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hopcheck_net::{Config, Node, Role, Transport};
use hopcheck_uplink::{Downward, Event, Lead, Uplink};
use serde::{Deserialize, Deserializer};

static DECODED: AtomicUsize = AtomicUsize::new(0);

struct Counted;

impl<'de> Deserialize<'de> for Counted {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        DECODED.fetch_add(1, Relaxed);
        String::deserialize(from).map(|_| Self)
    }
}

#[tokio::test]
async fn large_messages_are_decoded_one_at_a_time() {
    const MESSAGES: usize = 40;
    let node = Node::new("log1", Role::Log, "127.0.0.1:0");
    let mut config = Config::new("one", "network.json", vec![node]);
    let transport = Transport::new(&config, "log1").unwrap();
    transport.revocations().mark_complete();
    let mut listener = transport.listen(&config.nodes[0]).await.unwrap();
    config.nodes[0].address = listener.local_address().to_string();
    let members = config.nodes.clone();
    tokio::spawn(async move {
        let mut links = Vec::new();
        loop {
            let mut link = listener.accept().await;
            if link.service == "feed" {
                let lead = Lead { members: members.clone(), ..Lead::default() };
                link.sender.send(&Downward::<()>::Lead(lead)).await.unwrap();
                let message = Downward::Message("x".repeat(300 << 10));
                (0..MESSAGES).for_each(|_| link.sender.feed(&message));
                link.sender.flush().await.unwrap();
            }
            links.push(link);
        }
    });
    let mut uplink = Uplink::<(), Counted>::open(transport, &config, "feed");
    for taken in 1..=MESSAGES {
        while !matches!(uplink.next().await, Event::Message(_)) {}
        assert_eq!(DECODED.load(Relaxed), taken);
    }
}
