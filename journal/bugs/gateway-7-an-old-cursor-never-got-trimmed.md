# gateway-7. After `restore --groups`, a stored cursor got `ERR` for ever

**Who found it.** A model that tested the clients and the proxy. Another found it too, as reports-5.

**How it showed.** Go's `Changes` sent a cursor from before the restore about 300 times in 5 s, got `ERR invalid cursor` each time, and never ended.

**Cause.** The node compared the cursor's group before its cluster, and the key's group had changed. The client took every error for one that may pass.

**Fix.** A cursor of another cluster is `TRIMMED`, whatever its group. `List` and `Changes` yield an `ERR` or `ErrLimit` once, and end.
`Follow` has no error to yield, so it panics on a prefix that is too long, as on one without a tag.

**Cost.** None.

**Test.** TestChangesEndsAtAnErrorThatCannotPass.
