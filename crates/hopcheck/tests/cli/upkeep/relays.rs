//! Relays in front of a cluster's log nodes, which can cut nodes apart or put them in distant sites.

use crate::harness::Cluster;
use crate::harness::relay::{Call, in_front_of_logs};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

/// Pairs of nodes, between which nothing passes and no link ends.
type Cuts = Arc<Mutex<BTreeSet<[String; 2]>>>;

pub struct Relays {
    cuts: Cuts,
    _ports: TcpListener,
}

impl Relays {
    /// Restarts every node. A name's last digit is its site, and `delay` is one way between two.
    pub fn insert(cluster: &mut Cluster, delay: Duration) -> Relays {
        let cuts = Cuts::default();
        let shared = cuts.clone();
        let ports = in_front_of_logs(cluster, move |call| relay(call, &shared, delay));
        Relays { cuts, _ports: ports }
    }

    pub fn cut(&self, node: &str, peers: &[&str]) {
        self.cuts.lock().extend(peers.iter().map(|peer| pair(node, peer)));
    }

    pub fn heal(&self) {
        self.cuts.lock().clear();
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        self.heal();
    }
}

fn pair(a: &str, b: &str) -> [String; 2] {
    [a.min(b).into(), a.max(b).into()]
}

fn relay(call: Call, cuts: &Cuts, delay: Duration) -> io::Result<()> {
    let Call { near, greeting, from, to, inner } = call;
    let delay = if from.chars().last() == to.chars().last() { Duration::ZERO } else { delay };
    // A node that is cut off keeps dialling, and gives each try up after a second.
    near.set_read_timeout(Some(Duration::from_millis(20)))?;
    while cuts.lock().contains(&pair(&from, &to)) {
        match near.peek(&mut [0]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Ok(0) | Err(_) => return Ok(()),
            Ok(_) => sleep(Duration::from_millis(20)),
        }
    }
    near.set_read_timeout(None)?;
    // The round trips of TCP and TLS, and the greeting's way there.
    sleep(5 * delay);
    let mut far = TcpStream::connect(inner)?;
    far.write_all(&greeting)?;
    for (mut reader, mut writer) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
        writer.set_nodelay(true)?;
        let (travel, travelling) = mpsc::sync_channel(1024);
        spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(length @ 1..) = reader.read(&mut buffer)
                && travel.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
            {
            }
        });
        let (cuts, pair) = (cuts.clone(), pair(&from, &to));
        spawn(move || {
            let await_healing = || {
                while cuts.lock().contains(&pair) {
                    sleep(Duration::from_millis(20));
                }
            };
            _ = travelling.into_iter().try_for_each(|(due, bytes)| {
                sleep(due.saturating_duration_since(Instant::now()));
                await_healing();
                writer.write_all(&bytes)
            });
            await_healing();
            writer.shutdown(Shutdown::Both)
        });
    }
    Ok(())
}
