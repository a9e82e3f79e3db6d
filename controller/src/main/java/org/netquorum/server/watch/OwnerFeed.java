package org.netquorum.server.watch;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.netquorum.api.OwnerEvents;
import org.netquorum.api.SwitchOwner;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.inventory.Inventory;
import org.netquorum.model.Grant;
import org.netquorum.model.Member;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.RecordCodec;
import org.netquorum.model.ReservationTable;
import org.netquorum.model.StateClass;
import org.netquorum.runtime.Scheduler;

/** The watch stream of switch owners. Construct it on the state thread. */
public final class OwnerFeed extends ChangeFeed<OwnerFeed.Change, OwnerEvents> {
  record Change(int switchIndex, int controllerId, long epoch) {
    Change(int switchIndex, Owner owner) {
      this(switchIndex, owner.controllerId(), owner.epoch());
    }

    int[] encode() {
      int[] data = {switchIndex, controllerId, 0, 0};
      RecordCodec.writeLong(data, 2, epoch);
      return data;
    }

    static Change decode(int[] data) {
      return new Change(data[0], data[1], RecordCodec.readLong(data, 2));
    }
  }

  /** The size of a {@link Change} and of a reference to it. */
  private static final int CHANGE_BYTES = 36;

  private final OwnerTable owners;
  private final ReservationTable reservations;
  private final LongSupplier positionOffset;

  public OwnerFeed(
      Scheduler stateThread,
      ReplicatedLog log,
      OwnerTable owners,
      ReservationTable reservations,
      LongSupplier positionOffset) {
    super(stateThread, log, reservations, StateClass.OWNERSHIP, Change::decode);
    this.owners = owners;
    this.positionOffset = positionOffset;
    this.reservations = reservations;
    owners.addListener(switchIndexes -> {
      Inventory inventory = reservations.getInventory();
      for (int switchIndex : switchIndexes) {
        Owner owner = owners.getOwner(switchIndex);
        int presentIndex =
            inventory.isSwitchRemoved(switchIndex)
                ? inventory.findSwitch(inventory.getSwitch(switchIndex).id())
                : switchIndex;
        if (presentIndex >= 0 && owner.equals(owners.findOwnerOfId(inventory, presentIndex))) {
          addChange(owner.index(), new Change(presentIndex, owner).encode());
        }
      }
    });
    reservations.addListener(
        new ReservationTable.Listener() {
          private Inventory previous = reservations.getInventory();

          @Override
          public void onInventoryChanged(Inventory inventory) {
            // The stream has no event for a switch that is removed, or returns with its owner.
            if (inventory.findChangedSwitches(previous).stream()
                .takeWhile(index -> index < inventory.getSwitchCount())
                .anyMatch(index ->
                    index < previous.getSwitchCount()
                        ? previous.isSwitchRemoved(index) != inventory.isSwitchRemoved(index)
                        : inventory.findReplacedSwitches(index).length > 0)) {
              resetWatchers();
            }
            previous = inventory;
          }

          @Override
          public void onSnapshotLoaded() {
            resetWatchers();
          }
        });
  }

  @Override
  long getPositionOffset() {
    return positionOffset.getAsLong();
  }

  @Override
  StateCopy<Change> captureState(List<WatchScope> scopes) {
    List<Change> state =
        IntStream.range(0, reservations.getInventory().getSwitchCount())
            .filter(index -> !reservations.getInventory().isSwitchRemoved(index))
            .mapToObj(index ->
                new Change(index, owners.findOwnerOfId(reservations.getInventory(), index)))
            .filter(change -> change.epoch() > 0)
            .toList();
    return StateCopy.ofList(state, CHANGE_BYTES);
  }

  @Override
  int getElementIndex(Change change) {
    return change.switchIndex();
  }

  @Override
  Object decodeKey(int[] encodedChange, WatchScope scope) {
    return Change.decode(encodedChange).switchIndex();
  }

  @Override
  OwnerEvents encodeMessage(List<Change> changes, boolean reset, long resumeIndex, Grant grant) {
    OwnerEvents.Builder events =
        OwnerEvents.newBuilder().setReset(reset).setResumeIndex(resumeIndex);
    for (Change change : changes) {
      events.addChanged(
          SwitchOwner.newBuilder()
              .setSwitch(reservations.getInventory().getSwitch(change.switchIndex()).id())
              .setController(Member.formatId(change.controllerId()))
              .setEpoch(change.epoch()));
    }
    return events.build();
  }
}
