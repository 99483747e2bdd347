package io.lumen.status;

import java.util.Objects;

/** The release of this node. */
public final class Release {
  /** From the jar's manifest; 0.0.0 if the classes are not in a jar. */
  public static final String VERSION =
      Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "0.0.0");

  private Release() {}
}
