//! Who gets a link and who doesn't, and what a link carries.

use std::fs;
use std::time::Duration;

use hopcheck_net::{
    Access, Authority, Config, Credential, LINEAGE_SERVICE, LOG_SERVICE, Link, LinkError, Listener,
    Node, Role, StandingCheck, Transport, unix_s,
};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;

const DAY: Duration = Duration::from_secs(86_400);

fn config(cluster: &str) -> Config {
    let node = |name, role| Node::new(name, role, "127.0.0.1:0");
    Config::new(cluster, "network.json", vec![node("log1", Role::Log), node("v1", Role::Verifier)])
}

fn with_tls(cluster: &str) -> (Config, TempDir) {
    let folder = TempDir::new().unwrap();
    let config = Config { tls: Some(folder.path().into()), ..config(cluster) };
    let authority = Authority::open(folder.path(), cluster).unwrap();
    config.nodes.iter().for_each(|node| drop(authority.issue_to_node(node, None).unwrap()));
    let racks = Access::Switches(vec!["tor*".into(), "b?".into()]);
    for (name, access) in [("admin", Access::Admin), ("viewer", Access::ReadOnly), ("racks", racks)]
    {
        authority.issue_to_client(name, &access, DAY).unwrap();
    }
    (config, folder)
}

async fn listen(config: &Config, name: &str) -> (Listener, Node) {
    let transport = Transport::new(config, name).unwrap();
    transport.revocations().mark_complete();
    let listener = transport.listen(&config.nodes[0]).await.unwrap();
    let node = Node::new(name, Role::Log, listener.local_address().to_string());
    (listener, node)
}

async fn refusal(config: &Config, name: &str, node: &Node, service: &str) -> String {
    let connected = Transport::new(config, name).unwrap().connect(node, service).await;
    connected.err().expect("a refusal").to_string()
}

#[tokio::test]
async fn messages_arrive_whole_and_in_order_with_and_without_tls() {
    let (secure, _folder) = with_tls("one");
    for config in [config("one"), secure] {
        let (mut listener, node) = listen(&config, "log1").await;
        let link = Transport::new(&config, "v1").unwrap().connect(&node, "feed").await.unwrap();
        let mut accepted = listener.accept().await;
        assert_eq!((&*accepted.peer, &*accepted.service), ("v1", "feed"));

        let messages = [0, 1, 70_000, 9 << 20, 3].map(|length| "x".repeat(length));
        let (queue, queued) = tokio::sync::mpsc::channel(8);
        tokio::spawn(link.sender.drain(queued));
        for message in &messages {
            queue.send(message.clone()).await.unwrap();
        }
        for message in &messages {
            assert!(accepted.receiver.recv::<String>().await.unwrap() == *message);
        }
        drop((queue, link.receiver));
        assert!(accepted.receiver.recv::<String>().await.is_err());
    }
}

#[tokio::test]
async fn another_cluster_or_another_node_is_refused() {
    let (_listener, node) = listen(&config("one"), "log1").await;
    assert!(refusal(&config("two"), "v1", &node, "feed").await.contains("is of cluster `two`"));
    let other = Node { name: "log2".into(), ..node };
    assert!(refusal(&config("one"), "v1", &other, "feed").await.contains("wanted `log2`"));
}

#[tokio::test]
async fn with_tls_only_the_right_credentials_get_in() {
    let (ours, folder) = with_tls("one");
    let (mut listener, node) = listen(&ours, "log1").await;
    let (same_name, _other_folder) = with_tls("one");
    assert!(refusal(&same_name, "v1", &node, "feed").await.contains("certificate"));
    refusal(&config("one"), "v1", &node, "feed").await;
    for client in ["viewer", "racks"] {
        assert!(refusal(&ours, client, &node, "feed").await.contains("at gateways only"));
    }
    assert!(refusal(&ours, "v1", &node, LOG_SERVICE).await.contains("only log nodes"));
    Transport::new(&ours, "admin").unwrap().connect(&node, LOG_SERVICE).await.unwrap();
    assert_eq!(listener.accept().await.peer, "admin");

    let (_listener, client_as_server) = listen(&ours, "admin").await;
    assert!(refusal(&ours, "v1", &client_as_server, "feed").await.contains("certificate"));
    let (_listener, verifier) = listen(&ours, "v1").await;
    let as_log = Node { name: "log1".into(), ..verifier };
    assert!(refusal(&ours, "admin", &as_log, "feed").await.contains("`v1` answered for `log1`"));

    fs::copy(folder.path().join("v1.pem"), folder.path().join("log1.pem")).unwrap();
    let mixed_up = Transport::new(&ours, "log1").err().unwrap().to_string();
    assert!(mixed_up.contains("the credential of `v1`"), "{mixed_up}");
}

