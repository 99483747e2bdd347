# Checks of the installation and the dashboard

**The systemd unit** passes `systemd-analyze verify`. Its `ExecStart` ran as the user `lumen`, after the
manual's commands, in mount and network namespaces that imitate the unit: a read-only root, a private
`/tmp`, no home directories and no new privileges. Three such nodes with TLS went through `init`, a join,
a replaced disk, a moved directory, `remove`, export, import and `recover`. systemd itself did not run
it, so `PrivateDevices`, `LimitNOFILE` and the restart rules are untested.

| Found | Change |
|---|---|
| The node could not read credentials that root had copied. | The manual installs them with the right owner. |
| A missing `credentials` setting exited with 1, which the unit restarts forever. | It exits with 2. |
| The manual's `init` lacked credentials. | It sets `LUMEN_CREDENTIALS`. |

**The dashboard has never been rendered in Grafana.** Each of its queries returned data from a real
Prometheus that scraped those nodes under load, through a pause, a partition and a kill. The meter
count fell by a third with one of three nodes down; it is now the mean of the voting nodes times the
member count, over three. The four stat panels use instant queries, so that they show no stale value.
A later attempt to render it found no Grafana server to install.
The import, the layout and the legibility of the panels remain unchecked.
