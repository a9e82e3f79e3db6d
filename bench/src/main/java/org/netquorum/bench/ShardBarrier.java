package org.netquorum.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.function.Consumer;

/**
 * Synchronizes the shards of a run through the program that started them. A shard prints {@code
 * barrier NAME}. When all have done so, that program writes one Unix time in milliseconds to the
 * standard input of each. It also enforces the timeout, by closing that stream.
 */
final class ShardBarrier {
  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final Consumer<String> output;

  ShardBarrier(Consumer<String> output) {
    this.output = output;
  }

  /** Waits until all shards have reached the barrier {@code name}, and returns the common time. */
  long awaitShards(String name) throws IOException {
    output.accept("barrier " + name);
    String line = input.readLine();
    if (line == null || !line.matches("\\d{1,15}")) {
      throw new IOException(
          "barrier %s: expected a Unix time in milliseconds on standard input, but got %s"
              .formatted(name, line == null ? "the end of the stream" : "\"" + line + "\""));
    }
    return Long.parseLong(line);
  }
}
