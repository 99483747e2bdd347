package io.lumen.replication;

import io.lumen.network.Scheduler;
import io.lumen.peer.Call;
import io.lumen.protocol.Status;
import java.util.ArrayDeque;

/**
 * Runs listings one after another, with one step in each turn of the event loop. A live request
 * then waits for one step, however many listings have arrived together.
 */
final class ListingQueue {
  private static final int MAX_WAITING_LISTINGS = 256;

  interface Listing {
    /** Runs one step, and returns whether the request is answered. */
    boolean runStep();

    /** Returns the desired time from the start of the last step to that of the next. */
    default long computeStepPeriodNanos(int listingCount) {
      return 0;
    }
  }

  private final Scheduler scheduler;
  private final long minDelayNanos;
  private final long maxDelayNanos;
  private final ArrayDeque<Listing> listings = new ArrayDeque<>();

  /** The delays bound the time between two steps. */
  ListingQueue(Scheduler scheduler, long minDelayNanos, long maxDelayNanos) {
    this.scheduler = scheduler;
    this.minDelayNanos = minDelayNanos;
    this.maxDelayNanos = maxDelayNanos;
  }

  /** Refuses {@code call} if the queue is full. */
  void addListing(Call call, Listing listing) {
    if (listings.size() == MAX_WAITING_LISTINGS) {
      call.replyPaced(Status.OVERLOADED);
      return;
    }
    listings.add(listing);
    if (listings.size() == 1) {
      scheduler.schedule(minDelayNanos, this::runNextStep);
    }
  }

  private void runNextStep() {
    long startNanos = scheduler.getNanos();
    Listing listing = listings.element();
    if (listing.runStep()) {
      listings.remove();
    }
    if (!listings.isEmpty()) {
      long delayNanos =
          startNanos + listing.computeStepPeriodNanos(listings.size()) - scheduler.getNanos();
      scheduler.schedule(Math.clamp(delayNanos, minDelayNanos, maxDelayNanos), this::runNextStep);
    }
  }
}
