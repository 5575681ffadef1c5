//! A node's signed word for one of its users, with which a command can call other nodes by itself.
//!
//! A pass says what a node says when it opens a tunnel, and is believed no more. It is made out to a key
//! that the command draws and never stores, so a node that is shown a pass cannot use it.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConnectionCommon, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use crate::credentials::{provider, unusable};
use crate::{Credentials, Error, Revoked, Trust, certifies, is_reserved};

/// A pass opens new connections for this long.
const VALID_SECONDS: u64 = 24 * 60 * 60;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-driftline-pass";

/// The key to which a pass is made out.
pub struct HolderKey(Ed25519KeyPair);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey([u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The name of the node that has signed it.
    pub issuer: String,
    /// What that node says of the holder.
    pub claim: Vec<u8>,
    holder: PublicKey,
    not_after: u64,
    chain: Vec<Vec<u8>>,
    signature: Vec<u8>,
}

/// A pass, and what its holder needs to tell the cluster's nodes from others. None of it is secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedPass {
    pub pass: Pass,
    pub revoked: Revoked,
    authorities: Vec<Vec<u8>>,
}

impl HolderKey {
    pub fn generate() -> Result<Self, Error> {
        Ed25519KeyPair::generate().map(Self).map_err(unusable)
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    /// Signs a value that only the two ends of this connection have, so the proof is good for no other.
    pub fn prove<Side>(&self, connection: &ConnectionCommon<Side>) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(&channel_binding(connection).map_err(unusable)?).as_ref().to_vec())
    }
}

impl Credentials {
    /// `issuer` must be the name in the certificate.
    pub fn issue_pass(
        &self,
        issuer: &str,
        holder: PublicKey,
        claim: Vec<u8>,
        trust: &Trust,
    ) -> Result<IssuedPass, Error> {
        let copy = |all: &[CertificateDer]| all.iter().map(|it| it.to_vec()).collect();
        let mut pass = Pass {
            issuer: issuer.to_owned(),
            claim,
            holder,
            not_after: UnixTime::now().as_secs() + VALID_SECONDS,
            chain: copy(&self.chain()?),
            signature: Vec::new(),
        };
        pass.signature = self.signer()?.sign(&pass.statement()).map_err(unusable)?;
        let (revoked, authorities) = (trust.revoked.clone(), copy(&trust.authorities));
        Ok(IssuedPass { pass, revoked, authorities })
    }

    /// Asks the client for no certificate, so the caller must check its pass before anything else.
    pub fn server_config_for_passes(&self) -> Result<ServerConfig, Error> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(unusable)?
            .with_no_client_auth()
            .with_single_cert(self.chain()?, self.key()?)
            .map_err(unusable)?;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }
}

impl IssuedPass {
    /// Whether the server's certificate is `revoked` is for the caller to check.
    pub fn client_config(&self) -> Result<ClientConfig, Error> {
        let mut roots = RootCertStore::empty();
        for authority in &self.authorities {
            roots.add(CertificateDer::from(&authority[..])).map_err(unusable)?;
        }
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(unusable)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.resumption = Resumption::disabled();
        Ok(config)
    }
}

impl Pass {
    /// Says what is wrong, unless the pass is good and the connection's other end is its holder.
    pub fn check<Side>(
        &self,
        trust: &Trust,
        connection: &ConnectionCommon<Side>,
        proof: &[u8],
    ) -> Result<(), &'static str> {
        let binding = channel_binding(connection).map_err(|_| "the handshake is not over")?;
        self.check_at(UnixTime::now().as_secs(), trust, &binding, proof)
    }

    /// A connection that the pass has opened must carry nothing while this is false.
    pub fn is_issuer_trusted(&self, trust: &Trust) -> bool {
        let chain = self.chain();
        trust.still_accepts(&chain)
            && certifies(&chain[0], &self.issuer)
            && !is_reserved(&self.issuer)
    }

    /// Whether both are one node's same word for the same holder.
    pub fn says_the_same_as(&self, other: &Self) -> bool {
        (self.holder, &self.issuer, &self.claim) == (other.holder, &other.issuer, &other.claim)
    }

    pub fn has_the_certificate_of(&self, other: &Self) -> bool {
        self.chain == other.chain
    }

    fn check_at(
        &self,
        now: u64,
        trust: &Trust,
        binding: &[u8],
        proof: &[u8],
    ) -> Result<(), &'static str> {
        if !self.is_issuer_trusted(trust) {
            Err(
                "its issuer is no node of this cluster, or its certificate is revoked or has expired",
            )
        } else if !self.is_signed() {
            Err("its issuer has not signed it")
        } else if now > self.not_after {
            Err("it has expired")
        } else if UnparsedPublicKey::new(&ED25519, self.holder.0).verify(binding, proof).is_err() {
            Err("it was made out to another key")
        } else {
            Ok(())
        }
    }

    fn is_signed(&self) -> bool {
        let (chain, statement) = (self.chain(), self.statement());
        let Some(Ok(own)) = chain.first().map(EndEntityCert::try_from) else { return false };
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        algorithms.any(|&it| own.verify_signature(it, &statement, &self.signature).is_ok())
    }

    fn chain(&self) -> Vec<CertificateDer<'_>> {
        self.chain.iter().map(|it| CertificateDer::from(&it[..])).collect()
    }

    /// Its first words keep it apart from all else that a node's key signs.
    fn statement(&self) -> Vec<u8> {
        let words =
            format!("A pass for Driftline from {}, until {}\0", self.issuer, self.not_after);
        [words.as_bytes(), &self.holder.0, &self.claim].concat()
    }
}

fn channel_binding<Side>(connection: &ConnectionCommon<Side>) -> Result<[u8; 32], rustls::Error> {
    connection.export_keying_material([0; 32], EXPORTER_LABEL, None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ADMINISTRATOR, ARBITER, Authority};

    #[test]
    fn a_pass_is_good_only_unchanged_in_time_from_a_node_and_for_its_holder() {
        let (authority, key) = (Authority::generate().unwrap(), HolderKey::generate().unwrap());
        let trust = authority.issue("beta", &[]).unwrap().trust().unwrap();
        let issue = |authority: &Authority, certified: &str, named: &str| {
            let credentials = authority.issue(certified, &[]).unwrap();
            credentials.issue_pass(named, key.public_key(), b"alice".into(), &trust).unwrap().pass
        };
        let (now, proof) = (UnixTime::now().as_secs(), key.0.sign(b"this connection"));
        let check = |pass: &Pass, time, binding: &str| {
            pass.check_at(time, &trust, binding.as_bytes(), proof.as_ref())
        };
        let good = issue(&authority, "alpha", "alpha");
        assert_eq!(check(&good, now, "this connection"), Ok(()));
        assert!(check(&good, now, "another connection").unwrap_err().contains("another key"));
        assert_eq!(check(&good, now + 2 * VALID_SECONDS, "this connection"), Err("it has expired"));
        for bad in [
            Pass { claim: b"root".into(), ..good.clone() },
            Pass { not_after: good.not_after + 1, ..good.clone() },
            Pass { chain: Vec::new(), ..good.clone() },
            issue(&authority, "alpha", "gamma"),
            issue(&authority, ARBITER, ARBITER),
            issue(&authority, ADMINISTRATOR, ADMINISTRATOR),
            issue(&Authority::generate().unwrap(), "alpha", "alpha"),
        ] {
            assert!(check(&bad, now, "this connection").unwrap_err().contains("its issuer"));
        }
    }
}
