//! Carries a client's [`StandingCheck`](hopcheck_net::StandingCheck) to the leader, and its answer back.

use std::io;
use std::time::Duration;

use hopcheck_net::STANDING_SERVICE;
use hopcheck_uplink::{BEAT, Directory, Exchange};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::Gateway;

/// Each carries one question at a time.
const MOST_LINKS: usize = 8;
/// How long a question waits for there to be a leader.
const PATIENCE: Duration = Duration::from_secs(1);
/// A client that keeps its connection asks far more often.
const GIVE_UP: Duration = Duration::from_secs(60);

/// Links to the leader that are kept open, since every client asks every few seconds.
pub(crate) struct StandingLinks {
    directory: Directory,
    idle: Mutex<Vec<Exchange>>,
    turns: Semaphore,
    /// A person asks before showing a token, so anyone may. They leave the other turns to certificates.
    strangers_turns: Semaphore,
}

impl StandingLinks {
    pub fn new(directory: Directory) -> Self {
        let (turns, strangers_turns) = (Semaphore::new(MOST_LINKS), Semaphore::new(MOST_LINKS / 4));
        Self { directory, idle: Mutex::default(), turns, strangers_turns }
    }

    async fn ask(&self, hello: &Vec<u8>, is_stranger: bool) -> Vec<u8> {
        let _own = if is_stranger { Some(self.strangers_turns.acquire().await) } else { None };
        let _turn = self.turns.acquire().await;
        loop {
            let idle = self.idle.lock().pop();
            let mut exchange = match idle {
                Some(mut exchange) => match exchange.send(hello).await {
                    Ok(()) => exchange,
                    Err(_) => continue,
                },
                None => self.directory.ask(STANDING_SERVICE, hello).await,
            };
            if let Ok(answer) = exchange.recv().await {
                self.idle.lock().push(exchange);
                return answer;
            }
            self.idle.lock().clear();
            sleep(BEAT).await;
        }
    }
}

/// Serves a connection of hellos, each one TLS record. An answer goes behind its length.
pub(crate) async fn serve(
    mut socket: impl AsyncRead + AsyncWrite + Unpin,
    gateway: &Gateway,
    is_stranger: bool,
) -> io::Result<()> {
    loop {
        timeout(GIVE_UP, answer(&mut socket, gateway, is_stranger)).await??;
    }
}

async fn answer(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    gateway: &Gateway,
    is_stranger: bool,
) -> io::Result<()> {
    let mut hello = vec![0; 5];
    socket.read_exact(&mut hello).await?;
    hello.resize(5 + usize::from(u16::from_be_bytes([hello[3], hello[4]])), 0);
    socket.read_exact(&mut hello[5..]).await?;
    let outage = async {
        // One that the log has turned away needn't keep its client from trying another.
        if gateway.standing.directory.refusal().is_none() {
            sleep(PATIENCE).await;
        }
        while gateway.has_leader() {
            sleep(PATIENCE).await;
        }
    };
    let answer = tokio::select! {
        answer = gateway.standing.ask(&hello, is_stranger) => answer,
        () = outage => gateway.why_leaderless().into_bytes(),
    };
    socket.write_all(&[&(answer.len() as u32).to_be_bytes()[..], &answer].concat()).await?;
    socket.flush().await
}
