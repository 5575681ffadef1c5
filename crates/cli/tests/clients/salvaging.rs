//! A shared stream whose verdict the arbiter has forgotten: limit C.

use driftline_client::{Cause, Error, Stream};

use crate::rig::{Rig, SharedFifo, eventually};

crate::tests! {
    saved_bytes_are_recovered_once_if_the_other_copy_is_dead,
    saved_bytes_are_read_if_the_other_copy_was_only_paused,
}

/// The holder is paused, and the arbiter has lost its memory since.
fn forgotten() -> (Rig, SharedFifo) {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    rig.stall(&fifo);
    rig.0.kill_arbiter();
    rig.0.restart_arbiter().unwrap();
    (rig, fifo)
}

/// What a read gives once it is no longer refused.
fn read(reader: &Stream) -> Result<Vec<u8>, Cause> {
    eventually("a read is answered", || match reader.receive(64).as_ref().map_err(Error::cause) {
        Err(Cause::ArbiterUnavailable | Cause::CutOff) => None,
        other => Some(other.map(|it| it.as_ref().expect("the stream is open").data.to_vec())),
    })
}

fn saved_bytes_are_recovered_once_if_the_other_copy_is_dead() {
    let (rig, fifo) = forgotten();
    rig.0.kill(fifo.holder);
    let [near, far] = [fifo.standby, fifo.third].map(|node| &fifo.readers[node]);
    // Until its node has restarted, the holder may only be paused.
    assert_eq!(near.receive(64).unwrap_err().cause(), Cause::ArbiterUnavailable);
    rig.0.restart(fifo.holder).unwrap();
    assert_eq!([near, far].map(read), [Err(Cause::Lost), Err(Cause::Lost)]);
    let recovered = far.recover().unwrap().unwrap();
    assert_eq!((&recovered.data[..], recovered.maybe_delivered), (&b"saved"[..], true));
    assert_eq!([near, far].map(|it| it.recover().unwrap()), [None, None]);
}

fn saved_bytes_are_read_if_the_other_copy_was_only_paused() {
    let (rig, fifo) = forgotten();
    rig.0.resume(fifo.holder);
    assert_eq!(read(&fifo.readers[fifo.standby]).unwrap(), b"saved");
    assert!(fifo.readers.iter().all(|it| !matches!(it.recover(), Ok(Some(_)))));
}
