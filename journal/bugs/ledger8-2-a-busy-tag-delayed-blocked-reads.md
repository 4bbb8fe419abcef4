# ledger8-2. Writes to another tag delayed a blocked read

**How it showed.** Beside 1,000 `SETBIT`s a second on a bitmap of 64 KiB, waiters on two other tags of that group noticed an entry after up to 0.8 s.

**Who found it.** A model that tested the promises against a record of requests, on real processes.

**Cause.** For several tags, a server follows the whole group's feed. Each change came with its value, so a page held one or two.

**Fix.** It asks for the keys alone.

**Cost.** None. A node of an earlier release still sends the values.

**Tests.** TestLargeValuesOfAnotherTagDelayNoWaiter fails without the fix. In the model's script, entries are noticed after 1 to 14 ms.
