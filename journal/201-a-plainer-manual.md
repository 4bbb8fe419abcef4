# 201. A plainer manual

**The problem.** `docs/` had 41,900 words after [two](148-the-manual.md) [rounds](179-a-newcomer-tries-the-manual.md) of cutting, which had left riddles such as
"a few busy loops spend less with a client each". A model read it whole, with the code beside it.

**A wrong guess** was that much is said twice. Outside the generated reference, few passages were. Most repeats are one line where a reader needs it: a promise, its limit, its step in a runbook.

| Option | Words in `docs/` | Chosen? |
|---|--:|---|
| Give `--json` and `--timeout` once in the reference, and leave out the subcommands of `bench` | −1,900 | Yes. Those subcommands are for developers, and keep their `--help`. |
| Move the table of internal queues to `internal/queues.md` | −1,000 | Yes. The words are moved, not saved. |
| Spread that table over the packages' comments | the same | No. Its use is to show in one place that every queue has a bound. |
| Cut the rare cases from the protocol and the troubleshooting page | not counted | No. Each is a limit or a repair that stands nowhere else. |
| Rewrite compressed sentences, and explain terms where a page first uses them | +1,200 | Yes, although the pages grow. |

That leaves 40,300 words. The protocol now explains `REQ` before the sections on scripts, which use it.

## What was wrong

Numbers were compared with the code's constants, and about ten claims of the protocol were tried on three nodes. The rest was only read.

| The manual said | In fact |
|---|---|
| While a pool is above a lowered limit, every `RESERVE` loses. | One that shrinks its own hold enough wins, as the guarantee says. |
| 8,192 connections may wait to log in, plus one for each free place. | 8,192 is the most in all. |
| The feed has 64 MiB by default. | It has less on a node with under 4 GiB. |
| Nothing of the largest cluster, or the settings' ranges | 1,024 nodes, 1,024 groups and nine replicas; an election timeout of 20 ms to a minute; a retention period of up to a year. |
| Nothing, in the upgrade steps, of the sync mark | A container needs a place for it. |

The changelog also listed improvements to the proxy, which d6876b1 does not have. Those are gone.

## Tests

`TestReferenceIsCurrent` generates the shorter reference, and still demands an exact match. It no longer covers the help of the five subcommands of `bench`, since the page no longer has it.
