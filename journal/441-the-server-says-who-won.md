# 441. The server says who won

**The problem.** Six places judged a write by its result: four clients, the command line and the status page. Each new type of key added exceptions, and five of the six were wrong about some.

| Option | |
|---|---|
| Add the seventh field for the missing exceptions | It works with older proxies. But each package keeps "null or 0 has lost", and is wrong in silence wherever the option was not set, as in Node. |
| Always add it, for a connection with `WON` | Chosen. A verdict without it ends as unknown, so an older proxy is noticed at the first write. |
| Refuse an older proxy at the greeting | It answers `OK` to any option, so that would take a new reply. |

The Go client keeps the earlier form, which it selects with `MINUS-ZERO`. It rebuilds the server's own value from that, and so has no rule. Its releases take the field's presence to mean that the result misleads.

**Tests that changed.** Two fake proxies now give seven fields: those of TestThePackagesNoticeAReplyThatBelongsToAnotherCall and TestInEveryPackageAGroupThatIsDownDelaysNoOther.
The Go driver of the table of conformance no longer calls a timeout `refused`.
