//! Intents about packets that routers drop by their own checks of sources, which the model lacks.

use crate::output::{Exit, Printer};
use hopcheck_api::IntentsRequest;
use hopcheck_client::{Client, Stub};
use hopcheck_model::{Intent, Interface, Name, Network, Place, Prefix, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// By switch.
pub type Declarations = BTreeMap<Name, Arc<[Interface]>>;

fn source_of(intent: &Intent) -> Option<Prefix> {
    Some(intent.matching.src?.enclosing())
}

/// The ids of those that are only about such packets. A router's own, from its own address, aren't among them.
pub fn doubted(intents: &[Intent], network: &Network, declarations: &Declarations) -> Vec<Name> {
    let is_doubted = |intent: &&Intent| {
        let Some(src) = source_of(intent) else { return false };
        let vrf = intent.matching.vrf.map(|it| network.vrf_name(it).as_str());
        let checking = declarations
            .iter()
            .filter(|(_, all)| all.iter().any(|it| it.takes_for_forged(vrf, src)));
        let sends_them = |(switch, all): (&Name, &Arc<[Interface]>)| {
            let is_there = |it: &Place| it.holds(switch, None);
            let mut own = all.iter().flat_map(|it| &it.addresses).filter(|it| !it.ip.is_loopback());
            own.any(|it| it.ip == src.family().address(src.bits()))
                && intent.from.as_ref().is_none_or(|it| it.iter().any(is_there))
        };
        checking.clone().next().is_some() && !{ checking }.any(sends_them)
    };
    intents.iter().filter(is_doubted).map(|it| it.id.clone()).collect()
}

pub fn admit(doubted: &[Name], printer: &mut Printer) {
    for id in doubted {
        eprintln!("unknown: the intent {id:?} is about a source that routers may drop as forged");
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
