# ops10-certs. `verdict certs` did not explain the key beside its folder

**How it showed.** It never said where the authority's key went. After the folder was removed or renamed, its errors did not name the remedy.

**Who found it.** A model that tested the fixes of [journal 470](../470-tools-that-cannot-know.md) on real processes.

**Cause.** The errors were written for a key within the folder.

**Fix.** It prints the place of a new key. A key without its certificate, or one that does not fit, gets an error with the remedy.

**Cost.** None. The key is still written outside `--dir`, so a container that keeps only that folder needs `--ca-key`.

**Tests.** TestCertsNamesAnAuthoritysKeyThatDoesNotFit.
