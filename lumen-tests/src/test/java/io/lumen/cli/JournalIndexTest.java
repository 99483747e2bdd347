package io.lumen.cli;

import static io.lumen.cli.CommandResult.createProcess;
import static io.lumen.cli.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code scripts/index-journal}. {@link MarkdownLinksTest} checks the journal's links. */
class JournalIndexTest {
  private static final Path SCRIPT = Path.of("../scripts/index-journal");

  @TempDir Path journalDirectory;

  private void writeEntry(String relativePath, String status) throws IOException {
    Path file = journalDirectory.resolve(relativePath);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "# Title\n\nStatus: " + status + "\n");
  }

  @Test
  void indexOfTheRepositoryIsCurrent() throws Exception {
    runProcess(createProcess(SCRIPT, "--check")).assertSuccess();
  }

  @Test
  void changedStatusFailsTheCheckUntilTheIndexIsGenerated() throws Exception {
    writeEntry("bugs/ring/entry.md", "open.");
    runProcess(createProcess(SCRIPT, journalDirectory)).assertSuccess();
    writeEntry("bugs/ring/entry.md", "superseded by [successor](successor.md).");

    runProcess(createProcess(SCRIPT, "--check", journalDirectory)).assertFailure("is outdated");

    runProcess(createProcess(SCRIPT, journalDirectory)).assertSuccess();
    assertThat(journalDirectory.resolve("README.md"))
        .content()
        .endsWith("## bugs/ring\n\n- [Title](bugs/ring/entry.md): superseded by successor\n");
  }

  @ParameterizedTest
  @CsvSource({
    "decisions/entry.md, superseded., line 3",
    "decisions/entry.md, pending., line 3",
    "bugs/entry.md, open., bugs/AREA/"
  })
  void rejectsAnInvalidEntry(String relativePath, String status, String message) throws Exception {
    writeEntry(relativePath, status);

    runProcess(createProcess(SCRIPT, journalDirectory)).assertFailure(relativePath, message);
  }
}
