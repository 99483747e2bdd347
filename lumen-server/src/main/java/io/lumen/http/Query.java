package io.lumen.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.protocol.Partitions;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request's query parameters. A misspelled one is an error, not a silent default. */
final class Query {
  private final Map<String, List<String>> parameters;

  Query(HttpRequest head) {
    // By default, the decoder also ends a value at ';'.
    QueryStringDecoder decoder =
        QueryStringDecoder.builder()
            .charset(ISO_8859_1)
            .semicolonIsNormalChar(true)
            .build(head.uri());
    parameters = new HashMap<>(decoder.parameters());
  }

  long takeNumber(String name, long defaultValue) {
    List<String> values = parameters.remove(name);
    return values == null
        ? defaultValue
        : RecordJson.parseNonNegative(name, String.join(",", values));
  }

  /** Returns the percent-decoded bytes of a parameter, or null if it is absent. */
  byte @Nullable [] takeBytes(String name) {
    List<String> values = parameters.remove(name);
    if (values != null && values.size() > 1) {
      throw new IllegalArgumentException("the query parameter %s is given twice".formatted(name));
    }
    return values == null ? null : values.getFirst().getBytes(ISO_8859_1);
  }

  int takeInteger(String name, int defaultValue) {
    return Math.clamp(takeNumber(name, defaultValue), 0, Integer.MAX_VALUE);
  }

  PartitionRange takePartitions() {
    return new PartitionRange(
        takeInteger("first_partition", 0), takeInteger("last_partition", Partitions.COUNT - 1));
  }

  /**
   * Returns the Unix seconds of the parameter {@code cutoff}, or -1. A variant of that name is an
   * error, because ignoring it would put live readings on a bill.
   */
  long takeCutoffTime() {
    for (String name : parameters.keySet()) {
      if (!name.equals("cutoff") && name.regionMatches(true, 0, "cut", 0, 3)) {
        throw new IllegalArgumentException(
            "unknown query parameter %s; send cutoff".formatted(name));
      }
    }
    return takeNumber("cutoff", -1);
  }

  SilenceFilter takeSilenceFilter() {
    long seconds = takeNumber("seconds", -1);
    if (seconds < 0) {
      throw new IllegalArgumentException("the query parameter seconds is required");
    }
    return new SilenceFilter(seconds, takeBytes("match"));
  }

  void checkAllTaken() {
    if (!parameters.isEmpty()) {
      throw new IllegalArgumentException("unknown query parameters: " + parameters.keySet());
    }
  }
}
