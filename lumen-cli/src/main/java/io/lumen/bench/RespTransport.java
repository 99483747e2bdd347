package io.lumen.bench;

import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.network.Address;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Load as a stock Redis client sends it: pipelined, and with no hedging. */
public final class RespTransport implements Transport {
  /** Which commands are sent, and to which node. */
  public enum Routing {
    /** One command for each record, to the node that {@code CLUSTER SLOTS} names for its key. */
    SLOT_MAP,
    /** One command for each record, to the first reachable node. */
    FIRST_NODE,
    /** One {@code METER.MPUT} or {@code METER.MGET} for each batch, to the nodes in rotation. */
    ANY_NODE
  }

  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  /** The period that the manual recommends for Lettuce. */
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(5);

  private final Routing routing;
  private final ConnectionPool pool;

  /** The pool's event loop owns it. */
  private final int[] connectionIndexBySlot = new int[Partitions.COUNT];

  /** Connects to the RESP ports of the nodes with these peer addresses. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed refresh keeps the old map.
  public RespTransport(
      List<Address> nodes,
      Routing routing,
      Duration timeout,
      @Nullable GatewayCredentials credentials) {
    this.routing = routing;
    pool = new ConnectionPool(new RespCodec(), routing == Routing.SLOT_MAP, timeout, credentials);
    pool.open(
        nodes.stream().map(it -> new InetSocketAddress(it.host(), it.getRespPort())).toList());
    if (routing == Routing.SLOT_MAP) {
      refreshSlots().join();
      pool.runPeriodically(REFRESH_PERIOD, this::refreshSlots);
    }
  }

  /** The future completes when the connections to new nodes have been attempted. */
  private CompletableFuture<?> refreshSlots() {
    return pool.send(
            1,
            0,
            0,
            pool::findReady,
            (output, _) -> RespCodec.encodeCommand(output, "CLUSTER", "SLOTS"))
        .thenComposeAsync(replies -> updateSlots(replies.getFirst()), pool.getEventLoop());
  }

  private CompletableFuture<Void> updateSlots(Object reply) {
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    // Any node serves any key, so the old map stays correct after an error reply.
    for (Object element : reply instanceof List<?> ranges ? ranges : List.of()) {
      List<?> range = (List<?>) element;
      List<?> master = (List<?>) range.get(2);
      var address = new InetSocketAddress(RespCodec.toText(master.get(0)), toInt(master.get(1)));
      int index = pool.findOrConnect(address, attempts);
      Arrays.fill(connectionIndexBySlot, toInt(range.get(0)), toInt(range.get(1)) + 1, index);
    }
    return CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new));
  }

  /** The future has one reply for each record. */
  private CompletableFuture<? extends List<?>> sendRecords(
      RecordList records, String recordCommand, String batchCommand) {
    int recordCount = records.size();
    if (routing != Routing.ANY_NODE || recordCount == 0) {
      return pool.send(
          recordCount,
          1,
          records.getByteCount(),
          index -> findOwner(records, index),
          (output, index) ->
              RespCodec.encodeRecords(output, recordCommand, records, index, index + 1));
    }
    return pool.send(
            1,
            recordCount,
            records.getByteCount(),
            _ -> pool.chooseNext(),
            (output, _) -> RespCodec.encodeRecords(output, batchCommand, records, 0, recordCount))
        .<List<?>>thenApply(
            replies ->
                replies.getFirst() instanceof List<?> elements
                    ? elements
                    : Collections.nCopies(recordCount, replies.getFirst()));
  }

  private @Nullable PipelinedConnection findOwner(RecordList records, int index) {
    int slot = Records.computePartition(records.getBuffer(), records.getOffset(index));
    return pool.findReady(connectionIndexBySlot[slot]);
  }

  @Override
  public CompletableFuture<List<Outcome>> write(RecordList records) {
    return sendRecords(records, "METER.PUT", "METER.MPUT")
        .thenApply(replies -> replies.stream().map(RespTransport::toOutcome).toList());
  }

  @Override
  public CompletableFuture<RecordList> read(RecordList keys) {
    return sendRecords(keys, "METER.GET", "METER.MGET")
        .thenApply(replies -> toAnswers(keys, replies));
  }

  private static RecordList toAnswers(RecordList keys, List<?> replies) {
    var answers = new RecordList();
    for (int index = 0; index < keys.size(); index++) {
      Object reply = replies.get(index);
      if (reply instanceof List<?> fields) {
        long sequence = Long.parseLong(RespCodec.toText(fields.get(0)));
        answers.add(keys.getKey(index), sequence, (byte[]) fields.get(1));
      } else if (reply.equals(RespCodec.NULL)) {
        answers.addKey(keys.getKey(index));
      } else {
        throw new LumenException(toOutcome(reply));
      }
    }
    return answers;
  }

  private static Outcome toOutcome(Object reply) {
    String text = RespCodec.toText(reply);
    for (Outcome outcome : OUTCOMES) {
      if (text.startsWith(outcome.name())) {
        return outcome;
      }
    }
    throw new IllegalStateException("The reply names no outcome: " + text);
  }

  private static int toInt(Object reply) {
    return Integer.parseInt(RespCodec.toText(reply));
  }

  @Override
  public void addErrorCauses(ErrorCauses causes) {
    causes.addCauses(pool.errorCauses);
  }

  @Override
  public void close() {
    pool.close();
  }
}
