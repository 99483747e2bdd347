package io.lumen.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@SuppressWarnings("FutureReturnValueIgnored") // An embedded channel closes at once.
class RecordGatewayTest {
  private static final int MIB = 1 << 20;
  private static final int LIMIT_BYTES = 16 * MIB;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final GatewayLimits limits =
      new GatewayLimits(LIMIT_BYTES, LIMIT_BYTES, LIMIT_BYTES, LIMIT_BYTES, 8 * MIB);
  private final RecordGateway gateway = new RecordGateway(new FakeBackend(), scheduler, limits);

  /** The owner of each read in flight, oldest first. */
  private final ArrayDeque<Reader> readsInFlight = new ArrayDeque<>();

  private IntSupplier setIndexes = () -> 0;

  /** A connection that starts reads of one size for as long as it may. */
  private final class Reader {
    final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    final RecordGateway.Account account = gateway.openAccount(channel, this::startReads);
    final int requestBytes;
    int remainingCount;
    long completedBytes;

    Reader(int requestBytes, int requestCount) {
      this.requestBytes = requestBytes;
      remainingCount = requestCount;
      startReads();
    }

    void startReads() {
      while (remainingCount > 0
          && channel.isOpen()
          && account.reads.tryAcquire(requestBytes, setIndexes.getAsInt())) {
        remainingCount--;
        readsInFlight.add(this);
      }
    }
  }

  private void completeOldestRead() {
    Reader reader = readsInFlight.remove();
    reader.completedBytes += reader.requestBytes;
    reader.account.reads.release(reader.requestBytes);
    reader.startReads();
    scheduler.runTasks();
  }

