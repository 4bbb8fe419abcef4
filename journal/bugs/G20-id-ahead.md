# G20. A fresh write whose ID was dated ahead ended as `Unknown`

**How it showed.** On a machine whose clock is over a minute fast, every write was `Unknown`, though nobody was cut off.

**Cause.** The client treated `IDAHEAD` like `EXPIRED`. But the protocol says that this attempt was not executed, and a fresh write has no other.

**Fix.** If `IDAHEAD` answers a write's only attempt, it is `NotApplied`, with `ErrIDAhead`. A resumed write stays `Unknown`, and so does one whose attempt is unanswered: another attempt may arrive once the date has come.

**Cost.** None.

**Tests.** TestErrorsKeepTheOutcomeTrue, which demanded `Unknown` and now checks both cases; TestOnlyTheAnswerToAnAttemptShowsThatAnIDThatIsAheadWasNotApplied.

**Checked** by a model that did not write the fix: the changed test fails without the fix, and still demands `Unknown` of a resumed write. By reading: a `FAILFAST` write is forwarded in one term only, a leader takes it once, and says `IDAHEAD` only after that entry is applied. No way was found for a copy to follow.
