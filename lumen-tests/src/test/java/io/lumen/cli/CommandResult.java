package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What one command printed and returned. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs a {@code lumen} command in this JVM. */
  public static CommandResult runLumen(Object... arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        LumenCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(toStrings(arguments));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  public static ProcessBuilder createProcess(Object... command) {
    return new ProcessBuilder(toStrings(command));
  }

  public static CommandResult runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("lumen-output", null);
    Path errors = Files.createTempFile("lumen-errors", null);
    Process process =
        builder.redirectOutput(output.toFile()).redirectError(errors.toFile()).start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).as("%s exited", builder.command()).isTrue();
      return new CommandResult(
          process.exitValue(), Files.readString(output), Files.readString(errors));
    } finally {
      process.destroyForcibly();
      Files.delete(output);
      Files.delete(errors);
    }
  }

  private static String[] toStrings(Object... arguments) {
    return Stream.of(arguments).map(Object::toString).toArray(String[]::new);
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return this;
  }

  public CommandResult assertFailure(String... messageParts) {
    assertThat(exitCode).as("exit code of %s", this).isNotZero();
    assertThat(errors).contains(messageParts).doesNotContain("\tat ");
    return this;
  }

  /** Parses standard output, which must be one JSON object and nothing else. */
  public JsonNode parseJson() throws JsonProcessingException {
    JsonNode json =
        new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(output);
    assertThat(json.isObject()).as("JSON object in %s", this).isTrue();
    return json;
  }
}
