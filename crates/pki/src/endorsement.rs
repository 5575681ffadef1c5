//! A member's signature on the key with which one run of it opens channels.
//!
//! The roster hands those keys out. Without the signature, whoever controlled the arbiter could list a
//! key of their own, and be taken for a node.

use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::credentials::{provider, unusable};
use crate::{Credentials, Error, Trust, certifies, is_reserved};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    chain: Vec<Vec<u8>>,
    scheme: u16,
    signature: Vec<u8>,
}

/// Why an endorsement proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unendorsed {
    #[error(
        "its certificate has been revoked, has expired, or is not from this cluster's authority"
    )]
    Untrusted,
    #[error("its certificate was not issued for a node of the name that it claims")]
    Misnamed,
    #[error("its key was not signed by the holder of its certificate")]
    Unsigned,
}

impl Endorsement {
    pub fn new(credentials: &Credentials, run: u64, key: &[u8]) -> Result<Self, Error> {
        let provider = provider();
        let schemes = provider.signature_verification_algorithms.supported_schemes();
        let secret =
            provider.key_provider.load_private_key(credentials.key()?).map_err(unusable)?;
        let signer = secret.choose_scheme(&schemes).ok_or_else(|| unusable("it cannot sign"))?;
        Ok(Self {
            chain: credentials.chain()?.iter().map(|it| it.to_vec()).collect(),
            scheme: signer.scheme().into(),
            signature: signer.sign(&statement(run, key)).map_err(unusable)?,
        })
    }

    /// Returns the signer's certificates, if the node of that name has endorsed this key for this run.
    pub fn check(
        self,
        trust: &Trust,
        name: &str,
        run: u64,
        key: &[u8],
    ) -> Result<Vec<CertificateDer<'static>>, Unendorsed> {
        let chain: Vec<_> = self.chain.into_iter().map(CertificateDer::from).collect();
        if !trust.still_accepts(&chain) {
            return Err(Unendorsed::Untrusted);
        }
        if is_reserved(name) || !certifies(&chain[0], name) {
            return Err(Unendorsed::Misnamed);
        }
        let own = EndEntityCert::try_from(&chain[0]).map_err(|_| Unendorsed::Untrusted)?;
        let is_signed = (provider().signature_verification_algorithms.mapping.iter())
            .filter(|(scheme, _)| u16::from(*scheme) == self.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|it| own.verify_signature(*it, &statement(run, key), &self.signature).is_ok());
        if is_signed { Ok(chain) } else { Err(Unendorsed::Unsigned) }
    }
}

/// What TLS has this key sign begins with 64 spaces, so neither signature passes for the other.
fn statement(run: u64, key: &[u8]) -> Vec<u8> {
    [&b"This run of a Driftline node opens channels with: "[..], &run.to_le_bytes(), key].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ARBITER, Authority};

    #[test]
    fn it_holds_for_one_name_run_key_and_authority() {
        let authority = Authority::generate().unwrap();
        let [ours, arbiter] = ["alpha", ARBITER].map(|name| authority.issue(name, &[]).unwrap());
        let theirs = Authority::generate().unwrap().issue("alpha", &[]).unwrap();
        let flaw = |signer, name, run, key| {
            let endorsement = Endorsement::new(signer, 1, &[1; 32]).unwrap();
            endorsement.check(&ours.trust().unwrap(), name, run, &[key; 32]).err()
        };
        assert_eq!(flaw(&ours, "alpha", 1, 1), None);
        assert_eq!(flaw(&theirs, "alpha", 1, 1), Some(Unendorsed::Untrusted));
        assert_eq!(flaw(&ours, "beta", 1, 1), Some(Unendorsed::Misnamed));
        assert_eq!(flaw(&arbiter, ARBITER, 1, 1), Some(Unendorsed::Misnamed));
        assert_eq!(flaw(&ours, "alpha", 2, 1), Some(Unendorsed::Unsigned));
        assert_eq!(flaw(&ours, "alpha", 1, 2), Some(Unendorsed::Unsigned));
    }
}
