//! `finchway connect`: one stream on standard input and output.

use std::{
    fs::File,
    io::{self, IsTerminal},
    net::{IpAddr, Shutdown, TcpStream},
    os::fd::AsFd,
    process, thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use fast_socks5::{
    AuthenticationMethod, Socks5Command,
    client::{Config, Socks5Stream},
    util::target_addr::TargetAddr,
};
use finchway_client::proxy::CONNECT_USERNAME;
use finchway_config::Address;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::{Errno, retry_on_intr},
    net::sockopt::set_socket_linger,
};
use tokio::{io::AsyncReadExt, time::timeout};

use crate::config::DEFAULT_SOCKS_LISTEN;

const COPY_BUFFER_BYTES: usize = 256 << 10;

const MAX_CAUSE_BYTES: u64 = 1024;
const CAUSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct ConnectArguments {
    /// The client's socks_listen address
    #[arg(long, value_name = "ADDRESS", default_value_t = DEFAULT_SOCKS_LISTEN)]
    socks: Address,
    /// Host name or IP address of the destination; the exit resolves a name
    host: String,
    /// TCP port of the destination
    port: u16,
}

/// Copies both directions until both have ended. A reset in either is an error.
pub fn run_connect(arguments: &ConnectArguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let socket = runtime.block_on(open_stream(arguments))?;
    for descriptor in [io::stdin().as_fd(), io::stdout().as_fd()] {
        // A pipe's default 64 KiB makes a transfer take 1.4 to 1.7 times as long; see
        // journal/interfaces.md. For anything but a pipe the call fails and changes nothing.
        let _ = rustix::pipe::fcntl_setpipe_size(descriptor, COPY_BUFFER_BYTES);
    }
    let upload_socket = socket.try_clone()?;
    let upload = thread::spawn(move || upload_standard_input(&upload_socket));

    copy_until_end(&socket, io::stdout()).map_err(|error| match error {
        CopyError::Read(cause) => describe_stream_failure(cause),
        CopyError::Write(cause) => anyhow!("cannot write standard output: {cause}"),
    })?;
    if io::stdin().is_terminal() && !upload.is_finished() {
        // A user at a terminal expects the prompt back when the destination closes.
        return Ok(set_socket_linger(&socket, None)?);
    }
    close_standard_output()?;

    // The destination may have closed only its sending half. With no events requested, `poll`
    // returns once the upload has ended too, or at a reset while standard input is idle.
    wait_for_event(&socket, PollFlags::empty())?;
    match socket.take_error()? {
        Some(cause) => Err(describe_stream_failure(cause)),
        None => upload.join().expect("the upload thread does not panic"),
    }
}

async fn open_stream(arguments: &ConnectArguments) -> Result<TcpStream> {
    let ConnectArguments { socks, host, port } = arguments;
    let socket = tokio::net::TcpStream::connect(socks.0)
        .await
        .with_context(|| format!("cannot reach `finchway client` at {socks}"))?;
    socket.set_nodelay(true)?;
    // If this process dies first, even before the reply, the destination must not take a partial
    // upload for a whole one.
    socket.set_zero_linger()?;
    // Unique credentials give this stream a circuit of its own.
    let credentials = AuthenticationMethod::Password {
        username: CONNECT_USERNAME.to_owned(),
        password: format!("{:032x}", rand::random::<u128>()),
    };
    let mut stream = Socks5Stream::use_stream(socket, Some(credentials), Config::default())
        .await
        .with_context(|| format!("the SOCKS5 handshake with {socks} failed"))?;
    let destination = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => TargetAddr::Ip((address, *port).into()),
        Err(_) => TargetAddr::Domain(host.clone(), *port),
    };
    if let Err(error) = stream.request(Socks5Command::TCPConnect, destination).await {
        let cause = read_cause(stream.get_socket())
            .await
            .unwrap_or(error.to_string());
        bail!("cannot connect to {host} port {port}: {cause}");
    }

    let socket = stream.get_socket().into_std()?;
    socket.set_nonblocking(false)?;
    Ok(socket)
}

/// Reads the text that `finchway client` sends after a failure reply. Other proxies send none.
async fn read_cause(socket: tokio::net::TcpStream) -> Option<String> {
    let (mut input, mut cause) = (socket.take(MAX_CAUSE_BYTES), String::new());
    let length = timeout(CAUSE_TIMEOUT, input.read_to_string(&mut cause))
        .await
        .ok()?
        .ok()?;
    (length > 0).then(|| cause.replace(char::is_control, ""))
}

fn describe_stream_failure(cause: impl Into<io::Error>) -> anyhow::Error {
    anyhow!("the stream was reset: {}", cause.into())
}

fn upload_standard_input(socket: &TcpStream) -> Result<()> {
    match copy_until_end(io::stdin(), socket) {
        Ok(()) => {
            set_socket_linger(socket, None)?;
            socket
                .shutdown(Shutdown::Write)
                .map_err(describe_stream_failure)
        }
        Err(CopyError::Write(cause)) => Err(describe_stream_failure(cause)),
        // The main thread may be blocked in a read. Exiting also resets the stream.
        Err(CopyError::Read(cause)) => {
            eprintln!("error: cannot read standard input: {cause}");
            process::exit(1);
        }
    }
}

fn close_standard_output() -> io::Result<()> {
    // A socket may be standard input too, so closing one descriptor would not signal the end.
    let _ = rustix::net::shutdown(io::stdout(), rustix::net::Shutdown::Write);
    Ok(rustix::stdio::dup2_stdout(File::open("/dev/null")?)?)
}

enum CopyError {
    Read(Errno),
    Write(Errno),
}

/// Unlike `io::copy`, this never uses `splice`, which holds a pipe's lock while it waits for a
/// socket, and it accepts descriptors that the parent process has made non-blocking.
fn copy_until_end(source: impl AsFd, sink: impl AsFd) -> Result<(), CopyError> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES];
    loop {
        let length = block_on_operation(&source, PollFlags::IN, || {
            rustix::io::read(&source, &mut buffer[..])
        })
        .map_err(CopyError::Read)?;
        if length == 0 {
            return Ok(());
        }
        let mut offset = 0;
        while offset < length {
            offset += block_on_operation(&sink, PollFlags::OUT, || {
                rustix::io::write(&sink, &buffer[offset..length])
            })
            .map_err(CopyError::Write)?;
        }
    }
}

fn block_on_operation(
    descriptor: impl AsFd,
    event: PollFlags,
    mut operation: impl FnMut() -> Result<usize, Errno>,
) -> Result<usize, Errno> {
    loop {
        match retry_on_intr(&mut operation) {
            Err(Errno::AGAIN) => wait_for_event(&descriptor, event)?,
            result => return result,
        }
    }
}

fn wait_for_event(descriptor: impl AsFd, event: PollFlags) -> Result<(), Errno> {
    retry_on_intr(|| poll(&mut [PollFd::new(&descriptor, event)], None)).map(drop)
}
