# ops10-1. After a run into a pipe, `verdict changes` skipped changes

**How it showed.** A restarted export never printed 19 of 200 sales, and printed no `trimmed`. It was new with the fix of suspect-10.

**Who found it.** A model that tested the fixes of [journal 470](../470-tools-that-cannot-know.md) on real processes.

**Cause.** The export repeated the changes up to one moment, and went on from the cursor of a listing at a later one.

**Fix.** A group that is listed again keeps its cursor. Before each page of the listing, the changes up to that page's moment are printed, and the page leaves out their keys. Going on from the listing's first page was not enough: a later page would hide the changes that are older than it.

**Cost.** Such a listing makes one more read for each page, and remembers the keys that change meanwhile. Changes may now come between `listing` and `listed`.

**Tests.** TestAnExportThatListsAgainSkipsNoChange, and the model's two scripts.
