package io.lumen.storage;

/** The data directory records another node name or rack than the settings. */
public final class WrongOwnerException extends StorageException {
  private static final long serialVersionUID = 1;

  WrongOwnerException(String message) {
    super(message);
  }
}
