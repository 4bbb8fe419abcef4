# reports-3. Readers that had hung up kept their memory

**Found by** a model that tested d0d74786.

**How it showed.** 24,000 readers sent `CHANGES … BLOCK 0` for a quiet tag, and closed. The node kept 453 MiB for a minute, and refused a `SET` of 10 KB.

**Cause.** Every other wait belongs to a request, which is withdrawn or times out. A block waits on a goroutine of its own, which never looked at its connection.

**Fix.** The end of a connection's input ends its blocks, with an empty page. A reader that is itself waiting looks for that end every 100 ms, now on Unix sockets too.
Three seconds after the same 24,000 readers, the node had one client and held under 1 MiB.

**Cost.** A client that has closed only its sending half gets its empty page early. It cannot be told from one that has gone.

**Test.** TestAHangUpEndsABlockAndTheWriteBehindIt.
