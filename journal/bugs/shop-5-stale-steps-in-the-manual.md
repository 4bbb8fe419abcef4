# shop-5. Stale steps in the manual

**How it showed.** The guide's payment worker raised `AttributeError` while a group was down. The proxy and the archiver could not read their secrets after the steps for the package. Other statements lacked later features, and the demo advised `go build`.

**Who found it.** A model that built a shop from the manual.

**Cause.** The text had not followed the code.

**Fix.** The text.

**Cost.** None.

**Tests.** The guide's examples run in its test. The accounts were not tried under systemd.
