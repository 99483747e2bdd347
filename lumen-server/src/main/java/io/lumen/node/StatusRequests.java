package io.lumen.node;

import io.lumen.peer.Call;
import io.lumen.protocol.Frame;
import io.lumen.status.ClusterHealth;
import io.lumen.status.JsonWriter;
import io.lumen.status.StatusJson;
import io.lumen.status.StatusSource;
import io.lumen.status.StopCheck;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers the peer port's requests that need a survey of the cluster. */
final class StatusRequests {
  private static final int MAX_PENDING_COUNT = 64;
  private static final int MAX_NAME_LIST_BYTES = 128 << 10;

  /** Ends a CHECK_STOP that continues a pending check. */
  private static final Pattern CONTINUATION = Pattern.compile("\\x00([0-9a-f]{16})\\z");

  private final StatusSource node;
  private int pendingCount;

  StatusRequests(StatusSource node) {
    this.node = node;
  }

  void handleGetStatus(Call call) {
    runAfterSurvey(
        call, health -> call.reply(ByteBuffer.wrap(StatusJson.encodeStatus(node, health))));
  }

  void handleCheckStop(Call call, Frame frame) {
    if (frame.body().remaining() > MAX_NAME_LIST_BYTES) {
      call.refuse(
          "the names must be at most %d bytes, but are %d bytes"
              .formatted(MAX_NAME_LIST_BYTES, frame.body().remaining()));
      return;
    }
    Matcher continuation = CONTINUATION.matcher(frame.decodeText());
    Long checkId =
        continuation.find() ? HexFormat.fromHexDigitsToLong(continuation.group(1)) : null;
    Set<String> names = Set.copyOf(List.of(continuation.replaceFirst("").split("\n", -1)));
    runAfterSurvey(
        call,
        health -> {
          try {
            pendingCount++;
            StopCheck.evaluateStop(
                node,
                health,
                names,
                checkId,
                check -> {
                  pendingCount--;
                  call.reply(ByteBuffer.wrap(JsonWriter.encodeObject(check)));
                });
          } catch (IllegalArgumentException e) {
            pendingCount--;
            call.refuse(String.valueOf(e.getMessage()));
          }
        });
  }

  private void runAfterSurvey(Call call, Consumer<ClusterHealth> action) {
    if (pendingCount == MAX_PENDING_COUNT) {
      call.refuse("too many status requests are waiting: limit=" + MAX_PENDING_COUNT);
      return;
    }
    pendingCount++;
    node.getClusterMonitor()
        .surveyHealth(
            health -> {
              pendingCount--;
              action.accept(health);
            });
  }
}
