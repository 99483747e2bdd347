package io.lumen.resp;

import io.lumen.client.Location;
import io.lumen.client.LumenException;
import io.lumen.client.RecordList;
import io.lumen.client.ScanPage;
import io.lumen.gateway.Backend;
import io.lumen.outage.SilentQuery;
import io.lumen.protocol.GlobPattern;
import io.lumen.protocol.Limits;
import io.lumen.protocol.Partitions;
import io.lumen.protocol.Records;
import io.lumen.protocol.SilenceFilter;
import io.lumen.ring.PartitionRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The commands that need the cluster but are not pipelined. Each future holds the action that
 * writes the reply. Invalid arguments throw {@link IllegalArgumentException}.
 */
final class QueryCommands {
  private static final int DEFAULT_SCAN_COUNT = 500;

  /** The option that replaces each sequence of a reply with the version of METER.VERSION. */
  private static final String VERSIONS_OPTION = "VERSIONS";

  private QueryCommands() {}

  static CompletableFuture<Consumer<ReplyWriter>> start(
      Command command, Arguments arguments, Backend backend, int maxResultBytes) {
    return switch (command) {
      case METER_GET -> CutoffCommands.startRead(arguments, backend);
      case METER_LOCATE -> startLocate(arguments, backend);
      case METER_SILENTCOUNT -> startSilentCount(arguments, backend);
      case METER_CHANGES -> ChangesCommand.start(arguments, backend);
      case DBSIZE -> backend.countKeys().thenApply(count -> writer -> writer.writeInteger(count));
      default -> startScan(command, arguments, backend, maxResultBytes);
    };
  }

  private static CompletableFuture<Consumer<ReplyWriter>> startLocate(
      Arguments arguments, Backend backend) {
    boolean hasVersions = arguments.getCount() > 1;
    if (hasVersions && !arguments.getKeyword(1).equals(VERSIONS_OPTION)) {
      throw refuseOption(arguments, 1);
    }
    return backend
        .locate(arguments.copyBytes(0))
        .thenApply(locations -> writer -> writeLocations(locations, hasVersions, writer));
  }

