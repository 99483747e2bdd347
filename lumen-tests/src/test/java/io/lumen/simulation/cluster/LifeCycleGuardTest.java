package io.lumen.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lumen.client.RecordList;
import io.lumen.network.ConnectionHandler;
import io.lumen.protocol.ByteSink;
import io.lumen.protocol.Frame;
import io.lumen.protocol.FrameType;
import io.lumen.protocol.Hello;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.protocol.Role;
import io.lumen.protocol.Status;
import io.lumen.routing.RecordLifeCycle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The role and the feature level that tombstones and generations need. */
class LifeCycleGuardTest {
  private static final byte[] KEY = (Meters.UNTRACKED_KEY_PREFIX + "meter").getBytes(UTF_8);

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "REPLICATE", "OVERWRITE", "OVERWRITE_IN_PLACE"})
  void writeRoleCannotRaiseAGeneration(FrameType type) {
    var cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);

    assertThat(sendAsWriter(cluster, type, new RecordList().addTombstone(KEY, 1, Records.ABSENT)))
        .containsExactly(Status.REFUSED);
    assertThat(sendAsWriter(cluster, type, new RecordList().addTombstone(KEY, 1, 5)))
        .containsExactly(Status.OK);
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getNode().getStore().getRecordCount() == 0);
  }

  @Test
  void deleteIsRefusedUntilTheFeatureLevelHasRisen() {
    SimulatedCluster cluster;
    try (var _ =
        new MethodStub("io.lumen.topology.OperatorHandlers", "findCommonFeatureLevel", 1)) {
      cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    }
    cluster.getNodes().getLast().kill();

    assertThatThrownBy(() -> deleteCurrent(cluster))
        .hasMessageContaining("the cluster has level 1");
    assertThat(sendAsWriter(cluster, FrameType.REPLICATE, new RecordList().addDeletion(KEY, 1)))
        .containsExactly(Status.REFUSED);

    cluster.getNodes().getLast().start();
    cluster.waitUntil(
        "the level has risen", () -> cluster.getRings().getLatest().getFeatureLevel() > 1);
    assertThat(deleteCurrent(cluster)).isEqualTo(Outcome.SAVED);
  }

  @Test
  void resetIsRefusedUntilTheClusterHasSeals() {
    SimulatedCluster cluster;
    try (var _ =
        new MethodStub("io.lumen.topology.OperatorHandlers", "findCommonFeatureLevel", 2)) {
      cluster = new SimulatedCluster(1, 3, ClusterSettings.DEFAULT);
    }
    cluster.getNodes().getLast().kill();
    RecordList row = new RecordList().addTombstone(KEY, 1, 5);

    assertThatThrownBy(() -> callLifeCycle(cluster, it -> it.resetKey(KEY)))
        .hasMessageContaining("needs feature level 3, but the cluster has level 2");
    assertThatThrownBy(() -> callLifeCycle(cluster, it -> it.restoreVersions(row)))
        .hasMessageContaining("needs feature level 3");
    assertThat(cluster.getRunningNodes())
        .allMatch(node -> node.getNode().getStore().getRecordCount() == 0);

    cluster.getNodes().getLast().start();
    cluster.waitUntil(
        "the level has risen", () -> cluster.getRings().getLatest().getFeatureLevel() > 2);
    Outcome outcome = callLifeCycle(cluster, it -> it.resetKey(KEY));
    assertThat(outcome).isEqualTo(Outcome.SAVED);
  }

  private static Outcome deleteCurrent(SimulatedCluster cluster) {
    return callLifeCycle(cluster, it -> it.deleteCurrent(KEY));
  }

  private static <T> T callLifeCycle(
      SimulatedCluster cluster, Function<RecordLifeCycle, CompletableFuture<T>> request) {
    Gateway gateway = cluster.getNodes().getFirst().getGateway();
    return cluster.join(
        CompletableFuture.completedFuture(gateway.router().getLifeCycle())
            .thenComposeAsync(request, gateway.thread()::execute));
  }

  /**
   * Sends one frame on a connection with the write role, and returns the statuses of its replies.
   */
  private static List<Status> sendAsWriter(
      SimulatedCluster cluster, FrameType type, RecordList records) {
    List<Status> statuses = new ArrayList<>();
    ConnectionHandler session = cluster.getNodes().getFirst().getNode().createSession();
    session.onOpened(new StatusRecorder(statuses, Role.WRITE));
    session.onFrame(new Frame(FrameType.HELLO, Status.OK, 1, 1, 0, 0, Hello.forClient(0).encode()));
    statuses.clear();
    ByteBuffer body = new ByteSink().put(records.getBuffer(), 0, records.getByteCount()).toBuffer();
    session.onFrame(new Frame(type, Status.OK, 2, 1, 0, 0, body));
    cluster.getSimulation().runFor(MILLISECONDS.toNanos(500));
    return statuses;
  }
}
