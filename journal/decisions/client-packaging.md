# Packaging the Java client

Status: current.

**Problem.** The 0.1.0 client needed Java 25 on x86-64 Linux, failed beside Spring Boot's Netty 4.1, and
exported the router and the codecs with the API.

## Layout

| Option | Result |
|---|---|
| Shade Netty only | Not built: every internal type would stay in the API's packages. |
| Export through `module-info` | Not built: it has no effect on the class path, where Spring Boot and Kafka Connect load the client. |
| The command line uses the shaded jar | Not built: a node would load two Nettys, and two classes named `Credentials`. |
| **Relocate all but a list of types; the command line uses an `unshaded` classifier** | One jar of 5.3 MB with no dependencies, and 17 public top-level types outside `io.lumen.internal`. |

Relocation splits `io.lumen.client` and `io.lumen.security`, and a package-private access across the split
compiles but fails at run time. `ClientJarIT` checks every access in the jar. The members that had to be
public for this are hidden from the Javadoc, but can be called. `lumen-core` logs through `System.Logger`,
which removed the last dependency.

## Native libraries

CPU-seconds of the client process for 10 s of 100,000 writes/s, after 10 s of warm-up, in three alternating
runs of `lumen-experiments/scripts/ClientCost.java`: TLS, 3 local nodes, 200-byte values, batches of 200,
`-Xmx512m -XX:ActiveProcessorCount=4`. Every write was `SAVED`. The 32-core machine was shared, with a
load average of 50 to 100, so the ranges overlap and only the direction is evidence.

| Java | epoll and BoringSSL | JDK sockets and TLS | By the medians |
|---|---|---|---|
| 17 | 3.1, 5.0, 5.2 | 4.0, 4.9, 5.4 | Equal |
| 25 | 5.3, 5.8, 6.7 | 6.4, 7.1, 8.1 | 24% more |

The native libraries stay the default, although Java 25 then prints a warning, mainly because only epoll
gives the `TCP_INFO` that detects a [dead connection](dead-connections.md). Java 25 was not cheaper than
17, against expectation; the cause was not investigated.

## What failed

The Javadoc plugin's `%regex[...\.java]` matched no file because of the backslash. The build succeeded and
kept an earlier jar; only the test that looks for each type's page noticed.
