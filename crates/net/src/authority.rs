//! A cluster's own certificate authority, which issues every credential.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SerialNumber,
};
use x509_parser::pem::Pem;
use x509_parser::revocation_list::RevokedCertificate;

use crate::config::check_name;
use crate::{
    Access, Node, Role, SERVER_NAME, TlsError, create_durably, create_folder, replace_durably,
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// A certificate is valid from this long before it was issued, for a machine whose clock is behind.
pub(crate) const BACKDATING: Duration = DAY;
const AUTHORITY_LIFE: Duration = DAY.saturating_mul(20 * 365);
const NODE_LIFE: Duration = DAY.saturating_mul(10 * 365);
/// A TLS handshake has room for about four times this.
const MOST_ACCESS_BYTES: usize = 16 << 10;

/// The key and certificate in a cluster's `tls` folder: `authority.key` and `authority.crt`.
pub struct Authority {
    folder: PathBuf,
    cluster: String,
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    /// Loads the authority in `folder`, or makes one if the folder has no credentials either.
    pub fn open(folder: &Path, cluster: &str) -> Result<Self, TlsError> {
        let (key_path, certificate_path) =
            (folder.join("authority.key"), folder.join("authority.crt"));
        let listed = create_folder(folder, 0o700).and_then(|()| fs::read_dir(folder));
        let mut files = listed.map_err(|e| TlsError::file(folder, e))?.flatten().map(|f| f.path());
        let is_ours = |path: PathBuf| path.extension().is_some_and(|e| e == "pem" || e == "crt");
        let is_new = !files.any(is_ours);
        if !key_path.exists() {
            if !is_new {
                let problem = "it is missing, and a new authority's credentials would not work with \
                               those in this folder; run this where the key is kept";
                return Err(TlsError::file(&key_path, problem));
            }
            write_new(&key_path, &KeyPair::generate()?.serialize_pem(), 0o600)?;
        }
        let read = |path: &Path| fs::read_to_string(path).map_err(|e| TlsError::file(path, e));
        let key = KeyPair::from_pem(&read(&key_path)?).map_err(|e| TlsError::file(&key_path, e))?;
        // A run that was cut short may have made the key alone.
        if is_new {
            let mut params = params(cluster, "hopcheck authority", Vec::new(), AUTHORITY_LIFE)?;
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            write_new(&certificate_path, &params.self_signed(&key)?.pem(), 0o644)?;
        }
        let certificate = read(&certificate_path)?;
        let issuer = Issuer::from_ca_cert_pem(&certificate, key);
        let issuer = issuer.map_err(|e| TlsError::file(&certificate_path, e))?;
        if organisation(&certificate).as_deref() != Some(cluster) {
            let problem = format!("this is not the authority of cluster `{cluster}`");
            return Err(TlsError::file(&certificate_path, problem));
        }
        Ok(Self { folder: folder.into(), cluster: cluster.into(), issuer, certificate })
    }

    /// Where the credential of a node or client goes.
    pub fn path_of(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{name}.pem"))
    }

    /// The certificate also names the node's host, and a gateway's that of the `service`, for clients that
    /// check those, such as `curl`.
    pub fn issue_to_node(&self, node: &Node, service: Option<&str>) -> Result<PathBuf, TlsError> {
        let addresses =
            [&*node.address].into_iter().chain(service.filter(|_| node.role == Role::Gateway));
        let hosts =
            addresses.filter_map(|it| Some(it.rsplit_once(':')?.0.trim_matches(['[', ']'])));
        let hosts = [SERVER_NAME].into_iter().chain(hosts).map(String::from).collect();
        let mut params = params(&self.cluster, &node.name, hosts, NODE_LIFE)?;
        params.extended_key_usages.push(ServerAuth);
        self.issue(params, &node.name, &Access::Node(node.role))
    }

    /// A client's certificate can't be used to serve, so its holder can't pose as a node.
    pub fn issue_to_client(
        &self,
        name: &str,
        access: &Access,
        life: Duration,
    ) -> Result<PathBuf, TlsError> {
        self.issue(params(&self.cluster, name, Vec::new(), life.min(AUTHORITY_LIFE))?, name, access)
    }

    /// Adds the credential in `NAME.pem` to `revoked.crl`, for clients that can't ask the log.
    pub fn list_as_revoked(&self, name: &str) -> Result<PathBuf, TlsError> {
        let (credential, path) = (self.path_of(name), self.folder.join("revoked.crl"));
        let pem = fs::read(&credential).map_err(|error| TlsError::file(&credential, error))?;
        let serial = serial_of(&pem).ok_or_else(|| TlsError::file(&credential, "it is damaged"))?;
        // Several commands may revoke at once.
        let folder = File::open(&self.folder).and_then(|folder| folder.lock().map(|()| folder));
        let _lock = folder.map_err(|error| TlsError::file(&self.folder, error))?;
        let mut revoked_certs = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => (read.ok().and_then(|pem| listed_in(&pem)))
                .ok_or_else(|| TlsError::file(&path, "it can't be read"))?,
        };
        let now = SystemTime::now();
        if revoked_certs.iter().all(|it| it.serial_number != serial) {
            revoked_certs.push(revoked(serial, now));
        }
        let list = CertificateRevocationListParams {
            this_update: (now - BACKDATING).into(),
            // Nothing renews it, and clients refuse every server once their list is out of date.
            next_update: (now + AUTHORITY_LIFE).into(),
            crl_number: (revoked_certs.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let pem = match list.signed_by(&self.issuer) {
            Err(rcgen::Error::IssuerNotCrlSigner) => {
                return Err(TlsError::file(&path, "an authority of 0.6.0 or before can't sign it"));
            }
            signed => signed?.pem()?,
        };
        let written = replace_durably(&path, |draft| fs::write(draft, pem));
        written.map_err(|error| TlsError::file(&path, error)).map(|()| path)
    }

    fn issue(
        &self,
        mut params: CertificateParams,
        name: &str,
        access: &Access,
    ) -> Result<PathBuf, TlsError> {
        check_name("a credential's name", name).map_err(|e| TlsError::file(&self.folder, e))?;
        let path = self.path_of(name);
        let access = serde_json::to_string(access).expect("access is plain data");
        if access.len() > MOST_ACCESS_BYTES {
            return Err(TlsError::file(
                &path,
                "the switches' names are over 16 KiB; use `*` in them",
            ));
        }
        params.distinguished_name.push(DnType::OrganizationalUnitName, access);
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages.push(ClientAuth);
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        write_new(&path, &(key.serialize_pem() + &certificate.pem() + &self.certificate), 0o600)?;
        Ok(path)
    }
}

fn params(
    cluster: &str,
    name: &str,
    hosts: Vec<String>,
    life: Duration,
) -> Result<CertificateParams, TlsError> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, cluster);
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - BACKDATING).into();
    params.not_after = (SystemTime::now() + life).into();
    Ok(params)
}

