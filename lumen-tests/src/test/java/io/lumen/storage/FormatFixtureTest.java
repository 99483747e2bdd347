package io.lumen.storage;

import static io.lumen.storage.TestRecords.createVersion;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.lumen.cli.CommandResult;
import io.lumen.client.RecordList;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.ByteSource;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Positions;
import io.lumen.protocol.Records;
import io.lumen.ring.Member;
import io.lumen.ring.Ring;
import io.lumen.ring.RingCodec;
import io.lumen.simulation.BlockingScheduler;
import io.lumen.storage.TestRecords.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a data directory of each released format. Never regenerate a fixture: a change that fails
 * this test needs a new format version.
 *
 * <p>Each is node-0 of three nodes with the small profile, stopped cleanly after node-2's disk was
 * replaced and the log was cleaned and recycled.
 */
@ParameterizedClass
@MethodSource("getFixtures")
class FormatFixtureTest {
  /** {@code diskIds} are those of node-0 to node-2. Receive times are in Unix seconds. */
  record Fixture(
      String name,
      long clusterId,
      List<Long> diskIds,
      long minReceiveTime,
      long maxReceiveTime,
      List<Version> lifeCycleVersions) {}

  private static final List<Version> LIFE_CYCLE_VERSIONS = createLifeCycleVersions(1);

  /** Written by release 0.1.0, commit 5585528. */
  private static final Fixture FORMAT_1 =
      new Fixture(
          "format-1",
          0x4da4aeee38fa1273L,
          List.of(0x1a6fc4c41764ce9bL, 0x03e66e31f6757076L, 0xd45c6d5b38c5b1c8L),
          0,
          0,
          List.of());

  /** Written by commit 8fcc7be. */
  private static final Fixture FORMAT_2 =
      new Fixture(
          "format-2",
          0x88a72c38bac346cdL,
          List.of(0xcff38897680815b9L, 0xe450acec6b6e9375L, 0x5171c168b0ddf36cL),
          1_799_430_079,
          1_799_430_082,
          List.of());

  /** Written by commit 0beeb8a, which deleted or reset three further keys at sequence 9000. */
  private static final Fixture RELEASE_0_2_0 =
      new Fixture(
          "0.2.0",
          0xa1a5b6b179dcf42dL,
          List.of(0x189cc50de8f85054L, 0xfd7385829cc7cd0fL, 0xfa7be8f15fbb0770L),
          1_799_494_331,
          1_799_494_446,
          LIFE_CYCLE_VERSIONS);

  /** Written by commit 358eb0c, with the same keys. Its reset keys have a reset time. */
  private static final Fixture RELEASE_0_3_0 =
      new Fixture(
          "0.3.0",
          0xbea7d24342c908dfL,
          List.of(0x1296211b6e5cf8bdL, 0x2bde541165927b7cL, 0x89bd0d73832407c8L),
          1_799_536_558,
          1_799_536_608,
          LIFE_CYCLE_VERSIONS);

  /** Written by commit 4fc44505, with a time as the generation. It is converted. */
  private static final Fixture RELEASE_0_4_0 =
      new Fixture(
          "0.4.0",
          0x16ef62cfba3927a3L,
          List.of(0x0a48b6821957fdc8L, 0x6b54ae51697ccecdL, 0x064af5e6a8de5363L),
          1_799_603_216,
          1_799_603_605,
          createLifeCycleVersions(1_700_000_000_000L));

  private static final int[] VALUE_LENGTHS = {0, 1, 17, 200, 1000, 4096};

  /** The clock is constant, because the log cleaner copies less after a slow commit. */
  private final BlockingScheduler scheduler = new BlockingScheduler(() -> 0);

  @Parameter Fixture fixture;
  @TempDir Path directory;

  static List<Fixture> getFixtures() {
    return List.of(FORMAT_1, FORMAT_2, RELEASE_0_2_0, RELEASE_0_3_0, RELEASE_0_4_0);
  }

  private static List<Version> createLifeCycleVersions(long generation) {
    return List.of(
        decodeVersion(new RecordList().addTombstone("deleted".getBytes(UTF_8), 0, 9000)),
        decodeVersion(
            new RecordList().addTombstone("reset".getBytes(UTF_8), generation, Records.ABSENT)),
        decodeVersion(
            new RecordList()
                .add("rewritten".getBytes(UTF_8), generation, 5, "new".getBytes(UTF_8))));
  }

