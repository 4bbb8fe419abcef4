# vault-2. An import took half of an append-only file

**Found by** a model that had not written it. It put a `SET` after an RDB file, as Redis 6 does in its append-only file, and named that `appendonly.aof.bak`.
`import --rdb` exited with 0, and the seat that the `SET` had sold was free.

**Cause.** A server that loads an RDB file ignores what follows it. Such a file was refused only by its name.

**Fix.** It is also refused if it ends with the end of a line, and lacks RDB's end mark before its last eight bytes. A last value that has that mark in just that place would pass.

**Test.** TestImportFromRDBFiles.
