# Process 1 of a guest. Arguments: WORKING_DIRECTORY OUTPUT_DIRECTORY [VARIABLE=VALUE]... COMMAND...
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
working_directory=$1 output_directory=$2
shift 2
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
ulimit -n 1000000
# All emulated hosts share tcp_mem, in pages. By default, 250 MB of buffers shrink every window.
echo 524288 524288 524288 >/proc/sys/net/ipv4/tcp_mem
# The shell's working directory remains the host's directory below the mount.
cd "$output_directory" || exit
mount -t tmpfs tmpfs "$output_directory"
cp ./*.toml "$output_directory"
# This script contains the environment, and an interrupted sweep would leave it behind.
{
    rm --recursive "${0%/*}"
    env --ignore-environment --chdir="$working_directory" "$@" >>output.log 2>&1
    cp --recursive "$output_directory/." .
    sync
}
