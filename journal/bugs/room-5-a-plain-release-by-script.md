# room-5. A plain release by script was refused while brief outcomes were at their hard limit

**Found by** a model that tested the fix of [reports-4](reports-4-a-lock-could-not-be-released.md). d0d74786 has it too.

**How it showed.** At a node, 115 of 140 release scripts without `REQ` got `OOM`. A plain `DEL` passed.

**Cause.** A brief ID is refused by a threshold, which leaves no row. So its priority must never rise, and is judged by the write's form. A script shows that it releases only when it runs.

**Fix.** From level 10, a threshold of brief IDs has a Bloom filter. A script, transaction or `WATCH` that is below the threshold by its form is run, and passes if its effects release or confirm.
Otherwise its ID goes into the filter. An ID in the filter is judged by form alone. A filter only grows, and one that has been dropped has every ID, so a refused write stays refused.
That is the step `refuse_write` of the proof, which is unchanged. A group keeps such filters for its last three seconds, at 32 KiB each.

**Not chosen.** Rows and filters for all brief IDs, as clients' IDs have, would refuse one plain `DEL` in some hundreds by chance. A flood of plain holds would also fill the filter; now those never enter it.

**Cost.** In such a shortage, plain scripts reach the log, and every replica runs them before it refuses them. Beside 16,000 refused scripts a second in one group, about one release in 400 is refused by chance, and passes when it is sent again. That figure is computed.

**Tests.** TestAPlainReleaseThatReadsPassesInAShortage was expected to fail. TestARefusedPlainWriteStaysRefusedWhenItWouldHaveBecomeARelease holds the other side, across an upgrade, reloads and the loss of the filter.
