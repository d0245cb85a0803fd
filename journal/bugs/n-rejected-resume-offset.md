# An endpoint rejects an upload's offset at every resume (open)

**Found by** the `data_path` fuzz target, in the engine's simulation only. No run of real processes has shown it.

**How it shows.** Two of eight streams never finish. The endpoint has 15,889 bytes of one upload, and closes each of 4,173 new circuits for an offset of 24,223.

**Cause.** Not traced, and no fix has been tried. The input may include a hostile peer's messages, which we have not checked. If it does not, this could be [F43's unfinished stream](f43-large-network.md).

**Test.** `resumed_upload_continues_at_an_offset_that_its_far_end_has` replays the input, and is expected to fail.
