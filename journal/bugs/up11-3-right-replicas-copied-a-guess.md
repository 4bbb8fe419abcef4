# up11-3. A node guessed too soon, and right replicas copied it

**Found by** a model that tested the fix of [twins10-1](twins10-1-an-upgrade-guessed-at-old-entries.md). If a peer crashed or was paused while a node started, that node guessed. The next ones could then fetch its state, so all lacked the same 33 seats, and `finalize` passed.

**The cause.** The node asked five times, in about a second. And nothing stops the upgrade after a guess.

**The first fix.** It asks for up to 30 s, while any peer has a state that it has not guessed at. A peer that is down for 8 s, or paused for 21 s, then costs nothing (6 of 6). The changelog says what to do after a guess.
A second model paused both peers, and the node guessed after 4 s: it took silence to mean that nobody knew. Now it waits for a silent peer too.

**That was not enough.** With a peer away for over 30 s, or two followers restarted together, the tester's script still lost those seats at the guesser (5 of 5), and at every node in 2 of those runs, since it goes on without heeding the warning.

That model restored the seats by the changelog's advice after one guess (2 of 2). After two guesses it failed in 4 of 9 runs, probably because the emptied node fetched from the other guesser. So a guesser should serve no snapshot.
It also read that a guesser which saves a snapshot and restarts forgets that it has guessed. And without a snapshot, a restart during the fetch logs the warning needlessly.

| Option | Why not |
|---|---|
| Wait without end | Two ambiguous replicas would wait for each other, though the third is right. |
| Fetch from no node that has guessed | The fetcher has lost its memory by then, and could only guess too. |
| `can-stop` refuses the last right copies while a peer has guessed | Alone, it only warns. It is part of the second fix. |

The tester also saw a node lack 38 seats once, after going back to b01ab46a during a fetch. That release replays by its own guess.

**The second fix.** [A guess is withheld](../536-a-guess-is-withheld.md) while any member may know better, and a restart replaces it.

**Tests** of the first fix: TestWhoServesAGroupWithoutAStartingNode, and TestAClusterOfLevel11LeavesNoNodeToGuessWhileTheOthersAreSilent.
Of the second: TestAClusterOfLevel11TakesNothingFromANodeThatHasGuessed, TestAClusterOfLevel11ThatWasAllDownUsesAGuessOnceNobodyKnowsBetter, TestAGuessIsNotCopiedForTheTruth, TestAGuessIsAcceptedOnlyIfNobodyCanKnowBetter, and the simulator's `TestAGuesser…`.
