# Scenarios for K66 and K67, and a slow recovery after SIGTERM

Independent models' tests found K66 and K67 in real time. K67 has [since been fixed](k67-burst-that-fits-is-refused.md). These figures are of 4f594f10 in virtual time; 0.3.0 was not run.

## K66: `collapsed-middle`

One of two middles falls from 20 Mbit/s to 200 kbit/s under 24 downloads of 4 Mbit/s in all. A download paused for 1.4, 2.0 and 3.7 s in 3 of 7 runs,
and for 0.5 to 0.7 s in the others. Without the fall, the longest pause is 0.13 s (3 runs). Every run with it also tore live circuits down.
The longest pauses came 8 and 15 s after the fall, so streams seem to return to that middle. That is not confirmed.

Wrong guess: that the pause follows the fall at once. In about 50 runs that ended 3 to 7 s after it, with 3 to 120 downloads, delays of 0.2 to 35 ms, several queues and both shapers,
none exceeded 0.94 s. With three middles and 19 s, 2 of 6 runs exceeded 1 s.

## K67: `chat-crowd`

300 sessions start within 0.1 s at a saturated middle of 20 Mbit/s. The slowest exchange took 5.1 to 6.3 s in five runs, and in the sixth 43 streams failed.
The middle refused over 400 requests in each of the three runs that were counted. Without the downloads it refuses none, and the slowest takes 0.78 s (3 runs).
The scenario omits the second, larger crowd.

## `rolling-restart`

`recovery_after_kill` was 1.7 s after a guard's SIGTERM in the full scenario (1 run), and 1.2 to 1.7 s in 7 of 8 runs of `rolling-restart-small`, against a bound of 1 s.
No stream failed, and no transfer paused for over 0.4 s, so the checker may be counting the drain. That was not traced.
