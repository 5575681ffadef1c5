//! The standard input and output of movable programs, which stay behind. Both libraries play the scenes.

use std::io::{self, Write};
use std::ops::ControlFlow;
use std::process::{Command, Stdio};

use driftline_client::{Framing, Movable, Node, Stream, asynchronous};
use serde::{Deserialize, Serialize};

use crate::python::python;
use crate::rig::{Rig, Running, role, should_panic};

crate::tests! {
    a_program_that_reads_its_stdin_stays,
    one_that_reads_it_only_after_a_move_gets_no_false_end,
    a_python_program_that_prints_its_results_stays,
    so_does_a_rust_program,
    so_does_one_on_tokio,
    one_that_logs_to_stderr_moves_though_others_write_to_its_stdout,
    known_issue_so_does_one_on_tokio_that_logs,
    known_issue_a_result_that_is_printed_only_after_a_move_reaches_the_caller,
}

/// As `python/tests/parrot.py`.
#[derive(Serialize, Deserialize)]
pub struct Parrot {
    peer: Stream,
    answer: String,
}

impl Movable for Parrot {
    type Outcome = bool;

    fn start(node: &Node) -> io::Result<Self> {
        let peer = node.connect_to("parrot", None)?;
        println!("ready");
        Ok(Self { peer, answer: "ready".into() })
    }

    fn step(&self, _: &Node) -> io::Result<bool> {
        self.peer.send(self.answer.as_bytes())?;
        Ok(self.peer.receive(1)?.is_some_and(|it| it.data == "w"))
    }

    fn apply(&mut self, is_to_write: bool) -> ControlFlow<()> {
        self.answer.clear();
        if is_to_write {
            write_a_line();
            self.answer = "written".into();
            return ControlFlow::Continue(());
        }
        match io::stdin().read_line(&mut self.answer) {
            Ok(0) => self.answer = "end".into(),
            Ok(_) => {}
            Err(_) => self.answer = "failed".into(),
        }
        ControlFlow::Continue(())
    }
}

fn write_a_line() {
    match std::env::var("WAY").as_deref() {
        Ok("stderr") => eprintln!("a log"),
        Ok("child") => assert!(Command::new("echo").arg("a result").status().unwrap().success()),
        _ => println!("a result"),
    }
}

/// As `Parrot`, for requests to write.
#[tokio::main(flavor = "current_thread")]
pub async fn tokio_parrot() -> io::Result<()> {
    async fn work(peer: &asynchronous::Stream) -> io::Result<()> {
        while peer.receive(1).await?.is_some() {
            write_a_line();
            peer.write_ahead("written").await?;
        }
        Ok(())
    }
    let (node, mut peer) = asynchronous::Node::connect_movable().await?;
    if peer.is_none() {
        println!("ready");
        peer.insert(node.connect_to("parrot", None).await?).send("ready").await?;
    }
    let peer = peer.unwrap();
    loop {
        tokio::select! {
            done = work(&peer) => return done,
            request = node.move_requested() => request.hand_over(&peer),
        }
    }
}

struct Scene {
    first: Running,
    id: String,
    peer: Stream,
    rig: Rig,
}

impl Scene {
    fn start(mut parrot: Command, stdin: Stdio, typed: &str) -> Self {
        let rig = Rig::start();
        let listener = rig.node(0).listen("parrot", Framing::Messages, 1).unwrap();
        let first = rig.run(0, parrot.arg("--parrot").stdin(stdin));
        first.0.stdin.iter().for_each(|mut it| it.write_all(typed.as_bytes()).unwrap());
        let peer = listener.accept().unwrap();
        assert_eq!(peer.receive(9).unwrap().unwrap().data, "ready");
        Self { first, id: rig.find("--parrot").1.id.to_string(), peer, rig }
    }

    fn ask(&self, request: &str) -> String {
        self.peer.send(request.as_bytes()).unwrap();
        String::from_utf8_lossy(&self.peer.receive(9).unwrap().unwrap().data).into()
    }
}

fn parrots() -> [Command; 2] {
    [role("parrot"), python("tests/parrot.py")]
}

fn a_program_that_reads_its_stdin_stays() {
    for parrot in parrots() {
        let scene = Scene::start(parrot, Stdio::piped(), "one\ntwo\n");
        // The second line is now in its own buffer, and the pipe is empty.
        assert_eq!(scene.ask("r"), "one\n");
        scene.rig.refuses(&scene.id, "it has input on its stdin");
        assert_eq!(scene.ask("r"), "two\n");
    }
}

fn one_that_reads_it_only_after_a_move_gets_no_false_end() {
    for (stdin, answer) in [(Stdio::piped as fn() -> Stdio, "failed"), (Stdio::null, "end")] {
        for parrot in parrots() {
            let scene = Scene::start(parrot, stdin(), "");
            scene.rig.move_around(&scene.id, 2);
            assert_eq!(scene.ask("r"), answer);
        }
    }
}

fn prints_and_stays(parrot: Command) {
    let scene = Scene::start(parrot, Stdio::null(), "");
    assert_eq!(scene.ask("w"), "written");
    let refusal = scene.rig.try_move(&scene.id).expect_err("it has left its stdout");
    assert!(refusal.to_string().contains("its steps write to its stdout"), "{refusal}");
    assert_eq!(scene.ask("w"), "written");
}

fn writing_by(way: &str, mut parrot: Command) -> Command {
    parrot.env("WAY", way);
    parrot
}

fn a_python_program_that_prints_its_results_stays() {
    for (way, is_unbuffered) in [("print", ""), ("print", "1"), ("os.write", ""), ("child", "")] {
        let mut parrot = writing_by(way, python("tests/parrot.py"));
        parrot.env("PYTHONUNBUFFERED", is_unbuffered);
        prints_and_stays(parrot);
    }
}

fn so_does_a_rust_program() {
    ["print", "child"]
        .into_iter()
        .for_each(|way| prints_and_stays(writing_by(way, role("parrot"))));
}

fn so_does_one_on_tokio() {
    prints_and_stays(role("tokio parrot"));
}

fn moves_though_another_writes(parrot: Command, logs: bool) {
    let scene = Scene::start(writing_by("stderr", parrot), Stdio::null(), "");
    let ask = || assert!(!logs || scene.ask("w") == "written");
    ask();
    std::fs::write(format!("/proc/{}/fd/1", scene.first.0.id()), "another's\n").unwrap();
    ask();
    scene.rig.try_move(&scene.id).expect("it stays");
}

fn one_that_logs_to_stderr_moves_though_others_write_to_its_stdout() {
    parrots().into_iter().for_each(|parrot| moves_though_another_writes(parrot, true));
    moves_though_another_writes(role("tokio parrot"), false);
}

/// It has no steps that would set its own writes apart from the other's.
fn known_issue_so_does_one_on_tokio_that_logs() {
    should_panic("its steps write to its stdout", || {
        moves_though_another_writes(role("tokio parrot"), true)
    });
}

fn known_issue_a_result_that_is_printed_only_after_a_move_reaches_the_caller() {
    should_panic("a success without its result", || {
        let scene = Scene::start(python("tests/parrot.py"), Stdio::null(), "");
        if scene.rig.try_move(&scene.id).is_ok() {
            assert_eq!(scene.ask("w"), "written");
            assert!(scene.first.finish().contains("a result"), "a success without its result");
        }
    });
}
