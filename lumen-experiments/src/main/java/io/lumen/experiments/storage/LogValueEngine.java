package io.lumen.experiments.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.Disk;
import io.lumen.storage.LookupVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.zip.CRC32C;

/**
 * Keeps only key hash, sequence and log position in memory, and reads values from a circular log.
 * It lost: see journal/decisions/storage-engine.md.
 *
 * <p>It omits work that a real store needs, which favours it: it trusts the 64-bit key hash, keeps
 * no digests, never grows and cannot recover.
 */
final class LogValueEngine implements Engine {
  private static final int CHUNK_BYTES = 8 << 20;
  private static final int SLOT_LONGS = 3;
  private static final int SEQUENCE = 1;
  private static final int POSITION = 2;

  private record Commit(long position, int recordBytes) {}

  private final FileChannel file;
  private final boolean isDirect;
  private final long capacityBytes;
  private final long[] slots;
  private final int slotBits;
  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private final ByteBuffer openBuffer = allocateAligned();
  private final ByteBuffer cleaningBuffer = allocateAligned();
  private final ByteBuffer readBuffer = allocateAligned();
  private final RecordBatch cleaningBatch = new RecordBatch();
  private final CRC32C checksum = new CRC32C();
  private long endPosition;

  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  LogValueEngine(Path directory, int keyCount, int recordBytes, boolean isDirect)
      throws IOException {
    this.isDirect = isDirect;
    Path path = directory.resolve("values.log");
    file =
        isDirect
            ? FileChannel.open(path, CREATE, READ, WRITE, ExtendedOpenOption.DIRECT)
            : FileChannel.open(path, CREATE, READ, WRITE);
    capacityBytes = (2L * keyCount * recordBytes / CHUNK_BYTES + 8) * CHUNK_BYTES;
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(keyCount / 3 * 4);
    slots = new long[SLOT_LONGS << slotBits];
  }

  @Override
  public void write(RecordBatch batch) throws IOException {
    prefetch(batch);
    for (int i = 0; i < batch.getCount(); i++) {
      int slot = findSlot(batch.getKeyHash(i));
      long sequence = Records.getSequence(batch.getBuffer(), batch.getOffset(i));
      if (slots[slot] == 0 || sequence > slots[slot + SEQUENCE]) {
        slots[slot] = batch.getKeyHash(i);
        slots[slot + SEQUENCE] = sequence;
        append(batch, i, slot);
      }
    }
    while (!commits.isEmpty()
        && endPosition + 4L * CHUNK_BYTES - commits.getFirst().position() > capacityBytes) {
      clean(commits.removeFirst());
    }
  }

  @Override
  public void lookUp(RecordBatch keys, LookupVisitor visitor) throws IOException {
    prefetch(keys);
    for (int i = 0; i < keys.getCount(); i++) {
      int slot = findSlot(keys.getKeyHash(i));
      long position = slots[slot + POSITION];
      if (slots[slot] == 0) {
        visitor.visit(i, null, 0, 0);
      } else if (position >= endPosition) {
        visitor.visit(i, openBuffer, (int) (position - endPosition), 0);
      } else {
        int offset = isDirect ? (int) (position % Disk.BLOCK_BYTES) : 0;
        int length = offset + Workload.RECORD_BYTES;
        read(readBuffer, position - offset, isDirect ? alignUp(length) : length);
        visitor.visit(i, readBuffer, offset, 0);
      }
    }
  }

  @Override
  public void commit() throws IOException {
    int recordBytes = openBuffer.position();
    checksum.update(openBuffer.slice(0, recordBytes));
    for (ByteBuffer view = openBuffer.slice(0, alignUp(recordBytes)); view.hasRemaining(); ) {
      file.write(view, endPosition % capacityBytes + view.position());
    }
    file.force(false);
    commits.addLast(new Commit(endPosition, recordBytes));
    endPosition += alignUp(recordBytes);
    if (endPosition % capacityBytes + CHUNK_BYTES > capacityBytes) {
      endPosition = Math.ceilDiv(endPosition, capacityBytes) * capacityBytes;
    }
    openBuffer.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void append(RecordBatch batch, int i, int slot) throws IOException {
    int size = batch.getOffset(i + 1) - batch.getOffset(i);
    if (size > openBuffer.remaining()) {
      commit();
    }
    int offset = openBuffer.position();
    slots[slot + POSITION] = endPosition + offset;
    openBuffer.put(offset, batch.getBuffer(), batch.getOffset(i), size).position(offset + size);
  }

  private void clean(Commit commit) throws IOException {
    read(cleaningBuffer, commit.position(), alignUp(commit.recordBytes()));
    for (int offset = 0; offset < commit.recordBytes(); ) {
      offset = cleaningBatch.wrapPrefix(cleaningBuffer, offset, commit.recordBytes(), 0);
      prefetch(cleaningBatch);
      for (int i = 0; i < cleaningBatch.getCount(); i++) {
        int slot = findSlot(cleaningBatch.getKeyHash(i));
        if (slots[slot + POSITION] == commit.position() + cleaningBatch.getOffset(i)) {
          append(cleaningBatch, i, slot);
        }
      }
    }
  }

  private void read(ByteBuffer target, long position, int length) throws IOException {
    if (file.read(target.clear().limit(length), position % capacityBytes) != length) {
      throw new IOException("Short read: position=%d, length=%d".formatted(position, length));
    }
  }

  private void prefetch(RecordBatch batch) {
    long sum = 0;
    for (int i = 0; i < batch.getCount(); i++) {
      sum += slots[getHomeSlot(batch.getKeyHash(i))];
    }
    prefetchSink = sum;
  }

  private int getHomeSlot(long keyHash) {
    return SLOT_LONGS * (int) (keyHash >>> (Long.SIZE - slotBits));
  }

  private int findSlot(long keyHash) {
    int slot = getHomeSlot(keyHash);
    while (slots[slot] != keyHash && slots[slot] != 0) {
      slot = slot + SLOT_LONGS == slots.length ? 0 : slot + SLOT_LONGS;
    }
    return slot;
  }

  private static int alignUp(int length) {
    return Math.ceilDiv(length, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
  }

  private static ByteBuffer allocateAligned() {
    return ByteBuffer.allocateDirect(CHUNK_BYTES + Disk.BLOCK_BYTES)
        .alignedSlice(Disk.BLOCK_BYTES)
        .slice(0, CHUNK_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN);
  }
}
