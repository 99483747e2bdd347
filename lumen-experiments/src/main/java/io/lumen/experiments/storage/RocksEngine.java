package io.lumen.experiments.storage;

import io.lumen.protocol.RecordBatch;
import io.lumen.protocol.Records;
import io.lumen.storage.LookupVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB with a block cache that holds all data. It lost: see journal/decisions/storage-engine.md.
 */
final class RocksEngine implements Engine {
  private final RocksDB database;
  private final WriteOptions writeOptions;
  private final boolean checksSequences;
  private final byte[] stored = new byte[Records.MAX_BYTES];
  private final ByteBuffer storedView = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);

  /** Without {@code checksSequences} it is a lower bound: a stale write would win. */
  RocksEngine(Path directory, boolean checksSequences) throws IOException {
    this.checksSequences = checksSequences;
    RocksDB.loadLibrary();
    writeOptions = new WriteOptions();
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(2L << 30))
            .setFilterPolicy(new BloomFilter(10));
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(128 << 20)
            .setMaxWriteBufferNumber(4)
            .setMaxBytesForLevelBase(1L << 30)
            .setMaxBackgroundJobs(4)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setTableFormatConfig(tables);
    try {
      database = RocksDB.open(options, directory.toString());
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void write(RecordBatch batch) throws IOException {
    ByteBuffer buffer = batch.getBuffer();
    try (WriteBatch writes = new WriteBatch()) {
      for (int i = 0; i < batch.getCount(); i++) {
        int offset = batch.getOffset(i);
        ByteBuffer old = checksSequences ? find(batch, i) : null;
        if (old == null || Records.compareVersions(buffer, offset, old, 0) > 0) {
          writes.put(
              buffer.slice(offset + Records.HEADER_BYTES, Records.getKeyLength(buffer, offset)),
              buffer.slice(offset, Records.getSize(buffer, offset)));
        }
      }
      database.write(writeOptions, writes);
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void lookUp(RecordBatch keys, LookupVisitor visitor) throws IOException {
    for (int i = 0; i < keys.getCount(); i++) {
      visitor.visit(i, find(keys, i), 0, 0);
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      database.syncWal();
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    database.close();
  }

  private @Nullable ByteBuffer find(RecordBatch batch, int i) throws IOException {
    try {
      byte[] key = Records.copyKey(batch.getBuffer(), batch.getOffset(i));
      return database.get(key, stored) == RocksDB.NOT_FOUND ? null : storedView;
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }
}