fn organisation(pem: &str) -> Option<String> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).ok()?;
    let certificate = pem.parse_x509().ok()?;
    Some(certificate.subject().iter_organization().next()?.as_str().ok()?.into())
}

/// That of the first certificate in a credential, which is its holder's.
fn serial_of(credential: &[u8]) -> Option<SerialNumber> {
    let mut blocks = Pem::iter_from_buffer(credential).flatten();
    let pem = blocks.find(|block| block.label == "CERTIFICATE")?;
    Some(pem.parse_x509().ok()?.serial.to_bytes_be().into())
}

fn listed_in(list: &[u8]) -> Option<Vec<RevokedCertParams>> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(list).ok()?;
    let (_, list) = x509_parser::parse_x509_crl(&pem.contents).ok()?;
    let listed = list.iter_revoked_certificates();
    let entry = |it: &RevokedCertificate| {
        revoked(it.serial().to_bytes_be().into(), it.revocation_date.to_datetime().into())
    };
    Some(listed.map(entry).collect())
}

fn revoked(serial_number: SerialNumber, at: SystemTime) -> RevokedCertParams {
    let revocation_time = at.into();
    RevokedCertParams { serial_number, revocation_time, reason_code: None, invalidity_date: None }
}

fn write_new(path: &Path, text: &str, mode: u32) -> Result<(), TlsError> {
    create_durably(path, text.as_bytes(), mode).map_err(|error| TlsError::file(path, error))
}
