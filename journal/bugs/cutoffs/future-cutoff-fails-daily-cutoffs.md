# An accepted single cut-off failed every daily cut-off before it

Status: fixed.

Found by an independent tester (a model). With 5.5 times the table's memory and `--keep 2`, `cutoff create` accepted a time 30 days ahead. Each daily cut-off until then was listed as `failed`, for lack of memory that was free.

**Cause.** `CutoffAdmission` had one formula for `schedule`, and another for `create` and each daily listing. The second ignored the schedule, and charged two copies for every unclosed cut-off.

**Fix.** `PeakDemand` is the only formula: one copy for each single cut-off, each kept one and each daily one that is open at once, and one for the result in progress.
It is applied to the list that a request would produce, so the order of commands no longer matters. Three further changes make it true:

- Cut-offs close one at a time. Otherwise two that were due together needed two results.
- A kept daily result counts at least as the present table, because its successor will have that size.
- The check leaves 1/32 of the memory. At exactly five times the table, 0.4.0 accepted `--keep 2`, and then failed the third closing in the simulator.

**No estimate refuses a daily cut-off any more.** The estimate assumes that every meter reports, and a refusal was as final as a real shortage. The homes now try, and abstain if they must.
`LumenCutoffCapacityExceeded` uses the same formula, and fires as soon as the table outgrows it.

**Tests.** `CutoffCapacityTest` searches the least memory that is accepted, and then takes five days of cut-offs in which every key changes. All its cases failed on 0.4.0, except the removal that fits. The report's script exits with 0, because `create` is refused.

**Cost.** About 3% more memory for the same schedule. A closing that waits for a stopped home delays the later ones, each of which then keeps a copy, so `LumenCutoffOverdue` is critical.
A closing that is a day late exceeds the formula.

**Rejected by argument.** Letting a second closing begin beside a stalled one: after an outage both look stalled, and both would then run.
