# reports-4. With no room for outcomes, a lock library could not release its lock

**Found by** a model that tried other stores' bug reports on Verdict.

**How it showed.** redis-py's `Lock.release` runs a script that reads a key and deletes it. Through the proxy, all 20 releases got `OOM`.

**Cause.** A write's priority had to be one that never rises, so it was judged by the write's form. Every script was ordinary.

**Fix.** Since [core-1](core-1-a-refused-transaction-committed.md), a priority may rise. So a script, or a transaction that also reads, is run, and counts as a release if it deletes a key, adds nothing and has a short reply. A `WATCH` of keys that exist counts as a confirm.
A `CANCEL` that finds no room now voids only its own ID. It used to stop every release of its second.

**Cost.** In a shortage, every replica runs a script before it refuses it, and runs a release twice.

**Tests.** TestLocksAreReleasedAndRefusedIDsStayVoidWhenOutcomesRunOut, and TestRefusalsGiveBackTheirRoomAndLetNewReleasesPass for `CANCEL`.
