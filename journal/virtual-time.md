# Measuring in virtual time

## The problem

The list of performance runs took 10 hours, each run needed quiet cores, and two runs of one binary often differed by a factor of two.
Mechanisms were therefore kept on two runs a side; the [ablation](ablation.md) later found that six of them did nothing. The machine's
kernel also lacked netem, fq_codel and CAKE, and was much newer than what volunteers run. Behind those queues, and on Linux 6.1, the
relay was several times slower than we had published.

## Options

| Option | Why not, or why |
|---|---|
| More machines in real time | Each run needs about four quiet cores, and virtual machines delay packets by milliseconds. It remains the way to measure CPU and scheduling noise |
| A model of TCP | The estimator's simulation was one, and failed on 18 of 20 seeds that it was not tuned on. A model has none of the kernel's differences, such as 6.1's missing `tcpi_rcv_wnd` |
| QEMU with a stock kernel | It [checked netem's function](many-machines.md#netem), but not its timing |
| **User-Mode Linux with `time-travel=inf-cpu`** | The real kernel as one process on one core. Computing takes almost no guest time, so the host's load has no effect. The binary is unmodified |

A prototype showed that virtual and real time agree: `saturated-path` added 4-8 ms against 3-15, `home-relay` 8-13 against 6-10, and
`symmetric-slow-exit` 60-87 against 55-76.

## Wall time of a run

One run of a 10 Mbit/s scenario with 36 s of guest time, on one core of a shared machine, with the daemon of `f228ea7`:

| Kernel | Wall time |
|---|---|
| `defconfig`, as in the prototype | 48 s (one run) |
| A minimal configuration, with clocks in the vDSO | 29 to 35 s (three runs, two of them under `perf`) |

The two changes were not timed separately. Three fifths of the time is the host's `ptrace`, which handles each system call of the guest.
User-Mode Linux's vDSO turns every clock reading into one. Virtual time cannot advance in user mode, so our patch stores the clocks in
the vDSO page before each return there. Two readings with no system call between them are then equal. Tor, which reads the clock
constantly, had seemed to hang without the patch.

We expected the harness's polling and its `ss` processes to matter, and were wrong. Of the 600,000 remaining system calls, the load
generator and monitors make under a tenth. The daemons make most: 26% are their `epoll_wait`, 20% their `getsockopt` and 23% their
socket reads and writes. So the harness stayed as it was, apart from writing its files to the guest's tmpfs. Skipping the transfer of
unchanged floating-point registers could save 11% more, but a mistake there would corrupt cryptography silently.

100 runs of five 10 Mbit/s scenarios, on both kernels, take 161 s on 32 cores.

## Statistics

A sweep reports medians, because one run in ten can be several times the others, or infinite. The interval of a change is a percentile
bootstrap. Runs are not paired by seed: two builds that draw their random numbers in a different order share only the load's schedule.

Added p99 used to pool all exchanges. Where paths differ, that describes only the longest: a large network read 8 ms, and 45 with each
flow's idle median subtracted. That median rests on about twenty samples and adds noise of its own, so it is used only where paths can differ.

## Scenario parameters

Declared parameters with `$name` substitution would have needed an edit of the file for each new question. A dotted assignment can
change any key from the command line, and `cases` and `extends` are only stored lists of such assignments.

## System call crates

The daemons use `rustix` alone. The testnet uses `nix` alone: `rustix` has no receive timestamps, `getifaddrs` or other processes' CPU
clocks, and its `unshare` is unsafe. `nix` in turn would need unsafe code for `FIONREAD`. Other dependencies bring in both.

## The newest kernel

Linux 6.16 enlarges an unlocked receive buffer on a segment that is out of order, and 7.1 resets `rcv_ssthresh` when `SO_RCVBUF` changes. Both broke the exit's window control, and neither
guest could show it. `newest` is the highest version in Debian's `stable-backports` and `unstable`, 7.3.11 when this was written. We first looked only at `unstable` and `experimental`,
which had 7.2.13 and a release candidate. A fixed version would vanish from the archive within months.

What had to change:

- The patch for large XSAVE areas is obsolete. Patches can now be limited to a range of versions by their name.
- `CONFIG_PROC_SYSCTL` no longer exists under that name, and was a default anyway.
- The vDSO's page moved to another variable. The patch now uses a line that all versions have.
- Every daemon panicked at its start. User-Mode Linux has dropped `__vdso_getcpu`, and rustix asserts that an x86-64 vDSO has it. A patch restores it. Real kernels are not affected.

A run takes as long as on 6.12 (24 to 33 s against 26 to 37 s, four scenarios). A later version can still reject a patch; the script then names it, and any older version that the archive has can be built by its number.
The three builds now overlap. All guests have memory cgroups, which a daemon needs to see a container's limit.

## A seed repeats a run

CI's sweeps grew to 270 runs. Its last two executions each failed one of them: `link-identity:four`, which fails about once in 20 runs, and `stale-capacity:endpoint` with two workers.
Neither could be repeated, since the daemons drew fresh random numbers. A rare failure could be studied only in the logs that it had left, and no local run showed what CI would find.

| Option | Verdict |
|---|---|
| Repeat a failed run, or require a majority of seeds | Rejected: it hides exactly the rare bugs |
| Require fewer checks | The same |
| A seed option in the daemon | Rejected: a daemon with predictable keys is dangerous, and the kernel's own choices (ports, sequence numbers, hashes, netem) would stay random |
| **Seed the guest kernel's generator** | Chosen. A guest has one core, no device and no real timer, so only randomness and its inputs can differ |

Four things had to be fixed:

- A patch derives the kernel generator's keys from the boot argument `random_seed`.
- Secrets came from AWS-LC's generator, which also uses `RDRAND` and the CPU's timing. Identities decide the order of relays in lists and tables, so secrets now come from `getrandom`.
  TLS still uses that generator. Its values reach only ciphertext and the link names of a history.
- A failed system call costs 1 µs of guest time. So the depth of a path that is canonicalized, the length of `PATH` and the locale would all shift the timeline. The guest has fixed ones.
- The guest's clock starts at a fixed date.

Two sweeps of `fault-small` on 6.1 and 6.12, from different directories, with different environments and on different cores, wrote identical logs for every node.
Their reports differed in one link name. We did not test which of the four changes are needed singly.

The next rare failure, of [`used-wake`](crowds.md#a-paced-spare-was-taken-for-a-full-guard), recurred at the same microsecond with a build from another directory.

A rare bug still fails some seed of some commit. But that commit fails every time, and the run can be traced. A trace that makes system calls changes the run, though.

Linux 6.16 added `seccomp=on`, which replaces `ptrace`. Two runs on 7.3 took 15 s instead of 17 and 18. That helps one kernel of three, so it is not used.
