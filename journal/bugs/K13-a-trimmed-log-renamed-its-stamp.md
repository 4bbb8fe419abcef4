# K13. Time was lost when leaders died before their first stamps

**Found by** seed 2038620 ([205](../205-what-the-last-fresh-seeds-found.md)).

**How it showed.** A new leader counted 228 ms of an outage, though a voter had witnessed 1.15 s.

**Cause.** A report counts only if it names the hearer's last stamped entry. When a replica took an entry without a stamp, it looked that name up again in its log. If the log had been trimmed past the stamp, it got the log's base, and its reports were ignored.

**Fix.** The name changes only if the named entry has really been cut off.

**Test.** TestATrimmedLogStillNamesItsLastStamp fails without the fix. The seed passes on d0d74786 with this change alone.
