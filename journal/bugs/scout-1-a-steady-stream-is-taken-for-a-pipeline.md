# scout-1. The proxy takes a library's steady stream for one pipeline

**Open, and no test shows it yet.** It is also scout-2.

**Found by** a model that tested the second fix of gateway-5, which caused it.

**How it showed.** A client sent `HELLO`, writes at its own pace, and a read of two slots every 10 ms.
At 30 MB/s with no fault, its replies stopped for half of each second, and in two runs of three 45% of its writes were refused. At 2 MB/s, a pause of the nodes for 1.5 s brought 1.6 s more of silence and refusals.
A stream with over 16 MiB in flight was refused for good after 2.5 s. None of this shows without `HELLO`, or before that fix.

**Cause.** `readToLull` holds back replies to see whether the input stops, and a stream with its own pace does not. The last case passes `maxUnanswered`.

**Not mended.** The fix was kept, since these refusals are true, and the bug that it mends runs writes twice.
