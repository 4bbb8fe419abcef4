# chart-1. A rollback of the chart can found an empty cluster

**How it showed.** Only by reading: `helm rollback` to the first revision creates that revision's founding job again. If all volumes are lost by then, every seat is free.

**Who found it.** A model that tested the chart.

**Cause.** The job is no longer rendered at an upgrade. But it belongs to the first revision, which Helm keeps as it was rendered.

**What was considered.** A hook after the install waits for nodes that wait for it. A hook before the install waits for a job that needs the nodes.
A hook before a rollback could leave a mark that stops the job, but a tool that only renders the chart would apply that at the install too. None was tried, since no Kubernetes was at hand.

**Expected to fail:** TestARollbackOfTheChartFoundsNoCluster
