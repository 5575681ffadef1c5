//! What must be remembered of a certificate to tell later whether it still holds.

use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::{EndEntityCert, KeyUsage};

use crate::Revoked;

/// The default is one that has expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub(crate) serial: Box<[u8]>,
    /// The last second at which it is valid, counted from 1970.
    not_after: u64,
}

impl Certificate {
    /// `chain` is as TLS gives it, with the member's own certificate first.
    pub fn first_of(chain: &[CertificateDer<'_>]) -> Self {
        let Some(Ok(parsed)) = chain.first().map(EndEntityCert::try_from) else {
            return Self::default();
        };
        // The parser tells the date only in its complaint that the date has passed.
        let end_of_time = UnixTime::since_unix_epoch(Duration::MAX);
        let usage = KeyUsage::client_auth();
        match parsed.verify_for_usage(&[], &[], &[], end_of_time, usage, None, None) {
            Err(webpki::Error::CertExpired { not_after, .. }) => {
                Self { serial: parsed.serial().into(), not_after: not_after.as_secs() }
            }
            _ => Self::default(),
        }
    }

    /// Zero once it has expired.
    pub fn time_left(&self) -> Duration {
        Duration::from_secs(
            self.not_after.saturating_add(1).saturating_sub(UnixTime::now().as_secs()),
        )
    }

    pub fn has_expired_at(&self, time: SystemTime) -> bool {
        time.duration_since(SystemTime::UNIX_EPOCH).is_ok_and(|it| it.as_secs() > self.not_after)
    }

    pub fn outlasts(&self, other: &Self) -> bool {
        self.not_after > other.not_after
    }

    pub fn holds(&self, revoked: &Revoked) -> bool {
        self.holds_at(SystemTime::now(), revoked)
    }

    pub fn holds_at(&self, time: SystemTime, revoked: &Revoked) -> bool {
        !self.has_expired_at(time) && !revoked.contains(&self.serial)
    }
}
