package io.lumen.experiments.peers.fleet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLParameters;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.JedisPoolConfig;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.util.JedisClusterCRC16;
import redis.clients.jedis.util.KeyValue;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Sends pipelines to each slot's primary. A pipeline of writes ends with WAITAOF for 2 of 3 copies;
 * reads have their own pipelines, so they do not wait for it. The slot map is read once, because a
 * pause of 2 s causes no failover.
 */
@SuppressWarnings("deprecation") // JedisPool and CLUSTER SLOTS: WAITAOF needs a known connection.
final class ValkeyTransport extends PeerTransport {
  private static final int PORT = 12_100;
  private static final int TIMEOUT_MILLIS = (int) TIMEOUT.toMillis();

  /** All servers share one certificate, so its signature is verified and its name is not. */
  private static final JedisClientConfig CLIENT_CONFIG =
      DefaultJedisClientConfig.builder()
          .timeoutMillis(TIMEOUT_MILLIS)
          .ssl(true)
          .sslParameters(new SSLParameters())
          .build();

  private record Shard(BatchQueue writes, BatchQueue reads) {}

  private final Shard[] shardBySlot = new Shard[Protocol.CLUSTER_HASHSLOTS];
  private final List<JedisPool> pools = new ArrayList<>();

  ValkeyTransport(String host, BatchQueue.Options options) {
    try (var seed = new Jedis(host, PORT, CLIENT_CONFIG)) {
      String clusterInfo = seed.clusterInfo();
      if (!clusterInfo.contains("cluster_state:ok")) {
        throw new IllegalStateException("The cluster has not formed yet: " + clusterInfo);
      }
      for (Object element : seed.clusterSlots()) {
        List<?> range = (List<?>) element;
        JedisPool pool = createPool((List<?>) range.get(2), 2 * options.inFlightCount);
        var shard =
            new Shard(
                new BatchQueue(options, batch -> writeBatch(pool, batch)),
                new BatchQueue(options, batch -> readBatch(pool, batch)));
        Arrays.fill(shardBySlot, toInt(range.get(0)), toInt(range.get(1)) + 1, shard);
      }
    }
  }

  private JedisPool createPool(List<?> primary, int connectionCount) {
    var config = new JedisPoolConfig();
    config.setMaxTotal(connectionCount);
    config.setMaxIdle(connectionCount);
    config.setNumTestsPerEvictionRun(0);
    String host = SafeEncoder.encode((byte[]) primary.get(0));
    var pool = new JedisPool(config, new HostAndPort(host, toInt(primary.get(1))), CLIENT_CONFIG);
    pools.add(pool);
    return pool;
  }

  @Override
  void sendRequest(Request request) {
    Shard shard = shardBySlot[JedisClusterCRC16.getSlot(request.key())];
    (request.isWrite() ? shard.writes() : shard.reads()).addRequest(request);
  }

  private static void writeBatch(JedisPool pool, List<Request> batch) {
    try (Jedis connection = pool.getResource();
        Pipeline pipeline = connection.pipelined()) {
      List<Response<String>> replies =
          batch.stream().map(request -> pipeline.set(request.key(), request.payload())).toList();
      Response<KeyValue<Long, Long>> syncCounts = pipeline.waitAOF(1, 1, TIMEOUT_MILLIS);
      pipeline.sync();
      replies.forEach(Response::get); // Throws if the reply is an error.
      if (syncCounts.get().getKey() < 1 || syncCounts.get().getValue() < 1) {
        throw new IllegalStateException("WAITAOF timed out: syncCounts=" + syncCounts.get());
      }
    }
    batch.forEach(request -> request.result().complete(null));
  }

  private static void readBatch(JedisPool pool, List<Request> batch) {
    try (Jedis connection = pool.getResource();
        Pipeline pipeline = connection.pipelined()) {
      List<Response<byte[]>> replies =
          batch.stream().map(request -> pipeline.get(request.key())).toList();
      pipeline.sync();
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result().complete(replies.get(index).get());
      }
    }
  }

  private static int toInt(Object reply) {
    return ((Long) reply).intValue();
  }

  @Override
  public void close() {
    pools.forEach(JedisPool::close);
  }
}
