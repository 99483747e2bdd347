# Mutations without branches in protocol code

Status: current.

## Problem

Release 0.1.0 removed a rule with `context.lacks(Safeguard)` in eight places of the protocol. The coordinator
now also runs in clients, so that switch would have had to reach the client library.

| Option | Assessment |
|---|---|
| Keep the branches | Test code in every rule, in the shipped jars |
| A class loader for each mutation | No dependency, but results and violations cross loaders, and the JIT compiles the whole simulator again for each. Not built. |
| Redefine one method in the running JVM | About 70 lines with the JDK's class file API and Byte Buddy's agent. **Chosen.** |

A rule is a method of its own, and `Mutation` names it with a constant result. A renamed method fails the test
with its name. The cost is that a mutation applies to the whole JVM, so the tests of one JVM must run one after
another.

## What the mutations showed

- Two nodes now share one connection, so a held `ANNOUNCE_RING` also holds every reply behind it. The script
  for the epoch fence still passed, but also passed without the fence. It now drops the ring frames instead.
- The first script for a vote before adoption passed without its rule, because the new home was not yet
  verified when the write arrived.
- Random rollbacks always have a witness, and the durability check counts a lost disk with what it held. So
  the rules for unwitnessed rollbacks (run announcements, and no source before the catch-up) have scripts only.
- The script for the order across a path change showed that a client that was cut off from one live home
  never began to forward: a periodic refresh restarted the 3 s timer every second. It also showed that with
  a round trip of 20 ms, 21 of the first 132 forwarded writes were overtaken, presumably by hedges before
  the latency estimate had adapted. That remains.
