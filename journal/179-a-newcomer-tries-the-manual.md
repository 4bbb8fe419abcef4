# 179. A newcomer tries the manual

**The problem.** Tests run the manual's commands, but cannot tell whether it is enough. So a model that had seen only the repository began at the README, at db90a976, and did six tasks.
It needed neither the journal nor the tests, except for one test to copy in task 3. The same model made the mends, and no second round has checked them.

## The tasks

| | Task | Unaided? | What was done |
|--:|---|---|---|
| 1 | Explain `not-applied` | Yes | An attempt names one term, and only that term's leader logs it. A replica that has applied a later term has all of that term, so an ID that it lacks can never commit, unless it was forgotten or has another attempt. `Ledger.Take`, `Judge`, `Lookup` and `conclude` agree. |
| 2 | Follow a write | Yes, with a search | Every function of the table was where it says. |
| 3 | Add a command | Yes | `HANDOVER key from to`: a row, 15 lines and a test. It worked at the first try through the proxy, in `MULTI` and in a script. It was removed again. |
| 4 | A secure cluster | Yes | Five `serve` processes, with TLS and users. |
| 5 | Sell from Python | Yes, from a second page | The guide's program, and then 1,000 carts from eight threads, with a leader killed. All 7,000 writes of seats won. 750 carts took exactly the pool's 1,500 units, and 250 were void. |
| 6 | Two power cuts | Yes, after two wrong turns | SIGKILL, and the sync marks deleted. Five nodes came back by themselves. Three needed `recover --yes`, and two empty ones then joined. The pool kept its count. |

`pip install` had no index to reach, so that step is untested: the package ran from the checkout, over Debian's redis-py. The kills dropped no unsynced data.

## What tripped it

| Task | Trip | Mend |
|--:|---|---|
| 1 | The argument used `FAILFAST` without saying what it is. Two of its three special cases named no code. | A definition, and the two functions. |
| 2 | The table left out both ends at the socket, the dispatch of the command, and the way from the tracker back to the connection. "Shard" and "fence" came before their meaning. | A further step and six functions; "shard" is in the glossary. |
| 3 | Nothing said what `Type` an absent key has, what catches a number that is taken, or how a command waits for a level. | `CONTRIBUTING.md` says so. For the level there is no mechanism yet, which it now admits. |
| 4 | `init` said `founded cluster j4n2qvpryywl` of a cluster named `tickets`, and "from now on" of a flag that every node had. | It prints both names, and states the rule. |
| 4 | Before `init`, `status` does not mention `init`. | The manual says what to expect. **A wrong guess:** the advice was first added to the message. A test forbids that, rightly: the node may be on an empty folder by mistake. |
| 5 | The guide's proxy had no keys for a secure cluster, and the packages' page suggested that they go in the URL. | Both pages say where they go. |
| 5 | That proxy told its client `this node is starting, or waiting for 'verdict init' … try another node`. | It says that it has not reached the cluster, and that its log says why. |
| 5 | A `reserve` on a pool that does not exist looks sold out. | The guide's table names that condition. |
| 6 | The manual's `VERDICT_ADDR` had one node, which was among the dead. | It has three. |
| 6 | For a node that is "gone for good", the manual said to `drain` it. With five nodes that is refused. | It says to start an empty node under the same name, or to add one first. |

## What was cut

| Page | Change |
|---|---|
| `gateways.md`, 4,400 words to 3,300 | Advice for clients without the proxy, which the protocol repeated, is now `stock-clients.md`. The Go client's overload is a table; its rarest limits are in the comments of `Options`. |
| `commands.md` | Four flags stood under 25 commands, and now stand once. |
| `protocol.md`, `monitoring.md`, `operations.md`, `proxy.md` | Mechanisms went, and their rules and limits stayed. |
| `proof/REVIEW.md`, 3,100 to 500 | The reviews are [journal 54b](54b-five-reviews-of-the-proof.md). Five findings that they call open have since been mended. |
| `audit/README.md` | The story of the four excuses is in [journal 36](36-changed-fault-tests.md). |

`docs/` as a whole shrank by only about 4%. What remains is mostly reference, and limits that are stated nowhere else.

The audit's plans no longer name the bugs behind them, which were: `large-values` A1, A5; `hang-ups` G1; `idle-crowd` X1; `strangers` X2, X3; `stalled-clients` A2; `seat-maps` W1; `narrow-burst` N2; `narrow-behind` N1; `failed-disk` C2; `cold-move` C1; `recover-twice` S1; `restore` S4; `empty-folders` M2; `storm` Storm.

## Tests

None was removed or loosened. `TestProxyStartsBeforeItsClusterAndStopsGracefully` also checks the new message, and so connects earlier.
`TestTheGuidesSettingsLoseNoWatchUnnoticed` and the two `TestWithTheGuidesSettings…` read the same table from its new page. `TestReferenceIsCurrent` writes the shorter reference.
