# The runs behind the figures of 0.4.0

`afb72090`, as a release build, ran on two 32-core AMD EPYC guests: seeds 61701 to 61703 on one, and 61704 on the other. Each column is one batch, in which the systems ran at the same time and changed cores with the seed.
**During the batch of 61702, the host withheld 2.4 CPUs on average**, and six of its runs missed an `emulation` target. We replaced that whole batch by 61704, and [the manual](../docs/performance.md) uses the other three.
The exit's run of 61703 missed such a target too.

| | 61701 | 61702, not used | 61703 | 61704 |
|---|---|---|---|---|
| `symmetric-50`: excess p99, ms; ns per byte | 5.6; 101 | 28; 139 | 8.7; 97 | 8.2; 101 |
| 0.3.0 | 7.9; 97 | 27; 126 | 7.7; 93 | 6.7; 92 |
| Tor | 1,245; 123 | 615; 148 | 1,080; 129 | 692; 115 |
| Tor, tuned | 793; 117 | 957; 153 | 140; 128 | 96; 118 |
| Middle: added p99; excess p99; ns per byte | 19.2; 25.3; 7.28 | 2.4; 25.0; 9.70 | 12.8; 19.7; 7.36 | 15.1; 24.0; 7.33 |
| 0.3.0: added p99; ns per byte | 28.6; 8.49 | 3.6; 13.5 | 34.6; 8.89 | 27.2; 8.93 |
| Guard | 9.7; 20.1; 7.13 | -100; 26.2; 9.97 | 13.7; 20.0; 7.64 | 15.4; 18.9; 7.39 |
| 0.3.0 | 26.3; 8.53 | 26.8; 14.0 | 27.5; 8.90 | 28.6; 8.60 |
| Exit | 2.7; 21.7; 11.2 | 4.6; 19.8; 12.7 | 5.7; 19.1; 11.0 | 7.2; 21.9; 11.1 |
| 0.3.0 | -3.7; 13.7 | 1,953; 22.4 | -2.0; 16.6 | -0.5; 13.1 |
| `cpu-bound`, Gbit per CPU-second: current; 0.3.0; Tor | 2.99; 2.87; 0.50 | 2.52; 2.54; 0.40 | 3.02; 3.01; 0.56 | 3.06; 3.01; 0.50 |
| The floor forwarder's cores, at 872 Mbit/s | 0.42 | 0.52 | 0.43 | 0.47 |

The tables of latency, browsing and failover ran separately, and the host did not disturb any of their three seeds. We kept no logs, and only three failed checks of each run.
So the failed stream of `many-circuits` with seed 61702 has no known cause. The tables that they replace, with fq_codel and cake in virtual time, are in `afb72090:docs/performance.md`.

## Pages beside eight browsers

The slower page of `browsers-8` has become slower since 0.3.0. In virtual time, on seeds 1 and 2, it took 11.6 and 12.1 s with 0.3.0, 13.5 s and longer than the run with `e66f9a94`, and 18.4 and 20.2 s with `06060e62`.
The total goodput and that of the downloads were equal, so the other browsers gained what the page lost. Our guess is that their new circuits now start faster, and so spend more time with a young flow's weight. We did not test it.
