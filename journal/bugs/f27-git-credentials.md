# F27: git commands with different HTTP proxy credentials shared a circuit

Found by an independent model's test of the clients and connectors.

**How it showed.** Six `git clone -c http.proxy=http://userN:x@...` commands used one circuit.

**Cause.** git's default, `anyauth`, sends credentials only after a 407. The proxy saw none.

**Options.** A 407 makes every program without credentials fail, and the first request does not show which kind it is. A circuit for every HTTP
connection without credentials would give a browser hundreds, with changing exits. We built neither.

**Fix.** git names itself in `User-Agent`, on CONNECT too. A stream of git without credentials gets a circuit of its own, as one of `connect` does. The recipes
give two forms with which git does send them.

**What remains.** Another program that waits for a 407, or git with another `User-Agent`, counts as having no credentials. Its requests are
the same bytes with and without them, so no proxy can tell them apart. The recipes say so.

**Test.** `applications::git_commands_with_different_proxy_credentials_share_no_circuit` runs all three forms with `http` and `https` URLs, and fails on the old code.

**After.** Six circuits. **Cost.** git through the HTTP proxy without credentials builds a circuit per connection.
