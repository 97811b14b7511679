use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::*;
use crate::gnmi::Notification;
use crate::grpc::{self, Call, Service, only};

/// It refuses any request with the word `newer` or with no origin, and answers probes as it is told to.
#[derive(Default)]
struct Server {
    subscriptions: Mutex<Vec<String>>,
    /// From the last to the first. `None` gets no answer.
    probes: Mutex<Vec<Option<Code>>>,
}

fn synced() -> Bytes {
    encode(&SubscribeResponse { sync_response: true, ..Default::default() })
}

impl Service for Server {
    async fn answer(self: Arc<Self>, call: Call) -> Result<Messages, Status> {
        if call.method == Method::Subscribe {
            let request = String::from_utf8_lossy(&call.first).into_owned();
            let is_known = request.contains("openconfig") && !request.contains("newer");
            self.subscriptions.lock().push(request);
            return is_known.then(|| only(synced())).ok_or(Status::not_found("no such path"));
        }
        let code = self.probes.lock().pop().unwrap();
        match code {
            Some(Code::Ok) => Ok(only(Bytes::new())),
            Some(code) => Err(Status::new(code, "")),
            None => std::future::pending().await,
        }
    }
}

fn target_at(address: &str) -> Target {
    let config: Config =
        toml::from_str(&format!("[[switches]]\nname = 's'\ngnmi = '{address}'")).unwrap();
    let paths = Paths { needed: vec!["needed"], optional: vec!["newer", "older"] };
    Target::of(&config.switches[0], &config, paths).unwrap().unwrap()
}

fn served() -> (Target, Arc<Server>) {
    let (listener, server) = (grpc::listen(([127, 0, 0, 1], 0).into()).unwrap(), Arc::default());
    let target = target_at(&listener.local_addr().unwrap().to_string());
    tokio::spawn(grpc::serve(listener, None, Arc::clone(&server)).unwrap());
    (target, server)
}

#[tokio::test]
async fn only_the_paths_that_a_switch_lacks_are_left_out() {
    let (mut target, server) = served();
    let refusal = target.subscribe().await.err().unwrap();
    assert!(target.has_left_out_paths_for(&refusal).await);
    assert!(target.subscribe().await.unwrap().next().await.unwrap().sync_response);
    let last = server.subscriptions.lock().pop().unwrap();
    assert!(last.contains("needed") && last.contains("older"), "{last}");
    assert!(!target.has_left_out_paths_for(&refusal).await, "it would ask for ever");
}

#[tokio::test]
async fn a_probe_outlasts_a_lost_call_and_a_rate_limit() {
    let (target, server) = served();
    *server.probes.lock() =
        vec![Some(Code::Unauthenticated), Some(Code::ResourceExhausted), Some(Code::Ok), None];
    let began = std::time::Instant::now();
    assert!(
        target.probe().await.unwrap() >= began + PROBE_WAITS[0],
        "only the second was answered"
    );
    target.probe().await.unwrap();
    assert_eq!(target.probe().await.unwrap_err().code(), Code::Unauthenticated);
}

#[tokio::test(start_paused = true)]
async fn a_failed_login_is_tried_ever_more_seldom() {
    let (mut target, began, mut tries) = (target_at("127.0.0.1:1"), Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(600) {
        target.back_off(&Status::unauthenticated("")).await;
        tries += 1;
    }
    assert!(tries <= 16, "{tries}");
}

/// It gets a notification a second, for these ports.
async fn first_reading(ports: impl Iterator<Item = usize> + Send + 'static) -> Result<(), Code> {
    let tell = async |port: usize| {
        sleep(Duration::from_secs(1)).await;
        let update = Some(Notification::of_port(&port.to_string(), true));
        encode(&SubscribeResponse { update, ..Default::default() })
    };
    let messages = stream::iter(ports).then(tell).chain(stream::iter([synced()])).map(Ok).boxed();
    let mut responses = Responses::new(messages, Instant::now() + PATIENCE);
    while !responses.next().await.map_err(|it| it.code())?.sync_response {}
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_reading_may_take_long_but_must_get_on() {
    assert_eq!(first_reading(0..600).await, Ok(()));
    assert_eq!(first_reading((0..3).cycle()).await, Err(Code::DeadlineExceeded));
    let mut silent = Responses::new(stream::pending().boxed(), Instant::now() + PATIENCE);
    assert_eq!(silent.next().await.unwrap_err().code(), Code::DeadlineExceeded);
}
