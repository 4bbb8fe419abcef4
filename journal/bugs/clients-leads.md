# The leads of two models that tested the clients

One built a sale from the gateway guide, and the other tested the Go client and the proxy, both at d0d74786. They had no time to follow these suspicions.

| Lead | Result |
|---|---|
| Python's `confirm` sends another command than the guide, so another language cannot resume its ID | True, and mended: [gateway-11](gateway-11-an-id-could-not-change-language.md), and then [carts-6](carts-6-an-old-packages-id-is-refused.md). |
| Any `Refused` ends the guide's `finish_carts` thread | True. The guide's loop now logs it, and goes on. |
| With `>>`, a torn last line of `verdict changes` swallows the next run's first | True, and mended: [operator-2](operator-2-an-export-lost-a-line.md). |
| Go's `List` of a `Tag` leaves out keys whose tag is not at their start | True, and mended: [gateway-1](gateway-1-a-tags-listing-left-out-keys.md). |
| Python's and Node's `listing` have the same mistake | Ruled out, by reading. They take a prefix, and `changes` keeps just the keys with that prefix, so both cover the same keys. |
| A script's error that begins with `COMMITTED` counts as won | True, and mended: [gateway-3](gateway-3-a-scripts-error-passed-for-a-verdict.md). |
| A graceful stop of the proxy makes a library repeat writes | True: [gateway-2](gateway-2-a-stop-within-a-pipeline.md) and [gateway-4](gateway-4-a-stop-reset-a-busy-client.md). |
| Go's `Follow` waits for ever, in silence, on an error that cannot end, such as `NOPERM` | True of a prefix that is too long, and mended with [gateway-7](gateway-7-an-old-cursor-never-got-trimmed.md). `NOPERM` is ruled out, by reading: every role may read. A revoked secret can be given back, so `Follow` waits it out like an outage, while `List` and `Changes` yield the error. |

Of what the first did not run, a later model ran asyncio, forks, refunds and a Go gateway under faults, and found no wrong answer. No model has run gevent.