#[tokio::test]
async fn junk_on_the_port_gets_no_link_and_harms_no_other() {
    let (secure, _folder) = with_tls("one");
    for config in [config("one"), secure] {
        let (mut listener, node) = listen(&config, "log1").await;
        for seed in 0..100u8 {
            let mut junk = vec![seed % 40, 0, 0, 0];
            junk.extend((0..40).map(|at: u8| at.wrapping_mul(seed).wrapping_add(seed / 3)));
            let mut stream = tokio::net::TcpStream::connect(&node.address).await.unwrap();
            stream.write_all(&junk).await.unwrap();
        }
        let _link = Transport::new(&config, "v1").unwrap().connect(&node, "feed").await.unwrap();
        assert_eq!(listener.accept().await.peer, "v1");
    }
}

#[tokio::test]
async fn without_tls_nothing_listens_beyond_loopback() {
    let node = Node::new("log1", Role::Log, "0.0.0.0:0");
    let bound = Transport::new(&config("one"), "log1").unwrap().bind(&node).await;
    assert!(matches!(bound, Err(LinkError::NeedsTls(_))));
}

#[test]
fn a_credential_says_what_its_holder_may_change() {
    let (_, folder) = with_tls("one");
    let access = |name: &str| {
        Credential::load(&folder.path().join(format!("{name}.pem")))
            .unwrap()
            .identity()
            .access
            .clone()
    };
    let allowed =
        |name| ["tor1", "xtor1", "b?", "b1"].map(|switch| access(name).may_change(switch));
    assert_eq!(allowed("racks"), [true, false, true, false]);
    assert_eq!(allowed("viewer"), [false; 4]);
    assert_eq!(allowed("admin"), [true; 4]);
    assert_eq!(
        ["racks", "viewer", "admin"].map(|name| access(name).is_admin()),
        [false, false, true]
    );
}

#[test]
fn an_authority_is_never_replaced_by_accident() {
    let (_, folder) = with_tls("one");
    assert!(Authority::open(folder.path(), "two").is_err());
    let authority = Authority::open(folder.path(), "one").unwrap();
    assert!(authority.issue_to_client("admin", &Access::Admin, DAY).is_err());
    assert!(authority.issue_to_client("../up", &Access::Admin, DAY).is_err());
    fs::remove_file(folder.path().join("authority.key")).unwrap();
    assert!(Authority::open(folder.path(), "one").is_err());
}

#[tokio::test]
async fn an_absurd_length_ends_the_link() {
    let (mut far, near) = tokio::io::duplex(64);
    let (reader, writer) = tokio::io::split(near);
    far.write_all(&[0xff; 8]).await.unwrap();
    let received = Link::over(reader, writer, "", "").receiver.recv_frame().await;
    assert!(matches!(received, Err(LinkError::TooLarge(_))));
}

#[tokio::test]
async fn a_revoked_node_loses_its_links_and_gets_no_more() {
    let (config, _folder) = with_tls("one");
    let [log, verifier] = ["log1", "v1"].map(|name| Transport::new(&config, name).unwrap());
    log.revocations().mark_complete();
    let mut listener = log.listen(&config.nodes[0]).await.unwrap();
    let node = Node::new("log1", Role::Log, listener.local_address().to_string());
    let _open = verifier.connect(&node, "feed").await.unwrap();
    let mut accepted = listener.accept().await;

    log.revocations().extend([("v1".into(), unix_s())].into());
    assert!(accepted.receiver.recv_frame().await.is_err());
    // This resumes the TLS session.
    let again = verifier.connect(&node, "feed").await.err().unwrap().to_string();
    assert!(again.contains("`v1` has been revoked"), "{again}");

    let admin = Transport::new(&config, "admin").unwrap();
    admin.connect(&node, "feed").await.unwrap();
    admin.revocations().extend([("log1".into(), unix_s())].into());
    let again = admin.connect(&node, "feed").await.err().unwrap().to_string();
    assert!(again.contains("`log1` has been revoked"), "{again}");
}

