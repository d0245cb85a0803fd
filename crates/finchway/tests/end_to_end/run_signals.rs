//! A program under `finchway run` gets signals, stops and ends as it does without it.

use std::{
    fs::File,
    io::{BufRead, BufReader, Write},
    os::unix::process::{CommandExt as _, ExitStatusExt},
    process::{Child, ChildStdout, Command, ExitStatus, Stdio},
};

use rustix::{
    process::{Pid, Signal, WaitOptions, kill_process, kill_process_group, waitpid},
    pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt},
};

use crate::{
    run::{AS_USER, create_run_command},
    support::*,
};

/// `finchway run` as the test's own child unless `wrapper` forks.
struct Job {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Job {
    /// In a process group of its own.
    fn start(testnet: &Testnet, wrapper: &[&str], program: &[&str]) -> Self {
        let mut command = Self::create_command(testnet, wrapper, program);
        Self::spawn(command.process_group(0).stdin(Stdio::piped()))
    }

    fn create_command(testnet: &Testnet, wrapper: &[&str], program: &[&str]) -> Command {
        let run = create_run_command(&testnet.manifest.clients[0], &[]);
        // It drops the `timeout`, and keeps the `unshare`, which would reset SIGCHLD after `wrapper`.
        let arguments = Vec::from_iter(run.get_args().skip(1));
        let (prefix, arguments) = arguments.split_at(AS_USER.len());
        let mut command = Command::new(prefix[0]);
        command.args(&prefix[1..]).args(["env", "--default-signal"]);
        command.args(wrapper).args(arguments).args(program);
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn spawn(command: &mut Command) -> Self {
        let mut process = command.spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        Self { process, output }
    }

    fn get_pid(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    #[track_caller]
    fn read_line(&mut self) -> String {
        wait_until("the program has written a line", || {
            !self.output.buffer().is_empty()
                || rustix::io::ioctl_fionread(self.output.get_ref()) != Ok(0)
        });
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        line.trim_end().to_owned()
    }

    /// Also returns at a stop.
    #[track_caller]
    fn wait_for_status(&self) -> ExitStatus {
        let mut status = None;
        wait_until("the job has stopped or ended", || {
            let options = WaitOptions::NOHANG | WaitOptions::UNTRACED;
            status = waitpid(Some(self.get_pid()), options).unwrap();
            status.is_some()
        });
        ExitStatus::from_raw(status.unwrap().1.as_raw())
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = kill_process_group(self.get_pid(), Signal::KILL);
    }
}

#[test]
fn status_is_the_programs_even_if_sigchld_is_ignored() {
    let testnet = Testnet::start_minimal();
    let mut job = Job::start(
        &testnet,
        &["--ignore-signal=CHLD"],
        &["env", "grep", "SigIgn", "/proc/self/status"],
    );
    let mask = u64::from_str_radix(job.read_line().split('\t').nth(1).unwrap(), 16).unwrap();
    assert_eq!(mask >> (Signal::CHILD.as_raw() - 1) & 1, 1);
    assert!(job.wait_for_status().success());
    for signal in [Signal::INT, Signal::TERM, Signal::PIPE].map(Signal::as_raw) {
        let job = Job::start(&testnet, &[], &["sh", "-c", &format!("kill -{signal} $$")]);
        assert_eq!(job.wait_for_status().signal(), Some(signal));
    }
}

#[test]
fn signal_for_the_process_or_its_group_arrives_once() {
    let testnet = Testnet::start_minimal();
    // Real-time signals are queued, so a duplicate does not merge.
    let script = "$| = 1; use POSIX; for my $name (qw(RTMAX TERM ALRM)) {
        sigaction(eval qq(SIG$name), POSIX::SigAction->new(sub { print qq($name\\n) })) }
        print qq(ready\\n); sleep 1 while 1";
    let mut job = Job::start(&testnet, &[], &["perl", "-e", script]);
    assert_eq!(job.read_line(), "ready");
    let pid = job.get_pid();
    // Its handling shows that the run has started to forward.
    kill_process(pid, Signal::ALARM).unwrap();
    assert_eq!(job.read_line(), "ALRM");
    for (name, receiver) in [("TERM", "-"), ("TERM", ""), ("RTMAX", "-"), ("RTMAX", "")] {
        let script = format!("kill -s {name} -- {receiver}{pid}");
        create_command("bash")
            .args(["--norc", "-c", &script])
            .read_output();
        assert_eq!(job.read_line(), name);
        for _ in 0..2 {
            kill_process(pid, Signal::ALARM).unwrap();
            assert_eq!(job.read_line(), "ALRM");
        }
    }
}

#[test]
fn signal_for_a_group_that_the_program_has_left_is_forwarded() {
    let testnet = Testnet::start_minimal();
    let program = [
        "setsid",
        "sh",
        "-c",
        "trap 'echo alarm' ALRM; trap 'echo ended; exit' TERM
        echo $PPID; while sleep 0.05; do :; done",
    ];
    // The shell leads the group.
    let mut job = Job::start(&testnet, &["sh", "-c", "\"$@\"; :", "sh"], &program);
    send_signal(job.read_line().parse().unwrap(), Signal::ALARM);
    assert_eq!(job.read_line(), "alarm");
    kill_process_group(job.get_pid(), Signal::TERM).unwrap();
    assert_eq!(job.read_line(), "ended");
}

#[test]
fn job_stops_with_its_program_and_continues_with_either() {
    let testnet = Testnet::start_minimal();
    let script = "echo $$; kill -TSTP $$; echo continued; kill -STOP $$; getent hosts a.test";
    let mut job = Job::start(&testnet, &[], &["sh", "-c", script]);
    let program_pid = job.read_line().parse().unwrap();
    assert_eq!(
        job.wait_for_status().stopped_signal(),
        Some(Signal::TSTP.as_raw())
    );
    kill_process_group(job.get_pid(), Signal::CONT).unwrap();
    assert_eq!(job.read_line(), "continued");
    assert_eq!(
        job.wait_for_status().stopped_signal(),
        Some(Signal::STOP.as_raw())
    );
    send_signal(program_pid, Signal::CONT);
    assert_contains(&job.read_line(), "a.test");
    assert!(job.wait_for_status().success());
}

#[test]
fn program_that_creates_a_process_group_keeps_the_terminal() {
    let testnet = Testnet::start_minimal();
    // The run's standard output is a pipe, and then the terminal.
    for (redirection, script, input) in [
        ("exec \"$@\" 3>&1", "echo ready", ""),
        ("exec \"$@\" 3>&1 >&0", "read line; echo $line", "ready\n"),
    ] {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut controller = File::from(openpt(flags).unwrap());
        unlockpt(&controller).unwrap();
        let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
        let script = format!("({script}) >&3; exec sleep 100");
        let program = ["timeout", "100", "sh", "-c", &script];
        let wrapper = ["setsid", "--ctty", "sh", "-c", redirection, "sh"];
        let mut command = Job::create_command(&testnet, &wrapper, &program);
        let mut job = Job::spawn(command.stdin(terminal));
        controller.write_all(input.as_bytes()).unwrap();
        assert_eq!(job.read_line(), "ready");
        controller.write_all(b"\x03").unwrap();
        let status = job.wait_for_status();
        assert!(status.signal() == Some(Signal::INT.as_raw()) || status.code() == Some(130));
    }
}

#[test]
fn full_standard_error_blocks_neither_connections_nor_the_exit() {
    let testnet = Testnet::start_with_endpoint(start_echo_server());
    let script = "exec 2>/dev/null; for port in {1..200}; do read < /dev/tcp/198.18.0.0/$port; done
        exec 3<>/dev/tcp/service.finch/7; echo echoed >&3; head -n 1 <&3";
    let (_reader, writer) = std::io::pipe().unwrap();
    rustix::pipe::fcntl_setpipe_size(&writer, 4096).unwrap();
    let mut command = Job::create_command(&testnet, &[], &["bash", "--norc", "-c", script]);
    let mut job = Job::spawn(command.stderr(writer));
    assert_eq!(job.read_line(), "echoed");
    assert!(job.wait_for_status().success());
}

#[test]
fn datagrams_of_processes_left_behind_do_not_delay_the_exit() {
    let testnet = Testnet::start_minimal();
    // Option 103 is `UDP_SEGMENT`, which makes each call send 60 datagrams.
    let script =
        "$| = 1; use Socket; socket(S, AF_INET, SOCK_DGRAM, 0); setsockopt(S, 17, 103, 10);
        connect(S, pack_sockaddr_in(9, inet_aton('192.0.2.1')));
        for (1..2) { next if fork; alarm 100; send(S, 'x' x 600, 0) while 1 }
        select(undef, undef, undef, 0.3); exit 7";
    // The tracer slows the run, so that it cannot keep up with them.
    let wrapper = [
        "strace",
        "--output=/dev/null",
        "--inject=recvmsg:delay_enter=1ms",
    ];
    let job = Job::start(&testnet, &wrapper, &["perl", "-e", script]);
    assert_eq!(job.wait_for_status().code(), Some(7));
}
