package io.lumen.cli;

/** A command failed; the message names the cause, and is all that the operator sees. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String message) {
    super(message);
  }
}
