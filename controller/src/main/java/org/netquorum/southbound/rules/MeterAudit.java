package org.netquorum.southbound.rules;

import org.netquorum.southbound.openflow.ControllerMessage;
import org.netquorum.southbound.openflow.SwitchMessage;
import org.netquorum.southbound.session.SwitchSession;

/**
 * Periodically compares the meters of a switch with the known ones. Deleting a meter also deletes
 * its rules, and OpenFlow 1.3 reports neither.
 */
public final class MeterAudit {
  private static final int PERIOD_TICKS = 500;

  private final SwitchSession session;
  private final CommandWriter writer;
  private final MeterTable known;
  private int remainingTicks;
  private int requestXid;
  private long batchCountAtRequest;
  private int matchingCount;

  public MeterAudit(
      SwitchSession session, CommandWriter writer, MeterTable known, int switchIndex) {
    this.session = session;
    this.writer = writer;
    this.known = known;
    remainingTicks = PERIOD_TICKS / 2 + switchIndex % PERIOD_TICKS;
  }

  public void tick(int elapsedTicks) {
    remainingTicks = Math.max(0, remainingTicks - elapsedTicks);
    if (remainingTicks == 0 && known.getMeterCount() > 0 && writer.getInFlightCount() == 0) {
      remainingTicks = PERIOD_TICKS;
      matchingCount = 0;
      batchCountAtRequest = writer.getBatchCount();
      requestXid = session.sendRequest(ControllerMessage.Request.METERS);
    }
  }

  /**
   * Returns whether the reply is complete and lacks a known meter or lists it with other settings.
   */
  public boolean findDifference(int xid, SwitchMessage.Meters part) {
    // A listing that overlaps our own commands proves nothing.
    if (xid != requestXid || writer.getBatchCount() != batchCountAtRequest) {
      return false;
    }
    for (SwitchMessage.Meter meter : part.meters()) {
      matchingCount += known.containsMeter(meter) ? 1 : 0;
    }
    return part.last() && matchingCount != known.getMeterCount();
  }
}
