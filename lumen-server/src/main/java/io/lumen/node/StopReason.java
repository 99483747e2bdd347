package io.lumen.node;

/**
 * Why a node stops by itself.
 *
 * @param isRefusal whether the cluster refuses this node, so that a restart would not help
 */
public record StopReason(String message, boolean isRefusal) {}
