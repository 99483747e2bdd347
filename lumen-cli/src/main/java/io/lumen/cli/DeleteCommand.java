package io.lumen.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lumen.client.LumenClient;
import io.lumen.protocol.KeyVersion;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Records;
import io.lumen.routing.RecordLifeCycle.Deletion;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = {
      "Remove a key's readings up to a version, and print the outcome.",
      "The value leaves all disks within 10 minutes. A higher version brings the key back."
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
      if (version == null) {
        deleteCurrent(client);
      } else {
        WriteReport.printOutcome(
            output, client, key, client.delete(key, version.generation(), version.sequence()));
      }
    }
  }

  private void deleteCurrent(LumenClient client) {
    Deletion deletion = client.deleteCurrent(Limits.encodeText("key", key));
    ObjectNode details = Output.createObject();
    if (deletion.version().sequence() != Records.ABSENT) {
      String version = deletion.version().generation() + ":" + deletion.version().sequence();
      details.put("version", version);
      output.printProgress("Deleting up to version " + version);
    }
    WriteReport.printOutcome(
        output, client, key, deletion.outcome(), details, deletion.outcome().name());
  }
}
