//! The authority's key, and the issuing and revoking of certificates with it.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, PKCS_ED25519,
    RevokedCertParams, SanType,
};
use time::OffsetDateTime;

use crate::credentials::certificates;
use crate::register::{Register, Which};
use crate::{
    Certificate, Credentials, Error, PEM_START, PUBLIC, Revoked, SECRET, certifies, read,
    server_name, write,
};

pub(crate) const CERTIFICATE_FILE: &str = "ca.pem";
const KEY_FILE: &str = "ca.key";
const REGISTER_FILE: &str = "ca.register";
const LIST_LABEL: &str = "X509 CRL-----";

/// Whoever holds a certificate from this authority belongs to the cluster, until that expires or is
/// revoked.
pub struct Authority {
    /// Its certificate, and then its revocation list if it has revoked anything.
    public_pem: String,
    issuer: Issuer<'static, KeyPair>,
    register: Mutex<Register>,
    /// Of the certificates that it issues from now on.
    pub lifetime: Duration,
    /// The names whose certificates lay beside the register, and were missing from it.
    pub unregistered: Vec<String>,
}

impl Authority {
    pub const LIFETIME_DEFAULT: Duration = Duration::from_secs(365 * 24 * 3600);

    pub fn generate() -> Result<Self, Error> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let public_pem = own_params().self_signed(&key)?.pem();
        Ok(Self {
            public_pem,
            issuer: Issuer::new(own_params(), key),
            register: Mutex::default(),
            lifetime: Self::LIFETIME_DEFAULT,
            unregistered: Vec::new(),
        })
    }

    /// Whether `save` would overwrite anything.
    pub fn has_files_in(directory: &Path) -> bool {
        [CERTIFICATE_FILE, KEY_FILE, REGISTER_FILE].iter().any(|it| directory.join(it).exists())
    }

    /// Reads what `save` wrote. Any one file may be from a backup, so each adds what the others lack.
    pub fn load(directory: &Path) -> Result<Self, Error> {
        let public_pem = read(&directory.join(CERTIFICATE_FILE))?;
        let key = KeyPair::from_pem(&read(&directory.join(KEY_FILE))?)
            .map_err(|error| Error::Pem { what: "authority's key", reason: error.to_string() })?;
        let mut register: Register = read(&directory.join(REGISTER_FILE))?.parse()?;
        let mut unregistered = issued_in(directory)?;
        unregistered.retain(|(name, serial)| register.recall(*serial, name));
        let listed = Revoked::listed_in(&public_pem)?;
        register.take_in(&listed);
        let is_listed = register.revoked().all(|serial| listed.contains(&serial.to_be_bytes()));
        let mut authority = Self {
            public_pem,
            issuer: Issuer::new(own_params(), key),
            register: Mutex::new(register),
            lifetime: Self::LIFETIME_DEFAULT,
            unregistered: unregistered.into_iter().map(|(name, _)| name).collect(),
        };
        if !is_listed {
            authority.renew_list()?;
        }
        Ok(authority)
    }

    /// Writes `ca.pem`, `ca.key` and `ca.register`. What was issued since cannot be revoked.
    pub fn save(&self, directory: &Path) -> Result<(), Error> {
        write(&directory.join(KEY_FILE), &self.issuer.key().serialize_pem(), SECRET)?;
        write(&directory.join(REGISTER_FILE), &self.register().to_string(), SECRET)?;
        write(&directory.join(CERTIFICATE_FILE), &self.public_pem, PUBLIC)
    }

    /// Returns how many certificates were valid until now.
    pub fn revoke(&mut self, name: &str, which: Which) -> Result<usize, Error> {
        let count = self.register().revoke(name, which)?;
        self.renew_list().map(|()| count)
    }

    /// Replaces the revocation lists by one that has all of theirs, and all of the register's.
    fn renew_list(&mut self) -> Result<(), Error> {
        let (listed, now) = (Revoked::listed_in(&self.public_pem)?, OffsetDateTime::now_utc());
        let mut serials = BTreeSet::from_iter(listed.serials().map(Vec::from));
        serials.extend(self.register().revoked().map(|serial| serial.to_be_bytes().to_vec()));
        let entry = |serial: Vec<u8>| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let revoked_certs: Vec<_> = serials.into_iter().map(entry).collect();
        let list = CertificateRevocationListParams {
            this_update: now,
            next_update: own_params().not_after,
            crl_number: (revoked_certs.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = list.signed_by(&self.issuer)?.pem()?;
        let others = self.public_pem.split(PEM_START).filter(|it| !it.starts_with(LIST_LABEL));
        self.public_pem = Vec::from_iter(others).join(PEM_START) + &list;
        Ok(())
    }

    /// Credentials that serve for both ends of a connection. Nodes know each other by `name`;
    /// etcd goes by `addresses`.
    pub fn issue(&self, name: &str, addresses: &[IpAddr]) -> Result<Credentials, Error> {
        server_name(name)?;
        let mut params = CertificateParams::new([name.to_owned()])?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.subject_alt_names.extend(addresses.iter().copied().map(SanType::IpAddress));
        let longest = (params.not_after - OffsetDateTime::now_utc()).unsigned_abs();
        params.not_after = OffsetDateTime::now_utc() + self.lifetime.min(longest);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.serial_number = Some(self.register().enter(name)?.to_be_bytes().to_vec().into());
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(Credentials {
            ca_pem: self.public_pem.clone(),
            certificate_pem: params.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }

    fn register(&self) -> MutexGuard<'_, Register> {
        self.register.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The name and the serial number of each `NAME.pem` that is a certificate for that name.
fn issued_in(directory: &Path) -> Result<Vec<(String, u128)>, Error> {
    let issued = |path: &Path| {
        let name = path.file_name()?.to_str()?.strip_suffix(".pem")?;
        let chain = certificates(&read(path).ok()?, "certificate").ok()?;
        let serial = u128::from_be_bytes((*Certificate::first_of(&chain).serial).try_into().ok()?);
        certifies(&chain[0], name).then(|| (name.to_owned(), serial))
    };
    let unread = |source| Error::Read { path: directory.to_owned(), source };
    let entries = fs::read_dir(directory).map_err(unread)?.flatten();
    Ok(entries.filter_map(|entry| issued(&entry.path())).collect())
}

fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Driftline cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}
