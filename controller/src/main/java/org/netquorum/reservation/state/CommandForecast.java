package org.netquorum.reservation.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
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
  public List<Path> predictPaths(long index, ByteString bytes) {
    Command command;
    try {
      command = Command.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return List.of(); // The state machine reports the entry if it is committed.
    }
    return switch (command.getKindCase()) {
      case REQUEST -> predictRequest(index, command.getRequest());
      case RESTORE -> predictRestore(command.getRestore());
      default -> List.of();
    };
  }

  @Override
  public int predictLabel(int link, int skipCount) {
    return state.getStore().linkLabels.predictLabel(link, skipCount);
  }

  private List<Path> predictRequest(long index, Request request) {
    if (request.getCandidatesCount() == 0 || !isCurrent(request.getInventoryRevision())) {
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
  private List<Path> predictRestore(Restore restore) {
    List<Path> paths = new ArrayList<>();
    for (Restore.Change change : restore.getChangesList()) {
      if (change.getCandidatesCount() > 0 && isCurrent(restore.getInventoryRevision())) {
        paths.add(new Path(getLinks(change.getCandidates(0)), 0, null));
      }
    }
    return paths;
  }

  private boolean isCurrent(long inventoryRevision) {
    return inventoryRevision == state.getInventory().getRevision();
  }

  private static int[] getLinks(Route route) {
    return WireValues.toArray(route.getLinksCount(), route::getLinks);
  }
}
