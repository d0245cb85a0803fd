#!/bin/bash
# Cold-starts real authorities, one real relay and the directory part of many more relays and
# clients. Prints the time to readiness, then the CPU, memory and directory traffic at rest.
#
# Usage, from the repository root: measure-cold-start.sh [AUTHORITIES [RELAYS [CLIENTS]]]
# The default size needs about 25 GiB of memory.
set -euo pipefail
if [ $$ != 1 ]; then
    cargo build --release --bin finchway --example directory_load
    # The namespaces confine the traffic, and end every process when this script ends.
    exec unshare --map-root-user --net --pid --kill-child --mount-proc "$0" "$@"
fi
authority_count=${1:-3} relay_count=${2:-6500} client_count=${3:-1000}
load_process_count=20 rest_seconds=20
finchway=target/release/finchway
work_directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$work_directory"' EXIT
ip link set lo up mtu 1500

declare -A pids metrics_ports
start_daemon() { # KIND NAME PORT
    metrics_ports[$2]=$(($3 + 1000))
    cat > "$work_directory/$2.toml" <<END
data_directory = "$2"
testing_network = true
listen = "127.0.0.1:$3"
metrics_listen = "127.0.0.1:${metrics_ports[$2]}"
authorities = [$authorities_toml]
END
    $finchway "$1" --config "$work_directory/$2.toml" 2> "$work_directory/$2.log" &
    pids[$2]=$!
}

print_totals() {
    echo "totals after $SECONDS s:"
    for name in authority1 relay; do
        awk -v name=$name '{ printf "  %s: CPU %.2f s", name, ($14 + $15) / 100 }' "/proc/${pids[$name]}/stat"
        awk '/^Vm(RSS|HWM)/ { printf ", %s %.1f MiB", $1, $2 / 1024 }' "/proc/${pids[$name]}/status"
        curl -s --noproxy '*' "127.0.0.1:${metrics_ports[$name]}/metrics" | sed -n 's/^finchway_directory_/, /p' | tr -d '\n'
        echo
    done
    cat /proc/[0-9]*/stat 2> /dev/null | awk '/directory_load/ { sum += $14 + $15 } END { print "  load processes: CPU", sum / 100, "s" }' || true
}

authorities=() authorities_toml=
for index in $(seq "$authority_count"); do
    identity=$($finchway keygen --data-directory "$work_directory/authority$index" 2> /dev/null)
    authorities+=("$identity@127.0.0.1:$((7000 + index))")
    authorities_toml+="{ address = '127.0.0.1:$((7000 + index))', identity = '$identity' },"
done
SECONDS=0
for index in $(seq "$authority_count"); do start_daemon directory "authority$index" $((7000 + index)); done
start_daemon relay relay 7000
for index in $(seq $load_process_count); do
    TOKIO_WORKER_THREADS=1 nice target/release/examples/directory_load "${authorities[@]}" \
        --relays $((relay_count / load_process_count)) --clients $((client_count / load_process_count)) \
        >> "$work_directory/load.log" &
done
until sleep 1 && [ "$(grep -c '^done' "$work_directory/load.log")" = $load_process_count ] || ((SECONDS > 240)); do :; done

echo "slowest load process:"
for kind in relays clients; do grep $kind "$work_directory/load.log" | sort -k 7n | tail -n 1; done
print_totals
sleep $rest_seconds
print_totals
sleep $rest_seconds
print_totals
