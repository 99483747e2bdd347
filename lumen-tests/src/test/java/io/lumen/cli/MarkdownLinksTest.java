package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The repository's links. {@link PackagingIT} checks those of the tarball. */
class MarkdownLinksTest {
  @Test
  void relativeLinksOfTheRepositoryResolve() throws IOException {
    assertThat(MarkdownLinks.findBrokenLinks(Path.of("..").toRealPath())).isEmpty();
  }

  @Test
  void reportsMissingFilesAndAnchorsAndTargetsOutsideTheRoot(@TempDir Path directory)
      throws IOException {
    Path root = Files.createDirectory(directory.resolve("root"));
    Files.createFile(directory.resolve("outside.md"));
    Files.writeString(
        root.resolve("page.md"),
        """
        # Add, then `remove`

        [valid](page.md#add-then-remove) [absolute](https://example.net/) `[code](code.md)`
        [file](missing.md) ![image](missing.png) [anchor](#missing) [outside](../outside.md)
        """);

    assertThat(MarkdownLinks.findBrokenLinks(root))
        .containsExactly(
            "page.md: missing.md",
            "page.md: missing.png",
            "page.md: #missing",
            "page.md: ../outside.md");
  }
}
