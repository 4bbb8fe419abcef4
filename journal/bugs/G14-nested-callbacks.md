# G14. Callbacks that start the next write could overflow the stack

**How it showed.** A program worked through five million writes, each started by the callback of the last. It died at `Close` with `fatal error: stack overflow`.

**Cause.** A request that is refused calls back inside `Start`. After `Close`, at `MaxPending` or in an overload, the next is refused too, so the calls nested without end.

**Fix.** The client counts the callbacks that are running inside a `Start`. Beyond 100, the next runs on a new goroutine, and the stack unwinds.

**Cost.** Two atomic additions for a request that is refused at once. Not measured.

**Tests.** TestCallbacksThatStartTheNextWriteDoNotOverflowTheStack.

**Checked** by a model that did not write the fix: its test fails without it.
