# gateway-8. Python raised for a write that had committed

**Who found it.** A model that tested the clients and the proxy.

**How it showed.** A script held a seat, and returned an array with an error in it. For `NOAUTH …` the call raised `Refused`, and for `LOADING …` it gave `Unknown`. With redis-py 7.4.0, `MOVED …` and `ASK …` raised `ValueError`, and an error lost its code `OOM`.

**Cause.** redis-py's parser sorts errors by their text, also inside arrays. It raises some, and cuts off the codes that it knows.

**Fix.** Nodes [no longer send such texts for a script](gateway-3-a-scripts-error-passed-for-a-verdict.md). The package also gives redis-py a parser that leaves every error as it is.

The finder's lead about `OOM` was true too: a node's passing lack of room for a large reply ended `follow` and `finish_carts` with `Refused`. Python, Node and Java now repeat a read after it.

**Cost.** In Python, an error's text now begins with its `ERR`, as in the other languages.

**Tests.** TestClientsOfAllLanguagesWorkTogether, "errors that a script words", and TestThePackagesReadAgainWhenANodeLacksRoomForTheReply. They ran on redis-py 4.3.4 only.
