package io.lumen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/** The link destinations and heading anchors of one Markdown file. */
final class MarkdownLinks extends AbstractVisitor {
  private final List<String> destinations = new ArrayList<>();
  private final List<String> anchors = new ArrayList<>();

  private MarkdownLinks() {}

  /** Returns {@code "file: destination"} for each relative link without a target under root. */
  static List<String> findBrokenLinks(Path root) throws IOException {
    List<Path> files = listMarkdownFiles(root);
    assertThat(files).as("Markdown files under %s", root).isNotEmpty();
    List<String> brokenLinks = new ArrayList<>();
    for (Path file : files) {
      for (String destination : parseFile(file).destinations) {
        URI uri = URI.create(destination);
        if (!uri.isAbsolute() && !hasTarget(root, file, uri)) {
          brokenLinks.add(root.relativize(file) + ": " + destination);
        }
      }
    }
    return brokenLinks;
  }

  private static boolean hasTarget(Path root, Path file, URI uri) throws IOException {
    Path target = uri.getPath().isEmpty() ? file : file.resolveSibling(uri.getPath()).normalize();
    return target.startsWith(root)
        && Files.exists(target)
        && (uri.getFragment() == null || parseFile(target).anchors.contains(uri.getFragment()));
  }

  private static List<Path> listMarkdownFiles(Path root) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            boolean isGenerated =
                !directory.equals(root)
                    && directory.getFileName().toString().matches("\\..*|target|node_modules");
            return isGenerated ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().endsWith(".md")) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          // A concurrent test's JVM creates and deletes an attach file in its module.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException && !file.toString().endsWith(".md")) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return files;
  }

  private static MarkdownLinks parseFile(Path file) throws IOException {
    var links = new MarkdownLinks();
    Parser.builder().build().parse(Files.readString(file)).accept(links);
    return links;
  }

  @Override
  public void visit(Link link) {
    destinations.add(link.getDestination());
    visitChildren(link);
  }

  @Override
  public void visit(Image image) {
    destinations.add(image.getDestination());
  }

  /** Derives the anchor as GitHub does: lower case, no punctuation, and hyphens for spaces. */
  @Override
  public void visit(Heading heading) {
    String text = TextContentRenderer.builder().build().render(heading).strip();
    anchors.add(text.toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w -]", "").replace(' ', '-'));
    visitChildren(heading);
  }
}
