# ops10-tests. Four changed tests judged less than at aba25f05

**Who found it.** A model that checked the replaced tests, and had written none of them.

| Test | How it was weaker | Now |
|---|---|---|
| TestALeaderIsNotDeposedForAnsweringSeatMaps | Only its first round had an election, and a stall could spoil that. Idle time counted for the bursts. | Each round has a new cluster and an election. The bursts, and the first second after an election, must add up to one that [no stall has spoiled](../422-a-witness-for-each-core.md). |
| `rerunCancelled`, of TestRunawayScriptsCauseNoElection | Its first resend could be cancelled with no further election. | Each cancelled resend needs a term that is newer than the one just before it. |
| The audit's plan `export` | It wrote to a pipe, so each restart listed again, and no later cursor was resumed. | It writes to a file. |
| TestAnExportPrintsNoChangeThatIsOlderThanTheListing | A restart into a pipe may repeat changes. | A further case restarts into files, where no key may go back. |

**Cost.** On a machine that stalls, the seat maps take more time.
