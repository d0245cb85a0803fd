//! Both ends of a call to the helper. Each call is one connection to the helper's Unix socket:
//!
//! 1. The helper sends [`GREETING`]. So a helper that is paused between calls never gets a socket.
//! 2. The exit sends the window in bytes, a native `u32`, with the TCP socket as `SCM_RIGHTS`. For a
//!    restoration, a challenger follows as a second descriptor.
//! 3. The helper closes its copies of the sockets, and then sends an `errno`, a native `i32`, or zero.

use std::{
    io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::{UnixListener, UnixStream},
    },
    path::Path,
    time::Duration,
};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};

use super::{CALL_TIMEOUT, repair::change_window};

/// Names the version of this protocol.
const GREETING: [u8; 4] = *b"FWH2";

/// How long an exit that is paused within a call can delay another exit's calls.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs the helper. Returns only if `listener` fails.
pub fn serve_calls(listener: &UnixListener) -> io::Result<()> {
    loop {
        let (connection, _) = listener.accept()?;
        if let Err(error) = serve_call(&connection) {
            tracing::debug!(%error, "a call has ended without a result");
        }
    }
}

fn serve_call(mut connection: &UnixStream) -> io::Result<()> {
    connection.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    connection.write_all(&GREETING)?;
    let (socket, window_bytes, challenger) = receive_request(connection)?;
    let result = change_window(
        socket.as_fd(),
        window_bytes,
        challenger.as_ref().map(AsFd::as_fd),
    );
    // Otherwise this copy could delay the exit's FIN or reset.
    drop((socket, challenger));
    let error_number = result.err().and_then(|error| error.raw_os_error());
    connection.write_all(&error_number.unwrap_or(0).to_ne_bytes())
}

fn receive_request(connection: &UnixStream) -> io::Result<(OwnedFd, u32, Option<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut request = [0; size_of::<u32>()];
    let slices = &mut [IoSliceMut::new(&mut request)];
    // Linux interrupts a read with a timeout at SIGCONT.
    let message = rustix::io::retry_on_intr(|| {
        recvmsg(connection, slices, &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let sockets = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => {
            Some((descriptors.next()?, descriptors.next()))
        }
        _ => None,
    });
    match sockets {
        Some((socket, challenger)) if message.bytes == request.len() => {
            Ok((socket, u32::from_ne_bytes(request), challenger))
        }
        _ => Err(io::Error::new(
            ErrorKind::InvalidData,
            "expected 4 bytes and a descriptor",
        )),
    }
}

/// A call in which the helper has got the socket.
pub(super) struct HelperCall<'a> {
    path: &'a Path,
    connection: UnixStream,
}

impl<'a> HelperCall<'a> {
    /// After a failure, the helper has no copy of `sockets`.
    pub fn start(
        path: &'a Path,
        sockets: &[BorrowedFd<'_>],
        window_bytes: u32,
    ) -> io::Result<Self> {
        let connection = connect_helper(path)
            .and_then(|connection| {
                send_request(&connection, sockets, window_bytes).map(|()| connection)
            })
            .map_err(|error| describe_error(path, error))?;
        Ok(Self { path, connection })
    }

    /// Fails with `TimedOut` while the helper still has the socket. Any other result is final.
    pub fn read_result(&self) -> io::Result<()> {
        let mut reply = [0; size_of::<i32>()];
        (&self.connection)
            .read_exact(&mut reply)
            .and_then(|()| match i32::from_ne_bytes(reply) {
                0 => Ok(()),
                libc::EINVAL => Err(io::Error::from_raw_os_error(libc::EINVAL)),
                number => Err(io::Error::other(io::Error::from_raw_os_error(number))),
            })
            .map_err(|error| describe_error(self.path, error))
    }
}

fn connect_helper(path: &Path) -> io::Result<UnixStream> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    // This one also bounds `connect`, which waits while the listener's queue is full.
    socket.set_write_timeout(Some(CALL_TIMEOUT))?;
    socket.set_read_timeout(Some(CALL_TIMEOUT))?;
    socket.connect(&SockAddr::unix(path)?)?;
    let mut greeting = [0; GREETING.len()];
    (&socket).read_exact(&mut greeting)?;
    if greeting != GREETING {
        let message = "it is another program or version";
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    Ok(socket.into())
}

fn send_request(
    connection: &UnixStream,
    sockets: &[BorrowedFd<'_>],
    window_bytes: u32,
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(sockets));
    let request = window_bytes.to_ne_bytes();
    let slices = [IoSlice::new(&request)];
    sendmsg(connection, &slices, &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn describe_error(path: &Path, error: io::Error) -> io::Error {
    let (kind, cause) = match error.kind() {
        ErrorKind::WouldBlock => (
            ErrorKind::TimedOut,
            format!("no answer within {CALL_TIMEOUT:?}"),
        ),
        kind @ ErrorKind::UnexpectedEof => (kind, "it has closed the connection".to_owned()),
        kind => (kind, error.to_string()),
    };
    io::Error::new(kind, format!("the helper at {path:?}: {cause}"))
}
