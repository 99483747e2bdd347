package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Pipelines commands on one RESP connection. A read must see the connection's earlier acknowledged
 * writes, and none of its later ones. Text is ISO 8859-1.
 */
final class RespClient implements PortConnection {
  private final SimulatedCluster cluster;
  private final Gateway gateway;
  private final RandomGenerator random;
  private final PortChannel channel;
  private final ByteBuf input = Unpooled.buffer();
  private final ArrayDeque<Consumer<Reply>> handlers = new ArrayDeque<>();
  private final List<CheckedRequests.Write> openWrites = new ArrayList<>();

  /** {@code elements} has the text of a string or an error, or those of an array; none for null. */
  private record Reply(boolean isError, List<String> elements) {
    /** Returns the first word of a string or an error. */
    String getCode() {
      return elements.getFirst().split(" ", 2)[0];
    }
  }

  RespClient(SimulatedCluster cluster, Gateway gateway, RandomGenerator random) {
    this.cluster = cluster;
    this.gateway = gateway;
    this.random = random;
    channel = new PortChannel(gateway.thread(), random, this::receiveReplies);
  }

  @Override
  public PortChannel getChannel() {
    return channel;
  }

  @Override
  public boolean isIdle() {
    return handlers.isEmpty();
  }

  @Override
  public void sendWrite(Version version) {
    CheckedRequests.Write write =
        cluster.getRequests().beginWrite(gateway, this, List.of(version.toRow()));
    openWrites.add(write);
    sendCommand(
        createWriteCommand(version),
        reply -> {
          openWrites.remove(write);
          cluster.incrementCounter("RESP writes");
          String code = reply.getCode();
          write.finish(List.of(code.equals("OK") ? Outcome.SAVED : Outcome.valueOf(code)));
        });
  }

  private List<String> createWriteCommand(Version version) {
    KeyVersion written = version.keyVersion;
    String key = new String(version.meter.key, ISO_8859_1);
    String text = written.generation() + ":" + written.sequence();
    String value = new String(version.value, ISO_8859_1);
    if (written.isDeleted()) {
      return List.of("METER.DELETE", key, text);
    } else if (!written.hasReading()) {
      return List.of("METER.RESET", key, Long.toString(written.generation()));
    }
    String command = random.nextInt(4) == 0 ? "METER.MPUT" : "METER.PUT";
    return version.hasWriterTime
        ? List.of(command + "AT", key, text, Long.toString(version.foreignReceiveTime), value)
        : List.of(command, key, text, value);
  }

  @Override
  public void sendRead(Meter meter) {
    CheckedRequests.KeyRead read = cluster.getRequests().beginRead(gateway, this, meter);
    List<CheckedRequests.Write> earlierWrites = List.copyOf(openWrites);
    boolean isVersionRead = random.nextInt(3) == 0;
    sendCommand(
        List.of(isVersionRead ? "METER.VERSION" : "METER.GET", new String(meter.key, ISO_8859_1)),
        reply -> {
          cluster.incrementCounter("RESP reads");
          earlierWrites.forEach(read::requireOutcomes);
          if (reply.isError() && reply.elements().getFirst().contains("a later write")) {
            read.failForLaterWrite(openWrites);
          } else if (reply.isError()) {
            read.fail(Outcome.valueOf(reply.getCode()));
          } else if (isVersionRead) {
            KeyVersion version = KeyVersion.parseText("reply", reply.getCode());
            read.finish(version::equals, null);
          } else if (reply.elements().isEmpty()) {
            read.finish(version -> !version.hasReading(), null);
          } else {
            long sequence = Long.parseLong(reply.elements().getFirst());
            read.finish(
                version -> version.hasReading() && version.sequence() == sequence,
                reply.elements().getLast().getBytes(ISO_8859_1));
          }
        });
  }

  private void sendCommand(List<String> words, Consumer<Reply> handler) {
    var command = new StringBuilder("*" + words.size() + "\r\n");
    words.forEach(word -> command.append('$').append(word.length()).append("\r\n" + word + "\r\n"));
    handlers.add(handler);
    channel.sendBytes(command.toString().getBytes(ISO_8859_1));
  }

  private void receiveReplies(ByteBuf output) {
    input.writeBytes(output);
    output.release();
    for (Reply reply = decodeReply(); reply != null; reply = decodeReply()) {
      input.discardReadBytes();
      handlers.remove().accept(reply);
    }
    input.readerIndex(0);
  }

  /** Returns null if the reply is incomplete. */
  private @Nullable Reply decodeReply() {
    int lineBytes = input.bytesBefore((byte) '\n') + 1;
    if (lineBytes == 0) {
      return null;
    }
    String line = input.readString(lineBytes, ISO_8859_1).strip();
    char type = line.charAt(0);
    if (type != '$' && type != '*') {
      return new Reply(type == '-', List.of(line.substring(1)));
    }
    int length = Integer.parseInt(line.substring(1));
    List<String> elements = new ArrayList<>();
    if (type == '$' && length >= 0) {
      if (!input.isReadable(length + 2)) {
        return null;
      }
      elements.add(input.readString(length + 2, ISO_8859_1).substring(0, length));
    }
    for (int index = 0; type == '*' && index < length; index++) {
      Reply element = decodeReply();
      if (element == null) {
        return null;
      }
      elements.addAll(element.elements());
    }
    return new Reply(false, elements);
  }
}
