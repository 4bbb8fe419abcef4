# tools-1. The systemd units killed every busy node and proxy

**Found by** a model that tested the operator's tools.

**How it showed.** Under the units' filter of system calls, all three nodes died of SIGSYS after 1.9 s of load, and a proxy after 2.0 s. Idle, they passed `/readyz`.

**Cause.** A process that has been busy for two seconds calls `mincore`, to move its heap to huge pages. That call is not in `@system-service`, and systemd's default penalty is to kill. Nothing in `deploy/` had ever been run under load.

**Fix.** Both units allow `mincore`, and set `SystemCallErrorNumber=EPERM`. So an optional call that is added later fails, and does not kill.

**Not run.** A real systemd, Docker or Kubernetes; another account; `PrivateDevices` and `ProtectHome`; the image's empty root; and the chart's `RuntimeDefault` filter, which belongs to the container runtime. The chart's other restrictions are among those above.

**Cost.** A forbidden call no longer ends the process. The test takes about 13 s.

**Tests.** TestBusyProcessesLiveUnderTheirUnits reads the units, and applies their filters of calls and address families, the limit on files, the umask and no new privileges. As root it also drops all capabilities, and makes everything read-only but the data and `/dev/shm`.
It runs load, snapshots, a backup and restarts. An unlisted call kills two of the nodes, so that it is noticed; the third lacks `mincore`, and must live. A setting that the test does not know fails it. With the old units, the nodes and the proxy died.
