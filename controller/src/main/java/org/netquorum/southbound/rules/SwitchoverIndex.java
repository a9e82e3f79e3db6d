package org.netquorum.southbound.rules;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.netquorum.model.LinkStateTable;
import org.netquorum.model.PathVersion;
import org.netquorum.model.ReservationRecord;
import org.netquorum.runtime.Scheduler;

/**
 * Tells the protected ingress entries of all owned switches when the view of their paths changes. A
 * failure reaches them at once, by link. A recovery matters only to the few that are not on a
 * working primary path, so those are polled. Switch thread only.
 */
public final class SwitchoverIndex {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final LinkStateTable linkStates;

  /** By link index, which is half of a directed link. */
  private final Int2ObjectOpenHashMap<Set<Registration>> registrationsByLink =
      new Int2ObjectOpenHashMap<>();

  private final Set<Registration> polledRegistrations = new ObjectLinkedOpenHashSet<>();
  private final IntLinkedOpenHashSet failedLinks = new IntLinkedOpenHashSet();
  private boolean isPollScheduled;

  /** In {@code linkStates}, a gated link must be down. */
  public SwitchoverIndex(Scheduler scheduler, LinkStateTable linkStates) {
    this.scheduler = scheduler;
    this.linkStates = linkStates;
  }

  LinkStateTable getLinkStates() {
    return linkStates;
  }

  /** The entries are told in a later task, when the view holds the whole message of the failure. */
  public void onLinkFailed(int directedLink) {
    if (registrationsByLink.containsKey(directedLink >> 1)) {
      if (failedLinks.isEmpty()) {
        scheduler.execute(this::notifyFailedLinks);
      }
      failedLinks.add(directedLink >> 1);
    }
  }

  private void notifyFailedLinks() {
    while (!failedLinks.isEmpty()) {
      registrationsByLink
          .getOrDefault(failedLinks.removeFirstInt(), Set.of())
          .forEach(Registration::notifyIfChanged);
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && !polledRegistrations.isEmpty()) {
      isPollScheduled = true;
      scheduler.schedule(POLL_PERIOD_NANOS, this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    polledRegistrations.forEach(Registration::notifyIfChanged);
    schedulePoll();
  }

  /** The paths of one ingress entry, and their conditions at its last evaluation. */
  final class Registration {
    private final Runnable listener;
    private List<PathVersion> paths = List.of();
    private List<PathCondition> conditions = List.of();
    private int[] linkIndexes = IntArrays.EMPTY_ARRAY;
    private @Nullable PathVersion installedPath;

    /** {@code listener} must not change a registration before it returns. */
    Registration(Runnable listener) {
      this.listener = listener;
    }

    /** Call it at each evaluation; the ingress rule of {@code record} leads to {@code path}. */
    void update(ReservationRecord record, @Nullable PathVersion path) {
      setPaths(record.listHeldPaths());
      conditions = computeConditions();
      installedPath = path;
      if (path != null
          && path.equals(record.getCurrentPath())
          && !PathCondition.of(linkStates, path).isFailed()) {
        polledRegistrations.remove(this);
      } else {
        polledRegistrations.add(this);
        schedulePoll();
      }
    }

    void close() {
      setPaths(List.of());
      polledRegistrations.remove(this);
    }

    boolean isInstalledPathDown() {
      return installedPath != null
          && PathCondition.of(linkStates, installedPath) == PathCondition.DOWN;
    }

    private void setPaths(List<PathVersion> newPaths) {
      paths = newPaths;
      int[] newIndexes =
          paths.stream()
              .flatMapToInt(path -> Arrays.stream(path.links()))
              .map(link -> link >> 1)
              .toArray();
      if (Arrays.equals(newIndexes, linkIndexes)) {
        return;
      }
      for (int linkIndex : linkIndexes) {
        registrationsByLink.computeIfPresent(
            linkIndex, (_, others) -> others.remove(this) && others.isEmpty() ? null : others);
      }
      linkIndexes = newIndexes;
      for (int linkIndex : linkIndexes) {
        registrationsByLink
            .computeIfAbsent(linkIndex, _ -> new ObjectLinkedOpenHashSet<>(1))
            .add(this);
      }
    }

    private List<PathCondition> computeConditions() {
      return paths.stream().map(path -> PathCondition.of(linkStates, path)).toList();
    }

    private void notifyIfChanged() {
      List<PathCondition> previous = conditions;
      conditions = computeConditions();
      if (!conditions.equals(previous)) {
        listener.run();
      }
    }
  }
}
