# turn-1. A client took turns without end

**Found by** the simulator's seeds 1225 and 2078, in a whole run of CI. It came with [515](../515-one-home-whatever-happens.md), and was never released.

**How it showed.** Those seeds never ended, and took all of the machine's memory. A real client would have spun while two writes with `Once` waited for a full window.

**The cause.** When a request's turn came, `keepsTurn` judged whether that node was still the one for it. If not, the request was routed anew, and queued there.
A write with `Once` passes a home that knows of no leader, and `keepsTurn` did not know of that. So it came back to the same queue, behind the other, which did likewise.

**The fix.** Routing decides: a request that it leads back to where it has waited keeps its turn. That holds for any rule that `keepsTurn` lacks.
The simulator now fails a seed in which no time passes for two million events or turns.

**Its other victim** hung a hunt for a planted bug. The line of writes that wait for a leader was offered for as long as the home had room, and such a write came back to it. A line is now offered only as far as it reached when the event began.

**The tests** are TestARequestKeepsItsTurnIfItIsRoutedToWhereItWaited and TestAWriteThatWaitsForALeaderIsOfferedOnceInAnEvent.
