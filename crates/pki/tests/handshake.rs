//! What the authority issues, put through real TLS handshakes.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use driftline_pki::{Authority, CredentialPaths, Credentials, certifies, server_name};
use rustls::{ClientConnection, Connection, ServerConnection};

/// The server's side of a finished handshake.
fn shake(client: &Credentials, server: &Credentials, name: &str) -> Result<Connection, String> {
    let client = Arc::new(client.client_config().unwrap());
    let server = Arc::new(server.server_config().unwrap());
    let mut from: Connection =
        ClientConnection::new(client, server_name(name).unwrap()).unwrap().into();
    let mut to: Connection = ServerConnection::new(server).unwrap().into();
    for _ in 0..3 {
        let mut flight = Vec::new();
        while from.wants_write() {
            from.write_tls(&mut flight).unwrap();
        }
        to.read_tls(&mut &flight[..]).unwrap();
        to.process_new_packets().map_err(|error| error.to_string())?;
        std::mem::swap(&mut from, &mut to);
    }
    assert!(!from.is_handshaking());
    Ok(from)
}

#[test]
fn a_reloaded_authority_issues_credentials_that_older_ones_trust() {
    let directory = tempfile::tempdir().unwrap();
    let authority = Authority::generate().unwrap();
    authority.save(directory.path()).unwrap();
    let paths = CredentialPaths::in_directory(directory.path(), "n0");
    authority.issue("n0", &[]).unwrap().save(&paths).unwrap();
    let later = Authority::load(directory.path()).unwrap().issue("n1", &[]).unwrap();

    let server = shake(&Credentials::load(&paths).unwrap(), &later, "n1").unwrap();

    let certificate = &server.peer_certificates().unwrap()[0];
    assert!(certifies(certificate, "n0") && !certifies(certificate, "n1"));
    for key in [paths.key, directory.path().join("ca.key")] {
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn strangers_and_wrong_names_are_refused() {
    let ours = Authority::generate().unwrap().issue("n0", &[]).unwrap();
    let stranger = Authority::generate().unwrap().issue("n1", &[]).unwrap();
    let stranger = Credentials { ca_pem: ours.ca_pem.clone(), ..stranger };
    assert!(shake(&stranger, &ours, "n0").is_err());
    assert!(shake(&ours, &stranger, "n1").is_err());
    assert!(shake(&ours, &ours, "n2").is_err());
}
