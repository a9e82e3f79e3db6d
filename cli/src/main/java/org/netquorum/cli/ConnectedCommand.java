package org.netquorum.cli;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import org.netquorum.client.NetquorumClient;
import org.netquorum.client.NetquorumException;
import org.netquorum.server.api.JsonMessageWriter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that runs with a client of a cluster, and has the option {@code --json}. */
@SuppressWarnings("NullAway.Init")
abstract class ConnectedCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin private ClientOptions options;

  @Option(names = "--json", description = "Print the response, or the error, as the HTTP API does.")
  private boolean json;

  /** Returns the exit code. */
  abstract int runCommand(NetquorumClient client, PrintWriter output) throws IOException;

  /** Returns a new client of one controller, which the options need not list. */
  final NetquorumClient connectController(String apiUrl) throws IOException {
    return options.connect(List.of(URI.create(apiUrl)));
  }

  final NetquorumClient connectWithoutToken(String apiUrl) {
    return options.connectWithToken(List.of(URI.create(apiUrl)), null);
  }

  final boolean printsJson() {
    return json;
  }

  static void printJson(Message response, PrintWriter output) throws IOException {
    new InputStreamReader(
            JsonMessageWriter.toJsonChunks(response).newInput(), StandardCharsets.UTF_8)
        .transferTo(output);
  }

  @Override
  public final Integer call() throws IOException {
    PrintWriter output = command.commandLine().getOut();
    try (NetquorumClient client = options.connect()) {
      return runCommand(client, output);
    } catch (NetquorumException failure) {
      if (json) {
        output.print(new String(JsonMessageWriter.toJson(failure), StandardCharsets.UTF_8));
      }
      throw failure;
    } finally {
      output.flush();
    }
  }
}
