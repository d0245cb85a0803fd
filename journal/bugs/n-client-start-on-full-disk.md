# A client did not restart on a full disk

**Found by** an independent model's test of the operator's tools. `client --network` and a client with `control_socket` exited with status 1.

**Cause.** The generated configuration was rewritten at every start, and the control socket's cookie needs a new block.

**Fix.** An unchanged file is not written. On a full disk the proxy starts, and the control socket follows once there is room, as other writes do.

**Test.** `client_without_a_configuration_file_restarts_on_a_full_disk` and `client_restarts_on_a_full_disk_and_creates_its_control_socket_once_there_is_room` fail without the fix.

**Cost.** None.
