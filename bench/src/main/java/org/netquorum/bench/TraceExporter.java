package org.netquorum.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Node;
import org.netquorum.api.Reason;
import org.netquorum.config.OutputFiles;
import org.netquorum.history.NetworkIndex;

/** Writes a generated workload as a trace, without a cluster. */
public final class TraceExporter {
  private final ObjectMapper mapper = new ObjectMapper();
  private final NetworkIndex network;
  private final WorkloadGenerator generator;
  private final Function<Operation, int @Nullable []> admission;

  /**
   * Creates an exporter.
   *
   * @param admission applies a write, and returns its path, or null if it is refused
   */
  public TraceExporter(
      NetworkIndex network,
      WorkloadOptions options,
      Function<Operation, int @Nullable []> admission) {
    this.network = network;
    this.admission = admission;
    List<String> regions =
        network.getTopology().getNodesList().stream().map(Node::getRegion).distinct().toList();
    generator = new WorkloadGenerator(network, options, Shard.ONLY, regions, List.of(), "");
  }

  /**
   * Writes the trace; with {@code includePaths}, admitted writes also list their link directions.
   */
  public void writeTrace(Path file, boolean includePaths) throws IOException {
    OutputFiles.write(file, output -> writeLines(output, includePaths));
  }

  private void writeLines(OutputStream output, boolean includePaths) throws IOException {
    try (Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8)) {
      for (Operation operation; (operation = generator.pollPreload()) != null; ) {
        writeLine(writer, operation, includePaths);
      }
      for (Operation operation; (operation = generator.pollTimed()) != null; ) {
        writeLine(writer, operation, includePaths);
      }
    }
  }

  private void writeLine(Writer writer, Operation operation, boolean includePaths)
      throws IOException {
    Map<String, Object> line = TraceFile.toLine(operation);
    if (operation.kind().isWrite()) {
      int[] directions = admission.apply(operation);
      generator.onWriteResult(
          operation, directions == null ? Reason.NO_CAPACITY : Reason.REASON_UNSPECIFIED);
      if (includePaths && directions != null) {
        line.put("links", directions);
        line.put(
            "capacities_mbps",
            Arrays.stream(directions)
                .mapToLong(direction -> network.getLink(direction).getCapacityMbps())
                .toArray());
      }
    }
    writer.append(mapper.writeValueAsString(line)).append('\n');
  }
}
