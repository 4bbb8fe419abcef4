# types-10. Each replica kept its last large reply

**How it showed.** After one `HGETALL` of 3.9 MB in each of 256 groups, a node with 1 GiB and no data had 2,153 MiB resident.

**Who found it.** A model that tested the collections, on real processes.

**Cause.** Each replica had two buffers that stayed until its next read: its evaluator's, and that of its reply to a batch of reads.

**Fix.** The evaluator drops what a large read has grown. The buffer for replies is shared by all the replicas of a shard.

**What failed.** With only the evaluator mended, the script still found 1,136 MiB. A profile of the heap showed the second buffer, which a large `MGET` fills too.

**Cost.** A read of a collection with a reply of over 64 KiB allocates its buffer anew.

**Tests.** TestAnEvaluatorKeepsNoLargeReplyOfARead and TestAReplicaKeepsNoMemoryOfItsLastReply fail without the fix. The model's script ends at 226 MiB.
