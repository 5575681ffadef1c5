//! A node as a service of its machine: its file, its signals, its endpoints, its log and its manual.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixDatagram;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::sandbox::{Sandbox, eventually, text};

/// A node that joins a local cluster by a file of its own.
struct Service {
    sandbox: Sandbox,
    daemon: Child,
    settings: String,
    systemd: UnixDatagram,
}

impl Service {
    fn start(flags: &str, variables: &[(&str, &str)]) -> Self {
        let service = Self::join(flags, variables);
        eventually("the others to know it", || {
            service.sandbox.json("status")["nodes_by_state"]["up"] == 3
        });
        service
    }

    fn join(flags: &str, variables: &[(&str, &str)]) -> Self {
        let sandbox = Sandbox::with_cluster(2);
        let arbiter = sandbox.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
        sandbox.ok("certs --out cluster/pki extra");
        let settings = format!(
            "[node]\nname = 'extra'\nlisten = '127.0.0.1:0'\narbiter = ['{arbiter}']\nzone = 'file'\n\
             budget = '32MiB'\nmetrics = '127.0.0.1:0'\nlog-format = 'json'\n\
             cacert = 'cluster/pki/ca.pem'\ncert = 'cluster/pki/extra.pem'\nkey = 'cluster/pki/extra.key'\n"
        );
        sandbox.write("node.toml", &settings);
        let ear = sandbox.path().join("systemd");
        let systemd = UnixDatagram::bind(&ear).unwrap();
        systemd.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut daemon = sandbox.command(&format!("node --config node.toml {flags}"));
        daemon.env("NOTIFY_SOCKET", ear).env_remove("RUST_LOG").envs(variables.iter().copied());
        let daemon =
            daemon.stderr(File::create(sandbox.path().join("log")).unwrap()).spawn().unwrap();
        let service = Self { sandbox, daemon, settings, systemd };
        assert_eq!(service.told_systemd(), "READY=1");
        service
    }

    fn told_systemd(&self) -> String {
        let mut word = [0; 64];
        let count = self.systemd.recv(&mut word).unwrap();
        text(&word[..count]).trim().to_owned()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.daemon), signal).unwrap();
    }

    /// Waits for such a line. Every whole line must be JSON.
    fn logged(&self, phrase: &str) -> Value {
        let mut found = None;
        eventually(phrase, || {
            let log = fs::read_to_string(self.sandbox.path().join("log")).unwrap();
            let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            let mut lines = whole.map(|line| serde_json::from_str::<Value>(line).expect(line));
            found = lines.find(|line| line["message"].as_str().unwrap().contains(phrase));
            found.is_some()
        });
        found.unwrap()
    }

    fn address(&self) -> String {
        self.logged("serving metrics")["address"].as_str().unwrap().to_owned()
    }

    fn get(&self, path: &str) -> (u16, String) {
        get(&self.address(), path)
    }
}

fn get(address: &str, path: &str) -> (u16, String) {
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

/// Expects it to accept `input` without a complaint.
#[track_caller]
fn accepts(command: &str, input: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).current_dir(env!("CARGO_MANIFEST_DIR"));
    let mut child =
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).ok();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "`{command}`: {output:?}");
}

#[test]
fn flags_override_variables_which_override_the_file() {
    let variables = [("DRIFTLINE_ZONE", "variable"), ("DRIFTLINE_BUDGET", "48MiB")];
    let service = Service::start("--zone flag", &variables);
    let node = &service.sandbox.list("nodes extra")[0];
    assert_eq!((&node["zone"], &node["budget_bytes"]), (&"flag".into(), &(48 << 20).into()));

    let sandbox = &service.sandbox;
    assert!(sandbox.ok("config check node.toml").contains("[node] is fine"));
    sandbox.ok("certs --out foreign extra");
    for (right, wrong, said) in [
        ("zone", "zoen", "[node] zoen: there is no such key"),
        ("name = 'extra'", "", "--name"),
        ("name = 'extra'", "name = 'other'", "not issued for `other`"),
        ("32MiB", "1KiB", "too small"),
        ("extra.key", "missing.key", "missing.key"),
        ("extra.key", "ca.key", "KeyMismatch"),
        ("cluster/pki/ca.pem", "foreign/ca.pem", "another authority"),
    ] {
        sandbox.write("wrong.toml", &service.settings.replace(right, wrong));
        sandbox.fails("config check wrong.toml", 1, &["wrong.toml", said]);
    }
    sandbox.write("wrong.toml", "[node]\nzoen = 'a'");
    sandbox.fails("node --config wrong.toml", 2, &["zoen"]);
}

