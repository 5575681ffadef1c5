//! A member's signature on a channel's handshake.
//!
//! The roster hands out the keys with which handshakes begin. Without the signature, whoever controlled
//! the arbiter could list a key of their own, and be taken for a node.

use driftline_codec::Until;
use rustls::pki_types::CertificateDer;
use rustls::sign::Signer;
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::credentials::unusable;
use crate::{Credentials, Error, Standing, Trust, certifies, is_reserved};

/// A member's certificates, and how it signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    chain: Vec<Vec<u8>>,
    scheme: u16,
    /// On `Statement::Key`.
    #[serde(with = "Until::<51>")]
    signature: Vec<u8>,
}

/// The key of a member's certificate, ready to sign.
pub struct Endorser {
    pub endorsement: Endorsement,
    signer: Box<dyn Signer>,
}

#[derive(Clone, Copy)]
pub enum Statement<'a> {
    /// The hash of a handshake as far as its hello, which the dialler signs.
    Hello(&'a [u8]),
    /// The hash of all of it, which the answerer signs.
    Welcome(&'a [u8]),
    /// In protocol 50, a run signs only the static key of its handshakes.
    Key { run: u64, key: &'a [u8] },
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

impl Endorser {
    pub fn new(credentials: &Credentials, run: u64, key: &[u8]) -> Result<Self, Error> {
        let signer = credentials.signer()?;
        let endorsement = Endorsement {
            chain: credentials.chain()?.iter().map(|it| it.to_vec()).collect(),
            scheme: signer.scheme().into(),
            signature: signer.sign(&Statement::Key { run, key }.to_vec()).map_err(unusable)?,
        };
        Ok(Self { endorsement, signer })
    }

    pub fn sign(&self, statement: Statement) -> Result<Vec<u8>, rustls::Error> {
        self.signer.sign(&statement.to_vec())
    }
}

impl Endorsement {
    /// Fails unless the node of that name has signed the statement.
    /// The signature of a `Statement::Key` is the one in here.
    pub fn check(
        self,
        trust: &Trust,
        name: &str,
        statement: Statement,
        signature: &[u8],
    ) -> Result<Standing, Unendorsed> {
        let chain: Vec<_> = self.chain.into_iter().map(CertificateDer::from).collect();
        let standing = trust.accept(&chain).ok_or(Unendorsed::Untrusted)?;
        if is_reserved(name) || !certifies(&chain[0], name) {
            return Err(Unendorsed::Misnamed);
        }
        let own = EndEntityCert::try_from(&chain[0]).map_err(|_| Unendorsed::Untrusted)?;
        let signature =
            if let Statement::Key { .. } = statement { &self.signature } else { signature };
        let is_signed = (trust.algorithms.mapping.iter())
            .filter(|(scheme, _)| u16::from(*scheme) == self.scheme)
            .flat_map(|(_, algorithms)| *algorithms)
            .any(|it| own.verify_signature(*it, &statement.to_vec(), signature).is_ok());
        if is_signed { Ok(standing) } else { Err(Unendorsed::Unsigned) }
    }
}

impl Statement<'_> {
    /// What TLS has this key sign begins with 64 spaces, and a pass has words of its own, so no signature
    /// passes for another.
    fn to_vec(self) -> Vec<u8> {
        match self {
            Self::Hello(hash) => [b"A Driftline node dials: ", hash].concat(),
            Self::Welcome(hash) => [b"A Driftline node answers: ", hash].concat(),
            Self::Key { run, key } => {
                let words = b"This run of a Driftline node opens channels with: ";
                [&words[..], &run.to_le_bytes(), key].concat()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ARBITER, Authority};

    #[test]
    fn it_holds_for_one_name_statement_and_authority() {
        let authority = Authority::generate().unwrap();
        let [ours, arbiter] = ["alpha", ARBITER].map(|name| authority.issue(name, &[]).unwrap());
        let theirs = Authority::generate().unwrap().issue("alpha", &[]).unwrap();
        let (hello, key) = (Statement::Hello(&[1; 32]), Statement::Key { run: 1, key: &[1; 32] });
        let flaw = |signer, name, statement| {
            let endorser = Endorser::new(signer, 1, &[1; 32]).unwrap();
            let signature = endorser.sign(hello).unwrap();
            endorser.endorsement.check(&ours.trust().unwrap(), name, statement, &signature).err()
        };
        for signed in [hello, key] {
            assert_eq!(flaw(&ours, "alpha", signed), None);
            assert_eq!(flaw(&theirs, "alpha", signed), Some(Unendorsed::Untrusted));
            assert_eq!(flaw(&ours, "beta", signed), Some(Unendorsed::Misnamed));
            assert_eq!(flaw(&arbiter, ARBITER, signed), Some(Unendorsed::Misnamed));
        }
        for other in [
            Statement::Hello(&[2; 32]),
            Statement::Welcome(&[1; 32]),
            Statement::Key { run: 2, key: &[1; 32] },
            Statement::Key { run: 1, key: &[2; 32] },
        ] {
            assert_eq!(flaw(&ours, "alpha", other), Some(Unendorsed::Unsigned));
        }
    }
}