#[tokio::test]
async fn a_compressing_link_sends_fewer_bytes_and_the_same_messages() {
    let messages = ["short".to_owned(), "ethernet1/".repeat(20_000), String::new()];
    // The pipe holds far less than the messages, and nothing reads it until all are sent.
    let (writer, reader) = tokio::io::duplex(4096);
    let mut sender = Link::over(tokio::io::empty(), writer, "", "").compressing().sender;
    messages.iter().for_each(|message| sender.feed(message));
    assert!(sender.unflushed_bytes() < 4096);
    sender.flush().await.unwrap();
    let mut receiver = Link::over(reader, tokio::io::sink(), "", "").receiver;
    for message in messages {
        assert_eq!(receiver.recv::<String>().await.unwrap(), message);
    }
}

#[tokio::test]
async fn a_node_that_waits_for_its_log_can_be_asked_which_that_is() {
    let (config, _folder) = with_tls("one");
    let [log, verifier] = ["log1", "v1"].map(|it| Transport::new(&config, it).unwrap());
    let mut listener = log.listen(&config.nodes[0]).await.unwrap();
    let node = Node::new("log1", Role::Log, listener.local_address().to_string());
    verifier.revocations().extend([("admin".into(), unix_s())].into());
    verifier.connect(&node, LINEAGE_SERVICE).await.unwrap();
    assert_eq!(listener.accept().await.peer, "v1");
    assert!(log.revocations().known().is_empty() && !verifier.revocations().is_complete());
}

#[tokio::test]
async fn a_node_takes_only_the_logs_links_until_it_knows_all_revocations() {
    let (config, _folder) = with_tls("one");
    let [log, verifier, admin] =
        ["log1", "v1", "admin"].map(|it| Transport::new(&config, it).unwrap());
    let mut listener = log.listen(&config.nodes[0]).await.unwrap();
    let node = Node::new("log1", Role::Log, listener.local_address().to_string());
    let early = tokio::spawn({
        let node = node.clone();
        async move { verifier.connect(&node, "feed").await.map(drop) }
    });
    admin.revocations().extend([("viewer".into(), unix_s())].into());
    admin.connect(&node, LOG_SERVICE).await.unwrap();
    assert_eq!(listener.accept().await.peer, "admin");
    assert!(log.revocations().known().is_empty() && !admin.revocations().is_complete());

    log.revocations().extend([("v1".into(), unix_s())].into());
    log.revocations().mark_complete();
    assert!(early.await.unwrap().is_err());
    admin.connect(&node, "feed").await.unwrap();
    assert_eq!(listener.accept().await.peer, "admin");
    for revocations in [log.revocations(), admin.revocations()] {
        assert_eq!(Vec::from_iter(revocations.known().into_keys()), ["v1", "viewer"]);
        assert!(revocations.is_complete());
    }
}

#[test]
fn only_a_log_nodes_fresh_word_shows_that_a_gateway_stands() {
    let (config, folder) = with_tls("one");
    let authority = Authority::open(folder.path(), "one").unwrap();
    authority.issue_to_node(&Node::new("gw", Role::Gateway, "127.0.0.1:0"), None).unwrap();
    let [log, verifier, gateway, admin] =
        ["log1", "v1", "gw", "admin"].map(|name| Transport::new(&config, name).unwrap());
    let client = admin.credential().unwrap().client_config();
    let about = |it: &Transport| StandingCheck::new(&client, it.credential().unwrap().identity());
    let ask = |signer: &Transport, edit: fn(&mut Vec<u8>)| {
        let check = about(&gateway).unwrap();
        let mut answer = signer.answer_standing(&check.hello);
        edit(&mut answer);
        check.verify(&answer).map_err(|error| error.to_string())
    };
    assert_eq!(ask(&log, |_| ()), Ok(()));
    assert!(ask(&gateway, |_| ()).is_err() && ask(&verifier, |_| ()).is_err());
    assert!(ask(&log, Vec::clear).is_err() && ask(&log, |it| _ = it.pop()).is_err());
    assert!(about(&log).is_err() && about(&verifier).is_err());
    let earlier = log.answer_standing(&about(&gateway).unwrap().hello);
    assert!(about(&gateway).unwrap().verify(&earlier).is_err());
    assert!(log.answer_standing(b"\x16junk").starts_with(b"the question"));

    let issued_s = gateway.credential().unwrap().identity().issued_s;
    log.revocations().extend([("gw".into(), issued_s - 1)].into());
    assert_eq!(ask(&log, |_| ()), Ok(()));
    log.revocations().extend([("gw".into(), issued_s)].into());
    assert_eq!(ask(&log, |_| ()), Err("the credential `gw` has been revoked".into()));
}
