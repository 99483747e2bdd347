package io.lumen.simulation.cluster;

/** The kinds of faults and ring changes, with the relative frequency of each. */
enum Fault {
  LOSSY_NETWORK(3),
  CONNECTION_RESET(3),
  HELD_FRAMES(8),
  SLOW_HANDSHAKE(3),
  ISOLATION(4),
  PARTITION(4),
  ONE_WAY_PARTITION(3),
  BROKEN_LINK(5),
  PAUSE(5),
  EVENT_LOOP_PAUSE(3),
  CLIENT_PAUSE(4),
  CLIENT_DEATH(2),
  KILL(4),
  GRACEFUL_STOP(2),
  POWER_CUT(6),
  CLUSTER_POWER_CUT(2),
  LONG_OUTAGE(2),
  SLOW_DISK(2),
  SLOW_CPU(2),
  SLOW_LINK(2),
  SCRUB(4),
  SLOW_FSYNC(5),
  HUNG_FSYNC(3),
  FAILED_FSYNC(2),
  FULL_DISK(2),
  ERASED_DISK(3),
  CORRUPT_DISK(2),
  COPIED_DISK(2),
  ROLLED_BACK_DISK(4),
  ROLLBACK_WITHOUT_CO_REPLICAS(6),
  ADDRESS_CHANGE(1),
  CLOCK_SKEW(12),
  JOIN(4),
  REMOVAL(4),
  DEAD_NODE_REMOVAL(1),
  REPLACED_NODE_RETURN(2),
  MEMORY_LIMIT(2),
  DISK_LIMIT(1),
  UNDERSIZED_JOINER(1),
  HALF_REACHABLE_JOINER(1);

  final int weight;

  Fault(int weight) {
    this.weight = weight;
  }
}
