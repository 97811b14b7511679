//! Reads progress reports from the UDP port that has the gateway's own number, and deals them to the
//! workers whose calls they belong to.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hopcheck_api::{DATAGRAM_BYTES, Datagram};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::core::{CORE_BITS, Inlet};
use crate::worker::Worker;

/// Datagrams gather for this long, so that a worker is woken once for many.
const PAUSE: Duration = Duration::from_millis(1);
/// The system may grant less. On Linux, `net.core.rmem_max` decides.
const BUFFER_BYTES: usize = 4 << 20;
const MOST_AT_ONCE: usize = 4096;
const QUEUED_BATCHES: usize = 64;

/// It reads until the handle is dropped.
pub(crate) async fn listen(
    address: SocketAddr,
    workers: &[Arc<Worker>],
) -> io::Result<AbortOnDropHandle<()>> {
    let socket = UdpSocket::bind(address).await?;
    SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
    let open = |(core, worker): (u16, &Arc<Worker>)| {
        let (queue, mut batches) = mpsc::channel::<Vec<Datagram>>(QUEUED_BATCHES);
        worker.state.lock().core.take_datagrams(Inlet { port: address.port(), core });
        let own = worker.clone();
        worker.runtime.spawn(async move {
            while let Some(batch) = batches.recv().await {
                let core = &mut own.state.lock().core;
                batch.iter().for_each(|datagram| core.handle_datagram(datagram));
                own.stirred.notify_one();
            }
        });
        queue
    };
    let queues = (0..).zip(workers).map(open).collect();
    Ok(AbortOnDropHandle::new(tokio::spawn(read(socket, queues))))
}

async fn read(socket: UdpSocket, queues: Vec<mpsc::Sender<Vec<Datagram>>>) {
    // One byte more shows a datagram that is too long.
    let mut buffer = [0; DATAGRAM_BYTES + 1];
    while socket.readable().await.is_ok() {
        let (mut batches, mut count) = (vec![Vec::new(); queues.len()], 0);
        while count < MOST_AT_ONCE
            && let Ok(length) = socket.try_recv(&mut buffer)
        {
            count += 1;
            if let Some(datagram) = Datagram::from_bytes(&buffer[..length])
                && let Some(batch) =
                    batches.get_mut((datagram.beacon() % (1 << CORE_BITS)) as usize)
            {
                batch.push(datagram);
            }
        }
        for (queue, batch) in queues.iter().zip(batches).filter(|it| !it.1.is_empty()) {
            // The next reports take the place of those that a busy worker has no room for.
            drop(queue.try_send(batch));
        }
        tokio::time::sleep(PAUSE).await;
    }
}