#[test]
fn sighup_reloads_and_a_wrong_file_changes_nothing() {
    let service = Service::start("", &[]);
    let Service { sandbox, settings, .. } = &service;
    let stages = sandbox.list("spawn --on n0,extra");
    sandbox.write("node.toml", &format!("{settings}nonsense = 1"));
    service.signal(Signal::HUP);
    assert_eq!(service.logged("[node] nonsense")["level"], "ERROR");

    let changed = settings.replace("'file'", "'new'") + "log = 'info,driftline::moves=debug'";
    sandbox.write("node.toml", &changed);
    service.signal(Signal::HUP);
    service.logged("reloaded");
    service.logged("`zone` has changed");
    sandbox.ok(&format!("move {} --to n1", stages[1]["id"].as_str().unwrap()));
    assert_eq!(service.logged("a move has ended")["process"], stages[1]["id"]);
}

#[test]
fn an_empty_list_is_not_the_default_one() {
    let service = Service::start("", &[]);
    service.sandbox.write("node.toml", &format!("{}same-paths = []", service.settings));
    service.signal(Signal::HUP);
    service.logged("the paths take effect only when the node restarts");
}

#[test]
fn config_check_finds_a_state_directory_that_is_a_file() {
    let Service { sandbox, settings, .. } = &Service::start("", &[]);
    for path in ["node.toml", "node.toml/below"] {
        sandbox.write("wrong.toml", &format!("{settings}state-dir = '{path}'"));
        sandbox.fails("config check wrong.toml", 1, &["state-dir", "node.toml is no directory"]);
    }
}

#[test]
fn config_check_finds_two_listeners_at_one_port() {
    let Service { sandbox, settings, .. } = &Service::start("", &[]);
    sandbox.write("wrong.toml", &settings.replace("127.0.0.1:0", "127.0.0.1:7777"));
    sandbox.fails("config check wrong.toml", 1, &["listen", "same port as metrics"]);
}

fn queries_as_rules(dashboard: &str) -> String {
    let dashboard: Value =
        serde_json::from_str(&dashboard.replace("$__rate_interval", "1m")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let queries = panels.iter().flat_map(|it| it["targets"].as_array().unwrap());
    let rule = |(at, it): (_, &Value)| json!({ "record": format!("q{at}"), "expr": it["expr"] });
    let rules = Vec::from_iter(queries.enumerate().map(rule));
    json!({ "groups": [{ "name": "dashboard", "rules": rules }] }).to_string()
}

#[test]
fn promtool_accepts_the_metrics_and_they_count() {
    let service = Service::start("", &[]);
    let stages = service.sandbox.list("spawn --on n0,extra,n1 --rate 500");
    let value = |name: &str| -> f64 {
        let metrics = service.get("/metrics").1;
        let line = metrics.lines().find_map(|it| it.strip_prefix(&format!("driftline_{name} ")));
        line.expect(name).parse().unwrap()
    };
    eventually("writes to be timed", || value("write_duration_seconds_count") > 10.0);
    assert!(value("read_bytes_total") >= 160.0 * 4096.0 && value("streams") == 1.0);
    service.sandbox.ok(&format!("move {} --to n0", stages[1]["id"].as_str().unwrap()));
    eventually("the move to count", || value("events_total{event=\"move_completed\"}") == 1.0);
    assert_eq!(value("move_frozen_seconds_bucket{le=\"+Inf\"}"), 1.0);

    let metrics = service.get("/metrics").1;
    accepts("promtool check metrics", &metrics);
    assert!(metrics.contains("driftline_pinned_processes{cause=\"program\"} 0"), "{metrics}");
    accepts("promtool check rules ../../deploy/alerts.yml", "");
    let dashboard = include_str!("../../../../deploy/dashboard.json");
    service.sandbox.write("queries.yml", &queries_as_rules(dashboard));
    accepts(&format!("promtool check rules {}/queries.yml", service.sandbox.path().display()), "");
    let told = [
        dashboard,
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../docs/monitoring.md"),
    ]
    .concat();
    let words = told.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("driftline_")) {
        let name = name.strip_suffix("_bucket").unwrap_or(name);
        let of_a_member = include_str!("../../src/monitor/arbiter.rs")
            .contains(&format!("\"{}\",", &name["driftline_".len()..]));
        assert!(of_a_member || metrics.contains(&format!("# TYPE {name} ")), "there is no {name}");
    }
}

