# 415. A busy reader lost sight of a client with TLS

TestLibrariesLoadAMillionKeysThroughTheProxyOverTLS failed on a noisy host, with `NOTAPPLIED late`. [Entry 385](385-tests-that-took-a-steady-machine-for-granted.md) left it as a test that needs a quiet host.
The test was right. The refusals were needless, and broke the rule that [a queue is no evidence](214-a-queue-is-no-evidence.md).

## The trace

A build of the proxy noted each read, look and reply, the three parts of each lease that ended, and its own stalls. Its first run failed, with 15% of the time withheld.
Three clients were out of sight for just over 400 ms. The proxy had no stall of 100 ms, and their groups had served it within the last 130 ms. **Their sockets were empty:** the reader had already been to the end of the input.

Stacks from another run showed the readers submitting commands, and waiting for each other's locks. Input that was read ahead is executed 256 KiB at a time, which is about 5,000 of these commands.
The reader looked for its client only before such a piece, or when it had to wait. It holds its connection's mutex meanwhile, so no reply leaves either. With four readers on busy cores, a piece took over 200 ms even with no time withheld.

Without TLS that does no harm, since the kernel would show a hang-up. With TLS, only the reader can see the alert that ends the input, and so we took it that one might always be hidden.
The change for [shut windows](bugs/shut-1-a-shut-window-hid-a-hang-up.md) is not the cause: with TLS, that rule was never reached.

## The fix

1. **An empty socket hides no alert** (`arrival/presence.go`). TLS asks for input only when it has been through all its records, and asks for none after an alert.
   So if the last read found nothing, and the socket is open and still empty, the client is there. Where the kernel cannot say that, the old rule stays.
2. **The reader looks after each batch** of 256 requests (`api/reader.go`). That is for a client that is still sending. As before, it reads ahead only if the client has been hidden for 50 ms.

A client that has sent its alert is still last seen before that, or when it takes a reply. No lease lasts longer after a hang-up.

## Measured

The test ran unchanged on four cores, with the builds in turn. The proxy was stopped for 80 ms at a time, for 40% of the time, and the host withheld none.

| Build | Runs that passed | Times that a client was out of sight for 200 ms, in each run |
|---|---|---|
| Before | 1 of 3 | 64, 44, 185 |
| Part 1 alone | 2 of 2 | 2, 1 |
| Both | 3 of 3 | 0, 2, 0 |

Part 2 alone was not run, and these few runs cannot show its gain. With stops and other tests on the same cores, each build failed its one run. Part 1 alone then lost sight of a client for a whole lease four times, and both parts never.

With no stops, but with other tests on the same cores and 9 to 43% withheld, the old build failed three runs of three with `late`. The new one passed two of three. On a quiet host all builds passed, in 24 to 31 s.

## What remains

The new build failed twice, both times on shared cores with 35% or more withheld. One of those runs had stops too.

- In both, a pipeline took so long that its library gave up and hung up. go-redis does so after 5 s.
- In the run with stops, a group also seemed not to have served for 400 ms. By the trace its real gap was about 300 ms, and the goroutine that notes that ran late. This rule is the same without TLS, and is unchanged.

## Tests

TestABusyReaderSeesAClientWithTLSUntilAnAlertMayHaveCome fails without part 1, and if that overlooks an alert in the socket or in TLS. TestABusyReaderLooksForItsClientAfterEachBatch fails without part 2.
