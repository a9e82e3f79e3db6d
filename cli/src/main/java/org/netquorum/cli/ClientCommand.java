package org.netquorum.cli;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.PrintWriter;
import org.netquorum.client.NetquorumClient;

/** A command that gets one response from a cluster, and prints it as a table or as JSON. */
abstract class ClientCommand<R extends Message> extends ConnectedCommand {
  abstract R sendRequest(NetquorumClient client) throws IOException;

  abstract void printResponse(R response, PrintWriter output);

  int getExitCode(R response) {
    return 0;
  }

  @Override
  final int runCommand(NetquorumClient client, PrintWriter output) throws IOException {
    R response = sendRequest(client);
    if (printsJson()) {
      printJson(response, output);
    } else {
      printResponse(response, output);
    }
    return getExitCode(response);
  }
}
