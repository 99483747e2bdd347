package io.lumen.status;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lumen.ring.PartitionRange;
import io.lumen.ring.ReplicaSet;
import io.lumen.ring.Ring;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The homes of every partition, as the JSON of {@code /v1/ring}. It may run on any thread. */
public record RingJson(@Nullable Ring ring) implements JsonWriter {
  @Override
  public void writeFields(JsonGenerator json) throws IOException {
    json.writeNumberField("epoch", ring == null ? 0 : ring.getEpoch());
    json.writeArrayFieldStart("replica_sets");
    for (ReplicaSet set : ring == null ? List.<ReplicaSet>of() : ring.getReplicaSets()) {
      json.writeStartObject();
      writeDiskIds(json, "homes", set, 0, Ring.RACK_COUNT);
      writeDiskIds(json, "incoming_homes", set, Ring.RACK_COUNT, set.homes().size());
      json.writeArrayFieldStart("ranges");
      for (PartitionRange range : set.ranges()) {
        json.writeArray(new int[] {range.first(), range.last()}, 0, 2);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeDiskIds(
      JsonGenerator json, String field, ReplicaSet set, int fromIndex, int toIndex)
      throws IOException {
    json.writeArrayFieldStart(field);
    for (int index = fromIndex; index < toIndex; index++) {
      json.writeString(StatusJson.formatId(set.homes().get(index).diskId()));
    }
    json.writeEndArray();
  }
}
