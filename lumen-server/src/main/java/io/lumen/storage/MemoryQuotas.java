package io.lumen.storage;

/**
 * The memory that a store may use besides its table and its commit buffers.
 *
 * @param spareBytes the memory that no other part needs, by which catch-ups, write-backs and
 *     erasure may further exceed the table's limit
 * @param spaceHeapBytes the limit on the heap of the {@link KeySpaces}' indexes
 * @param ringChangeHeapBytes the same limit for a new home's copy of closed cut-offs. The old homes
 *     can exceed {@code spaceHeapBytes}, because a replay ignores it
 * @param waitingHeapBytes the limit on the replies that wait for a commit
 */
public record MemoryQuotas(
    long spareBytes, long spaceHeapBytes, long ringChangeHeapBytes, int waitingHeapBytes) {
  /** Those of a machine with ample memory. */
  public static final MemoryQuotas MAX = new MemoryQuotas(1L << 40, 1L << 40, 1L << 40, 64 << 20);
}
