# 392. A review of the shop, signals, regions and the last fixes

A model that wrote none of them read entries 334, 338, 347, 348, 360, 361 and 367, and the fixes rescue-1 and demand-1. It used all but those two on real processes, on three cores. Its programs were not kept.

## Findings

- **`delete --yes` removed keys that it had not listed:** [delete-1](bugs/delete-1-keys-that-were-not-listed.md).
- **A cart of another program ended every worker of the shop,** if its data was not the shop's JSON, and again after each restart. The guide's own cart has such data. It is now passed over.
- The shop gave no reply to "Drop" with an overlong cart.
- The Node package corked a connection twice. One copy is gone.

## What held

| Subject | How it was tried | Result |
|---|---|---|
| The shop | Two gateways and two workers for 170 s, with 75 kills and pauses of them, the proxy, one node, a majority and all nodes. Forms raced their own copies, with other numbers of tickets, and payments raced drops and refunds. | In 2,085 orders, seats, the floor and each buyer's limit agreed with the bank, and nothing stayed held. One page showed three refunded carts as `pending`, as `CART WAIT` does when it cannot read. |
| `PING`, `/readyz` | Empty, emptied and lone nodes, and a proxy before and without its cluster | As the manual says. A proxy's `/readyz` fails only after 7.6 s, which is three of its timeouts. |
| `memory.high` | Files that stood in for a cgroup's, under running nodes | The limit followed within 5 s, and writes got `OOM` and then passed again. No real cgroup was used. |
| Backups | `SIGINT`, `SIGTERM`, `SIGHUP`, `SIGKILL`, a limit on the file's size, and two at once | No partial file outlasted the next backup. |
| Regions | The page's three tests at 100 Mbit/s, once; `prefer`, `can-stop` and the metric of lag in both layouts | No false answer. The last verdict came after 2.2 s, and 4,820 holds were lost with the near region; both are just above the page's ranges. |
| The archive | In four rounds, it was paused while 400 MB were loaded. In three, a node or the archiver was killed soon after. | Each of 16 restores was a prefix of one writer's pushes to eight lists. A new base was whole within 5 s of each gap. |
| Messages | Each of those 8,033 pushes was published, to patterns at two nodes and a proxy | No gap and no double |
| `load` | 96 variants of two files | Only variants with other values were read differently. |
| `load`, `delete` | Before `finalize`, at the memory limit, as a reader, and at a proxy with `--tag` | Each works, or is refused with its reason. A load of collections goes on after `finalize`. |
| Carts | TestCartsStayWholeWhileLeadersAreKilled with `-cart-kills 100`, and the 100 kills of gateways | Both passed. The first had 71,925 carts sold, 13,659 refunded and 9,019 void. |

## Left as it is

- **`helm rollback` to the first revision applies the founding job again,** and so does each run of a tool that only renders the chart. If all volumes are empty then, it founds an empty cluster. This is argued from Helm's stored manifests, and was not run.
- **`delete` scans the groups in turn,** here at 750,000 keys a second. Each step moves a thousand names between nodes, so several at once would take that much more from a sale. That was not built or measured.
