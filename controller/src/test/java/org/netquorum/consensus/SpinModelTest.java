package org.netquorum.consensus;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Runs Spin on every line of model/checks.txt, up to four lines at a time. */
@Tag("model")
class SpinModelTest {
  private static final Path MODEL_DIRECTORY =
      Path.of(System.getProperty("netquorum.home"), "model");

  /** The verifier also reports "errors: 0" after a search that one of its limits truncated. */
  private static final Pattern INCOMPLETE_SEARCH =
      Pattern.compile("Search not completed|max search depth too small|out of memory");

  @TempDir Path outputDirectory;

  @AutoClose
  final ExecutorService executor =
      Executors.newFixedThreadPool(Math.min(4, Runtime.getRuntime().availableProcessors()));

  @TestFactory
  List<DynamicTest> rulesPassAndEachSwitchProducesACounterexample() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    List<String> bound = List.of();
    for (String line : Files.readAllLines(MODEL_DIRECTORY.resolve("checks.txt"))) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      List<String> words = List.of(line.strip().split(" +"));
      switch (words.getFirst()) {
        case "bound" -> {
          bound = words.subList(1, words.size());
          Future<String> output = startVerifier(bound);
          tests.add(createTest(line, () -> assertExhaustivePass(line, output.get())));
        }
        case "violates" -> {
          Future<String> output =
              startVerifier(Stream.concat(bound.stream(), Stream.of(words.get(2))).toList());
          tests.add(
              createTest(
                  line.strip(),
                  () -> assertContains(line, output.get(), "assertion violated " + words.get(1))));
        }
        default -> throw new IOException("checks.txt: expected bound or violates: " + line);
      }
    }
    return tests;
  }

  /** Surefire reports a skipped dynamic test, but not a skipped factory. */
  private static DynamicTest createTest(String name, Executable assertion) {
    return DynamicTest.dynamicTest(
        name,
        () -> {
          requireProgram("spin");
          requireProgram("gcc");
          assertion.execute();
        });
  }

  private static void assertExhaustivePass(String line, String output) {
    assertAll(
        () -> assertContains(line, output, "errors: 0"),
        () -> assertFalse(INCOMPLETE_SEARCH.matcher(output).find(), line + "\n" + output));
  }

  private static void assertContains(String line, String output, String expected) {
    assertTrue(output.contains(expected), line + ": expected \"" + expected + "\" in\n" + output);
  }

  private Future<String> startVerifier(List<String> definitions) {
    List<String> command = new ArrayList<>();
    command.add(MODEL_DIRECTORY.resolve("verify").toString());
    command.add(outputDirectory.resolve(String.join("-", definitions)).toString());
    command.addAll(definitions);
    return executor.submit(() -> {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertEquals(0, process.waitFor(), command + "\n" + output);
      return output;
    });
  }

  private static void requireProgram(String name) {
    boolean installed =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv("PATH"))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
    String message = name + " is not on PATH";
    assertTrue(installed || !"true".equals(System.getenv("CI")), message + ", and CI=true");
    assumeTrue(installed, message);
  }
}
