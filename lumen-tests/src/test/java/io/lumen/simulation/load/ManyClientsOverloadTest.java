package io.lumen.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.lumen.simulation.cluster.Gateway;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The per-client work of 200 clients leaves overloaded nodes their goodput. */
class ManyClientsOverloadTest extends OverloadFixture {
  @Test
  void metricsReportsOfManyClientsLeaveTheCpuToTheirWrites() {
    double capacity = 4 * CAPACITY;
    LoadStream writers = addWriters(200);
    limitAllNodes(Resource.CPU, capacity);
    scenario.runUntilSecond(START_SECOND);
    writers.setWriteRate(10 * capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.95 * capacity);
  }

  /** One call of each client takes the disks longer than a quarter of the timeout. */
  @Test
  void writesOfManyClientsDoNotExpireInFlight() {
    double capacity = 0.4 * CAPACITY;
    LoadStream writers = addWriters(200);
    writers.setWriteRate(5 * capacity);
    scenario.runUntilSecond(START_SECOND);
    limitAllNodes(Resource.DISK, capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.9 * capacity);
  }

  /** With a packet for each read, the reads alone would take 94% of the CPU. */
  @Test
  void singleKeyReadsOfManyClientsLeaveHalfOfTheCpuToTheirWrites() {
    double capacity = 4 * CAPACITY;
    List<Gateway> clients = scenario.addClients(200);
    LoadStream writers = scenario.addStream("Writers", clients, keys);
    scenario.addStream("Readers", clients, keys, 1).setReadRate(5_000);
    writers.setWriteRate(2 * capacity);
    scenario.runUntilSecond(START_SECOND);
    limitAllNodes(Resource.CPU, capacity);
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.5 * capacity);
  }

  /** With a packet for each call, the reads alone would exceed the CPU. */
  @Test
  void smallReadsOfManyClientsDoNotStarveTheirSmallWrites() {
    double writeRate = 5_000;
    List<Gateway> clients = scenario.addClients(200);
    LoadStream writers = scenario.addStream("Writers", clients, keys, 10);
    scenario.addStream("Readers", clients, keys, 2).setReadRate(2_222);
    writers.setWriteRate(writeRate);
    scenario.runUntilSecond(START_SECOND);
    scenario.getNodes().forEach(node -> node.setCpuShare(0.01));
    scenario.runUntilSecond(END_SECOND);

    assertThat(writers.getStatistics(START_SECOND, END_SECOND).getGoodput())
        .isGreaterThanOrEqualTo(0.6 * writeRate);
  }
}
