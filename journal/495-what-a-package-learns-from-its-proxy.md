# 495. What a package learns from its proxy

**The problem.** Behind `proxy --tag`, a package's unknown outcome had a bare ID, whose `CANCEL` at a node went to another group ([suspect-4](bugs/suspect-4-a-cancel-missed-the-tags-group.md)).
And at a proxy of b01ab46a, a package sent its write, found no `won` in the verdict, and called a committed write unknown ([441](441-the-server-says-who-won.md)). Both needed a fact about the proxy before the first write.

| Option (argued) | |
|---|---|
| Fields in `TOPOLOGY` | Each kind of connection reads that in a place of its own, five in all. |
| A fifth element of `LOCATE` for connections with `WON` | It changes a reply that a program may take apart. |
| Judge an older proxy's verdict in the package | That is the rule which 441 removed, and it misjudges a sum of 0. |
| **`LOCATE key PREFIX`** | Chosen. Each package already asks before its first write to a slot, in one place. An older proxy refuses the option, so the write is refused unsent. |

An unknown outcome's ID now ends in the prefix, and `REQ` takes that word at a proxy with the same tag. Any other server answers `COPYREFUSED`, since the write would run anew there, on other keys.

**Cost.** A write with a stored term, or with its own `SINCE`, now asks too. Behind `--tag`, an unknown outcome's ID differs from the one that its caller gave.

**What no server can mend.** An ID that a program has stored before it sent the write is bare. At a node, `CANCEL k id` is then a true answer about the key `k`, which is not the program's `{shop}k`. Nothing in those words tells of a tag.

**Tests.** TestBehindATagThePackagesGiveAnIDThatLeadsToItsGroup and TestThePackagesSendNoWriteToAProxyThatIsTooOld. The fake proxy's `LOCATE` has the fifth element.
