package io.lumen.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.network.Address;
import io.lumen.network.NettyScheduler;
import io.lumen.security.Secret;
import io.netty.channel.DefaultEventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DatagramAuthenticatorTest {
  private static final Secret SECRET = new Secret("s".repeat(32));
  private static final Secret OTHER_SECRET = new Secret("o".repeat(32));

  private record Packet(Address source, Address destination, ByteBuffer bytes) {}

  private final Random random = new Random(1);
  private final Deque<Packet> inFlight = new ArrayDeque<>();
  private final List<Packet> recording = new ArrayList<>();
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final Endpoint sender = new Endpoint(1, SECRET);
  private final Endpoint receiver = new Endpoint(2, SECRET);

  /** Creating one on the port of another is a restart. */
  private final class Endpoint {
    final Address address;
    final DatagramAuthenticator authenticator;
    final List<String> received = new ArrayList<>();

    Endpoint(int port, Secret... secrets) {
      var own = new Address("127.0.0.1", port);
      address = own;
      authenticator =
          new DatagramAuthenticator(
              () -> List.of(secrets),
              (to, bytes) -> inFlight.add(new Packet(own, to, bytes)),
              new NettyScheduler(new DefaultEventLoop()),
              random);
      endpoints.put(address, this);
    }

    void sendText(Endpoint destination, String text) {
      authenticator.send(destination.address, UTF_8.encode(text));
    }

    void receivePacket(Packet packet) {
      ByteBuffer payload = authenticator.unwrap(packet.source(), packet.bytes());
      if (payload != null) {
        received.add(UTF_8.decode(payload).toString());
      }
    }
  }

  private void deliverAll() {
    while (!inFlight.isEmpty()) {
      Packet packet = inFlight.remove();
      recording.add(packet);
      Objects.requireNonNull(endpoints.get(packet.destination())).receivePacket(packet);
    }
  }

  private void exchangeText(String text) {
    sender.sendText(receiver, text);
    deliverAll();
  }

  @Test
  void firstContactTakesThreeDatagramsAndLaterOnesTakeOne() {
    exchangeText("first");
    assertThat(recording).hasSize(3);
    exchangeText("later");
    assertThat(recording).hasSize(4);
    assertThat(recording.getLast().bytes().remaining()).isEqualTo("later".length() + 48);
    assertThat(receiver.received).containsExactly("first", "later");
  }

  @Test
  void ignoresAnotherSecretWithoutAnswering() {
    new Endpoint(3, OTHER_SECRET).sendText(receiver, "forged");
    deliverAll();
    assertThat(receiver.received).isEmpty();
    assertThat(recording).hasSize(1);
  }

  @Test
  void rejectsEveryAlteredByteAndEveryTruncation() {
    exchangeText("payload");
    ByteBuffer bytes = recording.getLast().bytes();
    for (int index = 0; index < bytes.limit(); index++) {
      assertThat(receiver.authenticator.isAuthentic(bytes.slice(0, index))).isFalse();
      bytes.put(index, (byte) (bytes.get(index) ^ 1));
      assertThat(receiver.authenticator.isAuthentic(bytes)).isFalse();
      bytes.put(index, (byte) (bytes.get(index) ^ 1));
    }
    assertThat(receiver.authenticator.isAuthentic(bytes)).isTrue();
  }

  @Test
  void recordingOfDeadNodeDeliversNothingAnywhere() {
    exchangeText("heartbeat 1");
    exchangeText("heartbeat 2");
    var bystander = new Endpoint(3, SECRET);
    var restartedSender = new Endpoint(1, SECRET);
    var restartedReceiver = new Endpoint(2, SECRET);
    receiver.received.clear();
    for (Endpoint target : List.of(receiver, bystander, restartedSender, restartedReceiver)) {
      List.copyOf(recording).forEach(target::receivePacket);
      deliverAll();
      assertThat(target.received).isEmpty();
    }
  }

  @Test
  void reachesRestartedReceiverWithoutLoss() {
    exchangeText("before");
    var restarted = new Endpoint(2, SECRET);
    exchangeText("after");
    assertThat(restarted.received).containsExactly("after");
  }

  @Test
  void deliversReorderedAndDuplicatedDatagramsOnce() {
    exchangeText("0");
    for (int index = 1; index < 50; index++) {
      sender.sendText(receiver, Integer.toString(index));
    }
    List<Packet> packets = new ArrayList<>(inFlight);
    packets.addAll(inFlight);
    Collections.shuffle(packets, random);
    packets.forEach(receiver::receivePacket);
    assertThat(receiver.received).hasSize(50).doesNotHaveDuplicates();
  }

  @Test
  void nodesInTheMiddleOfARotationHearEachOther() {
    var early = new Endpoint(3, OTHER_SECRET, SECRET);
    var late = new Endpoint(4, SECRET, OTHER_SECRET);
    early.sendText(late, "new");
    late.sendText(early, "old");
    deliverAll();
    assertThat(late.received).containsExactly("new");
    assertThat(early.received).containsExactly("old");
  }

  @Property(seed = "1")
  void windowAcceptsExactlyTheNewCountersThatAreRecent(
      @ForAll List<@IntRange(min = 1, max = 200) Integer> counters) {
    var window = new ReplayWindow();
    Set<Integer> seen = new HashSet<>();
    int highest = 0;
    for (int counter : counters) {
      assertThat(window.tryAccept(counter)).isEqualTo(seen.add(counter) && highest - counter < 64);
      highest = Math.max(highest, counter);
    }
  }
}
