//! Uses a gateway only while the log says that its credential isn't revoked.
//!
//! A connection is handed over once that has been said of the certificate that it showed, and fails
//! when it hasn't been said for [`LEASE`].

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use hopcheck_net::Identity;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

const LEASE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);

struct Lease {
    holder: Identity,
    has_lapsed: AtomicBool,
}

/// Those of one address, which a load balancer may lead to several gateways. A lease is renewed
/// for as long as a connection uses it.
#[derive(Default)]
pub(crate) struct Leases(Mutex<Vec<Weak<Lease>>>);

impl Leases {
    /// `ask` has the log say that `holder`'s credential stands.
    pub async fn cover<S, F: Future<Output = io::Result<()>> + Send + 'static>(
        &self,
        stream: S,
        holder: Identity,
        ask: impl Fn() -> F + Send + 'static,
    ) -> io::Result<Leased<S>> {
        let mut leases = self.0.lock().await;
        leases.retain(|it| it.upgrade().is_some_and(|it| !it.has_lapsed.load(Relaxed)));
        if let Some(lease) = leases.iter().filter_map(Weak::upgrade).find(|it| it.holder == holder)
        {
            return Ok(Leased { stream, lease });
        }
        let asked_at = Instant::now();
        timeout_at(asked_at + LEASE / 2, ask()).await??;
        let lease = Arc::new(Lease { holder, has_lapsed: false.into() });
        leases.push(Arc::downgrade(&lease));
        tokio::spawn(renew(Arc::downgrade(&lease), asked_at, ask));
        Ok(Leased { stream, lease })
    }
}

/// A lease counts from the question, so that a gateway gains nothing by holding an answer back.
async fn renew<F: Future<Output = io::Result<()>>>(
    lease: Weak<Lease>,
    mut asked_at: Instant,
    ask: impl Fn() -> F,
) {
    loop {
        // At random, since thousands of clients may have connected at once.
        sleep_until(asked_at + rand::random_range(LEASE / 3..LEASE * 2 / 3)).await;
        let end = asked_at + LEASE;
        let has_renewed = loop {
            asked_at = Instant::now();
            if lease.strong_count() == 0 || asked_at >= end {
                break false;
            }
            let asking = ask();
            match timeout_at(end, asking).await {
                Ok(Ok(())) => break true,
                _ => sleep(RETRY.min(end - Instant::now())).await,
            }
        };
        if !has_renewed {
            return lease.upgrade().into_iter().for_each(|it| it.has_lapsed.store(true, Relaxed));
        }
    }
}

/// A connection that fails once its lease has lapsed.
pub(crate) struct Leased<S> {
    stream: S,
    lease: Arc<Lease>,
}

impl<S: Unpin> Leased<S> {
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        if self.lease.has_lapsed.load(Relaxed) {
            return Err(io::Error::other("it no longer shows that its credential isn't revoked"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Leased<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Leased<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use hopcheck_net::{Access, Role};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_open_connection_lasts_as_long_as_the_log_speaks_for_its_gateway() {
        let (cluster, name, access) = ("c".into(), "gw".into(), Access::Node(Role::Gateway));
        let holder = Identity { cluster, name, access, issued_s: 1, expires_s: 2 };
        let stands = Arc::new(AtomicBool::new(true));
        let answer = stands.clone();
        let ask = move || {
            let answer = answer.load(Relaxed).then_some(());
            std::future::ready(answer.ok_or_else(|| io::Error::other("revoked")))
        };
        let (leases, (near, mut far)) = (Leases::default(), tokio::io::duplex(8));
        let mut near = leases.cover(near, holder.clone(), ask.clone()).await.unwrap();
        far.write_all(b"ab").await.unwrap();
        sleep(10 * LEASE).await;
        assert_eq!(near.read_u8().await.unwrap(), b'a');

        stands.store(false, Relaxed);
        let other = Identity { issued_s: 0, ..holder.clone() };
        assert!(leases.cover((), other, ask.clone()).await.is_err());
        sleep(LEASE + RETRY).await;
        assert!(near.read_u8().await.is_err() && near.write_u8(0).await.is_err());
        assert!(leases.cover((), holder, ask).await.is_err());
    }
}
