package io.lumen.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.lumen.protocol.Records;
import org.junit.jupiter.api.Test;

class BatchEncoderTest {
  private static final byte[] KEY = {1};

  @Test
  void writesDeletionThatWasAddedToReadResult() {
    RecordList records = markReceived(new RecordList().add(KEY, 5, KEY)).addDeletion(KEY, 6);

    RecordList prepared = BatchEncoder.prepareWrite(records);

    assertThat(prepared.getReceiveTime(0)).isZero();
    assertThat(prepared.getVersion(1).isDeleted()).isTrue();
    assertThat(prepared.getReading(1)).isNull();
    assertThat(Records.getSequence(prepared.getBuffer(), prepared.getOffset(1))).isEqualTo(6);
  }

  @Test
  void refusesDeletedKeyOfReadResult() {
    RecordList records = markReceived(new RecordList().addDeletion(KEY, 6));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> BatchEncoder.prepareWrite(records))
        .withMessageStartingWith("records[0]");
  }

  private static RecordList markReceived(RecordList records) {
    Records.setRestoredReceiveTime(records.getBuffer(), records.getOffset(0), 1_000);
    return records;
  }
}
