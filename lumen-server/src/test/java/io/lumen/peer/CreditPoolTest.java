package io.lumen.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.TrafficClass;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditPoolTest {
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(250);
  private static final long NANOS_PER_BYTE = 100;

  /** Each sender always uses its whole credit, and the first one has had the node to itself. */
  @ParameterizedTest
  @CsvSource({"2, 450", "8, 450", "200, 450", "1000, 1800"})
  void grantsDrainInBoundedTimeAndBecomeEqual(int senderCount, long maxDrainMillis) {
    var pool = new CreditPool(TrafficClass.REPLICA_WRITE, 32 << 20, 0);
    List<CreditPool.Account> accounts =
        Stream.generate(() -> pool.new Account(0)).limit(senderCount).toList();
    int[] creditBytes = new int[senderCount];
    Arrays.fill(creditBytes, TrafficClass.REPLICA_WRITE.getInitialCreditBytes());
    long nowNanos = 0;
    for (int round = 0; round < 80; round++) {
      for (int index = 0; index < (round < 40 ? 1 : senderCount); index++) {
        nowNanos += creditBytes[index] * NANOS_PER_BYTE;
        creditBytes[index] =
            accounts.get(index).grantCredit(creditBytes[index], 1, QUEUE_NANOS, nowNanos);
      }
    }

    var statistics = Arrays.stream(creditBytes).summaryStatistics();
    assertThat(NANOSECONDS.toMillis(statistics.getSum() * NANOS_PER_BYTE))
        .isBetween(200L, maxDrainMillis);
    assertThat((double) statistics.getMax()).isLessThan(1.15 * statistics.getMin());
  }

  @Test
  void coordinatorGetsTheSharesOfItsSendersBesideDirectClients() {
    var pool = new CreditPool(TrafficClass.REPLICA_READ, 32 << 20, 0);
    List<CreditPool.Account> clients =
        Stream.generate(() -> pool.new Account(0)).limit(60).toList();
    CreditPool.Account coordinator = pool.new Account(0);
    clients.forEach(client -> client.grantCredit(100, 1, QUEUE_NANOS, 0));

    int coordinatorBytes = coordinator.grantCredit(100, 6, QUEUE_NANOS, 0);
    int clientBytes = clients.getFirst().grantCredit(0, 1, QUEUE_NANOS, 0);

    assertThat(coordinatorBytes).isBetween(5 * clientBytes, 6 * clientBytes);
  }

  @ParameterizedTest
  @CsvSource({"0, 500, 250", "400, 2, 1450", "100, 100, 550"})
  void queueTimeGrowsWithCommitLatencyButNotWithCommitSize(
      long latencyMillis, long nanosPerByte, long expectedMillis) {
    var queueTime = new QueueTime();
    new SplittableRandom(1)
        .longs(100, 1000, 1_000_000)
        .forEach(
            size ->
                queueTime.recordCommit(
                    size, MILLISECONDS.toNanos(latencyMillis) + size * nanosPerByte));

    assertThat(NANOSECONDS.toMillis(queueTime.getNanos(TrafficClass.REPLICA_WRITE)))
        .isBetween(expectedMillis - 5, expectedMillis + 5);
  }
}
