package org.netquorum.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.netquorum.api.Protection;
import org.netquorum.bench.Operation.Kind;
import org.netquorum.history.NetworkIndex;
import org.netquorum.model.DemandOptions;

/** Streams the operations of a trace in JSON Lines. */
final class TraceFile implements Workload, Closeable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path file;
  private final NetworkIndex network;
  private final Set<Operation> failures;
  private final BufferedReader reader;
  private long lineNumber;
  private long previousMicros = Long.MIN_VALUE;
  private @Nullable Operation firstTimed;

  private TraceFile(Path file, NetworkIndex network, Set<Operation> failures) throws IOException {
    this.file = file;
    this.network = network;
    this.failures = failures;
    reader = Files.newBufferedReader(file);
  }

  /** Validates every line, and then opens the file for replay. */
  static TraceFile open(Path file, NetworkIndex network) throws IOException {
    Set<Operation> failures = new HashSet<>();
    try (TraceFile trace = new TraceFile(file, network, Set.of())) {
      for (Operation operation; (operation = trace.pollTimed()) != null; ) {
        if (operation.kind() == Kind.LINK_DOWN || operation.kind() == Kind.SWITCH_DOWN) {
          failures.add(
              Operation.createForSwitch(
                  0, operation.kind(), "", operation.switchId(), operation.port()));
        }
      }
    }
    return new TraceFile(file, network, failures);
  }

  /** Returns the keys of the trace line of {@code operation}. */
  static Map<String, Object> toLine(Operation operation) {
    Map<String, Object> line = new LinkedHashMap<>();
    line.put("op", operation.kind().getLabel());
    line.put("id", operation.id());
    line.put(operation.kind() == Kind.RESERVE ? "source" : "switch", operation.switchId());
    line.put("port", (long) operation.port());
    line.put("destination", operation.destination());
    line.put("bandwidth_mbps", operation.bandwidthMbps());
    line.put("max_delay_us", operation.maxDelayMicros());
    line.put("bidirectional", operation.options().isBidirectional());
    line.put("protection", operation.options().isProtected() ? Protection.STANDBY.name() : "");
    line.put("region", operation.region());
    line.values().removeIf(value -> value.equals("") || value.equals(0L) || value.equals(false));
    if (operation.options().priority() != Operation.Options.DEFAULT.priority()) {
      line.put("priority", operation.options().priority());
    }
    line.put("at_ms", operation.atMicros() / 1e3);
    return line;
  }

  @Override
  public @Nullable Operation pollPreload() {
    Operation operation = pollTimed();
    if (operation == null || operation.atMicros() < 0) {
      return operation;
    }
    firstTimed = operation;
    return null;
  }

  @Override
  public @Nullable Operation pollTimed() {
    if (firstTimed != null) {
      Operation operation = firstTimed;
      firstTimed = null;
      return operation;
    }
    try {
      String line;
      do {
        lineNumber++;
        line = reader.readLine();
      } while (line != null && line.isBlank());
      return line == null ? null : parseOperation(MAPPER.readTree(line.replace("\uFEFF", "")));
    } catch (JsonProcessingException failure) {
      throw createLineException(failure.getOriginalMessage(), failure);
    } catch (CharacterCodingException failure) {
      throw createLineException("the file is not UTF-8", failure);
    } catch (IllegalArgumentException failure) {
      throw createLineException(failure.getMessage(), failure);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private IllegalArgumentException createLineException(@Nullable String message, Exception cause) {
    return new IllegalArgumentException(file + ":" + lineNumber + ": " + message, cause);
  }

  private Operation parseOperation(JsonNode line) {
    long atMicros =
        (long) Math.floor(getField(line, "at_ms", JsonNode::isNumber).asDouble() * 1000);
    if (atMicros < previousMicros) {
      throw new IllegalArgumentException(
          "at_ms " + line.get("at_ms") + " is less than that of the previous line");
    }
    previousMicros = atMicros;
    Kind kind = Kind.parseLabel(getText(line, "op"));
    String region = line.path("region").asText("");
    return switch (kind) {
      case RESERVE ->
          new Operation(
              atMicros,
              kind,
              region,
              getText(line, "id"),
              getText(line, "source"),
              0,
              getText(line, "destination"),
              getInteger(line, "bandwidth_mbps"),
              getInteger(line, "max_delay_us"),
              parseOptions(line));
      case RESIZE ->
          Operation.createForId(
              atMicros, kind, region, getText(line, "id"), getInteger(line, "bandwidth_mbps"));
      case RELEASE, GET -> Operation.createForId(atMicros, kind, region, getText(line, "id"), 0);
      default -> {
        boolean hasPort = kind == Kind.LINK_DOWN || kind == Kind.LINK_UP;
        int port = hasPort ? (int) getInteger(line, "port") : 0;
        NetworkEvents.requireElement(network, getText(line, "switch"), port, hasPort);
        yield Operation.createForSwitch(atMicros, kind, region, getText(line, "switch"), port);
      }
    };
  }

  private static Operation.Options parseOptions(JsonNode line) {
    String protection = line.has("protection") ? getText(line, "protection") : "NONE";
    if (!protection.equals("NONE") && !protection.equals("STANDBY")) {
      throw new IllegalArgumentException(
          "protection \"" + protection + "\" must be NONE or STANDBY");
    }
    long priority =
        line.has("priority") ? getInteger(line, "priority") : DemandOptions.DEFAULT_PRIORITY;
    if (priority < 0 || priority > DemandOptions.LOWEST_PRIORITY) {
      throw new IllegalArgumentException(
          "priority " + priority + " must be in the range 0 to " + DemandOptions.LOWEST_PRIORITY);
    }
    return new Operation.Options(
        line.has("bidirectional")
            && getField(line, "bidirectional", JsonNode::isBoolean).asBoolean(),
        protection.equals("STANDBY"),
        (int) priority);
  }

  /** Node-link JSON allows numbers as node ids, so a trace may name them as numbers too. */
  private static String getText(JsonNode line, String name) {
    return getField(line, name, node -> node.isTextual() || node.isIntegralNumber()).asText();
  }

  private static long getInteger(JsonNode line, String name) {
    return getField(line, name, node -> node.canConvertToExactIntegral() && node.canConvertToLong())
        .asLong();
  }

  private static JsonNode getField(
      JsonNode line, String name, Predicate<JsonNode> hasExpectedType) {
    JsonNode value = line.path(name);
    if (!hasExpectedType.test(value)) {
      throw new IllegalArgumentException(
          name + (value.isMissingNode() ? " is missing" : " has the wrong type: " + value));
    }
    return value;
  }

  @Override
  public List<Phase> getPhases() {
    return List.of();
  }

  @Override
  public Set<Operation> getFailures() {
    return failures;
  }

  @Override
  public long getWarmUpMicros() {
    return 0;
  }

  @Override
  public boolean isReplay() {
    return true;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
