//! An operator's requests over links that break.

use std::time::Duration;

use hopcheck_log::Admin;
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
