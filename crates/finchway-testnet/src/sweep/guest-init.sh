# Process 1 of a guest. Arguments: WORKING_DIRECTORY PROGRAM_DIRECTORY OUTPUT_DIRECTORY [VARIABLE=VALUE]... COMMAND...
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
working_directory=$1 program_directory=$2 output_directory=$3
shift 3
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
ulimit -n 1000000
# All emulated hosts share tcp_mem, in pages. By default, 250 MB of buffers shrink every window.
echo 524288 524288 524288 >/proc/sys/net/ipv4/tcp_mem
cd "$output_directory" || exit
mount -t tmpfs tmpfs /run
mkdir /run/programs /run/output
mount --no-canonicalize --bind "$program_directory" /run/programs
cp ./*.toml /run/output
# This script contains the environment, and an interrupted sweep would leave it behind.
{
    rm --recursive "${0%/*}"
    env --ignore-environment --chdir="$working_directory" "$@" >>output.log 2>&1
    cp --recursive /run/output/. .
    sync
}
