package io.lumen.node;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ResourcePlanTest {
  private static final long MIB = 1 << 20;

  /** The heap is the one that node-default.options gives. */
  private static ResourcePlan createPlan(int memoryMib, long tableBytes, int descriptorLimit) {
    long heapBytes = Math.min(memoryMib * MIB * 3 / 10, 1024 * MIB);
    return new ResourcePlan(
        Profile.DEFAULT, tableBytes, memoryMib * MIB, heapBytes, descriptorLimit, 7);
  }

  @Property(seed = "1")
  void partsFitTheMemory(
      @ForAll @IntRange(min = 512, max = 1 << 20) int memoryMib,
      @ForAll @IntRange(min = 256) int descriptorLimit) {
    ResourcePlan plan = createPlan(memoryMib, 0, descriptorLimit);

    assertThat(plan.getExcessBytes()).isZero();
    assertThat(plan.storage.memoryLimitBytes())
        .isBetween(memoryMib * MIB / 10, memoryMib * MIB / 2);
    long maxTableBytes = plan.storage.memoryLimitBytes() + plan.storage.quotas().spareBytes();
    if (maxTableBytes <= plan.storage.getMaxMemoryLimitBytes()) {
      assertThat(createPlan(memoryMib, maxTableBytes, descriptorLimit).getExcessBytes()).isZero();
    }
    assertThat(plan.router.maxPendingBytes()).isGreaterThan(plan.gateway.getMaxPendingBytes());
  }

  /** Requests need 96 MiB and a third of the rest; see journal/decisions/resource-plan.md. */
  @Property(seed = "1")
  void cutoffsWatchesAndConnectionsLeaveHeapForRequests(
      @ForAll @IntRange(min = 512, max = 1 << 20) int memoryMib,
      @ForAll @IntRange(min = 256) int descriptorLimit) {
    ResourcePlan plan = createPlan(memoryMib, 0, descriptorLimit);
    long heapBytes = Math.min(memoryMib * MIB * 3 / 10, 1024 * MIB);
    long cutoffBytes = plan.storage.quotas().spaceHeapBytes() * 3 / 4;
    long dividedBytes = heapBytes - 96 * MIB - plan.descriptors.maxClientCount() * (13L << 10);

    assertThat(cutoffBytes + plan.computeWatchQuotaBytes(cutoffBytes))
        .isLessThan(dividedBytes * 2 / 3);
    assertThat(plan.storage.quotas().ringChangeHeapBytes())
        .isEqualTo(heapBytes / 2)
        .isGreaterThanOrEqualTo(plan.storage.quotas().spaceHeapBytes());
  }

  /** A worker's direct buffers take 2.3 MiB. */
  @Example
  void workersTakeTheirBuffersFromTheTable() {
    var withoutWorkers = new ResourcePlan(Profile.DEFAULT, 0, 1024 * MIB, 307 * MIB, 65_536, 0);
    var withWorkers = new ResourcePlan(Profile.DEFAULT, 0, 1024 * MIB, 307 * MIB, 65_536, 7);

    assertThat(withWorkers.workerCount).isEqualTo(4);
    assertThat(withoutWorkers.storage.memoryLimitBytes() - withWorkers.storage.memoryLimitBytes())
        .isBetween(9 * MIB, 10 * MIB);
    assertThat(createPlan(512, 0, 65_536).workerCount).isZero();
    assertThat(createPlan(2048, 0, 65_536).workerCount).isEqualTo(7);
  }

  @Example
  void machineOfFourGibibytesTakesTenThousandConnectionsOnOnePort() {
    assertThat(createPlan(3_700, 0, 65_536).descriptors.maxClientCount() * 7 / 8)
        .isGreaterThan(11_000);
  }

  @Example
  void smallHeapLimitsTheConnectionsOfALargeMachine() {
    var plan = new ResourcePlan(Profile.SMALL, 0, 65_536 * MIB, 192 * MIB, 65_536, 0);

    assertThat(plan.descriptors.maxClientCount()).isBetween(7_000, 8_000);
  }

  @Example
  void keepsTheOperatorsTableLimitAndReportsTheExcess() {
    long plannedBytes = createPlan(1024, 0, 65_536).storage.memoryLimitBytes();

    ResourcePlan plan = createPlan(1024, plannedBytes + 100 * MIB, 65_536);

    assertThat(plan.storage.memoryLimitBytes()).isEqualTo(plannedBytes + 100 * MIB);
    assertThat(plan.getExcessBytes()).isEqualTo(100 * MIB);
  }
}
