package io.lumen.metrics;

import io.lumen.ring.Cutoff;

/**
 * One node's share of a cut-off, for its status and metrics.
 *
 * @param memoryBytes an estimate
 * @param resultFraction of the node's partitions, those whose result it has
 * @param abstentionCause why the node has no vote on an unclosed cut-off, or empty
 */
public record CutoffUsage(
    Cutoff cutoff, long memoryBytes, double resultFraction, String abstentionCause) {}
