# K41. New IDs get `EXPIRED` for 61 s after a restore or a lossy recovery

**Expected to fail:** TestANewIDIsServedRightAfterARestore.

Open for that minute at the default settings, and mended for later. [The setting `id-lead`](../340-a-shorter-lead-for-ids.md) shortens it. The answer is true, and the write is not executed, but the clients cannot write meanwhile.

**Who found it.** The model that built the restore, which stated it as a limit.

## The first minute

**Cause.** A lost write's ID may be dated a minute ahead, and must never be executed again. A new ID of that minute looks the same.

**No node can serve such an ID.** Take an ID that is dated 30 s after the loss. In one history it was valid, committed and acknowledged just before the loss. In another it is made 30 s afterwards.
The surviving states are equal, and so are the bytes of `REQ id …`. The first must get `EXPIRED`, so the second does too.
`SINCE` with a new term, as in the marked test, does not help. `EXPIRED` promises that the ID is never executed later, and any replica may have said so to a plain resend, without a record.

| Option (argued) | Why not |
|---|---|
| Allow IDs less lead | It narrows the promise about clients' clocks, and earlier backups need the minute still. |
| A client that made the ID itself sends the write again under one that is dated past the fence | `EXPIRED` does not say that the attempt had no effect. A client whose clock is slow by about the retention period could execute a write twice. A further answer from the nodes would make it safe. But it does nothing for stored IDs, and after a lossy recovery, running gateways would sell the lost seats and finish refunded carts before [the repair](guards-7-a-restore-left-half-carts.md) has run. |

## Later

**How it showed.** After the minute, an idle Go client's first `WithID` write still got `EXPIRED`, in 2 runs of 4. By reading, an idle proxy could do the same to any `REQ`, but one run on real processes did not show that.

**Cause.** Without the caller's `Since`, the client names the term that it knows, which was from before the loss.

**Fix.** If such a first attempt gets `EXPIRED` within an election timeout, the client asks for the term, and makes one more. A recovery takes longer than that, so the first cannot have been lost.
A term that the caller gave is never replaced. Leaving `SINCE` out of first attempts would have left them unprotected while they wait through a recovery.

**Cost.** An ID that really has expired can take two attempts to say so. At first each one did, and TestAnswersOtherThanCommittedMakeRoomToo showed that 2,000 then took 19 s. So a term that a node has named within a second is trusted.

**Test.** TestAnIdleClientsOldTermDoesNotMakeAnIDExpire.
