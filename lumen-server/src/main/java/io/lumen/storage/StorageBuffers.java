package io.lumen.storage;

/** The sizes of a store's native buffers, for the resource plan. */
public final class StorageBuffers {
  /** The found records and the copied input of each thread that accesses the table. */
  public static final int THREAD_BYTES =
      RecordGroup.MAX_FOUND_BYTES + ParallelCopier.MAX_INPUT_BYTES;

  /** The log's extents that a replay holds, besides one commit. */
  public static final int REPLAY_BYTES =
      (1 + LogWindow.MAX_EXTENTS_AHEAD) * LogWindow.MAX_EXTENT_BYTES;

  private StorageBuffers() {}
}
