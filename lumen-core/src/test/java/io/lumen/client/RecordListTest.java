package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class RecordListTest {
  enum Operation {
    ADD,
    CLEAR,
    RELEASE,
    OPEN_SNAPSHOT,
    CLOSE_SNAPSHOT
  }

  private record Snapshot(RecordList records, List<Reading> expected) {}

  @Test
  void failedAddLeavesNoRecord() {
    ByteBuffer buffer = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).limit(4);
    var records = new RecordList();
    for (int offset : new int[] {-1, 1, Integer.MAX_VALUE}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> records.add(buffer, offset, 4, 1, buffer, 0, 4));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> records.add(buffer, 0, 4, 1, buffer, offset, 4));
      assertThatIllegalArgumentException().isThrownBy(() -> records.addKey(buffer, offset, 4));
    }

    assertThat(records.size()).isZero();
    assertThat(records.getByteCount()).isZero();
  }

  @Property(seed = "1", tries = 300)
  void openSnapshotsNeverChange(
      @ForAll boolean isPooled, @ForAll @Size(max = 80) List<Operation> operations) {
    RecordList records = isPooled ? RecordList.createPooled(1, 1024) : new RecordList(4, 4096);
    var expected = new ArrayList<Reading>();
    var snapshots = new ArrayDeque<Snapshot>();
    int sequence = 0;
    for (Operation operation : operations) {
      switch (operation) {
        case ADD -> {
          sequence++;
          var reading = new Reading("key-" + sequence, sequence, new byte[sequence * 97]);
          records.add(reading.key(), sequence, reading.value());
          expected.add(reading);
        }
        case CLEAR -> {
          records.clear();
          expected.clear();
        }
        case RELEASE -> {
          records.release();
          expected.clear();
        }
        case OPEN_SNAPSHOT ->
            snapshots.add(new Snapshot(records.openSnapshot(), List.copyOf(expected)));
        case CLOSE_SNAPSHOT -> {
          if (!snapshots.isEmpty()) {
            snapshots.remove().records().closeSnapshot();
          }
        }
      }
      assertThat(toReadings(records)).isEqualTo(expected);
      snapshots.forEach(it -> assertThat(toReadings(it.records())).isEqualTo(it.expected()));
    }
  }

  @Test
  void sharesMemoryWithASnapshotAndReusesItAfterwards() {
    RecordList records = new RecordList().addKey(new byte[1]);
    ByteBuffer buffer = records.getBuffer();

    RecordList snapshot = records.openSnapshot();
    assertThat(snapshot.getBuffer()).isSameAs(buffer);
    snapshot.closeSnapshot();
    records.clear();

    assertThat(records.getBuffer()).isSameAs(buffer);
  }

  private static List<Reading> toReadings(RecordList records) {
    return IntStream.range(0, records.size()).mapToObj(records::getReading).toList();
  }
}
