package io.lumen.cli;

import picocli.CommandLine.ExitCode;

/** A command failed; the message names the cause, and is all that the operator sees. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final int exitCode;

  public CommandException(String message) {
    this(message, ExitCode.SOFTWARE);
  }

  CommandException(String message, int exitCode) {
    super(message);
    this.exitCode = exitCode;
  }
}
