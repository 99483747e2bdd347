# Checks of the installation and the dashboard

Status: current for the commits that it names.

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

## The README's two commands on a minimal system

Each run had a new root from `debootstrap --variant=minbase bookworm` (88 packages), with Temurin 25 and Maven 3.8.8 unpacked in
`/opt`, an empty Maven repository and a fresh clone. It ran as root in a chroot, on 12 cores of a busy machine.
`bin/lumen demo` passed in all four, with 0 errors.

| Commit | `scripts/test` |
|---|---|
| fbd919b | 1,539 of 1,541 tests passed, in 26 minutes. `TlsExamplesIT` lacked curl, which the script now installs. One case of `ConnectionFaultIT` was skipped, because a chroot cannot create a user namespace; it passes outside. |
| 6e6ad65 | It stopped after the unit tests: `MutationTest` showed [a product defect](../decisions/admission.md#new-keys-beside-a-home-that-is-catching-up). `TlsExamplesIT` passed alone in that root. |
| a894284 (the demo at 6ee62eb) | With `-Dmaven.test.failure.ignore`. All unit, simulator and Kafka tests passed (1,403). It was interrupted in the multi-process tests, with no failure. |
| 5cb6e9d | **It passed,** with all lint: 1,625 tests, of which the same one was skipped. |
