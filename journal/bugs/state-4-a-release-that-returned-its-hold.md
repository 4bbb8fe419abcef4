# state-4. A release that returned its hold was refused

**Found by** a model that tested the core. d0d74786 has it too.

**How it showed.** With no room for outcomes, `MULTI; GET; DEL; EXEC` on a hold of 384 bytes got `OOM`. So did a script that does the same.

**Cause.** Such a write counted as a release only if its reply had at most 256 bytes.

**Fix.** The one rule of [state-1](state-1-releases-had-no-bound.md): the reply may be that much larger than what the write removes.

**Left as it is.** A transaction that only reads, but has a command such as `POOL`, is logged and has an outcome. It is refused in a shortage, and the same commands outside a transaction are served.

**Test.** TestAReleaseKeepsNoLargerReplyThanItFrees.
