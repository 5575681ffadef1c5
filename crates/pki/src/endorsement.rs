//! A member's signature on the key that it uses for datagrams.
//!
//! The roster hands those keys out. Without this, whoever controlled the arbiter could list a key of
//! their own, and be taken for a node.

use rustls::crypto::ring::sign::any_supported_type;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::{ADMINISTRATOR, Credentials, Error, Trust, certifies};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    chain: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

impl Endorsement {
    /// It takes an Ed25519 key, which is what `Authority` issues.
    pub fn new(credentials: &Credentials, run: u64, key: &[u8; 32]) -> Result<Self, Error> {
        let unusable = |error: rustls::Error| Error::Unusable(error.to_string());
        let signer = (any_supported_type(&credentials.key()?).map_err(unusable)?)
            .choose_scheme(&[rustls::SignatureScheme::ED25519])
            .ok_or_else(|| Error::Unusable("the key is not an Ed25519 key".to_owned()))?;
        let signature = signer.sign(&statement(run, key)).map_err(unusable)?;
        Ok(Self { chain: credentials.chain()?.iter().map(|it| it.to_vec()).collect(), signature })
    }

    /// Whether the node of that name has endorsed this key for this run.
    pub fn holds(&self, trust: &Trust, name: &str, run: u64, key: &[u8; 32]) -> bool {
        let chain: Vec<_> = self.chain.iter().map(|it| CertificateDer::from(&it[..])).collect();
        let own = chain.first().filter(|it| certifies(it, name) && !certifies(it, ADMINISTRATOR));
        let is_signed = |own: EndEntityCert| {
            own.verify_signature(webpki::ring::ED25519, &statement(run, key), &self.signature)
                .is_ok()
        };
        own.and_then(|own| EndEntityCert::try_from(own).ok()).is_some_and(is_signed)
            && trust.still_accepts(&chain)
    }

    /// The signer's certificates, as it claims them.
    pub fn into_chain(self) -> Vec<CertificateDer<'static>> {
        self.chain.into_iter().map(CertificateDer::from).collect()
    }
}

fn statement(run: u64, key: &[u8; 32]) -> Vec<u8> {
    [&b"This run of a Driftline node seals datagrams with: "[..], &run.to_le_bytes(), key].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[test]
    fn it_holds_for_one_name_run_key_and_authority() {
        let issue = || Authority::generate().unwrap().issue("alpha", &[]).unwrap();
        let (ours, theirs) = (issue(), issue());
        let holds = |signer, name, run, key| {
            let endorsement = Endorsement::new(signer, 1, &[1; 32]).unwrap();
            endorsement.holds(&ours.trust().unwrap(), name, run, &[key; 32])
        };
        assert!(holds(&ours, "alpha", 1, 1));
        assert!(!holds(&ours, "beta", 1, 1) && !holds(&ours, "alpha", 2, 1));
        assert!(!holds(&ours, "alpha", 1, 2) && !holds(&theirs, "alpha", 1, 1));
    }
}
