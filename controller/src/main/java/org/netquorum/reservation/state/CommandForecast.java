package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.netquorum.model.PathForecast;
import org.netquorum.model.ReservationRecord;
import org.netquorum.reservation.wire.Command;
import org.netquorum.reservation.wire.Request;
import org.netquorum.reservation.wire.Restore;
import org.netquorum.reservation.wire.Route;

/** Expects each command to book its first candidate. It never changes the state. */
public final class CommandForecast implements PathForecast {
  private final ReservationStateMachine state;

  public CommandForecast(ReservationStateMachine state) {
    this.state = state;
  }

  @Override
  public List<Path> predictPaths(long index, ByteString bytes, IntPredicate links) {
    try {
      // Every replica calls this for every entry, so only the commands that match are parsed in
      // full.
      CodedInputStream input = bytes.newCodedInput();
      if (enterField(input, Command.REQUEST_FIELD_NUMBER)) {
        return enterField(input, Request.CANDIDATES_FIELD_NUMBER)
                && crossesAny(Route.parseFrom(input), links)
            ? predictRequest(index, Command.parseFrom(bytes).getRequest())
            : List.of();
      }
      input = bytes.newCodedInput();
      return enterField(input, Command.RESTORE_FIELD_NUMBER)
          ? predictRestore(Restore.parseFrom(input), links)
          : List.of();
    } catch (IOException e) {
      return List.of(); // The state machine reports a malformed entry if it is committed.
    }
  }

  @Override
  public int predictLabel(int link, int skipCount) {
    return state.getStore().linkLabels.predictLabel(link, skipCount);
  }

  private List<Path> predictRequest(long index, Request request) {
    if (!isCurrent(request.getInventoryRevision())) {
      return List.of();
    }
    long createdIndex = index;
    if (request.getKind() == Request.Kind.RESIZE) {
      ReservationRecord record = state.findRecord(request.getId());
      if (record == null) {
        return List.of();
      }
      createdIndex = record.createdIndex();
    }
    return List.of(
        new Path(
            getLinks(request.getCandidates(0)),
            createdIndex,
            WireValues.decodeDemand(request.getDemand())));
  }

  /** Restored paths only consume labels: an early confirmation names its path by the log index. */
  private List<Path> predictRestore(Restore restore, IntPredicate links) {
    List<Path> paths = new ArrayList<>();
    for (Restore.Change change : restore.getChangesList()) {
      if (change.getCandidatesCount() > 0
          && isCurrent(restore.getInventoryRevision())
          && crossesAny(change.getCandidates(0), links)) {
        paths.add(new Path(getLinks(change.getCandidates(0)), 0, null));
      }
    }
    return paths;
  }

  private boolean isCurrent(long inventoryRevision) {
    return inventoryRevision == state.getInventory().getRevision();
  }

  /**
   * Limits {@code input} to the first message in field {@code number}; returns false if none
   * exists.
   */
  private static boolean enterField(CodedInputStream input, int number) throws IOException {
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == number) {
        input.pushLimit(input.readRawVarint32());
        return true;
      }
      input.skipField(tag);
    }
    return false;
  }

  private static boolean crossesAny(Route route, IntPredicate links) {
    for (int hop = 0; hop < route.getLinksCount(); hop++) {
      if (links.test(route.getLinks(hop))) {
        return true;
      }
    }
    return false;
  }

  private static int[] getLinks(Route route) {
    return WireValues.toArray(route.getLinksCount(), route::getLinks);
  }
}
