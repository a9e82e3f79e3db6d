package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.GetUsageRequest;
import org.netquorum.api.ReservationUsage;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "usage", description = "Measure the traffic of a reservation at its ingress meter.")
@SuppressWarnings("NullAway.Init")
final class UsageCommand extends ClientCommand<ReservationUsage> {
  @Parameters(paramLabel = "ID", description = "The reservation's id.")
  private String id;

  @Override
  ReservationUsage sendRequest(NetquorumClient client) {
    return client.getUsage(GetUsageRequest.newBuilder().setId(id).build());
  }

  @Override
  void printResponse(ReservationUsage usage, PrintWriter output) {
    Table table =
        new Table("DIRECTION", "BANDWIDTH_MBPS", "RATE_MBPS", "DROPPED_MBPS")
            .addRow(
                "forward", usage.getBandwidthMbps(), usage.getRateMbps(), usage.getDroppedMbps());
    if (usage.hasReverseRateMbps()) {
      table.addRow(
          "reverse",
          usage.getBandwidthMbps(),
          usage.getReverseRateMbps(),
          usage.getReverseDroppedMbps());
    }
    table.print(output);
  }
}
