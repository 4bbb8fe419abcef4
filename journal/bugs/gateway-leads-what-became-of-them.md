# The leads of the model that tested the clients and the proxy

It listed six suspicions that it had no time for. All were true.

| Lead | What became of it |
|---|---|
| A plain write outlives its client while the reader waits for credit behind a slow disk. | Shown on real processes: [gateway-13](gateway-13-a-stall-hid-a-hang-up.md). |
| The proxy's page and the guide leave out the answer `COMMITTED`. | Both have it now. See [history-16](history-16-the-guide-let-libraries-resend.md). |
| With ioredis's `stringNumbers`, a lost hold wins. | Mended: [packages-4](packages-4-an-option-made-every-hold-win.md). |
| `OOM` for a large reply ends `follow` and `finish_carts`. | Mended with [gateway-8](gateway-8-redis-py-raised-from-inside-a-verdict.md). |
| `List` overflows a time to live of over 292 years. | Mended with [gateway-1](gateway-1-a-tags-listing-left-out-keys.md). |
| A Go client chooses its fallback nodes only in `Dial`. | Mended with [gateway-6](gateway-6-every-forwarded-port-led-to-one-node.md): `adopt` chooses again whenever the nodes change. That was checked by reading only. |

For the last five, a model that had not written the fixes checked them against the code and the documents.
