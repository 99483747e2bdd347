package io.lumen.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lumen.client.RecordList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two values of one version exempt a read from AVAILABILITY only until the third home is DOWN. */
class ConflictAvailabilityTest extends RawRecordFixture {
  @Test
  void readSucceedsOnceTheThirdHomeIsDown() {
    assertThat(readBesideADownHome()).containsExactly(1L);
  }

  @Test
  void checkerDetectsAReadThatWaitsForADownHome() {
    Throwable failure =
        Mutation.CONFLICT_WAITS_FOR_DOWN_HOME.applyDuring(
            () -> catchThrowable(this::readBesideADownHome));

    assertThat(failure).hasMessageContaining("could serve it");
  }

  private List<Long> readBesideADownHome() {
    startCluster(3);
    cluster.getAvailability().start();
    Meter meter = cluster.getMeters().add("meter");
    getNode(0).kill();
    runForSeconds(10);
    for (SimulatedNode home : List.of(getNode(1), getNode(2))) {
      var records = new RecordList();
      meter.createVersion(1, 16).addUncheckedAttempt(records);
      storeRecords(home, records);
    }
    return cluster.join(cluster.getRequests().read(client, List.of(meter)));
  }
}
