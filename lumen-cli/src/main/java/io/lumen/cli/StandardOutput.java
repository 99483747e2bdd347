package io.lumen.cli;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints to standard output, and tells how much of that a failure can no longer lose. */
final class StandardOutput {
  private static final Path PATH = Path.of("/proc/self/fd/1");
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;

  private final PrintWriter writer;

  /** In characters, each of which has at least one byte. */
  private volatile long printedLength;

  StandardOutput(PrintWriter writer) {
    this.writer = writer;
  }

  synchronized void printLines(String lines) {
    writer.print(lines);
    if (writer.checkError() || System.out.checkError()) {
      throw new CommandException("the output was closed");
    }
    printedLength += lines.length();
  }

  long getPrintedLength() {
    return printedLength;
  }

  /**
   * Returns whether the first {@code length} characters have been read from a pipe, or are durable
   * in a file, which this call syncs.
   */
  boolean confirmDelivery(long length) throws IOException {
    if (Files.isRegularFile(PATH)) {
      FileDescriptor.out.sync();
    }
    long laterLength = printedLength - length;
    // Either end of a pipe reports its unread bytes. Closing the stream would close the output.
    return ((int) Files.getAttribute(PATH, "unix:mode") & FILE_TYPE_MASK) != PIPE_TYPE
        || new FileInputStream(FileDescriptor.out).available() <= laterLength;
  }
}
