# edge-1. Over TLS, a `DEL` ran seconds after its client had closed

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** `redis.asyncio` timed out and closed. Its `DEL` ran 4.5 s later at a node, and undid 3 sales of 3 at the proxy.

**Cause.** That client ends TLS and keeps TCP open. Only the kernel was asked whether it was there.

**Fix.** The one rule of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md).

**Test.** TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight: `alert` and `unread`.

**A second case (sight-3).** A model that tested this fix left a reply of 300 KB unread, and then ended TLS. Its `DEL` ran 2 s later. A client with unread replies was exempt, since its close is a reset; but the end of TLS is none.
That exemption was narrowed, and [later removed](doubt-1-unread-replies-hide-a-half-close.md). TestUnreadRepliesDoNotHideTheEndOfTLS fails without that.
