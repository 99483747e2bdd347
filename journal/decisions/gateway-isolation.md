# Isolation in the gateway

Status: current.

## Problem

The quotas gave each connection an equal share, so enough connections with requests for one stalled replica set held
all of it until their deadlines. A read reserves 64 KiB for each key, so 17 batches of 100 keys were enough.
Finished reads also kept that reservation while their replies waited behind a slow write. The first six cases of
`IsolationTest` failed before the change.

## Options

| Option | Result |
|---|---|
| Limit only the sets that the failure detector or a request's age shows as stalled | By reasoning: the quota fills in milliseconds, long before either. |
| Limit each connection to a part of the free memory | By reasoning: an HTTP connection has one request, so this limits nothing. |
| Account each record to its set | A second CRC16 for each record, and a mixed batch waits for its slowest set anyway. |
| **Group connections by set, with one group for mixed keys; a group takes two thirds of what the others leave** | Chosen. Eight keys of a batch are sampled. A cluster of one set uses only two thirds of a quota. |

A finished read now shrinks its reservation to its result. The remainder of a split command may exceed the small
input pool, because stalled requests can hold that pool and its exemption.

`python3 lumen-experiments/connections/stalled_set.py`: six TLS nodes, two homes of one set paused, 100 connections
with batches for that set, and one with batches for the other. Alternating runs at a load average of 56 on 32 cores,
with the data in memory and no warm-up. "After" also has the router's new flow control; they were not separated.

| The healthy connection, ms | p50 | Maximum | Errors |
|---|---|---|---|
| Before | 769, 13, 683 | 5,473, 2,625, 5,359 | 0 |
| After | 7, 6, 5 | 330, 402, 435 | 0 |

The maximum includes the script's own 100 TLS handshakes, which share its thread; it was not traced further.

## What remains

Input is charged before its keys are known. Once waiting requests hold the whole pool for large input (48 MiB),
other requests above 128 KiB wait for them.
