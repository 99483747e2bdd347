package io.lumen.network;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.SimulatedNetwork;
import io.lumen.simulation.Simulation;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  private static final String NAME = "node.test";
  private static final List<InetAddress> OLD = List.of(InetAddress.ofLiteral("127.0.0.2"));
  private static final List<InetAddress> NEW = List.of(InetAddress.ofLiteral("127.0.0.3"));

  private final Simulation simulation = new Simulation(1);
  private final Queue<Consumer<List<InetAddress>>> lookups = new ArrayDeque<>();
  private final List<List<InetAddress>> results = new ArrayList<>();
  private final HostResolver resolver =
      new HostResolver(
          new SimulatedNetwork(simulation).startProcess(new Address("local", 1)).createThread("a"),
          (_, callback) -> lookups.add(callback));

  private void resolveHost(List<InetAddress> answer) {
    resolver.resolveHost(NAME, results::add);
    lookups.remove().accept(answer);
    simulation.runFor(SECONDS.toNanos(1));
  }

  @Test
  void followsAChangeAndKeepsTheLastAddressesWhileLookupsFail() {
    resolveHost(List.of());
    resolveHost(OLD);
    resolveHost(List.of());
    resolveHost(NEW);

    assertThat(results).containsExactly(List.of(), OLD, OLD, NEW);
  }

  @Test
  void usesTheLastAddressesAndOneLookupWhileTheNameServerHangs() {
    resolveHost(OLD);

    resolver.resolveHost(NAME, results::add);
    resolver.resolveHost(NAME, results::add);
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(results).containsExactly(OLD, OLD, OLD);
    assertThat(lookups).hasSize(1);
  }

  @Test
  void refreshesKnownAddressesInTheBackground() {
    resolveHost(OLD);
    assertThat(resolver.getKnownAddresses(NAME)).isEqualTo(OLD);
    assertThat(lookups).isEmpty();

    simulation.runFor(SECONDS.toNanos(2));
    assertThat(resolver.getKnownAddresses(NAME)).isEqualTo(OLD);
    lookups.remove().accept(NEW);
    simulation.runFor(SECONDS.toNanos(1));

    assertThat(resolver.getKnownAddresses(NAME)).isEqualTo(NEW);
  }

  @Test
  void needsNoLookupForAnIpAddress() {
    assertThat(resolver.getKnownAddresses("127.0.0.2")).isEqualTo(OLD);
    assertThat(lookups).isEmpty();
  }
}
