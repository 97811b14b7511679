//! Gateways whose health a test sets. Nothing is dialled.

use super::*;

pub struct Scripted(pub Arc<Gateways>, watch::Sender<Vec<Health>>);

impl Scripted {
    /// They all work at first.
    pub fn new(count: usize) -> Self {
        let channel = tonic::transport::Endpoint::from_static("http://127.0.0.1:1").connect_lazy();
        let health = Health {
            standing: GatewayState::Settled,
            shared: Some(stub(Connection::new(channel, Default::default()))),
            epoch: 0,
        };
        let (tell, health) = watch::channel(vec![health; count]);
        let dialer = Target::new("127.0.0.1:1").unwrap().dialers[0].clone();
        let gateway = Gateway { dialer, heard: false.into(), spare_connections: 0.into() };
        let all = std::iter::repeat_n(Arc::new(gateway), count).collect();
        let (dials, files) = (Semaphore::new(0), Semaphore::new(0).into());
        Self(Gateways { all, health, dials, files, _monitors: JoinSet::new() }.into(), tell)
    }

    pub fn set_silent(&self, index: usize, is_silent: bool) {
        let standing = if is_silent { GatewayState::Silent } else { GatewayState::Settled };
        self.1.send_modify(|health| health[index].standing = standing);
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_doesnt_count_as_time_in_which_the_cluster_works() {
    let gateways = Scripted::new(1);
    let (began, second) = (tokio::time::Instant::now(), Duration::from_secs(1));
    let outage = async {
        for (wait, is_silent) in [(1, true), (4, false)] {
            sleep(wait * second).await;
            gateways.set_silent(0, is_silent);
        }
    };
    let waited = async {
        gateways.0.working_for(2 * second).await;
        began.elapsed()
    };
    assert_eq!(tokio::join!(waited, outage).0.as_secs(), 7);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_one_gateway_turns_away_goes_to_the_next() {
    let attempt = async |route: GatewayConnection| match route.index {
        0 => Err(Failure::Passing("no room".into())),
        index => Ok(index),
    };
    let gateways = Scripted::new(2);
    assert_eq!(timeout(100 * RETRY, gateways.0.persist(None, attempt)).await.unwrap().unwrap(), 1);
}