  private static CompletableFuture<Consumer<ReplyWriter>> startSilentCount(
      Arguments arguments, Backend backend) {
    long seconds = arguments.parseNumber(0, "seconds", SilenceFilter.MAX_SECONDS);
    byte[] pattern = null;
    int prefixLength = 0;
    for (int index = 1; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "MATCH" -> {
          arguments.checkPresent(++index, "pattern");
          pattern = arguments.copyBytes(index);
        }
        case "PREFIX" ->
            prefixLength = (int) arguments.parseNumber(++index, "PREFIX", Limits.MAX_KEY_BYTES);
        default -> throw refuseOption(arguments, index);
      }
    }
    return backend
        .countSilent(new SilentQuery(new SilenceFilter(seconds, pattern), prefixLength))
        .<Consumer<ReplyWriter>>thenApply(
            counts -> writer -> writeCounts(counts.getCountsByPrefix(), writer))
        .exceptionallyCompose(
            failure ->
                LumenException.unwrap(failure) instanceof IllegalArgumentException e
                    ? CompletableFuture.completedFuture(
                        writer -> writer.writeError("ERR " + e.getMessage()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static void writeCounts(Map<byte[], Long> countsByPrefix, ReplyWriter writer) {
    writer.writeArrayHeader(countsByPrefix.size());
    countsByPrefix.forEach(
        (prefix, count) -> writer.writeArrayHeader(2).writeBulk(prefix).writeInteger(count));
  }

  static IllegalArgumentException refuseOption(Arguments arguments, int index) {
    return new IllegalArgumentException(
        "syntax error: unknown option '%s'".formatted(arguments.abbreviate(index)));
  }

  private static CompletableFuture<Consumer<ReplyWriter>> startScan(
      Command command, Arguments arguments, Backend backend, int maxResultBytes) {
    boolean hasRecords = command == Command.METER_SCAN;
    boolean isSilent = command == Command.METER_SILENT;
    long cursor = arguments.parseNumber(0, "cursor", Long.MAX_VALUE);
    PartitionRange partitions = PartitionRange.ALL;
    int count = DEFAULT_SCAN_COUNT;
    Predicate<byte[]> filter = key -> true;
    byte[] pattern = null;
    boolean isVersionsGiven = false;
    long cutoffTime = -1;
    for (int index = isSilent ? 2 : 1; index < arguments.getCount(); index++) {
      String option = arguments.getKeyword(index);
      if (option.equals("COUNT")) {
        count = (int) arguments.parseNumber(++index, "COUNT", Integer.MAX_VALUE);
      } else if (option.equals("PARTITIONS") && command != Command.SCAN) {
        int first = (int) arguments.parseNumber(++index, "first partition", Partitions.COUNT - 1);
        int last = (int) arguments.parseNumber(++index, "last partition", Partitions.COUNT - 1);
        partitions = new PartitionRange(first, last);
      } else if (option.equals(CutoffCommands.OPTION) && hasRecords) {
        cutoffTime = CutoffCommands.parseTime(arguments, ++index);
      } else if (option.equals("MATCH")) {
        arguments.checkPresent(++index, "pattern");
        pattern = arguments.copyBytes(index);
      } else if (option.equals("TYPE") && command == Command.SCAN) {
        arguments.checkPresent(++index, "type");
        boolean isString = arguments.getKeyword(index).equals("STRING");
        filter = filter.and(key -> isString);
      } else if (option.equals(VERSIONS_OPTION) && command != Command.SCAN) {
        isVersionsGiven = true;
      } else {
        throw refuseOption(arguments, index);
      }
    }
    PartitionRange range = partitions;
    int pageCount = count;
    boolean hasVersions = isVersionsGiven;
    if (isSilent) {
      long seconds = arguments.parseNumber(1, "seconds", SilenceFilter.MAX_SECONDS);
      var silence = new SilenceFilter(seconds, pattern);
      return ScanCursors.readPage(
              cursor, maxResultBytes, from -> backend.scanSilent(from, range, pageCount, silence))
          .thenApply(page -> writer -> writeRecords(page, hasVersions, false, writer));
    }
    if (cutoffTime >= 0) {
      long time = cutoffTime;
      byte[] glob = pattern;
      return CutoffCommands.replyToRefusal(
          ScanCursors.readPage(
                  cursor,
                  maxResultBytes,
                  from -> backend.scanCutoff(time, from, range, pageCount, glob))
              .thenApply(page -> writer -> writeRecords(page, hasVersions, true, writer)));
    } else if (hasRecords && pattern != null) {
      throw new IllegalArgumentException("syntax error: unknown option 'MATCH' without CUTOFF");
    }
    Predicate<byte[]> keyFilter =
        pattern == null ? filter : filter.and(new GlobPattern(pattern)::matches);
    return ScanCursors.readPage(
            cursor, maxResultBytes, from -> backend.scan(from, range, pageCount))
        .thenApply(
            page ->
                hasRecords
                    ? writer -> writeRecords(page, hasVersions, true, writer)
                    : writer -> writeKeys(page, keyFilter, writer));
  }

  /** Writes each record's key, version or sequence, and value or receive time. */
  private static void writeRecords(
      ScanPage page, boolean hasVersions, boolean hasValues, ReplyWriter writer) {
    RecordList records = page.records();
    writer.writeArrayHeader(2).writeDecimal(page.cursor()).writeArrayHeader(records.size());
    for (int index = 0; index < records.size(); index++) {
      writer.writeArrayHeader(3).writeKey(records, index);
      if (hasVersions) {
        writer.writeBulk(records.getVersion(index).toString());
      } else {
        writer.writeDecimal(records.getSequence(index));
      }
      if (hasValues) {
        writer.writeValue(records, index);
      } else {
        writer.writeDecimal(records.getReceiveTime(index));
      }
    }
    records.release();
  }

  private static void writeKeys(ScanPage page, Predicate<byte[]> filter, ReplyWriter writer) {
    RecordList records = page.records();
    List<byte[]> keys =
        IntStream.range(0, records.size()).mapToObj(records::getKey).filter(filter).toList();
    records.release();
    writer.writeArrayHeader(2).writeDecimal(page.cursor()).writeArrayHeader(keys.size());
    keys.forEach(writer::writeBulk);
  }

  private static void writeLocations(
      List<Location> locations, boolean hasVersions, ReplyWriter writer) {
    writer.writeArrayHeader(locations.size());
    for (Location location : locations) {
      writer.writeArrayHeader(2).writeBulk(location.home().name());
      if (!location.isReachable()) {
        writer.writeBulk("UNREACHABLE");
      } else if (hasVersions) {
        writer.writeBulk(location.getVersion().toString());
      } else if (location.sequence() == Records.ABSENT) {
        writer.writeNull('$');
      } else {
        writer.writeDecimal(location.sequence());
      }
    }
  }
}
