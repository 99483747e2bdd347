package io.lumen.protocol;

/** What a connection may do. Each role includes the ones before it. Ordinals are wire codes. */
public enum Role {
  NONE,
  READ,
  WRITE,
  ADMIN,
  PEER;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
