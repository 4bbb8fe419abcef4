# review-299. An import made expiring fields last for ever

**Found by** a model that reviewed the import of collections. No release had it.

**How it showed.** A hash in Valkey 9.1 had a field with `HEXPIRE`. The import copied it without that, said that no key differs, and exited with 0. A hold that was kept in such a field would never have ended.

**Cause.** Verdict's fields do not expire, and `HSCAN` does not tell that Redis's do. The copy and the comparison share one walk, so both missed it.

**Fix.** Each page of a hash is followed by `HPTTL`, unless the source lacks that command. A hash with such a field is `not copied`. If Verdict has it already, the comparison may be the first to notice, and says `differs`.

**Cost.** One more round trip for each page, from Redis 7.4 and Valkey 9 on. It was not timed.

**Test.** TestAnImportNamesTheCollectionsThatItCannotCopyWhole.
