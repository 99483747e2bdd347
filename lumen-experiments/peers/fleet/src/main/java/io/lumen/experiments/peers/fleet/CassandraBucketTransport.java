package io.lumen.experiments.peers.fleet;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.metadata.token.TokenRange;
import io.lumen.protocol.Partitions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Cassandra's best case: meters are hashed into a few wide partitions, spread evenly over the ring.
 * A batch of writes is then one mutation, and a batch of reads is one query.
 */
final class CassandraBucketTransport extends CassandraTransport {
  private final PreparedStatement update;
  private final PreparedStatement select;
  private final List<BatchQueue> writeQueues = new ArrayList<>();
  private final List<BatchQueue> readQueues = new ArrayList<>();

  CassandraBucketTransport(
      String host, Duration speculationDelay, int bucketCount, BatchQueue.Options options) {
    super(host, speculationDelay);
    String table = "grid.buckets_" + bucketCount;
    createTable(table + " (bucket int, meter blob, payload blob, PRIMARY KEY (bucket, meter))");
    update =
        session.prepare(
            "UPDATE "
                + table
                + " USING TIMESTAMP ? SET payload = ? WHERE bucket = ? AND meter = ?");
    select =
        session.prepare("SELECT meter, payload FROM " + table + " WHERE bucket = ? AND meter IN ?");
    TokenMap tokens = session.getMetadata().getTokenMap().orElseThrow();
    List<TokenRange> ranges = tokens.getTokenRanges().stream().sorted().toList();
    int candidate = 0;
    for (int index = 0; index < bucketCount; index++) {
      TokenRange range = ranges.get(index * ranges.size() / bucketCount);
      while (!range.contains(
          tokens.newToken(ByteBuffer.allocate(Integer.BYTES).putInt(0, candidate)))) {
        candidate++;
      }
      int bucket = candidate++;
      writeQueues.add(new BatchQueue(options, batch -> writeBatch(bucket, batch)));
      readQueues.add(new BatchQueue(options, batch -> readBatch(bucket, batch)));
    }
  }

  @Override
  void sendRequest(Request request) {
    List<BatchQueue> queues = request.isWrite() ? writeQueues : readQueues;
    int index = Partitions.compute(request.key()) * queues.size() / Partitions.COUNT;
    queues.get(index).addRequest(request);
  }

  private void writeBatch(int bucket, List<Request> batch) {
    BatchStatementBuilder statement = BatchStatement.builder(BatchType.UNLOGGED);
    for (Request request : batch) {
      ByteBuffer payload = ByteBuffer.wrap(request.payload());
      statement.addStatement(
          update.bind(request.getSequence(), payload, bucket, ByteBuffer.wrap(request.key())));
    }
    session.execute(statement.build());
    batch.forEach(request -> request.result().complete(null));
  }

  private void readBatch(int bucket, List<Request> batch) {
    List<ByteBuffer> keys =
        batch.stream().map(Request::key).map(ByteBuffer::wrap).distinct().toList();
    Map<ByteBuffer, byte[]> payloadByKey = new HashMap<>();
    for (Row row : session.execute(select.bind(bucket, keys))) {
      payloadByKey.put(row.getByteBuffer("meter"), getPayload(row));
    }
    for (Request request : batch) {
      request.result().complete(payloadByKey.get(ByteBuffer.wrap(request.key())));
    }
  }
}
