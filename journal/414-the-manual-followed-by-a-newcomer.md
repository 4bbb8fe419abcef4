# 414. The manual, followed by a newcomer

After [the cut](407-a-shorter-manual.md), a model that did not know the project followed the manual from a fresh clone of 32eb5f48, on three busy cores.

## What was followed

| | Result |
|---|---|
| The README's demos, the tutorial, the rehearsal in `operations.md`, and the salvage | As printed. The web demo's page was only fetched. |
| The guide's programs and the small examples | As printed. Python, Node, Java and Go each sold a cart from outside the checkout. |
| The shop, through its forms | A declined card; a payment and a refund with a node killed |
| `verdict demo` from the `.deb`, and after `go install …@v0.2.0` from a local git URL | Both audits passed. |
| The upgrade from 1b9dac7c on three nodes, with one way back, under its `bench` at 1,000 a second | No request failed, and no answer was wrong. The slowest write took 333 ms. |
| `recover --accept-data-loss`, twice, after 40 carts were sold while the survivor was down | It named 25 and 18 carts. After the manual's steps, `repair-carts` named none. |

PyPI and Maven Central were out of reach. So the Python package was installed beside Debian's redis-py 4.3, and the jar was made with `javac`. `mvn install` and the whole `go test` were not run.

## What was mended in the manual

- **A cart that was released by hand still says `sold`, and `CART REFUND` then frees other buyers' units:** a pool went from 5 sold to 3. The page warned of that only in an "unless". Its steps now try `CART REFUND` first, and forbid it afterwards. They also say what a cart's record is.
- The cut had made one sentence false: "the old replicas never serve again". They can, if they reach no node that knows of the recovery, as the command itself says.
- These came back: what a short `id-lead` does to a fast clock, and that it takes two minutes; that the earlier release opens a backup from before `finalize`; that a negative version is no fencing token; and *probation*, which the tutorial's first `status` printed.
- The README lacked the `PATH`, and the guide how to import the Go client. The guide's `verdict changes` matched none of its own keys.

## Left open

- The demo ends by advising `go build ./cmd/verdict` and `./verdict`, also when it comes from a package.
- **A needless `NOTAPPLIED id-ahead`.** A proxy that started just after a lossy recovery refused one write for each of the 15 recovered groups, 15 s later. That was when `id-lead` had been lowered in the last two minutes. With the default, or with `init --id-lead 1s`, it refused none (one run each).
  The first guess, idle groups, was wrong. From the code: the proxy reads a date at the recovery's fence and lets it run at full speed, while the lead is still shrinking. The answer is true, and the next write succeeds. No test has this.
