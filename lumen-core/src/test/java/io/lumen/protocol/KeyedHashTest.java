package io.lumen.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyedHashTest {
  @ParameterizedTest
  @CsvSource({"8, 5019212508265269310", "200, 9064550345754273705"})
  void hashesARecordAsRelease030Does(int valueLength, long expectedHash) {
    var hash = KeyedHash.decode(new ByteSource(new ByteSink().putLong(1).putLong(2).toBuffer()));
    var records = new RecordList();
    records.add("meter-1".getBytes(UTF_8), 7, "v".repeat(valueLength).getBytes(UTF_8));

    assertThat(hash.hashRecord(records.getBuffer(), 0)).isEqualTo(expectedHash);
  }
}
