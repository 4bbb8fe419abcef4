# K41. New IDs get `EXPIRED` for 61 s after a restore or a lossy recovery

**Expected to fail:** TestANewIDIsServedRightAfterARestore.

Open. The answer is true, and the write is not executed, but the clients cannot write for that minute.

**Who found it.** The model that built the restore, which stated it as a limit.

**How it shows.** Every `REQ` gets `EXPIRED`. Later, an idle Go client's first `WithID` write can too, because it names its old term.

**Cause.** A lost write's ID may be dated a minute ahead, and must never be executed again. A new ID of that minute looks the same.

**Options,** all only argued:

| Option | Why not yet |
|---|---|
| Let `SINCE` with a term of the new cluster lift the fence | The term must then be in the log's entry, and every ID's floor has two cases. A resumed ID whose `SINCE` the client has filled in by itself would be executed twice. |
| Have the clients date their own IDs past the fence, as the proxy does for plain writes | [The repair of carts](guards-7-a-restore-left-half-carts.md) would then race with buyers for the lost seats. |
| Leave `SINCE` out of a first `WithID` attempt | It is all that protects a caller who resumes a lost write without `Since`. |
