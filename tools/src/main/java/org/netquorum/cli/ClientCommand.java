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

/** A command that gets one response from a cluster, and prints it as a table or as JSON. */
@SuppressWarnings("NullAway.Init")
abstract class ClientCommand<R extends Message> implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin private ClientOptions options;

  @Option(names = "--json", description = "Print the response, or the error, as the HTTP API does.")
  private boolean json;

  abstract R sendRequest(NetquorumClient client) throws IOException;

  abstract void printResponse(R response, PrintWriter output);

  /** Returns a new client of one controller, which the options need not list. */
  final NetquorumClient connectController(String apiUrl) throws IOException {
    return options.connect(List.of(URI.create(apiUrl)));
  }

  final boolean printsJson() {
    return json;
  }

  int getExitCode(R response) {
    return 0;
  }

  @Override
  public final Integer call() throws IOException {
    PrintWriter output = command.commandLine().getOut();
    try (NetquorumClient client = options.connect()) {
      R response = sendRequest(client);
      if (json) {
        new InputStreamReader(
                JsonMessageWriter.toJsonChunks(response).newInput(), StandardCharsets.UTF_8)
            .transferTo(output);
      } else {
        printResponse(response, output);
      }
      return getExitCode(response);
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
