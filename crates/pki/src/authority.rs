//! The authority's key, and the issuing of certificates with it.

use std::net::IpAddr;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, SanType,
};

use crate::{Credentials, Error, PUBLIC, SECRET, read, server_name, write};

pub(crate) const CERTIFICATE_FILE: &str = "ca.pem";
const KEY_FILE: &str = "ca.key";

/// Whoever holds a certificate from this authority belongs to the cluster.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, Error> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let certificate_pem = own_params().self_signed(&key)?.pem();
        Ok(Self { certificate_pem, issuer: Issuer::new(own_params(), key) })
    }

    /// Reads what `save` wrote.
    pub fn load(directory: &Path) -> Result<Self, Error> {
        let certificate_pem = read(&directory.join(CERTIFICATE_FILE))?;
        let key = KeyPair::from_pem(&read(&directory.join(KEY_FILE))?)
            .map_err(|error| Error::Pem { what: "authority's key", reason: error.to_string() })?;
        Ok(Self { certificate_pem, issuer: Issuer::new(own_params(), key) })
    }

    /// Writes `ca.pem` and `ca.key`.
    pub fn save(&self, directory: &Path) -> Result<(), Error> {
        write(&directory.join(KEY_FILE), &self.issuer.key().serialize_pem(), SECRET)?;
        write(&directory.join(CERTIFICATE_FILE), &self.certificate_pem, PUBLIC)
    }

    /// Credentials that serve for both ends of a connection. Nodes know each other by `name`;
    /// etcd goes by `addresses`.
    pub fn issue(&self, name: &str, addresses: &[IpAddr]) -> Result<Credentials, Error> {
        server_name(name)?;
        let mut params = CertificateParams::new([name.to_owned()])?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.subject_alt_names.extend(addresses.iter().copied().map(SanType::IpAddress));
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(Credentials {
            ca_pem: self.certificate_pem.clone(),
            certificate_pem: params.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

fn own_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Driftline cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    params
}
