# F29: an exit failed every stream without `SO_BUF_LOCK`

Found by an independent model's test of traffic control, with a seccomp filter in place of an old kernel.

**Cause.** Preparing a destination's socket propagated that option's `ENOPROTOOPT`, and the exit reported every unknown error as "host unreachable".

**Fix.** The traffic-control rework already leaves the buffer to the kernel if the option fails; `a_kernel_that_cannot_unlock_a_buffer_connects_and_reads_with_autotuning` fails without that.
An unknown error now is the exit's own, and is logged ([F33](f33-source-ports.md)). The script downloads 0 bytes with the release and 6.5 MB now, as in its control.

**The rest, against a vendor's 5.4 source** (`include/uapi/linux/tcp.h`, `net/core/sock.c`):

| Used | In 5.4 |
|---|---|
| `TCP_NODELAY`, `MAXSEG`, `KEEPIDLE`, `KEEPINTVL`, `WINDOW_CLAMP`, `INFO`, `QUICKACK`, `CONGESTION`, `NOTSENT_LOWAT` | Yes |
| `SO_REUSEADDR`, `RCVBUF`, `RCVLOWAT`, `KEEPALIVE`, `OOBINLINE`, `LINGER` | Yes |
| All 20 fields of `TCP_INFO` that we read | Yes; `tcpi_snd_wnd` is its last |
| `SO_BUF_LOCK` | No. Its patch is from the end of July 2021, so it came with 5.15, not 5.14 as our comments said. Every use follows a first call that may fail |
| `TCP_RTO_MIN_US` | No. Its error is ignored |
| `IP_BIND_ADDRESS_NO_PORT` (4.2), `IPV6_V6ONLY`, `SO_ERROR`, `FIONREAD`, `SIOCOUTQ` | Older; not looked up in that source |

**Cost.** Before 5.15 an exit does not pace servers' windows, so their bursts can queue on its downlink. Nothing ran on a real 5.4 kernel: Debian 12 packages none.
