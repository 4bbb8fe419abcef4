# 313. A vote that was never synced

Seed 975 broke `safe_barrier_defeats_older_candidacies`, once an unrelated change had shifted its schedule. **The checker was wrong, and not the system.**

Of three replicas, 3 asked for votes in term 4 while its disk was stalled. Replica 1 voted, and then got an old disk. A power cut took 3's own vote, which had never been synced. Later 1 was elected in term 3, and admitted 3.
The checker had counted 3's vote when the request left, so it saw two trusted votes. But a candidate [counts its own only once it is durable](150-a-second-check-of-changed-tests.md), and 3 never led.

The checker now drops that vote if the candidacy never won, and the replica starts again with an intact disk that lacks the term which it had written. A candidate that has led keeps its vote, and so do all other voters.
