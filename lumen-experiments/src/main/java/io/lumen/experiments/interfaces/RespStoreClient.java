package io.lumen.experiments.interfaces;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.Reading;
import io.lumen.cluster.LocalNode;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** One Jedis connection to one node, without pipelining. */
final class RespStoreClient implements StoreClient {
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Jedis jedis;

  RespStoreClient(LocalNode node) {
    jedis =
        new Jedis(
            node.host(),
            node.respPort(),
            DefaultJedisClientConfig.builder()
                .timeoutMillis(TIMEOUT_MILLIS)
                .autoNegotiateProtocol(false)
                .build());
  }

  @Override
  public void putReadings(List<Reading> readings) throws IOException {
    List<byte[]> arguments = new ArrayList<>();
    readings.forEach(
        each -> arguments.addAll(List.of(each.key(), encodeText(each.sequence()), each.value())));
    for (Object outcome : sendForEach("PUT", readings.size(), arguments)) {
      if (!decodeText(outcome).equals("SAVED")) {
        throw new IOException(decodeText(outcome));
      }
    }
  }

  @Override
  public List<Reading> getReadings(List<byte[]> keys) throws IOException {
    List<?> replies = sendForEach("GET", keys.size(), keys);
    return IntStream.range(0, keys.size())
        .mapToObj(index -> toReading(keys.get(index), (List<?>) replies.get(index)))
        .toList();
  }

  @Override
  public Page scanPage(long cursor, PartitionRange partitions, int count) throws IOException {
    List<?> reply =
        sendScan(
            "METER.SCAN",
            cursor,
            "PARTITIONS",
            partitions.first(),
            partitions.last(),
            "COUNT",
            count);
    List<Reading> readings = new ArrayList<>();
    for (Object record : (List<?>) reply.get(1)) {
      List<?> fields = (List<?>) record;
      readings.add(toReading((byte[]) fields.getFirst(), fields.subList(1, 3)));
    }
    return new Page(readings, Long.parseLong(decodeText(reply.getFirst())));
  }

  @Override
  public int countSilentKeys(PartitionRange partitions) throws IOException {
    int keyCount = 0;
    String cursor = "0";
    do {
      List<?> reply =
          sendScan(
              "METER.SILENT",
              cursor,
              0,
              "PARTITIONS",
              partitions.first(),
              partitions.last(),
              "COUNT",
              2_000);
      cursor = decodeText(reply.getFirst());
      keyCount += ((List<?>) reply.get(1)).size();
    } while (!cursor.equals("0"));
    return keyCount;
  }

  @Override
  public int countHomes(byte[] key) throws IOException {
    return ((List<?>) sendCommand("METER.LOCATE", List.of(key))).size();
  }

  @Override
  public String deleteKey(byte[] key, long sequence) throws IOException {
    return decodeText(sendCommand("METER.DELETE", List.of(key, encodeText(sequence))));
  }

  @Override
  public void resetKey(byte[] key) throws IOException {
    sendCommand("METER.RESET", List.of(key, encodeText(System.currentTimeMillis())));
  }

  private List<?> sendScan(String name, Object... arguments) throws IOException {
    return (List<?>)
        sendCommand(name, Stream.of(arguments).map(RespStoreClient::encodeText).toList());
  }

  private List<?> sendForEach(String verb, int recordCount, List<byte[]> arguments)
      throws IOException {
    return recordCount == 1
        ? List.of(sendCommand("METER." + verb, arguments))
        : (List<?>) sendCommand("METER.M" + verb, arguments);
  }

  private Object sendCommand(String name, List<byte[]> arguments) throws IOException {
    try {
      return jedis.sendCommand(() -> encodeText(name), arguments.toArray(byte[][]::new));
    } catch (JedisDataException e) {
      throw new IOException(e);
    }
  }

  private static Reading toReading(byte[] key, List<?> version) {
    return new Reading(
        key, Long.parseLong(decodeText(version.getFirst())), (byte[]) version.get(1));
  }

  private static byte[] encodeText(Object value) {
    return value.toString().getBytes(US_ASCII);
  }

  private static String decodeText(Object reply) {
    return new String((byte[]) reply, US_ASCII);
  }

  @Override
  public void close() {
    jedis.close();
  }
}
