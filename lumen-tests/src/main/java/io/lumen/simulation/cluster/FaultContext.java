package io.lumen.simulation.cluster;

import java.util.random.RandomGenerator;

/** What the {@link FaultGroup}s of one {@link FaultInjector} share. */
record FaultContext(
    SimulatedCluster cluster,
    Workload workload,
    RandomGenerator random,
    FaultSchedule schedule,
    FaultTriggers triggers,
    NetworkFaults networkFaults,
    LastingFaults lastingFaults,
    DiskLosses diskLosses) {}
