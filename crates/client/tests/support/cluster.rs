// A cluster of two nodes on threads of this process, for the examples in the documentation.
// They `include!` it, and find it as they would any other: through `DRIFTLINE_DIR`.
{
    use driftline_arbiter::{CERTIFICATE_NAME, Embedded};
    use driftline_api::control::Client;
    use driftline_node::users::Users;

    let directory = tempfile::tempdir().unwrap();
    // SAFETY: an example has one thread until it gets here.
    unsafe { std::env::set_var("DRIFTLINE_DIR", directory.path()) };
    let sockets = directory.path().join("sockets");
    std::fs::create_dir(&sockets).unwrap();
    let (authority, any_port) = (driftline_pki::Authority::generate().unwrap(), ([127, 0, 0, 1], 0).into());
    let arbiter = Embedded::start(any_port, &authority.issue(CERTIFICATE_NAME, &[]).unwrap()).unwrap();
    for name in ["n0", "n1"] {
        let config = driftline_node::Config {
            name: name.into(),
            zone: name.into(),
            listen: any_port,
            control: sockets.join(name),
            state_dir: directory.path().join(name),
            arbiter: vec![arbiter.address()],
            credentials: authority.issue(name, &[]).unwrap(),
            budget_bytes: driftline_node::Config::BUDGET_BYTES_DEFAULT,
            users: Users { allow_root: true, ..Users::default() },
            drain_timeout: Default::default(),
            spin: Default::default(),
            transport: driftline_node::Transport::Tcp,
        };
        std::thread::spawn(|| driftline_node::run(config, Default::default()).unwrap());
    }
    let (began, patience) = (std::time::Instant::now(), std::time::Duration::from_secs(60));
    let knows_both = |name| {
        let info = Client::connect(&sockets.join(name)).and_then(|mut it| it.info(patience));
        info.is_ok_and(|info| info.roster_size == 2)
    };
    while !(knows_both("n0") && knows_both("n1")) {
        assert!(began.elapsed() < patience, "the cluster has not started");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    (arbiter, directory)
}
