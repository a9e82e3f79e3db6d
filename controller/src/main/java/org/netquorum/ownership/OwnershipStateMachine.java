package org.netquorum.ownership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.netquorum.consensus.StateMachine;
import org.netquorum.model.IdentifierLowerBounds;
import org.netquorum.model.Member;
import org.netquorum.model.MeterIds;
import org.netquorum.model.Owner;
import org.netquorum.model.OwnerTable;
import org.netquorum.ownership.wire.Assignment;
import org.netquorum.ownership.wire.OwnerRecord;
import org.netquorum.ownership.wire.OwnershipCommand;
import org.netquorum.ownership.wire.OwnershipSnapshot;
import org.netquorum.token.TokenStateMachine;
import org.netquorum.token.wire.TokenState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ownership class, which also holds the API tokens. Every change of a switch's owner raises its
 * epoch.
 */
public final class OwnershipStateMachine implements StateMachine, OwnerTable {
  /** JSON numbers are exact up to this value. */
  public static final long MAX_EPOCH = (1L << 53) - 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(OwnershipStateMachine.class);
  private static final int MAX_SWITCH_COUNT = 1 << 24;

  /** More owner changes than a fork makes, and only a second of the clock that a restore reads. */
  private static final long MEMBERSHIP_EPOCH_MARGIN = 1 << 20;

  private final List<Consumer<int[]>> listeners = new ArrayList<>();
  private final TokenStateMachine tokens = new TokenStateMachine();
  private volatile AtomicReferenceArray<Owner> owners = new AtomicReferenceArray<>(0);
  private long epochLowerBound;
  private volatile int firstMeterId = MeterIds.MIN_FIRST_ID;
  private volatile int previousFirstMeterId;

  /** Returns a state without owners, in which all future epochs exceed {@code epochLowerBound}. */
  public static Snapshot createEmptySnapshot(long epochLowerBound, int firstMeterId) {
    return createEmptySnapshot(epochLowerBound, firstMeterId, /* previousFirstMeterId= */ 0);
  }

  /** {@code previousFirstMeterId} is that of the restored backup. */
  public static Snapshot createEmptySnapshot(
      long epochLowerBound, int firstMeterId, int previousFirstMeterId) {
    MeterIds.validateFirstId("the first meter id", firstMeterId);
    if (epochLowerBound < 0 || epochLowerBound >= MAX_EPOCH) {
      throw new IllegalArgumentException(
          "epochLowerBound " + epochLowerBound + " must be in the range 0 to " + (MAX_EPOCH - 1));
    }
    return createSnapshot(
        epochLowerBound,
        firstMeterId,
        previousFirstMeterId,
        new Owner[0],
        TokenState.getDefaultInstance());
  }

  /** Returns the log key of a switch. */
  static long getKey(int switchIndex) {
    return switchIndex + 1L;
  }

  /** Returns a bound on every epoch that this cluster, or the one it was restored from, used. */
  public long getMaxEpoch() {
    return Arrays.stream(copyOwners(0)).mapToLong(Owner::epoch).reduce(epochLowerBound, Math::max);
  }

  @Override
  public long getEpochLowerBound() {
    return epochLowerBound;
  }

  public TokenStateMachine getTokens() {
    return tokens;
  }

  @Override
  public Owner getOwner(int switchIndex) {
    AtomicReferenceArray<Owner> current = owners;
    return switchIndex < current.length() ? current.get(switchIndex) : Owner.NONE;
  }

  @Override
  public int getFirstMeterId() {
    return firstMeterId;
  }

  @Override
  public int getLowestMeterId() {
    return previousFirstMeterId == 0 ? firstMeterId : Math.min(previousFirstMeterId, firstMeterId);
  }

  @Override
  public void addListener(Consumer<int[]> listener) {
    listeners.add(listener);
  }

  @Override
  public void apply(long index, ByteString bytes) {
    OwnershipCommand command;
    try {
      command = OwnershipCommand.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      LOGGER.error("ignoring the malformed ownership command at index {}", index, e);
      return;
    }
    if (command.hasTokenCommand()) {
      tokens.applyCommand(index, command.getTokenCommand());
    }
    long basisIndex = Math.min(command.getBasisIndex(), index - 1);
    var changed = new IntArrayList();
    for (Assignment assignment : command.getAssignmentsList()) {
      for (int switchIndex : assignment.getSwitchIndexesList()) {
        if (assignSwitch(
            switchIndex,
            assignment,
            command.getEpochLowerBoundsOrDefault(switchIndex, 0),
            basisIndex,
            index)) {
          changed.add(switchIndex);
        }
      }
    }
    notifyListeners(changed.toIntArray());
  }

