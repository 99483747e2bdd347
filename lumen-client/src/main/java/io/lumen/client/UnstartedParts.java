package io.lumen.client;

import io.lumen.protocol.Records;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The parts of one worker's writes that its router does not have yet, and so cannot order. A part
 * is ready once its predecessor in its batch, and each earlier part with one of its keys, has been
 * removed. Keys are indexed, by their 64-bit hash, only if another write arrives. Not thread-safe.
 */
final class UnstartedParts {
  /** Some records of a batch. */
  static final class Part {
    final int[] indexes;
    private final CompletableFuture<Boolean> removed = new CompletableFuture<>();
    private final Set<Part> predecessors = new HashSet<>();
    private long[] keyHashes = new long[0];

    private Part(int[] indexes) {
      this.indexes = indexes;
    }

    CompletableFuture<Void> createReadyFuture() {
      return CompletableFuture.allOf(
          predecessors.stream().map(part -> part.removed).toArray(CompletableFuture<?>[]::new));
    }
  }

  private final Map<Part, RecordList> batchesByUnindexedPart = new LinkedHashMap<>();
  private LongObjectHashMap<Part> lastPartsByKeyHash = new LongObjectHashMap<>();

  List<Part> addParts(RecordList batch, List<int[]> indexesByPart) {
    boolean hasEarlierParts = !isEmpty();
    List<Part> parts = new ArrayList<>();
    for (int[] indexes : indexesByPart) {
      var part = new Part(indexes);
      if (!parts.isEmpty()) {
        part.predecessors.add(parts.get(parts.size() - 1));
      }
      parts.add(part);
      batchesByUnindexedPart.put(part, batch);
    }
    if (hasEarlierParts) {
      indexParts();
    }
    return parts;
  }

  boolean containsAnyKey(RecordList records) {
    if (isEmpty()) {
      return false;
    }
    indexParts();
    return IntStream.range(0, records.size())
        .anyMatch(index -> lastPartsByKeyHash.containsKey(hashKey(records, index)));
  }

  /** Removes a ready part. A second call has no effect. */
  void removePart(Part part) {
    batchesByUnindexedPart.remove(part);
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
    return batchesByUnindexedPart.isEmpty() && lastPartsByKeyHash.isEmpty();
  }

  private void indexParts() {
    batchesByUnindexedPart.forEach(this::indexPart);
    batchesByUnindexedPart.clear();
  }

  private void indexPart(Part part, RecordList batch) {
    part.keyHashes = Arrays.stream(part.indexes).mapToLong(it -> hashKey(batch, it)).toArray();
    for (long keyHash : part.keyHashes) {
      Part previous = lastPartsByKeyHash.put(keyHash, part);
      if (previous != null && !previous.equals(part)) {
        part.predecessors.add(previous);
      }
    }
  }

  private static long hashKey(RecordList records, int index) {
    return Records.hashKey(records.getBuffer(), records.getOffset(index));
  }
}
