# The phi model and its thresholds

Status: current.

## Problem

Phi needs a distribution of heartbeat intervals, and two thresholds. Cassandra assumes an exponential
distribution from zero, and Akka a normal one. Neither had been checked against Lumen's processes.

## Traces

Two traces of 30 real nodes at 30,000 writes/s with 250 ms heartbeats, on a shared 32-core AMD EPYC VM at a
load average of 100 to 200: one with no fault, and one with 200 pauses of 2 s and 20 of 5 s. Arrivals are
timed inside the observer, so its own scheduling delay is included. Each has 266 links and about 330,000
intervals. All traffic was on loopback, so **the traces have no network loss or jitter**.

```sh
for name in steady pauses; do
  unshare --net lumen-experiments/scripts/dead_or_busy.py --directory /var/tmp/$name --trace --scenarios $name
  lumen-experiments/scripts/run detection.TraceAnalysis /var/tmp/$name > $name.csv
done
lumen-experiments/scripts/plot_detection.py steady.csv pauses.csv docs/failure-detection.svg
```

## The distribution

With no fault, the mean interval is 253.9 ms and the deviation 6.4 ms. Delay beyond the mean:

| Exceeded by one interval in | 10 | 100 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|
| **Measured**, ms | 6 | 23 | 49 | 91 | 130 |
| Normal, fitted | 8 | 15 | 20 | 24 | 27 |
| Normal, with Akka's minimum deviation of 100 ms | 128 | 233 | 309 | 372 | 426 |
| Exponential from zero (Cassandra) | 331 | 915 | 1,500 | 2,085 | 2,669 |
| Exponential from the mean, scale 50 ms (shipped) | 115 | 230 | 345 | 461 | 576 |

The measured tail grows by 17 to 42 ms per decade, and the steps do not shrink: it is close to an exponential that
begins at the mean. A normal tail flattens where the real one does not. So the shipped model is a shifted exponential, which
also makes phi linear in the silence, with no overflow or cancellation.

Its scale is the measured deviation, kept between 0.2 and 0.5 of the interval. The lower bound is three times
the fitted scale of about 16 ms, on purpose: one lost datagram must not cause suspicion. On these traces the
bound always applied, so **phi is conservative rather than calibrated**, and adapts only on lossy links. The
upper bound keeps a silent machine within 10 s.

## Thresholds

| Rule | Silence at the threshold | False crossings, no fault | With pauses |
|---|---|---|---|
| Lumen, phi 1 | 0.37 s | 14 | 1,943 |
| Lumen, phi 2 | 0.49 s | 0 | 1,909 |
| **Lumen, phi 3: `SUSPECT`** | 0.60 s | 0 | 1,909 |
| The same without local health | 0.60 s | 0 | 3,862 |
| Lumen, phi 8 | 1.18 s | 0 | 1,909 |
| **Lumen, phi 8 beyond a 5 s margin: `DOWN`** | 6.18 s | 0 | 0 |
| Akka's defaults: phi 8, 3 s margin | 3.8 s; 4.4 s with pauses | 0 | 354 |
| Cassandra's default: phi 8 | 4.7 s; 4.9 s with pauses | 0 | 354 |

Phi 2 is the lowest integer with no false crossing, but its 0.49 s is under two intervals; phi 3 is the lowest
that also survives one lost heartbeat. The longest gap around a 5 s pause was 5.28 s, so `DOWN` has 0.9 s of
slack even when the kernel is silent too. The nodes' logs show 1,909 changes to `SUSPECT`, as the replay does;
the kernel probe turned every one into `BUSY`.

## Wrong guesses

- A better-fitting distribution was expected to give a better curve. It does not: at equal detection time the
  three formulas reach zero false crossings at 0.47, 0.49 and 0.50 s, and with pauses they coincide. On a
  steady link, each is a timeout. What moves the curve is other evidence: local health halves it.
- The first analysis found 17 natural stalls of up to 2.4 s. All ended within a second of the first ring, when
  observers were reassigned and a link stopped and resumed. The analysis now skips each log's first 10 s.
