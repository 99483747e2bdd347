package io.lumen.ring;

/** No node evicts the member of this name while its own wall clock is before the end. */
public record MaintenanceWindow(String name, long endUnixMillis) {}
