# S26. A map that could not be read was overwritten with an older one

**How it showed.** Suspected by a model that was trying to break the fixes for unreadable files, and shown in a test.
One start got EIO for `map`. The next could read the file, and found in it the map from when the node had joined. The later addresses, settings and replacements were gone until a peer told of them.

**Cause.** A start that cannot use `map` takes `identity`, and wrote that over `map` whatever the error was. [The fault model](../../docs/fault-model.md) says that a file which cannot be read is kept.

**Fix.** A start rewrites `map` only if it is missing or damaged. Otherwise the file stays until the node learns something that `identity` lacks, and saves that as always.
What it saves then is what a live peer has told it, which can still be older than the unreadable file. No rule relies on the newest map being on disk.

**Cost.** If the file stays unreadable and nothing newer comes, the node has one copy of its record, and warns at each start. No format changes.

**Tests.** TestAMapThatCannotBeReadIsKeptForTheNextStart fails without the fix. No real bad sector was tried.

**Tested** by a model that did not write the fix: after a change of a setting, real nodes started with EIO for `map`, first one alone and then all three. The files were as before, and the next start had the new setting.
