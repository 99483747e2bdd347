package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The first Java program of {@code docs/clients/java.md}. */
final class ManualExample {
  private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);
  private static final String SEED_LITERAL = "\"127.0.0.1:7400\"";

  private ManualExample() {}

  /** Writes the program, with a Java expression in place of the argument of {@code connect}. */
  static Path writeSource(Path outputDirectory, String connectArgument) throws IOException {
    Path page = Path.of(System.getProperty("lumen.checkout"), "docs/clients/java.md");
    String source =
        JAVA_BLOCK.matcher(Files.readString(page)).results().findFirst().orElseThrow().group(1);
    assertThat(source).containsOnlyOnce(SEED_LITERAL);
    return Files.writeString(
        Files.createDirectories(outputDirectory).resolve("Example.java"),
        source.replace(SEED_LITERAL, connectArgument));
  }

  static void assertOutput(CommandResult result) {
    assertThat(result.assertSuccess().output().lines())
        .containsSubsequence("SAVED", "42", "[SAVED, SAVED]")
        .contains(
            "Reading[key=meter-00001234, sequence=42, valueLength=3]",
            "Reading[key=meter-00000001, sequence=7, valueLength=3]",
            "Reading[key=meter-00000002, sequence=9, valueLength=3]");
  }
}