#[test]
fn health_is_told_past_a_crowd_of_idle_and_rude_callers() {
    let service = Service::start("", &[]);
    let address = service.address();
    let mut crowd: Vec<_> = (0..300).map(|_| TcpStream::connect(&address).unwrap()).collect();
    crowd.iter_mut().step_by(3).for_each(|rude| drop(rude.write(&[0xff; 40_000])));
    let statuses = ["/livez", "/readyz", "/other"].map(|path| service.get(path).0);
    assert_eq!(statuses, [200, 200, 404]);

    service.sandbox.ok("drain extra");
    eventually("it to be unready", || service.get("/readyz") == (503, "it is drained\n".into()));
    assert_eq!(service.get("/livez").0, 200);
    assert_eq!(service.sandbox.json("status")["problems"][0], "draining or drained: extra");
    service.sandbox.ok("uncordon extra");
    eventually("it to be ready", || service.get("/readyz").0 == 200);
}

#[test]
fn a_node_whose_certificate_has_expired_is_not_ready() {
    let service = Service::start("", &[]);
    service.sandbox.ok("certs --out cluster/pki --valid-for 8s extra");
    service.signal(Signal::HUP);
    let expired = (503, "its certificate has expired\n".into());
    eventually("it to be unready", || service.get("/readyz") == expired);
    service.sandbox.ok("certs --out cluster/pki extra");
    service.signal(Signal::HUP);
    eventually("it to be ready", || service.get("/readyz").0 == 200);
}

#[test]
fn the_loop_feeds_the_watchdog() {
    let service = Service::start("", &[("WATCHDOG_USEC", "400000")]);
    for _ in 0..3 {
        assert_eq!(service.told_systemd(), "WATCHDOG=1");
    }
}

#[test]
fn the_status_page_is_only_for_who_has_its_address() {
    let sandbox = Sandbox::with_cluster(2);
    sandbox.ok("spawn --on n0,n1");
    let mut page = sandbox.command("page").stdout(Stdio::piped()).spawn().unwrap();
    let mut url = String::new();
    std::io::BufRead::read_line(
        &mut std::io::BufReader::new(page.stdout.take().unwrap()),
        &mut url,
    )
    .unwrap();
    let (address, secret) = url.trim().strip_prefix("http://").unwrap().split_once('/').unwrap();
    let json =
        |path| serde_json::from_str::<Value>(&get(address, &format!("/{secret}{path}")).1).unwrap();
    assert!(get(address, &format!("/{secret}")).1.contains("<title>"));
    assert_eq!(json("cluster")["status"]["streams"], 1);
    assert_eq!(json("nodes/n0")["streams"][0]["readers"][0]["node"], "n1");
    assert_eq!(get(address, "/cluster").0, 404);
    page.kill().unwrap();
    page.wait().unwrap();
}

