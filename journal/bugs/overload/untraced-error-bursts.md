# Bursts of errors that were never traced

Status: current, as a record of these runs. They showed no bug of their own; the burst on 15 machines was not tried.

**No bug of its own was found.** A reviewer of the records (a model) listed four such bursts. Three can be tried on one machine. These runs shared 32 cores with other work,
at load averages of 160 to 450, and had no wrong answer.

| Earlier burst | Attempt on processes | Result |
|---|---|---|
| [Up to 32,193 in rolling restarts](../../decisions/background-budget.md) on a busy host | 3 nodes with TLS, 50 clients, 27,000 writes/s, nine restarts gated on readiness. The disks were not throttled. | No failure of 4.4 M requests |
| [5,250 over HTTP](../../measurements/release-0.2.0-scale.md), about when a machine was lost | 9 nodes, `bench --protocol http` at 8,000 writes/s, one node killed | 876 and 1,520 `TIMEOUT`s, and 191 if its packets were dropped too, all due within 2 s of the kill. None with `--retries 2`. |
| [41,000 `TIMEOUT`s](../../measurements/flow-control-runs.md) after a 2 s pause of all nodes | 3 nodes, 200 clients, 40,000 writes/s, four pauses | No failure |
| | The same with TLS, 60,000 writes/s, twelve pauses | No failed write. After four pauses, 12, 5, 9 and 74 of about 33,000 reads failed. |
| | The same at 150,000 writes/s, six pauses | 40,000 to 1.3 M failures after each |
| [87,008 `OVERLOADED`](../../measurements/fleet.md) on 15 machines | Not tried: it needs separate machines. | |

**HTTP.** `bench` sends batches to every node, and by default repeats none. So the requests that are at a node when it dies get no answer, as with any HTTP client.

**Pauses.** Every one of those runs had over 500,000 failures before its first pause, when its clients started. So they were [short of CPU](many-clients-cpu-bound-nodes.md).
The 74 reads were traced. The homes had applied the backlog unevenly, so the direct reads were disputed, and had to be forwarded. Their clients ran up to 1.1 s late, and then refused them,
because the pause had raised the send margin to half of the timeout. The margin was left as it is, because it protects nodes that really are overloaded.
No request failed in 63 simulated pauses, with 2 to 100 clients, limited CPUs, staggered resumption and paused clients. The pauses were not repeated on a quiet machine.
