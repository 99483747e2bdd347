package io.lumen.simulation.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.allocation.TokenAllocator;
import io.lumen.protocol.Partitions;
import io.lumen.simulation.ring.ChurnDriver.RemovalPolicy;
import io.lumen.simulation.ring.ChurnDriver.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Set the system property {@code lumen.ring.seed} to try other sequences. */
class TokenAllocatorTest {
  private static final long SEED = Long.getLong("lumen.ring.seed", 1);

  private final List<Step> steps = new ArrayList<>();

  private static List<List<Long>> createNodes(int... rackSizes) {
    return IntStream.range(0, rackSizes.length)
        .mapToObj(rack -> LongStream.rangeClosed(1, rackSizes[rack]).map(id -> id * 3 + rack))
        .map(diskIds -> diskIds.boxed().toList())
        .toList();
  }

  private static void assertBounds(RingMetrics metrics, int nodeCount) {
    assertThat(metrics.maxLoadRatio()).isLessThanOrEqualTo(1.25);
    assertThat(metrics.minLoadRatio()).isGreaterThan(0.5);
    assertThat(metrics.maxCoReplicas()).isLessThanOrEqualTo(32);
    assertThat(metrics.rangeCount()).isLessThanOrEqualTo(TokenAllocator.getMaxRanges(nodeCount));
  }

  private ChurnDriver createDriver(int rackSize) {
    List<Integer> rackSizes = List.of(rackSize, rackSize, rackSize);
    return new ChurnDriver(
        SEED, rackSizes, TokenAllocator::allocate, TokenAllocator::reallocate, steps::add);
  }

