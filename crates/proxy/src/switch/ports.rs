//! Follows a switch's ports by gNMI, since P4Runtime doesn't tell of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use hopcheck_model::{Hook, Match, Name, Op, PortSet, Stage, Unmodelled};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::Switch;
use crate::gnmi::Interfaces;
use crate::grpc::{Connection, Method, decode, encode};

const RESUBSCRIBE_AFTER: Duration = Duration::from_secs(1);
/// An edit may have given the switch other ports.
const RECONSIDER_EVERY: Duration = Duration::from_secs(10);

impl Switch {
    pub async fn follow_ports(self: Arc<Self>) {
        let Some(gnmi) = &self.gnmi else { return };
        let mut last_problem = None;
        loop {
            let failure = self
                .subscribe(gnmi)
                .await
                .err()
                .unwrap_or_else(|| Status::unavailable("the switch has ended it"));
            if last_problem.replace(failure.code()) != Some(failure.code()) {
                tracing::warn!(switch = %self.record.switch, problem = failure.message(), "no gNMI subscription");
            }
            self.record.set_ports(self.port_rules(&Interfaces::default()));
            sleep(RESUBSCRIBE_AFTER).await;
        }
    }

    async fn subscribe(&self, gnmi: &Connection) -> Result<(), Status> {
        let requests = stream::iter([encode(&Interfaces::request())]).chain(stream::pending());
        let mut responses = gnmi.open(Method::Subscribe, Default::default(), requests).await?;
        let mut interfaces = Interfaces::default();
        loop {
            if let Ok(response) = timeout(RECONSIDER_EVERY, responses.message()).await {
                let Some(response) = response? else { return Ok(()) };
                interfaces.handle(decode(&response)?);
            }
            self.record.set_ports(self.port_rules(&interfaces));
        }
    }

    /// A port whose state isn't known counts as up, and whatever crosses it is in doubt.
    pub(super) fn port_rules(&self, interfaces: &Interfaces) -> Vec<Op> {
        let network = self.record.cluster.network();
        let Some(switch) = network.switch_id(&self.record.switch).filter(|_| self.gnmi.is_some())
        else {
            return Vec::new();
        };
        let port_of = |own: &str| self.ports.get(own).cloned().unwrap_or_else(|| own.into());
        let states =
            BTreeMap::from_iter(interfaces.states().map(|(own, is_up)| (port_of(own), is_up)));
        let ports = network.switch(switch).ports.keys();
        let unknown: PortSet =
            ports.clone().filter(|it| !states.contains_key(*it)).cloned().collect();
        let doubt = |(stage, id): (Stage, &str)| {
            let hook = Some(Hook::Filter {
                stage,
                priority: i32::MAX.into(),
                ports: Some(unknown.clone()),
            });
            let why = "gNMI hasn't told whether these ports are up".into();
            Op::SetUnmodelled(Unmodelled { id: id.into(), matching: Match::ANY, hook, why }.into())
        };
        let doubts = [(Stage::In, "ports in"), (Stage::Out, "ports out")].map(doubt);
        let set =
            |port: &Name| Op::SetPort { port: port.clone(), up: states.get(port) != Some(&false) };
        ports.map(set).chain(doubts.into_iter().filter(|_| !unknown.is_empty())).collect()
    }
}
