//! Whom a member accepts: certificates from its authorities, except those that are revoked.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::{BorrowedCertRevocationList, EndEntityCert, KeyUsage};

use crate::{Certificate, Error};

/// Serial numbers. They are random, so that one set serves for several authorities.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked(Arc<BTreeSet<Vec<u8>>>);

#[derive(Clone)]
pub struct Trust {
    pub(crate) roots: Arc<RootCertStore>,
    pub(crate) algorithms: WebPkiSupportedAlgorithms,
    pub(crate) authorities: Arc<[CertificateDer<'static>]>,
    pub revoked: Revoked,
}

/// What must be remembered of an accepted chain to tell later whether it still holds. It takes a fifth of
/// the room, and no signature is checked again.
pub struct Standing {
    /// The member's own first.
    certificates: Box<[Certificate]>,
    /// Those that were trusted then, and which of them the chain leads to.
    roots: Arc<RootCertStore>,
    root: usize,
}

impl Standing {
    pub fn certificate(&self) -> &Certificate {
        &self.certificates[0]
    }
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
        self.accept(chain).is_some()
    }

    pub fn upholds(&self, Standing { certificates, roots, root }: &Standing) -> bool {
        self.roots.roots.contains(&roots.roots[*root])
            && certificates.iter().all(|it| it.holds(&self.revoked))
    }

    /// Checks what TLS checks of a client's chain, and that none of it is revoked.
    pub(crate) fn accept(&self, chain: &[CertificateDer<'_>]) -> Option<Standing> {
        let (own, rest) = chain.split_first().filter(|_| !self.revoked.covers(chain))?;
        let (parsed, roots) = (EndEntityCert::try_from(own).ok()?, &self.roots.roots);
        let (now, usage) = (UnixTime::now(), KeyUsage::client_auth());
        let path = parsed
            .verify_for_usage(self.algorithms.all, roots, rest, now, usage, None, None)
            .ok()?;
        let between = path.intermediate_certificates().map(|it| Certificate::first_of(&[it.der()]));
        Some(Standing {
            certificates: [Certificate::first_of(chain)].into_iter().chain(between).collect(),
            roots: self.roots.clone(),
            root: roots.iter().position(|it| it == path.anchor())?,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    use super::*;
    use crate::{Authority, Credentials, Which};

    #[test]
    fn a_standing_ends_with_its_own_authority_a_revocation_or_its_date() {
        let [mut old, mut new] = [(); 2].map(|()| Authority::generate().unwrap());
        let [of_old, of_new] = [&old, &new].map(|it| it.issue("alpha", &[]).unwrap());
        let both = Credentials { ca_pem: of_old.ca_pem.clone() + &of_new.ca_pem, ..of_new.clone() };
        let accept = |it: &Credentials| both.trust().unwrap().accept(&it.chain().unwrap());
        let standings = [&of_old, &of_new].map(|it| accept(it).unwrap());
        let upheld =
            |by: &Credentials| standings.each_ref().map(|it| by.trust().unwrap().upholds(it));
        assert_eq!(
            [&both, &of_old, &of_new].map(upheld),
            [[true, true], [true, false], [false, true]]
        );
        old.revoke("alpha", Which::All).unwrap();
        assert_eq!(upheld(&old.issue("beta", &[]).unwrap()), [false, false]);

        let [_, mut standing] = standings;
        new.lifetime = Duration::ZERO;
        standing.certificates[0] = new.issue("alpha", &[]).unwrap().certificate().unwrap();
        std::thread::sleep(standing.certificate().time_left());
        assert!(!both.trust().unwrap().upholds(&standing));
    }

    #[test]
    fn a_standing_ends_with_an_authority_in_between() {
        let issuer = |name: &str, by: Option<&Issuer<KeyPair>>| {
            let mut params = CertificateParams::new([name.to_owned()]).unwrap();
            params.distinguished_name.push(DnType::CommonName, name);
            if name != "alpha" {
                params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            }
            let key = KeyPair::generate().unwrap();
            let made = by.map_or_else(|| params.self_signed(&key), |by| params.signed_by(&key, by));
            (made.unwrap().pem(), Issuer::new(params, key))
        };
        let (ca_pem, root) = issuer("root", None);
        let (between_pem, between) = issuer("between", Some(&root));
        let certificate_pem = issuer("alpha", Some(&between)).0 + &between_pem;
        let credentials = Credentials { ca_pem, certificate_pem, key_pem: String::new() };
        let (mut trust, chain) = (credentials.trust().unwrap(), credentials.chain().unwrap());
        let standing = trust.accept(&chain).unwrap();
        assert!(trust.upholds(&standing));
        trust.revoked =
            Revoked(Arc::new([Certificate::first_of(&chain[1..]).serial.into()].into()));
        assert!(!trust.upholds(&standing));
    }
}
