package io.lumen.simulation;

import static io.lumen.storage.Disk.BLOCK_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The durable and the unsynced blocks of one file. Blocks are immutable, so copies share them. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  private final byte[][] durableBlocks;
  private final Map<Integer, byte[]> unsyncedBlocks = new TreeMap<>();
  private final long sizeBytes;

  /**
   * The offset of a byte that reads wrongly until its block is rewritten. Copies lack the error.
   */
  private @Nullable Long latentErrorOffset;

  SimulatedFile(long sizeBytes) {
    this.sizeBytes = sizeBytes;
    durableBlocks = new byte[Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES))][];
    Arrays.fill(durableBlocks, ZERO_BLOCK);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a file with the durable content of the first {@code newSizeBytes}. */
  SimulatedFile copy(long newSizeBytes) {
    SimulatedFile copy = new SimulatedFile(newSizeBytes);
    System.arraycopy(durableBlocks, 0, copy.durableBlocks, 0, copy.durableBlocks.length);
    return copy;
  }

  /** Reads the latest content, synced or not, from a block boundary. */
  void read(long offset, ByteBuffer target) {
    int blockIndex = getFirstBlockIndex(offset, target);
    for (ByteBuffer view = target.slice(); view.hasRemaining(); blockIndex++) {
      byte[] block = unsyncedBlocks.getOrDefault(blockIndex, durableBlocks[blockIndex]);
      view.put(block, 0, Math.min(BLOCK_BYTES, view.remaining()));
    }
    if (latentErrorOffset != null
        && latentErrorOffset >= offset
        && latentErrorOffset < offset + target.remaining()) {
      int index = target.position() + (int) (latentErrorOffset - offset);
      target.put(index, (byte) (target.get(index) ^ 1));
    }
  }

  /** Writes whole blocks without syncing them. */
  void write(long offset, ByteBuffer data) {
    int blockIndex = getFirstBlockIndex(offset, data);
    for (ByteBuffer view = data.slice(); view.hasRemaining(); blockIndex++) {
      byte[] block = new byte[BLOCK_BYTES];
      view.get(block, 0, Math.min(BLOCK_BYTES, view.remaining()));
      unsyncedBlocks.put(blockIndex, block);
    }
  }

  /** Durably clears whole blocks. */
  void zeroRange(long offset, long lengthBytes) {
    int firstIndex = (int) (offset / BLOCK_BYTES);
    int endIndex = (int) ((offset + lengthBytes) / BLOCK_BYTES);
    Arrays.fill(durableBlocks, firstIndex, endIndex, ZERO_BLOCK);
    unsyncedBlocks.keySet().removeIf(index -> index >= firstIndex && index < endIndex);
  }

  boolean containsBytes(byte[] bytes) {
    return findBytes(bytes) >= 0;
  }

  /** Returns the first offset of {@code bytes}, or -1. */
  long findBytes(byte[] bytes) {
    byte[] content = new byte[(int) sizeBytes];
    read(0, ByteBuffer.wrap(content));
    return new String(content, ISO_8859_1).indexOf(new String(bytes, ISO_8859_1));
  }

  void sync() {
    if (latentErrorOffset != null
        && unsyncedBlocks.containsKey((int) (latentErrorOffset / BLOCK_BYTES))) {
      latentErrorOffset = null;
    }
    unsyncedBlocks.forEach((blockIndex, block) -> durableBlocks[blockIndex] = block);
    unsyncedBlocks.clear();
  }

  /** Persists each unsynced sector with the given probability, and may garble a torn block. */
  void loseUnsyncedWrites(RandomGenerator random, double survivalProbability) {
    unsyncedBlocks.forEach(
        (blockIndex, block) -> {
          byte[] merged = durableBlocks[blockIndex].clone();
          for (int offset = 0; offset < BLOCK_BYTES; offset += SECTOR_BYTES) {
            if (random.nextDouble() < survivalProbability) {
              System.arraycopy(block, offset, merged, offset, SECTOR_BYTES);
            }
          }
          if (survivalProbability > 0 && survivalProbability < 1 && random.nextInt(16) == 0) {
            random.nextBytes(merged);
          }
          durableBlocks[blockIndex] = merged;
        });
    unsyncedBlocks.clear();
  }

  void flipBit(long offset, int bitIndex) {
    int blockIndex = (int) (offset / BLOCK_BYTES);
    byte[] block = durableBlocks[blockIndex].clone();
    block[(int) (offset % BLOCK_BYTES)] ^= (byte) (1 << bitIndex);
    durableBlocks[blockIndex] = block;
  }

  void setLatentError(@Nullable Long offset) {
    latentErrorOffset = offset;
  }

  void persistLatentError() {
    if (latentErrorOffset != null) {
      flipBit(latentErrorOffset, 0);
      latentErrorOffset = null;
    }
  }

  /** Returns the offset of a random non-zero durable byte, or null if the attempt found none. */
  @Nullable Long findWrittenByte(RandomGenerator random) {
    if (sizeBytes == 0) {
      return null;
    }
    int blockIndex = random.nextInt(durableBlocks.length);
    for (int offset = random.nextInt(BLOCK_BYTES); offset > 0; offset /= 2) {
      if (durableBlocks[blockIndex][offset] != 0) {
        return (long) blockIndex * BLOCK_BYTES + offset;
      }
    }
    return null;
  }

  private int getFirstBlockIndex(long offset, ByteBuffer buffer) {
    Objects.checkFromIndexSize(offset, buffer.remaining(), sizeBytes);
    if (offset % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException("Unaligned access: offset=" + offset);
    }
    return (int) (offset / BLOCK_BYTES);
  }
}
