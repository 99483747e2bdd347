package io.lumen.experiments.detection;

import io.lumen.membership.PhiAccrual;
import java.util.ArrayDeque;

/** A phi formula that is fitted to the heartbeat intervals of one link. Times are in seconds. */
interface PhiModel {
  void addInterval(double seconds);

  double computePhi(double silenceSeconds);

  /** The shipped model, whose margin is subtracted from the silence. */
  static PhiModel createLumen(double intervalSeconds, double marginSeconds) {
    PhiAccrual accrual = new PhiAccrual((long) (intervalSeconds * 1e9));
    return new PhiModel() {
      @Override
      public void addInterval(double seconds) {
        accrual.addInterval((long) (seconds * 1e9));
      }

      @Override
      public double computePhi(double silenceSeconds) {
        return accrual.computePhi((long) ((silenceSeconds - marginSeconds) * 1e9));
      }
    };
  }

  /** Cassandra's formula: an exponential distribution from zero, with the mean of the window. */
  static PhiModel createCassandra(double intervalSeconds) {
    return new WindowedModel(intervalSeconds) {
      @Override
      public double computePhi(double silenceSeconds) {
        return silenceSeconds / (getMean() * Math.log(10));
      }
    };
  }

  /** Akka's formula: a logistic approximation of a normal distribution, plus a pause margin. */
  static PhiModel createAkka(double intervalSeconds, double marginSeconds) {
    return new WindowedModel(intervalSeconds) {
      private static final double MIN_DEVIATION_SECONDS = 0.1;

      @Override
      public double computePhi(double silenceSeconds) {
        double deviation = Math.max(getDeviation(), MIN_DEVIATION_SECONDS);
        double score = (silenceSeconds - getMean() - marginSeconds) / deviation;
        double exponent = score * (1.5976 + 0.070566 * score * score);
        // log10(1 + e^exponent), which does not overflow in this form.
        return (Math.max(exponent, 0) + Math.log1p(Math.exp(-Math.abs(exponent)))) / Math.log(10);
      }
    };
  }

  /** Keeps the last 1,000 intervals, as both of those systems do, and omits those of outages. */
  abstract class WindowedModel implements PhiModel {
    private static final int WINDOW_SIZE = 1_000;
    private static final double OUTAGE_PHI = 8;

    private final ArrayDeque<Double> window = new ArrayDeque<>();
    private double sum;
    private double squareSum;

    WindowedModel(double intervalSeconds) {
      append(intervalSeconds);
    }

    @Override
    public void addInterval(double seconds) {
      if (computePhi(seconds) < OUTAGE_PHI) {
        append(seconds);
      }
    }

    private void append(double seconds) {
      double removed = window.size() == WINDOW_SIZE ? window.remove() : 0;
      window.add(seconds);
      sum += seconds - removed;
      squareSum += seconds * seconds - removed * removed;
    }

    double getMean() {
      return sum / window.size();
    }

    double getDeviation() {
      return Math.sqrt(Math.max(0, squareSum / window.size() - getMean() * getMean()));
    }
  }
}
