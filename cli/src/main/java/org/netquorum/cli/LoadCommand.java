package org.netquorum.cli;

import java.io.PrintWriter;
import org.netquorum.api.LinkLoad;
import org.netquorum.api.LoadView;
import org.netquorum.client.NetquorumClient;
import picocli.CommandLine.Command;

@Command(name = "load", description = "Show the measured traffic of links, per direction.")
final class LoadCommand extends ViewCommand<LoadView> {
  private final LoadView.Builder merged = LoadView.newBuilder();
  private long lastPageNanos;

  @Override
  LoadView sendRequest(NetquorumClient client) {
    client.forEachLoadPage(createRequest(), this::mergePage);
    return merged.clearNextPageToken().build();
  }

  /** The earlier pages have aged while this one was read. */
  private void mergePage(LoadView page) {
    long nowNanos = System.nanoTime();
    double elapsedMillis =
        merged.getSessionToken().isEmpty() ? 0 : (nowNanos - lastPageNanos) / 1e6;
    lastPageNanos = nowNanos;
    double ageMillis = Math.max(page.getAgeMs(), merged.getAgeMs() + elapsedMillis);
    double inventoryAgeMillis =
        Math.max(page.getInventoryAgeMs(), merged.getInventoryAgeMs() + elapsedMillis);
    merged.mergeFrom(page).setAgeMs(ageMillis).setInventoryAgeMs(inventoryAgeMillis);
  }

  @Override
  void printResponse(LoadView view, PrintWriter output) {
    Table table = new Table("SOURCE", "TARGET", "LOAD_MBPS", "UTILIZATION_PERCENT");
    for (LinkLoad link : view.getLinksList()) {
      table.addRow(
          Table.formatPort(link.getSource(), link.getSourcePort()),
          Table.formatPort(link.getTarget(), link.getTargetPort()),
          link.getLoadMbps(),
          link.getUtilization() * 100);
    }
    table.print(output);
    printAge(view.getAgeMs(), view.getInventoryAgeMs(), view.getStaleSwitchesList(), output);
  }
}
