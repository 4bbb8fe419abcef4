# scout-2. The proxy refuses a library's stream that has over 16 MiB in flight

**Mended** by [entry 214](../214-a-queue-is-no-evidence.md), which removed the guess.

**Found by** a model that tested the second fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md), which caused it.

**How it showed.** A client sent `HELLO`, and kept 24 MB of writes and two-slot reads unanswered. After 2.5 s all its commands were refused for as long as they came, though none was older than 0.3 s.

**Cause.** A stream shows itself by stopping when it gets no replies. `readToLull` reads ahead by at most `maxUnanswered` to see that.

**Why it stayed open at first.** Until a stream has sent all that it keeps in flight, its bytes are those of a pipeline. These ways were argued, and not built:

- A higher limit only moves the bug, and costs that memory for each connection.
- To execute the input and hold back only the replies needs no such memory. But 400 ms without a reply [ends a pipeline's leases](sight-1-plain-load-hides-a-client.md).
- A new date at the limit lets a long pipeline run twice. These refusals are true, which is better.

A pause of 40 ms in the stream ends them.
