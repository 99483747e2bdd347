package io.lumen.storage;

import static io.lumen.storage.TestRecords.createReadings;
import static io.lumen.storage.TestRecords.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Positions;
import io.lumen.storage.Entries.ChangeFilter;
import io.lumen.storage.TestRecords.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeListingTest {
  private static final int MAX_RECORDS = 70;
  private static final int MAX_BYTES = 4000;

  private final StoreHarness harness = new StoreHarness(1);

  @Test
  void listsEachChangeOnceInBoundedPages() {
    harness.writeDurably(createTaggedVersions(4000, 1));
    harness.writeDurably(createReadings(0, 500, 1, 8));
    long afterCommit = harness.store.getDurableCommit();
    assertThat(listChanges(afterCommit)).isEmpty();
    List<Version> changes = new ArrayList<>(createTaggedVersions(900, 2));
    changes.addAll(createReadings(450, 600, 2, 60));

    harness.writeDurably(changes);

    assertListed(changes, listChanges(afterCommit));
    assertListed(List.copyOf(harness.expected.values()), listChanges(0));
    harness.crashAndReopen();
    assertThat(new HashSet<>(listChanges(afterCommit))).containsAll(changes);
  }

  @Test
  void listsCopiedRecordsOnlyIfTheyMayHaveChanged() {
    long firstCommit = harness.store.getDurableCommit();
    List<Version> silentVersions = createTaggedVersions(300, 1);
    harness.writeDurably(silentVersions);
    long secondCommit = harness.store.getDurableCommit();
    List<Version> changes = List.of();
    for (int sequence = 2; harness.store.getCopiedBytes() < 100_000; sequence++) {
      changes = List.of(createVersion("{tag}busy", sequence, 1000, sequence));
      harness.writeDurably(changes);
    }

    assertListed(changes, listChanges(secondCommit));
    assertThat(listChanges(firstCommit)).containsAll(silentVersions);
    harness.crashAndReopen();
    assertThat(listChanges(firstCommit)).containsAll(silentVersions);
  }

  @Test
  void comparesCommitNumbersAcrossTheWrapAround() {
    long wrapCommit = 3L << 28;
    var filter = new ChangeFilter(wrapCommit + 5, wrapCommit - 2, wrapCommit + 5, 0);

    assertThat(filter.countMatch(Entries.create(1, wrapCommit - 2))).isZero();
    assertThat(filter.countMatch(Entries.create(1, wrapCommit - 1))).isOne();
    assertThat(filter.countMatch(Entries.create(1, wrapCommit + 5))).isOne();
    assertThat(filter.countMatch(Entries.NONE)).isZero();
    assertThat(
            new ChangeFilter(wrapCommit, 7, wrapCommit, 0)
                .countMatch(Entries.create(1, wrapCommit - 9)))
        .isOne();
  }

  @Test
  void upperBoundExcludesLaterChangesButNoCopiedRecord() {
    var filter = new ChangeFilter(20, 5, 10, 8);

    assertThat(filter.countMatch(Entries.create(1, 10))).isOne();
    assertThat(filter.countMatch(Entries.create(1, 11))).isZero();
    assertThat(filter.countMatch(Entries.markCopied(Entries.create(1, 7), 15))).isOne();
  }

  private static void assertListed(List<Version> expected, List<Version> listed) {
    assertThat(listed).hasSameSizeAs(expected);
    assertThat(new HashSet<>(listed)).isEqualTo(new HashSet<>(expected));
  }

  private static List<Version> createTaggedVersions(int count, long sequence) {
    return IntStream.range(0, count)
        .mapToObj(number -> createVersion("{tag}" + number, sequence, number % 40, number))
        .toList();
  }

  private List<Version> listChanges(long afterCommit) {
    List<Version> changes = new ArrayList<>();
    for (long from = 0; from < Positions.END; ) {
      List<Version> page = new ArrayList<>();
      ChangePage found =
          harness.store.collectChanges(
              from, Positions.END, afterCommit, Long.MAX_VALUE, MAX_RECORDS, MAX_BYTES);
      for (int index = 0; index < found.getCount(); index++) {
        var record = new ByteSink();
        found.appendRecord(index, record);
        page.add(Version.decode(record.getBuffer(), 0));
      }
      long end = found.getEnd();
      assertThat(end).isGreaterThan(from);
      assertThat(page).hasSizeLessThanOrEqualTo(MAX_RECORDS);
      assertThat(page.stream().mapToInt(version -> version.encoded().remaining()).sum())
          .isLessThanOrEqualTo(MAX_BYTES);
      changes.addAll(page);
      from = end;
    }
    return changes;
  }
}
