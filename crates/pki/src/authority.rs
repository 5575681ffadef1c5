//! The authority's key, and the issuing and revoking of certificates with it.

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

use crate::register::{Register, Which};
use crate::{Credentials, Error, PUBLIC, SECRET, read, server_name, write};

pub(crate) const CERTIFICATE_FILE: &str = "ca.pem";
const KEY_FILE: &str = "ca.key";
const REGISTER_FILE: &str = "ca.register";
const LIST_START: &str = "-----BEGIN X509 CRL-----";

/// Whoever holds a certificate from this authority belongs to the cluster, until that expires or is
/// revoked.
pub struct Authority {
    /// Its certificate, and then its revocation list if it has revoked anything.
    public_pem: String,
    issuer: Issuer<'static, KeyPair>,
    register: Mutex<Register>,
    /// Of the certificates that it issues from now on.
    pub lifetime: Duration,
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
        })
    }

    /// Whether `save` would overwrite anything.
    pub fn has_files_in(directory: &Path) -> bool {
        [CERTIFICATE_FILE, KEY_FILE, REGISTER_FILE].iter().any(|it| directory.join(it).exists())
    }

    /// Reads what `save` wrote.
    pub fn load(directory: &Path) -> Result<Self, Error> {
        let public_pem = read(&directory.join(CERTIFICATE_FILE))?;
        let key = KeyPair::from_pem(&read(&directory.join(KEY_FILE))?)
            .map_err(|error| Error::Pem { what: "authority's key", reason: error.to_string() })?;
        let register = Mutex::new(read(&directory.join(REGISTER_FILE))?.parse()?);
        Ok(Self {
            public_pem,
            issuer: Issuer::new(own_params(), key),
            register,
            lifetime: Self::LIFETIME_DEFAULT,
        })
    }

    /// Writes `ca.pem`, `ca.key` and `ca.register`. What was issued since cannot be revoked.
    pub fn save(&self, directory: &Path) -> Result<(), Error> {
        write(&directory.join(KEY_FILE), &self.issuer.key().serialize_pem(), SECRET)?;
        write(&directory.join(REGISTER_FILE), &self.register().to_string(), SECRET)?;
        write(&directory.join(CERTIFICATE_FILE), &self.public_pem, PUBLIC)
    }

    /// Returns how many certificates were valid until now.
    pub fn revoke(&mut self, name: &str, which: Which) -> Result<usize, Error> {
        let (count, now) = (self.register().revoke(name, which)?, OffsetDateTime::now_utc());
        let entry = |serial: u128| RevokedCertParams {
            serial_number: serial.to_be_bytes().to_vec().into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let revoked_certs: Vec<_> = self.register().revoked().map(entry).collect();
        let list = CertificateRevocationListParams {
            this_update: now,
            next_update: own_params().not_after,
            crl_number: (revoked_certs.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = list.signed_by(&self.issuer)?.pem()?;
        self.public_pem.truncate(self.public_pem.find(LIST_START).unwrap_or(usize::MAX));
        self.public_pem += &list;
        Ok(count)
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

fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Driftline cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}
