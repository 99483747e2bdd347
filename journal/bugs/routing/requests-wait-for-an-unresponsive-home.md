# Requests waited for a home that was known to be unresponsive

Status: fixed.

Three of 2,000 seeds broke `AVAILABILITY` on a99c34ce, for two causes. `PrematureRefusalTest` scripts both.

## Seeds 30679 and 31237: a refused write held the later writes of its key

Two homes were full, and the third was unresponsive on an established link. It still got copies. A refusal is certain only once every home
with a copy has refused it, so the round waited until its deadline. `WriteChain` meanwhile held the key's writes of other generations, which
needed no capacity, and they expired too.

- While no quorum has capacity, a home that has been silent for 2 s gets no copy, so the refusal is certain at once. Repair supplies what it misses.
- A round that waits only for such homes can no longer succeed, so the write is repeated without them. It then ends as `TIMEOUT`, about 2 s after the fault.

The first version applied both rules to every `UNAVAILABLE` home. That includes one that is catching up and answers, and failed `OverwriteFeedbackTest`.

**Unchanged:** if one full home stores a record, the other refuses it and the third is down, the write is retried until its deadline. By reasoning,
it can still delay the key's writes of another generation. That was not scripted.

## Seed 31734: a read failed before two healthy homes were tried

A forwarding client bypassed its relay and used a replica set for the first time. The link to the preferred home, shared with another set, had
been silent for over 2 s. A one-way partition kept that node unsuspected. The outage counted from the set's creation, so the standby links
were due after 1.5 s, but a request with no route fails after 0.85 s. They now open as soon as the preferred home is `UNAVAILABLE`.

## Evidence

A log of each attempt of the failed keys, with the status of their homes, showed both causes. With the changes on a99c34ce, the three seeds pass;
that alone proves little, because any change shifts a seed.
