package io.lumen.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.lumen.client.AdminClient;
import io.lumen.client.ClientOptions;
import io.lumen.client.LumenClient;
import io.lumen.client.Reading;
import io.lumen.client.RecordList;
import io.lumen.cluster.FreePorts;
import io.lumen.network.Address;
import io.lumen.network.SaturationDetector;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Status;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes in this JVM, whose event loops use their workers whatever the load. */
@Timeout(180)
class ThreadedNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int KEY_COUNT = 20_000;

  private final int firstPort = FreePorts.reserve(9);
  private final List<Address> addresses =
      IntStream.range(0, 3)
          .mapToObj(index -> new Address("127.0.0.1", firstPort + 3 * index))
          .toList();
  private final ClientOptions options =
      ClientOptions.forSeeds(addresses).withTimeout(Duration.ofSeconds(9));
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private volatile BooleanSupplier isSaturated = () -> true;
  private int epoch;

  @TempDir Path directory;

  @BeforeEach
  void startCluster() throws IOException {
    startNodes();
    try (var admin = new AdminClient(options)) {
      await()
          .atMost(TIMEOUT)
          .dontCatchUncaughtExceptions()
          .ignoreException(AdminClient.RefusedException.class)
          .untilAsserted(() -> admin.initialize(addresses.size()));
      waitUntilVoting();
      epoch = admin.getTopology().ring().getEpoch();
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(NodeProcess::close);
    nodes.clear();
    assertThat(failures).isEmpty();
  }

  private void startNodes() throws IOException {
    for (Address address : addresses) {
      String name = "node-" + nodes.size();
      var config =
          new NodeConfig(
              name,
              name,
              address,
              addresses,
              Profile.DEFAULT,
              false,
              false,
              NodeConfig.DEFAULT_EVICTION_DELAY,
              256 << 20);
      var listener = new ListenerConfig(address.host(), address.port(), null, false, null);
      nodes.add(
          NodeProcess.start(
              config,
              listener,
              directory.resolve(name),
              3,
              new SaturationDetector(System::nanoTime) {
                @Override
                public boolean isSaturated() {
                  return startTurn();
                }
              },
              false));
    }
  }

  /** Runs on an event loop, whose failures it records; returns whether the turn uses workers. */
  private boolean startTurn() {
    Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> failures.add(failure));
    return isSaturated.getAsBoolean();
  }

  private void waitUntilVoting() {
    await().atMost(TIMEOUT).until(() -> nodes.stream().allMatch(NodeProcess::isVoting));
  }

  private static Reading createReading(int keyNumber, long sequence) {
    return new Reading(
        "key-" + keyNumber, sequence, "%08d:%08d".formatted(keyNumber, sequence).getBytes(UTF_8));
  }

  @Test
  void keepsEveryAcknowledgedWriteAcrossARestart() throws Exception {
    isSaturated = () -> ThreadLocalRandom.current().nextInt(8) > 0;
    int lastSequence = 20;
    try (var client = LumenClient.connect(options)) {
      for (int sequence = 1; sequence <= lastSequence; sequence++) {
        List<Reading> readings = new ArrayList<>();
        for (int keyNumber = 0; keyNumber < KEY_COUNT; keyNumber++) {
          readings.add(createReading(keyNumber, sequence));
        }
        CompletableFuture<List<Outcome>> outcomes = client.putAllAsync(readings);
        assertThat(outcomes.join()).containsOnly(Outcome.SAVED);
      }
    }

    stopNodes();
    startNodes();
    waitUntilVoting();

    try (var client = LumenClient.connect(options)) {
      assertThat(client.scan())
          .hasSize(KEY_COUNT)
          .allSatisfy(
              reading -> {
                int keyNumber = Integer.parseInt(new String(reading.key(), UTF_8).substring(4));
                assertThat(reading.sequence()).isEqualTo(lastSequence);
                assertThat(reading.value())
                    .isEqualTo(createReading(keyNumber, lastSequence).value());
              });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60_000})
  void readsAtLeastEachAcknowledgedWriteWhileKeysAreOverwritten(int paddingBytes) {
    List<byte[]> keys =
        IntStream.range(0, 2000).mapToObj(number -> createReading(number, 0).key()).toList();
    try (var client = LumenClient.connect(options)) {
      // A few large records overflow the lookup buffers of the threads.
      List<Reading> padded =
          IntStream.range(0, 25)
              .mapToObj(number -> new Reading("large-" + number, 1, new byte[paddingBytes]))
              .toList();
      client.putAll(padded);
      client.putAll(IntStream.range(0, KEY_COUNT).mapToObj(it -> createReading(it, 1)).toList());
      for (int sequence = 1; sequence <= 10; sequence++) {
        int nextSequence = sequence + 1;
        CompletableFuture<List<Outcome>> outcomes =
            client.putAllAsync(
                IntStream.range(0, 2000).mapToObj(it -> createReading(it, nextSequence)).toList());

        List<Optional<Reading>> readings = client.getAll(keys);

        for (int number = 0; number < keys.size(); number++) {
          Reading reading = readings.get(number).orElseThrow();
          assertThat(reading.sequence()).isBetween((long) sequence, (long) nextSequence);
          assertThat(reading.value()).isEqualTo(createReading(number, reading.sequence()).value());
        }
        assertThat(client.getAll(padded.stream().map(Reading::key).toList()))
            .allMatch(reading -> reading.orElseThrow().value().length == paddingBytes);
        assertThat(client.get("absent")).isEmpty();
        assertThat(outcomes.join()).containsOnly(Outcome.SAVED);
      }
    }
  }

  @Test
  void answersEachWriteOfAGroupAsItWouldSingly() throws Exception {
    List<Frame> lateReplies =
        findRepliesWithExceptions(
            createWrite(2, epoch, 1),
            createWrite(3, epoch, 3),
            createWrite(4, epoch, 2),
            createWrite(5, epoch, 4));
    var future =
        new RecordList()
            .add(new byte[1], 0, 1, Instant.now().plus(Duration.ofDays(1)), new byte[1]);
    List<Frame> futureReplies =
        findRepliesWithExceptions(
            createWrite(2, epoch, 5), createWrite(3, epoch, future), createWrite(4, epoch, 6));

    // An exception takes three bytes, and SUPERSEDED four more for the fingerprint.
    assertThat(lateReplies)
        .extracting(Frame::requestId, reply -> reply.body().remaining())
        .containsExactly(tuple(4L, 7 * 600));
    assertThat(futureReplies)
        .extracting(Frame::requestId, reply -> reply.body().remaining())
        .containsExactly(tuple(3L, 3));
  }

  private List<Frame> findRepliesWithExceptions(Frame... writes) throws IOException {
    List<Frame> replies = new ArrayList<>();
    try (Socket socket = sendFrames(addresses.getFirst(), writes)) {
      do {
        replies.add(readFrame(socket));
      } while (replies.getLast().requestId() != writes[writes.length - 1].requestId());
    }
    assertThat(replies).allMatch(reply -> reply.status() == Status.OK);
    replies.removeIf(
        reply -> reply.type() != FrameType.ACKNOWLEDGE || !reply.body().hasRemaining());
    return replies;
  }

  @Test
  void closesAConnectionAtAMalformedWriteAndAppliesNoLaterOne() throws Exception {
    var malformed =
        new Frame(FrameType.REPLICATE, Status.OK, 3, epoch, epoch, 0, Frame.encodeText("x"));

    for (Address address : addresses) {
      try (Socket socket =
          sendFrames(address, createWrite(2, epoch, 1), malformed, createWrite(4, epoch, 2))) {
        socket.getInputStream().readAllBytes();
      } catch (SocketException reset) {
        // The node has closed the connection before it had read all input.
      }
    }

    try (var client = LumenClient.connect(options)) {
      Optional<Reading> reading = client.get("key-0");
      assertThat(reading.map(Reading::sequence)).contains(1L);
    }
  }

  private static Frame createWrite(int requestId, int epoch, long sequence) {
    var records = new RecordList();
    for (int keyNumber = 0; keyNumber < 600; keyNumber++) {
      records.add(("key-" + keyNumber).getBytes(UTF_8), sequence, new byte[1]);
    }
    return createWrite(requestId, epoch, records);
  }

  private static Frame createWrite(int requestId, int epoch, RecordList records) {
    ByteBuffer body = records.getBuffer().slice(0, records.getByteCount());
    return new Frame(FrameType.REPLICATE, Status.OK, requestId, epoch, epoch, 0, body);
  }

  /** Completes a handshake, and sends the frames with one call, so that they form a group. */
  private static Socket sendFrames(Address address, Frame... frames) throws IOException {
    var socket = new Socket(address.host(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    writeFrames(
        socket, new Frame(FrameType.HELLO, Status.OK, 1, 0, 0, 0, Hello.forClient(0).encode()));
    assertThat(readFrame(socket).status()).isEqualTo(Status.OK);
    writeFrames(socket, frames);
    return socket;
  }

  private static void writeFrames(Socket socket, Frame... frames) throws IOException {
    ByteBuffer output = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN);
    int byteCount = 0;
    for (Frame frame : frames) {
      frame.encode(output, byteCount);
      byteCount += frame.getSize();
    }
    socket.getOutputStream().write(output.array(), 0, byteCount);
  }

  private static Frame readFrame(Socket socket) throws IOException {
    ByteBuffer input = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);
    input.put(socket.getInputStream().readNBytes(Frame.HEADER_BYTES));
    input.put(socket.getInputStream().readNBytes(input.getInt(0)));
    return Frame.decode(input, 0);
  }
}
