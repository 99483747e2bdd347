package io.lumen.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long MIB = 1 << 20;

  private final Backlog backlog = new Backlog(32 * MIB, SECONDS.toNanos(6), 0);
  private final FakeQueue slowQueue = new FakeQueue(false, MIB);
  private long limitBytes = Long.MAX_VALUE;

  private record FakeQueue(boolean isFlowing, long bytesPerSecond) implements Backlog.Queue {
    @Override
    public boolean isFlowing(long nowNanos) {
      return isFlowing;
    }

    @Override
    public boolean isWaiting(long nowNanos) {
      return !isFlowing;
    }

    @Override
    public long predictAnsweredBytes(long durationNanos, long nowNanos) {
      return bytesPerSecond * durationNanos / SECONDS.toNanos(1);
    }
  }

  BacklogTest() {
    backlog.setLimitListener(byteCount -> limitBytes = byteCount);
    backlog.addQueue(slowQueue);
    backlog.recordCreditWait(0);
  }

  @Test
  void slowsProducersAndShedsNothingWhileNoQueueFlows() {
    backlog.addPendingBytes(30 * MIB);
    backlog.update(0);
    assertThat(limitBytes).isEqualTo(3 * MIB);
    assertThat(backlog.mustShed(slowQueue, 30 * MIB, 0)).isFalse();

    backlog.update(Backlog.RECENT_NANOS);
    assertThat(limitBytes).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void burstShedsNothingWhileMostQueuesWait() {
    backlog.addQueue(new FakeQueue(false, MIB));
    backlog.addQueue(new FakeQueue(true, MIB));
    backlog.addPendingBytes(32 * MIB);
    backlog.update(0);
    assertThat(limitBytes).isEqualTo(7 * MIB);
    assertThat(backlog.mustShed(slowQueue, 20 * MIB, 0)).isFalse();
  }

  @Test
  void queueWithExpiredWritesKeepsHalfOfItsRoutersShare() {
    backlog.addQueue(new FakeQueue(true, MIB));
    backlog.update(0);
    assertThat(backlog.mustShed(slowQueue, 7 * MIB, 0)).isFalse();

    backlog.setRouterCount(() -> 4);
    assertThat(backlog.mustShed(slowQueue, 7 * MIB, 0)).isTrue();
  }

  @Test
  void replacementLiftsTheLimitOfAFailedRouter() {
    backlog.update(0);
    new Backlog(32 * MIB, SECONDS.toNanos(6), 0)
        .setLimitListener(byteCount -> limitBytes = byteCount);
    assertThat(limitBytes).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void shedsOnlyWhatWouldExpireAndTakeTheMemoryOfAFlowingQueue() {
    backlog.addQueue(new FakeQueue(true, MIB));
    backlog.addPendingBytes(15 * MIB);
    backlog.update(0);
    assertThat(limitBytes).isEqualTo(Long.MAX_VALUE);
    assertThat(backlog.mustShed(slowQueue, 15 * MIB, 0)).isFalse();

    backlog.addPendingBytes(2 * MIB);
    assertThat(backlog.mustShed(slowQueue, 17 * MIB, 0)).isTrue();
    assertThat(backlog.mustShed(new FakeQueue(false, 10 * MIB), 17 * MIB, 0)).isFalse();
  }
}
