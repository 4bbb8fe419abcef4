# 536. A guess is withheld

**Problem.** A node that had to guess at entries of b01ab46a was a replica like any other. It answered reads, led, and gave snapshots, so its guess could replace every right copy ([up11-3](bugs/up11-3-right-replicas-copied-a-guess.md)).

**The rule.** A guesser's log is right, and only its state is in doubt. So it keeps its log and its vote, and nothing uses its state while some member may have one that was not guessed at.

- It answers no read and no question about a write. Its node's clients are served by the leader. It gives entries, but no snapshot, and backups prefer the others.
- It stands aside in elections. If it wins all the same, it takes no write, and hands over.
- Its node is not ready, which stops a rolling upgrade. `can-stop` refuses the group's other members, and a starting node copies from no leader that has guessed.
- The file `guessed-GROUP` outlasts a snapshot. So a restart is the remedy: the node then fetches the group like any other with such a log. Guessers count for the majority that this needs, so one right copy mends two guesses.
- The guess is accepted once every member has answered and none knows better, or another has accepted, or the file is deleted, or the upgrade is finalized.

| Option | Why not |
|---|---|
| It never runs for leader | My first design. After all nodes were down, the right replica may have the shorter log, and a replica that has not rejoined offers no tail. Nobody could win. |
| A member that is down counts as knowing nothing | Its snapshot may be the only right copy. |
| It restarts by itself | Two guessers of three would go down together, and guess again. |
| Go by the replica's own `MetAmbiguous` | That is also set where the result is surely right, as without a snapshot. |

Withholding only drops messages and declines to lead, which the proofs' models already allow. The simulator has three stories of it.

**Cost.** If all that are up have guessed and a member is down, the group does not serve until that one starts, or the operator deletes the file. So it is if the only right replica is so far behind that it needs a snapshot. The log and `/readyz` say what to do.

**What remains.** If no replica has the truth, the guess stands. A node of b01ab46a that answers `can-stop` knows nothing of guesses. A backup takes a guess if every other member fails it.
A replica that meets such an entry only after its start, because it was behind, logs the warning and withholds nothing; `finalize` compares it.
