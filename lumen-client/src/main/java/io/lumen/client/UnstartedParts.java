package io.lumen.client;

import static io.lumen.client.BatchKeyIndex.hashKey;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one worker's writes that its router does not have yet, and so cannot order. A part
 * is ready once its predecessor in its batch, and each earlier part with one of its keys, has been
 * removed. Keys are indexed, by their 64-bit hash, only if another write arrives. A large batch
 * brings its own index. Not thread-safe.
 */
final class UnstartedParts {
  /** Some records of a batch. */
  static final class Part {
    final int[] indexes;
    private final CompletableFuture<Boolean> removed = new CompletableFuture<>();
    private final Set<Part> predecessors = new HashSet<>();
    private long[] keyHashes = new long[0];

    /** Adds the predecessors in earlier large batches. It runs late, so that each task is short. */
    private Runnable predecessorLookup = () -> {};

    private Part(int[] indexes) {
      this.indexes = indexes;
    }

    CompletableFuture<Void> createReadyFuture() {
      predecessorLookup.run();
      predecessorLookup = () -> {};
      return CompletableFuture.allOf(
          predecessors.stream().map(part -> part.removed).toArray(CompletableFuture<?>[]::new));
    }
  }

  private record LargeBatch(BatchKeyIndex keyIndex, NavigableMap<Integer, Part> partsByFirstIndex) {
    /** Returns the last part with {@code keyHash}, unless it has been removed. */
    Optional<Part> findLastPart(long keyHash) {
      return findPart(keyIndex.findLastIndex(keyHash));
    }

    Optional<Part> findPart(int recordIndex) {
      return Optional.ofNullable(partsByFirstIndex.floorEntry(recordIndex))
          .map(Map.Entry::getValue)
          .filter(part -> !part.removed.isDone());
    }
  }

  private final List<LargeBatch> largeBatches = new ArrayList<>();
  private final Map<Part, RecordList> batchesByUnindexedPart = new LinkedHashMap<>();
  private LongObjectHashMap<Part> lastPartsByKeyHash = new LongObjectHashMap<>();

  List<Part> addParts(
      RecordList batch, @Nullable BatchKeyIndex keyIndex, List<int[]> indexesByPart) {
    boolean hasEarlierParts = !isEmpty();
    List<Part> parts = new ArrayList<>();
    for (int[] indexes : indexesByPart) {
      var part = new Part(indexes);
      if (!parts.isEmpty()) {
        part.predecessors.add(parts.get(parts.size() - 1));
      }
      parts.add(part);
    }
    if (keyIndex != null) {
      addLargeBatch(batch, keyIndex, parts);
    } else {
      parts.forEach(part -> batchesByUnindexedPart.put(part, batch));
      if (hasEarlierParts) {
        indexParts();
      }
    }
    return parts;
  }

  private void addLargeBatch(RecordList batch, BatchKeyIndex keyIndex, List<Part> parts) {
    indexParts();
    List<LargeBatch> earlierBatches = List.copyOf(largeBatches);
    var added = new LargeBatch(keyIndex, new TreeMap<>());
    for (Part part : parts) {
      added.partsByFirstIndex().put(part.indexes[0], part);
      part.predecessorLookup = () -> addPredecessors(part, batch, earlierBatches);
    }
    for (var entry : lastPartsByKeyHash.entries()) {
      added
          .findPart(keyIndex.findFirstIndex(entry.key()))
          .ifPresent(part -> part.predecessors.add(entry.value()));
    }
    largeBatches.add(added);
  }

  private static void addPredecessors(
      Part part, RecordList batch, List<LargeBatch> earlierBatches) {
    for (LargeBatch earlier : earlierBatches) {
      for (int index : part.indexes) {
        earlier.findLastPart(hashKey(batch, index)).ifPresent(part.predecessors::add);
      }
    }
  }

  boolean containsAnyKey(RecordList records) {
    if (isEmpty()) {
      return false;
    }
    indexParts();
    return IntStream.range(0, records.size())
        .anyMatch(index -> containsKey(hashKey(records, index)));
  }

  private boolean containsKey(long keyHash) {
    return lastPartsByKeyHash.containsKey(keyHash)
        || largeBatches.stream().anyMatch(batch -> batch.findLastPart(keyHash).isPresent());
  }

  /** Removes a ready part. A second call has no effect. */
  void removePart(Part part) {
    batchesByUnindexedPart.remove(part);
    largeBatches.removeIf(batch -> part.equals(batch.partsByFirstIndex().lastEntry().getValue()));
    for (long keyHash : part.keyHashes) {
      if (part.equals(lastPartsByKeyHash.get(keyHash))) {
        lastPartsByKeyHash.remove(keyHash);
      }
    }
    if (lastPartsByKeyHash.isEmpty()) {
      lastPartsByKeyHash = new LongObjectHashMap<>(); // The table never shrinks.
    }
    part.keyHashes = new long[0];
    part.predecessors.clear();
    part.removed.complete(true);
  }

  private boolean isEmpty() {
    return batchesByUnindexedPart.isEmpty()
        && lastPartsByKeyHash.isEmpty()
        && largeBatches.isEmpty();
  }

  private void indexParts() {
    batchesByUnindexedPart.forEach(this::indexPart);
    batchesByUnindexedPart.clear();
  }

  private void indexPart(Part part, RecordList batch) {
    addPredecessors(part, batch, largeBatches);
    part.keyHashes = Arrays.stream(part.indexes).mapToLong(it -> hashKey(batch, it)).toArray();
    for (long keyHash : part.keyHashes) {
      Part previous = lastPartsByKeyHash.put(keyHash, part);
      if (previous != null && !previous.equals(part)) {
        part.predecessors.add(previous);
      }
    }
  }
}
