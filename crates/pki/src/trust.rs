//! Whom a member accepts: certificates from its authorities, except those that are revoked.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use serde::{Deserialize, Serialize};
use webpki::{BorrowedCertRevocationList, EndEntityCert};

use crate::Error;

/// Serial numbers. They are random, so that one set serves for several authorities.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked(Arc<BTreeSet<Vec<u8>>>);

#[derive(Clone)]
pub struct Trust {
    pub(crate) verifier: Arc<dyn ClientCertVerifier>,
    pub(crate) authorities: Arc<[CertificateDer<'static>]>,
    pub revoked: Revoked,
}

impl Revoked {
    /// The lists in the file that names the authorities. That is trusted as a whole, so their
    /// signatures need no check.
    pub(crate) fn listed_in(pem: &str) -> Result<Self, Error> {
        let bad = |error: &dyn ToString| Error::Pem {
            what: "revocation list",
            reason: error.to_string(),
        };
        let mut serials = BTreeSet::new();
        for der in CertificateRevocationListDer::pem_slice_iter(pem.as_bytes()) {
            let der = der.map_err(|error| bad(&error))?;
            for entry in &BorrowedCertRevocationList::from_der(&der).map_err(|error| bad(&error))? {
                serials.insert(entry.map_err(|error| bad(&error))?.serial_number.to_vec());
            }
        }
        Ok(Self(serials.into()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn serials(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Vec::as_slice)
    }

    pub(crate) fn contains(&self, serial: &[u8]) -> bool {
        self.0.contains(serial)
    }

    /// Nothing is ever taken off, so a stale file or arbiter undoes nothing. Says whether it grew.
    pub fn add(&mut self, more: &Self) -> bool {
        let grows = !more.0.is_subset(&self.0);
        if grows {
            self.0 = if self.0.is_subset(&more.0) {
                more.0.clone()
            } else {
                (&*self.0 | &*more.0).into()
            };
        }
        grows
    }

    /// `chain` is as TLS gives it, with the member's own certificate first.
    pub fn covers(&self, chain: &[CertificateDer<'_>]) -> bool {
        let is_listed =
            |der| EndEntityCert::try_from(der).is_ok_and(|it| self.0.contains(it.serial()));
        !self.is_empty() && chain.iter().any(is_listed)
    }
}

impl Trust {
    /// Takes over what `earlier` knew to be revoked. Says whether anything that `earlier` accepted
    /// may be refused now.
    pub fn succeed(&mut self, earlier: &Self) -> bool {
        self.revoked.add(&earlier.revoked);
        self.revoked != earlier.revoked
            || !earlier.authorities.iter().all(|it| self.authorities.contains(it))
    }

    /// For a connection that was made before the trust changed.
    pub fn still_accepts(&self, chain: &[CertificateDer<'_>]) -> bool {
        let Some((own, rest)) = chain.split_first() else { return false };
        !self.revoked.covers(chain)
            && self.verifier.verify_client_cert(own, rest, UnixTime::now()).is_ok()
    }
}
