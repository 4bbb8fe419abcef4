# front-2. Options in a URL overrode those that the packages force

**Found by** a model that tested the client packages. d0d74786 has it too.

**How it showed.** With `?stringNumbers=true` in the Node package's URL, three buyers each bought the same seats. With `?encoding_errors=replace` in Python's, about 50 of 2,000 carts were half sold.

**Cause.** [packages-4](packages-4-an-option-made-every-hold-win.md) turned such options off among the options only. Both libraries also read options from the URL, and prefer those.

**Fix.** In both packages, what they force now wins over the URL too. That includes their timeouts and retries.

**Tests.** TestOptionsOfIoredisDoNotChangeAVerdict has a second client, with the options in its URL. TestPythonSendsAKeyAsTheBytesThatItRead has Python's case.
