package io.lumen.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  @Test
  void threadDoesNotWaitForAPreemptedLockHolder() {
    BufferPool.LOCK.lock();
    try {
      assertThat(
              CompletableFuture.runAsync(
                  () -> BufferPool.recycle(BufferPool.take(BufferPool.MIN_CAPACITY))))
          .succeedsWithin(Duration.ofSeconds(30));
    } finally {
      BufferPool.LOCK.unlock();
    }
  }

  @Test
  void reusesBuffersUpToItsLimit() {
    int capacity = 1 << 20;
    int maxSpareCount = BufferPool.MAX_SPARE_BYTES / capacity;
    Set<ByteBuffer> recycled = Collections.newSetFromMap(new IdentityHashMap<>());
    while (recycled.size() < 2 * maxSpareCount) {
      recycled.add(BufferPool.take(capacity));
    }
    recycled.forEach(BufferPool::recycle);

    long reusedCount =
        Stream.generate(() -> BufferPool.take(capacity - 1))
            .limit(recycled.size())
            .filter(recycled::contains)
            .count();

    assertThat(reusedCount).isBetween(1L, (long) maxSpareCount);
  }

  @Test
  void pooledSinksNeverShareMemory() {
    var random = new Random(1);
    List<ByteSink> sinks = Stream.generate(() -> new ByteSink(0, true)).limit(8).toList();
    for (int step = 0; step < 2000; step++) {
      int sinkIndex = random.nextInt(sinks.size());
      ByteSink sink = sinks.get(sinkIndex);
      for (int count = random.nextInt(1000); count > 0; count--) {
        sink.putByte(sinkIndex);
      }
      if (random.nextInt(8) == 0) {
        byte[] expected = new byte[sink.getSize()];
        Arrays.fill(expected, (byte) sinkIndex);
        assertThat(sink.toArray()).isEqualTo(expected);
        sink.release();
      }
    }
  }
}
