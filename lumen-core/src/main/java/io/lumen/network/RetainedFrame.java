package io.lumen.network;

import io.lumen.protocol.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link Connection#retainFrame}.
 *
 * @param records the validated index of a {@code REPLICATE} frame's body, if a worker has made one
 * @param release ends the validity of the body and of {@code records}
 */
public record RetainedFrame(@Nullable RecordBatch records, Runnable release) {}
