//! An authority's files as people keep them: through editors, secret stores and backups.

use std::fs;
use std::path::Path;

use driftline_pki::{Authority, CredentialPaths, Credentials, Error, Which};

fn issue(directory: &Path, names: &[&str]) {
    let is_new = !Authority::has_files_in(directory);
    let authority =
        if is_new { Authority::generate() } else { Authority::load(directory) }.unwrap();
    let issued: Vec<_> = names.iter().map(|name| authority.issue(name, &[]).unwrap()).collect();
    authority.save(directory).unwrap();
    for (name, credentials) in names.iter().zip(issued) {
        credentials.save(&CredentialPaths::in_directory(directory, name)).unwrap();
    }
}

fn revoke(directory: &Path, name: &str) {
    let mut authority = Authority::load(directory).unwrap();
    authority.revoke(name, Which::All).unwrap();
    authority.save(directory).unwrap();
}

fn is_revoked(directory: &Path, name: &str) -> bool {
    match Credentials::load(&CredentialPaths::in_directory(directory, name)) {
        Err(Error::Revoked) => true,
        loaded => loaded.unwrap().check_trusted(&Default::default()).is_err(),
    }
}

fn edit(path: &Path, change: impl Fn(&str) -> String) {
    fs::write(path, change(&fs::read_to_string(path).unwrap())).unwrap();
}

#[test]
fn a_revocation_holds_however_the_files_were_saved() {
    let ways: [fn(&str) -> String; 5] = [
        |text| text.trim_end().to_owned(),
        |text| format!("\u{feff}{text}"),
        |text| text.replace('\n', "\r\n"),
        |text| format!("\n{text}\n\n"),
        |text| text.replace("-----\n-----", "----------"),
    ];
    for way in ways {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let save_all =
            || fs::read_dir(directory).unwrap().for_each(|it| edit(&it.unwrap().path(), way));
        issue(directory, &["a", "b", "c"]);
        for name in ["a", "b"] {
            save_all();
            revoke(directory, name);
            assert!(is_revoked(directory, name));
        }
        save_all();
        assert_eq!(["a", "b", "c"].map(|name| is_revoked(directory, name)), [true, true, false]);
    }
}

#[test]
fn a_second_authority_outlasts_a_revocation_by_the_first() {
    let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    issue(old.path(), &["a", "b"]);
    revoke(old.path(), "a");
    issue(new.path(), &["c"]);
    let appended = fs::read_to_string(new.path().join("ca.pem")).unwrap();
    edit(&old.path().join("ca.pem"), |text| text.to_owned() + &appended);
    revoke(old.path(), "b");
    fs::copy(old.path().join("ca.pem"), new.path().join("ca.pem")).unwrap();
    assert!(!is_revoked(new.path(), "c"));
}

#[test]
fn a_file_from_a_backup_takes_no_revocation_back() {
    for restored in ["ca.register", "ca.pem"] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        issue(directory, &["a", "b", "c"]);
        let backup = fs::read(directory.join(restored)).unwrap();
        issue(directory, &["b", "late"]);
        revoke(directory, "a");
        revoke(directory, "late");
        fs::write(directory.join(restored), backup).unwrap();

        issue(directory, &["d"]);
        assert!(is_revoked(directory, "a"), "{restored}");
        revoke(directory, "b");
        let revoked = ["a", "b", "late", "c"].map(|name| is_revoked(directory, name));
        assert_eq!(revoked, [true, true, true, false], "{restored}");
    }
}
