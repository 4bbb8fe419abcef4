# room-5. A plain release by script is refused while brief outcomes are at their hard limit

**Found by** a model that tested the fix of [reports-4](reports-4-a-lock-could-not-be-released.md). d0d74786 has it too.

**How it shows.** At a node, 115 of 140 release scripts without `REQ` got `OOM`. A plain `DEL` passes.

**Cause.** A brief ID is still refused by a threshold, so its priority must never rise, and is judged by the write's form.

**Left to try.** Refusing brief IDs by rows and filters too would mend it, but would refuse one plain `DEL` in some hundreds by chance. Asking the filter only about writes that fail by their form would avoid that.

**Expected to fail:** TestAPlainReleaseThatReadsPassesInAShortage
