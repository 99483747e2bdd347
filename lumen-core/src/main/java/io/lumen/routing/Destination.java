package io.lumen.routing;

import io.lumen.network.Pacer;
import io.lumen.quorum.Coordinator;
import io.lumen.quorum.HomeGroup;

/** The homes that an operation is sent to, and the means of sending. */
record Destination(
    HomeGroup homes,
    Directory directory,
    Coordinator coordinator,
    Pacer pacer,
    BodyBuffer bodyBuffer) {}
