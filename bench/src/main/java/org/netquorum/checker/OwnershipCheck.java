package org.netquorum.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.netquorum.history.History;
import org.netquorum.history.NetworkIndex;
import org.netquorum.history.wire.Entry;
import org.netquorum.history.wire.SwitchAccess;

/** P2 and P3: owner reads are linearizable, an epoch has one owner, and switches are fenced. */
final class OwnershipCheck {
  private record SwitchEpoch(int switchIndex, long epoch) {}

  private final NetworkIndex network;
  private final Map<SwitchEpoch, String> owners = new HashMap<>();
  private final Finding order = new Finding("P2 linearizable owners", "owner reads");
  private final Finding uniqueness =
      new Finding("P3 one owner per epoch", "owner reads and switch records");
  private final Finding fencing =
      new Finding("P3 no stale command", "command sequences accepted by switches");

  private OwnershipCheck(NetworkIndex network) {
    this.network = network;
  }

  static List<Finding> check(History history) {
    OwnershipCheck check = new OwnershipCheck(history.getNetwork());
    Map<Integer, List<Entry>> readsBySwitch =
        history.getEntries(Entry.EventCase.OWNER_READ).stream()
            .collect(Collectors.groupingBy(entry -> entry.getOwnerRead().getSwitch()));
    readsBySwitch.forEach(check::checkReads);
    history.getEntries(Entry.EventCase.SWITCH_ACCESS).stream()
        .collect(Collectors.groupingBy(entry -> entry.getSwitchAccess().getSwitch()))
        .forEach((index, accesses) ->
            check.checkAccesses(index, accesses, readsBySwitch.getOrDefault(index, List.of())));
    return List.of(check.order, check.uniqueness, check.fencing);
  }

  private static long getEpoch(Entry entry) {
    return entry.getOwnerRead().getEpoch();
  }

  private void checkReads(int switchIndex, List<Entry> reads) {
    String switchId = network.getSwitchId(switchIndex);
    order.addEvidence(reads.size());
    uniqueness.addEvidence(reads.size());
    VersionOrder.findRegressions(
        reads,
        OwnershipCheck::getEpoch,
        (earlier, later) ->
            order.addViolation(
                "%s: epoch %d was read after epoch %d",
                switchId, getEpoch(later), getEpoch(earlier)));
    reads.forEach(
        read -> checkOwner(switchIndex, getEpoch(read), read.getOwnerRead().getController()));
  }

  private void checkAccesses(int switchIndex, List<Entry> accesses, List<Entry> reads) {
    String switchId = network.getSwitchId(switchIndex);
    long highestGeneration = 0;
    for (Entry entry : accesses) {
      SwitchAccess access = entry.getSwitchAccess();
      uniqueness.addEvidence(1);
      checkOwner(switchIndex, access.getGeneration(), access.getController());
      if (access.getCommand()) {
        fencing.addEvidence(1);
        if (!access.getMaster() || access.getGeneration() < highestGeneration) {
          fencing.addViolation(
              "%s accepted a command from %s (master: %b) with generation %d after generation %d",
              switchId,
              access.getController(),
              access.getMaster(),
              access.getGeneration(),
              highestGeneration);
        }
      }
      highestGeneration = Math.max(highestGeneration, access.getGeneration());
      // An owner confirms its epoch with a linearizable read before it requests the MASTER role.
      for (Entry read : reads) {
        if (read.getStartUs() > entry.getEndUs() && getEpoch(read) < access.getGeneration()) {
          order.addViolation(
              "%s: epoch %d was read after the switch accepted generation %d",
              switchId, getEpoch(read), access.getGeneration());
        }
      }
    }
  }

  private void checkOwner(int switchIndex, long epoch, String controller) {
    String owner = owners.computeIfAbsent(new SwitchEpoch(switchIndex, epoch), _ -> controller);
    if (epoch >= 0 && !owner.equals(controller)) {
      uniqueness.addViolation(
          "%s: epoch %d has owners %s and %s",
          network.getSwitchId(switchIndex), epoch, owner, controller);
    }
  }
}
