package io.lumen.storage;

/** Allocates and frees the chunks of a {@link SlabAllocator}. */
interface ChunkSource {
  /** Returns the address of a chunk with arbitrary content. */
  long allocate(int sizeBytes);

  void free(long address);
}
