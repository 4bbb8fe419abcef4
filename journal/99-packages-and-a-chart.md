# 99. Packages and a chart

There was no version, package or chart. Nothing here was timed; these are choices, with what was checked.

**nfpm and a short script, not GoReleaser.** GoReleaser wants a tag and a clean checkout, and its newest release needs a newer Go than the project. `go run` fetches nfpm in 9 s, so a release needs only Go.
CI unpacks the package outside the checkout and runs the demo, and does the same after `go install …@v0.1.0` from a local repository. The package's own script has not run under systemd.

**The chart's choices**

- Pods start in parallel, and their names resolve before they are ready. A lone node is never ready, so the default order would wait for ever.
- `init` is a plain job. A `post-install` hook would run only after `--wait` had seen ready pods, which need the founding.
- A job runs again at each upgrade, hence `init --if-needed`. It needs `--cluster`: "some cluster exists" is no proof that it is the right one. It still finishes a founding that failed part-way.
- A zone is a StatefulSet of its own, since a pod cannot read its machine's zone label on every version of Kubernetes. But several sets roll at once, and a disruption budget does not bind them. Three zones could then stop three of five voters together. So with zones the strategy is `OnDelete`.
- Service links are off. A release named `verdict` would get variables such as `VERDICT_PORT`, which a node takes for misspelt settings.
- All nodes share one wildcard certificate. Every node trusts every other anyway. Trying the guide's first line showed that `verdict certs` refused a wildcard.

**Checked:** `helm lint --strict`; every rendered object, decoded strictly by Kubernetes' own types (once, not in CI); and the commands and readiness probes as processes, with a lost volume.
**Not checked:** anything that only a real cluster does: scheduling, DNS, volumes, evictions and the image.
