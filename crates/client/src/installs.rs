//! Waiting until a gated change is clear, and confirming its install, through any outage.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopcheck_api::{Install, InstallResult, SubmitRequest};
use hopcheck_model::Seq;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;

use crate::alter::request_for;
use crate::error::Failure;
use crate::gateways::{GatewayConnection, Gateways, RETRY};
use crate::{Client, Error, MeantLog};

const INSTALLS_A_MESSAGE: usize = 4096;

/// One call that carries any number of waits and confirmations. Cheap to clone.
#[derive(Clone)]
pub struct Installer {
    open: Arc<Mutex<Unanswered>>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

#[derive(Default)]
struct Unanswered {
    by_id: BTreeMap<u64, (Request, oneshot::Sender<InstallResult>)>,
    last_id: u64,
    /// The current call's input.
    call: Option<mpsc::UnboundedSender<Request>>,
    /// Why the cluster will answer nothing more.
    rejection: Option<String>,
}

#[derive(Clone)]
enum Request {
    Wait(Install),
    Confirm(Install),
}

impl Client {
    /// For a caller that follows a restore by itself.
    pub fn installer(&self) -> Installer {
        self.installer_for(None)
    }

    /// Its calls fail once another log has replaced this one.
    pub fn installer_for(&self, log: Option<MeantLog>) -> Installer {
        let open = Arc::<Mutex<Unanswered>>::default();
        let driver = tokio::spawn(drive(self.gateways.clone(), open.clone(), log));
        Installer { open, _driver: AbortOnDropHandle::new(driver).into() }
    }
}

impl Installer {
    /// Asks at once, whenever the answer is awaited. Asking again gives a slow install more time.
    pub fn wait(
        &self,
        switch: &str,
        seq: Seq,
    ) -> impl Future<Output = Result<InstallResult, Error>> + use<> {
        self.ask(Request::Wait, switch, seq)
    }

    /// It is delivered even if the answer isn't awaited, for as long as the installer lives.
    pub fn confirm(
        &self,
        switch: &str,
        seq: Seq,
    ) -> impl Future<Output = Result<InstallResult, Error>> + use<> {
        self.ask(Request::Confirm, switch, seq)
    }

    fn ask(
        &self,
        request: fn(Install) -> Request,
        switch: &str,
        Seq(seq): Seq,
    ) -> impl Future<Output = Result<InstallResult, Error>> + use<> {
        let (tell, answer) = oneshot::channel();
        let mut open = self.open.lock();
        if open.rejection.is_none() {
            open.last_id += 1;
            let id = open.last_id;
            let request = request(Install { id, switch: switch.into(), seq });
            open.call.iter().for_each(|call| drop(call.send(request.clone())));
            open.by_id.insert(id, (request, tell));
        }
        let installer = self.clone();
        async move {
            let rejection = |_| installer.open.lock().rejection.clone().unwrap_or_default();
            let answer = answer.await.map_err(rejection).map_err(Error::Rejected);
            drop(installer);
            answer
        }
    }
}

async fn drive(gateways: Arc<Gateways>, open: Arc<Mutex<Unanswered>>, log: Option<MeantLog>) {
    let rejection = loop {
        let route = match gateways.choose(0).await {
            Ok(route) => route,
            Err(error) => break error,
        };
        tokio::select! {
            ended = converse(route.clone(), &open, log.as_ref()) => match ended {
                Err(Failure::Final(error)) => break error,
                _ => tokio::time::sleep(RETRY).await,
            },
            () = gateways.outdone(&route) => {}
        }
    };
    *open.lock() = Unanswered { rejection: Some(rejection.to_string()), ..Unanswered::default() };
}

async fn converse(
    mut route: GatewayConnection,
    open: &Mutex<Unanswered>,
    log: Option<&MeantLog>,
) -> Result<(), Failure> {
    let (call, requests) = mpsc::unbounded_channel();
    {
        let mut open = open.lock();
        open.by_id.values().for_each(|(request, _)| drop(call.send(request.clone())));
        open.call = Some(call);
    }
    let requests = UnboundedReceiverStream::new(requests);
    let batches = futures::StreamExt::ready_chunks(requests, INSTALLS_A_MESSAGE);
    let messages = futures::StreamExt::map(batches, message_of);
    let request = request_for(log, messages, &mut route.stub).await?;
    let mut responses = route.stub.submit(request).await?.into_inner();
    while let Some(response) = responses.message().await? {
        route.note_answer();
        let mut open = open.lock();
        for result in response.installs {
            if let Some((_, tell)) = open.by_id.remove(&result.id) {
                drop(tell.send(result));
            }
        }
    }
    Ok(())
}

fn message_of(requests: Vec<Request>) -> SubmitRequest {
    let mut message = SubmitRequest::default();
    for request in requests {
        match request {
            Request::Wait(install) => message.waits.push(install),
            Request::Confirm(install) => message.installed.push(install),
        }
    }
    message
}
