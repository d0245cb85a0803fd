# A reader that slows down still blocks its server for over a minute

**Found by** an independent model's test of [the first repair](n-slow-reader-stalls-sender.md). After 30 MB read quickly and then 40 to 128 kB/s, a server's write blocked for up to 134 s, against 47 s over
plain TCP. A server with a send timeout of 60 s then aborts, and the application gets a reset. **Open; no fix has been tried yet.**

**Suspected cause**, from the code. The stream's credit now follows the reader, but the exit's window for the server does not. A turn empties the socket, up to 1.25 MB, and the next is due only when nearly
all of that has been sent. The window also halves in each such turn. So the server gets back megabytes less than the reader has taken, and Linux wakes a writer only when a third of its send buffer is free.

**Next.** Let a server's window shrink by only a part of what the circuit has taken, as the stream's does, while the stream waits for credit and not for the line.

**Test.** `reader_that_slows_down_blocks_its_server_for_less_than_a_minute` reports its outcome.
