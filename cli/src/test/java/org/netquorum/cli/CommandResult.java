package org.netquorum.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The exit code, stdout and stderr of a command. */
record CommandResult(int exitCode, String output, String error) {
  static CommandResult runInProcess(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(error))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), error.toString());
  }

  JsonNode parseJson() throws IOException {
    return new ObjectMapper().readTree(output);
  }
}