  private void advanceTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      scheduler.advanceTime(RecordGateway.TICK_NANOS);
    }
  }

  static IntStream provideSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("provideSeeds")
  void admitsEveryRequestWithinTheLimit(int seed) {
    var random = new Random(seed);
    var setRandom = new Random(seed);
    setIndexes = () -> setRandom.nextInt(1 + seed / 50 * 3);
    List<Reader> readers =
        Stream.generate(() -> new Reader(1 << random.nextInt(10, 26), random.nextInt(1, 40)))
            .limit(30)
            .toList();

    while (!readsInFlight.isEmpty()) {
      long largestBytes =
          readsInFlight.stream().mapToLong(it -> it.requestBytes).max().orElseThrow();
      assertThat(readsInFlight.stream().mapToLong(it -> it.requestBytes).sum())
          .isLessThanOrEqualTo(Math.max(LIMIT_BYTES, largestBytes + LIMIT_BYTES / 4));
      if (random.nextInt(100) == 0) {
        readers.get(random.nextInt(readers.size())).channel.close();
      }
      completeOldestRead();
    }

    assertThat(readers).allMatch(reader -> reader.remainingCount == 0 || !reader.channel.isOpen());
  }

  @Test
  void givesBusyConnectionsEqualShares() {
    List<Reader> readers =
        IntStream.of(4, 64, 64, 256, 512)
            .mapToObj(kib -> new Reader(kib << 10, Integer.MAX_VALUE))
            .toList();

    for (int count = 0; count < 100_000; count++) {
      completeOldestRead();
    }

    List<Long> completedBytes = readers.stream().map(reader -> reader.completedBytes).toList();
    assertThat((double) Collections.max(completedBytes))
        .isLessThan(1.3 * Collections.min(completedBytes));
  }

  @Test
  void admitsASmallRequestWhileBatchesWait() {
    Reader running = new Reader(12 * MIB, 1);
    Reader waiting = new Reader(MIB, 1);
    Reader small = new Reader(64 << 10, 1);

    assertThat(readsInFlight).containsExactly(running, small);
    assertThat(waiting.account.isWaiting()).isTrue();
  }

  @Test
  void evictsASlowReaderOnlyWhenAnotherConnectionWaits() {
    Reader slow = new Reader(1, 0);
    slow.account.setOutputBytes(11 * MIB, 0);
    advanceTicks(100);
    assertThat(slow.channel.isOpen()).isTrue();

    Reader waiting = new Reader(2 * MIB, 1);
    scheduler.runTasks();

    assertThat(slow.channel.isOpen()).isFalse();
    assertThat(readsInFlight).containsExactly(waiting);
    slow.account.setOutputBytes(12 * MIB, 0);
    assertThat(gateway.getBufferedByteCount()).isZero();
  }

  @Test
  void evictsNoReaderThatKeepsUpOrThatOnlyAPauseOfTheNodeDelayed() {
    Reader streaming = new Reader(1, 0);
    streaming.account.setOutputBytes(11 * MIB, 0);
    Reader waiting = new Reader(2 * MIB, 1);

    scheduler.advanceTime(TimeUnit.MINUTES.toNanos(1));
    for (long sentBytes = 0; sentBytes < 100 * MIB; sentBytes += 3 * MIB) {
      streaming.account.setOutputBytes(sentBytes + 11 * MIB, sentBytes);
      advanceTicks(1);
    }
    assertThat(streaming.channel.isOpen()).isTrue();

    advanceTicks(RecordGateway.SLOW_READER_TICKS + 1);
    assertThat(streaming.channel.isOpen()).isFalse();
    assertThat(readsInFlight).containsExactly(waiting);
  }

  @Test
  void evictsTheLargestAtOnceWhenUnreservedRepliesExceedTheLimit() {
    Reader largest = new Reader(1, 0);
    Reader other = new Reader(1, 0);

    largest.account.setOutputBytes(limits.getMaxUnsentBytes(), 0);
    other.account.setOutputBytes(1, 0);

    assertThat(largest.channel.isOpen()).isFalse();
    assertThat(other.channel.isOpen()).isTrue();
  }

  @Test
  void keepsTheReceiveBuffersOfPausedConnectionsWithinTheLimit() {
    List<Reader> readers = Stream.generate(() -> new Reader(1, 0)).limit(1_000).toList();

    for (int round = 0; round < 2; round++) {
      readers.forEach(reader -> reader.account.setReading(false));
      // Three quarters of 16 MiB, at 64 KiB each.
      assertThat(readers).filteredOn(reader -> reader.channel.isOpen()).hasSize(192);
      readers.forEach(reader -> reader.account.setReading(true));
    }
  }

  @Test
  void takesSocketBuffersFromTheSlowestReader() {
    List<Reader> readers = Stream.generate(() -> new Reader(1, 0)).limit(128).toList();
    for (Reader reader : readers.reversed()) {
      reader.account.setOutputBytes(RecordGateway.MAX_DEFERRED_REPLY_BYTES, 0);
      advanceTicks(1);
    }
    Reader paused = new Reader(1, 0);

    paused.account.setReading(false);

    assertThat(paused.channel.isOpen()).isTrue();
    assertThat(readers)
        .filteredOn(reader -> !reader.channel.isOpen())
        .containsExactly(readers.getLast());
  }

  @Test
  void smallRequestOfKnownSizePassesTheOverflowOfChunkedUploads() {
    new Reader(1, 0).account.setInputBytes(LIMIT_BYTES);
    for (int count = 0; count < 40; count++) {
      new Reader(1, 0).account.setInputBytes(MIB / 4);
    }
    RecordGateway.Account small = new Reader(1, 0).account;
    small.setInputBytes(8 << 10, 16 << 10);
    assertThat(small.requestRead()).isFalse();

    scheduler.runTasks();

    assertThat(small.requestRead()).isTrue();
  }

  @Test
  void cancelsAnExemptUploadThatStallsAfterItsFirstPacket() {
    new Reader(1, 0).account.setInputBytes(LIMIT_BYTES);
    Reader stalled = new Reader(1, 0);
    stalled.account.setUploadCanceller(stalled.channel::close);
    for (Reader reader : List.of(stalled, new Reader(1, 0), new Reader(1, 0))) {
      reader.account.setInputBytes(reader.equals(stalled) ? 2 << 10 : LIMIT_BYTES, 4 * MIB);
      assertThat(reader.account.requestRead()).isFalse();
    }
    scheduler.runTasks();
    stalled.account.setAwaitingInput(stalled.account.requestRead());

    advanceTicks((int) (TimeUnit.SECONDS.toNanos(3) / RecordGateway.TICK_NANOS));

    assertThat(stalled.channel.isOpen()).isFalse();
  }

  @Test
  void severalStalledUploadsDelayALargeBatchByTwoTicksInTotal() {
    new Reader(1, 0).account.setInputBytes(LIMIT_BYTES);
    List<Reader> stalled = Stream.generate(() -> new Reader(1, 0)).limit(40).toList();
    for (Reader reader : stalled) {
      reader.account.setUploadCanceller(reader.channel::close);
      reader.account.setInputBytes(2 << 10, 4 * MIB);
      assertThat(reader.account.requestRead()).isFalse();
    }
    RecordGateway.Account batch = new Reader(1, 0).account;
    batch.setInputBytes(LIMIT_BYTES, LIMIT_BYTES);

    int tickCount = 0;
    for (; tickCount < 1_000 && !batch.requestRead(); tickCount++) {
      advanceTicks(1);
      stalled.stream()
          .filter(reader -> reader.channel.isOpen())
          .forEach(reader -> reader.account.setAwaitingInput(reader.account.requestRead()));
    }

    assertThat(batch.requestRead()).isTrue();
    assertThat(tickCount).isEqualTo(2);
  }

  @Test
  void closesTheLargestWaiterWhenTheInputExceedsItsMaximum() {
    Reader smaller = new Reader(1, 0);
    Reader larger = new Reader(1, 0);
    Reader growing = new Reader(1, 0);
    smaller.account.setInputBytes(MIB);
    larger.account.setInputBytes(LIMIT_BYTES);
    assertThat(smaller.account.requestRead()).isFalse();
    assertThat(larger.account.requestRead()).isFalse();

    growing.account.setInputBytes(limits.getMaxTotalInputBytes() - LIMIT_BYTES);

    assertThat(larger.channel.isOpen()).isFalse();
    assertThat(gateway.getEvictionCount()).isOne();
  }

  @Test
  void closesAConnectionWhoseInputGrowsAlthoughItIsPaused() {
    Reader paused = new Reader(1, 0);
    paused.channel.config().setAutoRead(false);

    paused.account.setInputBytes(limits.getMaxInputBytes());
    assertThat(paused.channel.isOpen()).isTrue();
    paused.account.setInputBytes(limits.getMaxInputBytes() + MIB);

    assertThat(paused.channel.isOpen()).isFalse();
    assertThat(gateway.getBufferedByteCount()).isZero();
  }
}
