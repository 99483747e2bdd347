package io.lumen.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Load as a stock client sends it: one pipelined {@code METER.PUT} or {@code METER.GET} for each
 * record, with no hedging. A cluster-aware instance sends a batch to the node that {@code CLUSTER
 * SLOTS} names for its first key; the other kind sends everything through the first reachable seed.
 */
public final class RespTransport implements Transport {
  private static final ByteBuffer PUT_PREFIX = encode("*4\r\n$9\r\nMETER.PUT\r\n");
  private static final ByteBuffer GET_PREFIX = encode("*2\r\n$9\r\nMETER.GET\r\n");
  private static final byte[] CLUSTER_SLOTS =
      encode("*2\r\n$7\r\nCLUSTER\r\n$5\r\nSLOTS\r\n").array();
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());
  private static final long REFRESH_SECONDS = 1;

  /** Lets the server's own TIMEOUT reply arrive before the connection is given up. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofSeconds(1);

  private final List<InetSocketAddress> seeds;
  private final boolean isClusterAware;
  private final Duration timeout;
  private final @Nullable RespCredentials credentials;
  private final Map<InetSocketAddress, RespConnection> connections = new ConcurrentHashMap<>();
  private final ScheduledExecutorService refresher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final ByteSink commands = new ByteSink();
  private volatile InetSocketAddress[] slotOwners = new InetSocketAddress[Partitions.COUNT];
  private String lastFailure = "";

  /** Connects to the RESP ports of the nodes with these peer addresses. */
  @SuppressWarnings("FutureReturnValueIgnored") // The refresh handles its failures.
  public RespTransport(
      List<Address> peerSeeds,
      boolean isClusterAware,
      Duration timeout,
      @Nullable RespCredentials credentials) {
    this.credentials = credentials;
    seeds =
        peerSeeds.stream()
            .map(seed -> new InetSocketAddress(seed.host(), seed.getRespPort()))
            .toList();
    this.isClusterAware = isClusterAware;
    this.timeout = timeout.plus(TIMEOUT_MARGIN);
    Arrays.fill(slotOwners, seeds.getFirst());
    refresh();
    if (connections.isEmpty()) {
      throw new LumenException(
          Outcome.UNAVAILABLE,
          "no RESP port of %s accepts connections: %s".formatted(seeds, lastFailure));
    }
    refresher.scheduleWithFixedDelay(
        this::refresh, REFRESH_SECONDS, REFRESH_SECONDS, TimeUnit.SECONDS);
  }

  private void refresh() {
    seeds.forEach(this::connect);
    if (isClusterAware) {
      try {
        updateSlots((List<?>) send(seeds.getFirst(), CLUSTER_SLOTS, 1).join().getFirst());
      } catch (CompletionException | ClassCastException e) {
        // The node is down or has no ring. Any node serves any key, so the old map stays correct.
      }
    }
  }

  private void updateSlots(List<?> ranges) {
    InetSocketAddress[] owners = slotOwners.clone();
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    for (Object element : ranges) {
      List<?> range = (List<?>) element;
      List<?> master = (List<?>) range.get(2);
      var address =
          new InetSocketAddress(RespConnection.toText(master.get(0)), toInt(master.get(1)));
      Arrays.fill(owners, toInt(range.get(0)), toInt(range.get(1)) + 1, address);
      addresses.add(address);
    }
    addresses.forEach(this::connect);
    slotOwners = owners;
  }

  private void connect(InetSocketAddress address) {
    if (findConnection(address).isEmpty()) {
      try {
        connections.put(address, new RespConnection(address, timeout, credentials));
      } catch (IOException e) {
        lastFailure = String.valueOf(e.getMessage());
        connections.remove(address);
      }
    }
  }

  private Optional<RespConnection> findConnection(InetSocketAddress address) {
    return Optional.ofNullable(connections.get(address)).filter(RespConnection::isOpen);
  }

  private CompletableFuture<List<Object>> send(InetSocketAddress owner, byte[] bytes, int count) {
    return findConnection(owner)
        .or(() -> connections.values().stream().filter(RespConnection::isOpen).findAny())
        .map(connection -> connection.send(bytes, count))
        .orElseGet(() -> CompletableFuture.failedFuture(new LumenException(Outcome.UNAVAILABLE)));
  }

  private CompletableFuture<List<Object>> sendRecords(RecordList records, boolean isWrite) {
    if (records.size() == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    ByteBuffer buffer = records.getBuffer();
    commands.clear();
    for (int index = 0; index < records.size(); index++) {
      int offset = records.getOffset(index);
      int keyOffset = offset + Records.HEADER_BYTES;
      int keyLength = Records.getKeyLength(buffer, offset);
      commands.put(isWrite ? PUT_PREFIX : GET_PREFIX);
      appendBulk(buffer, keyOffset, keyLength);
      if (isWrite) {
        ByteBuffer sequence = encode(Long.toString(records.getSequence(index)));
        appendBulk(sequence, 0, sequence.limit());
        appendBulk(buffer, keyOffset + keyLength, Records.getValueLength(buffer, offset));
      }
    }
    int partition = Records.computePartition(buffer, records.getOffset(0));
    return send(slotOwners[partition], commands.toArray(), records.size());
  }

  private void appendBulk(ByteBuffer source, int offset, int length) {
    commands.put(encode("$" + length + "\r\n")).put(source, offset, length);
    commands.putByte('\r').putByte('\n');
  }

  @Override
  public CompletableFuture<List<Outcome>> write(RecordList records) {
    return sendRecords(records, true)
        .handle(
            (replies, failure) ->
                failure instanceof LumenException cause
                    ? Collections.nCopies(records.size(), cause.getOutcome())
                    : replies.stream().map(RespTransport::toOutcome).toList());
  }

  @Override
  public CompletableFuture<RecordList> read(RecordList keys) {
    return sendRecords(keys, false).thenApply(replies -> toAnswers(keys, replies));
  }

  private static RecordList toAnswers(RecordList keys, List<Object> replies) {
    var answers = new RecordList();
    for (int index = 0; index < keys.size(); index++) {
      Object reply = replies.get(index);
      if (reply instanceof List<?> fields) {
        long sequence = Long.parseLong(RespConnection.toText(fields.get(0)));
        answers.add(keys.getKey(index), sequence, (byte[]) fields.get(1));
      } else if (reply.equals(RespConnection.NULL)) {
        answers.addKey(keys.getKey(index));
      } else {
        throw new LumenException(toOutcome(reply));
      }
    }
    return answers;
  }

  private static Outcome toOutcome(Object reply) {
    String text = RespConnection.toText(reply);
    for (Outcome outcome : OUTCOMES) {
      if (text.startsWith(outcome.name())) {
        return outcome;
      }
    }
    throw new IllegalStateException("The reply names no outcome: " + text);
  }

  private static int toInt(Object reply) {
    return Integer.parseInt(RespConnection.toText(reply));
  }

  private static ByteBuffer encode(String text) {
    return ByteBuffer.wrap(text.getBytes(US_ASCII));
  }

  @Override
  public void close() {
    refresher.close();
    connections.values().forEach(RespConnection::close);
  }
}
