# 407. A shorter manual

## The problem

The manual had 43,722 words, and the goal was 35,000. The count is `wc -w` of the README and `docs/*.md`, without the generated `commands.md`.
Most pages gave the promise and then the mechanism, with each of its thresholds, so a newcomer could not tell which sentences to act on.

## Options

| Option | Why, or why not |
|---|---|
| Shorten each sentence | Argued, not tried. The sentences were short already, and would have become cryptic. |
| Move whole pages out of `docs` | That lowers the count, and spares no reader anything. |
| Keep the promise, the error and the remedy, and take out the rest | **Chosen.** |

## What was cut, and where it went

| Pages | Before | After | What left |
|---|--:|--:|---|
| `protocol.md` | 9,100 | 6,750 | Replies that are those of Redis; how a backlog is cancelled; how work is counted |
| `architecture.md` | 3,503 | 2,060 | The list of all packages, which `go list` prints; the timers of `health` |
| `operations.md`, `lost-majority.md` | 6,022 | 4,600 | How backups, moves and the repair of carts work inside |
| `proxy.md`, `connections.md` | 3,353 | 2,240 | What counts towards a timeout, a credit and a limit on memory |
| `known-issues.md` | 2,083 | 1,350 | The figures of runs. The entries now stand under twelve causes, and each keeps its link. |
| The rest | 19,661 | 17,700 | Thresholds, and repeats of other pages |

Later fixes added 200 words, which makes about 34,900. So 9,000 words were cut, but only about half of them are gone. [Entry 408](408-details-that-left-the-manual.md) keeps 4,600 words of details that still hold.
The small differences from Redis's Lua are in that package's comment, and the upgrade from below level 10 is in the changelog.
No `sh` block or program changed, and neither did the promises in bold in `guarantees.md`.

The changelog fell from 5,259 words to 3,500. It keeps every upgrade step, and no longer lists what earlier releases added and fixed.
Against 1b9dac7c, no flag, alert or function of the Go client is gone. Two changes were missing from its steps: the longer push `credit`, and the removal of the Java example's classes.

## What it costs

Entry 408 is not kept current, and no test reads it. A detail that users turn out to need should return to the manual.
