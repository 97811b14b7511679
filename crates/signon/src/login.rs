//! What `hopcheck login` keeps for later commands: one private file for each cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, io};

use hopcheck_net::{create_private_folder, replace_privately, unix_s};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{Issuer, IssuerError, Registration, Tokens};

/// A token is renewed so long before its end, or halfway there if that is later.
const MARGIN_S: u64 = 60;

#[derive(Debug, thiserror::Error)]
pub enum LoginError {
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    #[error("neither XDG_CONFIG_HOME nor HOME is set, so there is nowhere to keep a sign-in")]
    Homeless,
    #[error("your sign-in has expired; run `hopcheck login`")]
    Expired,
    #[error("your sign-in has expired, and {0}; run `hopcheck login`")]
    NotRenewed(IssuerError),
}

#[derive(Serialize, Deserialize)]
pub struct Login {
    /// The gateways, each as `host:port`. The token is shown to no others.
    pub gateways: Vec<String>,
    /// The certificate of the cluster's authority, in PEM.
    pub authority: String,
    pub registration: Registration,
    pub tokens: Tokens,
}

fn folder() -> Result<PathBuf, LoginError> {
    let set = |name| env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
    let config = set("XDG_CONFIG_HOME").or_else(|| Some(set("HOME")?.join(".config")));
    Ok(config.ok_or(LoginError::Homeless)?.join("hopcheck/logins"))
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> LoginError {
    |error| LoginError::File(path.into(), error)
}

impl Login {
    /// The one that was made for any of these gateways, and its file.
    pub fn find(gateways: &[String]) -> Option<(PathBuf, Self)> {
        let paths = fs::read_dir(folder().ok()?).ok()?.filter_map(|it| Some(it.ok()?.path()));
        let paths = paths.filter(|it| it.extension().is_some_and(|it| it == "json"));
        let mut all = paths.filter_map(|path| Self::read(&path).ok().map(|it| (path, it)));
        all.find(|(_, it)| it.gateways.iter().any(|own| gateways.contains(own)))
    }

    /// Deletes all that were made for any of these gateways, and says whether there were any.
    pub fn forget(gateways: &[String]) -> Result<bool, LoginError> {
        let mut was_known = false;
        while let Some((path, _)) = Self::find(gateways) {
            fs::remove_file(&path).map_err(at(&path))?;
            was_known = true;
        }
        Ok(was_known)
    }

    pub fn save(&self) -> Result<(), LoginError> {
        let folder = folder()?;
        create_private_folder(&folder).map_err(at(&folder))?;
        Self::forget(&self.gateways)?;
        let name = self.gateways[0].replace(|it: char| !it.is_alphanumeric() && it != '.', "-");
        self.write(&folder.join(format!("{name}.json")))
    }

    /// The file's token, which is first renewed if it is near its end. It blocks.
    pub fn fresh_token(path: &Path) -> Result<String, LoginError> {
        // An issuer may take a refresh token only once, so processes take turns.
        let folder = path.parent().unwrap_or(path);
        let _turn = File::open(folder).and_then(|it| it.lock().map(|()| it)).map_err(at(folder))?;
        let mut login = Self::read(path)?;
        let claims = jsonwebtoken::dangerous::insecure_decode_claims(&login.tokens.id_token);
        let claims: Value = claims.unwrap_or_default();
        let [issued_s, end_s] = ["iat", "exp"].map(|it| claims[it].as_f64().unwrap_or(0.0) as u64);
        if unix_s() + MARGIN_S.min(end_s.saturating_sub(issued_s) / 2) < end_s {
            return Ok(login.tokens.id_token);
        }
        let renew = |token: &str| Issuer::discover(&login.registration)?.refresh(token);
        match login.tokens.refresh_token.as_deref().map(renew) {
            Some(Ok(tokens)) => {
                login.tokens = tokens;
                login.write(path)?;
            }
            _ if unix_s() < end_s => {}
            Some(Err(error)) => return Err(LoginError::NotRenewed(error)),
            None => return Err(LoginError::Expired),
        }
        Ok(login.tokens.id_token)
    }

    fn read(path: &Path) -> Result<Self, LoginError> {
        let bytes = fs::read(path).map_err(at(path))?;
        serde_json::from_slice(&bytes).map_err(|_| at(path)(io::ErrorKind::InvalidData.into()))
    }

    fn write(&self, path: &Path) -> Result<(), LoginError> {
        replace_privately(path, &serde_json::to_vec(self).expect("it is plain data"))
            .map_err(at(path))
    }
}
