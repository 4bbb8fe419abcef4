# Every lead about the clients and the tools

Seven models tested these parts of d0d74786, and each ended with suspicions that it had no time for.

| Part | Lead | Result |
|---|---|---|
| gateway | A plain write outlives its client behind a slow disk | True: [gateway-13](gateway-13-a-stall-hid-a-hang-up.md) |
| | The documents leave out `COMMITTED` | Mended: [history-16](history-16-the-guide-let-libraries-resend.md) |
| | `stringNumbers` makes a lost hold win | Mended: [packages-4](packages-4-an-option-made-every-hold-win.md) |
| | `OOM` ends `follow` and `finish_carts` | Mended: [gateway-8](gateway-8-redis-py-raised-from-inside-a-verdict.md) |
| | `List` overflows a time to live | Mended: [gateway-1](gateway-1-a-tags-listing-left-out-keys.md) |
| | `Poll` and `Start` were not run under faults | Nothing found. Three polled clients made 690,000 writes to five nodes, through 25 kills, freezes and stops. One used `Once`, and one let its polls lapse. Each callback ran once, within 120 ms, and none said `unknown`. Every verdict matched its key, and a planted second write was noticed. Cuts and TLS were not run. |
| | Fallback nodes are chosen only once | Mended: [gateway-6](gateway-6-every-forwarded-port-led-to-one-node.md) |
| seller | Another language cannot resume Python's `confirm` | Mended: [gateway-11](gateway-11-an-id-could-not-change-language.md) |
| | `Refused` ends the guide's loop | [Mended](clients-leads.md) |
| | A torn line swallows the next | Mended: [operator-2](operator-2-an-export-lost-a-line.md) |
| client | `List` leaves out keys | Mended: [gateway-1](gateway-1-a-tags-listing-left-out-keys.md). [Ruled out](clients-leads.md) for Python and Node. |
| | A script's `COMMITTED` counts as won | Mended: [gateway-3](gateway-3-a-scripts-error-passed-for-a-verdict.md) |
| | A stop of the proxy repeats writes | Mended: [gateway-2](gateway-2-a-stop-within-a-pipeline.md), [gateway-4](gateway-4-a-stop-reset-a-busy-client.md) |
| | `Follow` waits in silence for ever | Mended: [gateway-7](gateway-7-an-old-cursor-never-got-trimmed.md). `NOPERM` is [ruled out](clients-leads.md). |
| operator | A backup replaces a file that has appeared | [Mended](defaults-what-was-unsafe.md#leads) |
| | A header without groups passes | [Mended](defaults-what-was-unsafe.md#leads) |
| | A growth that is called off exits with 0 | Mended: [tools-8](tools-8-a-growth-that-was-called-off.md) |
| | An export tries for ever after a restore | [Mended](defaults-what-was-unsafe.md#leads) |
| tools | `import` accepts slots without a master | Mended: [operator-1](operator-1-an-import-lost-keys-to-a-restart.md); TestASourceThatMayLackKeysIsRefused |
| | `import` dials a killed master that is no longer listed | Mended; see below |
| | A full Redis refuses `MULTI`, or evicts | Mended: [reports-2](reports-2-nothing-from-a-full-redis.md), and [reports-1](reports-1-an-import-made-redis-evict.md) but for what no client can avoid |
| | A spare without room is chosen | [Mended](defaults-what-was-unsafe.md#leads) |
| | A backup chooses a failed disk | [Mended](defaults-what-was-unsafe.md#leads) |
| guards | `ENCODED` admits more states that cannot be loaded | FuzzEncodedWrites looks for them; see [guards-8](guards-8-one-command-made-snapshots-unloadable.md) |
| | Such a state stops a transfer or a move | True, and mended with [guards-8](guards-8-one-command-made-snapshots-unloadable.md). On d0d74786 an emptied node could not load the snapshot, and a drain had not ended after 60 s. With the nodes upgraded, both worked, before and after `finalize` (one run each). After a restart, the two receivers alone served all keys and the same outcome. |
| | A spliced backup passes | Mended: [backup-1](backup-1-a-spliced-backup-passes.md) |
| | The largest `TXN` is refused | Mended: [data-6](data-6-three-valid-commands-were-refused.md) |
| | A pattern takes 0.4 s | [Ruled out](defaults-what-was-unsafe.md#leads) |
| | `SCRIPT FLUSH` is not logged | [Mended](defaults-what-was-unsafe.md#leads) |
| | Deleting the only user revokes nothing | Mended: [guards-1](guards-1-a-revoked-secret-still-worked.md) |
| reports | `math.random` repeats | Mended: [reports-6](reports-6-random-numbers-repeated.md) |
| | More differences in Lua | Mended, or a clear error that the reference lists: [commands-2](commands-2-scripts-differed-from-redis.md) |
| | An export runs on through a restore | As for the operator's lead |
| | Readers that have gone slow down accepting | Ruled out; see below |
| | `import` reads a replica that has not synced | Mended: [operator-1](operator-1-an-import-lost-keys-to-a-restart.md); TestASourceThatMayLackKeysIsRefused |
| later | `CHANGES {a}` reports the key `a` | As documented; see below |

**The killed master.** A Redis Cluster of three masters and three replicas had 60,000 keys. One master was killed during an import, which exited with 1.
After the failover, d0d74786 still dialled the dead one, and failed. It took the masters from go-redis's cluster client. The import now reads `CLUSTER SLOTS` itself, and copied all the keys. That is one run, and no test repeats it.

**Slow accepting.** 60,000 readers blocked and hung up, from 250 source addresses. Each 10,000 took 2.5 to 2.7 s, at d0d74786, which kept them all, and since [reports-3](reports-3-readers-that-had-gone.md) alike (one run each).
So the node was not the cause. The tester had suspected its script's own ports.

**The key `a`.** A key without a tag is its own tag, as for slots, and released programs may rely on that. Each client drops the keys that its listing does not cover. The protocol's recipe did not say to, and now does.

## The scripts of the finds

They were run again at 2f2402b1, or at a8cfe025 for the copies and guards-6. All exit with 0, but for three whose setups are outdated. A copy of each, with the same checks, exits with 0.

| Script | Why it does not | The copy |
|---|---|---|
| gateway-4 | A stop now lasts for seconds. The program's next holds meet it and get a true `NOTREADY`, where the script expects a win. | Sends one hold for each restart. It still shows the bug in d0d74786, 5 times of 5. |
| guards-2 | A proxy with a secret no longer starts without users. | Gives `--insecure`. |
| history-16 | go-redis resends at its defaults, which [no server can see](history-16-the-guide-let-libraries-resend.md). | Has the guide's `MaxRetries: -1`. None of 15,932 pipelines ran twice. |
