package io.lumen.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.http.HttpFixture.Client;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestHeadsTest {
  @AutoClose private final HttpFixture fixture = new HttpFixture();

  private String sendRequest(String methodAndTarget, String header) {
    Client client = fixture.connect();
    client.send(methodAndTarget + " HTTP/1.1\r\n" + header + "\r\n\r\n");
    return client.receiveAll();
  }

  @BeforeEach
  void saveReading() {
    sendRequest("PUT /v1/meters/k", "Lumen-Sequence: 5");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/meters/k#2, Accept: */*, %23",
    "PUT http://localhost/v1/meters/k#2, Accept: */*, %23",
    "DELETE /v1/meters/k#2, Accept: */*, %23",
    "POST /v1/meters/k:reset#2, Accept: */*, %23",
    "GET /v1/meters/k#2, Accept: */*, %23",
    "GET /v1/meters:locate?key=k#2, Accept: */*, %23",
    "PUT /v1/meters/k?2, Accept: */*, unknown query parameters",
    "POST /v1/meters/k:reset?dry_run=true, Lumen-Version: 0:5, unknown query parameters",
    "PUT /v1/meters/k, If-None-Match: *, if-none-match",
    "PUT /v1/meters/k, If-Match: \"4\", if-match",
    "PUT /v1/meters/k, 'If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT', if-unmodified-since",
    "DELETE /v1/meters/k, If-Match: \"4\", if-match",
    "POST /v1/meters/k:reset, If-Match: \"4\", if-match"
  })
  void refusesAFragmentOrAPrecondition(String methodAndTarget, String header, String expectedText) {
    String response = sendRequest(methodAndTarget, "Lumen-Sequence: 900\r\n" + header);

    assertThat(response).startsWith("HTTP/1.1 400").contains(expectedText);
    assertThat(fixture.backend.readingsByKey).containsOnlyKeys("k");
    assertThat(fixture.backend.readingsByKey.get("k").sequence()).isEqualTo(5);
  }

  @Test
  void acceptsAnEncodedNumberSignAndAConditionalRead() {
    assertThat(sendRequest("PUT /v1/meters/k%232;3", "Lumen-Sequence: 1"))
        .startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /v1/meters/k", "If-None-Match: \"4\"")).startsWith("HTTP/1.1 200");
    assertThat(fixture.backend.readingsByKey).containsOnlyKeys("k", "k#2;3");
  }

  @Test
  void keepsASemicolonInAQueryValue() {
    var query = new Query(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/?key=d;"));

    assertThat(query.takeBytes("key")).isEqualTo("d;".getBytes(ISO_8859_1));
  }
}
