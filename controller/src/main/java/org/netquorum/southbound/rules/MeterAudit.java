package org.netquorum.southbound.rules;

import java.util.Arrays;
import org.netquorum.southbound.channel.SwitchChannel;
import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.SwitchMessage;

/**
 * Periodically compares the meters of a switch with the known ones. Deleting a meter also deletes
 * its rules, and OpenFlow 1.3 reports neither.
 *
 * <p>Commands continue during the listing. The barrier replies of earlier commands precede its
 * reply and those of later ones follow it, so the known meters are those that it must list. A
 * switch that executes later commands first causes only a redundant reconciliation.
 */
public final class MeterAudit {
  private static final int PERIOD_TICKS = 500;

  /**
   * Probe replies wait behind a listing, so more meters are read singly, spread over the period.
   */
  private static final int MAX_LISTED_COUNT = 1024;

  private final SwitchChannel channel;
  private final MeterTable known;
  private int remainingTicks;
  private int requestXid;
  private int matchingCount;
  private int[] singleIds = new int[0];
  private int requestedCount;

  public MeterAudit(SwitchChannel channel, MeterTable known, int switchIndex) {
    this.channel = channel;
    this.known = known;
    remainingTicks = PERIOD_TICKS / 2 + switchIndex % PERIOD_TICKS;
  }

  public void tick(int elapsedTicks) {
    remainingTicks = Math.max(0, remainingTicks - elapsedTicks);
    int dueCount = (int) ((long) singleIds.length * (PERIOD_TICKS - remainingTicks) / PERIOD_TICKS);
    for (; requestedCount < dueCount; requestedCount++) {
      ControllerMessage request = new ControllerMessage.ListMeter(singleIds[requestedCount]);
      if (requestedCount + 1 < dueCount) {
        channel.send(request);
      } else {
        channel.sendNow(request);
      }
    }
    if (remainingTicks == 0 && known.getMeterCount() > 0) {
      remainingTicks = PERIOD_TICKS;
      requestedCount = 0;
      if (known.getMeterCount() > MAX_LISTED_COUNT) {
        singleIds = known.listMeterIds();
        Arrays.sort(singleIds);
      } else {
        singleIds = new int[0];
        matchingCount = 0;
        requestXid = channel.sendRequest(ControllerMessage.Request.METERS);
      }
    }
  }

  /**
   * Returns whether the reply is complete and lacks a known meter or lists it with other settings.
   */
  public boolean findDifference(int xid, SwitchMessage.Meters part) {
    if (xid != requestXid) {
      // A deleted meter is missed here, but the count of the rules shows it.
      return part.meters().stream()
          .anyMatch(meter ->
              known.getRate(meter.meterId()) != MeterTable.ABSENT && !known.containsMeter(meter));
    }
    for (SwitchMessage.Meter meter : part.meters()) {
      matchingCount += known.containsMeter(meter) ? 1 : 0;
    }
    return part.last() && matchingCount != known.getMeterCount();
  }
}
