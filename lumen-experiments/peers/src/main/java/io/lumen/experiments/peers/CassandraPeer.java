package io.lumen.experiments.peers;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Cassandra's best case: each exchange writes one partition with one unlogged batch. The sequence
 * is the write timestamp, so an older record never wins. All workers share one instance.
 */
final class CassandraPeer implements Peer {
  private static final int PORT = 12_042;

  private final int partitionSize;
  private final CqlSession session;
  private final PreparedStatement insert;
  private final PreparedStatement select;

  CassandraPeer(int partitionSize) {
    this.partitionSize = partitionSize;
    session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress("127.0.0.1", PORT))
            .withLocalDatacenter("datacenter1")
            .withConfigLoader(
                DriverConfigLoader.programmaticBuilder()
                    .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                    .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMinutes(1))
                    .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 16_384)
                    .build())
            .build();
    session.execute(
        "CREATE KEYSPACE grid WITH replication ="
            + " {'class': 'SimpleStrategy', 'replication_factor': 3}");
    session.execute(
        """
        CREATE TABLE grid.readings (bucket int, meter text, record blob, PRIMARY KEY (bucket, meter))
        WITH compression = {'enabled': false} AND compaction = {'class': 'UnifiedCompactionStrategy'}
        """);
    insert = session.prepare("UPDATE grid.readings SET record = ? WHERE bucket = ? AND meter = ?");
    select = session.prepare("SELECT record FROM grid.readings WHERE bucket = ? AND meter = ?");
  }

  @Override
  public byte[][] exchange(int firstMeter, byte[][] records, int[] readMeters) {
    BatchStatementBuilder batch =
        BatchStatement.builder(BatchType.UNLOGGED)
            .setQueryTimestamp(MeterModel.getSequence(records[0]));
    for (int index = 0; index < records.length; index++) {
      String key = MeterModel.formatKey(firstMeter + index);
      batch.addStatement(
          insert.bind(ByteBuffer.wrap(records[index]), firstMeter / partitionSize, key));
    }
    CompletableFuture<?> write = session.executeAsync(batch.build()).toCompletableFuture();
    byte[][] answers = readMeters(readMeters, UnaryOperator.identity());
    write.join();
    return answers;
  }

  @Override
  public byte[][] readReplica(int nodeIndex, int[] meters) {
    Node node =
        session
            .getMetadata()
            .findNode(new InetSocketAddress("127.0.0." + (nodeIndex + 1), PORT))
            .orElseThrow();
    return readMeters(meters, read -> read.setNode(node).setConsistencyLevel(ConsistencyLevel.ONE));
  }

  @Override
  public void close() {
    session.close();
  }

  private byte[][] readMeters(int[] meters, UnaryOperator<BoundStatement> customizer) {
    List<CompletableFuture<AsyncResultSet>> reads =
        Arrays.stream(meters)
            .mapToObj(meter -> select.bind(meter / partitionSize, MeterModel.formatKey(meter)))
            .map(read -> session.executeAsync(customizer.apply(read)).toCompletableFuture())
            .toList();
    return reads.stream()
        .map(read -> read.join().one())
        .map(row -> row == null ? null : ByteUtils.getArray(row.getByteBuffer(0)))
        .toArray(byte[][]::new);
  }
}
