//! `hopcheck certs --revoke`.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::select_ok;
use hopcheck_net::{
    Authority, Config, Credential, LinkError, Node, REVOKE_SERVICE, Role, Transport, check_name,
    unix_s,
};
use tokio::time::{Instant, sleep};

const FIND_LEADER: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(100);

/// Returns once the revocation is logged, and a credential made for `name` would be free of it.
pub async fn revoke(config: &Config, holder: &str, name: &str) -> anyhow::Result<()> {
    check_name("a credential's name", name).map_err(|problem| anyhow!(problem))?;
    let folder = config.tls.as_ref().context("this cluster has no `tls`, and so no credentials")?;
    let transport = Transport::new(config, holder)?;
    let known = Credential::load(&folder.join(format!("{name}.pem")));
    if known.is_err() {
        eprintln!("note: {} has no credential `{name}`; check the spelling", folder.display());
    }
    // It may have been made on a machine whose clock is ahead.
    let through_s = unix_s().max(known.map_or(0, |it| it.identity().issued_s));
    let ask = async |node: &Node| {
        let mut link = transport.connect(node, REVOKE_SERVICE).await?;
        link.sender.send(&(name, through_s)).await?;
        link.receiver.recv::<Result<(), String>>().await
    };
    let deadline = Instant::now() + FIND_LEADER;
    loop {
        match select_ok(config.nodes_with(Role::Log).map(|node| Box::pin(ask(node)))).await {
            Ok((answer, _)) => break answer.map_err(|problem| anyhow!(problem))?,
            Err(error @ LinkError::Refused(_)) => bail!(error),
            Err(error) => ensure!(Instant::now() < deadline, "found no leader of the log: {error}"),
        }
        sleep(RETRY).await;
    }
    transport.revocations().extend([(name.into(), through_s)].into());
    if let Err(error) = transport.revocations().save(folder) {
        eprintln!("note: it is revoked, but this machine's list of revocations lacks it: {error}");
    }
    // Opening a folder with no key would fail, or make a new authority.
    let listing =
        folder.join("authority.key").exists().then(|| Authority::open(folder, &config.cluster));
    match listing.map(|authority| authority?.list_as_revoked(name)) {
        Some(Ok(_)) => {}
        Some(Err(error)) => eprintln!("note: it is revoked, but `revoked.crl` lacks it: {error}"),
        None => {
            eprintln!("note: it is revoked, but only `authority.key` can add it to `revoked.crl`")
        }
    }
    while unix_s() <= through_s {
        sleep(RETRY).await;
    }
    Ok(())
}