  private void assertStepsMeetBoundsAndMoveLittle() {
    assertThat(steps).isNotEmpty();
    for (Step step : steps) {
      assertBounds(step.metrics(), step.nodeCount());
      assertThat(step.movedCount() / step.idealCount()).isLessThan(3);
    }
    double idealCount = steps.stream().mapToDouble(Step::idealCount).sum();
    assertThat(steps.stream().mapToDouble(Step::movedCount).sum()).isLessThan(1.05 * idealCount);
    assertThat(steps.stream().filter(step -> step.unchangedRackMovedCount() > 0).count())
        .isLessThanOrEqualTo(steps.size() / 100);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 1, 2", "100, 4, 400, 8", "100, 1, 100, 2"})
  void alignsTokensOfEqualRacks(
      int rackSize, int tokensPerNode, int replicaSetCount, int maxCoReplicas) {
    List<List<Long>> nodes = createNodes(rackSize, rackSize, rackSize);
    RingMetrics metrics = RingMetrics.measure(TokenAllocator.allocate(nodes, tokensPerNode), nodes);
    assertThat(metrics.replicaSetCount()).isEqualTo(replicaSetCount);
    assertThat(metrics.maxCoReplicas()).isEqualTo(maxCoReplicas);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 333})
  void keepsTwoCoReplicasWhenEachRackGainsANode(int rackSize) {
    ChurnDriver sequential = createDriver(rackSize);
    ChurnDriver simultaneous = createDriver(rackSize);
    for (int size = rackSize + 1; size <= rackSize + 20; size++) {
      sequential.growRacksInTurn(1, 1);
      simultaneous.resizeAtOnce(List.of(size, size, size), 0);
      assertThat(sequential.measureRing().maxCoReplicas()).isEqualTo(2);
      assertThat(simultaneous.measureRing().maxCoReplicas()).isEqualTo(2);
    }
    assertStepsMeetBoundsAndMoveLittle();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10, 100})
  void spreadsAnEvictedNodeAndRestoresAlignmentWhenItRejoins(int rackSize) {
    ChurnDriver driver = createDriver(rackSize);
    driver.evictAndRejoin(20);
    assertThat(steps).allMatch(step -> step.metrics().maxLoadRatio() <= 1.15);
    assertThat(driver.measureRing().maxCoReplicas()).isEqualTo(2);
    assertThat(driver.measureRing().rangeCount()).isEqualTo(rackSize);
  }

  @Test
  void changesAStoredRingOfFourTokensPerNodeIncrementally() {
    var driver =
        new ChurnDriver(
            SEED,
            List.of(30, 30, 30),
            nodes -> TokenAllocator.allocate(nodes, 4),
            TokenAllocator::reallocate,
            steps::add);
    driver.growRacksInTurn(10, 1);
    driver.churn(50, RemovalPolicy.RANDOM);
    driver.resize(30, RemovalPolicy.RANDOM);
    assertStepsMeetBoundsAndMoveLittle();
  }

  @Test
  void balancesFreshRingOfEveryRackSizeAndKeepsItWithoutChanges() {
    SplittableRandom random = new SplittableRandom(SEED);
    for (int size = 1; size <= 500; size++) {
      int smallSize = (size + 1) / 2;
      int middleSize = random.nextInt(smallSize, size + 1);
      List<List<Long>> nodes = createNodes(size, smallSize, middleSize);
      long[][] owners = TokenAllocator.allocate(nodes);
      RingMetrics metrics = RingMetrics.measure(owners, nodes);
      assertThat(metrics.maxLoadRatio()).isLessThanOrEqualTo(1.05);
      assertBounds(metrics, size + smallSize + middleSize);
      assertThat(Arrays.deepEquals(TokenAllocator.reallocate(owners, nodes), owners)).isTrue();
    }
  }

  @Test
  void growsToThousandNodesAndShrinksBack() {
    ChurnDriver driver = createDriver(1);
    driver.resize(1_000, RemovalPolicy.RANDOM);
    driver.churn(100, RemovalPolicy.RANDOM);
    driver.resize(3, RemovalPolicy.RANDOM);
    assertStepsMeetBoundsAndMoveLittle();
    assertThat(driver.measureRing().rangeCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(RemovalPolicy.class)
  void meetsBoundsUnderAdversarialChurn(RemovalPolicy removalPolicy) {
    ChurnDriver driver = createDriver(20);
    driver.skewRacks(removalPolicy);
    driver.churn(150, removalPolicy);
    driver.resize(9, removalPolicy);
    driver.churn(50, removalPolicy);
    driver.skewRacks(removalPolicy);
    assertStepsMeetBoundsAndMoveLittle();
  }

  @Test
  void meetsBoundsAfterManyChangesAtOnce() {
    SplittableRandom random = new SplittableRandom(SEED);
    ChurnDriver driver = createDriver(100);
    for (int index = 0; index < 100; index++) {
      int smallSize = (int) Math.pow(200, random.nextDouble());
      List<Integer> rackSizes = random.ints(3, smallSize, 2 * smallSize + 1).boxed().toList();
      driver.resizeAtOnce(rackSizes, random.nextInt(smallSize + 1));
    }
    steps.forEach(step -> assertBounds(step.metrics(), step.nodeCount()));
  }

  @Test
  void balancesRacksOfVeryDifferentSizes() {
    ChurnDriver driver = createDriver(100);
    driver.resizeAtOnce(List.of(100, 1, 100), 0);
    driver.resizeAtOnce(List.of(600, 2, 10), 1);
    driver.resizeAtOnce(List.of(50, 50, 50), 0);
    assertThat(steps).allMatch(step -> step.metrics().maxLoadRatio() <= 1.25);
    assertThat(steps.getFirst().unchangedRackMovedCount()).isZero();
    assertBounds(driver.measureRing(), 150);
  }

  @Test
  void mergesRangesOfFragmentedRingDeterministically() {
    List<List<Long>> nodes = createNodes(40, 40, 40);
    SplittableRandom random = new SplittableRandom(SEED);
    long[][] owners = new long[3][Partitions.COUNT];
    for (int rack = 0; rack < 3; rack++) {
      for (int first = 0; first < Partitions.COUNT; first += 16) {
        Arrays.fill(owners[rack], first, first + 16, nodes.get(rack).get(random.nextInt(40)));
      }
    }
    int inputHash = Arrays.deepHashCode(owners);
    assertThat(RingMetrics.measure(owners, nodes).maxCoReplicas()).isGreaterThan(32);

    long[][] newOwners = TokenAllocator.reallocate(owners, nodes);
    assertBounds(RingMetrics.measure(newOwners, nodes), 120);
    assertThat(Arrays.deepHashCode(owners)).isEqualTo(inputHash);
    assertThat(Arrays.deepEquals(TokenAllocator.reallocate(owners, nodes), newOwners)).isTrue();
    assertThat(IntStream.range(0, Partitions.COUNT).filter(i -> owners[0][i] == newOwners[0][i]))
        .hasSizeGreaterThan(Partitions.COUNT / 3);
  }

  @Test
  void keepsThePartitionsOfPinnedNodesAndRestoresTheBoundsAfterwards() {
    SplittableRandom random = new SplittableRandom(SEED);
    for (int ringIndex = 0; ringIndex < 20; ringIndex++) {
      int size = random.nextInt(6, 60);
      List<List<Long>> nodes = new ArrayList<>(createNodes(size, size, size));
      long[][] owners = TokenAllocator.allocate(nodes, random.nextInt(1, 5));
      for (int step = 0; step < 9; step++) {
        List<Long> remaining = new ArrayList<>(nodes.get(step % 3));
        remaining.remove(random.nextInt(remaining.size()));
        nodes.set(step % 3, remaining);
        double pinnedFraction = random.nextDouble();
        Set<Long> pinned =
            nodes.stream()
                .flatMap(rackNodes -> rackNodes.stream().skip(1))
                .filter(_ -> random.nextDouble() < pinnedFraction)
                .collect(Collectors.toSet());
        long[][] oldOwners = owners;
        owners = TokenAllocator.reallocate(oldOwners, nodes, pinned);
        for (int rack = 0; rack < 3; rack++) {
          assertThat(nodes.get(rack))
              .containsAll(LongStream.of(owners[rack]).distinct().boxed().toList());
          assertThat(retainOwners(owners[rack], pinned))
              .isEqualTo(retainOwners(oldOwners[rack], pinned));
        }
      }
      assertBounds(
          RingMetrics.measure(TokenAllocator.reallocate(owners, nodes), nodes), 3 * size - 9);
    }
  }

  private static long[] retainOwners(long[] owners, Set<Long> diskIds) {
    return LongStream.of(owners).map(diskId -> diskIds.contains(diskId) ? diskId : 0).toArray();
  }

  @Test
  void rejectsEmptyRackAndRepeatedDisk() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TokenAllocator.allocate(createNodes(2, 0, 2)))
        .withMessageContaining("[2, 0, 2]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TokenAllocator.allocate(List.of(List.of(7L), List.of(8L), List.of(7L))))
        .withMessageContaining("diskId=7");
  }
}
