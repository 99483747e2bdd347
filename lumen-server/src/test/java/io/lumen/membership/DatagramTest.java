package io.lumen.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.membership.Message.Heartbeat;
import io.lumen.membership.Message.Origin;
import io.lumen.membership.Message.ProbeReport;
import io.lumen.membership.Message.ProbeRequest;
import io.lumen.membership.Message.ReportAnswer;
import io.lumen.membership.Message.ReportRequest;
import io.lumen.membership.Message.SyncRequest;
import io.lumen.membership.Message.Update;
import io.lumen.membership.Message.WrongCluster;
import io.lumen.membership.NodeRecord.Status;
import io.lumen.network.Address;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DatagramTest {
  @Property(tries = 300, seed = "1")
  void decodesWhatItEncodes(@ForAll long seed) {
    Datagram datagram = createDatagram(new SplittableRandom(seed));

    assertThat(Datagram.decode(ByteBuffer.wrap(encode(datagram)))).isEqualTo(datagram);
  }

  @Property(tries = 100, seed = "2")
  void rejectsEveryTruncationAndExtension(@ForAll long seed) {
    byte[] bytes = encode(createDatagram(new SplittableRandom(seed)));

    for (int length = 0; length <= bytes.length + 1; length++) {
      ByteBuffer resized = ByteBuffer.wrap(Arrays.copyOf(bytes, length));
      if (length != bytes.length) {
        assertThatThrownBy(() -> Datagram.decode(resized)).isInstanceOf(ProtocolException.class);
      }
    }
  }

  @Property(tries = 3_000, seed = "3")
  void decodesOrRejectsCorruptedBytes(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    byte[] bytes = encode(createDatagram(random));
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

    try {
      assertThat(Datagram.decode(ByteBuffer.wrap(bytes)).sender().incarnation()).isPositive();
    } catch (ProtocolException e) {
      assertThat(e).hasMessageMatching("(?s).*(=|but is|but has).*");
    }
  }

  @Example
  void fitsTheLargestRecordsInOneDatagram() {
    NodeRecord largest = createRecord("n".repeat(128), "r".repeat(128), "h".repeat(255));
    List<Message> messages =
        List.of(
            new Update(Origin.SYNC, List.of(largest)),
            createSyncRequest(new SplittableRandom(1)),
            createAnswer(new SplittableRandom(1), "€".repeat(1_000), 1_000));

    for (Message message : messages) {
      assertThat(encode(new Datagram(1, 1, 1, largest, message)).length)
          .isLessThanOrEqualTo(Datagram.MAX_BYTES);
    }
  }

  @Example
  void rejectsLabelsThatAreTooLongOrWouldBreakALogLine() {
    assertThatThrownBy(() -> createRecord("n".repeat(129), "rack", "host"))
        .hasMessage("name must be 1 to 128 bytes, but is 129 bytes");
    assertThatThrownBy(() -> createRecord("name", "a\nb", "host"))
        .hasMessage("rack must have no control characters, but has one at index 1");
  }

  @Example
  void ordersRecordsByIncarnationAndThenByVerdict() {
    NodeRecord alive = createRecord("name", "rack", "host").withStatus(5, Status.ALIVE, 0);
    NodeRecord verdict = alive.withStatus(5, Status.REFUSED, 9);
    NodeRecord refutation = alive.withStatus(6, Status.ALIVE, 0);

    assertThat(verdict.supersedes(alive)).isTrue();
    assertThat(alive.supersedes(verdict)).isFalse();
    assertThat(refutation.supersedes(verdict)).isTrue();
    assertThat(verdict.supersedes(alive.withStatus(5, Status.UNREACHABLE, 8))).isFalse();
  }

  private static byte[] encode(Datagram datagram) {
    ByteSink sink = new ByteSink();
    datagram.encode(sink);
    return sink.toArray();
  }

  private static Datagram createDatagram(RandomGenerator random) {
    LoadReport load = new LoadReport(random.nextLong(), random.nextLong(), random.nextLong());
    boolean hasVoteCount = random.nextBoolean();
    List<Message> messages =
        List.of(
            new Heartbeat(
                random.nextBoolean(),
                random.nextBoolean(),
                load,
                new CopyReport(random.nextLong(), random.nextLong()),
                new VersionedTotals(random.nextLong(), createTotals(random)),
                random.nextLong(),
                hasVoteCount ? OptionalLong.of(random.nextLong()) : OptionalLong.empty(),
                hasVoteCount ? random.nextInt(3) : 0),
            new Update(
                selectConstant(Origin.values(), random),
                Stream.generate(() -> createRecord(random)).limit(random.nextInt(8)).toList()),
            createSyncRequest(random),
            new ProbeRequest(random.nextLong()),
            new ProbeReport(
                random.nextLong(),
                selectConstant(Evidence.values(), random),
                random.nextBoolean()
                    ? null
                    : new VoteReport.Count(random.nextLong(), random.nextLong())),
            new ReportRequest(random.nextLong()),
            createAnswer(random, "copying", random.nextInt(9)),
            new WrongCluster());
    return new Datagram(
        random.nextLong(),
        random.nextInt(),
        random.nextLong(),
        createRecord(random),
        messages.get(random.nextInt(messages.size())));
  }

  private static ClusterTotals createTotals(RandomGenerator random) {
    return new ClusterTotals(
        random.nextInt(),
        random.nextLong(),
        random.nextFloat(),
        random.nextFloat(),
        random.nextFloat(),
        random.nextFloat());
  }

  private static ReportAnswer createAnswer(
      RandomGenerator random, String activity, int pausedCount) {
    var usage =
        new NodeReport.Usage(
            random.nextLong(),
            random.nextLong(),
            random.nextLong(),
            random.nextLong(),
            random.nextLong());
    return new ReportAnswer(
        random.nextLong(),
        new NodeReport(
            random.nextBoolean(),
            activity,
            random.nextInt(Partitions.COUNT + 1),
            usage,
            createTotals(random),
            random.longs(pausedCount).boxed().toList(),
            new DataPathReport(random.nextBoolean(), random.longs(pausedCount).boxed().toList()),
            pausedCount % 2 == 0 ? createTiming(random, pausedCount) : null));
  }

  private static TimingReport createTiming(RandomGenerator random, int pauseCount) {
    List<PauseReport.Pause> pauses =
        Stream.generate(() -> new PauseReport.Pause(random.nextLong(), random.nextInt()))
            .limit(Math.min(pauseCount, PauseReport.MAX_LISTED_COUNT))
            .toList();
    return new TimingReport(
        random.nextInt(Partitions.COUNT + 1),
        random.nextInt(),
        new PauseReport(random.nextInt(), pauses));
  }

  private static SyncRequest createSyncRequest(RandomGenerator random) {
    return new SyncRequest(random.ints(NodeTable.BUCKET_COUNT).boxed().toList());
  }

  private static NodeRecord createRecord(String name, String rack, String host) {
    return new NodeRecord(
        1,
        2,
        3,
        Status.REFUSED,
        4,
        true,
        0,
        5,
        TopologyReport.NONE,
        name,
        rack,
        new Address(host, 7400));
  }

  private static NodeRecord createRecord(RandomGenerator random) {
    return new NodeRecord(
        random.nextLong(),
        random.nextLong(),
        random.nextLong(1, 1L << 40),
        selectConstant(Status.values(), random),
        random.nextBoolean() ? 0 : random.nextLong(),
        random.nextBoolean(),
        random.nextInt(),
        random.nextInt(),
        new TopologyReport(
            random.nextBoolean(),
            random.nextInt(),
            random.nextInt(1 << 16),
            random.nextInt(1 << 16),
            random.nextLong()),
        "nœud-" + random.nextInt(1_000),
        "rack-" + random.nextInt(3),
        new Address("10.0.0." + random.nextInt(256), random.nextInt(1, 65_536)));
  }

  private static <E> E selectConstant(E[] constants, RandomGenerator random) {
    return constants[random.nextInt(constants.length)];
  }
}
