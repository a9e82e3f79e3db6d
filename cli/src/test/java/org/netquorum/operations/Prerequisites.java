package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The privileges and system programs that some tests need. */
public final class Prerequisites {
  /** The interpreter for which the system packages install grpcio. */
  public static final String PYTHON = "/usr/bin/python3";

  private Prerequisites() {}

  /** Skips the test without root or a program; fails it instead if {@code CI} is true. */
  public static void requireRoot(String... programs) {
    List<String> missing = new ArrayList<>();
    if (!System.getProperty("user.name").equals("root")) {
      missing.add("root");
    }
    for (String program : programs) {
      if (findProgram(program).isEmpty()) {
        missing.add(program);
      }
    }
    requireNoneMissing(missing);
  }

  /** As {@link #requireRoot}, for a program that needs no privileges. Returns its file. */
  public static Path requireProgram(String name) {
    Optional<Path> program = findProgram(name);
    requireNoneMissing(program.isPresent() ? List.of() : List.of(name));
    return program.orElseThrow();
  }

  private static Optional<Path> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** As {@link #requireRoot}, for {@link #PYTHON} with grpcio and grpcio-tools. */
  public static void requirePythonGrpc() throws IOException, InterruptedException {
    boolean installed =
        Files.isExecutable(Path.of(PYTHON))
            && new ProcessBuilder(PYTHON, "-c", "import grpc, grpc_tools").start().waitFor() == 0;
    requireNoneMissing(installed ? List.of() : List.of(PYTHON + " with grpcio and grpcio-tools"));
  }

  /** As {@link #requireRoot}, for a file that {@code command} creates. */
  public static void requireFile(Path file, String command) {
    requireNoneMissing(Files.exists(file) ? List.of() : List.of(file + "; run " + command));
  }

  /** As {@link #requireFile}, for the launcher of an earlier release, which it returns. */
  public static Path requireRelease(String version) {
    Path launcher =
        Path.of(System.getProperty("netquorum.home"), "build/releases", version, "bin/netquorum");
    requireFile(launcher, ".ci/build-releases");
    return launcher;
  }

  private static void requireNoneMissing(List<String> missing) {
    String message = "this test needs " + String.join(", ", missing);
    assertTrue(missing.isEmpty() || !"true".equals(System.getenv("CI")), message);
    if (!missing.isEmpty()) {
      System.err.println("SKIPPED: " + message);
    }
    assumeTrue(missing.isEmpty(), message);
  }
}
