# gpg ignored an allowed agent under `/run/user`

**Found by** an independent model's test of the clients.

**Symptom.** With `--allow-socket /run/user/UID/gnupg/S.gpg-agent`, gpg started a second agent without the cached passphrase, and signing failed.

**Cause.** The run recreated the socket's hidden directory with mode 755. gpg uses that directory only if it is private.

**Fix.** Each recreated directory that the user owns gets the host's mode. Another user's gets the default, since the run owns the copy.

**Test.** `hidden_directory_of_an_allowed_socket_keeps_its_mode`.

Cost: one `stat` for each parent of a kept path, at the start.