  @BeforeEach
  void extractFixture() throws Exception {
    String name = "/data-directory-%s.tar.gz".formatted(fixture.name());
    Path archive = Path.of(getClass().getResource(name).toURI());
    CommandResult result =
        CommandResult.runProcess(
            CommandResult.createProcess("tar", "-xzf", archive, "-C", directory));
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  @Test
  void copyTakesNewDiskIdAndKeepsEverything() {
    try (RecordStore store = openStore(StorageConfig.SMALL)) {
      assertThat(store.getDiskId()).isNotEqualTo(fixture.diskIds().getFirst());
      assertThat(store.getLossReason()).contains("copy");
      assertContentIsComplete(store);
    }
  }

  @Test
  void declaredMoveKeepsDiskIdAndEverything() {
    try (RecordStore store = openStore(StorageConfig.DEFAULT.withMovedDirectory(true))) {
      assertThat(store.getDiskId()).isEqualTo(fixture.diskIds().getFirst());
      assertThat(store.getLossReason()).isNull();
      assertContentIsComplete(store);
    }
  }

  @Test
  void appendedLogKeepsEverythingUntilTheOldCommitsAreRetired() {
    StorageConfig config = StorageConfig.SMALL.withMovedDirectory(true);
    long copiedBytes = 0;
    long recordBytes = 0;
    for (int restartCount = 0; restartCount < 8; restartCount++) {
      try (RecordStore store = openStore(config)) {
        assertThat(store.getDiskId()).isEqualTo(fixture.diskIds().getFirst());
        assertContentIsComplete(store);
        store.visit(
            0,
            Positions.END,
            (buffer, offset, _) ->
                assertThat(Records.getReceiveTime(buffer, offset))
                    .isBetween(fixture.minReceiveTime(), fixture.maxReceiveTime()));
        for (int commitCount = 0; commitCount <= 40 * restartCount; commitCount++) {
          store.putMetadata("padding", new byte[1]);
          store.startCommit();
          scheduler.runUntil(() -> !store.isCommitInFlight());
        }
        copiedBytes += store.getCopiedBytes();
        recordBytes = store.getRecordBytes();
      }
    }
    assertThat(copiedBytes).isGreaterThan(2 * recordBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, DirectoryReader.DEFAULT_MEMORY_LIMIT_BYTES})
  void readerYieldsEverythingAndChangesNoFile(long memoryLimitBytes) throws IOException {
    Map<Path, ByteBuffer> files = readFiles();
    List<Version> actual = new ArrayList<>();
    try (var reader = DirectoryReader.open(directory, memoryLimitBytes)) {
      assertThat(reader.isConverted()).isEqualTo(fixture.equals(RELEASE_0_4_0));
      assertThat(reader.findDamage()).isNull();
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        reader.visitPartition(
            partition, (buffer, offset, _) -> actual.add(decodeWithoutResetTime(buffer, offset)));
      }
    }
    assertThat(actual).containsExactlyInAnyOrderElementsOf(createExpectedVersions());
    assertThat(readFiles()).isEqualTo(files);
  }

  @Test
  void readerRefusesTheIdentityOfAnotherLog(@TempDir Path otherDirectory) throws IOException {
    Disk disk = FileDisk.open(otherDirectory, scheduler);
    RecordStore.open(
            disk, StorageConfig.SMALL, "node-0", "rack-0", new SplittableRandom(2), scheduler)
        .close();
    Files.copy(
        otherDirectory.resolve("identity"),
        directory.resolve("identity"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> DirectoryReader.open(directory, 1 << 20))
        .hasMessageContaining("belongs to another log");
  }

  @Test
  void conversionSurvivesRestartsAndTheReaderShowsIt() {
    try (RecordStore store = openStore(StorageConfig.SMALL)) {
      assertThatThrownBy(() -> DirectoryReader.open(directory, 1 << 20))
          .isInstanceOf(StorageException.class);
      assertThat(store.isConverted()).isEqualTo(fixture.equals(RELEASE_0_4_0));
      store.markConverted();
      store.startCommit();
      scheduler.runUntil(() -> !store.isCommitInFlight());
    }
    try (var reader = DirectoryReader.open(directory, 1 << 20)) {
      assertThat(reader.isConverted()).isTrue();
    }
    try (RecordStore store = openStore(StorageConfig.SMALL)) {
      assertThat(store.isConverted()).isTrue();
      assertContentIsComplete(store);
    }
  }

  private Map<Path, ByteBuffer> readFiles() throws IOException {
    Map<Path, ByteBuffer> contents = new HashMap<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return contents;
  }

  private RecordStore openStore(StorageConfig config) {
    Disk disk = FileDisk.open(directory, scheduler);
    return RecordStore.open(disk, config, "node-0", "rack-0", new SplittableRandom(1), scheduler);
  }

  private void assertContentIsComplete(RecordStore store) {
    List<Version> actual = new ArrayList<>();
    store.visit(
        0,
        Positions.END,
        (buffer, offset, _) -> actual.add(decodeWithoutResetTime(buffer, offset)));
    assertThat(actual).containsExactlyInAnyOrderElementsOf(createExpectedVersions());

    Ring ring = RingCodec.decode(new ByteSource(store.getMetadata("ring")));
    assertThat(ring.getClusterId()).isEqualTo(fixture.clusterId());
    assertThat(ring.getEpoch()).isEqualTo(3);
    assertThat(ring.isStable()).isTrue();
    assertThat(ring.getMembers())
        .extracting(Member::name, Member::rack, Member::diskId)
        .containsExactlyInAnyOrder(
            tuple("node-0", "rack-0", fixture.diskIds().getFirst()),
            tuple("node-1", "rack-1", fixture.diskIds().get(1)),
            tuple("node-2", "rack-2", fixture.diskIds().get(2)));
    assertThat(List.of("paxos", "witnesses", "addresses"))
        .allSatisfy(key -> assertThat(store.getMetadata(key)).as(key).isNotEmpty());
  }

  private static Version decodeWithoutResetTime(ByteBuffer buffer, int offset) {
    var sink = new ByteSink();
    Records.appendWithGeneration(sink, buffer, offset, Records.getGeneration(buffer, offset));
    return Version.decode(sink.toBuffer(), 0);
  }

  private static Version decodeVersion(RecordList records) {
    return Version.decode(records.getBuffer(), records.getOffset(0));
  }

  private List<Version> createExpectedVersions() {
    List<Version> versions = new ArrayList<>(fixture.lifeCycleVersions());
    for (int meter = 0; meter < 600; meter++) {
      int sequence = meter < 300 ? 30 : 1;
      byte[] value = createBytes(VALUE_LENGTHS[meter % VALUE_LENGTHS.length], meter + sequence);
      versions.add(createVersion("meter-" + meter, sequence, value));
    }
    versions.add(createVersion(new byte[1], 0, createBytes(65_536, 0)));
    versions.add(createVersion(createBytes(256, 0), Long.MAX_VALUE, createBytes(200, 1)));
    return versions;
  }

  private static byte[] createBytes(int length, int firstByte) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (firstByte + 7 * index);
    }
    return bytes;
  }
}
