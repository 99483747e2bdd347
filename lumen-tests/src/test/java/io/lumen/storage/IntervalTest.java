package io.lumen.storage;

import static io.lumen.storage.TestRecords.createBatch;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.Positions;
import io.lumen.storage.TestRecords.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IntervalTest {
  private final StoreHarness harness = new StoreHarness(1);
  private final RecordStore store = harness.store;
  private final NavigableMap<Long, Version> versionsByPosition = new TreeMap<>();
  private final List<Version> history = new ArrayList<>();

  /** Hash tags give a few large partitions among many small ones. */
  @BeforeEach
  void writeRecords() {
    for (int i = 0; i < 6000; i++) {
      int meter = harness.random.nextInt(4000);
      String key = (meter % 4 == 0 ? "" : "{" + meter % 7 + "}") + "m".repeat(meter % 20) + meter;
      history.add(createVersion(key, harness.random.nextInt(3), harness.random.nextInt(300), i));
    }
    harness.writeDurably(history);
    harness.expected.values().forEach(v -> versionsByPosition.put(v.computePosition(), v));
  }

  @Test
  void visitsCountsAndDigestsExactlyTheInterval() {
    List<Long> positions = List.copyOf(versionsByPosition.keySet());
    for (int i = 0; i < 300; i++) {
      int first = harness.random.nextInt(positions.size() - 1);
      int last = Math.min(positions.size() - 1, first + 1 + harness.random.nextInt(1 << (i % 11)));
      long from = positions.get(first) + harness.random.nextInt(2);
      long to = positions.get(last) + harness.random.nextInt(2);
      var expected = versionsByPosition.subMap(from, to).values();

      assertThat(
              TestRecords.readInterval(store, from, to).values().stream()
                  .map(Version::computePosition)
                  .sorted())
          .containsExactlyElementsOf(versionsByPosition.subMap(from, to).keySet());
      assertThat(store.countRecords(from, to)).isEqualTo(expected.size());
      long digest = store.getDigest(0, from) ^ store.getDigest(from, to);
      assertThat(digest ^ store.getDigest(to, Positions.END))
          .isEqualTo(store.getDigest(0, Positions.END));
    }
  }

  @Test
  void digestDependsOnContentAndNotOnHistory() {
    StoreHarness other = new StoreHarness(2);
    other.writeDurably(history.reversed());
    long digest = store.getDigest(0, Positions.END);
    assertThat(other.store.getDigest(0, Positions.END)).isEqualTo(digest);

    other.writeDurably(List.of(createVersion(history.getFirst().key(), 3, 0, 0)));

    assertThat(other.store.getDigest(0, Positions.END)).isNotEqualTo(digest);
  }

  @Test
  void limitedIntervalsAreWithinTheLimitsAndNearlyFull() {
    int[][] limits = {{1, 1 << 20}, {100, 1 << 20}, {1024, 5000}, {1024, 1}, {5000, 1 << 30}};
    for (int[] limit : limits) {
      for (long from = 0, end; from < Positions.END; from = end) {
        end = store.limitInterval(from, Positions.END, limit[0], limit[1]);
        var versions = versionsByPosition.subMap(from, end).values();
        int byteCount = versions.stream().mapToInt(version -> version.encoded().limit()).sum();

        assertThat(end).isGreaterThan(from).isLessThanOrEqualTo(Positions.END);
        assertThat(versions).hasSizeLessThanOrEqualTo(limit[0]);
        assertThat(byteCount <= limit[1] || versions.size() == 1).isTrue();
        assertThat(
                end == Positions.END
                    || versions.size() > limit[0] * 0.8
                    || byteCount > limit[1] / 2)
            .as("nearly full: recordCount=%d, byteCount=%d", versions.size(), byteCount)
            .isTrue();
      }
    }
  }

  @Test
  void looksUpKeysInOrderWithTheirCommit() {
    Version durable = harness.expected.values().iterator().next();
    Version pending = createVersion("pending", 1, 10, 0);
    harness.tryWrite(List.of(pending), false);
    List<Version> keys = List.of(pending, createVersion("absent", 1, 10, 0), durable);
    List<Version> found = new ArrayList<>(Collections.nCopies(keys.size(), null));
    long[] commits = new long[keys.size()];

    store.lookUp(
        createBatch(keys),
        (index, buffer, offset, commit) -> {
          found.set(index, buffer == null ? null : Version.decode(buffer, offset));
          commits[index] = commit;
        });

    assertThat(found).containsExactly(pending, null, durable);
    assertThat(commits[0]).isEqualTo(store.getDurableCommit() + 1);
    assertThat(commits[2]).isLessThanOrEqualTo(store.getDurableCommit());
  }

  @Test
  void entryKeepsItsCommitAcrossTheWrapAround() {
    long commit = (3L << 28) - 2;
    long entry = Entries.create(12345, commit);

    assertThat(Entries.getRequiredCommit(entry, commit + 1000)).isEqualTo(commit);
    assertThat(Entries.getAddress(entry)).isEqualTo(12345);
  }
}
