//! Replays each fuzzer's corpus, and every input that ever made it fail.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use flate2::read::GzDecoder;

fn replay(name: &str, target: fn(&[u8])) {
    let fuzz = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz");
    let packed = File::open(fuzz.join(format!("corpus/{name}.tar.gz"))).unwrap();
    let mut replayed = 0;
    for entry in tar::Archive::new(GzDecoder::new(packed)).entries().unwrap() {
        let (mut entry, mut input) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut input).unwrap();
        println!("{}", entry.path().unwrap().display());
        target(&input);
        replayed += 1;
    }
    assert!(replayed > 1, "the corpus of `{name}` is empty");
    for entry in fs::read_dir(fuzz.join("regressions").join(name)).into_iter().flatten() {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        target(&fs::read(path).unwrap());
    }
}

macro_rules! targets {
    ($($name:ident)*) => {$(
        #[test]
        fn $name() {
            replay(stringify!($name), driftline_fuzzing::$name);
        }
    )*};
}

targets!(arbiter control cores datagram frame handshake history link local mesh transport workload);
