# wire-3. A resent `FLUSHDB` deleted writes that were then acknowledged

**Found by** a model that tested the clients and adapters.

**How it showed.** A pipeline of `FLUSHDB` and 50,000 `SET`s was resent through an adapter, after its proxy was killed. All got `OK`, and 3,378 to 6,688 keys were absent.

**Cause.** The flush ignored its ID. The `SET`s that had committed only repeated their replies.

**Fix.** A flush first commits a claim under its ID, and only the copy whose claim that is deletes anything. At its end it commits a mark under a second ID. Other copies say `OK` if that exists, and otherwise `UNFINISHED`.
A mark at the end alone was rejected: two copies could then flush at once, and the slower delete what followed the quicker.

**Cost.** Two more writes for each flush with `ONCE`. `CANCEL` calls a flush committed once it has begun.

**Test.** TestAResentFlushDeletesNoLaterWrite.
