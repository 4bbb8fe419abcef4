# gateway-3. A script's own error passed for a node's verdict

**Who found it.** A model that tested the Go client saw it once, and a model that tested the clients and the proxy repeated it.

**How it showed.** A script set a key, and returned `redis.error_reply('COMMITTED this order cannot be changed')`. Its write was undone, yet Go's `Won()` was true. Python, Node and Java asked again until their time was up.

**Cause.** RESP has one kind of error. The node's own and a script's went out alike, and every client reads an error's first word.
The same gap let a script's `LOADING` or `MOVED` reach libraries that resend or redirect on it.

**Fix.** Where a node or proxy turns a write's reply into RESP, an error that begins with a reserved text gets `ERR script: ` before it, at any depth. That covers every client, and `FATE`, `CANCEL` and `EXEC` too.

| Option | Why not |
|---|---|
| Put just `ERR` before it, as the finder proposed | By reading: go-redis strips `ERR ` before it looks for `NOSCRIPT`, and retries `ERR max number of clients`. ioredis looks for `NOSCRIPT`, and go-redis for `-READONLY …`, anywhere in the text. Those two are therefore put in lower case. |
| Mark every error of a script | It needs no list, but programs and lock libraries match on codes of their own, as the cart does on `BADCART`. |
| Mark it when the script runs | That changes what a logged command does. It would wait for `upgrade finalize`, and miss stored outcomes. |
| Mend each client | Stock libraries are not ours. |

**Cost.** A program that matched on such an error of its own must change. A library that acts on a text outside the list is still exposed. During an upgrade, an old node or proxy shows the text unmarked.

**Test.** TestAScriptsErrorPassesForNoOther.
