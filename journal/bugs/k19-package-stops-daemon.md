# K19: the package stopped a daemon that its new program could not replace

**Found by** the record J33, and confirmed by an independent model's test. With a key that the new program rejects, `postinst` printed nothing, reset all streams and left the relay down.

**Cause.** It discarded the error of `finchway upgrade`, and restarted the unit after any failure. Clients and authorities were restarted unchecked.

**Fix.** A relay or endpoint of 0.4.0 or later is only ever upgraded. Checking the configuration and then restarting was not enough: a stalled disk or a concurrent command would still have cost the streams.
Any other running daemon is restarted only if the new program accepts its configuration, as the daemon's user. A failure prints its cause, and stops nothing.

**Test.** `upgrades::package::package_replaces_only_the_daemons_that_the_new_program_accepts`, with mocks of the systemd commands.
We also installed packages with the real units under systemd 252 in a private root, with one stream through the packaged exit. The exit kept its process and the stream from 0.4.0 to this release, again to this release,
with a rejected file, and beside `systemctl reload`. The client was restarted only with a valid file, and `systemctl stop` during an upgrade started a drain.

## Data files and ports

A client or authority still stayed down if a data file was damaged or unreadable, or if its file named a port or address that it could not bind.

**Fix.** The package's check now runs the real start beside the old daemon, on a data directory that discards writes (`daemon/restart_check.rs`), as an upgrade's check does. A list of files to check would miss the next one.
A port in use passes if the daemon's own user listens on it. The old daemon's status could not tell that: an authority's names no address.

**Limits.** The check runs outside the unit's sandbox, and a port can be taken between it and the restart. It briefly starts a client's pluggable transports a second time.

**Test.** `restart_check_rejects_data_files_and_ports_that_would_fail_the_start`. It was not repeated under a real systemd.

An independent model's test found four files that passed and did not start: two with overlapping addresses, and a `control_socket` that was too long or named another file.
The check replaces exactly those settings, so the real start never saw them. It now tests them itself (`restart_check_rejects_overlapping_addresses_and_an_invalid_control_socket`), and the package hides the dry start's log.
