//! Intents about packets that routers drop by their own checks of sources, which the model lacks.

use crate::output::{Exit, Printer};
use hopcheck_api::IntentsRequest;
use hopcheck_client::{Client, Stub};
use hopcheck_model::{Intent, Interface, Name, Network, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// By switch.
pub type Declarations = BTreeMap<Name, Arc<[Interface]>>;

/// The ids of those that are only about such packets.
pub fn doubted(intents: &[Intent], network: &Network, declarations: &Declarations) -> Vec<Name> {
    let all = || declarations.iter().map(|(switch, own)| (switch, &**own));
    let is_doubted = |it: &&Intent| it.is_of_forged_sources(network, all());
    intents.iter().filter(is_doubted).map(|it| it.id.clone()).collect()
}

pub fn admit(doubted: &[Name], printer: &mut Printer) {
    for id in doubted {
        eprintln!("unknown: {}", Intent::doubt_of_forged_sources(id));
        printer.raise(Exit::Unknown);
    }
}

/// For the intents that a cluster has.
pub async fn admit_on(client: &Client, printer: &mut Printer) -> anyhow::Result<()> {
    let lines =
        client.lines(async |mut stub: Stub| stub.intents(IntentsRequest::default()).await).await?;
    if !lines.iter().any(|it| it.contains("\"src\"")) {
        return Ok(());
    }
    let network = json::parse_network(client.network().await?.as_bytes())?;
    let intents =
        Vec::from_iter(lines.iter().flat_map(|it| json::parse_intent(&network, it.as_bytes())));
    let declared = client.interfaces("").await?.1.into_iter().map(|it| (it.switch, it.interfaces));
    admit(&doubted(&intents, &network, &declared.collect()), printer);
    Ok(())
}
