# shopper-1. The caches of seats outgrew a node

**Found by** a model that reviewed rows of seats. No release has it.

**How it showed.** A node with 1,024 groups had the 512 MiB that the manual asks for. Reads and losing searches of 400 rows of each of 9,000 shows took it from 80 to 749 MiB, with no key stored. It never shrank.

**Cause.** Each replica could cache 512 KiB, and as much again as a leader, outside the memory limit and whatever its data.

**Fix.** A cache holds 16 KiB, and an eighth of what its group's keys take, up to the same 512 KiB. The same run ends at 224 MiB, and is level.

**Test.** TestASeatCacheTakesOnlyAShareOfWhatTheKeysDo.
