//! `hopcheck login`, `logout` and `token`, and how other commands find a token.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs};

use anyhow::{Context, bail};
use hopcheck_client::{Target, TokenSource};
use hopcheck_signon::{Issuer, Login, Registration};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::block_in_place;

use crate::output::{Escaped, Printer};

const AUTHORITY: &str = "HOPCHECK_AUTHORITY";
/// No flag gives it, since every user of a machine can read a command's arguments.
const TOKEN: &str = "HOPCHECK_TOKEN";

#[derive(clap::Args)]
pub struct Cluster {
    /// The cluster's gateways, as host:port with commas between
    #[arg(long, value_name = "ADDRESSES", env = "HOPCHECK_SERVER")]
    server: String,
}

/// Sign in with your browser, on this machine or any other
///
/// Later commands for these gateways then need no --credential.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// The cluster's authority.crt, by which its gateways are known [default: that of the last login]
    #[arg(long, value_name = "FILE", env = AUTHORITY)]
    authority: Option<PathBuf>,
}

#[derive(Deserialize, Serialize)]
struct Caller {
    name: String,
    roles: Vec<String>,
}

fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| path.display().to_string())
}

fn fixed(token: String) -> Option<TokenSource> {
    Some(Arc::new(move || Ok(token.clone())))
}

impl Args {
    pub async fn run(self, printer: &mut Printer) -> anyhow::Result<()> {
        let target = Target::new(&self.cluster.server)?;
        let gateways = target.addresses();
        let authority = match (&self.authority, Login::find(&gateways)) {
            (Some(path), _) => read(path)?,
            (None, Some((_, earlier))) => earlier.authority,
            (None, None) => {
                bail!("pass --authority FILE: the cluster's authority.crt, which is no secret")
            }
        };
        let stranger = target.clone().with_token(&authority, None)?;
        let registration: Registration =
            serde_json::from_slice(&stranger.get("/v1/sign-on").await?)?;
        let tokens = block_in_place(|| {
            let issuer = Issuer::discover(&registration)?;
            let code = issuer.begin_device_flow()?;
            let url = code.verification_uri_complete.as_ref().unwrap_or(&code.verification_uri);
            eprintln!("Open {} and confirm the code {}", Escaped(url), Escaped(&code.user_code));
            issuer.finish_device_flow(&code)
        })?;
        let target = target.with_token(&authority, fixed(tokens.id_token.clone()))?;
        let caller: Caller = serde_json::from_slice(&target.get("/v1/caller").await?)?;
        Login { gateways, authority, registration, tokens }.save()?;
        let roles = caller.roles.join(", ").replace('_', "-");
        let plain = format!("Signed in as {} ({}).", Escaped(&caller.name), Escaped(&roles));
        Ok(printer.either(&caller, plain)?)
    }
}

impl Cluster {
    pub fn log_out(self, printer: &mut Printer) -> anyhow::Result<()> {
        let was_known = Login::forget(&Target::new(&self.server)?.addresses())?;
        let plain = if was_known { "Signed out." } else { "You weren't signed in." };
        Ok(printer.either(&json!({"was_signed_in": was_known}), plain)?)
    }

    pub fn print_token(self, printer: &mut Printer) -> anyhow::Result<()> {
        let found = Login::find(&Target::new(&self.server)?.addresses());
        let (path, _) =
            found.context("you aren't signed in to this cluster; run `hopcheck login`")?;
        let token = Login::fresh_token(&path)?;
        Ok(printer.either(&json!({"token": token}), &token)?)
    }
}

/// Has the target show the environment's token, or else that of a login, if there is either.
pub fn with_any_token(target: Target) -> anyhow::Result<Target> {
    let set = |name| env::var(name).ok().filter(|it| !it.is_empty());
    let (authority, source) = match (set(TOKEN), set(AUTHORITY), Login::find(&target.addresses())) {
        (Some(token), Some(path), _) => (read(path.as_ref())?, fixed(token)),
        (Some(token), None, Some((_, login))) => (login.authority, fixed(token)),
        (Some(_), None, None) => {
            bail!("with {TOKEN}, set {AUTHORITY} to the cluster's authority.crt")
        }
        (None, _, Some((path, login))) => {
            let fresh = move || Login::fresh_token(&path).map_err(|it| it.to_string());
            (login.authority, Some(Arc::new(fresh) as TokenSource))
        }
        (None, _, None) => return Ok(target),
    };
    Ok(target.with_token(&authority, source)?)
}
