package io.lumen.peer;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Positions;
import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import io.lumen.storage.RecordStore;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this home has sealed for a reset of release 0.3.0. They are stored in the metadata.
 * A seal ends when the home stores a later generation of its key.
 *
 * <p>Invariants: until then, the home votes for no version above {@link Seal#sealedVersion}, so a
 * sealed quorum knows every version of the generation that is ever acknowledged or read. Seals are
 * not copied in a ring change, so a sealed home is no source for one.
 */
public final class Seals {
  private static final String METADATA_KEY = "seals";

  private final RecordStore store;
  private final Map<ByteBuffer, Seal> sealsByKey = new LinkedHashMap<>();
  private final RecordBatch lookupBatch = new RecordBatch();
  private @Nullable Ring ring;

  Seals(RecordStore store) {
    this.store = store;
    byte[] stored = store.getMetadata(METADATA_KEY);
    for (var source = new ByteSource(stored == null ? new byte[0] : stored);
        source.hasRemaining(); ) {
      Seal seal = Seal.decode(source);
      sealsByKey.put(sliceKey(seal), seal);
    }
  }

  /** Returns the key of a record as a map key that shares the record's buffer. */
  public static ByteBuffer sliceKey(ByteBuffer buffer, int offset) {
    return buffer.slice(offset + Records.HEADER_BYTES, Records.getKeyLength(buffer, offset));
  }

  private static ByteBuffer sliceKey(Seal seal) {
    return sliceKey(seal.getRequest().marker(), 0);
  }

  public boolean isEmpty() {
    return sealsByKey.isEmpty();
  }

  /** Returns the seals, of which some may have ended. */
  public List<Seal> listSeals() {
    return List.copyOf(sealsByKey.values());
  }

  /** Returns the seal of a record's key, or null. It removes one that has ended. */
  public @Nullable Seal findSeal(ByteBuffer buffer, int offset) {
    Seal seal = sealsByKey.get(sliceKey(buffer, offset));
    if (seal == null || !hasEnded(seal)) {
      return seal;
    }
    sealsByKey.remove(sliceKey(seal));
    storeSeals();
    return null;
  }

  /** Adds or replaces a seal, which the next commit makes durable. */
  public void putSeal(Seal seal) {
    sealsByKey.put(sliceKey(seal), seal);
    storeSeals();
  }

  /** Returns a copy of the stored record with the key of {@code marker}, or an absent one. */
  public ByteBuffer copyStoredRecord(ByteBuffer marker) {
    lookupBatch.wrapPrefix(marker, 0, Records.getSize(marker, 0), Records.ABSENT);
    var record = new ByteSink();
    store.lookUp(
        lookupBatch,
        (index, buffer, offset, commit) -> {
          if (buffer == null) {
            Records.appendAbsent(record, marker, 0);
          } else {
            Records.appendCopy(record, buffer, offset);
          }
        });
    return record.toBuffer();
  }

  /** Sets the bit of each record of a write on which this home must not vote. */
  public void markBlockedWrites(RecordBatch batch, BitSet blockedIndexes) {
    for (int index = 0; !sealsByKey.isEmpty() && index < batch.getCount(); index++) {
      int offset = batch.getOffset(index);
      Seal seal = findSeal(batch.getBuffer(), offset);
      if (seal != null && isBlocked(seal, KeyVersion.fromRecord(batch.getBuffer(), offset))) {
        blockedIndexes.set(index);
      }
    }
  }

  /** Removes the seals that a stored batch has ended. */
  public void removeEndedSeals(RecordBatch batch) {
    for (int index = 0; !sealsByKey.isEmpty() && index < batch.getCount(); index++) {
      findSeal(batch.getBuffer(), batch.getOffset(index));
    }
  }

  /** Returns the indexes of the keys of a read on which this home must not vote. */
  public BitSet findBlockedReads(RecordBatch keys) {
    var blockedIndexes = new BitSet();
    for (int index = 0; !sealsByKey.isEmpty() && index < keys.getCount(); index++) {
      blockedIndexes.set(index, blocksRead(keys, index));
    }
    return blockedIndexes;
  }

  /**
   * Returns whether repair or a copy has raised the key at {@code index} above its sealed version.
   */
  private boolean blocksRead(RecordBatch keys, int index) {
    Seal seal = findSeal(keys.getBuffer(), keys.getOffset(index));
    return seal != null && isBlocked(seal, readStoredVersion(seal));
  }

  /** As {@link #blocksRead}, for the keys of an interval. */
  public boolean blocksListing(long from, long to) {
    return streamSeals(from, to).anyMatch(seal -> isBlocked(seal, readStoredVersion(seal)));
  }

  /** Returns whether a new home must wait before it copies an interval from this one. */
  public boolean blocksCopy(long from, long to) {
    return streamSeals(from, to)
        .anyMatch(seal -> !hasEnded(seal) && (ring == null || !isQuorumLost(seal, ring)));
  }

  /**
   * Removes the seals of partitions that this node has left, and of those whose quorum a completed
   * recovery has given up. During that recovery they block no copy, but must stay: after an abort,
   * the other homes can return with their votes. A copy keeps the seals of its original for as long
   * as it can declare a move.
   */
  public void onRingChanged(Ring nextRing) {
    Ring previousRing = ring;
    ring = nextRing;
    int previousCount = sealsByKey.size();
    long diskId = store.findOriginalDiskId().orElse(store.getDiskId());
    sealsByKey.values().removeIf(seal -> getReplicaSet(seal, nextRing).findHome(diskId) < 0);
    if (previousRing != null && nextRing.hasRecoveredSince(previousRing.getEpoch())) {
      sealsByKey.values().removeIf(seal -> isQuorumLost(seal, previousRing));
    }
    if (sealsByKey.size() < previousCount) {
      storeSeals();
    }
  }

  /** Removes the seals that a copy has kept for its original. */
  void removeAllSeals() {
    if (!sealsByKey.isEmpty()) {
      sealsByKey.clear();
      storeSeals();
    }
  }

  private static ReplicaSet getReplicaSet(Seal seal, Ring ring) {
    return ring.getReplicaSet(seal.getRequest().computePartition());
  }

  private static boolean isQuorumLost(Seal seal, Ring ring) {
    long remainingCount =
        getReplicaSet(seal, ring).homes().stream()
            .limit(Ring.RACK_COUNT)
            .filter(home -> home.transition() != Member.Transition.LOST)
            .count();
    return remainingCount < ReplicaSet.QUORUM_SIZE;
  }

  private Stream<Seal> streamSeals(long from, long to) {
    return sealsByKey.values().stream()
        .filter(
            seal -> {
              long position =
                  Positions.compute(
                      seal.getRequest().computePartition(),
                      Records.hashKey(seal.getRequest().marker(), 0));
              return position >= from && position < to;
            });
  }

  private static boolean isBlocked(Seal seal, KeyVersion version) {
    return version.generation() <= seal.getRequest().getGeneration()
        && version.compareTo(seal.sealedVersion()) > 0;
  }

  private boolean hasEnded(Seal seal) {
    return readStoredVersion(seal).generation() > seal.getRequest().getGeneration();
  }

  private KeyVersion readStoredVersion(Seal seal) {
    return KeyVersion.fromRecord(copyStoredRecord(seal.getRequest().marker()), 0);
  }

  private void storeSeals() {
    var sink = new ByteSink();
    sealsByKey.values().forEach(seal -> seal.encode(sink));
    store.putMetadata(METADATA_KEY, sink.toArray());
  }
}
