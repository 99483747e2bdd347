package io.lumen.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request's query parameters. A misspelled one is an error, not a silent default. */
final class Query {
  private final Map<String, List<String>> parameters;

  Query(HttpRequest head) {
    parameters = new HashMap<>(new QueryStringDecoder(head.uri()).parameters());
  }

  long takeNumber(String name, long defaultValue) {
    List<String> values = parameters.remove(name);
    return values == null
        ? defaultValue
        : RecordJson.parseNonNegative(name, String.join(",", values));
  }

  void checkAllTaken() {
    if (!parameters.isEmpty()) {
      throw new IllegalArgumentException("unknown query parameters: " + parameters.keySet());
    }
  }
}
