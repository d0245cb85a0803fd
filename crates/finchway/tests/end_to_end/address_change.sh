#!/bin/bash
# Runs in its own network and process namespaces, in an empty directory. The argument is the binary.
set -euo pipefail
finchway=$1
ip link set lo up

set_source_address() {
    ip address add "$1/32" dev lo
    ip route replace local 127.0.0.1 dev lo src "$1" table local
}

wait_until_listed() {
    until "$finchway" relays --config relay.toml 2>/dev/null | grep -F " $1:9001 "; do sleep 0.1; done
}

# The relay does not listen on IPv6, so it must not publish through the authority's first address.
identity=$("$finchway" keygen --data-directory directory)
for node in "directory [::]:9030" "relay 0.0.0.0:9001"; do
    cat >"${node% *}.toml" <<END
data_directory = "${node% *}"
listen = "${node#* }"
testing_network = true
authorities = [
    { address = "[::1]:9030", identity = "$identity" },
    { address = "127.0.0.1:9030", identity = "$identity" },
]
END
done

set_source_address 10.0.0.1
"$finchway" directory --config directory.toml &
"$finchway" relay --config relay.toml &
wait_until_listed 10.0.0.1
# The old address stays reachable, so only the relay can notice the change.
set_source_address 10.0.0.2
wait_until_listed 10.0.0.2
