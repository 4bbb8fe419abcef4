# 148. A manual that a newcomer can read

**The problem.** The manual had grown by a sentence for each fix. `operations.md` had 7,200 words, and `protocol.md` 8,800.
`guarantees.md` was a table whose cells mixed a promise, its limits, the checker's tolerances and test names. There was no tutorial, no page said why `not-applied` is true,
and "known issues" stood beside "known problems". Nothing ran the operator's commands.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Rare cases | Delete them, or move them | Moved: to `troubleshooting.md`, `lost-majority.md`, `sizing.md`, `connections.md`, `queues.md` and `testing.md`. So the total shrank little, and the pages that everyone reads shrank much. |
| The secure cluster | A recipe of its own, or the rehearsal itself | The rehearsal. Every later procedure then runs with TLS and users, as it would in production. |
| Running the pages | Replace their ports with free ones, or give the script its own network | Its own network and process namespaces. The commands run as printed, cannot reach a developer's cluster on the default ports, and leave no process behind. The test skips where namespaces are not allowed. |
| Test names in the known issues | Hide them in comments, drop them, or move them | Moved to each bug's journal entry. Dropping them would have weakened the check to bug codes alone. |
| Known problems | Rename the page, or split it | Split. What a user can meet is a known issue. Missed targets are beside the current figures. Changed tests were already in [journal 36](36-changed-fault-tests.md). |

| Words | Before | After |
|---|--:|--:|
| `operations.md` | 7,200 | 3,000 |
| `protocol.md` | 8,800 | 6,400 |
| `guarantees.md` | 3,600 | 1,500 |
| `architecture.md` | 4,100 | 2,600 |
| `CHANGELOG.md` | 2,500 | 900 |
| All of `docs/`, which gained a tutorial, a glossary and a comparison | 45,600 | 44,000 |

Eleven pages of results for older code were removed with their raw output. They are at 54ad0f1e, and links to them say so. Their scripts stay.

## Tests

- **Changed:** `TestEachOpenBugHasItsTestItsLineAndItsJournalEntry` follows each issue's link, and reads the test names from the journal entry. It still demands that the marked and the listed tests are the same.
- **New:** `TestTheTutorialsCommands` and `TestTheOperatorsCommands` run the pages, and check exit statuses and the output that they show. A bare `verdict status` is repeated until it succeeds, since it fails during any election.
  `TestLinksLeadSomewhere` checks links and their headings, and `TestTheStepsOfAWriteNameRealFunctions` checks the architecture's table.

**The rehearsal found a needless refusal.** Under the race detector, `drain` straight after `rebalance` failed in two runs of two, with "group 3 has no leader". Leaders were being handed over all the while,
so probably each of its two surveys caught some group in between. An order now surveys for up to 3 s, until no group is electing. `status` still looks twice, so that it answers quickly. The unchanged test then passed four runs of four.

The comparison with etcd and Redis states their well-known behaviour. Only its remark on failover time was measured.
