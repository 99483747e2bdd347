# A saturated sender forwards briefly at first

Status: current.

## Problem

A client whose probes to two homes are late, while those homes report no backlog, concludes that its own link is the limit. It then sends one copy instead of three.
Two such samples, a second apart, used to last for 10 minutes.

On [separate machines](../measurements/where-the-time-goes.md), no client lacked bandwidth. Yet forwarded writes took 22% of one node's CPU in a replica set, and 27 and 30% on two of three profiled nodes of the
national fleet, whose event loops were the limit. No counter shows a client's path, so the cause was found by reading: a cold client, or one on a busy host, has late probes too.

The rule also missed real limits. It needed 512 KiB in flight, which the credit of a 7 MB/s link never allows. That client had a third of its writes refused for good (`ClientUplinkTest`).

## Decision

The first limit lasts 5 s. One that recurs within 5 s of its end lasts five times as long, up to the old 10 minutes. A false alarm is then cheap, so the threshold is 64 KiB.

| A simulated link with the bandwidth for two copies, 15,000 writes/s | Refused | Write p99 |
|---|--:|---|
| Before | 4,800 a second | 4 s |
| After | 0 | 10 ms, but up to 0.9 s at each retry: 2, 9 and 36 s into the run, and then after 2 and 10 minutes |

Those retries are the price for a fast link that is really saturated. Telling the two cases apart by the socket's send buffer was not tried: a host that starves its network stack fills it too.