  @Override
  public void skipLostIdentifiers(long index, long timeMicros) {
    epochLowerBound = IdentifierLowerBounds.computeEpochLowerBound(getMaxEpoch(), timeMicros);
    int[] assigned =
        IntStream.range(0, owners.length())
            .filter(switchIndex -> getOwner(switchIndex).epoch() > 0)
            .toArray();
    for (int switchIndex : assigned) {
      // The switch may hold a lost epoch. An owner that names no process makes it get a new one.
      Owner owner = getOwner(switchIndex);
      owners.set(
          switchIndex, new Owner(owner.controllerId(), /* incarnation= */ 0, owner.epoch(), index));
    }
    notifyListeners(assigned);
  }

  /** The owners stay, and {@link EpochRenewer} raises their epochs above the new bound. */
  @Override
  public void applyMembershipChange() {
    epochLowerBound = getMaxEpoch() + MEMBERSHIP_EPOCH_MARGIN;
  }

  @Override
  public Snapshot captureSnapshot() {
    return createSnapshot(
        epochLowerBound,
        firstMeterId,
        previousFirstMeterId,
        copyOwners(0),
        tokens.getTable().getState());
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    OwnershipSnapshot snapshot = OwnershipSnapshot.parseFrom(input);
    Owner[] loaded =
        snapshot.getOwnersList().stream()
            .map(owner ->
                new Owner(
                    owner.getControllerId(),
                    owner.getIncarnation(),
                    owner.getEpoch(),
                    owner.getIndex()))
            .toArray(Owner[]::new);
    return () -> {
      Owner[] previous = copyOwners(loaded.length);
      epochLowerBound = snapshot.getEpochLowerBound();
      firstMeterId = snapshot.getFirstMeterId();
      previousFirstMeterId = snapshot.getPreviousFirstMeterId();
      owners = new AtomicReferenceArray<>(loaded);
      tokens.restoreState(snapshot.getTokens());
      notifyListeners(
          IntStream.range(0, previous.length)
              .filter(switchIndex -> !previous[switchIndex].equals(getOwner(switchIndex)))
              .toArray());
    };
  }

  private static Snapshot createSnapshot(
      long epochLowerBound,
      int firstMeterId,
      int previousFirstMeterId,
      Owner[] owners,
      TokenState tokens) {
    return output -> {
      OwnershipSnapshot.Builder snapshot =
          OwnershipSnapshot.newBuilder()
              .setEpochLowerBound(epochLowerBound)
              .setFirstMeterId(firstMeterId)
              .setPreviousFirstMeterId(previousFirstMeterId)
              .setTokens(tokens);
      for (Owner owner : owners) {
        snapshot.addOwners(
            OwnerRecord.newBuilder()
                .setControllerId(owner.controllerId())
                .setIncarnation(owner.incarnation())
                .setEpoch(owner.epoch())
                .setIndex(owner.index()));
      }
      snapshot.build().writeTo(output);
    };
  }

  /** A compare-and-set: fails if the owner changed after {@code basisIndex}. */
  private boolean assignSwitch(
      int switchIndex,
      Assignment assignment,
      long switchEpochLowerBound,
      long basisIndex,
      long index) {
    int controllerId = assignment.getControllerId();
    if (switchIndex < 0
        || switchIndex >= MAX_SWITCH_COUNT
        || controllerId < 1
        || controllerId > Member.MAX_ID) {
      return false;
    }
    Owner previous = getOwner(switchIndex);
    long epoch = Math.max(previous.epoch(), Math.max(epochLowerBound, switchEpochLowerBound)) + 1;
    if (previous.index() > basisIndex || epoch > MAX_EPOCH) {
      return false;
    }
    if (switchIndex >= owners.length()) {
      owners = new AtomicReferenceArray<>(copyOwners(2 * Integer.highestOneBit(switchIndex | 1)));
    }
    owners.set(switchIndex, new Owner(controllerId, assignment.getIncarnation(), epoch, index));
    return true;
  }

  private Owner[] copyOwners(int minLength) {
    Owner[] copy = new Owner[Math.max(minLength, owners.length())];
    Arrays.setAll(copy, this::getOwner);
    return copy;
  }

  private void notifyListeners(int[] changedSwitches) {
    if (changedSwitches.length > 0) {
      listeners.forEach(listener -> listener.accept(changedSwitches));
    }
  }
}
