package io.lumen.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.http.HttpFixture.Client;
import io.lumen.protocol.Role;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamedResponseTest {
  @AutoClose private final HttpFixture fixture = new HttpFixture();
  private final Client client = fixture.connect();
  private int closeCount;

  private final class IdleBody implements StreamedBody {
    private final HttpRequest request;

    IdleBody(HttpRequest request) {
      this.request = request;
    }

    @Override
    public HttpRequest getRequest() {
      return request;
    }

    @Override
    public CompletableFuture<Chunk> takeChunk() {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {
      closeCount++;
    }
  }

  @BeforeEach
  void requestStream() {
    fixture.routes.add(
        new Route(
            HttpMethod.GET,
            "/stream",
            Role.READ,
            0,
            request ->
                CompletableFuture.supplyAsync(
                    () -> Response.createStream("text/event-stream", new IdleBody(request.head())),
                    fixture.scheduler::execute)));
    client.send("GET /stream HTTP/1.1\r\n\r\n");
  }

  @Test
  void disablesTheBufferingOfProxies() {
    assertThat(client.receiveAll()).contains("X-Accel-Buffering: no\r\n");
    assertThat(closeCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWhenTheClientCloses(boolean hasBegun) {
    if (hasBegun) {
      client.receiveAll();
    }

    client.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    client.receiveAll();

    assertThat(closeCount).isOne();
  }
}
