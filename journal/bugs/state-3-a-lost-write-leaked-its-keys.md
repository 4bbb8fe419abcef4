# state-3. A write that lost leaked the names of its keys

**Found by** a model that tested the core. d0d74786 has it too.

**How it showed.** A `TXN` of 20 new keys and a `RESERVE` on a sold-out pool, repeated 26,000 times, killed a node of 768 MiB.

**Cause.** A draft was reset only if it still had changes. One that had been undone had none, but kept its index of keys.

**Fix.** A draft is always reset.

**Test.** TestAWriteThatIsUndoneLeavesNoKeysBehind.
