package io.lumen.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.client.RecordList;
import io.lumen.fuzz.FuzzTarget;
import io.lumen.protocol.ByteSink;
import io.lumen.status.JsonWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** Records that parse come back unchanged from the JSON of a response. */
public final class RecordJsonFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    String body =
        """
        {"records": [{"key": "é\\u0000\\ud83d\\ude00", "sequence": "9223372036854775807", "value": ""},
                     {"key_base64": "/wA=", "sequence": 1, "value_base64": "AAEC"}]}""";
    return List.of(body.getBytes(UTF_8));
  }

  @Override
  public void parseInput(byte[] input) {
    RecordList records = parseRecords(input);
    RecordList copy;
    try {
      copy =
          parseRecords(
              JsonWriter.encodeObject(json -> RecordJson.writeRecords(json, records, true)));
    } catch (IllegalArgumentException e) {
      throw new AssertionError("The JSON of a response does not parse", e);
    }
    assertThat(copy.size()).isEqualTo(records.size());
    for (int index = 0; index < records.size(); index++) {
      assertThat(copy.getReading(index)).isEqualTo(records.getReading(index));
    }
  }

  private static RecordList parseRecords(byte[] json) {
    return RecordJson.parseRecords(new ByteSink().put(ByteBuffer.wrap(json)));
  }

  @Override
  public boolean isRejection(RuntimeException failure) {
    return failure instanceof IllegalArgumentException;
  }
}
