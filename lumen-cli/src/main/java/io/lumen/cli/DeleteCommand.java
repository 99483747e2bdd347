package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.LumenClient;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Outcome;
import io.lumen.protocol.Records;
import io.lumen.ring.Cutoff;
import io.lumen.routing.RecordLifeCycle.Deletion;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = {
      "Remove a key's readings up to a version, and print the outcome.",
      "The value leaves all disks within 10 minutes, except from the cut-offs that it names. A higher version brings the key back."
    },
    footer = {"%nExample:", "  lumen delete meter-1"})
final class DeleteCommand implements Runnable {
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Parameters(index = "0", paramLabel = "KEY", description = "1 to 256 bytes.")
  String key;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "VERSION",
      description =
          "SEQUENCE or GENERATION:SEQUENCE. Default: the version that it reads, and prints.")
  @Nullable String versionText;

  @Override
  public void run() {
    KeyVersion version =
        versionText == null ? null : KeyVersion.parseWritten("VERSION", versionText);
    try (LumenClient client = connection.connectClient()) {
      ObjectNode details = Output.createObject();
      Outcome outcome =
          version == null
              ? deleteCurrent(client, details)
              : client.delete(key, version.generation(), version.sequence());
      if (outcome.isAcknowledged()) {
        reportCutoffs(client, details);
      }
      WriteReport.printOutcome(output, client, key, outcome, details, outcome.name());
    }
  }

  private void reportCutoffs(LumenClient client, ObjectNode details) {
    long nowUnixMillis = System.currentTimeMillis();
    List<Cutoff> cutoffs =
        client.callRouter(
            router -> CompletableFuture.completedFuture(router.getCutoffs().listCutoffs()));
    for (Cutoff cutoff : cutoffs) {
      Cutoff.State state = cutoff.getState(nowUnixMillis);
      if (state != Cutoff.State.SCHEDULED
          && (cutoff.isUnclosed() || !cutoff.attempts().isEmpty())) {
        details.withArrayProperty("cutoffs").add(cutoff.time());
        output.printProgress(
            "The cut-off at %s may hold a value of this key, until 'lumen cutoff drop'."
                .formatted(Instant.ofEpochSecond(cutoff.time())));
      }
    }
  }

  private Outcome deleteCurrent(LumenClient client, ObjectNode details) {
    Deletion deletion = client.deleteCurrent(Limits.encodeText("key", key));
    if (deletion.version().sequence() != Records.ABSENT) {
      String version = deletion.version().generation() + ":" + deletion.version().sequence();
      details.put("version", version);
      output.printProgress("Deleting up to version " + version);
    }
    return deletion.outcome();
  }
}
