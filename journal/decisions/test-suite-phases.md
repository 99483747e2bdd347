# The test suite runs in phases, each with its own JVM count

Status: current.

## Problem

`scripts/test` took 22 minutes on 32 cores. It built the tarball, ran one `mvn verify`, and then three scripts for races (335 s), which
passed with any result. In that `verify`, each module was linted before the next one could compile, single-threaded simulator tests had
the 8 JVMs that suit multi-process tests, and classes started in directory order.

Measured on 32 cores that other work kept at a load average of 30 to 70, so all figures are high:

| Part | Cost |
|---|---|
| Unit tests | 2,322 s, summed over the classes. The longest: `OverloadTest` 164 s, `SeedsTest` 150 s, `MutationTest` 129 s |
| Multi-process tests of `lumen-tests` | About 2,000 s, summed over 43 classes; the longest took 155 s. With the build, 62 minutes of CPU |
| Lint, with its own compilation | 291 s in 2 Maven threads, and 15 minutes of CPU |

## Decision

1. Compile once.
2. Run the unit tests in one JVM for each core, less a quarter of the cores, and at most one for each 4 GiB of available memory.
3. Package, and run the multi-process tests in one JVM for every four cores, as before. No unit test runs beside them, because they have real timeouts.
4. Lint beside phases 2 and 3, at the lowest priority, in `target/lint-only`. Its compilers use only C1 and the serial collector, which cut its user CPU time from 13.8 to 8.3 minutes (one run each).

Classes start longest first, by Surefire's `balanced` order. Surefire rewrites its statistics file in each run, so the
durations are committed in another file, `scripts/test-durations.txt`. A stale list costs only time.

`OverloadTest` became three classes with the same cases. The race scripts moved to `lumen-experiments/races`: they depend on the speed of JIT
compilation and TLS handshakes, which the simulator does not model. Of the two deterministic scripts, one's bug is fixed, and the other
became `OpenBugsTest.timedOutWriteSurvivesADelete`.

## What failed or was rejected

| Option | Result |
|---|---|
| No heap limit | One JVM of the 200-client tests reached 7.7 GB, too much for 24 JVMs. With `-Xmx4g` it reached 4.6 GB, and paused for 3 s in all. |
| The serial collector with a 768 MB young generation, in place of a limit | A wrong guess: the old generation grew, to 13.6 GB, and no CPU was saved. |
| One `mvn verify` with two JVM counts | Not run. The Kafka tests would start beside 24 busy simulator JVMs. |
| JUnit's parallel execution within a JVM | Not run. Mutation tests redefine classes for the whole JVM. |
