package io.lumen.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final int CHUNK_BYTES = 256;
  private static final int CHUNKS_PER_PAGE = 16;

  /** A record that moved there behind the compactor's sweep would keep the page for good. */
  @Test
  void reusesNoChunkOfAnEvacuatingPage() {
    var allocator = new SlabAllocator(Memory.HEAP, CHUNKS_PER_PAGE * CHUNK_BYTES);
    long[] addresses =
        LongStream.generate(() -> allocator.allocate(CHUNK_BYTES))
            .limit(32 * CHUNKS_PER_PAGE)
            .toArray();
    for (int index = 0; index < addresses.length; index++) {
      if (index % 8 != 0) {
        allocator.free(addresses[index]);
      }
    }
    assertThat(allocator.startEvacuation()).isTrue();
    long sparseBytes = allocator.getMemoryBytes();
    var cache = new ChunkCache(allocator);

    for (int index = 0; index < addresses.length; index += 8) {
      cache.free(addresses[index]);
      assertThat(allocator.isEvacuating(cache.allocate(CHUNK_BYTES))).isFalse();
    }
    cache.releaseChunks();

    assertThat(allocator.getMemoryBytes()).isLessThan(sparseBytes / 2);
  }
}
