# 293. Importing collections

`import` copied only strings. It must still exit with 0 only if [both stores agree](230-an-import-that-checks-itself.md), and a collection can be far larger than one write.

| Option | Verdict |
|---|---|
| `DUMP`, and a parser of Redis's encodings | Each release adds encodings, and one reply would hold a whole key. Not built. |
| Pieces under the real name | After a failure, a second run would keep the part, as it keeps any key that is there. Not built. |
| **Pieces under a draft's name in the same slot, then `RENAME`** | Chosen. The name follows from the key, so the next run removes a draft that is left. A small key is still one write. |

**One walk serves the copy and the comparison.** It reads a key from either store as the commands that would make it again. The comparison adds up their SHA-256 hashes, so the order of members does not matter and no member is kept.
If a scan gives a member twice, as Redis may while a table shrinks, the key is reported to differ. That errs on the safe side, and a second run clears it.

**A pending entry may have been trimmed or deleted,** and `XCLAIM FORCE` takes only entries that exist. Dropping such would hide an order that no worker finished. So the walk adds a stand-in for each, claims it, and removes it.
Those before the first entry go by `XTRIM`, since `XDEL` would raise `max-deleted-entry-id`, which no command can set back to 0-0.

**Idle times are copied as durations, and not compared.** They stand still during the copy, so a claim comes late and never early. No command sets when a consumer was last seen; the random test showed that, and the manual says it.

**No read of members takes a limit in bytes.** A page begins at 4 members, and grows fourfold while it stays under half a MiB. A sudden run of large members can still make a large reply. If Redis evicts for that, the import fails, as before.

A set of a million, a stream of 100,000 and 20,000 small hashes took 28 and 30 s to copy and compare, with both servers on two busy cores. No part was tuned.

`TestImportFromRedis` used a hash as its key that cannot be copied, and now uses a list. `Source.Scan` gives a `Page`, so two tests' callbacks changed in form.
