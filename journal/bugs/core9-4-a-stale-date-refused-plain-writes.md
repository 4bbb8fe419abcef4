# core9-4. With `id-lead` lowered, a proxy's stale date had plain writes refused

**Found by** a model that tested the core under faults.

**How it showed.** With `id-lead 1s`, the nodes' clocks were stepped back. Nearly each single write to a quiet group then got `NOTAPPLIED id-ahead`.

**Cause.** The proxy dated its own ID by an old reading, and passed the refusal on. Only a sequence was sent again.

**Fix.** A single write is dated again too, if no attempt is open. The find's script then had no refusal in 1,860 writes.
By reading, that also ends the same refusal after a lossy recovery, which the known issues listed.

**Cost.** Two more round trips for such a write.

**Test.** TestAPlainWriteIsDatedAgainIfTheProxysDateWasAhead.
