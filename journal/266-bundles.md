# 266. A client's reads of a group as one request

**Problem.** A node already joins the reads that it finds together on a connection ([111](111-the-read-path.md)). But both ends still paid for a command, a tag and a reply for each, and the client for a request too.

**Design.** While a client is polled, `StartGet` and `StartMGet` add their keys to their group's *bundle*. It goes at the end of the poll, or at 64 keys, as one `ENCODED VALUES`.

- To package `settle` a bundle is one read, so retries and routes need nothing new. It counts as all its reads for `MaxPending`, for the window and for a group's heat.
- Whatever could concern only some of the reads sends them again separately: an error, a key that holds no string, an answer that is too large, or `MaxPending`. So each has the answer that it would have alone.
- The size of the latest values bounds a bundle's likely answer to 32 KiB.
- Bundles begin at level 11, so nodes of 1b9dac7c never see one.
- Blocking calls are not bundled. They can be abandoned one by one, and have no moment like the end of a poll. Thin clients gain nothing, since two of their calls seldom share a group.

**Measured** on a 32-core machine whose host withheld 0.2 to 3 cores: `--keys 500000 --rate 0 --in-flight 60000`, in runs of 2.5 s, in turn.

| | Millions a second | Thousands a server core-second | Client's µs |
|---|---|---|---|
| 1b9dac7c | 1.65, 2.03, about 2.06 | 113, 139, 137 | 4.5, 4.2, 4.2 |
| The same build as below, without bundles | 1.92, 2.29, 2.33 | 129, 152, 153 | 4.6, 4.1, 4.1 |
| **Bundles** | 2.76, 2.78, 2.77 | 173, 179, 177 | 3.1, 3.1, 3.1 |
| Bundles that wait for a sixth of a round, up to 2 ms | 2.75, 2.74, 2.97 | 172, 174, 189 | 3.1, 3.0, 2.8 |

By themselves, bundles gave 19 to 44% more a second, and 16 to 34% more a core. I expected the wait to triple their size and their gain. It gained nothing certain, and is gone.

**Writes are not bundled, and that was not built or measured.** Each needs its own ID, fence, verdict and state at both ends, so only the command's words and the tag could be shared. They are a sixth of the sale's calls.

The simulator does not run bundles, since it has no `engine`. Tests compare their answers with those of single reads, and recorded histories of `bench faults` have them.
