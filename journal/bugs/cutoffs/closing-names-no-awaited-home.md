# A closing waited for a home without naming it

Status: fixed.

**Found by** an independent reviewer (a model). An independent tester of the manual (a model) saw the same for `cutoff create`, with two homes of a partition dead.

**Cause.** Only the node that computes or copies a result knows whose page is missing, and the commands' wait reasons were constant.

**Fix.** That node logs the home once its page is 2 s overdue, and lists it in its report, from feature level 5. The seed polls the reports while a command waits, and names those homes,
and the silent ones of each replica set without a quorum. The wait itself [is needed](losing-value-entered-the-cutoff.md).

A command takes any change of its wait reason for progress, and a stalled closing has a new epoch every 10 s. So the names outlast an epoch, until 4 s of new reports replace them.

**Wrong guess.** Naming only what the owner of an attempt awaits lost the name as soon as the slow home owned the attempt, and the others waited for its result.

**Cost.** A seed that is no proposer polls every member four times a second during such a command.

**Tests.** Both of `CutoffWaitReasonTest` fail without the fix.
