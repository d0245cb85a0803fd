"""Drives a client's control socket. Arguments: the socket, an echo server's port and the proxy's port."""

import base64
import socket
import struct
import sys
import time

import nacl.public
import stem
import stem.response
from stem.control import Controller

socket_path, echo_port, proxy_port = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])


def connect_controller():
    controller = Controller.from_socket_file(socket_path)
    controller.authenticate()
    return controller


def send_request(service: stem.response.ControlMessage, password: bytes) -> socket.socket:
    host = f"{service.service_id}.finch".encode()
    stream = socket.create_connection(("127.0.0.1", proxy_port))
    stream.sendall(b"\5\1\2\1\1u" + bytes([len(password)]) + password)
    stream.sendall(b"\5\1\0\3" + bytes([len(host)]) + host + struct.pack(">H", 7))
    return stream


def open_stream(service, password=b"any"):
    """Returns a stream that has echoed, or None."""
    stream = send_request(service, password)
    try:
        is_open = stream.recv(14, socket.MSG_WAITALL)[5] == 0
        return stream if is_open and has_echo(stream) else None
    except ConnectionError:
        return None


def has_echo(stream):
    stream.sendall(b"a")
    return stream.recv(1) == b"a"


def add_service(controller, **options):
    return controller.create_ephemeral_hidden_service({7: echo_port}, await_publication=True, **options)


controller = connect_controller()
assert controller.get_version() > stem.version.Version("0.4.6.1")
assert all(not circuit.path for circuit in controller.get_circuits())
assert controller.get_conf("SocksPort", None) is None
controller.signal(stem.Signal.NEWNYM)

public = add_service(controller)
stream = open_stream(public)
assert controller.remove_ephemeral_hidden_service(public.service_id)
assert open_stream(public) is None and has_echo(stream)
again = add_service(controller, key_type=public.private_key_type, key_content=public.private_key)
assert again.service_id == public.service_id and open_stream(again)

# A client that has lost the final acknowledgement of a stream resumes it, so the service outlasts that.
finished = add_service(controller)
with open_stream(finished):
    assert controller.remove_ephemeral_hidden_service(finished.service_id)
time.sleep(3)
assert send_request(finished, b"new session").recv(14, socket.MSG_WAITALL)[5] == 0, "the deleted service has stopped"

key = nacl.public.PrivateKey.generate()
private = add_service(controller, client_auth_v3=base64.b32encode(bytes(key.public_key)).decode().rstrip("="))
assert open_stream(private, b"+private") is None
encoded_key = base64.b64encode(bytes(key)).decode()
assert controller.msg(f"ONION_CLIENT_AUTH_ADD {private.service_id} x25519:{encoded_key}").is_ok()
assert open_stream(private, b"+private") and open_stream(private) is None

detached = add_service(controller, detached=True)
assert set(controller.list_ephemeral_hidden_services()) == {public.service_id, private.service_id}
other_controller = connect_controller()
assert not other_controller.remove_ephemeral_hidden_service(public.service_id)
controller.close()
while open_stream(public):
    pass
assert open_stream(detached) and has_echo(stream)
assert other_controller.remove_ephemeral_hidden_service(detached.service_id)
print("done")
