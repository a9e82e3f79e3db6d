package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.GetOwnerRequest;
import org.netquorum.api.SwitchOwner;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "owner", description = "Show the controller that owns a switch.")
@SuppressWarnings("NullAway.Init")
final class OwnerCommand extends ClientCommand<SwitchOwner> {
  @Parameters(index = "0", paramLabel = "SWITCH", description = "The switch's id.")
  private String id;

  @Override
  SwitchOwner sendRequest(NetquorumClient client) {
    return client.getOwner(GetOwnerRequest.newBuilder().setId(id).build());
  }

  @Override
  void printResponse(SwitchOwner owner, PrintWriter output) {
    new Table("SWITCH", "CONTROLLER", "EPOCH")
        .addRow(owner.getSwitch(), owner.getController(), owner.getEpoch())
        .print(output);
  }
}
