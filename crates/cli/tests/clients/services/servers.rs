//! Workers that listen by themselves.

use std::time::Instant;

use super::*;

crate::tests! {
    a_server_too_many_finishes_its_connections_and_then_gets_sigterm,
    workers_that_keep_failing_are_started_ever_more_slowly,
}

const SERVER: &str = "
import signal, socketserver, sys
class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(65536): self.request.sendall(data)
signal.signal(signal.SIGTERM, lambda *_: sys.exit('terminated'))
socketserver.ThreadingTCPServer(('', 8000), Handler).serve_forever()
";

/// Servers that echo.
pub fn serve_python(rig: &Rig, flags: &str) -> Vec<SocketAddr> {
    let mut serve =
        driftline(rig, &format!("serve --name {NAME} -d --port 8000 {flags} -- python3 -c"));
    let printed = rig.run(0, serve.arg(SERVER)).finish();
    printed.lines().map(|line| line.parse().unwrap()).collect()
}

fn a_server_too_many_finishes_its_connections_and_then_gets_sigterm() {
    let rig = start(3, ArbiterKind::Embedded);
    let door = serve_python(&rig, "--listen 127.0.0.1:0 --workers 1")[0];
    let open = connect(door).unwrap();
    echo(&open, b"before\n").unwrap();
    ok(&rig, "service scale echo 0");
    eventually("it retires", || {
        list(&rig).pop().filter(|it| it["workers"][0]["state"] == "retiring")
    });
    ok(&rig, "service scale echo 1");
    echo(&connect(door).unwrap(), b"by another\n").unwrap();
    echo(&open, b"after\n").unwrap();
    assert!(!ok(&rig, "service logs echo").contains("terminated"));
    drop(open);
    eventually("its SIGTERM", || ok(&rig, "service logs echo").find("terminated"));
}

fn workers_that_keep_failing_are_started_ever_more_slowly() {
    let rig = start(3, ArbiterKind::Embedded);
    let mut serve = driftline(&rig, "serve --listen 127.0.0.1:0 --port 8000 -- sh -c");
    let refused = serve.arg("echo bad settings >&2; exit 3").output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(said.contains("bad settings") && said.contains("status 3"), "{said}");
    assert!(!refused.status.success() && list(&rig).is_empty());

    // This one runs at first, and fails once a file is there.
    let broken = rig.0.dir().join("broken");
    let script =
        format!("[ ! -e {} ] || exec echo failing; exec python3 -m http.server", broken.display());
    let mut serve = driftline(
        &rig,
        "serve --name echo -d --listen 127.0.0.1:0 --workers 1 --port 8000 -- sh -c",
    );
    rig.run(0, serve.arg(script)).finish();
    std::fs::write(&broken, "").unwrap();
    let began = Instant::now();
    ok(&rig, "service scale echo 2");
    eventually("six failures", || {
        (ok(&rig, "service logs echo").matches("failing\n").count() >= 6).then_some(())
    });
    // The five pauses between them double from a tenth of a second.
    assert!(began.elapsed() > Duration::from_secs(3), "{:?}", began.elapsed());
    std::fs::remove_file(broken).unwrap();
    eventually("it recovers", || list(&rig).pop().filter(|it| it["ready"] == 2));
}
