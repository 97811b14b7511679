//! Tells agents of the switches' interfaces.

use hopcheck_cluster::InterfaceIndex;

use super::inquiries::line;
use super::requests::{Serving, Stop};

pub async fn serve(serving: &Serving<'_>, after: String) -> Result<Vec<String>, Stop> {
    let now_us = serving.leadership.call(|leader| leader.now_us()).await?;
    let mut kept = serving.leadership.desk.interfaces.clone().lock_owned().await;
    let read = move |ledger: &_| {
        let index = InterfaceIndex::of(ledger, kept.take(), now_us)?;
        kept.insert(index).since(ledger, &after)
    };
    let (mut heading, switches) = serving.read(read).await?;
    if heading.whole {
        heading.reporting = serving.leadership.call(|leader| leader.reporting()).await?;
    }
    Ok([line(&heading)].into_iter().chain(switches.iter().map(line)).collect())
}
