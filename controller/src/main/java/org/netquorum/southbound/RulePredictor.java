package org.netquorum.southbound;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.netquorum.consensus.ReplicatedLog;
import org.netquorum.model.Demand;
import org.netquorum.model.Inventory;
import org.netquorum.model.OwnerTable;
import org.netquorum.model.PathForecast;
import org.netquorum.model.PathVersion;
import org.netquorum.model.StateClass;

/**
 * Predicts, on the log thread, the hop rules that appended entries will create on the owned
 * switches, so that they are installed while the commit is in flight. A link's predicted label is
 * its allocation cursor plus the undecided paths on it. A wrong prediction costs time only.
 *
 * <p>An entry is decided once its index, or an entry of a higher term, is applied. Truncation does
 * not decide it, since a later leader may still commit it.
 */
final class RulePredictor implements ReplicatedLog.Listener {
  private static final int MAX_UNDECIDED_PATH_COUNT = 32_768;
  private static final int UNKNOWN_SLOT = -1;

  /** {@code path} has labels on the links adjacent to owned switches, and 0 on the others. */
  private record UndecidedPath(long term, PathVersion path, List<PredictedRule> rules) {}

  private final ReplicatedLog log;
  private final PathForecast forecast;
  private final Supplier<Inventory> inventory;
  private final OwnerTable owners;
  private final SwitchSelection owned;
  private final Executor toSwitchThread;
  private final OwnedSwitches switches;
  private final ArrayDeque<UndecidedPath> undecidedPaths = new ArrayDeque<>();
  private final Int2IntOpenHashMap undecidedCountByLink = new Int2IntOpenHashMap();

  RulePredictor(
      ReplicatedLog log,
      PathForecast forecast,
      Supplier<Inventory> inventory,
      OwnerTable owners,
      SwitchSelection owned,
      Executor toSwitchThread,
      OwnedSwitches switches) {
    this.log = log;
    this.forecast = forecast;
    this.inventory = inventory;
    this.owners = owners;
    this.owned = owned;
    this.toSwitchThread = toSwitchThread;
    this.switches = switches;
  }

  @Override
  public void onAppended(long index, long term, StateClass stateClass, ByteString command) {
    if (stateClass == StateClass.RESERVATION && !owned.switches.isEmpty()) {
      for (PathForecast.Path expected : forecast.predictPaths(index, command, owned::isAdjacent)) {
        if (undecidedPaths.size() < MAX_UNDECIDED_PATH_COUNT) {
          addPath(index, term, expected);
        }
      }
    }
  }

  /** Runs after {@link RuleFeed} has passed on the rules of all applied entries. */
  @Override
  public void onProgress() {
    if (undecidedPaths.isEmpty()) {
      return;
    }
    long appliedIndex = log.getAppliedIndex();
    long appliedTerm = log.getAppliedTerm();
    while (!undecidedPaths.isEmpty()
        && (undecidedPaths.element().path().revision() <= appliedIndex
            || undecidedPaths.element().term() < appliedTerm)) {
      removePath(undecidedPaths.remove());
    }
  }

  private void addPath(long index, long term, PathForecast.Path expected) {
    int[] links = expected.links();
    int[] labels = new int[links.length];
    for (int hop = 0; hop < links.length; hop++) {
      if (owned.isAdjacent(links[hop])) {
        labels[hop] = forecast.predictLabel(links[hop], undecidedCountByLink.addTo(links[hop], 1));
      }
    }
    PathVersion path = new PathVersion(index, links, labels, 0);
    List<PredictedRule> rules = new ArrayList<>(2);
    Demand demand = expected.demand();
    for (int hop = 0; demand != null && hop < links.length; hop++) {
      if (owned.incomingLinks.get(links[hop])) {
        HopRule rule =
            RuleLayout.getHopRule(
                inventory.get(), expected.createdIndex(), UNKNOWN_SLOT, demand, path, hop);
        long epoch = owners.getOwner(inventory.get().getTarget(links[hop])).epoch();
        rules.add(new PredictedRule(rule, links[hop], term, epoch));
      }
    }
    undecidedPaths.add(new UndecidedPath(term, path, rules));
    if (!rules.isEmpty()) {
      toSwitchThread.execute(() -> rules.forEach(switches::putPrediction));
    }
  }

  private void removePath(UndecidedPath decided) {
    int[] links = decided.path().links();
    for (int hop = 0; hop < links.length; hop++) {
      if (decided.path().labels()[hop] != 0 && undecidedCountByLink.addTo(links[hop], -1) == 1) {
        undecidedCountByLink.remove(links[hop]);
      }
    }
    if (!decided.rules().isEmpty()) {
      toSwitchThread.execute(() -> decided.rules().forEach(switches::removePrediction));
    }
  }
}
