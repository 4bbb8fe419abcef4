# 67. Room for answers

A review found two faults in how a transaction's response travels ([journal 51](51-transactions.md)). Neither needs a node to fail.
The times here are from one busy machine, and are rough.

## Small requests with large answers

A leader attached a response of up to 4 MiB to each answer, and bounded only each message. An origin starts a new message whenever the term that it asks about changes.
So 2,000 `FATE` commands that alternated between two terms, 160 kB in all, made the leader encode 6,000 MiB, which the origin discarded.
In `TestQuestionsAboutALargeReplyDoNotExhaustTheLeader` three of five nodes passed 2 GiB within 3 s.

The wrong guess was that requests which come together travel together. A request in each turn also gets a message of its own.
That way `CANCEL`, a `REQ` that is sent again, and one with an old `TERM` did the same. So did `FATE` for the ID of a sequence, whose transcript had no bound at all.

| Option | Why not, or why |
|---|---|
| Bound the responses of each turn, for each origin | A leader has thousands of turns a second. And a request that had room could still be left without its response. |
| Never attach a response, and always fetch it | Every transaction would cost a node without a replica two more round trips. |
| **Each proposal and question names its room, and the origin's window counts that room** | Chosen. It is one rule for responses and transcripts, and replaces the bound for each message. It adds a byte to a plain write. |

An origin now has at most 12 MiB and one more request's room on its way for each group. A question about a write counts 64 bytes and its room, not the write,
so the questions after an election still go in one round. Answers travel in messages of about 1 MiB, so that the origin sees progress and does not ask again.

## Fetching a response

A response that was larger than its room was fetched from the leader, one call at a time, at two round trips each. The answer to the fetch then replaced the outcome.
With 20 ms between nodes, 500 pipelined transactions committed in 0.1 s, but the last reply took 21 s. At a retention period of 10 s, 265 were told `UNKNOWN`.

- **A fetch is a request of its own, and gives only the response.** The outcome cannot change.
- **Calls fetch together**, in the order of their replies, as far as the connection's account has room. The outcome says how large each response is.
  Commands can fill the account, so the first 4 MiB need no room once the earlier replies are sent.
- **The node's own replica is asked first.** A response never changes, so that needs no confirmation.

The last of those 500 replies now takes 0.14 s.

A fetch can still fail: the client leaves its whole account unread until the ID expires, or the node is cut off and its replica lacks the response.

| Option | Why not, or why |
|---|---|
| Keep the response until it is fetched | A client that never reads would hold a group's 64 MiB for ever. |
| Reserve 4 MiB for every transaction | A connection could have 16 outstanding. |
| Close the connection | Stock clients then send the transaction again. |
| **Say so: the error `COMMITTED`** | Chosen. It is true. A client that sends a transaction again after any error applies it twice, as it would after `UNKNOWN`. |

## Many connections

We then sent other small commands about a value of 1 MiB, and read no replies. On one connection, sequences, `CANCEL`, `SCAN` and `VERDICT status` left every node below 110 MiB.
But every connection had room for one command, whose reply could take 64 MiB. Fifty connections with one `FATE` each, 45 kB in all, took their node past 2 GiB. `MGET` could pile up replies in the same way.

| Option | Why not, or why |
|---|---|
| Make such a reply wait for room | The connections that hold the room may never read, and nothing may close them. |
| Reserve 64 MiB for each read that did not fit | Eight reads of 5 MiB would spend the node's budget. |
| **A reply of over 4 MiB must fit in the node's budget, or gets `OOM`** | Chosen. No write has such a reply. A read's room doubles until it fits, so it holds at most twice its need. |

The price is up to five more rounds for a large read, and that clients which do not read can make other clients' large reads fail.

Those fifty connections now take their node to 1.7 GiB, since a reply is copied as it is encoded and the budget does not count garbage. What remains:

- Each connection can hold about 4 MiB beyond the budget. A `FATE` is judged by the stored size of its responses, and errors in them are about 16 times as long when shown.
- A node without a replica sends a batch of reads again when its answer is late, so a leader may encode an answer of 64 MiB several times.
  With `MGET`s of 60 MiB through such a node, other nodes reached 0.9 GiB within 3 s.
