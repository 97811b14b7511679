//! Passes controllers' calls to the switch that has their `device_id`.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tonic::Status;

use crate::grpc::{Call, Messages, Method, Service, decode, not_served, only};
use crate::p4::{AnyRequest, StreamMessage};
use crate::switch::{Caller, Switch};

/// The switches behind one of the proxy's addresses.
#[derive(Default)]
pub struct Relay(BTreeMap<u64, Arc<Switch>>);

impl Relay {
    pub fn add(&mut self, switch: Arc<Switch>) -> anyhow::Result<()> {
        if let Some(other) = self.0.insert(switch.device_id, switch.clone()) {
            let [one, other] = [&other, &switch].map(|it| &it.record.switch);
            anyhow::bail!(
                "{one:?} and {other:?} have the same device_id; give each its own `listen`"
            );
        }
        Ok(())
    }

    fn switch_for(&self, call: &Call) -> Result<Arc<Switch>, Status> {
        let device_id = match call.method {
            Method::StreamChannel => {
                let unnamed =
                    || Status::failed_precondition("a stream must begin with an arbitration");
                decode::<StreamMessage>(&call.first)?.arbitration.ok_or_else(unnamed)?.device_id
            }
            Method::Subscribe | Method::GnmiCapabilities => return Err(not_served()),
            _ => decode::<AnyRequest>(&call.first)?.device_id,
        };
        // Older versions ask for capabilities without naming a device.
        let any = self.0.values().next().filter(|_| call.method == Method::Capabilities);
        let unknown =
            || Status::not_found(format!("the proxy has no device {device_id} at this address"));
        self.0.get(&device_id).or(any).cloned().ok_or_else(unknown)
    }
}

impl Service for Relay {
    async fn answer(self: Arc<Self>, call: Call) -> Result<Messages, Status> {
        let switch = self.switch_for(&call)?;
        let Call { method, peer, metadata, first, rest } = call;
        if matches!(method, Method::Write | Method::SetPipeline) {
            let caller = Caller::new(method, peer, metadata, first)?;
            // It goes on if its caller goes, or a change would be left half way.
            let answer = tokio::spawn(async move { switch.alter(caller).await }).await;
            return answer.map_err(|it| Status::internal(it.to_string()))?.map(only);
        }
        let requests = stream::iter([first]).chain(rest.scan((), |(), it| ready(it.ok())));
        let responses = switch.connection.open(method, metadata, requests.boxed()).await?;
        if method != Method::StreamChannel {
            return Ok(responses.boxed());
        }
        let listener = switch.elections.listen();
        Ok(responses.inspect_ok(move |it| listener.hear(it)).boxed())
    }
}
