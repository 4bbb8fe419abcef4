# G17. `verdict get --json` altered a value that is not UTF-8

**How it showed.** The value `\xfe` was shown as `\ufffd`, with status 0.

**Cause.** A JSON string cannot hold such bytes, and the encoder replaces them without a word.

**Fix.** If the key or the value is not UTF-8, the command fails and says to leave out `--json`.

**Cost.** Such a value can be read only without `--json`.

**Tests.** TestGetAsJSONDoesNotAlterAValue.

**Checked** by a model that did not write the fix: its test fails without it.