#[test]
fn the_shells_and_man_accept_what_is_made_for_them() {
    let sandbox = Sandbox::new();
    for shell in ["bash", "zsh", "fish"] {
        let script = sandbox.ok(&format!("completions {shell}"));
        assert!(script.contains("blocked"));
        accepts(&format!("{shell} -n"), &script);
    }
    sandbox.ok("manual --out man");
    let page = fs::read_to_string(sandbox.path().join("man/driftline-node.1")).unwrap();
    accepts("MANWIDTH=100 man --local-file - | grep DRIFTLINE_BUDGET", &page);
}

#[test]
fn no_second_node_uses_a_state_directory_and_up_takes_none_from_its_caller() {
    let Service { sandbox, .. } = &Service::start("--state-dir state", &[]);
    sandbox.ok("certs --out cluster/pki second");
    let second = "--name second --cert cluster/pki/second.pem --key cluster/pki/second.key";
    let second = format!("node --config node.toml --state-dir state {second}");
    sandbox.fails(&second, 1, &["another node is using the `state-dir`"]);

    let (trial, state) = (Sandbox::new(), sandbox.path().join("state"));
    trial.write("real.toml", &format!("[node]\nstate-dir = '{}'", state.display()));
    let mut up = trial.command("up --detach --nodes 2");
    let up = up
        .env("DRIFTLINE_CONFIG", trial.path().join("real.toml"))
        .env("DRIFTLINE_STATE_DIR", state)
        .output()
        .unwrap();
    assert!(up.status.success(), "{up:?}");
}

#[test]
fn a_node_with_no_state_directory_keeps_its_services_where_a_reboot_leaves_them() {
    let (home, memory) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let [home, memory] = [&home, &memory].map(|it| it.path().to_str().unwrap());
    let default = format!("{home}/driftline-{}", rustix::process::geteuid().as_raw());
    for dir in [&*default, memory] {
        let service = Service::join(
            &format!("--dir {dir} --allow-root"),
            &[("HOME", home), ("TMPDIR", home)],
        );
        let place = format!("{home}/.local/state/driftline{dir}/extra");
        service.logged(&format!("last only as long as {place} does"));
        service.sandbox.ok(&format!(
            "serve --dir {dir} --name kept --detach --listen extra=127.0.0.1:0 --workers 1 -- cat"
        ));
        let has_a_file = |mut it: fs::ReadDir| it.next().is_some();
        eventually("it is saved", || {
            fs::read_dir(format!("{place}/services")).is_ok_and(has_a_file)
        });
    }
}

#[test]
fn a_member_reloads_the_certificate_that_its_file_names_now() {
    let sandbox = Sandbox::new();
    sandbox.ok("certs --out pki arbiter");
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let settings = format!(
        "[arbiter]\nlisten = '{port}'\nmembers = ['{port}']\ndata-dir = 'data'\n\
         cacert = 'pki/ca.pem'\ncert = 'pki/arbiter.pem'\nkey = 'pki/arbiter.key'\n"
    );
    sandbox.write("member.toml", &settings);
    let log = sandbox.path().join("log");
    let mut member = sandbox.command("arbiter --config member.toml");
    let mut member =
        member.env_remove("RUST_LOG").stderr(File::create(&log).unwrap()).spawn().unwrap();
    let logs =
        |phrase| eventually(phrase, || std::fs::read_to_string(&log).unwrap().contains(phrase));
    logs("has started");
    sandbox.write("member.toml", &settings.replace("arbiter.pem", "renewed.pem"));
    let signal = |it| kill_process(Pid::from_child(&member), it).unwrap();
    signal(Signal::HUP);
    logs("renewed.pem");
    std::fs::rename(sandbox.path().join("pki/arbiter.pem"), sandbox.path().join("pki/renewed.pem"))
        .unwrap();
    signal(Signal::HUP);
    logs("reloaded the certificates");
    signal(Signal::TERM);
    assert!(member.wait().unwrap().success());
}
