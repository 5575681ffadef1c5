//! The key with which a person administers the nodes of other machines.
//!
//! It is no node's key, so that whoever steals a node does not manage the cluster. A command uses it
//! to sign a proof that is good for one node and for a few minutes.

use std::path::Path;

use rustls::crypto::aws_lc_rs::sign::any_supported_type;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::{Certificate, CredentialPaths, Credentials, Error, Trust, certifies, read};

/// The name in an administrator's certificate, which no node may have.
pub const ADMINISTRATOR: &str = "administrator";
/// How far the clocks of the two machines may differ.
const SKEW_SECONDS_MAX: u64 = 300;

/// It needs no authority, since only the nodes check anything.
pub struct AdminKey(Credentials);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminProof {
    certificate: Vec<u8>,
    made_at: u64,
    signature: Vec<u8>,
}

impl AdminKey {
    /// `None` if the directory has no `administrator.key`.
    pub fn load(directory: &Path) -> Result<Option<Self>, Error> {
        let CredentialPaths { cert, key, .. } =
            CredentialPaths::in_directory(directory, ADMINISTRATOR);
        if !key.exists() {
            return Ok(None);
        }
        let (certificate_pem, key_pem) = (read(&cert)?, read(&key)?);
        Ok(Some(Self(Credentials { ca_pem: String::new(), certificate_pem, key_pem })))
    }

    pub fn prove_to(&self, node: &str) -> Result<AdminProof, Error> {
        let unusable = |error: rustls::Error| Error::Unusable(error.to_string());
        let signer = (any_supported_type(&self.0.key()?).map_err(unusable)?)
            .choose_scheme(&[rustls::SignatureScheme::ED25519])
            .ok_or_else(|| Error::Unusable("the key is not an Ed25519 key".to_owned()))?;
        let made_at = UnixTime::now().as_secs();
        let signature = signer.sign(&statement(node, made_at)).map_err(unusable)?;
        Ok(AdminProof { certificate: self.0.chain()?[0].to_vec(), made_at, signature })
    }
}

impl AdminProof {
    pub fn certificate(&self) -> Certificate {
        Certificate::first_of(&[CertificateDer::from(&self.certificate[..])])
    }

    /// Says what is wrong, unless the proof was lately made for `node` by an administrator.
    pub fn check(&self, trust: &Trust, node: &str) -> Result<(), &'static str> {
        let chain = [CertificateDer::from(&self.certificate[..])];
        let is_signed = |it: EndEntityCert| {
            let statement = statement(node, self.made_at);
            it.verify_signature(webpki::aws_lc_rs::ED25519, &statement, &self.signature).is_ok()
        };
        if !certifies(&chain[0], ADMINISTRATOR) {
            Err("its certificate is not an administrator's")
        } else if !trust.still_accepts(&chain) {
            Err("its certificate is revoked, has expired, or is of another cluster")
        } else if UnixTime::now().as_secs().abs_diff(self.made_at) > SKEW_SECONDS_MAX {
            Err("the two machines' clocks are over five minutes apart")
        } else if !EndEntityCert::try_from(&chain[0]).is_ok_and(is_signed) {
            Err("the key does not belong to the certificate")
        } else {
            Ok(())
        }
    }
}

fn statement(node: &str, made_at: u64) -> Vec<u8> {
    format!("An administrator of Driftline asks {node}, at {made_at}").into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[test]
    fn a_proof_cannot_be_used_at_another_node_or_much_later() {
        let key = AdminKey(Authority::generate().unwrap().issue(ADMINISTRATOR, &[]).unwrap());
        let (trust, proof) = (key.0.trust().unwrap(), key.prove_to("alpha").unwrap());
        assert_eq!(proof.check(&trust, "alpha"), Ok(()));
        assert!(proof.check(&trust, "beta").is_err());
        let redated = |made_at| AdminProof { made_at, ..proof.clone() }.check(&trust, "alpha");
        assert!(redated(proof.made_at + 1).unwrap_err().contains("key"));
        assert!(redated(proof.made_at - 400).unwrap_err().contains("clocks"));
    }
}
