//! Has every link to a cluster's log nodes go through the test.

use super::{Cluster, free_ports};
use hopcheck_net::{Config, Frame, Role};
use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::thread::spawn;

/// A link that is to be passed on to the address `inner`, beginning with its greeting.
pub struct Call {
    pub near: TcpStream,
    pub greeting: Vec<u8>,
    pub from: String,
    pub to: String,
    pub inner: String,
}

/// Restarts every node. Each call has its own thread. Keep the result, which claims the ports.
pub fn in_front_of_logs(
    cluster: &mut Cluster,
    relay: impl Fn(Call) -> io::Result<()> + Clone + Send + 'static,
) -> TcpListener {
    let file = cluster.folder().join("cluster.toml");
    let mut config = Config::load(&file).unwrap();
    config.nodes.iter().for_each(|node| cluster.kill(&node.name));
    let (first, ports) = free_ports();
    let logs = config.nodes.iter_mut().filter(|node| node.role == Role::Log);
    for (node, port) in logs.zip(first..) {
        let inner = std::mem::replace(&mut node.address, format!("127.0.0.1:{port}"));
        node.listen = Some(inner.clone());
        let (listener, relay) = (TcpListener::bind(&node.address).unwrap(), relay.clone());
        spawn(move || {
            for near in listener.incoming().flatten() {
                let (inner, relay) = (inner.clone(), relay.clone());
                spawn(move || relay(take_call(near, inner)?));
            }
        });
    }
    config.save(&file).unwrap();
    config.nodes.iter().for_each(|node| cluster.restart(&node.name));
    ports
}

/// One message, with its length before it. That has a top bit which marks compression.
pub fn read_message(link: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    link.read_exact(&mut length)?;
    let mut message = length.to_vec();
    message.resize(4 + (u32::from_le_bytes(length) & u32::MAX >> 1) as usize, 0);
    link.read_exact(&mut message[4..])?;
    Ok(message)
}

fn take_call(mut near: TcpStream, inner: String) -> io::Result<Call> {
    let greeting = read_message(&mut near)?;
    let frame = Frame::from(bytes::Bytes::copy_from_slice(&greeting[4..]));
    let (_protocol, _cluster, from, to): (u32, String, String, String) = frame.decode().unwrap();
    Ok(Call { near, greeting, from, to, inner })
}
