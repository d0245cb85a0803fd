# Stored descriptors exceeded the memory limit

**Found by** an independent model's test with a mock peer. One client uploaded 33,000 descriptors to an exit with `max_queue_memory` of 16 MiB. It then took 114 to 118 MiB, and 265 to 271 MiB at an upgrade, where 80 are promised.

**Cause.** A store's capacity was 64 MiB whatever the limit, and nothing counted it. Saving and loading each held another copy, in a buffer that grew by doubling.

**Fix.** A store holds descriptors for an eighth of `max_queue_memory`, which is the former 64 MiB at the default. Each counts toward the limit as state, together with its copy in the file, so buffers yield to them as to circuits.
A reload that lowers the limit drops the excess. The file's buffer is allocated once.

Refusing uploads at relays without the guard role would not have helped guards, and a relay cannot tell exactly which lists make it a store.

**Cost.** A full store takes 27% of the limit. A flood needs fewer uploads to fill a small relay's reserved half: 512 at 16 MiB. A larger file of 0.4 is read whole once, and then cut to the capacity.

**Test.** `a_flood_and_its_file_take_a_part_of_the_memory_limit`.
