package org.netquorum.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.netquorum.cli.Main;

/** The exit code of a CLI command that ran in this process, and its stdout and stderr. */
record CommandResult(int exitCode, String output) {
  static CommandResult runCommand(Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode = Main.createCommandLine(words).setOut(writer).setErr(writer).execute(words);
    return new CommandResult(exitCode, output.toString());
  }

  String assertSuccess() {
    assertEquals(0, exitCode, output);
    return output;
  }

  void assertFailure(String expectedText) {
    assertEquals(1, exitCode, output);
    assertTrue(output.contains(expectedText), output);
  }
}
