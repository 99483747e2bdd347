package io.lumen.experiments.interfaces;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.Reading;
import io.lumen.cluster.LocalNode;
import io.lumen.ring.PartitionRange;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The JDK's {@link HttpURLConnection} with keep-alive, and Jackson, aimed at one node. */
record HttpStoreClient(LocalNode node) implements StoreClient {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String SEQUENCE_HEADER = "Lumen-Sequence";

  @Override
  public void putReadings(List<Reading> readings) throws IOException {
    if (readings.size() == 1) {
      Reading reading = readings.getFirst();
      HttpURLConnection request = openRequest("PUT", "/" + new String(reading.key(), US_ASCII));
      request.setRequestProperty(SEQUENCE_HEADER, Long.toString(reading.sequence()));
      checkSaved(exchangeJson(request, reading.value()).get("outcome"));
      return;
    }
    ObjectNode body = MAPPER.createObjectNode();
    ArrayNode records = body.putArray("records");
    for (Reading reading : readings) {
      records
          .addObject()
          .put("key", new String(reading.key(), US_ASCII))
          .put("sequence", reading.sequence())
          .put("value_base64", reading.value());
    }
    for (JsonNode outcome :
        exchangeJson(openRequest("POST", ":batchPut"), MAPPER.writeValueAsBytes(body))
            .get("outcomes")) {
      checkSaved(outcome);
    }
  }

  @Override
  public List<Reading> getReadings(List<byte[]> keys) throws IOException {
    if (keys.size() == 1) {
      HttpURLConnection request = openRequest("GET", "/" + new String(keys.getFirst(), US_ASCII));
      byte[] value = readBody(request);
      return List.of(
          new Reading(keys.getFirst(), request.getHeaderFieldLong(SEQUENCE_HEADER, -1), value));
    }
    ObjectNode body = MAPPER.createObjectNode();
    ArrayNode names = body.putArray("keys");
    keys.forEach(key -> names.add(new String(key, US_ASCII)));
    return toReadings(
        exchangeJson(openRequest("POST", ":batchGet"), MAPPER.writeValueAsBytes(body)));
  }

  @Override
  public Page scanPage(long cursor, PartitionRange partitions, int count) throws IOException {
    String query =
        "?cursor=%d&first_partition=%d&last_partition=%d&count=%d"
            .formatted(cursor, partitions.first(), partitions.last(), count);
    JsonNode page = fetchJson(openRequest("GET", query));
    return new Page(toReadings(page), Long.parseLong(page.get("cursor").asText()));
  }

  @Override
  public int countSilentKeys(PartitionRange partitions) throws IOException {
    String query =
        ":silent?seconds=0&count=2000&first_partition=%d&last_partition=%d&cursor="
            .formatted(partitions.first(), partitions.last());
    int keyCount = 0;
    String cursor = "0";
    do {
      JsonNode page = fetchJson(openRequest("GET", query + cursor));
      cursor = page.get("cursor").asText();
      keyCount += page.get("records").size();
    } while (!cursor.equals("0"));
    return keyCount;
  }

  @Override
  public int countHomes(byte[] key) throws IOException {
    return fetchJson(openRequest("GET", ":locate?key=" + new String(key, US_ASCII)))
        .get("homes")
        .size();
  }

  @Override
  public String deleteKey(byte[] key, long sequence) throws IOException {
    HttpURLConnection request = openRequest("DELETE", "/" + new String(key, US_ASCII));
    request.setRequestProperty(SEQUENCE_HEADER, Long.toString(sequence));
    return fetchJson(request).get("outcome").asText();
  }

  @Override
  public void resetKey(byte[] key) throws IOException {
    HttpURLConnection request = openRequest("POST", "/" + new String(key, US_ASCII) + ":reset");
    request.setRequestProperty("Lumen-Generation", Long.toString(System.currentTimeMillis()));
    checkSaved(fetchJson(request).get("outcome"));
  }

  private static JsonNode fetchJson(HttpURLConnection request) throws IOException {
    return MAPPER.readTree(readBody(request));
  }

  private HttpURLConnection openRequest(String method, String suffix) throws IOException {
    URI uri = URI.create("http://" + node.host() + ":" + node.httpPort() + "/v1/meters" + suffix);
    var request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestMethod(method);
    return request;
  }

  private static JsonNode exchangeJson(HttpURLConnection request, byte[] body) throws IOException {
    request.setDoOutput(true);
    request.getOutputStream().write(body);
    return fetchJson(request);
  }

  private static byte[] readBody(HttpURLConnection request) throws IOException {
    try (InputStream input = request.getInputStream()) {
      byte[] body = new byte[request.getContentLength()];
      input.readNBytes(body, 0, body.length);
      return body;
    }
  }

  private static void checkSaved(JsonNode outcome) throws IOException {
    if (!outcome.asText().equals("SAVED")) {
      throw new IOException(outcome.asText());
    }
  }

  private static List<Reading> toReadings(JsonNode response) {
    List<Reading> readings = new ArrayList<>();
    for (JsonNode record : response.get("records")) {
      readings.add(
          new Reading(
              record.get("key").asText(),
              Long.parseLong(record.get("sequence").asText()),
              Base64.getDecoder().decode(record.get("value_base64").asText())));
    }
    return readings;
  }
}
