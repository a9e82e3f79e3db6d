package org.netquorum.emulator;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.netquorum.config.JsonFiles;

/** Round-trip times between regions: {@code roundTripMs[i][j]} is from region i to region j. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record WanFile(List<String> regions, double[][] roundTripMs) {
  private static final int MAX_ROUND_TRIP_MILLIS = 10_000;

  public WanFile {
    JsonFiles.requireField("regions", regions)
        .forEach(region -> JsonFiles.requireField("regions[]", region));
    if (regions.isEmpty() || Set.copyOf(regions).size() != regions.size()) {
      throw new IllegalArgumentException(
          "regions " + regions + " must be one or more distinct names");
    }
    int size = regions.size();
    if (JsonFiles.requireField("round_trip_ms", roundTripMs).length != size
        || Arrays.stream(roundTripMs).anyMatch(row -> row == null || row.length != size)) {
      throw new IllegalArgumentException(
          "round_trip_ms must have " + size + " rows of " + size + " values, one per region");
    }
    for (double value : Arrays.stream(roundTripMs).flatMapToDouble(Arrays::stream).toArray()) {
      if (!(value >= 0 && value <= MAX_ROUND_TRIP_MILLIS)) {
        throw new IllegalArgumentException(
            "round_trip_ms " + value + " must be in the range 0 to " + MAX_ROUND_TRIP_MILLIS);
      }
    }
  }

  /** Reads the file; a null path gives a matrix without delays. */
  public static WanFile read(@Nullable String path) throws IOException {
    return path == null
        ? new WanFile(List.of("default"), new double[1][1])
        : JsonFiles.read(Path.of(path), WanFile.class);
  }

  /** Returns the one-way delay between two regions, or 0 if either is not listed. */
  public long getDelayNanos(String source, String target) {
    int row = regions.indexOf(source);
    int column = regions.indexOf(target);
    return row < 0 || column < 0 ? 0 : Math.round(roundTripMs[row][column] * 500_000);
  }
}
