# scout-5. Slow readers at a starved proxy lose large replies

**Open, and no test shows it yet.** It is what is left of sight-4.

**Found by** a model that tested the fix of edge-8, which probably caused it.

**How it showed.** Eight clients pipelined scripts with replies of 200 KB, and read them after 3 s. On a busy machine, 445 to 530 of 800 got `COMMITTED` in place of their reply, in 3 rounds of 17. Before that fix, none did in 13.

**Cause.** Not traced.

**Not mended.**
