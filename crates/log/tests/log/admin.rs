//! An operator's requests over links that break, and to nodes of other logs and releases.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use hopcheck_log::{Admin, Host, Job, Lane, SERVICE};
use hopcheck_net::{Format, HistoryId, Link, LinkError, Node, Release, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, eventually};

/// Longer than a command looks for a leader.
const LONG: Duration = Duration::from_secs(16);

async fn pass_greeting(from: &mut TcpStream, to: &mut TcpStream) -> std::io::Result<u64> {
    let length = from.read_u32_le().await?;
    to.write_u32_le(length).await?;
    copy(&mut from.take(length.into()), to).await
}

#[tokio::test]
async fn a_long_request_whose_link_breaks_is_made_again() {
    let mut cluster = Cluster::of(&["a"]).await;
    cluster.write(10).await;
    eventually("its status to say that it leads", || cluster.log("a").status().leader).await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = cluster.config.clone();
    config.nodes[0].address = relay.local_addr().unwrap().to_string();
    let inner = cluster.config.nodes[0].address.clone();
    tokio::spawn(async move {
        for number in 0.. {
            let mut near = relay.accept().await.unwrap().0;
            let mut far = TcpStream::connect(&inner).await.unwrap();
            tokio::spawn(async move {
                // The first link asks who leads, and the second carries the request.
                if number != 1 {
                    return copy_bidirectional(&mut near, &mut far).await.map(drop);
                }
                pass_greeting(&mut near, &mut far).await?;
                pass_greeting(&mut far, &mut near).await?;
                tokio::time::sleep(LONG).await;
                Ok(())
            });
        }
    });
    let (admin, folder) = (Admin::new(&config, "admin").unwrap(), cluster.data_dir("backup"));
    assert!(admin.backup(&folder, |_, _| ()).await.unwrap() >= 10);
}

#[tokio::test]
async fn an_abandoned_change_of_members_is_called_off() {
    let mut cluster = Cluster::start().await;
    cluster.write(10).await;
    cluster.list("d").await;
    let mut mistaken = cluster.config.clone();
    mistaken.nodes.retain(|node| node.name != "c");
    let [mistaken, right] = [&mistaken, &cluster.config].map(|it| Admin::new(it, "admin").unwrap());
    let members = || cluster.log("a").status().members;
    tokio::select! {
        ended = mistaken.set_members() => panic!("{ended:?}"),
        _ = eventually("d to be added", || members().into_iter().find(|it| it.name == "d")) => {}
    }
    cluster.up(&["d"]).await;
    eventually("d to catch up", || cluster.log("d").status().has_recovered.then_some(())).await;
    // The abandoned request would act on the next report of d.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(members().iter().any(|it| it.name == "c" && it.voter), "{:?}", members());
    right.set_members().await.unwrap();
    eventually("four voters", || {
        (members().iter().filter(|it| it.voter).count() == 4).then_some(())
    })
    .await;
}

#[tokio::test]
async fn no_backup_is_taken_of_another_log_than_the_file_names() {
    let mut cluster = Cluster::of(&["a"]).await;
    cluster.write(1).await;
    let config = hopcheck_net::Config { log_id: Default::default(), ..cluster.config.clone() };
    config.log_id.set(Some(HistoryId(7)));
    let (admin, folder) = (Admin::new(&config, "admin").unwrap(), cluster.data_dir("backup"));
    let refusal = admin.backup(&folder, |_, _| ()).await.unwrap_err().to_string();
    assert!(refusal.contains("the cluster file names the log 7"), "{refusal}");
}

/// On its links, all nodes but `a` seem to have raised the format.
struct RaisedButOne(Transport);

impl Host for RaisedButOne {
    fn connect(&self, node: Node) -> BoxFuture<'static, Result<Link, LinkError>> {
        let (transport, format) = (self.0.clone(), Format(if node.name == "a" { 1 } else { 2 }));
        let release = Release { version: format!("0.{format}"), oldest: format, newest: format };
        async move {
            let mut link = transport.connect(&node, SERVICE).await?;
            link.sender.peer_release = Some(release.into());
            Ok(link)
        }
        .boxed()
    }

    fn run(&self, _: Lane, _: Job) {
        unreachable!()
    }

    fn write(&self, _: &Path, _: &File, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!()
    }

    fn sync(&self, _: &Path, _: &File) -> io::Result<()> {
        unreachable!()
    }

    fn has_room(&self, _: &Path) -> bool {
        unreachable!()
    }

    fn unix_us(&self) -> u64 {
        unreachable!()
    }
}

#[tokio::test]
async fn a_node_that_is_too_old_for_its_peers_is_said_to_be() {
    let cluster = Cluster::start().await;
    let host = RaisedButOne(Transport::new(&cluster.config, "admin").unwrap());
    let admin = Admin::on(Arc::new(host), &cluster.config);
    let statuses: Vec<_> = loop {
        if let Ok(all) = admin.statuses().await.into_iter().map(|(_, it)| it).collect() {
            break all;
        }
    };
    let is_told = |why: &str| why.contains("upgrade it to 0.2");
    let told = statuses.iter().map(|it| it.waiting_for.as_deref().is_some_and(is_told));
    assert_eq!(Vec::from_iter(told), [true, false, false]);
}
