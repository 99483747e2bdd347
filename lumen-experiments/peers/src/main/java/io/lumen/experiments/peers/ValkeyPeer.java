package io.lumen.experiments.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.util.KeyValue;

/** Sends one pipeline for each exchange: the writes, one MGET, and WAITAOF for 2 of 3 copies. */
final class ValkeyPeer implements Peer {
  private static final int PRIMARY_PORT = 12_100;
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final boolean USES_TLS = System.getProperty("javax.net.ssl.trustStore") != null;

  /** Writes each record of ARGV whose sequence is higher than the stored one. */
  private static final String CHECKED_WRITE_SCRIPT =
      """
      local stored = server.call('MGET', unpack(KEYS))
      local newer, count, decode = {}, 0, struct.unpack
      for index = 1, #KEYS do
        local old, new = stored[index], ARGV[index]
        if not old or decode('>i8', old) < decode('>i8', new) then
          newer[count + 1], newer[count + 2], count = KEYS[index], new, count + 2
        end
      end
      if count > 0 then server.call('MSET', unpack(newer)) end
      return count / 2
      """;

  private final Jedis primary = connect(0);
  private final byte[] scriptHash = primary.scriptLoad(CHECKED_WRITE_SCRIPT.getBytes(UTF_8));
  private final boolean isSequenceChecked;
  private final int commandSize;

  ValkeyPeer(boolean isSequenceChecked, int commandSize) {
    this.isSequenceChecked = isSequenceChecked;
    this.commandSize = commandSize;
  }

  @Override
  public byte[][] exchange(int firstMeter, byte[][] records, int[] readMeters) {
    try (Pipeline pipeline = primary.pipelined()) {
      List<Response<?>> writes = new ArrayList<>();
      for (int start = 0; start < records.length; start += commandSize) {
        int end = Math.min(records.length, start + commandSize);
        writes.add(
            sendWrite(pipeline, firstMeter + start, Arrays.copyOfRange(records, start, end)));
      }
      Response<List<byte[]>> read =
          readMeters.length == 0 ? null : pipeline.mget(encodeKeys(readMeters));
      Response<KeyValue<Long, Long>> syncCounts = pipeline.waitAOF(1, 1, TIMEOUT_MILLIS / 2);
      pipeline.sync();
      writes.forEach(Response::get); // Throws if the reply is an error.
      if (syncCounts.get().getKey() < 1 || syncCounts.get().getValue() < 1) {
        throw new IllegalStateException("WAITAOF timed out: syncCounts=" + syncCounts.get());
      }
      return read == null ? new byte[0][] : read.get().toArray(byte[][]::new);
    }
  }

  @Override
  public byte[][] readReplica(int nodeIndex, int[] meters) {
    try (Jedis node = connect(nodeIndex)) {
      return node.mget(encodeKeys(meters)).toArray(byte[][]::new);
    }
  }

  @Override
  public void close() {
    primary.close();
  }

  private Response<?> sendWrite(Pipeline pipeline, int firstMeter, byte[][] records) {
    byte[][] arguments = new byte[2 * records.length][];
    for (int index = 0; index < records.length; index++) {
      // MSET alternates keys and values; a script takes all keys first.
      arguments[isSequenceChecked ? index : 2 * index] = encodeKey(firstMeter + index);
      arguments[isSequenceChecked ? records.length + index : 2 * index + 1] = records[index];
    }
    return isSequenceChecked
        ? pipeline.evalsha(scriptHash, records.length, arguments)
        : pipeline.mset(arguments);
  }

  private static Jedis connect(int nodeIndex) {
    return new Jedis("127.0.0.1", PRIMARY_PORT + nodeIndex, TIMEOUT_MILLIS, USES_TLS);
  }

  private static byte[] encodeKey(int meter) {
    return MeterModel.formatKey(meter).getBytes(UTF_8);
  }

  private static byte[][] encodeKeys(int[] meters) {
    return Arrays.stream(meters).mapToObj(ValkeyPeer::encodeKey).toArray(byte[][]::new);
  }
}
